package io.spinecut.tree.format.v3;

import io.spinecut.tree.Limb;
import io.spinecut.tree.TileSums;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ChosenPlanes;
import io.spinecut.tree.bits.PlaneKernels;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.bits.Scratch;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A limb of {@link ColumnNumbers}. Its part is read when it is first needed. */
final class StoredLimb implements Limb {
  private final ColumnNumbers column;
  private final LimbHeader header;
  private final int offset;
  private final int rows;
  private final int places;
  private final Scratch.Pool temporary;
  private byte @Nullable [] part;
  private @Nullable ChosenPlanes planes;
  private long @Nullable [] holders;

  /** Which of the column's numbers hold it. */
  private @Nullable RankedMask members;

  /** By place. */
  private long @Nullable [] unpacked;

  StoredLimb(ColumnNumbers column, LimbHeader header, int offset) {
    this.column = column;
    this.header = header;
    this.offset = offset;
    rows = column.rows();
    places = column.sections().isMoved() ? header.holders() : header.places(column.storedRows());
    temporary = column.scratch().temporary;
  }

  @Override
  public int scale() {
    return header.scale();
  }

  @Override
  public long minimum() {
    return header.minimum();
  }

  @Override
  public long maximum() {
    return header.maximum();
  }

  @Override
  public int count() {
    return header.holders();
  }

  @Override
  public void holders(long[] into) {
    Bits.copy(holders(), into, rows);
  }

  @Override
  public void between(long low, long high, long[] into) {
    long from = Math.max(low, minimum());
    long to = Math.min(high, maximum());
    if (from > to) {
      Bits.clearAll(into, rows);
    } else if (from == minimum() && to == maximum()) {
      holders(into);
    } else if (places == rows) {
      compare(from, to, into);
      Bits.and(holders(), into, rows);
    } else {
      int mark = temporary.mark();
      long[] packed = temporary.mask(places);
      compare(from, to, packed);
      Bits.deposit(packed, places, holders(), rows, into);
      temporary.release(mark);
    }
  }

  /** A range that reaches the maximum is left open, which spares the test of its end. */
  private void compare(long from, long to, long[] into) {
    long end = to == maximum() && from < to ? -1L >>> -header.bits() : to - minimum();
    planes().between(from - minimum(), end, into);
  }

  @Override
  public long get(int row) {
    return Bits.get(holders(), row)
        ? minimum() + planes().get(places == rows ? row : Bits.rank(holders(), row))
        : 0;
  }

  /**
   * The same for a row that has the column's nth number. It keeps nothing for the other rows: a
   * tile may have hundreds of sparse columns, with dozens of limbs each.
   *
   * @param many whether so many are read that it pays to unpack all
   */
  long get(int row, int nth, boolean many) {
    int holder = nth;
    if (!isDense()) {
      RankedMask held = members();
      if (!Bits.get(held.mask, nth)) {
        return 0;
      }
      holder = held.before(nth);
    }
    int place = places == rows ? row : holder;
    if (unpacked == null) {
      if (!many) {
        return minimum() + planes().get(place);
      }
      unpacked = column.scratch().kept.longs(places);
      planes().unpack(minimum(), unpacked);
    }
    return unpacked[place];
  }

  private RankedMask members() {
    if (members == null) {
      Scratch.Pool kept = column.scratch().kept;
      long[] mask = kept.mask(column.count());
      RowSets.read(part(), 0, header.holders(), column.count(), mask);
      members = new RankedMask(mask, column.count(), kept);
    }
    return members;
  }

  @Override
  public void unscaled(long[] into) {
    if (places == rows) {
      planes().unpack(minimum(), into);
      PlaneKernels.BEST.keep(holders(), Bits.words(rows), into);
    } else {
      int mark = temporary.mark();
      long[] packed = temporary.longs(places);
      planes().unpack(minimum(), packed);
      Bits.spread(packed, holders(), rows, into);
      temporary.release(mark);
    }
  }

