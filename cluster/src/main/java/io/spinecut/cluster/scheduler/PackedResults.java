package io.spinecut.cluster.scheduler;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.spinecut.cluster.scheduler.proto.TaskResults;
import java.util.ArrayList;
import java.util.List;

/** Puts a batch's small outputs in columns, which a coordinator reads with no message for each. */
final class PackedResults {
  /** Beside a larger output, its message costs less than one more copy. */
  private static final int LARGEST_BYTES = 1 << 10;

  private PackedResults() {}

  static void pack(TaskResults.Builder batch) {
    List<TaskResults.Result> others = new ArrayList<>();
    List<ByteString> outputs = new ArrayList<>();
    TaskResults.Packed.Builder packed = TaskResults.Packed.newBuilder();
    int bytes = 0;
    for (TaskResults.Result result : batch.getResultsList()) {
      if (isPlain(result)) {
        packed.addSlots(result.getSlot()).addNanos(result.getNanos());
        bytes += result.getOutput().size();
        packed.addEnds(bytes);
        outputs.add(result.getOutput());
      } else {
        others.add(result);
      }
    }
    if (!outputs.isEmpty()) {
      packed.setOutputs(UnsafeByteOperations.unsafeWrap(sideBySide(outputs, bytes)));
      batch.clearResults().addAllResults(others).setPacked(packed);
    }
  }

  private static boolean isPlain(TaskResults.Result result) {
    return !result.hasFailure()
        && result.getMergedSlotsCount() == 0
        && result.getParcelBytes() == 0
        && result.getOutput().size() <= LARGEST_BYTES;
  }

  private static byte[] sideBySide(List<ByteString> outputs, int bytes) {
    byte[] all = new byte[bytes];
    int at = 0;
    for (ByteString output : outputs) {
      output.copyTo(all, at);
      at += output.size();
    }
    return all;
  }
}
