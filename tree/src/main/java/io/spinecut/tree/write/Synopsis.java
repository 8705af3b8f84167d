package io.spinecut.tree.write;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;

/** A tile's header and its columns' entries, on their way to a chunk's index. */
record Synopsis(byte[] bytes, int headerBytes) {
  static final Synopsis NONE = new Synopsis(new byte[0], 0);

  int headerChecksum() {
    return Bytes.checksum(bytes, 0, headerBytes);
  }

  void write(ByteWriter out) {
    out.writeSized(bytes, 0, bytes.length);
    out.writeVarint(headerBytes);
  }

  static Synopsis read(ByteReader in) {
    return new Synopsis(in.readSized(), in.readCount());
  }
}
