package io.spinecut.formats.xml;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.formats.source.Bytes;
import io.spinecut.formats.source.Limits;
import io.spinecut.tree.bits.ByteTable;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a DTD contributes to the data model: entities, and attribute types and defaults.
 *
 * <p>There may be a million of them, and each slice brings its own copy. So they stay in the bytes
 * that {@link DtdBuilder} wrote, and only the last few that were used are objects.
 */
public final class Dtd {
  public static final Dtd NONE = new DtdBuilder().build();

  /** The size of an entity that is recursive, nests too deeply or passes the limit. */
  static final int BOUNDLESS = Limits.EXPANSION_BYTES + 1;

  /** Entities within this many times the size of a reference need no accounting. */
  private static final int SMALL_RATIO = 16;

  private static final int MOST_RECENT = 1 << 12;
  private static final int UNMEASURED = -1;

  /** What an expansion surely begins with, which decides whether a cut may fall before it. */
  enum Lead {
    CHARACTER,
    /** An element, a comment or a processing instruction. */
    NODE,
    UNKNOWN;

    private static Lead of(byte[] text, int at) {
      return switch (text[at]) {
        case 0 -> UNKNOWN;
        case '&' -> text[at + 1] == '#' ? CHARACTER : UNKNOWN;
        case '<' -> Bytes.startsWith(text, at, "<![") ? UNKNOWN : NODE;
        default -> CHARACTER;
      };
    }
  }

  /**
   * A general entity.
   *
   * @param text its replacement followed by zero padding, or null if it is external
   * @param expandedBytes a bound on the bytes read in expanding it
   */
  record Entity(
      String name, byte @Nullable [] text, int length, long expandedBytes, boolean isLarge) {
    Lead lead() {
      return text == null ? Lead.CHARACTER : Lead.of(text, 0);
    }
  }

  /**
   * A declared attribute that changes what an element holds.
   *
   * @param tokenized whether its type collapses spaces
   */
  record Attribute(String name, boolean tokenized, byte @Nullable [] fallback) {}

  private record Declared(int element, List<Attribute> attributes) {}

  /** An entity whose references are being followed. */
  private final class Visit {
    final int entity;
    final int end;
    int at;
    long size;

    Visit(int entity) {
      this.entity = entity;
      at = texts[entity];
      size = lengthBefore(at);
      end = at + lengthBefore(at);
    }
  }

  /** A zero follows each entity's text: the first byte of the next length or count. */
  private final byte[] encoded;

  private final ByteBuffer numbers;
  private final ByteTable entities = new ByteTable();

  /** By entity, where its text starts, or 0 if it is external. */
  private final int[] texts;

  private final int[] expandedBytes;
  private final boolean hasLargeEntities;
  private final ByteTable elements = new ByteTable();

  /** By attribute, where its name starts. */
  private final int[] attributes;

  /** An element's attributes are a chain of their numbers plus one, from the last to the first. */
  private final int[] lastAttribute;

  private final int[] previousAttribute;

  /** Threads race to fill these, which is safe since a record's fields are final. */
  private final @Nullable Entity[] recentEntities;

  private final @Nullable Declared[] recentElements;

  /** The bytes are followed by zero padding. */
  Dtd(byte[] encoded) {
    this.encoded = encoded;
    numbers = ByteBuffer.wrap(encoded);
    ByteBuffer in = numbers.duplicate();
    texts = new int[in.getInt()];
    for (int entity = 0; entity < texts.length; entity++) {
      entities.intern(0, encoded, skipField(in), in.position());
      texts[entity] = in.get() == 0 ? 0 : skipField(in);
    }
    attributes = new int[in.getInt()];
    lastAttribute = new int[attributes.length];
    previousAttribute = new int[attributes.length];
    for (int attribute = 0; attribute < attributes.length; attribute++) {
      int element = elements.intern(0, encoded, skipField(in), in.position());
      previousAttribute[attribute] = lastAttribute[element];
      lastAttribute[element] = attribute + 1;
      attributes[attribute] = skipField(in);
      in.get();
      if (in.get() != 0) {
        skipField(in);
      }
    }
    recentEntities = new Entity[recentSlots(texts.length)];
    recentElements = new Declared[recentSlots(elements.size())];
    expandedBytes = new int[texts.length];
    Arrays.setAll(expandedBytes, entity -> texts[entity] == 0 ? 0 : UNMEASURED);
    boolean anyLarge = false;
    for (int entity = 0; entity < texts.length; entity++) {
      if (expandedBytes[entity] == UNMEASURED) {
        measure(entity);
      }
      anyLarge |= isLarge(entity);
    }
    hasLargeEntities = anyLarge;
  }

  private static int recentSlots(int items) {
    return Integer.highestOneBit(Math.clamp(8L * items, 1, MOST_RECENT));
  }

  /** Passes over a length and so many bytes, and returns where those start. */
  private static int skipField(ByteBuffer in) {
    int length = in.getInt();
    int start = in.position();
    in.position(start + length);
    return start;
  }

  private int lengthBefore(int field) {
    return numbers.getInt(field - Integer.BYTES);
  }

