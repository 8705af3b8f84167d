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

/** The separator of a CSV file, and the line with its columns' names as they are written. */
record CsvHeading(String separator, long line, List<String> names) {
  /** The rarest in a column's name comes first. */
  private static final List<String> SEPARATORS = List.of("\t", ";", "|", ",");

  private static final int SAMPLE_ROWS = 20;
  private static final int SAMPLE_CHARS = 256 << 10;

  /** Throws if the file seems to start with anything but a heading. */
  static CsvHeading read(KeptLines lines) throws IOException {
    String first = String.join(",", sample(lines, ",", 1).names());
    // Excel's way to name the separator. It also vouches for the heading.
    boolean isDeclared = first.matches("sep=.");
    long line = isDeclared ? 2 : 1;
    if (isDeclared) {
      // That line may have been put before a file that has a mark.
      lines.seek(line);
      lines.dropMark();
    }
    List<CsvSample> samples = new ArrayList<>();
    for (String separator : isDeclared ? List.of(first.substring(4)) : SEPARATORS) {
      CsvSample plain = sample(lines, separator, line);
      samples.add(isDeclared ? plain : withSpaceIfUsual(lines, plain));
    }
    CsvSample chosen = likeliest(samples);
    if (chosen.names().isEmpty()) {
      throw refusal(line, "the file has no heading, or its quotes don't pair up");
    }
    String title = "this looks like a title; remove the lines above the columns' names";
    if (chosen.startsWithPaddedTitle()) {
      throw refusal(line, title);
    }
    String otherwise = ". If it does name the columns, put " + declaration(chosen) + " above it";
    if (!isDeclared
        && (chosen.mayStartWithTitle()
            || samples.stream().anyMatch(it -> it.showsTableBelow(chosen)))) {
      throw refusal(line, title + otherwise);
    }
    if (!isDeclared && chosen.mayStartWithRow()) {
      throw refusal(line, "this looks like a row of data; each file needs a heading" + otherwise);
    }
    return new CsvHeading(chosen.separator(), line, chosen.names());
  }

  private static CsvSample withSpaceIfUsual(KeptLines lines, CsvSample plain) throws IOException {
    List<String> names = plain.names();
    if (names.size() < 2 || !names.stream().skip(1).allMatch(name -> name.startsWith(" "))) {
      return plain;
    }
    CsvSample spaced = sample(lines, plain.separator() + " ", 1);
    return plain.compareToRarer(spaced) > 0 ? plain : spaced;
  }

  private static CsvSample likeliest(List<CsvSample> samples) {
    return samples.stream()
        .filter(it -> it.names().size() > 1)
        .reduce(CsvHeading::likelier)
        .orElse(samples.getLast());
  }

  private static CsvSample likelier(CsvSample rarer, CsvSample other) {
    int order = other.compareToRarer(rarer);
    if (order == 0) {
      throw refusal(
          1,
          "two separators fit the heading and the rows; put %s or %s above the heading"
              .formatted(declaration(rarer), declaration(other)));
    }
    return order > 0 ? other : rarer;
  }

  private static String declaration(CsvSample sample) {
    char separator = sample.separator().charAt(0);
    return separator == '\t' ? "a line of 'sep=' and a tab" : "the line 'sep=" + separator + "'";
  }

  /** It ends before a malformed row, and has no names if that is the first. */
  private static CsvSample sample(KeptLines lines, String separator, long line) throws IOException {
    lines.seek(line);
    List<String> names =
        records(CsvRows.parser(separator).ofCsvRecord(lines).iterator(), 1).stream()
            .findFirst()
            .orElse(List.of());
    int room = SAMPLE_CHARS + names.stream().mapToInt(name -> name.length() + 3).sum();
    lines.seek(line);
    var start = CsvRows.parser(separator).ofCsvRecord(new BoundedReader(lines, room));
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
      var _ = CsvRows.causeOf(e);
    }
    return records;
  }

  private static SpinecutException refusal(long line, String cause) {
    return BadLines.refusal(line, CsvRows.MALFORMED, cause);
  }
}
