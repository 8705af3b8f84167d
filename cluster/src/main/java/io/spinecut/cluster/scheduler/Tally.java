package io.spinecut.cluster.scheduler;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.spinecut.cluster.scheduler.proto.TaskResults;
import io.spinecut.query.model.SuperstepExecutor.Receiver;
import io.spinecut.tree.memory.Heap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Lets each task of a superstep count once, even where a {@link Merger} has made one output of
 * several. That counts whole or not at all: if another worker's output already stands for one of
 * its tasks, it is dropped, and the rest are left to be run again.
 */
final class Tally implements Receiver {
  private static final byte[] EMPTY = {};

  private final int tasks;
  private final Receiver receiver;
  private final BitSet counted = new BitSet();

  Tally(int tasks, Receiver receiver) {
    this.tasks = tasks;
    this.receiver = receiver;
  }

  int counted() {
    return counted.cardinality();
  }

  IntStream left() {
    return IntStream.range(0, tasks).filter(task -> !counted.get(task));
  }

  /** Takes the output of a task that has not counted yet. */
  @Override
  public void accept(int task, byte[] output) {
    counted.set(task);
    receiver.accept(task, output);
  }

  @Override
  public void accept(int task, byte[] outputs, int offset, int length) {
    counted.set(task);
    receiver.accept(task, outputs, offset, length);
  }

  /** The output, after the number of other tasks that it stands for and their places. */
  static ByteString label(TaskResults.Result result) {
    ByteBuffer label = ByteBuffer.allocate(Integer.BYTES * (1 + result.getMergedSlotsCount()));
    label.putInt(result.getMergedSlotsCount());
    result.getMergedSlotsList().forEach(label::putInt);
    return UnsafeByteOperations.unsafeWrap(label.array()).concat(result.getOutput());
  }

  /** Takes what {@link #label} made. */
  void acceptLabelled(int task, byte[] labelled, IntUnaryOperator taskAtPlace) {
    ByteBuffer in = ByteBuffer.wrap(labelled);
    int[] others = new int[in.getInt()];
    Arrays.setAll(others, _ -> taskAtPlace.applyAsInt(in.getInt()));
    if (in.hasRemaining() && !counted.get(task) && Arrays.stream(others).noneMatch(counted::get)) {
      Heap.expect(in.remaining());
      accept(task, Arrays.copyOfRange(labelled, in.position(), labelled.length));
      for (int other : others) {
        accept(other, EMPTY);
      }
    }
  }
}
