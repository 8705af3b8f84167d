package io.spinecut.reference.grammar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * A weighted grammar, read from resources.
 *
 * <p>A sort's name starts a line, and each indented line below it is a weight and a template, in
 * which {@code %name%} stands for a sort. {@code %space%} and {@code %newline%} are built in.
 */
public final class Grammar {
  /** With more budget than this, a derivation has to grow. */
  private static final int SPARE_BUDGET = 3;

  private final Map<String, List<Rule>> rules = new HashMap<>();
  private final Map<String, String> bindings;
  private final Map<String, Token> tokens;

  /** How few levels a derivation of each sort can have. */
  private final Map<String, Integer> heights = new HashMap<>();

  /** The sorts whose derivations can have any size. */
  private final Set<String> unbounded;

  /** {@code texts} surround the {@code sorts}, so there is one more of them. */
  record Rule(int weight, List<String> texts, List<String> sorts) {}

  /** A sort whose texts are drawn by code. */
  public interface Token {
    String draw(RandomGenerator random);
  }

  /** Each binding makes one sort stand for another. */
  public Grammar(List<String> resources, Map<String, String> bindings, Map<String, Token> tokens) {
    this.bindings = bindings;
    this.tokens = tokens;
    List<Rule> current = new ArrayList<>();
    for (String line : resources.stream().flatMap(name -> read(name).lines()).toList()) {
      if (line.startsWith(" ")) {
        String[] parts = line.strip().split(" ", 2);
        current.add(rule(Integer.parseInt(parts[0]), parts.length > 1 ? parts[1] : ""));
      } else if (!line.isEmpty() && !line.startsWith("#")) {
        current = rules.computeIfAbsent(line, _ -> new ArrayList<>());
      }
    }
    tokens.keySet().forEach(sort -> heights.put(sort, 1));
    unbounded = new HashSet<>(rules.keySet());
    for (boolean changed = true; changed; ) {
      changed = false;
      for (Map.Entry<String, List<Rule>> sort : rules.entrySet()) {
        Integer height = sort.getValue().stream().mapToInt(this::height).min().orElseThrow();
        changed |= !height.equals(heights.put(sort.getKey(), height));
        changed |=
            sort.getValue().stream().noneMatch(this::grows) && unbounded.remove(sort.getKey());
      }
    }
  }

  /** A derivation that expands about {@code budget} recursive rules. */
  public Derivation derive(String name, int budget, RandomGenerator random) {
    String sort = bindings.getOrDefault(name, name);
    Token token = tokens.get(sort);
    if (token != null) {
      return new Derivation(sort, List.of(token.draw(random)), List.of());
    }
    Rule rule = choose(choices(sort, budget), random);
    int growing = (int) rule.sorts.stream().filter(unbounded::contains).count();
    int left = budget - 1;
    List<Derivation> parts = new ArrayList<>();
    for (String part : rule.sorts) {
      int share = 0;
      if (unbounded.contains(part)) {
        share = --growing == 0 || left <= 0 ? left : random.nextInt(left + 1);
        left -= share;
      }
      parts.add(derive(part, share, random));
    }
    return new Derivation(sort, rule.texts, parts);
  }

  /** The derivation by the first of the lowest rules, all the way down. */
  Derivation simplest(String sort) {
    if (tokens.containsKey(sort)) {
      return derive(sort, 0, new SplittableRandom(0));
    }
    Rule rule = lowest(sort).getFirst();
    return new Derivation(sort, rule.texts, rule.sorts.stream().map(this::simplest).toList());
  }

  private List<Rule> choices(String sort, int budget) {
    List<Rule> all = requireNonNull(rules.get(sort), sort);
    if (!unbounded.contains(sort)) {
      return all;
    }
    if (budget < 0) {
      return lowest(sort);
    }
    return budget > SPARE_BUDGET ? all.stream().filter(this::grows).toList() : all;
  }

  private List<Rule> lowest(String sort) {
    List<Rule> all = requireNonNull(rules.get(sort), sort);
    List<Rule> bounded = all.stream().filter(rule -> !grows(rule)).toList();
    int least = requireNonNull(heights.get(sort));
    return bounded.isEmpty()
        ? all.stream().filter(rule -> height(rule) == least).toList()
        : bounded;
  }

  private boolean grows(Rule rule) {
    return rule.sorts.stream().anyMatch(unbounded::contains);
  }

  private int height(Rule rule) {
    return 1
        + rule.sorts.stream().mapToInt(sort -> heights.getOrDefault(sort, 1000)).max().orElse(0);
  }

  private static Rule choose(List<Rule> choices, RandomGenerator random) {
    int ticket = random.nextInt(choices.stream().mapToInt(Rule::weight).sum());
    int index = 0;
    while (ticket >= choices.get(index).weight) {
      ticket -= choices.get(index++).weight;
    }
    return choices.get(index);
  }

  private Rule rule(int weight, String template) {
    String[] pieces = template.split("%", -1);
    List<String> texts = new ArrayList<>(List.of(pieces[0]));
    List<String> sorts = new ArrayList<>();
    for (int i = 1; i < pieces.length; i += 2) {
      switch (pieces[i]) {
        case "space" -> texts.add(texts.removeLast() + " " + pieces[i + 1]);
        case "newline" -> texts.add(texts.removeLast() + "\n" + pieces[i + 1]);
        default -> {
          sorts.add(bindings.getOrDefault(pieces[i], pieces[i]));
          texts.add(pieces[i + 1]);
        }
      }
    }
    return new Rule(weight, texts, sorts);
  }

  private static String read(String resource) {
    try (InputStream in = requireNonNull(Grammar.class.getResourceAsStream(resource))) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
