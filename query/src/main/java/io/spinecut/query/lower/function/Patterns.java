package io.spinecut.query.lower.function;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.value.Text;
import io.spinecut.query.regex.Regex;
import java.util.Map;
import java.util.Objects;

/** Checks XPath's patterns, and writes them in the syntax of RE2. */
final class Patterns {
  static final int MAX_LENGTH = 1000;

  /** The most that a pattern's length times its counted repeats may come to. */
  static final int MAX_EXPANSION = 100_000;

  private static final java.util.regex.Pattern REPEAT =
      java.util.regex.Pattern.compile("(\\)?)\\{(?:\\d*,)?(\\d+),?}");

  /** XPath's classes, which are wider or narrower than RE2's, as members of a class. */
  private static final Map<Character, String> CLASSES =
      Map.of(
          'd', "\\p{Nd}",
          'D', "\\P{Nd}",
          'w', "\\pL\\pM\\pN\\pS",
          'W', "\\pP\\pZ\\pC",
          's', " \\t\\n\\r",
          'S', "\\x00-\\x08\\x0B\\x0C\\x0E-\\x1F\\x21-\\x{10FFFF}");

  private Patterns() {}

  static String literal(Text text) {
    String literal = text.literal();
    if (literal == null) {
      throw Refusal.unsupported(
          "a pattern, its flags and a replacement have to be written in the query");
    }
    return literal;
  }

  static Regex compile(Text regex, String flags) {
    String written = literal(regex);
    if (!flags.matches("[imsq]*")) {
      throw bad("the flags are i, m, s and q");
    }
    checkSize(written);
    int options =
        (flags.contains("i") ? Pattern.CASE_INSENSITIVE : 0)
            | (flags.contains("m") ? Pattern.MULTILINE : 0);
    try {
      return new Regex(
          Pattern.compile(
              flags.contains("q") ? Pattern.quote(written) : toRe2(written, flags.contains("s")),
              options));
    } catch (PatternSyntaxException e) {
      throw bad(e.getDescription() + " in the pattern");
    }
  }

  private static void checkSize(String regex) {
    int length = regex.codePointCount(0, regex.length());
    double ofGroups = 1;
    double largest = 1;
    for (var repeat = REPEAT.matcher(regex); length <= MAX_LENGTH && repeat.find(); ) {
      double count = Math.max(1, Double.parseDouble(repeat.group(2)));
      ofGroups *= repeat.group(1).isEmpty() ? 1 : count;
      largest = Math.max(largest, repeat.group(1).isEmpty() ? count : 1);
    }
    if (length > MAX_LENGTH || length * ofGroups * largest > MAX_EXPANSION) {
      throw new Refusal(
          "PATTERN_TOO_LARGE",
          "a pattern has at most "
              + MAX_LENGTH
              + " characters, and "
              + MAX_EXPANSION
              + " with its repeats written out");
    }
  }

  /** Spells out the few things that XPath and RE2 write alike but read differently. */
  private static String toRe2(String regex, boolean dotAll) {
    StringBuilder result = new StringBuilder();
    boolean inClass = false;
    for (int at = 0; at < regex.length(); at++) {
      char next = regex.charAt(at);
      if (next == '\\' && at + 1 < regex.length()) {
        char escaped = regex.charAt(++at);
        if (Character.isLetterOrDigit(escaped) && "nrtpPdDwWsS".indexOf(escaped) < 0) {
          throw bad("\\" + escaped + " isn't supported in a pattern" + advice(escaped));
        }
        if (Character.toLowerCase(escaped) == 'p' && regex.startsWith("{Is", at + 1)) {
          throw bad(
              "block names aren't supported: write a range such as [ -~], a script such as \\p{Greek} or a category such as \\p{Lu}");
        }
        String members = CLASSES.get(escaped);
        result.append(members == null ? "\\" + escaped : inClass ? members : "[" + members + "]");
      } else if (next == '[' && inClass) {
        throw bad("a character class can't hold another");
      } else if (regex.startsWith("(?", at) && !regex.startsWith("(?:", at) && !inClass) {
        throw bad("the only special group is (?:...); flags are a further argument");
      } else {
        inClass = next == '[' || (inClass && next != ']');
        result.append(
            next == '.' && !inClass ? (dotAll ? "(?s:.)" : "[^\\n\\r]") : Objects.toString(next));
      }
    }
    return result.toString();
  }

  private static String advice(char escaped) {
    if (Character.isDigit(escaped)) {
      return ": a back-reference can't be matched in linear time";
    }
    return escaped == 'b' ? ": for a whole word write (^|\\W)word(\\W|$)" : "";
  }

  static Refusal bad(String message) {
    return new Refusal("BAD_PATTERN", message);
  }
}
