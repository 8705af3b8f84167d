package io.spinecut.reference.grammar;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A text as the tree of rules that made it, so that it can be made smaller and stay well formed.
 */
public record Derivation(String sort, List<String> texts, List<Derivation> parts) {
  /** The shortest text, reached greedily, that still fails. */
  public Derivation shrink(Grammar grammar, Predicate<String> fails) {
    Set<String> tried = new HashSet<>();
    Derivation best = this;
    while (true) {
      int length = best.toString().length();
      Optional<Derivation> smaller =
          best.variants(grammar)
              .filter(variant -> variant.toString().length() < length)
              .sorted(Comparator.comparingInt(variant -> variant.toString().length()))
              .filter(variant -> tried.add(variant.toString()) && fails.test(variant.toString()))
              .findFirst();
      if (smaller.isEmpty()) {
        return best;
      }
      best = smaller.get();
    }
  }

  /**
   * Every way to replace one part by the simplest of its sort, or by one of that sort within it.
   */
  private Stream<Derivation> variants(Grammar grammar) {
    Stream<Derivation> whole = Stream.concat(Stream.of(grammar.simplest(sort)), nearest(sort));
    Stream<Derivation> inParts =
        IntStream.range(0, parts.size())
            .boxed()
            .flatMap(i -> parts.get(i).variants(grammar).map(part -> with(i, part)));
    return Stream.concat(whole, inParts);
  }

  private Stream<Derivation> nearest(String wanted) {
    return parts.stream()
        .flatMap(part -> part.sort.equals(wanted) ? Stream.of(part) : part.nearest(wanted));
  }

  private Derivation with(int index, Derivation part) {
    List<Derivation> changed = new ArrayList<>(parts);
    changed.set(index, part);
    return new Derivation(sort, texts, changed);
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder(texts.getFirst());
    for (int i = 0; i < parts.size(); i++) {
      text.append(parts.get(i)).append(texts.get(i + 1));
    }
    return text.toString();
  }
}
