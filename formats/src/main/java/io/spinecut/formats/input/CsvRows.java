package io.spinecut.formats.input;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.RecordType;
import io.spinecut.formats.json.JsonText;
import io.spinecut.formats.source.Limits;
import io.spinecut.formats.source.ValueBuffer;
import io.spinecut.tree.CsvColumns;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** CSV as JSON Lines: an object for each row, with the heading's names as its keys. */
final class CsvRows implements TableRows {
  static final String MALFORMED = "MALFORMED_CSV";

  private static final String QUOTE_ALL =
      "; to read a file that quotes nothing, pipe its text through:"
          + " perl -pe 's/\"/\"\"/g; s/[^\\t\\r\\n]*\"[^\\t\\r\\n]*/\"$&\"/g'";
  private static final String UNDECODABLE =
      "the line isn't valid UTF-8; save the file as UTF-8, as with iconv -f WINDOWS-1252 -t UTF-8";
  private static final String TOTALS =
      "this row has the totals of those above, which would count twice; remove it, or to keep it change its label";
  private static final byte[] NULL = {'n', 'u', 'l', 'l'};

  private final KeptLines lines;
  private final BadLines badLines;
  private final Cells cells;

  /** What stands before each cell: a bracket or a comma, the key, and a colon. */
  private final List<byte[]> keys = new ArrayList<>();

  private final String separator;

  /** As the heading has them, where one may be repeated. */
  private final List<String> written;

  private final List<String> names;
  private final List<CsvColumn> columns;
  private final CsvTotals totals;
  private Iterator<Boolean> rows = Collections.emptyIterator();
  private long linesBefore;
  private boolean isPastHeading;

  CsvRows(InputStream source, BadLines badLines, LongConsumer heap) throws IOException {
    this.lines = new KeptLines(Decoding.toChars(source), heap);
    this.badLines = badLines;
    CsvHeading heading = CsvHeading.read(lines);
    separator = heading.separator();
    written = heading.names().stream().map(ColumnNames::trimmed).toList();
    names = ColumnNames.distinct(written);
    names.forEach(name -> addKey(name, heading.line()));
    columns = names.stream().map(name -> new CsvColumn(name, false)).toList();
    totals = new CsvTotals(names.size());
    cells = new Cells(names.size());
    startAt(heading.line());
  }

  private void addKey(String name, long line) {
    var key = new ValueBuffer();
    key.appendCodePoint(keys.isEmpty() ? '{' : ',');
    if (!JsonText.string(name.toCharArray(), 0, name.length(), key) || name.contains("\0")) {
      throw BadLines.refusal(line, "BAD_ENCODING", UNDECODABLE);
    }
    if (key.length() - 3 > Limits.NAME_BYTES) {
      throw BadLines.refusal(line, "TOO_LONG", "a column's name is longer than 16 KiB");
    }
    key.appendCodePoint(':');
    keys.add(Arrays.copyOf(key.bytes(), key.length()));
  }

  @Override
  public List<String> names() {
    return names;
  }

  @Override
  public CsvColumns untypedColumns() {
    Map<String, CsvColumns.Content> contents = new HashMap<>();
    for (int at = 0; at < names.size(); at++) {
      contents.put(names.get(at), columns.get(at).content());
    }
    return new CsvColumns(contents);
  }

  /** A file that was split by lines has a row where its heading should be. */
  void requireHeadingLike(List<String> first, List<String> last, Set<String> all) {
    if (all.containsAll(names)) {
      return;
    }
    CsvColumns.misfit(names, first, "the first source's")
        .or(() -> CsvColumns.respelling(names, all, SkippedLines.EARLIER))
        .or(() ->
            Collections.disjoint(names, all)
                ? CsvColumns.misfit(names, last, SkippedLines.EARLIER)
                : Optional.empty())
        .ifPresent(cause -> {
          throw BadLines.refusal(1, MALFORMED, cause);
        });
  }

  static CsvReader.CsvReaderBuilder parser(String separator) {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .allowUnclosedQuote(false)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .maxBufferSize(2 * KeptLines.RECORD_CHARS);
  }

  private void startAt(long line) throws IOException {
    lines.seek(line);
    linesBefore = line - 1;
    rows = parser(separator).build(cells, lines).iterator();
  }

  @Override
  public boolean step(ValueBuffer text) throws IOException {
    int start = text.length();
    cells.text = text;
    try {
      if (!rows.hasNext()) {
        return false;
      }
      var _ = rows.next();
    } catch (CsvParseException | UncheckedIOException e) {
      // A stray quote has swallowed lines that may be good, so only the first is left out.
      text.truncate(start);
      badLines.bad(cells.line, MALFORMED, causeOf(e) + (separator.equals("\t") ? QUOTE_ALL : ""));
      startAt(cells.line + 1);
      return true;
    }
    if (!isPastHeading || (cells.isBlank && cells.count == 1 && keys.size() > 1)) {
      // The heading too leaves an empty line, so that a table with no rows isn't an empty file.
      isPastHeading = true;
      text.truncate(start);
    } else if (cells.count == keys.size() && cells.areNames && !isListOfWords()) {
      text.truncate(start);
      badLines.bad(cells.line, MALFORMED, "the heading is repeated; give joined files one by one");
    } else if (cells.fault != null || cells.count != keys.size()) {
      text.truncate(start);
      String code = UNDECODABLE.equals(cells.fault) ? "BAD_ENCODING" : MALFORMED;
      badLines.bad(cells.line, code, cells.fault != null ? cells.fault : wrongLength());
    } else if (totals.endRow()) {
      text.truncate(start);
      badLines.bad(cells.line, MALFORMED, TOTALS);
    } else {
      cells.addToColumns();
      text.appendCodePoint('}');
      badLines.good();
    }
    text.appendCodePoint('\n');
    return true;
  }

