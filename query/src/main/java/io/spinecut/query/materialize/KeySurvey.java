package io.spinecut.query.materialize;

import io.spinecut.query.projection.Definition;
import io.spinecut.query.projection.Side;
import java.util.List;
import java.util.stream.Collectors;

/** Asks what a projection relies on about its keys. It throws where there can be none. */
record KeySurvey(Definition definition, boolean isXml, Inquirer inquirer) {
  /** What begins like this may equal another spelling, or fail beside one. */
  private static final String MAY_BE_TIME = "^\\s*[+\\-]?\\d{4,}-\\d\\d?-\\d";

  /** Their number, and the size of the largest that has a key. */
  private static final String GROUPS =
      """
      for $size in (for $row in (%s) group by $key := %s return count($row) * count($key))
      group by $all := 1 return [count($size), max($size)]\
      """;

  /** Whether they are JSON numbers. */
  boolean holdsNumbers() {
    if (isXml || kind() != Side.KeyKind.NODE) {
      return false;
    }
    String keys = nodes();
    List<String> types =
        inquirer.rows("distinct-values(%s/json-type(.))".formatted(keys)).stream()
            .map(List::getFirst)
            .toList();
    if (types.size() > 1) {
      throw Definition.refusal("the key has several types: " + String.join(" and ", types));
    }
    if (types.contains("number") && definition.sides().size() > 1) {
      var _ = mostRows(keys, "$row", "string($row)");
    }
    return types.contains("number");
  }

  /** Whether any of those is written otherwise than it prints. */
  boolean respellsNumbers() {
    return inquirer.holds("exists(%s[string(.) != string(number(.))])".formatted(nodes()));
  }

  private String nodes() {
    return definition.sides().stream()
        .map(it -> "(%s)/(%s)".formatted(it.rowsText(), it.keyText()))
        .collect(Collectors.joining(" | ", "(", ")[json-type(.) != 'null']"));
  }

  /** How many of a side's rows have its commonest key. */
  long mostRows(Side side) {
    return mostRows(
        side.rowsText(), "$row/(" + side.keyText() + ")", Listing.writtenKey("$row", side, isXml));
  }

  /** A group is a run of keys that are written alike, so {@code 7} and {@code 7.0} would be two. */
  private long mostRows(String rows, String key, String written) {
    List<List<String>> groups = inquirer.rows(GROUPS.formatted(rows, key));
    if (!key.equals(written) && !groups.equals(inquirer.rows(GROUPS.formatted(rows, written)))) {
      throw Definition.refusal("one value of the key is written in several ways");
    }
    return Long.parseLong(groups.getFirst().getLast());
  }

  /** NaN is one group, but equals nothing. */
  boolean isJoinable() {
    boolean isJoinable =
        kind() != Side.KeyKind.NUMBER && definition.sides().stream().noneMatch(this::mayHoldTimes);
    if (!isJoinable && definition.sides().size() > 1) {
      throw Definition.refusal("a join's keys can't be dates or times");
    }
    return isJoinable;
  }

  private boolean mayHoldTimes(Side side) {
    return inquirer.holds(
        "exists(for $row in (%s) where matches(%s, '%s') return 1)"
            .formatted(side.rowsText(), Listing.writtenKey("$row", side, isXml), MAY_BE_TIME));
  }

  private Side.KeyKind kind() {
    return definition.sides().getFirst().keyKind();
  }
}
