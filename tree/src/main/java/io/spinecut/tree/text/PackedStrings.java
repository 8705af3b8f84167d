package io.spinecut.tree.text;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.file.Packing;

/** Strings that are few, or repeat themselves. A block is its lengths and its text, each packed. */
final class PackedStrings extends BlockedStrings {
  PackedStrings(PartReader parts, int size, ByteReader directory, Scratch scratch) {
    super(parts, size, directory, scratch);
  }

  @Override
  Block decode(int block, Scratch.Pool pool) {
    byte[] part = readPart(block, pool);
    int[] starts = pool.ints(count(block) + 1);
    readStarts(block, Packing.unpack(part, 0, pool::bytes), starts);
    ByteReader text = Packing.unpack(part, Packing.end(part, 0), pool::bytes);
    for (int string = 0; string <= count(block); string++) {
      starts[string] += text.position();
    }
    return new Block(first(block), count(block), text.array(), starts);
  }
}