  /** In such a one, the heading's word may well be a value too. */
  private boolean isListOfWords() {
    CsvColumns.Content first = columns.getFirst().content();
    return keys.size() == 1
        && (first.hasText()
            || !first.hasNumbers()
            || CellKind.of(written.getFirst()) != CellKind.TEXT);
  }

  private String wrongLength() {
    String title = keys.size() == 1 ? "; if the file starts with a title, remove that" : "";
    return "cells in the row: %d, in the heading: %d, with '%s' between them%s"
        .formatted(cells.count, keys.size(), separator.replace("\t", "\\t"), title);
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

  /** Writes a row's cells as the parser finds them. */
  private final class Cells extends CsvCallbackHandler<Boolean> {
    ValueBuffer text = new ValueBuffer();
    long line;
    int count;
    boolean isBlank;
    boolean areNames;
    @Nullable String fault;

    /** By column: where its value starts in the text, and whether it was in quotes. */
    private final int[] starts;

    private final boolean[] wasQuoted;

    Cells(int width) {
      starts = new int[width];
      wasQuoted = new boolean[width];
    }

    /** Once the row is known to be good. */
    void addToColumns() {
      byte[] json = text.bytes();
      boolean hasBareNumber = false;
      for (int at = 0; at < count; at++) {
        int end = at + 1 < count ? starts[at + 1] - keys.get(at + 1).length : text.length();
        columns.get(at).add(json, starts[at], end);
        hasBareNumber |= !wasQuoted[at] && CsvColumn.isScalar(json[starts[at]]);
      }
      for (int at = 0; at < count && hasBareNumber; at++) {
        if (wasQuoted[at] && CsvColumn.isScalar(json[starts[at]])) {
          columns.get(at).addQuotedNumber();
        }
      }
    }

    @Override
    protected void beginRecord(long startingLineNumber) {
      line = linesBefore + startingLineNumber;
      lines.keepFrom(line);
      count = 0;
      areNames = true;
      fault = null;
    }

    @Override
    protected void addField(char[] chars, int offset, int length, boolean quoted) {
      boolean isSpace =
          length > 0 && chars[offset] <= ' ' && new String(chars, offset, length).isBlank();
      isBlank = count == 0 && isSpace;
      if (count++ >= keys.size()) {
        return;
      }
      byte[] key = keys.get(count - 1);
      text.append(key, 0, key.length);
      int quote = text.length();
      starts[count - 1] = quote;
      wasQuoted[count - 1] = quoted;
      if (quoted && separator.equals("\t") && holdsRows(new String(chars, offset, length))) {
        throw new CsvParseException("stray quotes");
      }
      if (count == 1 && length > 1 && chars[offset] == '\ufeff') {
        // It began a file that was joined on.
        offset++;
        length--;
      }
      areNames = areNames && isName(written.get(count - 1), chars, offset, length);
      totals.add(count - 1, chars, offset, length);
      if (length == 0 || (isSpace && !quoted)) {
        text.append(NULL, 0, NULL.length);
      } else if (!JsonText.string(chars, offset, offset + length, text)) {
        fault = UNDECODABLE;
      } else if (text.length() - quote == length + 2) {
        JsonText.unquoteScalar(quote, text);
      } else if (hasZero(chars, offset, offset + length)) {
        fault = "the row holds U+0000, as a crash leaves it";
      }
    }

    /** After a byte-order mark, the parser takes quotes for a part of the cell. */
    private static boolean isName(String name, char[] chars, int offset, int length) {
      if (length < name.length() || (length > 0 && isOtherStart(name, chars[offset]))) {
        return false;
      }
      String cell = ColumnNames.trimmed(new String(chars, offset, length));
      return cell.equals(name) || (cell.startsWith("\"") && cell.equals('"' + name + '"'));
    }

    private static boolean isOtherStart(String name, char first) {
      return Character.isLetterOrDigit(first) && (name.isEmpty() || first != name.charAt(0));
    }

    /**
     * Many writers of tabs quote nothing, and two stray quotes would hide the rows between them.
     */
    private boolean holdsRows(String cell) {
      long tabs = cell.indexOf('\n') < 0 ? 0 : cell.chars().filter(unit -> unit == '\t').count();
      return tabs > 0 && tabs % Math.max(1, keys.size() - 1) == 0;
    }

    private static boolean hasZero(char[] chars, int from, int to) {
      for (int at = from; at < to; at++) {
        if (chars[at] == 0) {
          return true;
        }
      }
      return false;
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
    protected void setComment(char[] chars, int offset, int length) {}
  }
}
