package io.spinecut.checker.model;

import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A query whose answer is a table, and the arithmetic that gives its rows. */
public record Table(Kind kind, int threshold) {
  private static final int WIDE_ROWS = 6_000;

  /** The templates are written as in {@link Question.Kind}. */
  public enum Kind {
    IN_ORDER("for $x in //N[W > K] return [number($x/t), sum($x/ancestor::N/W)]"),
    SORTED(
        "for $x in //N[W > K] order by number($x/W) descending return [number($x/W), number($x/t)]"),
    GROUPED("for $x in //N[W > K] group by $g := number($x/W) order by $g return [$g, sum($x/t)]"),
    /** Nearly as many groups as nodes, so that most are in one chunk and some in several. */
    MANY_GROUPS(
        "for $x in //N[W > K] group by $g := $x/t mod 50000 return [$g, count($x), sum($x/t), max($x/W)]"),
    /** Keyed by strings, and ranked by a sum that needs every chunk. */
    HEAVIEST_GROUPS(
        "for $x in //N[W > K] group by $g := substring($x/t, 1, 3) order by sum($x/t) descending, $g"
            + " return [$g, sum($x/t)]"),
    /** Nodes, known by their text. */
    NODES("//N[W > K]/t"),
    /** In JSON, 1 and 1.0 are one key, and "1" is another. */
    TYPED_GROUPS("for $x in //N[W > K]/v group by $g := $x order by $g return [$g, count($x)]"),
    /** This one and the rest have a long cell, so that a few thousand rows are stored in files. */
    WIDE("for $x in //N[W > K] let $t := number($x/t) return [$t, " + wide("$t") + "]"),
    WIDE_SORTED(
        "for $x in //N[W > K] let $t := number($x/t) order by $t return [$t, " + wide("$t") + "]"),
    WIDE_GROUPS(
        "for $x in //N[W > K] group by $g := $x/t mod 50000 order by sum($x/t), $g return [$g, "
            + wide("$g")
            + "]");

    private final String template;

    Kind(String template) {
      this.template = template;
    }
  }

  public static Table draw(Random random) {
    return new Table(Kind.values()[random.nextInt(Kind.WIDE.ordinal())], random.nextInt(-100, 90));
  }

  /** Most often a wide one. No cell is a node, or needs quotes in CSV. */
  public static Table drawPlain(Random random, int nodes) {
    if (random.nextInt(4) == 0) {
      return new Table(
          Kind.values()[random.nextInt(Kind.NODES.ordinal())], random.nextInt(-100, 101));
    }
    int threshold = Math.max(-100, 99 - 200 * WIDE_ROWS / nodes);
    return new Table(
        Kind.values()[random.nextInt(Kind.WIDE.ordinal(), Kind.values().length)], threshold);
  }

  /** Products with these have digits that don't compress. */
  private static LongStream factors() {
    return new Random(0).longs(32, 100_000_000_000L, 1_000_000_000_000L);
  }

  private static String wide(String variable) {
    return factors()
        .mapToObj(factor -> variable + " * " + factor)
        .collect(Collectors.joining(", ", "concat('x', ", ")"));
  }

  private static List<String> wideRow(long value) {
    return row(
        value,
        factors()
            .mapToObj(factor -> Long.toString(value * factor))
            .collect(Collectors.joining("", "x", "")));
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
      case GROUPED ->
          group(heavy, node -> weight[node])
              .map(group -> row(group.getKey(), statistics(group.getValue(), tail).getSum()))
              .toList();
      case MANY_GROUPS ->
          group(heavy, node -> tail[node] % 50_000)
              .map(group -> {
                LongSummaryStatistics tails = statistics(group.getValue(), tail);
                return row(
                    group.getKey(),
                    tails.getCount(),
                    tails.getSum(),
                    statistics(group.getValue(), weight).getMax());
              })
              .toList();
      case HEAVIEST_GROUPS ->
          group(heavy, node -> firstDigits(tail[node]))
              .map(group -> Map.entry(group.getKey(), statistics(group.getValue(), tail).getSum()))
              .sorted(Comparator.comparingLong(group -> -group.getValue()))
              .map(group -> row(group.getKey(), group.getValue()))
              .toList();
      case WIDE -> heavy.map(node -> wideRow(tail[node])).toList();
      case WIDE_SORTED -> heavy.map(node -> tail[node]).sorted().map(Table::wideRow).toList();
      case WIDE_GROUPS ->
          group(heavy, node -> tail[node] % 50_000)
              .sorted(
                  Comparator.comparingLong(group -> statistics(group.getValue(), tail).getSum()))
              .map(group -> wideRow(group.getKey()))
              .toList();
      case NODES -> heavy.sorted(tree.orderOfTails()).map(node -> row(tail[node])).toList();
      case TYPED_GROUPS ->
          tree
              .keys(node -> weight[node] > threshold)
              .collect(Collectors.groupingBy(key -> key, TreeMap::new, Collectors.counting()))
              .entrySet()
              .stream()
              .map(group -> row(group.getKey().text(), group.getValue()))
              .toList();
    };
  }

  private static String firstDigits(long number) {
    String digits = Long.toString(number);
    return digits.substring(0, Math.min(3, digits.length()));
  }

  /** In the order of the keys. */
  private static <K extends Comparable<K>> Stream<Map.Entry<K, List<Integer>>> group(
      Stream<Integer> nodes, Function<Integer, K> key) {
    return nodes
        .collect(Collectors.groupingBy(key, TreeMap::new, Collectors.toList()))
        .entrySet()
        .stream();
  }

  private static LongSummaryStatistics statistics(List<Integer> nodes, long[] values) {
    return nodes.stream().mapToLong(node -> values[node]).summaryStatistics();
  }

  private static List<String> row(Object... cells) {
    return Stream.of(cells).map(String::valueOf).toList();
  }
}
