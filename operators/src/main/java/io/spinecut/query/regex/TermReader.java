package io.spinecut.query.regex;

import static io.spinecut.query.regex.Regex.bad;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads a pattern, or refuses it. Beyond XPath's syntax, a bracket or brace that can mean nothing
 * else stands for itself, and so does any escaped character that is no letter or digit.
 */
final class TermReader {
  private static final Pattern REPEAT =
      Pattern.compile("(?:[*+?]|\\{(0|[1-9]\\d*)(,(0|[1-9]\\d*)?)?})(\\?)?");

  private final String text;
  private final Flags flags;
  private final Matcher repeat;
  private final List<IntPredicate> sets = new ArrayList<>();
  private final Map<String, Integer> setsByText = new HashMap<>();
  private int groups;
  private int at;

  TermReader(String text, Flags flags) {
    this.text = text;
    this.flags = flags;
    repeat = REPEAT.matcher(text);
  }

  /** The sets that the terms read so far refer to. */
  List<IntPredicate> sets() {
    return sets;
  }

  /** How many groups they capture. */
  int groups() {
    return groups;
  }

  Term read() {
    Term term = flags.quoted() ? sequence() : choice();
    if (hasMore()) {
      throw bad("a ')' in the pattern closes nothing");
    }
    return term;
  }

  private Term choice() {
    List<Term> terms = new ArrayList<>(List.of(sequence()));
    while (skip("|")) {
      terms.add(sequence());
    }
    return terms.size() == 1 ? terms.getFirst() : new Term.Choice(terms);
  }

  private Term sequence() {
    List<Term> terms = new ArrayList<>();
    while (hasMore() && (flags.quoted() || !(sees("|") || sees(")")))) {
      terms.add(flags.quoted() ? literal(at, take()) : repeated(primary()));
    }
    return terms.size() == 1 ? terms.getFirst() : new Term.Sequence(terms);
  }

  private boolean seesRepeat() {
    return repeat.region(at, text.length()).lookingAt();
  }

  private Term repeated(Term term) {
    if (!seesRepeat()) {
      return term;
    }
    at = repeat.end();
    boolean greedy = repeat.group(4) == null;
    int endless = Term.Repeat.UNBOUNDED;
    return switch (text.charAt(repeat.start())) {
      case '*' -> new Term.Repeat(term, 0, endless, greedy);
      case '+' -> new Term.Repeat(term, 1, endless, greedy);
      case '?' -> new Term.Repeat(term, 0, 1, greedy);
      default -> {
        int least = count(repeat.group(1));
        int most = repeat.group(3) == null ? endless : count(repeat.group(3));
        if (most != endless && most < least) {
          throw bad("the counts of " + repeat.group() + " in the pattern are out of order");
        }
        yield new Term.Repeat(term, least, repeat.group(2) == null ? least : most, greedy);
      }
    };
  }

  private static int count(String digits) {
    return new BigInteger(digits).min(BigInteger.valueOf(Integer.MAX_VALUE)).intValue();
  }

  private Term primary() {
    int start = at;
    if (seesRepeat()) {
      throw bad("'" + repeat.group() + "' in the pattern has nothing to repeat");
    }
    if (skip("(")) {
      return group();
    }
    if (skip("^") || skip("$")) {
      return new Term.Anchor(text.charAt(start) == '^');
    }
    if (skip("\\b") || skip("\\B")) {
      return new Term.WordEdge(
          one(start, CharacterSets.WITHIN_WORD, -1).set(), text.charAt(start + 1) == 'B');
    }
    IntPredicate set;
    if (skip(".")) {
      set = flags.dotAll() ? CharacterSets.ALL : CharacterSets.WITHIN_LINE;
    } else {
      set = skip("[") ? bracketed() : escapedSet();
    }
    return set == null ? literal(start, character()) : one(start, set, -1);
  }

