package io.spinecut.query.regex;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;

/**
 * Finds the structure of a pattern that RE2/J has accepted. Whatever matches a single character is
 * left to RE2/J, as a pattern of its own.
 */
final class TermReader {
  private static final String ANY_CHARACTER = "(?s:.)";
  private static final java.util.regex.Pattern REPEAT =
      java.util.regex.Pattern.compile("(?:[*+?]|\\{(0|[1-9]\\d*)(,(0|[1-9]\\d*)?)?})(\\?)?");

  private final String text;
  private final int flags;
  private final List<Pattern> sets = new ArrayList<>();
  private final Map<String, Integer> setsByText = new HashMap<>();
  private int at;

  TermReader(Pattern pattern) {
    text = pattern.pattern();
    flags = pattern.flags();
  }

  /** The sets that the terms read so far refer to. */
  List<Pattern> sets() {
    return sets;
  }

  Term choice() {
    List<Term> terms = new ArrayList<>(List.of(sequence()));
    while (skip("|")) {
      terms.add(sequence());
    }
    return terms.size() == 1 ? terms.getFirst() : new Term.Choice(terms);
  }

  private Term sequence() {
    List<Term> terms = new ArrayList<>();
    while (at < text.length() && text.charAt(at) != '|' && text.charAt(at) != ')') {
      Term term = primary();
      Matcher repeat = REPEAT.matcher(text);
      for (; repeat.region(at, text.length()).lookingAt(); at = repeat.end()) {
        term = repeated(term, repeat);
      }
      terms.add(term);
    }
    return terms.size() == 1 ? terms.getFirst() : new Term.Sequence(terms);
  }

  private Term repeated(Term term, Matcher repeat) {
    boolean greedy = repeat.group(4) == null;
    int endless = Term.Repeat.UNBOUNDED;
    return switch (text.charAt(at)) {
      case '*' -> new Term.Repeat(term, 0, endless, greedy);
      case '+' -> new Term.Repeat(term, 1, endless, greedy);
      case '?' -> new Term.Repeat(term, 0, 1, greedy);
      default -> {
        int least = Integer.parseInt(repeat.group(1));
        int most = repeat.group(3) == null ? endless : Integer.parseInt(repeat.group(3));
        yield new Term.Repeat(term, least, repeat.group(2) == null ? least : most, greedy);
      }
    };
  }

  private Term primary() {
    int start = at;
    if (skip(ANY_CHARACTER) || skip(".")) {
      return one(start, -1);
    }
    if (skip("(?:") || skip("(")) {
      Term inner = choice();
      at++;
      return inner;
    }
    if (skip("^") || skip("$")) {
      return new Term.Anchor(text.charAt(start) == '^');
    }
    if (skip("[") || skip("\\p") || skip("\\P")) {
      do {
        at = text.charAt(start) == '[' ? text.indexOf(']', at) + 1 : at + 1;
      } while (!isWhole(text.substring(start, at)));
      return one(start, -1);
    }
    boolean escaped = skip("\\");
    int character = text.codePointAt(at);
    at += Character.charCount(character);
    return one(start, escaped && Character.isLetterOrDigit(character) ? -1 : character);
  }

  private boolean isWhole(String set) {
    try {
      var _ = number(set);
      return true;
    } catch (PatternSyntaxException _) {
      return false;
    }
  }

  private Term one(int start, int literal) {
    return new Term.One(number(text.substring(start, at)), literal);
  }

  private int number(String set) {
    return setsByText.computeIfAbsent(
        set,
        _ -> {
          sets.add(Pattern.compile(set, flags));
          return sets.size() - 1;
        });
  }

  private boolean skip(String token) {
    boolean found = text.startsWith(token, at);
    at += found ? token.length() : 0;
    return found;
  }
}
