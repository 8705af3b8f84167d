package io.spinecut.checker.model;

import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Flat rows of a number and a name, as any source of records can hold them. */
public record Ledger(List<Row> rows) {
  /** Ties keep the order of the sources, so it tells a row that is lost, repeated or misplaced. */
  public static final String QUERY =
      "for $x in /json/_ order by number($x/amount) return [number($x/amount), string($x/name)]";

  /** One record. */
  public record Row(long amount, String name) {
    private boolean isIn(long from, long to) {
      return amount >= from && amount < to;
    }
  }

  public static Ledger draw(Random random, int rows) {
    return draw(random, rows, 1L << 40);
  }

  public static Ledger draw(Random random, int rows, long names) {
    return new Ledger(
        IntStream.range(0, rows)
            .mapToObj(_ -> new Row(random.nextInt(-999, 1_000), "n" + random.nextLong(names)))
            .toList());
  }

  public static Ledger join(List<Ledger> parts) {
    return new Ledger(parts.stream().flatMap(part -> part.rows.stream()).toList());
  }

  public Ledger without(long from, long to) {
    return new Ledger(rows.stream().filter(row -> !row.isIn(from, to)).toList());
  }

  public Ledger negating(long from, long to) {
    return new Ledger(
        rows.stream()
            .map(row -> row.isIn(from, to) ? new Row(-row.amount, row.name) : row)
            .toList());
  }

  /** The update that does as {@link #without}. */
  public static String deletion(long from, long to) {
    return "delete nodes " + path(from, to);
  }

  /** The update that does as {@link #negating}. */
  public static String negation(long from, long to) {
    return "for $a in " + path(from, to) + "/amount return replace value of node $a with -$a";
  }

  private static String path(long from, long to) {
    return "/json/_[amount >= %d][amount < %d]".formatted(from, to);
  }

  /** Also what an export must give. */
  public String jsonLines() {
    return lines("{\"amount\":", ",\"name\":\"", "\"}");
  }

  public String csv() {
    return "amount,name\n" + lines("", ",", "");
  }

  private String lines(String before, String between, String after) {
    return rows.stream()
        .map(row -> before + row.amount + between + row.name + after + "\n")
        .collect(Collectors.joining());
  }

  public List<List<String>> answer() {
    return rows.stream()
        .sorted(Comparator.comparingLong(Row::amount))
        .map(row -> List.of(Long.toString(row.amount), row.name))
        .toList();
  }
}
