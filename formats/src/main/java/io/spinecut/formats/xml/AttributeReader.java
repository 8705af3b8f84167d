package io.spinecut.formats.xml;

import static io.spinecut.formats.xml.XmlCharacters.SYNTAX;
import static io.spinecut.formats.xml.XmlCharacters.expected;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.formats.source.Bytes;
import io.spinecut.formats.source.Limits;
import io.spinecut.formats.source.Malformed;
import io.spinecut.formats.source.ValueBuffer;
import io.spinecut.tree.bits.Characters;
import io.spinecut.tree.write.TokenSink;
import java.util.List;

/** Reads a start tag's attributes, normalizes their values and adds the DTD's defaults. */
final class AttributeReader {
  /** Room is kept for the defaults, whose names may take three bytes a character. */
  private static final int MAX_BYTES =
      TokenSink.MAX_ATTRIBUTE_BYTES - 3 * Limits.DEFAULT_ATTRIBUTE_BYTES;

  private static final int MAX_COUNT = 60_000;
  private static final int NO_QUOTE = 0;

  private final TokenSink sink;
  private final Dtd dtd;
  private final References references;
  private final ValueBuffer value = new ValueBuffer();
  private final References.Expansion expansion =
      (text, length) -> normalize(text, 0, length, NO_QUOTE);

  private int totalBytes;
  private int count;

  AttributeReader(TokenSink sink, Dtd dtd, References references) {
    this.sink = sink;
    this.dtd = dtd;
    this.references = references;
  }

  /** Reads on from the element's name, and returns where {@code >} or {@code /} is. */
  int read(byte[] in, int elementStart, int elementEnd) {
    totalBytes = 0;
    count = 0;

    return readRest(in, elementEnd, dtd.attributesOf(in, elementStart, elementEnd));
  }

  /**
   * As {@link #read}, after attributes of so many bytes that a cursor took, where no DTD counts.
   */
  int resume(byte[] in, int from, int bytes) {
    totalBytes = bytes;
    count = sink.resumeAttributes();
    return readRest(in, from, List.of());
  }

  private int readRest(byte[] in, int from, List<Dtd.Attribute> declared) {
    int at = from;
    while (in[at] != '>' && in[at] != '/') {
      if (!Characters.isSpace(in[at++])) {
        throw expected(in, at - 1, "a space, '>' or '/>'");
      }
      // Letters come after '>', so one comparison finds the usual name after one space.
      if (in[at] > '>' || (!Characters.isSpace(in[at]) && in[at] != '>' && in[at] != '/')) {
        at = attribute(in, at, declared);
      }
    }

    if (!declared.isEmpty()) {
      addDefaults(declared);
    }
    return at;
  }

  private int attribute(byte[] in, int name, List<Dtd.Attribute> declared) {
    int nameEnd = XmlCharacters.nameEnd(in, name);
    int open = in[nameEnd] == '=' && in[nameEnd + 1] == '"' ? nameEnd + 1 : openQuote(in, nameEnd);
    int quote = in[open];
    int close = XmlCharacters.plainValueEnd(in, open + 1, quote);
    boolean tokenized = !declared.isEmpty() && isTokenized(declared, text(in, name, nameEnd));
    if (in[close] == quote && !tokenized) {
      charge(nameEnd - name + close - (open + 1), close);
      add(in, name, nameEnd, in, open + 1, close);
      return close + 1;
    }
    return normalizedAttribute(in, name, nameEnd, open, tokenized);
  }

  private int normalizedAttribute(byte[] in, int name, int nameEnd, int open, boolean tokenized) {
    value.truncate(0);
    int close = normalize(in, open + 1, Integer.MAX_VALUE, in[open]);
    if (tokenized) {
      collapseSpaces();
    }
    charge(nameEnd - name + value.length(), close);
    add(in, name, nameEnd, value.bytes(), 0, value.length());
    return close + 1;
  }

  private static int openQuote(byte[] in, int nameEnd) {
    int at = Bytes.skipSpace(in, nameEnd);
    if (in[at] != '=') {
      throw expected(in, at, "'=' after the attribute's name");
    }
    at = Bytes.skipSpace(in, at + 1);
    if (in[at] != '"' && in[at] != '\'') {
      throw expected(in, at, "a quoted value");
    }
    return at;
  }