  /**
   * An entity is boundless until its visit ends, so meeting it again on the way means recursion.
   */
  private void measure(int outermost) {
    Deque<Visit> path = new ArrayDeque<>(List.of(new Visit(outermost)));
    expandedBytes[outermost] = BOUNDLESS;
    while (!path.isEmpty()) {
      Visit visit = path.getLast();
      if (visit.at >= visit.end) {
        expandedBytes[path.removeLast().entity] = (int) Math.min(visit.size, BOUNDLESS);
        continue;
      }
      int inner = encoded[visit.at] == '&' ? referenced(encoded, visit.at) : -1;
      if (inner >= 0 && expandedBytes[inner] == UNMEASURED) {
        expandedBytes[inner] = BOUNDLESS;
        path.addLast(new Visit(inner));
        if (path.size() > Limits.ENTITY_NESTING + 1) {
          path.removeFirst();
        }
      } else {
        visit.size += inner < 0 ? 0 : expandedBytes[inner];
        visit.at = Math.max(visit.at + 1, sectionEnd(encoded, visit.at, visit.end));
      }
    }
  }

  /** Passes over a CDATA section, comment or instruction, in which nothing is a reference. */
  private static int sectionEnd(byte[] text, int at, int end) {
    return Bytes.startsWith(text, at, "<![CDATA[")
        ? Bytes.indexOf(text, at, end, "]]>")
        : XmlHeader.skipNote(text, at, end);
  }

  /** The entity that is named between the ampersand here and its semicolon, or -1. */
  private int referenced(byte[] bytes, int ampersand) {
    int at = ampersand + 1;
    while ((bytes[at] < 0 || bytes[at] > '&') && bytes[at] != ';') {
      at++;
    }
    return bytes[at] == ';' ? entities.find(0, bytes, ampersand + 1, at) : -1;
  }

  /** A reference has three characters or more, which spares most entities a look at the name. */
  private boolean isLarge(int entity) {
    int size = expandedBytes[entity];
    return size > SMALL_RATIO * 3
        && size < BOUNDLESS
        && size > SMALL_RATIO * (name(entity).length() + 2);
  }

  private String name(int entity) {
    return new String(entities.bytes(), entities.start(entity), entities.length(entity), UTF_8);
  }

  @Nullable Entity entity(String name) {
    int slot = name.hashCode() & (recentEntities.length - 1);
    Entity found = recentEntities[slot];
    if (found == null || !found.name.equals(name)) {
      byte[] utf8 = name.getBytes(UTF_8);
      int entity = entities.find(0, utf8, 0, utf8.length);
      if (entity < 0) {
        return null;
      }
      int length = texts[entity] == 0 ? 0 : lengthBefore(texts[entity]);
      byte[] text = texts[entity] == 0 ? null : copy(texts[entity], Bytes.PADDING);
      found = new Entity(name, text, length, expandedBytes[entity], isLarge(entity));
      recentEntities[slot] = found;
    }
    return found;
  }

  private byte[] copy(int field, int padding) {
    byte[] copy = new byte[lengthBefore(field) + padding];
    System.arraycopy(encoded, field, copy, 0, lengthBefore(field));
    return copy;
  }

  boolean hasAttributes() {
    return attributes.length > 0;
  }

  List<Attribute> attributesOf(byte[] name, int start, int end) {
    int element = hasAttributes() ? elements.find(0, name, start, end) : -1;
    if (element < 0) {
      return List.of();
    }
    int slot = element & (recentElements.length - 1);
    Declared found = recentElements[slot];
    if (found == null || found.element != element) {
      List<Attribute> backwards = new ArrayList<>();
      for (int next = lastAttribute[element]; next > 0; next = previousAttribute[next - 1]) {
        backwards.add(attribute(attributes[next - 1]));
      }
      found = new Declared(element, List.copyOf(backwards.reversed()));
      recentElements[slot] = found;
    }
    return found.attributes;
  }

  private Attribute attribute(int name) {
    int flags = name + lengthBefore(name);
    return new Attribute(
        new String(encoded, name, lengthBefore(name), UTF_8),
        encoded[flags] != 0,
        encoded[flags + 1] == 0 ? null : copy(flags + 2 + Integer.BYTES, 0));
  }

  /** What the reference here begins with, if it is legal. */
  Lead lead(byte[] bytes, int ampersand) {
    int entity = referenced(bytes, ampersand);
    return entity < 0 || texts[entity] == 0 ? Lead.CHARACTER : Lead.of(encoded, texts[entity]);
  }

  /** Whether {@link #largeExpansion} can be anything but 0. */
  public boolean hasLargeEntities() {
    return hasLargeEntities;
  }

  /** What the reference here counts towards the expansion limit. */
  public long largeExpansion(byte[] bytes, int ampersand) {
    int entity = referenced(bytes, ampersand);
    return entity >= 0 && isLarge(entity) ? expandedBytes[entity] : 0;
  }

  /** How many bytes {@link #write} writes. */
  public int length() {
    return encoded.length - Bytes.PADDING;
  }

  public void write(DataOutput out) throws IOException {
    out.write(encoded, 0, length());
  }

  /** Reads the rest of a message. */
  public static Dtd read(DataInputStream in) throws IOException {
    int length = in.available();
    byte[] encoded = new byte[length + Bytes.PADDING];
    in.readFully(encoded, 0, length);
    return new Dtd(encoded);
  }
}
