package io.spinecut.formats.input;

import io.spinecut.formats.source.Wire;
import io.spinecut.tree.ColumnType;
import io.spinecut.tree.CsvColumns;
import io.spinecut.tree.error.SpinecutException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The malformed records that were left out. One that spans lines counts once.
 *
 * @param first where the first {@link #LISTED} start
 * @param cause what is wrong with the very first
 * @param columns the names in the headings of CSV, and Parquet's durations. The manifest keeps them
 * @param types those that the conversion gave columns, which an append compares with its base's
 */
public record SkippedLines(
    long count, List<Line> first, String cause, CsvColumns columns, Map<String, ColumnType> types) {
  public static final int LISTED = 100;
  public static final SkippedLines NONE = new SkippedLines(0, List.of(), "");

  static final String EARLIER = "an earlier source's";
  private static final int NAME_LENGTH = 120;
  private static final int CAUSE_LENGTH = 300;

  /** {@code source} is empty if the one source has no name. */
  public record Line(String source, long line) {
    public Line {
      int surplus = source.codePointCount(0, source.length()) - NAME_LENGTH;
      source =
          surplus <= 0
              ? source
              : "..." + source.substring(source.offsetByCodePoints(0, surplus + 3));
    }
  }

  /** The catalog keeps it, so its size is bounded. */
  public SkippedLines {
    first = List.copyOf(first.subList(0, Math.min(first.size(), LISTED)));
    cause = cause.substring(0, Math.min(cause.length(), CAUSE_LENGTH));
  }

  public SkippedLines(long count, List<Line> first, String cause) {
    this(count, first, cause, CsvColumns.NONE, Map.of());
  }

  public SkippedLines with(CsvColumns found) {
    return new SkippedLines(count, first, cause, found, types);
  }

  public SkippedLines withTypes(Map<String, ColumnType> given) {
    Map<String, CsvColumns.Content> cells = new HashMap<>();
    given.forEach(
        (name, type) -> cells.put(name, new CsvColumns.Content(false, type != ColumnType.STRING)));
    return new SkippedLines(count, first, cause, columns.plus(new CsvColumns(cells)), given);
  }

  /** With those of later sources. It throws if they spell a column's name in another way. */
  public SkippedLines plus(SkippedLines later) {
    CsvColumns.respelling(later.columns.byName().keySet(), columns.byName().keySet(), EARLIER)
        .ifPresent(cause -> {
          throw SpinecutException.invalid(CsvRows.MALFORMED, cause);
        });
    return new SkippedLines(
        count + later.count,
        Stream.concat(first.stream(), later.first.stream()).toList(),
        count > 0 ? cause : later.cause,
        columns.plus(later.columns),
        types);
  }

  void write(DataOutput out) throws IOException {
    out.writeInt(first.size());
    for (Line line : first) {
      Wire.writeText(out, line.source);
      out.writeLong(line.line);
    }
    out.writeLong(count);
    Wire.writeText(out, cause);
  }

  static SkippedLines read(DataInput in) throws IOException {
    List<Line> first = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      first.add(new Line(Wire.readText(in), in.readLong()));
    }
    return new SkippedLines(in.readLong(), first, Wire.readText(in));
  }
}
