package io.spinecut.bench.analysts;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collector;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes expected answers as the manual defines them. "" is the empty sequence. */
final class Answers {
  private Answers() {}

  static String row(@Nullable Object... cells) {
    return Arrays.stream(cells).map(Answers::cell).collect(joining(" | "));
  }

  private static String cell(@Nullable Object value) {
    return switch (value) {
      case null -> "";
      case BigDecimal number -> number.stripTrailingZeros().toPlainString();
      case OptionalLong number -> number.isPresent() ? Long.toString(number.getAsLong()) : "";
      default -> value.toString();
    };
  }

  static long distinct(Stream<?> values) {
    return Groups.counts(values).entries().count();
  }

  /** The first page of a stable sort, without holding the other items. */
  static <T> Stream<T> first(Stream<T> items, Comparator<? super T> order) {
    BiConsumer<List<T>, T> add =
        (kept, item) -> {
          kept.add(item);
          if (kept.size() == 2 * Question.PAGE) {
            kept.sort(order);
            kept.subList(Question.PAGE, kept.size()).clear();
          }
        };
    return items
        .collect(
            ArrayList::new, add, (left, right) -> right.forEach(item -> add.accept(left, item)))
        .stream()
        .sorted(order)
        .limit(Question.PAGE);
  }

  static String median(LongStream values) {
    return values.boxed().collect(toMedian());
  }

  static Collector<Long, ?, String> toMedian() {
    return collectingAndThen(toRanks(), Answers::middle);
  }

  private static String middle(NavigableMap<Long, Long> ranks) {
    if (ranks.isEmpty()) {
      return "";
    }
    long count = ranks.lastKey();
    return cell(BigDecimal.valueOf((at(ranks, (count + 1) / 2) + at(ranks, count / 2 + 1)) * 5, 1));
  }

  static String percentile(LongStream values, int percent) {
    NavigableMap<Long, Long> ranks = values.boxed().collect(toRanks());
    return ranks.isEmpty() ? "" : cell(at(ranks, Math.ceilDiv(ranks.lastKey() * percent, 100)));
  }

  private static Collector<Long, ?, NavigableMap<Long, Long>> toRanks() {
    return collectingAndThen(
        groupingBy((Long value) -> value, TreeMap<Long, Long>::new, counting()),
        Answers::byLastRank);
  }

  /** Each distinct value, under the count of the values at or below it. */
  private static NavigableMap<Long, Long> byLastRank(NavigableMap<Long, Long> counts) {
    NavigableMap<Long, Long> ranks = new TreeMap<>();
    long rank = 0;
    for (var same : counts.entrySet()) {
      rank += same.getValue();
      ranks.put(rank, same.getKey());
    }
    return ranks;
  }

  private static long at(NavigableMap<Long, Long> ranks, long rank) {
    return requireNonNull(ranks.ceilingEntry(rank)).getValue();
  }

  /** {@code round(avg(values), 2)}, for a mean that isn't negative. */
  static String mean(LongSummaryStatistics values) {
    return values.getCount() == 0
        ? ""
        : cell(
            BigDecimal.valueOf(values.getSum())
                .divide(BigDecimal.valueOf(values.getCount()), 2, RoundingMode.HALF_UP));
  }
}
