package io.spinecut.query.materialize;

import io.spinecut.query.projection.Definition;
import io.spinecut.query.projection.Key;
import io.spinecut.query.projection.Side;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What a projection relies on about its keys.
 *
 * @param numbers a bit for each key of a group whose values are JSON numbers
 * @param respelled the same if any of those is written otherwise than it prints
 * @param isJoinable whether any times have one form, and none may be NaN, which is one group but
 *     equals nothing
 */
record KeySurvey(int numbers, int respelled, boolean isJoinable) {
  /** What begins like this may equal another spelling, or fail beside one. */
  private static final String MAY_BE_TIME = "^\\s*[+\\-]?\\d{4,}-\\d\\d?-\\d";

  private static final String PLAIN_TIME =
      "^[0-9]{4}-[0-9]{2}-[0-9]{2}([T ]([01][0-9]|2[0-3]):[0-5][0-9]:[0-5][0-9](\\.[0-9]{1,9})?Z?)?$";

  private static final Set<String> SCALARS = Set.of("string", "number", "boolean");

  /** Their number, and the size of the largest that has a key. */
  private static final String GROUPS =
      """
      for $size in (for $row in (%s) group by $key := %s return count($row) * count($key))
      group by $all := 1 return [count($size), max($size)]\
      """;

  /** One side's key. */
  private record Keyed(String rows, Key key) {
    /** A path to the nodes that have its values' JSON types. */
    String nodes(boolean isXml) {
      String up =
          !isXml && key.kind() == Key.Kind.NODE && key.mayBeText() ? "/ancestor-or-self::*[1]" : "";
      return "(%s)/(%s)%s".formatted(rows, key.text(), up);
    }

    boolean hasSeveral(Inquirer inquirer) {
      return inquirer.holds("exists((%s)[count(%s) > 1])".formatted(rows, key.text()));
    }
  }

  /** It throws where there can be no projection. */
  static KeySurvey of(Definition definition, boolean isXml, Inquirer inquirer) {
    List<Side> sides = definition.sides();
    int numbers = 0;
    int respelled = 0;
    int count = sides.getFirst().keys().size();
    boolean isJoinable = true;
    for (Side side : sides) {
      if (side.counted() instanceof Key key) {
        var _ = of(List.of(new Keyed(side.rowsText(), key)), isXml, inquirer);
      }
    }
    for (int at = 0; at < count; at++) {
      List<Keyed> keys = new ArrayList<>();
      for (Side side : sides) {
        keys.add(new Keyed(side.rowsText(), side.keys().get(at)));
      }
      KeySurvey one = of(keys, isXml, inquirer);
      numbers |= one.numbers << at;
      respelled |= one.respelled << at;
      isJoinable &= one.isJoinable;
    }
    if (!isJoinable && definition.isJoin()) {
      throw Definition.refusal(
          "a join's dates or times must all be written in one form, with no offset");
    }
    return new KeySurvey(numbers, respelled, isJoinable);
  }

  private static KeySurvey of(List<Keyed> sides, boolean isXml, Inquirer inquirer) {
    Key.Kind kind = sides.getFirst().key.kind();
    String all =
        sides.stream().map(it -> it.nodes(isXml)).collect(Collectors.joining(" | ", "(", ")"));
    String nodes = all + "[json-type(.) != 'null']";
    String type = isXml || kind != Key.Kind.NODE ? "string" : typeOf(all, sides, inquirer);
    boolean holdsNumbers = type.equals("number");
    boolean respells =
        holdsNumbers
            && inquirer.holds("exists(%s[string(.) != string(number(.))])".formatted(nodes));
    boolean isJoinable =
        kind.isJoinable()
            && (holdsNumbers
                || sides.stream().noneMatch(it -> mayHoldTimes(it, isXml, inquirer))
                || areTimesOfOneForm(sides, isXml, inquirer));
    if (respells && sides.size() > 1) {
      requireOneSpelling(nodes, "$row", "string($row)", inquirer);
    }
    // Grouping is dear, and any other keys are equal just if they are written alike.
    if (kind == Key.Kind.NODE && (respells || !isJoinable || !SCALARS.contains(type))) {
      for (Keyed side : sides) {
        requireOneSpelling(
            side.rows,
            "$row/(" + side.key.text() + ")",
            Listing.writtenKey(side.key, isXml),
            inquirer);
      }
    }
    return new KeySurvey(holdsNumbers ? 1 : 0, respells ? 1 : 0, isJoinable);
  }

  private static String typeOf(String nodes, List<Keyed> sides, Inquirer inquirer) {
    List<String> types =
        inquirer.rows("distinct-values(%s/json-type(.))".formatted(nodes)).stream()
            .map(List::getFirst)
            .collect(Collectors.toCollection(ArrayList::new));
    // The sort refuses a row with several keys, but never sees a null.
    if (types.remove("null") && sides.stream().anyMatch(it -> it.hasSeveral(inquirer))) {
      throw Definition.refusal("a row has several keys, of which some may be null");
    }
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

  /** Those are equal just if they are written alike. */
  private static boolean areTimesOfOneForm(List<Keyed> sides, boolean isXml, Inquirer inquirer) {
    Set<String> forms = new HashSet<>();
    for (Keyed side : sides) {
      // Each key with zeros for its digits, or "" if it is no plain time.
      String query =
          """
          for $row in (%s) let $key := %s where exists($key)
          group by $form := if (matches($key, '%s')) then translate($key, '123456789', '000000000') else ''
          return $form\
          """
              .formatted(side.rows, Listing.writtenKey(side.key, isXml), PLAIN_TIME);
      inquirer.rows(query).forEach(it -> forms.add(it.getFirst()));
    }
    return forms.size() == 1 && !forms.contains("");
  }

  private static boolean mayHoldTimes(Keyed side, boolean isXml, Inquirer inquirer) {
    return inquirer.holds(
        "exists(for $row in (%s) where matches(%s, '%s') return 1)"
            .formatted(side.rows, Listing.writtenKey(side.key, isXml), MAY_BE_TIME));
  }
}
