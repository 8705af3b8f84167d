package io.spinecut.query.materialize;

import io.spinecut.query.projection.Ancestry;
import io.spinecut.query.projection.Column;
import io.spinecut.query.projection.Projection;
import io.spinecut.query.projection.Projection.Part;
import io.spinecut.query.projection.Side;
import java.util.List;
import java.util.function.Function;

/**
 * The query that gives a projection's rows in their order. Each has its key as written, the digit
 * of its side if there are two, and then the {@link #cells}.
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

  /** The sides share those that they both have. */
  List<String> cells() {
    return projection.parts().stream()
        .flatMap(part -> Column.all(part.columns()).map(it -> cell(part, it)))
        .distinct()
        .toList();
  }

  String cell(Part part, Column.Located at) {
    Side side = part.side();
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

  /** A column may be wide or repeated in the other nodes that are listed. */
  private String rowOf(Side side) {
    return first().hasRowsOf(last()) && side.ancestry() == null
        ? "$row"
        : "$row[. intersect (%s)]".formatted(side.rowsText());
  }

  /** Its rows and stand-ins. */
  private static String listed(Side side) {
    return side.ancestry() instanceof Ancestry it
        ? "%s | (%s)[empty(%s)]".formatted(side.rowsText(), it.ancestorsText(), it.toRowsText())
        : side.rowsText();
  }

  private Side first() {
    return projection.parts().getFirst().side();
  }

  private Side last() {
    return projection.parts().getLast().side();
  }

  /**
   * @param ofNumbers whether the keys are JSON numbers
   */
  String text(boolean ofNumbers) {
    boolean isXml = projection.isXml();
    String written = bySide(it -> writtenKey(rowOf(it), it, isXml));
    String order =
        ofNumbers ? bySide(it -> presentKey(rowOf(it), it, isXml) + "/number()") : written;
    // A group takes the columns of its key from its first row, which a stand-in lacks.
    String rowsFirst =
        first().ancestry() == null && last().ancestry() == null
            ? ""
            : ", " + bySide(it -> "not(%s)".formatted(isRowOf(it)));
    String cells = String.join(",\n", cells());
    if (projection.parts().size() == 1) {
      return "for $row in (%s) order by %s%s return [%s,\n%s]"
          .formatted(listed(first()), order, rowsFirst, written, cells);
    }
    // A loop that is sorted can list a node twice only through its words.
    String sides =
        "concat(if (%s) then '0 ' else '', if (%s) then '1' else '')"
            .formatted(isListed(first()), isListed(last()));
    return "for $row in (%s | %s), $side in $row/tokenize(%s)\norder by %s, $side%s return [%s, $side,\n%s]"
        .formatted(listed(first()), listed(last()), sides, order, rowsFirst, written, cells);
  }

  private String isListed(Side side) {
    return first().hasRowsOf(last()) ? "true()" : ". intersect (%s)".formatted(listed(side));
  }

  private String bySide(Function<Side, String> value) {
    return projection.parts().size() == 1
        ? value.apply(first())
        : "(if ($side = '0') then %s else %s)".formatted(value.apply(first()), value.apply(last()));
  }
}
