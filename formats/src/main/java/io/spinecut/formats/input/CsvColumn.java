package io.spinecut.formats.input;

import io.spinecut.formats.json.JsonText;
import io.spinecut.formats.source.ValueBuffer;
import io.spinecut.tree.ColumnType;
import io.spinecut.tree.CsvColumns;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringKind;
import io.spinecut.tree.error.SpinecutException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the cells of one column, and writes them as members of its type. */
final class CsvColumn {
  /** What a cell spells. */
  enum Cell {
    /** It is empty, or was named by {@code --null}. */
    NULL,
    NUMBER,
    BOOLEAN,
    /** Such as {@code N/A}, which is null among numbers and Booleans. */
    MISSING,
    /** JSON has no such number, so it stays a string among numbers, as it does from Parquet. */
    INFINITY,
    TEXT
  }

  private static final int LONGEST_WORD = "-Infinity".length();
  private static final int SHOWN_CHARS = 40;
  private static final byte[] NULL = {'n', 'u', 'l', 'l'};

  private final String name;
  private final byte[] key;
  private final @Nullable ColumnType type;
  private final boolean isGiven;
  private final char[][] nulls;
  private final @Nullable String decimal;
  private final CsvNumbers numbers;

  CsvColumn(String name, Reading reading) {
    this(name, reading, nullsOf(reading));
  }

  private CsvColumn(String name, Reading reading, char[][] nulls) {
    this.name = name;
    this.nulls = nulls;
    TableOptions options = reading.table();
    isGiven = options.types().containsKey(name);
    type = (isGiven ? options.types() : reading.types()).get(name);
    decimal = options.decimal();
    numbers = new CsvNumbers(decimal, isGiven);
    var text = new ValueBuffer();
    var _ = JsonText.string(name.toCharArray(), 0, name.length(), text);
    text.appendCodePoint(':');
    key = Arrays.copyOf(text.bytes(), text.length());
  }

  static CsvColumn[] all(List<String> names, Reading reading) {
    char[][] nulls = nullsOf(reading);
    return names.stream().map(it -> new CsvColumn(it, reading, nulls)).toArray(CsvColumn[]::new);
  }

  private static char[][] nullsOf(Reading reading) {
    return reading.table().nulls().stream().map(String::toCharArray).toArray(char[][]::new);
  }

  /** An append compares its heading with these. */
  static CsvColumns forManifest(Iterable<String> names, Reading reading) {
    Map<String, CsvColumns.Content> contents = new HashMap<>();
    for (String name : names) {
      ColumnType type = reading.types().getOrDefault(name, ColumnType.STRING);
      contents.put(name, new CsvColumns.Content(false, type != ColumnType.STRING));
    }
    return new CsvColumns(contents);
  }

  /** It is null until the column has one. */
  @Nullable ColumnType type() {
    return type;
  }

  /** Writes the key and the value, or throws as {@link #read} does. */
  void write(char[] chars, int from, int to, long line, ValueBuffer text) {
    text.append(key, 0, key.length);
    Cell cell =
        type == null || type == ColumnType.STRING
            ? isNull(chars, from, to) ? Cell.NULL : Cell.TEXT
            : read(chars, from, to, line, text);
    if (cell == Cell.NULL || cell == Cell.MISSING) {
      text.append(NULL, 0, NULL.length);
    } else if (cell == Cell.TEXT || cell == Cell.INFINITY) {
      var _ = JsonText.string(chars, from, to, text);
    }
  }

  /**
   * Appends the value of a number or a Boolean. It throws for a cell that the column's type can't
   * hold, where line 0 stands for a folder's name.
   */
  Cell read(char[] chars, int from, int to, long line, ValueBuffer text) {
    if (isNull(chars, from, to)) {
      return Cell.NULL;
    }
    int start = trimmedStart(chars, from, to);
    int end = trimmedEnd(chars, start, to);
    if (start == end) {
      return Cell.MISSING;
    }
    if (type != ColumnType.BOOLEAN && numbers.write(chars, start, end, text)) {
      return Cell.NUMBER;
    }
    Cell cell =
        end - start > LONGEST_WORD
            ? Cell.TEXT
            : readWord(new String(chars, start, end - start), text);
    if (cell != Cell.MISSING
        && ((type == ColumnType.NUMBER && cell != Cell.INFINITY)
            || (type == ColumnType.BOOLEAN && cell != Cell.BOOLEAN))) {
      throw misfit(new String(chars, start, end - start), line);
    }
    return cell;
  }

