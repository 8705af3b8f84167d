package io.spinecut.query.kernel;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Unicode's default changes of case, in linear time. On a whole text the JDK copies all of it for
 * each character that grows, and has a rule of its own for sigma, for which it reads the whole
 * word.
 */
public final class LetterCase {
  /** The JDK is given pieces of about this length. */
  private static final int PIECE = 256;

  /** The marks that Unicode allows within a word, and so looks past for a cased letter. */
  private static final String WITHIN_WORDS =
      "'.:\u00B7\u0387\u055F\u05F4\u2018\u2019\u2024\u2027\uFE13\uFE52\uFE55\uFF07\uFF0E\uFF1A";

  private static final int COMBINING_DOT = 0x307;

  /** Stands for the bytes of a character that a word has only part of. */
  private static final int UNDECODED = 0xFFFD;

  private static final int LONGEST_SPELLING = 16;

  private LetterCase() {}

  public static boolean isCased(int character) {
    return Character.isLowerCase(character)
        || Character.isUpperCase(character)
        || Character.isTitleCase(character);
  }

  /**
   * Each spelling of the longest stretch of a word that has at most so many. Empty if there is
   * none.
   *
   * @param cases for each of the word's characters, those that may stand for it, or none if unknown
   */
  public static List<String> spellings(List<List<Integer>> cases, int most) {
    List<List<Integer>> longest = List.of();
    for (int from = 0; from < cases.size(); from++) {
      int to = from;
      for (int count = 1; to < Math.min(cases.size(), from + LONGEST_SPELLING); to++) {
        count *= cases.get(to).size();
        if (count == 0 || count > most) {
          break;
        }
      }
      longest = to - from > longest.size() ? cases.subList(from, to) : longest;
    }
    List<String> all = longest.isEmpty() ? List.of() : List.of("");
    for (List<Integer> next : longest) {
      all =
          all.stream()
              .flatMap(it -> next.stream().map(one -> it + Character.toString(one)))
              .toList();
    }
    return all;
  }

  /**
   * The characters whose lower case is one beyond ASCII, or none if it may be part of another's.
   */
  static List<Integer> lowering(int character) {
    return character < 0x80 || character == COMBINING_DOT || character == UNDECODED
        ? List.of()
        : Lowerings.ALL.getOrDefault(character, List.of(character));
  }

  /** Made on first use. */
  private static final class Lowerings {
    static final Map<Integer, List<Integer>> ALL = new HashMap<>();

    static {
      add('ς', 'Σ');
      for (int character = 0x80; character <= Character.MAX_CODE_POINT; character++) {
        if (Character.toLowerCase(character) != character) {
          add(Character.toLowerCase(character), character);
        }
      }
    }

    private static void add(int lower, int other) {
      ALL.computeIfAbsent(lower, _ -> new ArrayList<>(List.of(lower))).add(other);
    }
  }

  static String upper(String text) {
    StringBuilder upper = new StringBuilder(text.length());
    for (int from = 0, to; from < text.length(); from = to) {
      to = Math.min(from + PIECE, text.length());
      to += to < text.length() && Character.isLowSurrogate(text.charAt(to)) ? 1 : 0;
      upper.append(text.substring(from, to).toUpperCase(Locale.ROOT));
    }
    return upper.toString();
  }

  static String lower(String text) {
    // The dotted capital I is the one character that grows.
    String sameLength = text.replace("\u0130", "i\u0307");
    char[] letters = sameLength.toCharArray();
    for (int at = sameLength.indexOf('Σ'); at >= 0; at = sameLength.indexOf('Σ', at + 1)) {
      boolean isFinal = meetsCased(sameLength, at, -1) && !meetsCased(sameLength, at + 1, 1);
      letters[at] = isFinal ? 'ς' : 'σ';
    }
    return new String(letters).toLowerCase(Locale.ROOT);
  }

  /** Whether the next letter in a direction, past what case ignores, is cased. */
  private static boolean meetsCased(String text, int from, int direction) {
    for (int at = from; at != (direction < 0 ? 0 : text.length()); ) {
      int character = direction < 0 ? text.codePointBefore(at) : text.codePointAt(at);
      if (isCased(character) || !isIgnored(character)) {
        return isCased(character);
      }
      at += direction * Character.charCount(character);
    }
    return false;
  }

  private static boolean isIgnored(int character) {
    return switch (Character.getType(character)) {
      case Character.NON_SPACING_MARK,
          Character.ENCLOSING_MARK,
          Character.FORMAT,
          Character.MODIFIER_LETTER,
          Character.MODIFIER_SYMBOL ->
          true;
      default -> WITHIN_WORDS.indexOf(character) >= 0;
    };
  }
}
