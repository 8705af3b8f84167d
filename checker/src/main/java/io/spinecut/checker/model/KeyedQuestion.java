package io.spinecut.checker.model;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static java.util.stream.Collectors.toSet;

import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/** A question about a {@link Ledger}'s rows by name, which a projection by name can serve. */
public record KeyedQuestion(Kind kind, long bound) {
  /** Each asks about the rows whose amounts are above the bound. */
  public enum Kind {
    DISTINCT_NAMES,
    NAMES_IN_CREDIT,
    ROWS_THAT_SHARE_THEIR_NAMES
  }

  public static KeyedQuestion draw(Random random) {
    return new KeyedQuestion(
        Kind.values()[random.nextInt(Kind.values().length)], random.nextInt(-999, 1_000));
  }

  public String text() {
    String above = "/json/_[amount > " + bound + "]";
    return switch (kind) {
      case DISTINCT_NAMES -> "count(distinct-values(" + above + "/name))";
      case NAMES_IN_CREDIT ->
          "count(for $r in " + above + " group by $n := $r/name where sum($r/amount) > 0 return 1)";
      case ROWS_THAT_SHARE_THEIR_NAMES -> "count(/json/_[name = " + above + "/name])";
    };
  }

  public long answer(Ledger ledger) {
    Stream<Ledger.Row> above = ledger.rows().stream().filter(row -> row.amount() > bound);
    return switch (kind) {
      case DISTINCT_NAMES -> above.map(Ledger.Row::name).distinct().count();
      case NAMES_IN_CREDIT ->
          above
              .collect(groupingBy(Ledger.Row::name, summingLong(Ledger.Row::amount)))
              .values()
              .stream()
              .filter(sum -> sum > 0)
              .count();
      case ROWS_THAT_SHARE_THEIR_NAMES -> {
        Set<String> names = above.map(Ledger.Row::name).collect(toSet());
        yield ledger.rows().stream().filter(row -> names.contains(row.name())).count();
      }
    };
  }
}
