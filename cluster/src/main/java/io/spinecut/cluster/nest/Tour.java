package io.spinecut.cluster.nest;

import io.spinecut.cluster.rounds.Inlet;
import io.spinecut.cluster.rounds.RecordReader;
import io.spinecut.cluster.rounds.Scatter;
import io.spinecut.cluster.rounds.proto.Findings;
import io.spinecut.cluster.rounds.proto.RowRange;
import io.spinecut.tree.memory.Heap;
import java.util.BitSet;

/**
 * What follows each event of one range of rows. Only the steps that leave the range are ranked by
 * rounds, so rows that lie near their parents cost next to nothing there.
 */
public final class Tour {
  /** The first place in the arrays. Each row's open and close follow. */
  private static final int ENTRANCE = 0;

  private final RowRange range;
  private final long entrance;
  private final long[] successors;
  private final int[] bytes;
  private int orphans;

  /** The inputs are the range's own from {@link Families}. */
  public Tour(RowRange range, Inlet outline, Inlet links) {
    this.range = range;
    Slots slots = new Slots(range.getStride());
    entrance = Slots.open(slots.entrance(range.getNumber()));
    Heap.expect(40L * outline.count());
    successors = new long[2 * outline.count() + 1];
    bytes = new int[successors.length];
    BitSet tops = new BitSet();
    readOutline(outline.records(), tops);
    readLinks(links.records(), tops);
    int last = ENTRANCE;
    for (int open = tops.nextSetBit(0); open >= 0; open = tops.nextSetBit(open + 1)) {
      successors[last] = eventAt(open);
      last = open + 1;
    }
    successors[last] = Slots.open(slots.entrance(range.getNumber() + 1));
  }

  private long eventAt(int place) {
    return place == ENTRANCE ? entrance : entrance + place + 1;
  }

  /** Gives -1 for an event of another range. */
  private int placeOf(long event) {
    long distance = event - entrance;
    return distance < 0 || distance > successors.length
        ? -1
        : (int) Math.max(ENTRANCE, distance - 1);
  }

  private void readOutline(RecordReader in, BitSet tops) {
    for (int open = 1; in.hasNext(); open += 2) {
      bytes[open] = in.smallNumber();
      bytes[open + 1] = in.smallNumber();
      int place = in.smallNumber();
      if (place % 2 == 1) {
        tops.set(open);
      }
      successors[open] = eventAt(open + 1);
      // The last of a brood leads back to its own open, until it is told better.
      successors[open + 1] = eventAt(open + place / 2 * 2);
    }
  }

  private void readLinks(RecordReader in, BitSet tops) {
    while (in.hasNext()) {
      int place = placeOf(in.number());
      long successor = in.number();
      if (successor != Families.ORPHANED) {
        successors[place] = successor;
        continue;
      }
      for (int open = place; !tops.get(open); open = placeOf(successors[open + 1])) {
        tops.set(open);
        orphans++;
      }
    }
  }

  /** Sends the range's legs to the first round of contraction. */
  public Findings link(Scatter out) {
    Findings.Builder findings = Findings.newBuilder().setOrphans(orphans);
    Legs legs = new Legs(successors.length);
    for (int place = 0; place < successors.length; place++) {
      legs.set(place, eventAt(place), successors[place], bytes[place]);
    }
    legs.join(this::placeOf, (_, _, _) -> {}, out, findings);
    return findings.build();
  }

  /**
   * Sends both pieces of each row to the slice in which they start.
   *
   * @param ranked the offset of each leg that {@link #link} has sent
   */
  public void place(Inlet ranked, Inlet rows, Scatter slices) {
    long[] offsets = new long[successors.length];
    follow(0, 0, offsets);
    for (RecordReader in = ranked.records(); in.hasNext(); ) {
      follow(in.number(), in.number(), offsets);
    }
    RowText text = new RowText(range);
    rows.forEachRow((cells, row) -> {
      var _ = text.cut(cells.next().next().next());
      Spelling.send(text.open, offsets[2 * row + 1], range.getSliceBytes(), slices);
      Spelling.send(text.close, offsets[2 * row + 2], range.getSliceBytes(), slices);
    });
  }

  private void follow(long event, long start, long[] offsets) {
    long offset = start;
    for (int place = placeOf(event); place >= 0; place = placeOf(successors[place])) {
      offsets[place] = offset;
      offset += bytes[place];
    }
  }
}
