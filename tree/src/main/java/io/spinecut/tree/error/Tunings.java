package io.spinecut.tree.error;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Reads the settings that are system properties, and refuses what it can't take as written. */
public final class Tunings {
  private static final Set<String> KNOWN = ConcurrentHashMap.newKeySet();

  private Tunings() {}

  /** A number that is not negative. */
  public static long number(String property, long fallback) {
    return number(property, fallback, 0, Long.MAX_VALUE);
  }

  /**
   * Throws {@code BAD_CONFIGURATION} if the property is set to anything but a number in the range.
   */
  public static long number(String property, long fallback, long least, long most) {
    KNOWN.add(property);
    String text = System.getProperty(property);
    if (text == null) {
      return fallback;
    }
    long value;
    try {
      value = Long.decode(text);
    } catch (NumberFormatException e) {
      throw bad(property, "is '" + text + "', and must be a whole number, with no unit or commas");
    }
    if (value < least || value > most) {
      String range = most == Long.MAX_VALUE ? "at least " + least : "from " + least + " to " + most;
      throw bad(property, "is " + value + ", and must be " + range);
    }
    return value;
  }

  /**
   * Refuses a property with one of these prefixes that nothing has read, such as a misspelt one.
   */
  public static void requireAllRead(List<String> prefixes) {
    for (String property : System.getProperties().stringPropertyNames()) {
      if (prefixes.stream().anyMatch(property::startsWith) && !KNOWN.contains(property)) {
        throw bad(property, "is not a setting");
      }
    }
  }

  private static SpinecutException bad(String property, String fault) {
    return SpinecutException.invalid("BAD_CONFIGURATION", "-D" + property + " " + fault);
  }
}
