package io.spinecut.formats.input;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.RecordType;
import io.spinecut.formats.source.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Splits a CSV file into its columns' names and its well-formed rows, one at a time. */
final class CsvRecords {
  private static final String QUOTE_ALL =
      "to read a file that quotes nothing, pipe its text through:"
          + " perl -pe 's/\"/\"\"/g; s/[^\\t\\r\\n]*\"[^\\t\\r\\n]*/\"$&\"/g'";
  private static final String UNDECODABLE =
      "the line isn't valid UTF-8; save the file as UTF-8, as with iconv -f WINDOWS-1252 -t UTF-8";

  private final KeptLines lines;
  private final @Nullable LeadingLines leading;
  private final BadLines badLines;
  private final CsvHeading heading;
  private final List<String> names;
  private final Cells cells;
  private final boolean doubtsQuotes;
  private Iterator<Boolean> records = Collections.emptyIterator();
  private long linesBefore;
  private boolean isBeforeHeading;
  private boolean isRow;

  CsvRecords(InputStream source, TableOptions options, BadLines badLines, LongConsumer heap)
      throws IOException {
    Reader text = Decoding.toChars(source);
    leading =
        options.skipLast() instanceof Integer last && last > 0
            ? new LeadingLines(text, last, options.delimiter(), heap)
            : null;
    lines = new KeptLines(leading != null ? leading : text, heap);
    this.badLines = badLines;
    heading = CsvHeading.read(lines, options);
    if (leading != null && !leading.useSeparator(separator())) {
      throw BadLines.refusal(
          heading.line(),
          CsvRows.MALFORMED,
          "the lines of white space at the end may be rows; to count them for --skip-last, give --delimiter");
    }
    isBeforeHeading = !Boolean.FALSE.equals(options.header());
    int width = heading.names().size();
    names =
        isBeforeHeading
            ? ColumnNames.distinct(heading.names())
            : IntStream.rangeClosed(1, width).mapToObj(at -> "column" + at).toList();
    names.forEach(this::requireValidName);
    doubtsQuotes = separator().equals("\t") && options.delimiter() == null;
    cells = new Cells(width);
    startAt(heading.line());
  }

  private void requireValidName(String name) {
    if (faultOf(name.toCharArray(), 0, name.length()) != null) {
      throw BadLines.refusal(heading.line(), "BAD_ENCODING", UNDECODABLE);
    }
    if (name.getBytes(StandardCharsets.UTF_8).length > Limits.NAME_BYTES) {
      throw BadLines.refusal(heading.line(), "TOO_LONG", "a column's name is longer than 16 KiB");
    }
  }

  static CsvReader.CsvReaderBuilder parser(String separator) {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .commentCharacter(separator.contains("#") ? '\0' : '#')
        .allowUnclosedQuote(false)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .maxBufferSize(2 * KeptLines.RECORD_CHARS);
  }

  private void startAt(long line) throws IOException {
    lines.seek(line);
    linesBefore = line - 1;
    records = parser(separator()).build(cells, lines).iterator();
  }

  String separator() {
    return heading.separator();
  }

  long firstLine() {
    return heading.line();
  }

  List<String> names() {
    return names;
  }

  /** Reads a record, which may be no {@linkplain #isRow row}. It returns false at the end. */
  boolean next() throws IOException {
    isRow = false;
    try {
      if (!records.hasNext()) {
        return false;
      }
      var _ = records.next();
    } catch (CsvParseException | UncheckedIOException e) {
      // A stray quote has swallowed lines that may be good, so only the first is left out.
      cells.isEmptyLine = false;
      cells.innerLineEnds = 0;
      badLines.bad(line(), CsvRows.MALFORMED, causeOf(e) + (doubtsQuotes ? "; " + QUOTE_ALL : ""));
      startAt(line() + 1);
      return true;
    }
    if (isBeforeHeading || (isBlank() && names.size() > 1)) {
      isBeforeHeading = false;
    } else if (cells.holdsRows) {
      throw BadLines.refusal(
          line(),
          CsvRows.MALFORMED,
          "a quoted cell seems to hold whole rows. If it is one cell, give --delimiter tab; "
              + QUOTE_ALL);
    } else if (cells.fault != null || cells.count != names.size()) {
      String code = UNDECODABLE.equals(cells.fault) ? "BAD_ENCODING" : CsvRows.MALFORMED;
      badLines.bad(line(), code, cells.fault != null ? cells.fault : wrongLength());
    } else {
      badLines.good();
      isRow = true;
    }
    return true;
  }

  /** It is false for the heading, a blank line and a bad line that is skipped. */
  boolean isRow() {
    return isRow;
  }

  /** Whether the record has nothing but spaces. */
  private boolean isBlank() {
    return cells.count == 1 && cells.isBlank;
  }

  /** The record's last line, or 0 if it is empty in the sense of {@link LeadingLines}. */
  long lastFilledLine() {
    return cells.isEmptyLine ? 0 : cells.line + cells.innerLineEnds;
  }

  /** The first line that {@code --skip-last} has left out, once all records have been read. */
  Optional<String> firstOfLastLines() {
    return Optional.ofNullable(leading)
        .flatMap(it -> it.lastLines().lines().filter(line -> !line.isBlank()).findFirst());
  }

  /** The last line that {@code --skip-last} has left out, or 0, once all records have been read. */
  long lastSkippedLine() {
    return leading == null ? 0 : leading.lastLine();
  }