  private Cell readWord(String word, ValueBuffer text) {
    boolean isTrue = spells(word, "true", "1");
    if (isTrue || spells(word, "false", "0")) {
      JsonText.ascii(Boolean.toString(isTrue), text);
      return Cell.BOOLEAN;
    }
    return switch (StringKind.of(StringKind.formOf(Slice.of(word)))) {
      // The kind also has what may be a network address.
      case PLACEHOLDER -> CsvNumbers.isDigit(word.charAt(0)) ? Cell.TEXT : Cell.MISSING;
      case INFINITY -> Cell.INFINITY;
      default -> Cell.TEXT;
    };
  }

  /** A column that is known to hold Booleans takes more spellings than make one such. */
  private boolean spells(String word, String truth, String digit) {
    return type == ColumnType.BOOLEAN
        ? word.equalsIgnoreCase(truth) || word.equals(digit)
        : word.equals(truth);
  }

  private boolean isNull(char[] chars, int from, int to) {
    for (char[] word : nulls) {
      int start = trimmedStart(chars, from, to);
      if (Arrays.equals(chars, start, trimmedEnd(chars, start, to), word, 0, word.length)) {
        return true;
      }
    }
    return from == to;
  }

  static int trimmedStart(char[] chars, int from, int to) {
    int at = from;
    while (at < to && chars[at] == ' ') {
      at++;
    }
    return at;
  }

  static int trimmedEnd(char[] chars, int from, int to) {
    int at = to;
    while (at > from && chars[at - 1] == ' ') {
      at--;
    }
    return at;
  }

  private SpinecutException misfit(String cell, long line) {
    String shown = shown(cell);
    String message =
        "%s column '%s' holds %s, but this cell is '%s'. %s; to keep it as it is, %s --type %s"
            .formatted(
                isGiven ? "by --type, the" : "the document's",
                name,
                type == ColumnType.NUMBER ? "numbers" : "Booleans",
                shown,
                remedy(shown),
                isGiven ? "give" : "ingest all rows again with",
                option(name, ColumnType.STRING));
    return line == 0
        ? SpinecutException.invalid(ColumnSurvey.WRONG_TYPE, message)
        : BadLines.refusal(line, ColumnSurvey.WRONG_TYPE, message);
  }

  private String remedy(String cell) {
    if (type == ColumnType.NUMBER) {
      if (new CsvNumbers(decimal, true).reads(cell)) {
        return "If it is a number, give --type " + option(name, ColumnType.NUMBER);
      }
      List<String> marks =
          Stream.of(",", ".")
              .filter(mark -> new CsvNumbers(mark, isGiven).reads(cell))
              .map(mark -> "--decimal " + mark)
              .toList();
      if (!marks.isEmpty()) {
        return "If it is a number, name its decimal mark with " + String.join(" or ", marks);
      }
    }
    return "If it stands for no value, give --null"
        + (cell.startsWith("-") ? "=" : " ")
        + quoted(cell);
  }

  static String shown(String cell) {
    return cell.codePointCount(0, cell.length()) <= SHOWN_CHARS
        ? cell
        : cell.substring(0, cell.offsetByCodePoints(0, SHOWN_CHARS)) + "...";
  }

  /** The value of {@code --type}, as a shell takes it. */
  static String option(String name, ColumnType type) {
    return quoted(name + "=" + type);
  }

  private static String quoted(String argument) {
    return argument.matches("\\w[\\w=./-]*")
        ? argument
        : "'" + argument.replace("'", "'\\''") + "'";
  }
}
