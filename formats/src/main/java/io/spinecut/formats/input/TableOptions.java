package io.spinecut.formats.input;

import io.spinecut.formats.source.Wire;
import io.spinecut.tree.ColumnType;
import io.spinecut.tree.error.SpinecutException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a user has said about a table's files. Null stands for an option that wasn't given.
 *
 * @param header whether each file's first line names the columns
 * @param skip how many lines to leave out at the start of each file
 * @param skipLast the same at its end; 0 vouches that the last line is a row
 * @param delimiter one character; {@code tab} and {@code \t} stand for a tab
 * @param decimal a point or a comma; the other then groups digits
 * @param nulls cells that stand for null
 */
public record TableOptions(
    @Nullable Boolean header,
    int skip,
    @Nullable Integer skipLast,
    @Nullable String delimiter,
    @Nullable String decimal,
    List<String> nulls,
    Map<String, ColumnType> types) {
  public static final TableOptions NONE =
      new TableOptions(null, 0, null, null, null, List.of(), Map.of());

  private static final int MOST_LAST_LINES = 10_000;
  private static final int MOST_NULLS = 100;

  public TableOptions {
    delimiter = "tab".equals(delimiter) || "\\t".equals(delimiter) ? "\t" : delimiter;
    require(skip >= 0, "--skip takes a count of lines");
    require(
        skipLast == null || (skipLast >= 0 && skipLast <= MOST_LAST_LINES),
        "--skip-last takes a count of lines, up to 10,000");
    require(
        delimiter == null || delimiter.matches("[^\"\r\n\0\\x{10000}-\\x{10ffff}]"),
        "--delimiter takes one character other than a quote or a line end, or 'tab'");
    require(decimal == null || decimal.matches("[.,]"), "--decimal takes '.' or ','");
    require(nulls.size() <= MOST_NULLS, "--null can be given at most 100 times");
    nulls = nulls.stream().map(String::strip).toList();
    types = Collections.unmodifiableMap(new LinkedHashMap<>(types));
  }

  /** Reads the values of {@code --type}, each {@code COLUMN=TYPE}. */
  public static Map<String, ColumnType> parseTypes(List<String> options) {
    Map<String, ColumnType> types = new LinkedHashMap<>();
    for (String option : options) {
      int sign = option.lastIndexOf('=');
      require(sign >= 0, "--type takes COLUMN=string, COLUMN=number or COLUMN=boolean");
      String column = option.substring(0, sign);
      ColumnType type = ColumnType.parse(option.substring(sign + 1));
      require(
          types.computeIfAbsent(column, _ -> type) == type,
          "--type gives '" + column + "' two types");
    }
    return types;
  }

  static void require(boolean holds, String rule) {
    if (!holds) {
      throw SpinecutException.invalid("BAD_OPTION", rule);
    }
  }

  /** Whether nothing but types is given. */
  boolean hasOnlyTypes() {
    return equals(new TableOptions(null, 0, null, null, null, List.of(), types));
  }

  void write(DataOutput out) throws IOException {
    out.writeByte(header == null ? -1 : header ? 1 : 0);
    out.writeInt(skip);
    out.writeInt(skipLast == null ? -1 : skipLast);
    Wire.writeText(out, delimiter == null ? "" : delimiter);
    Wire.writeText(out, decimal == null ? "" : decimal);
    out.writeInt(nulls.size());
    for (String word : nulls) {
      Wire.writeText(out, word);
    }
    writeTypes(out, types);
  }

  static TableOptions read(DataInput in) throws IOException {
    int header = in.readByte();
    int skip = in.readInt();
    int skipLast = in.readInt();
    String delimiter = Wire.readText(in);
    String decimal = Wire.readText(in);
    List<String> nulls = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      nulls.add(Wire.readText(in));
    }
    return new TableOptions(
        header < 0 ? null : header > 0,
        skip,
        skipLast < 0 ? null : skipLast,
        delimiter.isEmpty() ? null : delimiter,
        decimal.isEmpty() ? null : decimal,
        nulls,
        readTypes(in));
  }

  static void writeTypes(DataOutput out, Map<String, ColumnType> types) throws IOException {
    out.writeInt(types.size());
    for (var column : types.entrySet()) {
      Wire.writeText(out, column.getKey());
      Wire.writeText(out, column.getValue().toString());
    }
  }

  static Map<String, ColumnType> readTypes(DataInput in) throws IOException {
    Map<String, ColumnType> types = new LinkedHashMap<>();
    for (int left = in.readInt(); left > 0; left--) {
      types.put(Wire.readText(in), ColumnType.parse(Wire.readText(in)));
    }
    return types;
  }
}
