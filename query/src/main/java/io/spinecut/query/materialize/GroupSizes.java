package io.spinecut.query.materialize;

import io.spinecut.query.wire.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** Finds the most rows that a key has on each side, from stretches of the sorted rows. */
public final class GroupSizes {
  private static final int SIDES = 2;

  /** The rows of the group that an earlier stretch began. */
  private final long[] continued = new long[SIDES];

  /** Those of the last group that began here. */
  private final long[] last = new long[SIDES];

  private final long[] most = new long[SIDES];
  private boolean hasBegun;

  void beginGroup() {
    hasBegun = true;
    last[0] = 0;
    last[1] = 0;
  }

  void addRows(int side, long rows) {
    long[] group = hasBegun ? last : continued;
    group[side] += rows;
    most[side] = Math.max(most[side], group[side]);
  }

  /** Adds the next stretch. */
  public void append(GroupSizes next) {
    for (int side = 0; side < SIDES; side++) {
      addRows(side, next.continued[side]);
      most[side] = Math.max(most[side], next.most[side]);
      last[side] = next.hasBegun ? next.last[side] : last[side];
    }
    hasBegun |= next.hasBegun;
  }

  long most(int side) {
    return most[side];
  }

  public void write(DataOutput out) throws IOException {
    out.writeBoolean(hasBegun);
    for (int side = 0; side < SIDES; side++) {
      Wire.writeLong(out, continued[side]);
      Wire.writeLong(out, last[side]);
      Wire.writeLong(out, most[side]);
    }
  }

  public static GroupSizes read(DataInput in) throws IOException {
    var sizes = new GroupSizes();
    sizes.hasBegun = in.readBoolean();
    for (int side = 0; side < SIDES; side++) {
      sizes.continued[side] = Wire.readLong(in);
      sizes.last[side] = Wire.readLong(in);
      sizes.most[side] = Wire.readLong(in);
    }
    return sizes;
  }
}