  @Override
  public boolean unscaledPacked(long[] into, long[] written) {
    if (places == rows) {
      return Limb.super.unscaledPacked(into, written);
    }
    planes().unpack(minimum(), into);
    holders(written);
    return true;
  }

  @Override
  public boolean unscaledPacked(int[] into, long[] written) {
    planes().unpack((int) minimum(), into);
    if (places == rows) {
      Bits.fill(written, rows);
      PlaneKernels.BEST.keep(holders(), Bits.words(rows), into);
    } else {
      holders(written);
    }
    return true;
  }

  @Override
  public boolean unscaledOn(long[] chosen, long[] into) {
    int mark = temporary.mark();
    planes().unpack(placesOf(chosen), minimum(), into);
    temporary.release(mark);
    return true;
  }

  @Override
  public long sum(long[] chosen) {
    int mark = temporary.mark();
    long[] packed = placesOf(chosen);
    int count = Bits.count(packed, places);
    long sum = count == 0 ? 0 : planes().sum(packed) + minimum() * count;
    temporary.release(mark);
    return sum;
  }

  @Override
  public OptionalLong extreme(long[] chosen, int sign) {
    if (minimum() == maximum()) {
      return OptionalLong.of(minimum());
    }
    int mark = temporary.mark();
    long extreme = minimum() + planes().extreme(placesOf(chosen), sign);
    temporary.release(mark);
    return OptionalLong.of(extreme);
  }

  @Override
  public boolean withBit(int bit, long[] into) {
    if (places == rows) {
      planes().withBit(bit, into);
      Bits.and(holders(), into, rows);
    } else {
      int mark = temporary.mark();
      long[] packed = temporary.mask(places);
      planes().withBit(bit, packed);
      Bits.deposit(packed, holders(), rows, into);
      temporary.release(mark);
    }
    return true;
  }

  /** A temporary mask of the places of the holders among some rows. */
  private long[] placesOf(long[] chosen) {
    long[] packed = temporary.mask(rows);
    if (places == rows) {
      var _ = Bits.and(chosen, holders(), packed, rows);
    } else {
      Bits.extract(chosen, holders(), rows, packed);
    }
    return packed;
  }

  @Override
  public @Nullable TileSums sums() {
    return column.sumsOf(this);
  }

  /** Writes each holder's number less the minimum, which has to fit in an int. */
  void codes(Slots slots, int[] into) {
    int mark = temporary.mark();
    int[] codes = places == rows ? into : temporary.ints(places);
    planes().unpack(0, codes);
    if (places < rows) {
      slots.spread(codes, into);
    }
    temporary.release(mark);
  }

  /** Whether all of the column's numbers hold it. */
  boolean isDense() {
    return header.holders() == column.count();
  }

  /** Where the next part starts. */
  int end() {
    return offset + ColumnHeader.partBytes(bytes());
  }

  private int bytes() {
    return header.bytes(column.count(), column.storedRows());
  }

  private long[] holders() {
    if (holders == null) {
      holders =
          isDense()
              ? column.holders()
              : column.subset(part(), header.holders(), column.holders(), column.count());
    }
    return holders;
  }

  /** The set of the holders, and then the planes. */
  private byte[] part() {
    if (part == null) {
      part = column.part(offset, bytes());
    }
    return part;
  }

  /** By place. */
  private ChosenPlanes planes() {
    if (planes == null) {
      int start = RowSets.bytes(header.holders(), column.count());
      Planes stored = new Planes(part(), start, header.places(column.storedRows()), header.bits());
      long[] held = null;
      if (stored.count() > places) {
        held = column.scratch().kept.mask(stored.count());
        int mark = temporary.mark();
        Bits.copy(column.sections().storedRowsOf(holders()), held, stored.count());
        temporary.release(mark);
      }
      planes = new ChosenPlanes(stored, held, column.scratch());
    }
    return planes;
  }
}
