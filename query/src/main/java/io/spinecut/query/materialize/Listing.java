package io.spinecut.query.materialize;

import io.spinecut.query.projection.Ancestry;
import io.spinecut.query.projection.Column;
import io.spinecut.query.projection.Projection;
import io.spinecut.query.projection.Projection.Part;
import io.spinecut.query.projection.Side;
import io.spinecut.query.projection.Total;
import java.util.List;

/**
 * The query that gives one side's rows in their order, by sort keys that also put them in order
 * with the other side's. Each has its key as written, the digit of its side if there are two, and
 * then the {@link #cells}.
 */
record Listing(Projection projection) {
  /** The cell of a partial column that is there. */
  private static final String PRESENT = "'object'";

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
      return rowOf(side) + "/" + text.formatted(total, total.columnName());
    }
    if (side.ancestry() instanceof Ancestry ancestry && Ancestry.isReserved(at.path())) {
      return cellOfAncestor(side, ancestry, at);
    }
    String path = rowOf(side) + (side.isScalar() ? "" : "/" + at.path());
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

  private String cellOfAncestor(Side side, Ancestry ancestry, Column.Located at) {
    if (at.column().equals(Ancestry.STAND_IN)) {
      return "if (%s) then () else %s".formatted(isRowOf(side), PRESENT);
    }
    String ancestor =
        "$row/ancestor-or-self::*[. intersect (%s)][1]".formatted(ancestry.ancestorsText());
    return ancestry.carried().stream()
        .filter(it -> at.path().startsWith(it.column().name() + "/"))
        .map(it -> copies(ancestor, it, projection.isXml()))
        .findFirst()
        .orElse(PRESENT);
  }

  /** The text of what is carried from one ancestor. */
  static String copies(String ancestor, Ancestry.Carried carried, boolean isXml) {
    String among = carried.isDistinct() ? "distinct-values(%s)" : "%s";
    Column column = carried.column().members().getFirst();
    return "%s/(%s)".formatted(ancestor, cell(carried.path(), column, among, isXml));
  }

  private static String isRowOf(Side side) {
    return "exists($row intersect (%s))".formatted(side.rowsText());
  }

  /** A column may be wide or repeated in a stand-in. */
  private static String rowOf(Side side) {
    return side.ancestry() == null ? "$row" : "$row[. intersect (%s)]".formatted(side.rowsText());
  }

  /** Its rows and stand-ins. */
  private static String listed(Side side) {
    return side.ancestry() instanceof Ancestry it
        ? "%s | (%s)[empty(%s)]".formatted(side.rowsText(), it.ancestorsText(), it.toRowsText())
        : side.rowsText();
  }

  /**
   * @param ofNumbers whether the keys are JSON numbers
   */
  String text(int index, boolean ofNumbers) {
    Part part = projection.parts().get(index);
    Side side = part.side();
    boolean isXml = projection.isXml();
    String written = writtenKey(rowOf(side), side, isXml);
    String order = ofNumbers ? presentKey(rowOf(side), side, isXml) + "/number()" : written;
    String digit = projection.parts().size() == 1 ? "" : ", '" + index + "'";
    // A group takes the columns of its key from its first row, which a stand-in lacks.
    String rowsFirst = side.ancestry() == null ? "" : ", not(%s)".formatted(isRowOf(side));
    return "for $row in (%s) order by %s%s%s return [%s%s,\n%s]"
        .formatted(
            listed(side), order, digit, rowsFirst, written, digit, String.join(",\n", cells(part)));
  }
}
