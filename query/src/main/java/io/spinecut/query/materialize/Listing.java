package io.spinecut.query.materialize;

import io.spinecut.query.projection.Ancestry;
import io.spinecut.query.projection.Column;
import io.spinecut.query.projection.Key;
import io.spinecut.query.projection.Projection;
import io.spinecut.query.projection.Projection.Part;
import io.spinecut.query.projection.Reach;
import io.spinecut.query.projection.Side;
import io.spinecut.query.projection.Total;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The queries that give each side's rows and stand-ins, by sort keys that also put them in order
 * with the others'. Each row has its keys as written, the digit of its side if there are two, the
 * value that its side counts if it has one, and then the {@link #cells}.
 */
record Listing(Projection projection) {
  /** The cell of a partial column that is there. */
  private static final String PRESENT = "'object'";

  /** Empty for every row. A sort by a constant would be left out. */
  private static final String NOTHING = "$row[count(.) = 0.5]/string()";

  private static final String WORD = "$word";

  /** The key of a row, unless it is null. */
  private static String presentKey(Key key, boolean isXml) {
    if (key.kind() == Key.Kind.WORD) {
      return WORD;
    }
    String text = "$row/(" + key.text() + ")";
    return key.kind() != Key.Kind.NODE || isXml ? text : text + "[json-type(.) != 'null']";
  }

  static String writtenKey(Key key, boolean isXml) {
    return presentKey(key, isXml) + (key.kind() == Key.Kind.NODE ? "/string()" : "");
  }

  List<String> cells(Part part) {
    return Column.all(part.columns()).map(it -> cell(part, it)).distinct().toList();
  }

  String cell(Part part, Column.Located at) {
    Side side = part.side();
    if (side.totalIn(at.column()) instanceof Total total) {
      String text = projection.isXml() ? "concat('<%2$s>', %1$s, '</%2$s>')" : "string(%s)";
      return "$row/" + text.formatted(total, total.columnName());
    }
    if (at.column().name().equals(Key.WORD_COLUMN)) {
      return WORD;
    }
    if (reachOf(side, at) instanceof Reach reach) {
      String copies = cell(reach.onwardText(), at.column(), "%s", projection.isXml());
      return "$row/%s/(%s)".formatted(reach.upText(), copies);
    }
    if (at.column().equals(Ancestry.STAND_IN)) {
      return NOTHING;
    }
    if (side.ancestry() instanceof Ancestry ancestry && Ancestry.isReserved(at.path())) {
      return cellOfAncestor(
          "$row/" + ancestry.fromRowText(), ancestry, ancestry.levels().getFirst(), at);
    }
    if (Ancestry.isReserved(at.path())) {
      return PRESENT;
    }
    String path = "$row" + (side.isScalar() ? "" : "/" + at.path());
    return cell(path, at.column(), "%s", projection.isXml());
  }

  /** Null unless it is the member that has a reach's copies. */
  private static @Nullable Reach reachOf(Side side, Column.Located at) {
    return !Ancestry.isReserved(at.path())
        ? null
        : side.reaches().stream()
            .filter(it -> at.path().startsWith(it.columnName() + "/"))
            .findFirst()
            .orElse(null);
  }

  /**
   * @param among picks, from the texts of repeated members, those that are copied
   */
  private static String cell(String path, Column column, String among, boolean isXml) {
    return switch (column.kind()) {
      case ATTRIBUTE -> path + "/string()";
      case PARTIAL -> path + "/json-type(.)";
      case TOTAL, DISJOINT_TOTAL, WORD ->
          throw new IllegalArgumentException(column + " is no copy");
      case WHOLE -> "serialize(%s)".formatted(path);
      case REPEATED, PRUNED, PRUNED_LIST ->
          "string-join(%s, '%s')"
              .formatted(
                  among.formatted(path + "/" + PrunedText.of(column, isXml)),
                  isXml ? "" : ",\"" + column.name() + "\":");
    };
  }

  /** In the places of the rows' cells. */
  private List<String> cellsOfStandIn(Part part, Ancestry ancestry, Ancestry.Level level) {
    Map<String, String> cells = new LinkedHashMap<>();
    Column.all(part.columns())
        .forEach(at -> {
          boolean isOwn =
              !Ancestry.isReserved(at.path())
                  || part.side().totalIn(at.column()) != null
                  || reachOf(part.side(), at) != null
                  || at.column().name().equals(Key.WORD_COLUMN);
          cells.put(cell(part, at), isOwn ? NOTHING : cellOfAncestor("$row", ancestry, level, at));
        });
    return List.copyOf(cells.values());
  }

  private String cellOfAncestor(
      String ancestor, Ancestry ancestry, Ancestry.Level level, Column.Located at) {
    return ancestry.carried().stream()
        .filter(it -> at.path().startsWith(it.column().name() + "/"))
        .map(it ->
            level.paths().get(it.path()) instanceof String path
                ? copies(ancestor, path, it, projection.isXml())
                : NOTHING)
        .findFirst()
        .orElse(PRESENT);
  }

  /** The text of what is carried from one ancestor. */
  private static String copies(
      String ancestor, String path, Ancestry.Carried carried, boolean isXml) {
    String among = carried.isDistinct() ? "distinct-values(%s)" : "%s";
    Column column = carried.column().members().getFirst();
    return "%s/(%s)".formatted(ancestor, cell(path, column, among, isXml));
  }

  /** Of those that have nothing to carry, which may be most nodes, one stands for all. */
  private static String standIns(Ancestry.Level level) {
    String childless = "(%s)[empty(%s)]".formatted(level.nodes(), level.onward());
    String carries =
        level.paths().values().stream()
            .map(it -> "exists(" + it + ")")
            .collect(Collectors.joining(" or "));
    return "%1$s[%2$s] | (%1$s[not(%2$s)])[1]".formatted(childless, carries);
  }

  /**
   * @param numbers a bit for each key whose values are JSON numbers
   */
  List<String> texts(int index, int numbers) {
    Part part = projection.parts().get(index);
    Side side = part.side();
    boolean isXml = projection.isXml();
    List<String> written = side.keys().stream().map(it -> writtenKey(it, isXml)).toList();
    List<String> order = new ArrayList<>(written);
    for (int at = 0; at < order.size(); at++) {
      if ((numbers & 1 << at) != 0) {
        order.set(at, presentKey(side.keys().get(at), isXml) + "/number()");
      }
    }
    String digit = projection.parts().size() == 1 ? "" : constant(String.valueOf(index));
    String value = side.counted() instanceof Key key ? ", " + writtenKey(key, isXml) : "";
    String keys = String.join(", ", order) + digit;
    String head = String.join(", ", written) + digit + value;
    String none = String.join(", ", Collections.nCopies(written.size(), NOTHING)) + digit;
    String headOfNone = none + (value.isEmpty() ? "" : ", " + NOTHING);
    String rows = "(" + side.rowsText() + ")";
    String loops = rows;
    List<String> keyless = new ArrayList<>();
    if (side.words() instanceof Key words) {
      loops += ", %s in $row/(%s)".formatted(WORD, words.text());
      List<String> cells = cells(part).stream().map(it -> it.equals(WORD) ? NOTHING : it).toList();
      keyless.add(
          text(
              "%s[empty(%s)]".formatted(rows, words.text()),
              none + constant("b"),
              headOfNone,
              cells));
    }
    if (side.ancestry() instanceof Ancestry ancestry) {
      for (Ancestry.Level level : ancestry.levels()) {
        List<String> cells = cellsOfStandIn(part, ancestry, level);
        keyless.add(text("(" + standIns(level) + ")", none + constant("b"), headOfNone, cells));
      }
    }
    // A group takes the columns of its key from its first row, which a stand-in lacks.
    String first = keyless.isEmpty() ? "" : constant("a");
    return Stream.concat(
            Stream.of(text(loops, keys + first + value, head, cells(part))), keyless.stream())
        .toList();
  }

  /** A further sort key or cell. A bare literal is refused if a member has it as its name. */
  private static String constant(String text) {
    return ", concat((), '%s')".formatted(text);
  }

  private static String text(String rows, String order, String head, List<String> cells) {
    return "for $row in %s order by %s return [%s,\n%s]"
        .formatted(rows, order, head, String.join(",\n", cells));
  }
}
