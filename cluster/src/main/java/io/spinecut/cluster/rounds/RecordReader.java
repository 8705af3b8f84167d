package io.spinecut.cluster.rounds;

import io.spinecut.results.store.Block;
import io.spinecut.results.store.Blocks;
import java.util.Iterator;

/** Reads the fields of records in the order in which a {@link Scatter} was given them. */
public final class RecordReader {
  private final Iterator<Block> blocks;
  private byte[] bytes = {};
  private int at;

  RecordReader(Iterator<Block> blocks) {
    this.blocks = blocks;
  }

  /** It must be asked before each record. */
  public boolean hasNext() {
    if (at == bytes.length && blocks.hasNext()) {
      bytes = Blocks.unpack(blocks.next()).bytes();
      at = 0;
    }
    return at < bytes.length;
  }

  public long number() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[at++];
      value |= (next & 127L) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  public int smallNumber() {
    return (int) number();
  }

  /** Passes a text, and returns where in {@link #bytes} it starts. */
  public int text() {
    int length = smallNumber();
    at += length;
    return at - length;
  }

  public byte[] bytes() {
    return bytes;
  }

  /** Where the last field ends. */
  public int end() {
    return at;
  }
}
