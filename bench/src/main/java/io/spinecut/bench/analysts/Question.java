package io.spinecut.bench.analysts;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A query, the most rows to fetch, and those rows as {@link Answers#row} writes them. */
public record Question(String name, String query, int limit, Supplier<List<String>> expected) {
  static final int PAGE = 1000;

  /** Whether it pairs records by a variable, which release a5670f57 refuses. Its name tells. */
  public boolean isJoin() {
    return name.startsWith("join-");
  }

  /** Whether it joins, groups, or takes distinct values. */
  public boolean isKeyed() {
    return isJoin() || query.contains("group by") || query.contains("distinct-values");
  }

  /** An answer of "" stands for the empty sequence. */
  static Question scalar(String name, String query, Supplier<Object> answer) {
    return table(
        name, query, () -> Stream.of(Answers.row(answer.get())).filter(row -> !row.isEmpty()));
  }

  static Question table(String name, String query, Supplier<Stream<String>> rows) {
    return new Question(name, query, PAGE, () -> rows.get().limit(PAGE).toList());
  }

  static Question topTen(String name, String query, Supplier<Stream<String>> rows) {
    return new Question(name, query, 10, () -> rows.get().limit(10).toList());
  }
}