  /** Where the record starts. */
  long line() {
    return cells.line;
  }

  /** The row's cells, one after another. */
  char[] chars() {
    return cells.chars;
  }

  int start(int column) {
    return cells.starts[column];
  }

  int end(int column) {
    return cells.starts[column + 1];
  }

  boolean isQuoted(int column) {
    return cells.isQuoted[column];
  }

  /** Whether the row has the cells of the first line. */
  boolean repeatsHeading() {
    for (int column = 0; column < names.size(); column++) {
      if (!isName(heading.names().get(column), start(column), end(column) - start(column))) {
        return false;
      }
    }
    return true;
  }

  /** After a byte-order mark, the parser takes quotes for a part of the cell. */
  private boolean isName(String name, int start, int length) {
    char first = length == 0 ? ' ' : cells.chars[start];
    if (length < name.length()
        || (Character.isLetterOrDigit(first) && (name.isEmpty() || first != name.charAt(0)))) {
      return false;
    }
    String cell = ColumnNames.trimmed(new String(cells.chars, start, length));
    return cell.equals(name) || (cell.startsWith("\"") && cell.equals('"' + name + '"'));
  }

  private String wrongLength() {
    String title = names.size() == 1 ? "; if the file starts with a title, give --skip N" : "";
    return "cells in the row: %d, in the heading: %d, with '%s' between them%s"
        .formatted(cells.count, names.size(), separator().replace("\t", "\\t"), title);
  }

  /**
   * The library wraps whatever is thrown beneath it. What is no fault of the row is thrown again.
   */
  static String causeOf(RuntimeException failure) throws IOException {
    return switch (failure.getCause()) {
      case KeptLines.TooLong _ -> "a quote isn't closed, or the row has over 16 million characters";
      case IOException e -> throw e;
      case CsvParseException e -> causeOf(e);
      case RuntimeException e -> throw e;
      case Error e -> throw e;
      case null, default ->
          "a quoted cell isn't closed, or has more after its closing quote; a quote inside one is written twice";
    };
  }

  private static @Nullable String faultOf(char[] chars, int from, int to) {
    for (int at = from; at < to; at++) {
      if (chars[at] == 0) {
        return "the row holds U+0000, as a crash leaves it";
      }
      if (Character.isSurrogate(chars[at])
          && (++at == to || !Character.isSurrogatePair(chars[at - 1], chars[at]))) {
        return UNDECODABLE;
      }
    }
    return null;
  }

  /** Gathers a record's cells as the parser finds them. */
  private final class Cells extends CsvCallbackHandler<Boolean> {
    char[] chars = new char[256];
    final int[] starts;
    final boolean[] isQuoted;
    long line;
    int count;
    boolean isBlank;
    boolean isEmptyLine;
    int innerLineEnds;
    boolean holdsRows;
    @Nullable String fault;

    Cells(int width) {
      starts = new int[width + 1];
      isQuoted = new boolean[width];
    }

    @Override
    protected void beginRecord(long startingLineNumber) {
      line = linesBefore + startingLineNumber;
      lines.keepFrom(line);
      count = 0;
      innerLineEnds = 0;
      holdsRows = false;
      fault = null;
    }

    @Override
    protected void addField(char[] source, int offset, int length, boolean quoted) {
      int column = count++;
      isBlank = length > 0 && source[offset] <= ' ' && new String(source, offset, length).isBlank();
      isEmptyLine =
          column == 0
              && !quoted
              && (length == 0
                  || (Character.isWhitespace(source[offset])
                      && new String(source, offset, length).isBlank()));
      for (int at = offset, end = offset + length; quoted && at < end; at++) {
        boolean isLoneReturn = source[at] == '\r' && (at + 1 == end || source[at + 1] != '\n');
        innerLineEnds += source[at] == '\n' || isLoneReturn ? 1 : 0;
      }
      if (column >= isQuoted.length) {
        return;
      }
      holdsRows |= quoted && doubtsQuotes && holdsRows(new String(source, offset, length));
      fault = fault != null ? fault : faultOf(source, offset, offset + length);
      // A byte-order mark began a file that was joined on.
      int mark = column == 0 && length > 1 && source[offset] == '\ufeff' ? 1 : 0;
      int kept = isBlank && !quoted ? 0 : length - mark;
      int end = starts[column] + kept;
      if (end > chars.length) {
        chars = Arrays.copyOf(chars, end + end / 8);
      }
      System.arraycopy(source, offset + mark, chars, starts[column], kept);
      starts[column + 1] = end;
      isQuoted[column] = quoted;
    }

    /**
     * Many writers of tabs quote nothing, and two stray quotes would hide the rows between them.
     */
    private boolean holdsRows(String cell) {
      long tabs = cell.indexOf('\n') < 0 ? 0 : cell.chars().filter(unit -> unit == '\t').count();
      return tabs > 0 && tabs % Math.max(1, isQuoted.length - 1) == 0;
    }

    @Override
    protected Boolean buildRecord() {
      return true;
    }

    @Override
    protected RecordType getRecordType() {
      return count == 0 ? RecordType.EMPTY : RecordType.DATA;
    }

    @Override
    protected int getFieldCount() {
      return count;
    }

    @Override
    protected void setEmpty() {}

    @Override
    protected void setComment(char[] source, int offset, int length) {}
  }
}