  /** Appends the normalized value, up to its closing quote or the end of an entity. */
  private int normalize(byte[] in, int from, int end, int quote) {
    int copied = from;
    int at = from;
    while ((at = XmlCharacters.plainValueEnd(in, at, quote)) < end
        && (in[at] != quote || quote == NO_QUOTE)) {
      byte next = in[at];
      if (next < 0) {
        at = XmlCharacters.skipWide(in, at, end);
        continue;
      }
      value.append(in, copied, at);
      if (next == '&') {
        at = reference(in, at);
      } else if (Characters.isSpace(next)) {
        value.appendCodePoint(' ');
        at += next == '\r' && in[at + 1] == '\n' && !references.inEntity() ? 2 : 1;
      } else if (next == '<') {
        throw new Malformed(at, SYNTAX, "an attribute value holds '<', or lacks its closing quote");
      } else {
        throw XmlCharacters.illegal(in, at);
      }
      copied = at;
    }
    value.append(in, copied, at);
    return at;
  }

  private int reference(byte[] in, int ampersand) {
    int codePoint = references.character(in, ampersand);
    if (codePoint != References.ENTITY) {
      value.appendCodePoint(codePoint);
    } else if (value.length() > MAX_BYTES) {
      throw tooLong(ampersand);
    } else {
      references.expand(in, ampersand, expansion);
    }
    return references.end();
  }

  private void charge(int bytes, int place) {
    totalBytes += bytes;
    if (totalBytes > MAX_BYTES || ++count > MAX_COUNT) {
      throw tooLong(place);
    }
  }

  private void add(byte[] in, int name, int nameEnd, byte[] bytes, int from, int to) {

    if (!offer(in, name, nameEnd, bytes, from, to)) {
      throw repeated(in, name, nameEnd);
    }
  }

  private boolean offer(byte[] in, int name, int nameEnd, byte[] bytes, int from, int to) {
    return in[name] == 'x' && isNamespace(in, name, nameEnd)
        ? sink.namespace(in, name, nameEnd, bytes, from, to)
        : sink.attribute(in, name, nameEnd, bytes, from, to);
  }

  private static Malformed repeated(byte[] in, int name, int nameEnd) {
    return new Malformed(
        name, SYNTAX, "the attribute " + Malformed.quote(in, name, nameEnd) + " is repeated");
  }

  private void addDefaults(List<Dtd.Attribute> declared) {
    for (Dtd.Attribute attribute : declared) {
      byte[] fallback = attribute.fallback();
      if (fallback != null) {
        byte[] name = attribute.name().getBytes(UTF_8);
        // The sink refuses it if the tag had one of its own.
        offer(name, 0, name.length, fallback, 0, fallback.length);
      }
    }
  }

  private void collapseSpaces() {
    byte[] bytes = value.bytes();
    int length = 0;
    for (int at = 0; at < value.length(); at++) {
      if (bytes[at] != ' ' || (length > 0 && bytes[length - 1] != ' ')) {
        bytes[length++] = bytes[at];
      }
    }
    value.truncate(length > 0 && bytes[length - 1] == ' ' ? length - 1 : length);
  }

  private static boolean isTokenized(List<Dtd.Attribute> declared, String name) {
    for (Dtd.Attribute attribute : declared) {
      if (attribute.name().equals(name)) {
        return attribute.tokenized();
      }
    }
    return false;
  }

  private static boolean isNamespace(byte[] in, int name, int nameEnd) {
    return nameEnd - name >= 5
        && Bytes.startsWith(in, name, "xmlns")
        && (nameEnd - name == 5 || in[name + 5] == ':');
  }

  private static String text(byte[] in, int from, int to) {
    return new String(in, from, to - from, UTF_8);
  }

  private static Malformed tooLong(int place) {
    return new Malformed(
        place,
        "TOO_LONG",
        "an element's attributes come within 12 KiB of 16 MiB, or number over 60,000");
  }
}
