package io.spinecut.query.operator;

import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.Picks;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Bits;
import io.spinecut.query.plan.Frame;
import io.spinecut.tree.Slice;

/**
 * The strings that picked nodes carry. They keep the dictionary of the column that they come from.
 */
final class PickedTexts extends Texts {
  private final Frame frame;
  private final Picks picks;
  private final boolean constant;

  PickedTexts(Frame frame, Picks picks, boolean constant) {
    super(frame.scratch());
    this.frame = frame;
    this.picks = picks;
    this.constant = constant;
  }

  @Override
  public void read(int row, Slice into) {
    Slice text = Bits.get(picks.valid(), row) ? picks.get(row).text() : into.clear();
    into.set(text.bytes(), text.start(), text.end());
  }

  @Override
  public boolean isConstant() {
    return constant;
  }

  @Override
  public int codes(long[] rows, int[] into) {
    Picks.Provenance provenance = picks.provenance();
    long[] valid = scratch.and(rows, picks.valid());
    if (provenance == null
        || scratch.isEmpty(valid)
        || !(picks.positions().get() instanceof Narrow picked)) {
      return -1;
    }
    long[] positions = picked.values();
    long[] own = ((Narrow) frame.get(Nodes.POSITION)).values();
    long[] sources = scratch.emptyMask();
    for (int row = scratch.next(valid, 0); row >= 0; row = scratch.next(valid, row + 1)) {
      int visitor = provenance.visitor(positions[row]);
      if (visitor >= 0) {
        into[row] = ~visitor;
      } else {
        into[row] = Nodes.lastAtMost(own, scratch.rows(), positions[row], row);
        Bits.set(sources, into[row]);
      }
    }
    int[] codes = scratch.ints();
    int bound = provenance.texts().get().codes(sources, codes);
    if (bound < 0) {
      return -1;
    }
    for (int row = scratch.next(rows, 0); row >= 0; row = scratch.next(rows, row + 1)) {
      into[row] =
          !Bits.get(valid, row) ? bound : into[row] < 0 ? bound - into[row] : codes[into[row]];
    }
    return bound + 1 + provenance.visitors().length;
  }
}