  private Term group() {
    boolean captures = !skip("?:");
    if (captures && sees("?")) {
      throw bad("the only special group is (?:...); flags are a further argument");
    }
    int number = captures ? ++groups : 0;
    Term inner = choice();
    if (!skip(")")) {
      throw bad("a '(' in the pattern isn't closed");
    }
    return captures ? new Term.Group(number, inner) : inner;
  }

  private IntPredicate bracketed() {
    boolean negated = skip("^");
    List<IntPredicate> members = new ArrayList<>();
    do {
      IntPredicate escaped = escapedSet();
      members.add(escaped == null ? range() : escaped);
    } while (!skip("]"));
    return character -> members.stream().anyMatch(set -> set.test(character)) != negated;
  }

  /** A hyphen makes a range only after a single character, and stands for itself elsewhere. */
  private IntPredicate range() {
    int start = at;
    int first = bracketedCharacter();
    int last = first;
    if (!sees("-]") && skip("-")) {
      last = escapedSet() == null ? bracketedCharacter() : -1;
    }
    if (last < first) {
      throw bad(text.substring(start, at) + " in the pattern is no range; write a hyphen as \\-");
    }
    return CharacterSets.range(first, last, flags.anyCase());
  }

  private int bracketedCharacter() {
    if (!hasMore()) {
      throw bad("a '[' in the pattern isn't closed");
    }
    if (sees("[")) {
      throw bad("a character class can't hold another");
    }
    return character();
  }

  /** Null unless an escape follows that stands for many characters. */
  private @Nullable IntPredicate escapedSet() {
    if (!sees("\\") || at + 1 == text.length() || "dDsSwWpP".indexOf(text.charAt(at + 1)) < 0) {
      return null;
    }
    at++;
    int letter = take();
    IntPredicate set =
        switch (Character.toLowerCase(letter)) {
          case 'd' -> CharacterSets.DIGIT;
          case 's' -> CharacterSets.SPACE;
          case 'w' -> CharacterSets.WORD;
          default -> property();
        };
    return Character.isUpperCase(letter) ? set.negate() : set;
  }

  private IntPredicate property() {
    if (!skip("{")) {
      return CharacterSets.named(hasMore() ? Character.toString(take()) : "");
    }
    boolean negated = skip("^");
    int end = text.indexOf('}', at);
    if (end < 0) {
      throw bad("a '\\p{' in the pattern isn't closed");
    }
    IntPredicate set = CharacterSets.named(text.substring(at, end));
    at = end + 1;
    return negated ? set.negate() : set;
  }

  private int character() {
    if (!skip("\\")) {
      return take();
    }
    if (!hasMore()) {
      throw bad("the pattern ends in a '\\'");
    }
    int escaped = take();
    return switch (escaped) {
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      default -> {
        if (Character.isLetterOrDigit(escaped)) {
          String escape = "\\" + Character.toString(escaped);
          throw bad(escape + " isn't supported in a pattern" + advice(escaped));
        }
        yield escaped;
      }
    };
  }

  private static String advice(int escaped) {
    if (Character.isDigit(escaped)) {
      return ": a back-reference can't be matched in linear time";
    }
    return "";
  }

  private Term literal(int start, int character) {
    return one(start, CharacterSets.range(character, character, flags.anyCase()), character);
  }

  private Term.One one(int start, IntPredicate set, int literal) {
    int number = setsByText.computeIfAbsent(text.substring(start, at), _ -> sets.size());
    if (number == sets.size()) {
      sets.add(set);
    }
    return new Term.One(number, literal);
  }

  private boolean hasMore() {
    return at < text.length();
  }

  private int take() {
    int character = text.codePointAt(at);
    at += Character.charCount(character);
    return character;
  }

  private boolean sees(String token) {
    return text.startsWith(token, at);
  }

  private boolean skip(String token) {
    boolean found = sees(token);
    at += found ? token.length() : 0;
    return found;
  }
}
