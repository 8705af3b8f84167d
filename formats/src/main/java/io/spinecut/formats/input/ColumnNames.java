package io.spinecut.formats.input;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Makes the keys of a table's rows. */
final class ColumnNames {
  private ColumnNames() {}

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
