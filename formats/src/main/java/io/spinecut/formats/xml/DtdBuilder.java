package io.spinecut.formats.xml;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.formats.source.Bytes;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the bytes of a {@link Dtd}. A count or length has four bytes, a flag one, and a field is a
 * length and so many bytes of UTF-8.
 *
 * <pre>
 * count, and for each entity:     name, flag, and if that is set its text
 * count, and for each attribute:  element, name, whether tokenized, flag, and if set its default
 * </pre>
 */
final class DtdBuilder {
  private static final class Section extends ByteArrayOutputStream {
    int items;

    void field(byte[] bytes) {
      writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(bytes.length).array());
      writeBytes(bytes);
    }

    void optional(byte @Nullable [] bytes) {
      write(bytes == null ? 0 : 1);
      if (bytes != null) {
        field(bytes);
      }
    }

    void copyTo(ByteBuffer whole) {
      whole.putInt(items).put(buf, 0, count);
    }
  }

  private final Section entities = new Section();
  private final Section attributes = new Section();

  /** Each name comes once. A null replacement marks an external entity. */
  void entity(String name, @Nullable String replacement) {
    entities.items++;
    entities.field(name.getBytes(UTF_8));
    entities.optional(replacement == null ? null : replacement.getBytes(UTF_8));
  }

  void attribute(String element, String name, boolean tokenized, byte @Nullable [] fallback) {
    attributes.items++;
    attributes.field(element.getBytes(UTF_8));
    attributes.field(name.getBytes(UTF_8));
    attributes.write(tokenized ? 1 : 0);
    attributes.optional(fallback);
  }

  int length() {
    return 2 * Integer.BYTES + entities.size() + attributes.size();
  }

  Dtd build() {
    ByteBuffer whole = ByteBuffer.allocate(length() + Bytes.PADDING);
    entities.copyTo(whole);
    attributes.copyTo(whole);
    return new Dtd(whole.array());
  }
}
