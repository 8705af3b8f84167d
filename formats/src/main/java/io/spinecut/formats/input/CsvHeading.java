package io.spinecut.formats.input;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.commons.io.input.BoundedReader;
import org.jspecify.annotations.Nullable;

/** The separator of a CSV file, and its table's first line, with the names that it would give. */
record CsvHeading(String separator, long line, List<String> names) {
  /** The rarest in a column's name comes first. */
  private static final List<String> SEPARATORS = List.of("\t", ";", "|", ",");

  private static final int SAMPLE_ROWS = 20;
  private static final int SAMPLE_CHARS = 256 << 10;

  /** Throws if the file seems to start with anything but what the options say. */
  static CsvHeading read(KeptLines lines, TableOptions options) throws IOException {
    long line = options.skip() + 1L;
    String declared = declaredAt(lines, 1);
    if (declared != null) {
      line = Math.max(line, 2);
    } else if (line > 1 && (declared = declaredAt(lines, line)) != null) {
      line++;
    }
    // A declaration may have been put before a file that has a mark.
    lines.seek(line);
    lines.dropMark();
    String given = options.delimiter() != null ? options.delimiter() : declared;
    List<CsvSample> samples = new ArrayList<>();
    for (String separator : given != null ? List.of(given) : SEPARATORS) {
      CsvSample plain = sample(lines, separator, line);
      samples.add(declared != null ? plain : withSpaceIfUsual(lines, plain, line));
    }
    CsvSample chosen = likeliest(samples, line, options);
    if (given == null && ",".equals(options.decimal()) && chosen.splitsOneNumber()) {
      throw refusal(
          line,
          "the comma may be decimal or separate two columns; give --delimiter ';' for one column, or --delimiter ','");
    }
    if (chosen.names().isEmpty()) {
      throw refusal(
          line,
          "the file has no heading, or its quotes don't pair up; to leave out a title, give --skip N");
    }
    String title = "this looks like a title; leave out the lines above the table with --skip N";
    boolean isAboveTable =
        declared == null && samples.stream().anyMatch(it -> it.showsTableBelow(chosen));
    if (options.header() == null) {
      // A declaration vouches for any heading but a padded title.
      String otherwise = ". If it does name the columns, give --header";
      if (isAboveTable
          || chosen.startsWithPaddedTitle()
          || (declared == null && chosen.mayStartWithTitle())) {
        throw refusal(line, title + otherwise);
      }
      if (declared == null && chosen.mayStartWithRow()) {
        throw refusal(
            line,
            "this looks like a row; if the file has no heading, give --no-header" + otherwise);
      }
    } else if (!options.header() && isAboveTable && given == null) {
      throw refusal(line, title + ". If it is a row, give " + option(chosen));
    }
    return new CsvHeading(
        chosen.separator(), line, chosen.names().stream().map(ColumnNames::trimmed).toList());
  }

  /** Excel's way to name the separator is a line such as {@code sep=;}. */
  private static @Nullable String declaredAt(KeptLines lines, long line) throws IOException {
    String text = String.join(",", sample(lines, ",", line).names());
    return text.matches("sep=[^\"]") ? text.substring("sep=".length()) : null;
  }

  private static CsvSample withSpaceIfUsual(KeptLines lines, CsvSample plain, long line)
      throws IOException {
    List<String> names = plain.names();
    if (names.size() < 2 || !names.stream().skip(1).allMatch(name -> name.startsWith(" "))) {
      return plain;
    }
    CsvSample spaced = sample(lines, plain.separator() + " ", line);
    return plain.compareToRarer(spaced, TableOptions.NONE) > 0 ? plain : spaced;
  }

  private static CsvSample likeliest(List<CsvSample> samples, long line, TableOptions options) {
    return samples.stream()
        .filter(it -> it.names().size() > 1)
        .reduce((rarer, other) -> likelier(rarer, other, line, options))
        .orElse(samples.getLast());
  }

  private static CsvSample likelier(
      CsvSample rarer, CsvSample other, long line, TableOptions options) {
    int order = other.compareToRarer(rarer, options);
    if (order == 0) {
      throw refusal(
          line,
          "two separators fit the heading and the rows; give %s or %s"
              .formatted(option(rarer), option(other)));
    }
    return order > 0 ? other : rarer;
  }

  private static String option(CsvSample sample) {
    char separator = sample.separator().charAt(0);
    return separator == '\t' ? "--delimiter tab" : "--delimiter '" + separator + "'";
  }

  /** It ends before a malformed row, and has no names if that is the first. */
  private static CsvSample sample(KeptLines lines, String separator, long line) throws IOException {
    lines.seek(line);
    List<String> names =
        records(CsvRecords.parser(separator).ofCsvRecord(lines).iterator(), 1).stream()
            .findFirst()
            .orElse(List.of());
    int room = SAMPLE_CHARS + names.stream().mapToInt(name -> name.length() + 3).sum();
    lines.seek(line);
    var start = CsvRecords.parser(separator).ofCsvRecord(new BoundedReader(lines, room));
    List<List<String>> rows = records(start.iterator(), 1 + SAMPLE_ROWS);
    return new CsvSample(separator, names, rows.stream().skip(1).toList());
  }

  private static List<List<String>> records(Iterator<CsvRecord> all, int most) throws IOException {
    List<List<String>> records = new ArrayList<>();
    try {
      while (records.size() < most && all.hasNext()) {
        records.add(all.next().getFields());
      }
    } catch (CsvParseException | UncheckedIOException e) {
      var _ = CsvRecords.causeOf(e);
    }
    return records;
  }

  private static SpinecutException refusal(long line, String cause) {
    return BadLines.refusal(line, CsvRows.MALFORMED, cause);
  }
}
