package io.spinecut.formats.xml;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Adds up what a DTD's references to parameter entities will expand to, as each entity is declared
 * and so before any is expanded. The JDK's parser doesn't count that, and doesn't report a
 * reference inside a declaration. Whatever looks like a reference counts, even in a comment.
 */
final class ParameterExpansion {
  private static final Pattern REFERENCE = Pattern.compile("(%[^\\s;%]++);");

  /** A value's end that could start a reference. */
  private static final Pattern UNFINISHED = Pattern.compile("%[^\\s;%\"'<>()|,]*+\\z");

  /** Each declaration of an attribute has one: a keyword, or the end of a list before a default. */
  private static final Pattern ATTRIBUTE_TYPE =
      Pattern.compile(
          "(?<![^\\s;])(?:CDATA|ID|IDREFS?|ENTITY|ENTITIES|NMTOKENS?)(?![^\\s%\"'#])|\\)\\s*+(?:[#\"'%]|\\z)");

  private final long limit;
  private final Map<String, String> values = new HashMap<>();

  /** How often each entity that isn't declared yet is referred to. */
  private final Map<String, Long> awaited = new HashMap<>();

  /** The entities with a reference that no white space follows. */
  private final Set<String> glued = new HashSet<>();

  private long chars;
  private long attributes;
  private @Nullable String spliced;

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
      if (glued.contains(uses.getKey()) && UNFINISHED.matcher(text).find()) {
        spliced = uses.getKey();
      }
      count(text, uses.getValue(), due);
    }
    return true;
  }

  long chars() {
    return chars;
  }

  /**
   * No fewer than the attributes that are declared, with repeats, which the parser doesn't report.
   */
  long attributes() {
    return attributes;
  }

  /** An entity in which a reference starts that ends outside it. The parser would follow that. */
  @Nullable String spliced() {
    return spliced;
  }

  private void count(String text, long times, Map<String, Long> uses) {
    attributes += times * ATTRIBUTE_TYPE.matcher(text).results().count();
    for (Matcher found = REFERENCE.matcher(text); found.find(); ) {
      uses.merge(found.group(1), times, Long::sum);
      if (found.end() == text.length() || text.charAt(found.end()) > ' ') {
        glued.add(found.group(1));
      }
    }
  }
}
