package io.spinecut.reference.workload;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.joining;

import io.spinecut.synthetic.Fields;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Matching nodes, a top ten, groups and dates, all of the items called a. */
final class Listings {
  private static final int VARIANTS = 800;

  private final Dialect dialect;
  private final WeightHistogram counts = new WeightHistogram(1);

  /** The weights of the first few of each weight, in document order. */
  private final List<Integer> earliest = new ArrayList<>();

  Listings(Dialect dialect) {
    this.dialect = dialect;
  }

  void add(int name, int weight) {
    if (name == 0) {
      if (count(weight) < CheckedQuery.ROWS) {
        earliest.add(weight);
      }
      counts.add(0, weight, 1);
    }
  }

  Map<QueryClass, Family> families() {
    String items = "//" + dialect.named(0);
    String weight = dialect.weight();
    return Map.of(
        QueryClass.MATCHING_NODES,
        Family.of(
            VARIANTS,
            above ->
                "for $n in %s%s return [$n, number($n/%s)]"
                    .formatted(items, dialect.heavierThan(above), weight),
            above -> rows(earliest.stream().filter(it -> it > above).map(it -> "#\t" + it))),
        QueryClass.TOP_K,
        Family.of(
            VARIANTS,
            centre ->
                "(for $n in %s order by abs($n/%s - %d) return abs($n/%2$s - %3$d))[position() <= %d]"
                    .formatted(items, weight, centre, CheckedQuery.ROWS),
            centre ->
                rows(
                    earliest.stream()
                        .map(it -> Math.abs(it - centre))
                        .sorted()
                        .map(String::valueOf))),
        QueryClass.NUMERIC_GROUP,
        Family.of(
            VARIANTS,
            variant ->
                ("for $n in %s%s group by $w := number($n/%s) order by count($n) descending"
                        + " return [$w, count($n), sum($n/%3$s)]")
                    .formatted(items, dialect.heavierThan(-variant), weight),
            variant -> commonest(-variant)),
        QueryClass.DATES,
        Family.of(
            VARIANTS,
            above ->
                "count(%s[xs:date(concat(2000 + %s, '-06-15')) > xs:date('%d-06-15')])"
                    .formatted(items, weight, 2000 + above),
            above -> Long.toString(counts.above(0, above))));
  }

  private long count(int weight) {
    return counts.at(0, weight);
  }

  private String commonest(int threshold) {
    return rows(
        IntStream.rangeClosed(threshold + 1, Fields.MAX_WEIGHT)
            .filter(weight -> count(weight) > 0)
            .boxed()
            .sorted(Collections.reverseOrder(comparingLong(this::count)))
            .map(weight -> weight + "\t" + count(weight) + "\t" + weight * count(weight)));
  }

  private static String rows(Stream<String> rows) {
    return rows.limit(CheckedQuery.ROWS).collect(joining("\n"));
  }
}
