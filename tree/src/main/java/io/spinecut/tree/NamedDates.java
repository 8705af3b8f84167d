package io.spinecut.tree;

import java.util.regex.Pattern;

/**
 * Recognizes a day whose month has an English name, as in {@code 5 Jan 2024} or {@code May 5,
 * 2024}.
 */
final class NamedDates {
  private static final String MONTH =
      "(?:jan|feb|mar|apr|may|jun|jul|aug|sept?|oct|nov|dec|january|february|march|april|june|july"
          + "|august|september|october|november|december)";
  private static final Pattern DATE =
      Pattern.compile(
          "\\d{1,2}[ -]" + MONTH + "[ -](?:\\d{2}|\\d{4})|" + MONTH + " \\d{1,2},? \\d{4}",
          Pattern.CASE_INSENSITIVE);

  private NamedDates() {}

  /** For a text that begins with a letter. */
  static boolean mayBe(byte first, int length) {
    return mayHaveLength(length) && beginsMonth(first);
  }

  static boolean isOne(Slice text) {
    if (!mayHaveLength(text.length())) {
      return false;
    }
    byte[] bytes = text.bytes();
    int start = text.start();
    int gap = start + (bytes[start + 1] < '0' ? 1 : 2);
    // Ingest asks this of most strings, so few may get as far as the pattern.
    boolean isLikely =
        bytes[start] > '9'
            ? beginsMonth(bytes[start])
                && bytes[text.end() - " 2024".length()] == ' '
                && bytes[text.end() - 1] <= '9'
            : bytes[gap] < '0' && beginsMonth(bytes[gap + 1]);
    return isLikely && DATE.matcher(text.toString()).matches();
  }

  private static boolean mayHaveLength(int length) {
    return length >= "5-May-24".length() && length <= "September 30, 2024".length();
  }

  private static boolean beginsMonth(byte letter) {
    return "jfmasond".indexOf(letter | ' ') >= 0;
  }
}
