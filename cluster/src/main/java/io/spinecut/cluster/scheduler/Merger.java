package io.spinecut.cluster.scheduler;

import com.google.protobuf.UnsafeByteOperations;
import io.spinecut.cluster.scheduler.proto.TaskResults;
import io.spinecut.query.Superstep;
import io.spinecut.tree.SpinecutException;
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
  default void mergeBatch(byte[] shared, TaskResults.Builder batch) {
    List<TaskResults.Result.Builder> results =
        batch.getResultsBuilderList().stream()
            .filter(each -> each.getOutput().size() >= SMALLEST_OUTPUT_BYTES)
            .filter(each -> each.getOutput().size() <= LARGEST_OUTPUT_BYTES)
            .toList();
    if (results.size() < 2) {
      return;
    }
    byte[] merged;
    try {
      merged = merge(shared, results.stream().map(each -> each.getOutput().toByteArray()).toList());
    } catch (SpinecutException | OutOfMemoryError overSomeLimit) {
      // The outputs go as they are, and the coordinator is the judge of its own limits.
      return;
    }
    TaskResults.Result.Builder first = results.getFirst();
    first.setOutput(UnsafeByteOperations.unsafeWrap(merged));
    for (TaskResults.Result.Builder other : results.subList(1, results.size())) {
      first.addMergedSlots(other.clearOutput().getSlot());
    }
  }
}
