package io.spinecut.tree;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A row's kind, its name as written ("" if it has none) and its JSON type. */
public record Label(NodeKind kind, String name, JsonType type) {
  private static final int LONGEST_LISTED_NAME = 128;

  /** Whether the name is short enough for the lists that a manifest keeps. */
  public boolean isShort() {
    return name.length() <= LONGEST_LISTED_NAME;
  }

  public void write(ByteWriter out) {
    out.writeVarint(kind.ordinal());
    out.writeString(name);
    out.writeVarint(type.ordinal());
  }

  public static Label read(ByteReader in) {
    return new Label(
        NodeKind.values()[in.readCount()], in.readString(), JsonType.values()[in.readCount()]);
  }

  static void writeAll(@Nullable List<Label> labels, ByteWriter out) {
    out.writeVarint(labels == null ? 0 : labels.size() + 1L);
    if (labels != null) {
      labels.forEach(label -> label.write(out));
    }
  }

  static @Nullable List<Label> readAll(ByteReader in) {
    int count = in.readCount() - 1;
    return count < 0 ? null : Stream.generate(() -> read(in)).limit(count).toList();
  }
}
