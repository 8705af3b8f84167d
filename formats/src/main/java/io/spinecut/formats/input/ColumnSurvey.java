package io.spinecut.formats.input;

import io.spinecut.formats.source.Compression;
import io.spinecut.formats.source.Wire;
import io.spinecut.tree.ColumnType;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The first of two passes over a table's sources. A column's type depends on all of its cells, so
 * no row can be written before the last has been seen.
 */
public final class ColumnSurvey {
  public static final ColumnSurvey NONE = new ColumnSurvey();

  static final String WRONG_TYPE = "COLUMN_TYPE";

  private static final int MOST_NAMES = 1 << 16;
  private static final int MOST_NAME_CHARS = 1_000_000;

  private final Map<String, ColumnFindings> columns = new LinkedHashMap<>();
  private long nameChars;

  /**
   * By whether the lines that {@code --skip-last} leaves out begin with totals, the first such
   * source.
   */
  private final Map<Boolean, String> endings = new TreeMap<>();

  private ColumnSurvey() {}

  /** Reads CSV to its end. Of Parquet, it only looks at the columns in the folders' names. */
  public static ColumnSurvey of(
      Inputs inputs, Reading reading, Compression.@Nullable Budget budget, LongConsumer heap)
      throws IOException {
    var survey = new ColumnSurvey();
    var badLines = new BadLines(reading.skipBadLines());
    for (Inputs.Input input; (input = inputs.next()) != null; ) {
      try (InputStream source = Compression.unpack(input.bytes(), budget)) {
        List<String> names = List.of();
        if (reading.format() == InputFormat.CSV) {
          var records = new CsvRecords(source, reading.table(), badLines, heap);
          names = records.names();
          new CsvScan(records, reading, names.stream().map(survey::column).toList()).run();
          if (records.firstOfLastLines().orElse(null) instanceof String line) {
            survey.endings.putIfAbsent(
                CsvTotals.isLabelled(line, records.separator()), input.name());
          }
        }
        Partitions.survey(input, names, reading, survey::column);
      } catch (SpinecutException e) {
        throw Origins.named(input.name(), e);
      }
    }
    return survey;
  }

  private ColumnFindings column(String name) {
    nameChars += columns.containsKey(name) ? 0 : name.length();
    ColumnFindings findings = columns.computeIfAbsent(name, _ -> new ColumnFindings());
    if (columns.size() > MOST_NAMES || nameChars > MOST_NAME_CHARS) {
      throw SpinecutException.invalid(
          "TOO_LONG",
          "the sources' headings have at most 65,536 different names, of a million characters in all");
    }
    return findings;
  }

  /** With that of later sources. */
  public ColumnSurvey plus(ColumnSurvey later) {
    var both = new ColumnSurvey();
    for (ColumnSurvey part : List.of(this, later)) {
      part.columns.forEach((name, findings) -> both.column(name).addAll(findings));
      part.endings.forEach(both.endings::putIfAbsent);
    }
    return both;
  }

  Map<String, ColumnType> types(Reading reading) {
    TableOptions.require(
        endings.size() < 2,
        "--skip-last applies to every file. What it leaves out begins with totals in %s, but not in %s, which could lose rows. Ingest the files that end alike, and add the others with --append"
            .formatted(endings.get(true), endings.get(false)));
    for (String name : reading.table().types().keySet()) {
      TableOptions.require(
          columns.containsKey(name),
          "--type names '%s', which is no column of CSV or of a folder. The first are %s"
              .formatted(name, columns.keySet().stream().limit(20).map(CsvColumn::shown).toList()));
    }
    Map<String, ColumnType> types = new LinkedHashMap<>();
    columns.forEach((name, findings) -> {
      if (findings.type(name, reading) instanceof ColumnType type) {
        types.put(name, type);
      }
    });
    return types;
  }

  public byte[] toBytes() {
    return Wire.encode(out -> {
      out.writeInt(columns.size());
      for (var column : columns.entrySet()) {
        Wire.writeText(out, column.getKey());
        column.getValue().write(out);
      }
      out.writeInt(endings.size());
      for (var ending : endings.entrySet()) {
        out.writeBoolean(ending.getKey());
        Wire.writeText(out, ending.getValue());
      }
    });
  }

  public static ColumnSurvey fromBytes(byte[] bytes) {
    return Wire.decode(
        bytes,
        in -> {
          var survey = new ColumnSurvey();
          for (int left = in.readInt(); left > 0; left--) {
            survey.column(Wire.readText(in)).addAll(ColumnFindings.read(in));
          }
          for (int left = in.readInt(); left > 0; left--) {
            survey.endings.put(in.readBoolean(), Wire.readText(in));
          }
          return survey;
        });
  }
}
