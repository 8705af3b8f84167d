package io.spinecut.tree.file;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;

/** Where a tile or a block lies in a file, and its CRC32C. */
public record Blob(long offset, int length, int checksum) {
  public void write(ByteWriter out) {
    out.writeVarint(offset);
    out.writeVarint(length);
    out.writeInt(checksum);
  }

  public static Blob read(ByteReader in) {
    return new Blob(in.readVarint(), in.readCount(), in.readInt());
  }
}
