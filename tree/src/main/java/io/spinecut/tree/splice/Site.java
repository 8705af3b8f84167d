package io.spinecut.tree.splice;

import io.spinecut.tree.Label;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node in the {@linkplain Stretch tour} of its piece.
 *
 * @param start the step after an element's open and its attributes
 * @param close the step that closes it
 * @param value a text's, unless that is stored in fragments
 * @param namespaces those that an element declares
 * @param attributes an element's, of which a worker from before 0.6.0 leaves some out
 */
public record Site(
    Label label,
    long start,
    long close,
    @Nullable String value,
    Map<String, String> namespaces,
    Map<String, String> attributes) {
  /** Whether it has one child, which is a leaf in the same piece. */
  boolean hasOneLeaf() {
    return close - start == 2;
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    label.write(out);
    out.writeVarint(start);
    out.writeVarint(close);
    out.writeString(Objects.requireNonNullElse(value, ""));
    write(namespaces, out);
    write(attributes, out);
    return out.toArray();
  }

  private static void write(Map<String, String> byName, ByteWriter out) {
    out.writeVarint(byName.size());
    byName.forEach((name, text) -> {
      out.writeString(name);
      out.writeString(text);
    });
  }

  public static Site fromBytes(byte[] bytes) {
    ByteReader in = new ByteReader(bytes, 0);
    Label label = Label.read(in);
    long start = in.readVarint();
    long close = in.readVarint();
    String value = in.readString();
    Map<String, String> namespaces = readMap(in);
    Map<String, String> attributes = in.position() < bytes.length ? readMap(in) : Map.of();
    return new Site(label, start, close, value.isEmpty() ? null : value, namespaces, attributes);
  }

  private static Map<String, String> readMap(ByteReader in) {
    Map<String, String> byName = new LinkedHashMap<>();
    for (int left = in.readCount(); left > 0; left--) {
      byName.put(in.readString(), in.readString());
    }
    return byName;
  }
}
