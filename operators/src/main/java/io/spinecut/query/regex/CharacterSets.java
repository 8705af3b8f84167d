package io.spinecut.query.regex;

import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** The sets of characters that a pattern can name. */
final class CharacterSets {
  static final IntPredicate ALL = _ -> true;
  static final IntPredicate WITHIN_LINE = character -> character != '\n' && character != '\r';
  static final IntPredicate SPACE = character -> " \t\n\r".indexOf(character) >= 0;
  static final IntPredicate DIGIT = named("Nd");
  static final IntPredicate WORD = named("P").or(named("Z")).or(named("C")).negate();

  /**
   * For edges of words. It is the usual set, since XPath's has signs and emoji, and no underscore.
   */
  static final IntPredicate WITHIN_WORD = named("L").or(named("M")).or(DIGIT).or(named("Pc"));

  private CharacterSets() {}

  /** Only these sets heed the flag {@code i}: a category of capitals holds no small letter. */
  static IntPredicate range(int first, int last, boolean anyCase) {
    IntPredicate within = character -> character >= first && character <= last;
    return anyCase ? character -> CaseVariants.of(character).anyMatch(within) : within;
  }

  /** A general category, such as {@code Lu}, or a script, such as {@code Greek}. */
  static IntPredicate named(String name) {
    if (name.equals("Any")) {
      return ALL;
    }
    if (name.startsWith("Is")) {
      throw Regex.bad(
          "block names aren't supported: write a range such as [ -~], a script such as \\p{Greek}"
              + " or a category such as \\p{Lu}");
    }
    String property = name.matches("[LMNPSZC][a-z]?") ? "gc" : "sc";
    try {
      Pattern one = Pattern.compile("\\p{" + property + "=" + name + "}");
      return character -> one.matcher(Character.toString(character)).matches();
    } catch (PatternSyntaxException _) {
      throw Regex.bad("no category or script is called '" + name + "'");
    }
  }
}
