package io.spinecut.bench.analysts;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingByConcurrent;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.summarizingLong;

import java.util.Comparator;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collector;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The expected result of a {@code group by}. Integers sort as numbers, and the rest as text. */
record Groups(Stream<? extends Map.Entry<?, ?>> entries) {
  private static final Comparator<Map.Entry<?, ?>> BY_KEY =
      (a, b) -> compare(a.getKey(), b.getKey());
  private static final Comparator<Map.Entry<?, ?>> GREATEST_FIRST =
      (a, b) -> compare(b.getValue(), a.getValue());

  static Groups counts(Stream<?> keys) {
    return sums(keys, key -> key, key -> 1);
  }

  static <T> Groups sums(Stream<T> items, Function<T, Object> key, ToLongFunction<T> value) {
    return new Groups(Tally.of(items, key, value, Long::sum));
  }

  /** For few keys: it holds them all in memory. */
  static <T> Groups groups(Stream<T> items, Function<T, Object> key, Collector<T, ?, ?> value) {
    return new Groups(items.collect(groupingByConcurrent(key, value)).entrySet().stream());
  }

  static <T> Groups maxima(Stream<T> items, Function<T, Object> key, ToLongFunction<T> value) {
    return new Groups(Tally.of(items, key, value, Long::max));
  }

  /** For few keys. */
  static <T> Groups means(Stream<T> items, Function<T, Object> key, ToLongFunction<T> value) {
    return groups(items, key, collectingAndThen(summarizingLong(value), Answers::mean));
  }

  /** For few keys. */
  static <T> Groups medians(Stream<T> items, Function<T, Object> key, ToLongFunction<T> value) {
    return groups(items, key, mapping(value::applyAsLong, Answers.toMedian()));
  }

  /** How many different values each key has. The keys sort as text. */
  static <T> Groups distinctCounts(
      Stream<T> items, Function<T, Object> key, Function<T, Object> value) {
    return counts(
        counts(items.map(item -> key.apply(item) + "\t" + value.apply(item)))
            .entries
            .map(pair -> pair.getKey().toString().split("\t", 2)[0]));
  }

  /** A semi-join: the count of left items for each key that a right item has too. */
  static <T> Groups matched(
      Stream<T> items, Function<T, Object> key, Predicate<T> left, Predicate<T> right) {
    return leftCounts(items, key, left, right, true);
  }

  /** The count of left items for each key that no right item has. */
  static <T> Groups unmatched(
      Stream<T> items, Function<T, Object> key, Predicate<T> left, Predicate<T> right) {
    return leftCounts(items, key, left, right, false);
  }

  /** A key's lowest bit tells whether it has a right item, and the others count its left items. */
  private static <T> Groups leftCounts(
      Stream<T> items,
      Function<T, Object> key,
      Predicate<T> left,
      Predicate<T> right,
      boolean hasRight) {
    return new Groups(
        Tally.of(
                items.filter(left.or(right)),
                key,
                item -> (left.test(item) ? 2 : 0) | (right.test(item) ? 1 : 0),
                (a, b) -> a + b - (a & b & 1))
            .filter(group -> group.getValue() > 1 && (group.getValue() % 2 == 1) == hasRight)
            .map(group -> Map.entry(group.getKey(), group.getValue() / 2)));
  }

  /** The values of counts, sums or maxima. */
  LongStream numbers() {
    return values().mapToLong(value -> ((Number) value).longValue());
  }

  Stream<?> values() {
    return entries.map(Map.Entry::getValue);
  }

  Stream<String> byKey() {
    return rows(BY_KEY);
  }

  /** The greatest value first. Ties come in the order of their keys. */
  Stream<String> ranked() {
    return rows(GREATEST_FIRST.thenComparing(BY_KEY));
  }

  private Stream<String> rows(Comparator<Map.Entry<?, ?>> order) {
    return Answers.first(entries, order)
        .map(group -> Answers.row(group.getKey(), group.getValue()));
  }

  private static int compare(Object a, Object b) {
    return a instanceof Number x && b instanceof Number y
        ? Long.compare(x.longValue(), y.longValue())
        : a.toString().compareTo(b.toString());
  }
}
