package io.spinecut.query.exchange;

import io.spinecut.query.group.GroupHashes;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Sink;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A sink of groups, which may stay on the workers and be merged there, a partition at a time. */
public abstract class Partitioned extends Sink<GroupTable> implements TableKind {
  private @Nullable Operator<long[]> only;
  private boolean prefersToStay;

  protected Partitioned(String name, List<?> parameters, List<? extends Operator<?>> inputs) {
    super(name, parameters, inputs);
  }

  /** Leaves a sink that heeds {@link #taken} only some of its rows, before a plan is made. */
  public final void takeOnly(Operator<long[]> rows) {
    alsoCollect("only some", rows);
    only = rows;
  }

  /** Those of some rows that it is to collect. */
  protected final long[] taken(Frame frame, long[] rows) {
    return only == null ? rows : frame.among(rows, only);
  }

  /**
   * How many of the first keys decide a group's partition. Unless it is all of them, something must
   * bound the number of groups that share those.
   */
  public int bucketKeys(GroupTable table) {
    return table.keyCount();
  }

  /** Says, before a plan is made, that it is only going to meet another table by partition. */
  public final void preferToStay() {
    prefersToStay = true;
  }

  @Override
  public final boolean prefersToStay() {
    return prefersToStay;
  }

  @Override
  public final GroupHashes hashes(GroupTable table, long seed) {
    return new GroupHashes(table, bucketKeys(table), seed);
  }

  @Override
  public final int rowCount(GroupTable groups) {
    return groups.size();
  }

  @Override
  public final GroupTable absorb(GroupTable groups, DataInput in) throws IOException {
    groups.addAll(in);
    return groups;
  }

  @Override
  public final void write(GroupTable groups, DataOutput out) throws IOException {
    groups.write(out);
  }

  @Override
  public final GroupTable read(DataInput in) throws IOException {
    return absorb(start(), in);
  }
}
