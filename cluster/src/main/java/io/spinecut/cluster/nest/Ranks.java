package io.spinecut.cluster.nest;

import io.spinecut.cluster.rounds.Inlet;
import io.spinecut.cluster.rounds.RecordReader;
import io.spinecut.cluster.rounds.Scatter;
import io.spinecut.cluster.rounds.proto.Findings;
import io.spinecut.cluster.rounds.proto.Ranking;
import io.spinecut.tree.bits.ByteTable;
import io.spinecut.tree.memory.Heap;

/**
 * The two steps of list ranking. Rounds of contraction join legs until one is left, and note each
 * joint. Rounds of expansion then go through the notes backwards, and give each event its offset in
 * the new document's text.
 */
public final class Ranks {
  private Ranks() {}

  /** Joins the legs of a partition. */
  public static Findings contract(Inlet partition, Scatter longer, Scatter joints) {
    Findings.Builder findings = Findings.newBuilder();
    Legs legs = Legs.read(partition);
    legs.join(
        legs.index()::find,
        (head, event, bytes) ->
            joints.number(head).number(event).number(bytes).sendTo(partition(head, joints)),
        longer,
        findings);
    return findings.build();
  }

  /**
   * Passes on the offsets that are known, and adds those of one round's joints. Both inputs are
   * partitioned alike. Event 0 is at offset 0, which no record says.
   */
  public static void expand(Ranking ranking, Inlet known, Inlet joints, Scatter out) {
    Heap.expect(32L * known.count());
    long[] offsets = new long[2 * (known.count() + 1)];
    RecordReader in = known.records();
    for (int at = 2; in.hasNext(); at += 2) {
      offsets[at] = in.number();
      offsets[at + 1] = in.number();
      send(ranking, offsets[at], offsets[at + 1], out);
    }
    EventIndex index = new EventIndex(offsets, 2);
    for (in = joints.records(); in.hasNext(); ) {
      long ofHead = offsets[2 * index.find(in.number()) + 1];
      send(ranking, in.number(), ofHead + in.number(), out);
    }
  }

  private static void send(Ranking ranking, long event, long offset, Scatter out) {
    int stride = ranking.getStride();
    out.number(event)
        .number(offset)
        .sendTo(stride == 0 ? partition(event, out) : new Slots(stride).rangeOfEvent(event));
  }

  private static int partition(long event, Scatter out) {
    return out.partitionOf(ByteTable.hash(event, out.seed()));
  }
}
