package io.spinecut.cluster.scheduler;

import com.google.protobuf.UnsafeByteOperations;
import io.spinecut.cluster.scheduler.proto.TaskResults.Result;
import io.spinecut.query.model.Superstep;
import java.util.List;

/**
 * Merges outputs of a {@linkplain Superstep#mergeable mergeable} superstep on their worker. Else a
 * coordinator would get every group again from every chunk.
 */
@FunctionalInterface
public interface Merger {
  /** Larger outputs go alone, so that a merge takes little of a worker's time or heap. */
  int LARGEST_OUTPUT_BYTES = 1 << 19;

  /** Smaller ones cost a coordinator less than the risk of running a merged task again. */
  int SMALLEST_OUTPUT_BYTES = 512;

  byte[] merge(byte[] shared, List<byte[]> outputs);

  /** Moves the batch's outputs into its first, which is the least likely to be another's too. */
  default List<Result> mergeBatch(byte[] shared, List<Result> batch) {
    List<Result> mergeable = batch.stream().filter(Merger::isWorthMerging).toList();
    if (mergeable.size() < 2) {
      return batch;
    }
    byte[] merged;
    try {
      merged =
          merge(shared, mergeable.stream().map(each -> each.getOutput().toByteArray()).toList());
    } catch (RuntimeException | OutOfMemoryError overSomeLimit) {
      // The outputs go as they are, and the coordinator is the judge of its own limits.
      return batch;
    }
    Result.Builder first = mergeable.getFirst().toBuilder();
    first.setUnmergedBytes(first.getOutput().size());
    first.setOutput(UnsafeByteOperations.unsafeWrap(merged));
    mergeable.stream().skip(1).forEach(other -> first.addMergedSlots(other.getSlot()));
    return batch.stream()
        .map(each ->
            each.getSlot() == first.getSlot()
                ? first.build()
                : isWorthMerging(each) ? each.toBuilder().clearOutput().build() : each)
        .toList();
  }

  private static boolean isWorthMerging(Result result) {
    int bytes = result.getOutput().size();
    return bytes >= SMALLEST_OUTPUT_BYTES && bytes <= LARGEST_OUTPUT_BYTES;
  }
}
