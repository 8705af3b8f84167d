package io.spinecut.checker.model;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A query whose answer is a table, and the arithmetic that gives its rows. */
public record Table(Kind kind, int threshold) {
  /** The templates are written as in {@link Question.Kind}. */
  public enum Kind {
    IN_ORDER("for $x in //N[W > K] return [number($x/t), sum($x/ancestor::N/W)]"),
    SORTED(
        "for $x in //N[W > K] order by number($x/W) descending return [number($x/W), number($x/t)]"),
    GROUPED("for $x in //N[W > K] group by $g := number($x/W) order by $g return [$g, sum($x/t)]");

    private final String template;

    Kind(String template) {
      this.template = template;
    }
  }

  public static Table draw(Random random) {
    return new Table(Kind.values()[random.nextInt(Kind.values().length)], random.nextInt(-100, 90));
  }

  public String text(boolean json) {
    return Question.fill(kind.template, json, threshold);
  }

  public List<List<String>> rows(Tree tree) {
    long[] weight = tree.weight;
    long[] tail = tree.tail;
    Stream<Integer> heavy =
        IntStream.range(0, weight.length).filter(node -> weight[node] > threshold).boxed();
    return switch (kind) {
      case IN_ORDER -> {
        long[] above = tree.above(weight);
        yield heavy.map(node -> row(tail[node], above[node])).toList();
      }
      case SORTED ->
          heavy
              .sorted(Comparator.comparingLong(node -> -weight[node]))
              .map(node -> row(weight[node], tail[node]))
              .toList();
      case GROUPED -> {
        Map<Long, Long> sums =
            heavy.collect(
                Collectors.toMap(
                    node -> weight[node], node -> tail[node], Long::sum, TreeMap::new));
        yield sums.entrySet().stream().map(group -> row(group.getKey(), group.getValue())).toList();
      }
    };
  }

  private static List<String> row(long first, long second) {
    return List.of(Long.toString(first), Long.toString(second));
  }
}
