package io.spinecut.cluster.nest;

import io.spinecut.cluster.rounds.Inlet;
import io.spinecut.cluster.rounds.RecordReader;
import io.spinecut.cluster.rounds.Scatter;
import io.spinecut.cluster.rounds.proto.Findings;
import io.spinecut.tree.bits.ByteTable;
import io.spinecut.tree.memory.Heap;
import java.util.function.LongToIntFunction;

/**
 * Some stretches of the tour, in one task's memory. A leg runs from its first event up to the first
 * of the next leg, and knows the length of its text.
 *
 * <p>It also knows the closes and opens that it leaves unmatched. Rows whose parents form a cycle
 * have a tour of their own that opens them for ever, and so its outermost open is of such a row,
 * and not of one that merely hangs below them.
 */
final class Legs {
  private static final int START = 0;
  private static final int END = 1;
  private static final int BYTES = 2;
  private static final int CLOSES = 3;
  private static final int OPENS = 4;
  private static final int OUTERMOST = 5;
  private static final int WIDTH = 6;

  /** Hears of each leg that is joined to an earlier one. */
  interface Joints {
    /** {@code event} lies so many bytes after {@code head}. */
    void add(long head, long event, long bytes);
  }

  private final long[] legs;
  private final int count;

  Legs(int count) {
    Heap.expect((long) Long.BYTES * (WIDTH + 2) * count);
    this.count = count;
    legs = new long[WIDTH * count];
  }

  /** Reads what {@link #join} has sent. */
  static Legs read(Inlet sent) {
    Legs read = new Legs(sent.count());
    long[] legs = read.legs;
    RecordReader in = sent.records();
    for (int at = 0; in.hasNext(); at += WIDTH) {
      for (int field = 0; field < WIDTH; field++) {
        legs[at + field] = in.number();
      }
      legs[at + OUTERMOST] ^= legs[at + START];
    }
    return read;
  }

  /** Makes a leg of one event. An entrance is neither an open nor a close, and has no text. */
  void set(int leg, long event, long successor, int bytes) {
    int at = WIDTH * leg;
    legs[at + START] = event;
    legs[at + END] = successor;
    legs[at + BYTES] = bytes;
    legs[at + (event % 2 == 0 ? OPENS : CLOSES)] = Integer.signum(bytes);
    legs[at + OUTERMOST] = event;
  }

  EventIndex index() {
    return new EventIndex(legs, WIDTH);
  }

  /**
   * Joins all legs that follow one another, and sends the results on.
   *
   * @param starting gives the leg that starts with an event, or -1
   */
  void join(LongToIntFunction starting, Joints joints, Scatter out, Findings.Builder findings) {
    int[] next = new int[count];
    boolean[] awaited = new boolean[count];
    for (int leg = 0; leg < count; leg++) {
      next[leg] = starting.applyAsInt(legs[WIDTH * leg + END]);
      if (next[leg] >= 0) {
        awaited[next[leg]] = true;
      }
    }
    boolean[] follows = awaited.clone();
    for (int leg = 0; leg < count; leg++) {
      if (!follows[leg]) {
        absorb(leg, next, awaited, joints);
        send(WIDTH * leg, out);
      }
    }
    for (int leg = 0; leg < count; leg++) {
      if (awaited[leg]) {
        absorb(leg, next, awaited, (_, _, _) -> {});
        if (legs[WIDTH * leg + OPENS] > legs[WIDTH * leg + CLOSES]) {
          Flaws.note(findings, Findings.Flaw.CYCLE, legs[WIDTH * leg + OUTERMOST] / 2);
        }
      }
    }
  }

  private void absorb(int first, int[] next, boolean[] awaited, Joints joints) {
    int head = WIDTH * first;
    for (int leg = next[first]; leg >= 0 && leg != first; leg = next[leg]) {
      int at = WIDTH * leg;
      awaited[leg] = false;
      joints.add(legs[head + START], legs[at + START], legs[head + BYTES]);
      long matched = Math.min(legs[head + OPENS], legs[at + CLOSES]);
      if (matched == legs[head + OPENS]) {
        legs[head + OUTERMOST] = legs[at + OUTERMOST];
      }
      legs[head + END] = legs[at + END];
      legs[head + BYTES] += legs[at + BYTES];
      legs[head + CLOSES] += legs[at + CLOSES] - matched;
      legs[head + OPENS] += legs[at + OPENS] - matched;
    }
  }

  /**
   * A leg goes to the partition of whichever end has the greater hash. An event whose hash is
   * greater than both of its neighbours' then has both of its legs, and a third of them are such.
   */
  private void send(int at, Scatter out) {
    long start = legs[at + START];
    long end = legs[at + END];
    long greater = Math.max(ByteTable.hash(start, out.seed()), ByteTable.hash(end, out.seed()));
    out.number(start)
        .number(end)
        .number(legs[at + BYTES])
        .number(legs[at + CLOSES])
        .number(legs[at + OPENS])
        .number(legs[at + OPENS] == 0 ? 0 : legs[at + OUTERMOST] ^ start)
        .sendTo(out.partitionOf(ByteTable.hash(greater, out.seed())));
  }
}
