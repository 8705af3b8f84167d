package io.spinecut.tree.write;

import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteTable;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Marks;
import io.spinecut.tree.bits.PlaneWriter;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.file.Packing;
import io.spinecut.tree.format.v3.RowSets;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * Collects the runs of a tile's folded nodes, and writes the section that says where they stand.
 */
final class RunEncoder {
  /** Every folded node's member, in 16 bits. */
  byte[] members = {};

  int gaps;

  // By gap: the parentheses before it, the row that it is folded into, and its run.
  int[] positions = {};
  int[] owners = {};
  int[] runOf = {};

  /** By run, how many gaps it fills. */
  int[] uses = {};

  private final ByteTable distinct = new ByteTable();
  private final ByteWriter table = new ByteWriter();
  private final PlaneWriter planes = new PlaneWriter();
  private final Marks marks = new Marks();
  private long[] filled = {};

  /** Makes room for the folded nodes of so many rows. */
  void begin(int rows) {
    if (runOf.length < rows + PlaneWriter.SPARE) {
      runOf = new int[rows + rows / 4 + PlaneWriter.SPARE];
      positions = new int[runOf.length];
      owners = new int[runOf.length];
      members = new byte[2 * runOf.length];
    }
    gaps = 0;
  }

  void addGap(int position, int owner, int firstMember) {
    positions[gaps] = position;
    owners[gaps] = owner;
    runOf[gaps++] = firstMember;
  }

  /** Numbers the runs, given how many members they have in all. */
  void finish(int memberCount) {
    distinct.clear(0);
    runOf[gaps] = memberCount;
    for (int gap = 0; gap < gaps; gap++) {
      runOf[gap] = distinct.intern(0, members, 2 * runOf[gap], 2 * runOf[gap + 1]);
    }
    if (uses.length < count()) {
      uses = new int[2 * count()];
    }
    Arrays.fill(uses, 0, count(), 0);
    for (int gap = 0; gap < gaps; gap++) {
      uses[runOf[gap]]++;
    }
  }

  /** How many runs are distinct. */
  int count() {
    return distinct.size();
  }

  /** Where a run starts among the members of the distinct ones, or the last ends. */
  int start(int run) {
    return distinct.start(run) / 2;
  }

  int member(int index) {
    return (int) Bytes.word(distinct.bytes(), 2 * index) & 0xFFFF;
  }

  /** The function gives the number under which a member is stored. */
  void write(int rows, IntUnaryOperator stored, ByteWriter out) {
    if (filled.length < Bits.words(2 * rows)) {
      filled = new long[2 * Bits.words(2 * rows)];
    }
    byte[] marked = marks.begin(2 * rows);
    for (int gap = 0; gap < gaps; gap++) {
      marked[positions[gap]] = 1;
    }
    marks.finish(2 * rows, filled);
    out.writeInt(gaps);
    out.writeInt(count());
    RowSets.write(filled, gaps, 2 * rows, out);
    planes.write(runOf, gaps, 0, PlaneWriter.lowest(Planes.bitsFor(count() - 1)), out);
    table.clear();
    for (int run = 0; run < count(); run++) {
      table.writeVarint(start(run + 1) - start(run));
    }
    for (int index = 0; index < start(count()); index++) {
      table.writeShort(stored.applyAsInt(member(index)));
    }
    Packing.packQuickly(table, out);
  }
}
