package io.spinecut.formats.input;

import io.spinecut.formats.Format;
import io.spinecut.formats.source.Wire;
import io.spinecut.tree.ColumnType;
import io.spinecut.tree.error.SpinecutException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * How the sources of one version are read.
 *
 * @param dropRootAttributes whether a root that is left out may take attributes with it
 * @param types those of the document that is appended to, or after a survey those of the sources
 * @param isSurveyed whether every cell has been seen, so that the types are final
 */
public record Reading(
    InputFormat format,
    boolean skipBadLines,
    TableOptions table,
    boolean dropRootAttributes,
    Map<String, ColumnType> types,
    boolean isSurveyed) {
  public Reading {
    if (skipBadLines && format != InputFormat.JSONL && format != InputFormat.CSV) {
      throw SpinecutException.invalid(
          "WRONG_FORMAT", "--skip-bad-lines is for jsonl and csv, but the format is " + format);
    }
    if (dropRootAttributes && format != InputFormat.XML) {
      throw SpinecutException.invalid(
          "WRONG_FORMAT", "--drop-root-attributes is for xml, but the format is " + format);
    }
    // Parquet's folders may have columns.
    if (format != InputFormat.CSV
        && !(format.isTable() ? table.hasOnlyTypes() : table.equals(TableOptions.NONE))) {
      throw SpinecutException.invalid(
          "WRONG_FORMAT", "the options for tables are for csv, but the format is " + format);
    }
    for (var given : table.types().entrySet()) {
      ColumnType stored = types.getOrDefault(given.getKey(), given.getValue());
      TableOptions.require(
          stored == given.getValue(),
          "the document's column '%s' has the type %s; to change that, ingest all of it again"
              .formatted(given.getKey(), stored));
    }
    types = Collections.unmodifiableMap(new LinkedHashMap<>(types));
  }

  public Reading(
      InputFormat format, boolean skipBadLines, TableOptions table, boolean dropRootAttributes) {
    this(format, skipBadLines, table, dropRootAttributes, Map.of(), false);
  }

  public Reading(InputFormat format, boolean skipBadLines) {
    this(format, skipBadLines, TableOptions.NONE, false);
  }

  /** For rows that are appended to a table with these types. */
  public Reading withStoredTypes(Map<String, ColumnType> stored) {
    return new Reading(format, skipBadLines, table, dropRootAttributes, stored, false);
  }

  /** With the types that a survey of all sources has found. It throws if one is in doubt. */
  public Reading with(ColumnSurvey survey) {
    return new Reading(format, skipBadLines, table, dropRootAttributes, survey.types(this), true);
  }

  /** Whether sources that can be read twice should get a {@link ColumnSurvey} first. */
  public boolean needsSurvey() {
    return format.isTable() && !isSurveyed;
  }

  public Format stored() {
    return format.stored();
  }

  /** The heap that reading usually takes, where that is more than a few buffers. */
  public long heapBytes() {
    return format == InputFormat.PARQUET ? ParquetRows.USUAL_HEAP_BYTES : 0;
  }

  /** Whether even a single source has to go through {@link ConvertedText}. */
  public boolean converts() {
    return skipBadLines || format.isTable();
  }

  public byte[] toBytes() {
    return Wire.encode(out -> {
      Wire.writeText(out, format.toString());
      out.writeBoolean(skipBadLines);
      table.write(out);
      out.writeBoolean(dropRootAttributes);
      TableOptions.writeTypes(out, types);
      out.writeBoolean(isSurveyed);
    });
  }

  public static Reading fromBytes(byte[] bytes) {
    return Wire.decode(
        bytes,
        in ->
            new Reading(
                InputFormat.parse(Wire.readText(in)),
                in.readBoolean(),
                TableOptions.read(in),
                in.readBoolean(),
                TableOptions.readTypes(in),
                in.readBoolean()));
  }
}
