package io.spinecut.query.compile;

import java.util.function.Predicate;
import java.util.regex.Pattern;

/** A word that every match of a pattern contains. Looking for it is much faster than matching. */
final class RequiredText {
  /** Keeps the search within a small multiple of the text's length. */
  private static final int LONGEST = 16;

  private RequiredText() {}

  /** Passes every text in which a well-formed pattern has a match, and few others. */
  static Predicate<String> test(String regex, String flags) {
    String word = flags.contains("q") ? "" : of(regex);
    return flags.contains("i")
        ? Pattern.compile(word, Pattern.LITERAL | Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE)
            .asPredicate()
        : text -> text.contains(word);
  }

  /** The longest run of ASCII letters, digits and spaces outside all brackets and repeats. */
  static String of(String regex) {
    String longest = "";
    int start = 0;
    int depth = 0;
    for (int at = 0; at < regex.length(); at++) {
      char next = regex.charAt(at);
      boolean optional = at + 1 < regex.length() && "?*{".indexOf(regex.charAt(at + 1)) >= 0;
      if (depth == 0
          && !optional
          && (next == ' ' || (next < 128 && Character.isLetterOrDigit(next)))) {
        if (at + 1 - start > longest.length() && longest.length() < LONGEST) {
          longest = regex.substring(start, at + 1);
        }
        continue;
      }
      // In "[]a]" and "[^]a]" the first closing bracket is a member.
      if ((next == '|' && depth == 0)
          || regex.startsWith("[]", at)
          || regex.startsWith("[^]", at)) {
        return "";
      }
      switch (next) {
        case '(' -> depth++;
        case ')' -> depth--;
        case '\\' ->
            at +=
                regex.startsWith("\\p", at) || regex.startsWith("\\P", at)
                    ? property(regex, at)
                    : 1;
        case '[' -> at = endOfClass(regex, at);
        case '{' -> {
          while (at + 1 < regex.length() && "0123456789,".indexOf(regex.charAt(at + 1)) >= 0) {
            at++;
          }
        }
        default -> {}
      }
      start = at + 1;
    }
    return longest;
  }

  /** How many characters follow the backslash in {@code \pL} or {@code \p{Lu}}. */
  private static int property(String regex, int at) {
    return regex.startsWith("{", at + 2) ? regex.indexOf('}', at) - at : 2;
  }

  private static int endOfClass(String regex, int start) {
    int at = start + 1;
    while (at < regex.length() && regex.charAt(at) != ']') {
      at += regex.charAt(at) == '\\' ? 2 : 1;
    }
    return at;
  }
}
