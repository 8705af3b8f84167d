package io.spinecut.tree.text;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.file.Packing;

/** Strings that are few, or repeat themselves. A block's part ends with its text, packed. */
final class PackedStrings extends BlockedStrings {
  PackedStrings(PartReader parts, int size, ByteReader directory, Scratch scratch) {
    super(parts, size, directory, scratch);
  }

  @Override
  Block decode(int block, Scratch.Pool pool) {
    byte[] part = readPart(block, pool);
    int[] starts = pool.ints(count(block) + 1);
    int mark = scratch.temporary.mark();
    var _ = readStarts(block, part, starts);
    scratch.temporary.release(mark);
    ByteReader text = Packing.unpack(part, Packing.end(part, 0), pool::bytes);
    for (int string = 0; string <= count(block); string++) {
      starts[string] += text.position();
    }
    return new Block(first(block), count(block), text.array(), starts);
  }
}
