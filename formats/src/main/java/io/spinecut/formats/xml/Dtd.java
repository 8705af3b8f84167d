package io.spinecut.formats.xml;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.formats.source.Bytes;
import io.spinecut.formats.source.Limits;
import io.spinecut.formats.source.Wire;
import io.spinecut.tree.bits.ByteTable;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a DTD contributes to the data model: entities, and attribute types and defaults. */
public final class Dtd {
  public static final Dtd NONE = new Dtd(Map.of(), List.of());

  /** The size of an entity that is recursive, nests too deeply or passes the limit. */
  static final long BOUNDLESS = Limits.EXPANSION_BYTES + 1L;

  /** Entities within this many times the size of a reference need no accounting. */
  private static final int SMALL_RATIO = 16;

  /** What an expansion surely begins with, which decides whether a cut may fall before it. */
  enum Lead {
    CHARACTER,
    /** An element, a comment or a processing instruction. */
    NODE,
    UNKNOWN
  }

  /**
   * A general entity.
   *
   * @param text its replacement followed by zero padding, or null if it is external
   * @param expandedBytes a bound on the bytes read in expanding it
   */
  record Entity(String name, byte @Nullable [] text, int length, long expandedBytes) {
    Lead lead() {
      if (text == null) {
        return Lead.CHARACTER;
      }
      return switch (text[0]) {
        case 0 -> Lead.UNKNOWN;
        case '&' -> text[1] == '#' ? Lead.CHARACTER : Lead.UNKNOWN;
        case '<' -> Bytes.startsWith(text, 0, "<![") ? Lead.UNKNOWN : Lead.NODE;
        default -> Lead.CHARACTER;
      };
    }

    boolean isLarge() {
      return expandedBytes > (long) SMALL_RATIO * (name.length() + 2) && expandedBytes < BOUNDLESS;
    }
  }

  /**
   * A declared attribute that changes what an element holds.
   *
   * @param tokenized whether its type collapses spaces
   */
  record Attribute(String element, String name, boolean tokenized, byte @Nullable [] fallback) {}

  private final Map<String, @Nullable String> replacements;
  private final List<Attribute> attributes;
  private final Map<String, Entity> entities = new HashMap<>();
  private final ByteTable elements = new ByteTable();
  private final List<List<Attribute>> attributesByElement = new ArrayList<>();
  private final boolean hasLargeEntities;

  /** A null replacement marks an external entity. */
  Dtd(Map<String, @Nullable String> replacements, List<Attribute> attributes) {
    this.replacements = replacements;
    this.attributes = attributes;
    for (String name : replacements.keySet()) {
      measure(name, 0);
    }
    hasLargeEntities = entities.values().stream().anyMatch(Entity::isLarge);
    for (Attribute attribute : attributes) {
      byte[] name = attribute.element.getBytes(UTF_8);
      int element = elements.intern(0, name, 0, name.length);
      if (element == attributesByElement.size()) {
        attributesByElement.add(new ArrayList<>());
      }
      attributesByElement.get(element).add(attribute);
    }
  }

  private long measure(String name, int nesting) {
    Entity known = entities.get(name);
    if (known != null) {
      return known.expandedBytes;
    }
    String replacement = replacements.get(name);
    if (replacement == null) {
      if (replacements.containsKey(name)) {
        entities.put(name, new Entity(name, null, 0, 0));
      }
      return 0;
    }
    if (nesting > Limits.ENTITY_NESTING) {
      return BOUNDLESS;
    }
    byte[] utf8 = replacement.getBytes(UTF_8);
    byte[] text = Arrays.copyOf(utf8, utf8.length + Bytes.PADDING);
    // Meeting this entry again on the way down means recursion.
    entities.put(name, new Entity(name, text, utf8.length, BOUNDLESS));
    long size = utf8.length;
    for (int at = 0; at < utf8.length; at = Math.max(at + 1, sectionEnd(text, at, utf8.length))) {
      if (text[at] == '&') {
        size += measure(referencedName(text, at), nesting + 1);
      }
    }
    size = Math.min(size, BOUNDLESS);
    entities.put(name, new Entity(name, text, utf8.length, size));
    return size;
  }

  /** Passes over a CDATA section, comment or instruction, in which nothing is a reference. */
  private static int sectionEnd(byte[] text, int at, int length) {
    return Bytes.startsWith(text, at, "<![CDATA[")
        ? Bytes.indexOf(text, at, length, "]]>")
        : XmlHeader.skipNote(text, at, length);
  }

  /** The name between the ampersand here and its semicolon, or "". */
  private static String referencedName(byte[] bytes, int ampersand) {
    int at = ampersand + 1;
    while ((bytes[at] < 0 || bytes[at] > '&') && bytes[at] != ';') {
      at++;
    }
    return bytes[at] == ';' ? new String(bytes, ampersand + 1, at - ampersand - 1, UTF_8) : "";
  }

  @Nullable Entity entity(String name) {
    return entities.get(name);
  }

  boolean hasAttributes() {
    return !attributes.isEmpty();
  }

  List<Attribute> attributesOf(byte[] name, int start, int end) {
    int element = hasAttributes() ? elements.find(0, name, start, end) : -1;
    return element < 0 ? List.of() : attributesByElement.get(element);
  }

  /** What the reference here begins with, if it is legal. */
  Lead lead(byte[] bytes, int ampersand) {
    Entity entity = entities.get(referencedName(bytes, ampersand));
    return entity == null ? Lead.CHARACTER : entity.lead();
  }

  /** Whether {@link #largeExpansion} can be anything but 0. */
  public boolean hasLargeEntities() {
    return hasLargeEntities;
  }

  /** What the reference here counts towards the expansion limit. */
  public long largeExpansion(byte[] bytes, int ampersand) {
    Entity entity = entities.get(referencedName(bytes, ampersand));
    return entity != null && entity.isLarge() ? entity.expandedBytes : 0;
  }

  public void write(DataOutput out) throws IOException {
    out.writeInt(replacements.size());
    for (Map.Entry<String, @Nullable String> entity : replacements.entrySet()) {
      String replacement = entity.getValue();
      Wire.writeText(out, entity.getKey());
      writeOptional(out, replacement == null ? null : replacement.getBytes(UTF_8));
    }
    out.writeInt(attributes.size());
    for (Attribute attribute : attributes) {
      Wire.writeText(out, attribute.element);
      Wire.writeText(out, attribute.name);
      out.writeBoolean(attribute.tokenized);
      writeOptional(out, attribute.fallback);
    }
  }

  public static Dtd read(DataInput in) throws IOException {
    Map<String, @Nullable String> replacements = new LinkedHashMap<>();
    for (int left = in.readInt(); left > 0; left--) {
      replacements.put(Wire.readText(in), in.readBoolean() ? Wire.readText(in) : null);
    }
    List<Attribute> attributes = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      attributes.add(
          new Attribute(
              Wire.readText(in),
              Wire.readText(in),
              in.readBoolean(),
              in.readBoolean() ? Wire.readBytes(in) : null));
    }
    return new Dtd(replacements, attributes);
  }

  private static void writeOptional(DataOutput out, byte @Nullable [] bytes) throws IOException {
    out.writeBoolean(bytes != null);
    if (bytes != null) {
      Wire.writeBytes(out, bytes);
    }
  }
}
