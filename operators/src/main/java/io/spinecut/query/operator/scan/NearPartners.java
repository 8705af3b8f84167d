package io.spinecut.query.operator.scan;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Members;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.item.FieldMembers;
import io.spinecut.query.operator.item.Holdings;
import io.spinecut.query.physical.Frame;
import io.spinecut.tree.bits.Bits;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The partners of the rows that have all of theirs in one frame of their own tile. Values are then
 * read from that frame's columns, with no object and no position for a partner.
 *
 * <p>Each has a slot. Those of one row are consecutive, in document order.
 */
final class NearPartners {
  /** The partners are rows of this. */
  final Frame frame;

  final long[] mask;
  final int[] rowBySlot;
  final int slotCount;

  private final Holdings holdings;

  /** By holder, its first slot. The next holder's ends them. */
  private final int[] firstSlots;

  private NearPartners(Holdings holdings, Members.Found found, Frame frame) {
    this.holdings = holdings;
    this.frame = frame;
    mask = found.rows();
    int[] listed = frame.scratch().ints();
    slotCount = Bits.list(mask, frame.scratch().rows(), listed);
    int[] holderOf = found.owners();
    int holders = holdings.ofHolders().rows();
    firstSlots = holdings.ofHolders().ints();
    Arrays.fill(firstSlots, 0, holders + 1, 0);
    for (int at = 0; at < slotCount; at++) {
      firstSlots[holderOf[listed[at]]]++;
    }
    for (int holder = 1; holder <= holders; holder++) {
      firstSlots[holder] += firstSlots[holder - 1];
    }
    rowBySlot = frame.scratch().ints();
    for (int at = slotCount - 1; at >= 0; at--) {
      rowBySlot[--firstSlots[holderOf[listed[at]]]] = listed[at];
    }
  }

  /** For some rows that have partners, or null if none of them has only near ones. */
  static @Nullable NearPartners of(Scratch scratch, Cells<?> partners, long[] rows) {
    if (scratch.isEmpty(rows)) {
      return null;
    }
    Holdings holdings = Holdings.of(scratch, partners, rows);
    if (scratch.isEmpty(holdings.rows()) || holdings.holders().found().size() != 1) {
      return null;
    }
    Members.Found found = holdings.holders().found().getFirst();
    Frame frame = ((FieldMembers) found.source()).frame();
    return frame.tile().isInDocumentOrder() ? new NearPartners(holdings, found, frame) : null;
  }

  /** Whether all of a row's partners are among these. */
  boolean serve(int row) {
    return Bits.get(holdings.rows(), row);
  }

  int firstSlot(int row) {
    return firstSlots[holdings.holderOf()[row]];
  }

  int endSlot(int row) {
    return firstSlots[holdings.holderOf()[row] + 1];
  }
}
