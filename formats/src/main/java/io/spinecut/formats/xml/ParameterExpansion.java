package io.spinecut.formats.xml;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Adds up what a DTD's references to parameter entities will expand to, as each entity is declared
 * and so before any is expanded. The JDK's parser doesn't count that, and doesn't report a
 * reference inside a declaration. Whatever looks like a reference counts, even in a comment.
 */
final class ParameterExpansion {
  private static final Pattern REFERENCE = Pattern.compile("(%[^\\s;%]++);");

  private final long limit;
  private final Map<String, String> values = new HashMap<>();

  /** How often each entity that isn't declared yet is referred to. */
  private final Map<String, Long> awaited = new HashMap<>();

  private long chars;

  ParameterExpansion(long limit, String... texts) {
    this.limit = limit;
    for (String text : texts) {
      count(text, 1, awaited);
    }
  }

  /** Returns false if that passes the limit. The name starts with %. */
  boolean declare(String name, String value) {
    var due = new LinkedHashMap<String, Long>();
    if (values.putIfAbsent(name, value) == null && awaited.containsKey(name)) {
      due.put(name, awaited.remove(name));
    }
    for (Map.Entry<String, Long> uses; (uses = due.pollFirstEntry()) != null; ) {
      String text = values.get(uses.getKey());
      if (text == null) {
        awaited.merge(uses.getKey(), uses.getValue(), Long::sum);
        continue;
      }
      chars += uses.getValue() * text.length();
      if (chars > limit) {
        return false;
      }
      count(text, uses.getValue(), due);
    }
    return true;
  }

  long chars() {
    return chars;
  }

  private static void count(String text, long times, Map<String, Long> uses) {
    for (Matcher found = REFERENCE.matcher(text); found.find(); ) {
      uses.merge(found.group(1), times, Long::sum);
    }
  }
}
