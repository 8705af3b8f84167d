package io.spinecut.formats.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.formats.Format;
import io.spinecut.formats.Prolog;
import io.spinecut.formats.source.Bytes;
import io.spinecut.formats.source.Malformed;
import io.spinecut.formats.source.Utf8;
import io.spinecut.formats.xml.XmlHeader;
import io.spinecut.tree.bits.Characters;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The root element, array or object of a source that is joined to others.
 *
 * @param name as a message shows it, and the same just if the roots are alike
 * @param opener the element's name as bytes of ISO-8859-1, or the bracket
 * @param attributes with their values as they are written
 * @param end where its start tag or bracket ends
 * @param isEmptyTag whether that tag is its end too
 */
record Root(
    String name,
    String opener,
    Map<String, String> namespaces,
    Map<String, String> attributes,
    int end,
    boolean isEmptyTag) {
  private static final Pattern START = Pattern.compile("<([^\\s<>/!?]++)");
  private static final Pattern ATTRIBUTE =
      Pattern.compile("\\s++([^\\s<>=/]++)\\s*+=\\s*+(\"[^\"<]*+\"|'[^'<]*+')");
  private static final Pattern CLOSE = Pattern.compile("\\s*+(/?)>");

  /** Finds it in a source's first bytes, which zeros follow. */
  static @Nullable Root find(Prolog prolog, byte[] bytes, int limit) {
    if (prolog.format() != Format.XML) {
      int at = Bytes.skipSpace(bytes, Utf8.markLength(bytes, 0));
      String name = bytes[at] == '[' ? "an array" : "an object";
      return at < limit && (bytes[at] == '[' || bytes[at] == '{')
          ? new Root(name, Character.toString(bytes[at]), Map.of(), Map.of(), at + 1, false)
          : null;
    }
    int at = Math.min(limit, XmlHeader.skipNotes(bytes, prolog.header().end(), limit));
    Matcher tag = START.matcher(new String(bytes, at, limit - at, ISO_8859_1));
    if (!tag.lookingAt()) {
      return null;
    }
    String opener = tag.group(1);
    Map<String, String> namespaces = new HashMap<>();
    Map<String, String> attributes = new LinkedHashMap<>();
    int end = tag.end();
    for (; tag.usePattern(ATTRIBUTE).region(end, limit - at).lookingAt(); end = tag.end()) {
      String value = tag.group(2).substring(1, tag.group(2).length() - 1);
      if (tag.group(1).equals("xmlns") || tag.group(1).startsWith("xmlns:")) {
        namespaces.put(tag.group(1), value);
      } else {
        attributes.put(decoded(tag.group(1)), value);
      }
    }
    String name = "<" + Malformed.quote(decoded(opener)) + ">";
    return tag.usePattern(CLOSE).lookingAt()
        ? new Root(name, opener, namespaces, attributes, at + tag.end(), !tag.group(1).isEmpty())
        : null;
  }

  private static String decoded(String bytes) {
    return new String(bytes.getBytes(ISO_8859_1), UTF_8);
  }

  boolean isElement() {
    return name.startsWith("<");
  }

  /** Its end tag or closing bracket. */
  String closer() {
    return isElement() ? "</" + opener + ">" : Character.toString(opener.charAt(0) + 2);
  }

  /** Whether the other's children mean the same under this root. */
  boolean hasNamespacesOf(Root other) {
    return namespaces.entrySet().containsAll(other.namespaces.entrySet())
        && namespaces.containsKey("xmlns") == other.namespaces.containsKey("xmlns");
  }

  /** Where its content ends in a source's last bytes; -1 unless they end as they should. */
  int contentEnd(byte[] bytes, int length) {
    int end = isElement() ? beforeNotes(bytes, length) : beforeSpace(bytes, length);
    if (isEmptyTag) {
      return end == 0 ? 0 : -1;
    }
    if (!isElement()) {
      return end > 0 && bytes[end - 1] == opener.charAt(0) + 2 ? end - 1 : -1;
    }
    int tag = Bytes.lastIndexOf(bytes, 0, end, '<');
    String written = tag < 0 ? "" : new String(bytes, tag, end - tag, ISO_8859_1);
    return written.matches("</" + Pattern.quote(opener) + "\\s*>") ? tag : -1;
  }

  private static int beforeSpace(byte[] bytes, int end) {
    int at = end;
    while (at > 0 && Characters.isSpace(bytes[at - 1])) {
      at--;
    }
    return at;
  }

  /** Goes back over white space, comments and processing instructions. */
  private static int beforeNotes(byte[] bytes, int length) {
    int end = beforeSpace(bytes, length);
    int start = end;
    while (end > 2
        && (Bytes.startsWith(bytes, end - 3, "-->") || Bytes.startsWith(bytes, end - 2, "?>"))
        && (start = Bytes.lastIndexOf(bytes, 0, start, '<')) >= 0) {
      if (XmlHeader.skipNote(bytes, start, end) == end) {
        end = beforeSpace(bytes, start);
        start = end;
      }
    }
    return end;
  }
}
