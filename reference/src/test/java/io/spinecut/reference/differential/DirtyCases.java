package io.spinecut.reference.differential;

import static io.spinecut.reference.differential.ProjectionTrials.attempt;
import static io.spinecut.reference.differential.ProjectionTrials.build;

import io.spinecut.query.Query;
import io.spinecut.query.projection.Definition;
import io.spinecut.reference.differential.ProjectionTrials.Built;
import io.spinecut.reference.grammar.Grammar;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** One document of {@link DirtyRecords}, its projections, and random queries on it. */
final class DirtyCases {
  /** What may follow a call's first argument. */
  private static final List<String> FURTHER_ARGUMENTS =
      List.of("", ", 1", ", ','", ", 'a', 'b'", ", '[Y]'", ", 0.5", ", 1, 2");

  private final SplittableRandom random;
  private final boolean isXml;
  private final String text;
  private final Cut source;
  private final Grammar grammar;
  private final List<Definition> usersOwn;
  private final Map<String, Optional<Built>> builds = new HashMap<>();

  /**
   * @param calls for each function, its {@link #callsOf calls}
   */
  DirtyCases(long seed, List<List<String>> calls) {
    random = new SplittableRandom(seed);
    isXml = random.nextInt(3) == 0;
    var records = new DirtyRecords(random, isXml);
    text = records.text();
    source = ProjectionTrials.cut(text, isXml, 200 + random.nextInt(2 * text.length()));
    String rows = records.rows();
    usersOwn =
        List.of(
            new Definition(rows, "k"),
            new Definition(rows + "[n]", records.itemsOf("tags")),
            new Definition(rows + ", " + records.others(), "k, k"));
    Map<String, Grammar.Token> tokens = new HashMap<>();
    tokens.put("rows", _ -> rows);
    tokens.put("others", _ -> records.others());
    tokens.put("list", _ -> records.itemsOf("l"));
    tokens.put("tag", _ -> records.itemsOf("tags"));
    tokens.put("item", _ -> isXml ? "tags" : "_");
    tokens.put("function", it -> call(calls, derive(it.nextBoolean() ? "member" : "value", 0), it));
    tokens.put("function-of-word", it -> call(calls, "$w", it));
    tokens.put("function-of-group", it -> call(calls, derive("of-group", 0), it));
    grammar = new Grammar(List.of("dirty.grammar"), Map.of(), tokens);
  }

  /** The ways to call a function that the engine accepts, with {@code ?} for an argument. */
  static List<String> callsOf(String function) {
    return Stream.concat(
            Stream.of("", "?, ?", "xs:dayTimeDuration(?)"),
            FURTHER_ARGUMENTS.stream().map(further -> "?" + further))
        .map(arguments -> function + "(" + arguments + ")")
        .filter(call ->
            Stream.of("/a/b/count(%s)".formatted(call.replace("?", "c")), call.replace("?", "//c"))
                .anyMatch(probe -> attempt(() -> Query.parse(probe)).isPresent()))
        .toList();
  }

  static List<List<String>> callsOf(Collection<String> functions) {
    return functions.stream().map(DirtyCases::callsOf).filter(it -> !it.isEmpty()).toList();
  }

  private static String call(List<List<String>> calls, String argument, RandomGenerator random) {
    List<String> ways = calls.get(random.nextInt(calls.size()));
    return ways.get(random.nextInt(ways.size())).replace("?", argument);
  }

  private String derive(String sort, int budget) {
    return grammar.derive(sort, budget, random).toString();
  }

  String nextQuery() {
    return derive("query", 3 + random.nextInt(9));
  }

  /** It fails unless each projection that answers the query does so as the source does. */
  boolean isServed(String query) {
    if (!(attempt(() -> Query.parse(query)).orElse(null) instanceof Query parsed)) {
      return false;
    }
    List<Definition> definitions = new ArrayList<>(parsed.wantedProjections());
    definitions.addAll(usersOwn);
    boolean isServed = false;
    for (Definition definition : definitions) {
      if (builds
              .computeIfAbsent(
                  definition.id(), _ -> attempt(() -> build(source, isXml, definition, 1_000)))
              .orElse(null)
          instanceof Built built) {
        String label =
            "%s%nfrom %s by %s%non %s"
                .formatted(query, definition.rowsText(), definition.keyText(), text);
        isServed |= ProjectionTrials.isServed(query, source, built, label);
      }
    }
    return isServed;
  }
}
