package io.spinecut.bench.analysts;

import static java.util.stream.Collectors.groupingByConcurrent;

import java.util.Comparator;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collector;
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
