package io.spinecut.query.materialize;

import io.spinecut.query.projection.Ancestry;
import io.spinecut.query.projection.Column;
import io.spinecut.query.projection.Projection;
import io.spinecut.query.projection.Projection.Part;
import io.spinecut.query.projection.Side;
import io.spinecut.query.projection.Total;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The queries that give each side's rows and stand-ins, by sort keys that also put them in order
 * with the others'. Each row has its key as written, the digit of its side if there are two, and
 * then the {@link #cells}.
 */
record Listing(Projection projection) {
  /** The cell of a partial column that is there. */
  private static final String PRESENT = "'object'";

  /** Empty for every row. A sort by a constant would be left out. */
  private static final String NOTHING = "$row[count(.) = 0.5]/string()";

  /** The key of a row, unless it is null. */
  static String presentKey(String row, Side side, boolean isXml) {
    String key = row + "/(" + side.keyText() + ")";
    return side.keyKind() != Side.KeyKind.NODE || isXml ? key : key + "[json-type(.) != 'null']";
  }

  static String writtenKey(String row, Side side, boolean isXml) {
    return presentKey(row, side, isXml) + (side.keyKind() == Side.KeyKind.NODE ? "/string()" : "");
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
    if (at.column().equals(Ancestry.STAND_IN)) {
      return NOTHING;
    }
    if (side.ancestry() instanceof Ancestry ancestry && Ancestry.isReserved(at.path())) {
      return cellOfAncestor("$row/" + ancestry.fromRowText(), ancestry, at);
    }
    String path = "$row" + (side.isScalar() ? "" : "/" + at.path());
    return cell(path, at.column(), "%s", projection.isXml());
  }

  /**
   * @param among picks, from the texts of repeated members, those that are copied
   */
  private static String cell(String path, Column column, String among, boolean isXml) {
    return switch (column.kind()) {
      case ATTRIBUTE -> path + "/string()";
      case PARTIAL -> path + "/json-type(.)";
      case TOTAL, DISJOINT_TOTAL -> throw new IllegalArgumentException("a total is no copy");
      case WHOLE -> "serialize(%s)".formatted(path);
      case REPEATED ->
          "string-join(%s, '%s')"
              .formatted(
                  among.formatted(path + "/serialize(.)"),
                  isXml ? "" : ",\"" + column.name() + "\":");
    };
  }

  /** In the places of the rows' cells. */
  private List<String> cellsOfStandIn(Part part, Ancestry ancestry) {
    Map<String, String> cells = new LinkedHashMap<>();
    Column.all(part.columns())
        .forEach(at -> {
          boolean isOwn =
              !Ancestry.isReserved(at.path()) || part.side().totalIn(at.column()) != null;
          cells.put(cell(part, at), isOwn ? NOTHING : cellOfAncestor("$row", ancestry, at));
        });
    return List.copyOf(cells.values());
  }

  private String cellOfAncestor(String ancestor, Ancestry ancestry, Column.Located at) {
    return ancestry.carried().stream()
        .filter(it -> at.path().startsWith(it.column().name() + "/"))
        .map(it -> copies(ancestor, it, projection.isXml()))
        .findFirst()
        .orElse(PRESENT);
  }

  /** The text of what is carried from one ancestor. */
  private static String copies(String ancestor, Ancestry.Carried carried, boolean isXml) {
    String among = carried.isDistinct() ? "distinct-values(%s)" : "%s";
    Column column = carried.column().members().getFirst();
    return "%s/(%s)".formatted(ancestor, cell(carried.path(), column, among, isXml));
  }

  /** Of those that have nothing to carry, which may be most nodes, one stands for all. */
  private static String standIns(Ancestry ancestry) {
    String childless = "(%s)[empty(%s)]".formatted(ancestry.ancestorsText(), ancestry.toRowsText());
    String carries =
        ancestry.carried().stream()
            .map(it -> "exists(" + it.path() + ")")
            .collect(Collectors.joining(" or "));
    return "%1$s[%2$s] | (%1$s[not(%2$s)])[1]".formatted(childless, carries);
  }

  /**
   * @param ofNumbers whether the keys are JSON numbers
   */
  List<String> texts(int index, boolean ofNumbers) {
    Part part = projection.parts().get(index);
    Side side = part.side();
    boolean isXml = projection.isXml();
    String written = writtenKey("$row", side, isXml);
    String order = ofNumbers ? presentKey("$row", side, isXml) + "/number()" : written;
    String digit = projection.parts().size() == 1 ? "" : ", '" + index + "'";
    if (!(side.ancestry() instanceof Ancestry ancestry)) {
      return List.of(text(side.rowsText(), order + digit, written + digit, cells(part)));
    }
    // A group takes the columns of its key from its first row, which a stand-in lacks.
    return List.of(
        text(side.rowsText(), order + digit + ", 'a'", written + digit, cells(part)),
        text(
            standIns(ancestry),
            NOTHING + digit + ", 'b'",
            NOTHING + digit,
            cellsOfStandIn(part, ancestry)));
  }

  private static String text(String rows, String order, String head, List<String> cells) {
    return "for $row in (%s) order by %s return [%s,\n%s]"
        .formatted(rows, order, head, String.join(",\n", cells));
  }
}
