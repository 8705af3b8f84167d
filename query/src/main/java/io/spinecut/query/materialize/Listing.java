package io.spinecut.query.materialize;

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
  /** The key of {@code $row}, unless it is null. */
  static String presentKey(Side side, boolean isXml) {
    String key = "$row/(" + side.keyText() + ")";
    return side.keyKind() != Side.KeyKind.NODE || isXml ? key : key + "[json-type(.) != 'null']";
  }

  static String writtenKey(Side side, boolean isXml) {
    return presentKey(side, isXml) + (side.keyKind() == Side.KeyKind.NODE ? "/string()" : "");
  }

  /** The sides share those that they both have. */
  List<String> cells() {
    return projection.parts().stream()
        .flatMap(part -> Column.all(part.columns()).map(it -> cell(part, it)))
        .distinct()
        .toList();
  }

  String cell(Part part, Column.Located at) {
    String path = rowOf(part.side()) + (part.side().isScalar() ? "" : "/" + at.path());
    return switch (at.column().kind()) {
      case ATTRIBUTE -> path + "/string()";
      case PARTIAL -> path + "/json-type(.)";
      case WHOLE -> "serialize(%s)".formatted(path);
      case REPEATED ->
          "string-join(%s/serialize(.), '%s')"
              .formatted(path, projection.isXml() ? "" : ",\"" + at.column().name() + "\":");
    };
  }

  /** A column may be wide or repeated in the other side's rows. */
  private String rowOf(Side side) {
    return first().hasRowsOf(last()) ? "$row" : "$row[. intersect (%s)]".formatted(side.rowsText());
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
    String written = bySide(it -> writtenKey(it, isXml));
    String order = ofNumbers ? bySide(it -> presentKey(it, isXml) + "/number()") : written;
    String cells = String.join(",\n", cells());
    if (projection.parts().size() == 1) {
      return "for $row in (%s) order by %s return [%s,\n%s]"
          .formatted(first().rowsText(), order, written, cells);
    }
    // A loop that is sorted can list a node twice only through its words.
    return """
    for $row in (%s | %s),
      $side in $row/tokenize(concat(if (%s) then '0 ' else '', if (%s) then '1' else ''))
    order by %s, $side return [%s, $side,
    %s]\
    """
        .formatted(
            first().rowsText(),
            last().rowsText(),
            isOf(first()),
            isOf(last()),
            order,
            written,
            cells);
  }

  private String isOf(Side side) {
    return first().hasRowsOf(last()) ? "true()" : ". intersect (%s)".formatted(side.rowsText());
  }

  private String bySide(Function<Side, String> value) {
    return projection.parts().size() == 1
        ? value.apply(first())
        : "(if ($side = '0') then %s else %s)".formatted(value.apply(first()), value.apply(last()));
  }
}
