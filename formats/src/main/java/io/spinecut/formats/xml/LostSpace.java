package io.spinecut.formats.xml;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds the entities that the JDK's parser gets wrong. Inside an entity's value, it skips the white
 * space at the start of a parameter entity, or after an empty one.
 */
final class LostSpace {
  private static final Pattern DECLARATION =
      Pattern.compile(
          "<!--.*?(?:-->|\\z)|<!ENTITY\\s++(%?)\\s*+([^\\s<]++)\\s++(\"[^\"]*+\"|'[^']*+')",
          Pattern.DOTALL);
  private static final Pattern REFERENCE = Pattern.compile("(%[^\\s;%]++);");

  /** By name, which starts with % for a parameter entity, each value as it is written. */
  private final Map<String, String> written = new HashMap<>();

  /** The first character of each value, if it has one. */
  private final Map<String, String> values = new HashMap<>();

  private final Set<String> damaged = new HashSet<>();

  LostSpace(String dtd) {
    for (Matcher found = DECLARATION.matcher(dtd); found.find(); ) {
      if (found.group(2) != null) {
        written.putIfAbsent(found.group(1) + found.group(2), found.group(3));
      }
    }
  }

  /** Notes the value that the parser gave an entity, and returns whether it lacks white space. */
  boolean isDamaged(String name, String value) {
    String literal = written.getOrDefault(name, "");
    for (Matcher found = REFERENCE.matcher(literal); found.find(); ) {
      char next = (values.getOrDefault(found.group(1), "") + literal.charAt(found.end())).charAt(0);
      if (" \t\r\n".indexOf(next) >= 0 || damaged.contains(found.group(1))) {
        damaged.add(name);
      }
    }
    values.putIfAbsent(name, value.substring(0, Math.min(value.length(), 1)));
    return damaged.contains(name);
  }
}
