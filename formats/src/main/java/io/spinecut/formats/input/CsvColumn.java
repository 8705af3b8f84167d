package io.spinecut.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.tree.CsvColumns;
import java.util.regex.Pattern;

/** Learns from a column's cells whether it holds codes. */
final class CsvColumn {
  /** 1.10.12 could be a date too, but 31.12.2019 is hardly anything else. */
  private static final Pattern DOTTED =
      Pattern.compile("(?!\\d\\d?\\.\\d\\d?\\.(19|20)\\d\\d$)[0-9.]+");

  private final boolean zerosCount;
  private final boolean namesVersions;
  private boolean hasText;
  private boolean hasNumbers;

  /** Whether a cell may be a version, which a date or a timestamp is not. */
  private boolean hasVersion;

  /**
   * @param isFolder whether it is in a folder's name, where 3.10 never means 3.1
   */
  CsvColumn(String name, boolean isFolder) {
    zerosCount = isFolder || ColumnNames.isOfNumbering(name);
    namesVersions = ColumnNames.isOfVersions(name);
  }

  /** Takes a cell as JSON. */
  void add(byte[] json, int from, int to) {
    if (isScalar(json[from])) {
      hasNumbers = true;
      hasVersion = namesVersions;
      hasText =
          hasText || hasOddExponent(json, from, to) || (zerosCount && endsInZero(json, from, to));
    } else if (json[from] == '"' && (!hasText || (namesVersions && !hasVersion))) {
      String cell = new String(json, from + 1, to - from - 2, UTF_8).replace("\\\\", "\\");
      CellKind kind = CellKind.of(cell);
      hasText |= kind != CellKind.MISSING && !kind.isNumber();
      hasVersion |=
          namesVersions
              && kind != CellKind.MISSING
              && (kind != CellKind.TIME || DOTTED.matcher(cell).matches());
    }
  }

  /** A lone zero after the point is how programs write any whole float. */
  private static boolean endsInZero(byte[] number, int from, int to) {
    int at = to - 1;
    while (at > from && number[at] >= '0' && number[at] <= '9') {
      at--;
    }
    return number[at] == '.' && to - at > 2 && number[to - 1] == '0';
  }

  /** Whether a JSON value that starts so is a number or a Boolean. */
  static boolean isScalar(byte first) {
    return first != '"' && first != 'n';
  }

  /** For a number in quotes, from a writer that puts none around other numbers. */
  void addQuotedNumber() {
    hasText = true;
  }

  /** Whether a JSON number has an exponent as no program writes one, like 10e2 and 0e77. */
  private static boolean hasOddExponent(byte[] number, int from, int to) {
    int at = from;
    while (at < to && number[at] >= '0' && number[at] <= '9') {
      at++;
    }
    return at > from
        && at < to
        && number[at] != '.'
        && number[at + 1] >= '0'
        && (at - from > 1 || number[from] == '0' || to - at > "e308".length());
  }

  CsvColumns.Content content() {
    return new CsvColumns.Content(hasText, hasNumbers, false, false, hasVersion);
  }
}
