package io.spinecut.reference.evaluator;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Rewrites XPath's patterns for Java's backtracking matcher. It takes them to be well-formed. */
final class Patterns {
  /** Java has other words, digits and spaces. */
  private static final Map<String, String> CLASSES =
      Map.of(
          "\\w", "[^\\pP\\pZ\\pC]",
          "\\W", "[\\pP\\pZ\\pC]",
          "\\d", "[\\p{Nd}]",
          "\\D", "[\\P{Nd}]",
          "\\s", "[ \\t\\r\\n]",
          "\\S", "[^ \\t\\r\\n]");

  /** With a letter past 16 bits in the pattern, Java looks behind by whole characters. */
  private static final String WITHIN_WORD = "[\\pL\\pM\\p{Nd}\\p{Pc}𝐀]";

  private static final String SET = "(?<set>\\\\[wWdDsS]|\\\\[pP](?:\\{[^}]*}|.))";
  private static final String CHARACTER = "\\\\?.";
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?s)(?<syntax>\\(\\?:|[()|*+?]|\\{\\d+,?\\d*})|\\[(?<not>\\^?)(?<members>(?:\\\\.|[^]])+)]|"
              + (SET + "|" + CHARACTER));
  private static final Pattern MEMBER =
      Pattern.compile(
          "(?s)" + SET + "|(?<first>" + CHARACTER + ")(?:-(?<last>" + CHARACTER + "))?");

  /** Each character that has another case: itself, its lower case and its upper case. */
  private record Cased(int character, String lower, String upper) {}

  private static final List<Cased> CASED =
      IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
          .filter(it -> Character.isAlphabetic(it) && !Character.isIdeographic(it))
          .mapToObj(Patterns::cased)
          .filter(it -> !it.lower.equals(it.upper))
          .toList();

  private final String flags;

  private Patterns(String flags) {
    this.flags = flags;
  }

  static Pattern compile(String pattern, String flags) {
    Patterns writer = new Patterns(flags);
    return Pattern.compile(
        flags.contains("q")
            ? pattern
                .codePoints()
                .mapToObj(it -> writer.range(it, it))
                .collect(Collectors.joining())
            : writer.tokens(pattern));
  }

  static String replace(String text, String pattern, String replacement, String flags) {
    return compile(pattern, flags)
        .matcher(text)
        .replaceAll(flags.contains("q") ? Matcher.quoteReplacement(replacement) : replacement);
  }

  private String tokens(String pattern) {
    StringBuilder java = new StringBuilder();
    for (Matcher token = TOKEN.matcher(pattern); token.find(); ) {
      if (token.group("syntax") != null) {
        java.append(token.group());
      } else if (token.group("members") != null) {
        java.append('[').append(token.group("not"));
        for (Matcher member = MEMBER.matcher(token.group("members")); member.find(); ) {
          java.append(member(member));
        }
        java.append(']');
      } else {
        java.append(token.group("set") != null ? set(token.group()) : single(token.group()));
      }
    }
    return java.toString();
  }

  private String single(String written) {
    boolean multiline = flags.contains("m");
    return switch (written) {
      case "." -> flags.contains("s") ? "(?s:.)" : "[^\\n\\r]";
      case "^" -> multiline ? "(?:\\A|(?<=\\n)(?!\\z))" : "(?:\\A)";
      case "$" -> multiline ? "(?:\\z|(?=\\n))" : "(?:\\z)";
      case "\\b" -> "(?:(?<=W)(?!W)|(?<!W)(?=W))".replace("W", WITHIN_WORD);
      case "\\B" -> "(?:(?<=W)(?=W)|(?<!W)(?!W))".replace("W", WITHIN_WORD);
      default -> range(character(written), character(written));
    };
  }

  private String member(Matcher member) {
    if (member.group("set") != null) {
      return set(member.group());
    }
    int first = character(member.group("first"));
    return range(first, member.group("last") == null ? first : character(member.group("last")));
  }

  private static String set(String written) {
    String named = written.replaceFirst("\\{(?![LMNPSZC][a-z]?})", "{sc=");
    return CLASSES.getOrDefault(written, "[" + named + "]");
  }

  private static int character(String written) {
    return switch (written) {
      case "\\n" -> '\n';
      case "\\r" -> '\r';
      case "\\t" -> '\t';
      default -> written.codePointBefore(written.length());
    };
  }

  /** Java's own flag would fold categories too. */
  private String range(int first, int last) {
    StringBuilder java = new StringBuilder("[\\x{%x}-\\x{%x}".formatted(first, last));
    if (flags.contains("i")) {
      List<Cased> own =
          CASED.stream().filter(it -> it.character >= first && it.character <= last).toList();
      Set<String> lower = own.stream().map(Cased::lower).collect(Collectors.toSet());
      Set<String> upper = own.stream().map(Cased::upper).collect(Collectors.toSet());
      CASED.stream()
          .filter(it -> lower.contains(it.lower) || upper.contains(it.upper))
          .forEach(it -> java.appendCodePoint(it.character));
    }
    return java.append(']').toString();
  }

  private static Cased cased(int character) {
    String text = Character.toString(character);
    return new Cased(character, text.toLowerCase(Locale.ROOT), text.toUpperCase(Locale.ROOT));
  }
}
