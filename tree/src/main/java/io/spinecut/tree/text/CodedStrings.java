package io.spinecut.tree.text;

import io.spinecut.tree.Slice;
import io.spinecut.tree.Terms;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.file.Packing;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Prose that repeats itself, as the {@link TermCodes} of its {@link Terms}. That leaves room for a
 * complete {@link WordIndex}, which follows the other parts and ends the directory. A block is
 * packed: the length of its text as an int, each string's bytes of codes, and the codes.
 */
final class CodedStrings extends BlockedStrings {
  private final WordIndex index;
  private @Nullable Speller speller;

  CodedStrings(PartReader parts, int size, ByteReader directory, Scratch scratch) {
    super(parts, size, directory, scratch);
    index = new WordIndex(this, directory);
  }

  @Override
  Block decode(int block, Scratch.Pool pool) {
    return spell(block, null, pool);
  }

  @Override
  Block decodeChosen(int block, long[] chosen) {
    return spell(block, chosen, scratch.temporary);
  }

  private Block spell(int block, long @Nullable [] chosen, Scratch.Pool pool) {
    if (speller == null) {
      speller = new Speller(index.vocabulary(), index.vocabularyBytes, scratch);
    }
    ByteReader in = Packing.unpack(readPart(block, scratch.temporary), 0, scratch.temporary::bytes);
    byte[] text = pool.bytes(in.readInt());
    int first = first(block);
    int count = count(block);
    int[] starts = pool.ints(count + 1);
    readStarts(block, in, starts);
    for (int string = 0, from = in.position(); string < count; string++) {
      int to = in.position() + starts[string + 1];
      starts[string + 1] =
          chosen == null || Bits.get(chosen, first + string)
              ? speller.spell(in.array(), from, to, text, starts[string])
              : starts[string];
      from = to;
    }
    return new Block(first, count, text, starts);
  }

  @Override
  public void select(Predicate<Slice> test, long[] chosen, long[] into) {
    index.select(test, chosen, into, super::select);
  }
}
