package io.spinecut.query.materialize;

import io.spinecut.query.projection.Definition;
import io.spinecut.query.projection.Side;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What a projection relies on about its keys.
 *
 * @param holdsNumbers whether they are JSON numbers
 * @param respellsNumbers whether any of those is written otherwise than it prints
 * @param isJoinable whether none is a time, or may be NaN, which is one group but equals nothing
 */
record KeySurvey(boolean holdsNumbers, boolean respellsNumbers, boolean isJoinable) {
  /** What begins like this may equal another spelling, or fail beside one. */
  private static final String MAY_BE_TIME = "^\\s*[+\\-]?\\d{4,}-\\d\\d?-\\d";

  private static final Set<String> SCALARS = Set.of("string", "number", "boolean");

  /** Their number, and the size of the largest that has a key. */
  private static final String GROUPS =
      """
      for $size in (for $row in (%s) group by $key := %s return count($row) * count($key))
      group by $all := 1 return [count($size), max($size)]\
      """;

  /** It throws where there can be no projection. */
  static KeySurvey of(Definition definition, boolean isXml, Inquirer inquirer) {
    List<Side> sides = definition.sides();
    Side.KeyKind kind = sides.getFirst().keyKind();
    String nodes =
        sides.stream()
            .map(it -> "(%s)/(%s)".formatted(it.rowsText(), it.keyText()))
            .collect(Collectors.joining(" | ", "(", ")[json-type(.) != 'null']"));
    String type = isXml || kind != Side.KeyKind.NODE ? "string" : typeOf(nodes, inquirer);
    boolean holdsNumbers = type.equals("number");
    boolean respells =
        holdsNumbers
            && inquirer.holds("exists(%s[string(.) != string(number(.))])".formatted(nodes));
    boolean isJoinable =
        kind != Side.KeyKind.NUMBER
            && (holdsNumbers || sides.stream().noneMatch(it -> mayHoldTimes(it, isXml, inquirer)));
    if (!isJoinable && sides.size() > 1) {
      throw Definition.refusal("a join's keys can't be dates or times");
    }
    if (respells && sides.size() > 1) {
      requireOneSpelling(nodes, "$row", "string($row)", inquirer);
    }
    // Grouping is dear, and any other keys are equal just if they are written alike.
    if (kind == Side.KeyKind.NODE && (respells || !isJoinable || !SCALARS.contains(type))) {
      for (Side side : sides) {
        requireOneSpelling(
            side.rowsText(),
            "$row/(" + side.keyText() + ")",
            Listing.writtenKey("$row", side, isXml),
            inquirer);
      }
    }
    return new KeySurvey(holdsNumbers, respells, isJoinable);
  }

  private static String typeOf(String nodes, Inquirer inquirer) {
    List<String> types =
        inquirer.rows("distinct-values(%s/json-type(.))".formatted(nodes)).stream()
            .map(List::getFirst)
            .toList();
    if (types.size() > 1) {
      throw Definition.refusal("the key has several types: " + String.join(" and ", types));
    }
    return types.isEmpty() ? "string" : types.getFirst();
  }

  /** A group is a run of keys that are written alike, so {@code 7} and {@code 7.0} would be two. */
  private static void requireOneSpelling(
      String rows, String key, String written, Inquirer inquirer) {
    if (!inquirer
        .rows(GROUPS.formatted(rows, key))
        .equals(inquirer.rows(GROUPS.formatted(rows, written)))) {
      throw Definition.refusal("one value of the key is written in several ways");
    }
  }

  private static boolean mayHoldTimes(Side side, boolean isXml, Inquirer inquirer) {
    return inquirer.holds(
        "exists(for $row in (%s) where matches(%s, '%s') return 1)"
            .formatted(side.rowsText(), Listing.writtenKey("$row", side, isXml), MAY_BE_TIME));
  }
}
