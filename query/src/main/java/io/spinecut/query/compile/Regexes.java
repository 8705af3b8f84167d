package io.spinecut.query.compile;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.spinecut.query.kernel.TextChange;
import io.spinecut.query.kernel.TextChanges;
import io.spinecut.query.memory.Heap;
import io.spinecut.query.regex.Regex;
import io.spinecut.query.regex.Searcher;
import io.spinecut.tree.Slice;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** {@code matches} and {@code replace}, and XPath's patterns in the syntax of RE2. */
final class Regexes {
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

  private Regexes() {}

  static Mask matches(Context context, List<Text> arguments) {
    String flags = arguments.size() > 2 ? literal(arguments.get(2)) : "";
    Regex regex = compile(arguments.get(1), flags);
    Text text = arguments.getFirst();
    String literal = text.literal();
    return literal != null ? Mask.of(regex.test(Slice.of(literal))) : text.matches(context, regex);
  }

  static Text replace(Context context, List<Text> arguments) {
    String flags = arguments.size() > 3 ? literal(arguments.get(3)) : "";
    Regex regex = compile(arguments.get(1), flags);
    if (regex.test(new Slice())) {
      throw bad("replace needs a pattern that doesn't match the empty string");
    }
    String written = literal(arguments.get(2));
    String replacement = flags.contains("q") ? Matcher.quoteReplacement(written) : written;
    String groups = "0-" + Math.min(regex.pattern().groupCount(), 9);
    if (!Pattern.matches("(?s)(?:[^\\\\$]|\\\\[\\\\$]|\\$[" + groups + "])*", replacement)
        || Pattern.matches("(?s).*\\$\\d\\d.*", replacement.replaceAll("\\\\.", "_"))) {
      throw bad(
          "in a replacement, '$' takes one digit that names a group, and '\\' takes '$' or '\\'");
    }
    return StringFunctions.map(
        context,
        "replace " + replacement.length() + " " + replacement + " for " + regex,
        arguments.getFirst(),
        replacement.length() + 1L,
        replacing(regex, replacement));
  }

  /** Only a replacement that names a group needs RE2/J, and only for a text with a match. */
  private static TextChange replacing(Regex regex, String replacement) {
    if (replacement.replaceAll("\\\\.", "").contains("$")) {
      return text -> {
        if (regex.test(text)) {
          TextChanges.viaString(
              text,
              replacement.length() + 1L,
              it -> regex.pattern().matcher(it).replaceAll(replacement));
        }
      };
    }
    Slice plain = Slice.of(replacement.replaceAll("\\\\(.)", "$1"));
    return text -> {
      Searcher searcher = regex.searcher();
      if (searcher.find(text, text.start())) {
        var result = new ByteArrayOutputStream(text.length());
        int from = text.start();
        do {
          Heap.expect(3L * (searcher.matchStart() - from + plain.length()), 3L * result.size());
          result.write(text.bytes(), from, searcher.matchStart() - from);
          result.write(plain.bytes(), 0, plain.length());
          from = searcher.matchEnd();
        } while (searcher.find(text, from));
        result.write(text.bytes(), from, text.end() - from);
        text.set(result.toByteArray(), 0, result.size());
      }
    };
  }

  /** The separator for {@code tokenize}, given its pattern and any flags. */
  static Regex separator(List<Text> arguments) {
    Regex regex =
        compile(arguments.getFirst(), arguments.size() > 1 ? literal(arguments.get(1)) : "");
    if (regex.test(new Slice())) {
      throw bad("tokenize needs a pattern that doesn't match the empty string");
    }
    return regex;
  }

  private static String literal(Text text) {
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
      throw bad(
          e.getDescription() + " in the pattern (back-references can't be matched in linear time)");
    }
  }

  private static void checkSize(String regex) {
    double ofGroups = 1;
    double largest = 1;
    for (var repeat = REPEAT.matcher(regex); regex.length() <= MAX_LENGTH && repeat.find(); ) {
      double count = Math.max(1, Double.parseDouble(repeat.group(2)));
      ofGroups *= repeat.group(1).isEmpty() ? 1 : count;
      largest = Math.max(largest, repeat.group(1).isEmpty() ? count : 1);
    }
    if (regex.length() > MAX_LENGTH || regex.length() * ofGroups * largest > MAX_EXPANSION) {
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
          String advice = escaped == 'b' ? ": for a whole word write (^|\\W)word(\\W|$)" : "";
          throw bad("\\" + escaped + " isn't supported in a pattern" + advice);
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

  private static Refusal bad(String message) {
    return new Refusal("BAD_PATTERN", message);
  }
}
