package io.spinecut.tree;

/** Where a tile or a block lies in a file, and its CRC32C. */
record Blob(long offset, int length, int checksum) {
  void write(ByteWriter out) {
    out.writeVarint(offset);
    out.writeVarint(length);
    out.writeInt(checksum);
  }

  static Blob read(ByteReader in) {
    return new Blob(in.readVarint(), in.readCount(), in.readInt());
  }
}
