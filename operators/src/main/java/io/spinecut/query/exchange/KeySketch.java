package io.spinecut.query.exchange;

import io.spinecut.query.group.GroupHashes;
import io.spinecut.query.rows.Buckets;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * Estimates how many distinct hashes there are, with a standard error of 6.5% (HyperLogLog). It
 * steers where groups go, and no answer rests on it.
 */
final class KeySketch {
  private static final int REGISTERS = 256;
  private static final double BIAS = 0.7213 / (1 + 1.079 / REGISTERS);

  private final byte[] ranks = new byte[REGISTERS];

  void add(GroupHashes hashes) {
    for (int group = 0; group < hashes.size(); group++) {
      long hash = hashes.of(group);
      // The groups of one partition share their first bits.
      int rank = Long.numberOfLeadingZeros((hash | REGISTERS) << Buckets.BITS) + 1;
      raise((int) hash & REGISTERS - 1, rank);
    }
  }

  void add(KeySketch other) {
    for (int register = 0; register < REGISTERS; register++) {
      raise(register, other.ranks[register]);
    }
  }

  private void raise(int register, int rank) {
    int more = rank - ranks[register];
    ranks[register] = (byte) (rank - (more & more >> 31));
  }

  /** Forgets what adds nothing to a union that has all of another's hashes. */
  void dropBelow(KeySketch other) {
    for (int register = 0; register < REGISTERS; register++) {
      if (ranks[register] < other.ranks[register]) {
        ranks[register] = 0;
      }
    }
  }

  long estimate() {
    double sum = 0;
    int empty = 0;
    for (byte rank : ranks) {
      sum += Math.scalb(1.0, -rank);
      empty += rank == 0 ? 1 : 0;
    }
    double estimate = BIAS * REGISTERS * REGISTERS / sum;
    boolean few = empty > 0 && estimate <= 2.5 * REGISTERS;
    return Math.round(few ? REGISTERS * Math.log((double) REGISTERS / empty) : estimate);
  }

  /** Only the registers that are set. */
  void write(DataOutput out) throws IOException {
    for (int register = 0; register < REGISTERS; register++) {
      if (ranks[register] > 0) {
        out.writeByte(ranks[register]);
        out.writeByte(register);
      }
    }
    out.writeByte(0);
  }

  static KeySketch read(DataInput in) throws IOException {
    KeySketch sketch = new KeySketch();
    for (int rank = in.readByte(); rank > 0; rank = in.readByte()) {
      sketch.raise(in.readUnsignedByte(), rank);
    }
    return sketch;
  }
}
