package io.spinecut.tree.spine;

import io.spinecut.tree.JsonType;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;

/** A slice's claim that the JSON container around it, which it never closes, is of some type. */
public record Requirement(JsonType type, long offset, long line) {
  void write(ByteWriter out) {
    out.writeVarint(type.ordinal());
    out.writeVarint(offset);
    out.writeVarint(line);
  }

  static Requirement read(ByteReader in) {
    return new Requirement(JsonType.values()[in.readCount()], in.readVarint(), in.readVarint());
  }
}
