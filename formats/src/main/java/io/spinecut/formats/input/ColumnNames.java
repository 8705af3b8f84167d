package io.spinecut.formats.input;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Makes the keys of a table's rows, and tells what they suggest. */
public final class ColumnNames {
  private static final Pattern BETWEEN_WORDS = Pattern.compile("\\P{L}+|(?<=\\p{Ll})(?=\\p{Lu})");
  private static final Pattern USUAL =
      Pattern.compile(
          "(?i)(name|id|key|code|label|title|type|kind|group|item|product|brand|customer|user"
              + "|account|department|team|region|state|province|district|area|land|town|location|sector"
              + "|indicator|metric|month|tag|keyword|genre|description|value)s?"
              + "|(countr|count|cit|categor|compan|industr|entit)(y|ies)");
  private static final Pattern NUMBERING =
      Pattern.compile("(?i)(version|release|revision|section|chapter|clause)s?|ver");

  private ColumnNames() {}

  /** Whether it has only words that often name a column, and seldom fill a cell. */
  static boolean isUsual(String name) {
    return name.matches("\\s*\\p{L}[\\p{L}\\s_-]*")
        && BETWEEN_WORDS.splitAsStream(name.strip()).allMatch(USUAL.asMatchPredicate());
  }

  /** Whether it names a numbering in which 3.10 follows 3.9. */
  static boolean isOfNumbering(String name) {
    List<String> words =
        BETWEEN_WORDS.splitAsStream(name).filter(it -> !it.matches("(?i)no|nr|number|id")).toList();
    return !words.isEmpty() && NUMBERING.matcher(words.getLast()).matches();
  }

  /** Without the spaces of any kind, and the invisible marks, at its ends. */
  static String trimmed(String name) {
    int start = 0;
    int end = name.length();
    while (start < end && isInvisible(name.charAt(start))) {
      start++;
    }
    while (start < end && isInvisible(name.charAt(end - 1))) {
      end--;
    }
    return name.substring(start, end);
  }

  private static boolean isInvisible(char unit) {
    return Character.isWhitespace(unit)
        || Character.isSpaceChar(unit)
        || Character.getType(unit) == Character.FORMAT;
  }

  /** A name that is repeated gets _2, _3 and so on, passing over those that a column has. */
  static List<String> distinct(List<String> names) {
    Set<String> taken = new HashSet<>(names);
    Map<String, Integer> uses = new HashMap<>();
    List<String> keys = new ArrayList<>();
    for (String name : names) {
      int use = uses.merge(name, 1, Integer::sum);
      while (use > 1 && !taken.add(name + "_" + use)) {
        use = uses.merge(name, 1, Integer::sum);
      }
      keys.add(use == 1 ? name : name + "_" + use);
    }
    return keys;
  }
}
