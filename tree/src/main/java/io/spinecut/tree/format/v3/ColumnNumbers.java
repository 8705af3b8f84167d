package io.spinecut.tree.format.v3;

import io.spinecut.tree.TileSums;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Bloom;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.bits.Scratch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the parts of a column's numbers section, which {@link ColumnHeader} lists. */
final class ColumnNumbers {
  private final ColumnSections sections;
  private final ColumnHeader header;
  private byte @Nullable [] front;
  private long @Nullable [] holders;
  private @Nullable List<StoredLimb> limbs;

  ColumnNumbers(ColumnSections sections, ColumnHeader header) {
    this.sections = sections;
    this.header = header;
  }

  int rows() {
    return sections.rows();
  }

  ColumnSections sections() {
    return sections;
  }

  int storedRows() {
    return sections.storedRows();
  }

  Scratch scratch() {
    return sections.scratch;
  }

  /** How many values are numbers or timestamps. */
  int count() {
    return header.clock() ? header.values() : header.numbers();
  }

  /** The rows of those values. The mask must not be changed. */
  long[] holders() {
    if (holders == null) {
      holders =
          count() == header.values()
              ? sections.present()
              : subset(front(), count(), sections.present(), header.values());
    }
    return holders;
  }

  List<StoredLimb> limbs() {
    if (limbs == null) {
      List<StoredLimb> read = new ArrayList<>(header.limbs());
      int offset = ColumnHeader.partBytes(frontBytes());
      for (int limb = 0; limb < header.limbs(); limb++) {
        LimbHeader described =
            header.limbs() == 1
                ? new LimbHeader(count(), header.scale(), header.minimum(), header.maximum())
                : LimbHeader.read(front(), setBytes() + limb * LimbHeader.BYTES);
        read.add(new StoredLimb(this, described, offset));
        offset = read.getLast().end();
      }
      limbs = read;
    }
    return limbs;
  }

  @Nullable TileSums sumsOf(StoredLimb limb) {
    return limb == limbs().getFirst() ? sections.sums() : null;
  }

  /** Each slot's choice among so many spellings or forms, whose list starts the planes' array. */
  Planes choices(int listed, int bytesEach) {
    int start = listed * bytesEach;
    int bits = Planes.bitsFor(listed - 1);
    byte[] part = part(limbs().getLast().end(), start + 8 * Bits.words(header.values()) * bits);
    return new Planes(part, start, header.values(), bits);
  }

  /** Asks the filter, which the column has, about an integer modulo 2^64. */
  boolean mayHave(long integer) {
    long hash = Bloom.hash(integer);
    int block = Bloom.block(hash, Bloom.blocksFor(header.numbers()));
    int filter = sections.length(ColumnHeader.NUMBERS_SECTION) - header.filterBytes();
    int offset = filter + block * ColumnHeader.partBytes(Bloom.BLOCK_BYTES);
    return Bloom.mayHave(hash, part(offset, Bloom.BLOCK_BYTES));
  }

  /** An array that starts with a part, and lasts as long as the tile. */
  byte[] part(int offset, int length) {
    return length == 0
        ? scratch().kept.bytes(0)
        : sections.readPart(ColumnHeader.NUMBERS_SECTION, offset, length, scratch().kept);
  }

  /** The rows of a set that starts an array, and has some of so many given rows as members. */
  long[] subset(byte[] set, int members, long[] given, int count) {
    long[] subset = scratch().kept.mask(rows());
    Scratch.Pool temporary = scratch().temporary;
    int mark = temporary.mark();
    long[] packed = temporary.mask(count);
    RowSets.read(set, 0, members, count, packed);
    Bits.deposit(packed, given, rows(), subset);
    temporary.release(mark);
    return subset;
  }

  private byte[] front() {
    if (front == null) {
      front = part(0, frontBytes());
    }
    return front;
  }

  private int frontBytes() {
    return setBytes() + (header.limbs() > 1 ? header.limbs() * LimbHeader.BYTES : 0);
  }

  private int setBytes() {
    return RowSets.bytes(count(), header.values());
  }
}
