package io.spinecut.tree.write;

import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteTable;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.PlaneWriter;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.file.Packing;
import io.spinecut.tree.format.v3.RowSets;
import java.util.Arrays;

/**
 * Collects the runs of a tile's folded nodes, and writes the section that says where they stand.
 */
final class RunEncoder {
  private final ByteTable distinct = new ByteTable();
  private final ByteWriter run = new ByteWriter();
  private final PlaneWriter planes = new PlaneWriter();
  private long[] filled = {};

  // By gap.
  private int[] positions = {};
  private int[] runOf = {};

  private int gaps;
  private int position;

  void clear() {
    distinct.clear(0);
    run.clear();
    gaps = 0;
    position = -1;
  }

  /** Adds a folded node that comes after so many of the tile's parentheses. */
  void add(int parentheses, int member) {
    if (parentheses != position) {
      endRun();
      position = parentheses;
    }
    run.writeShort(member);
  }

  void write(int rows, ByteWriter out) {
    endRun();
    if (filled.length < Bits.words(2 * rows)) {
      filled = new long[2 * Bits.words(2 * rows)];
    }
    Bits.clearAll(filled, 2 * rows);
    for (int gap = 0; gap < gaps; gap++) {
      Bits.set(filled, positions[gap]);
    }
    out.writeInt(gaps);
    out.writeInt(distinct.size());
    RowSets.write(filled, gaps, 2 * rows, out);
    planes.write(runOf, gaps, 0, PlaneWriter.lowest(Planes.bitsFor(distinct.size() - 1)), out);
    for (int number = 0; number < distinct.size(); number++) {
      run.writeVarint(distinct.length(number) / 2);
    }
    run.write(distinct.bytes(), 0, distinct.totalBytes());
    Packing.packQuickly(run, out);
  }

  private void endRun() {
    if (run.size() == 0) {
      return;
    }
    if (gaps + PlaneWriter.SPARE >= runOf.length) {
      runOf = Arrays.copyOf(runOf, gaps + gaps / 2 + 2 * PlaneWriter.SPARE);
      positions = Arrays.copyOf(positions, runOf.length);
    }
    positions[gaps] = position;
    runOf[gaps++] = distinct.intern(0, run.array(), 0, run.size());
    run.clear();
  }
}
