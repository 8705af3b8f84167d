package io.spinecut.cluster.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.scheduler.proto.TaskResults.Result;
import io.spinecut.cluster.security.TestIdentity;
import io.spinecut.query.model.Superstep;
import io.spinecut.query.model.SuperstepExecutor.Receiver;
import io.spinecut.tree.error.SpinecutException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An output here lists the chunks that it stands for, so merging is joining. */
class MergerTest {
  private static final Merger JOIN =
      (_, outputs) ->
          ByteString.copyFrom(outputs.stream().map(ByteString::copyFrom).toList()).toByteArray();

  private static final class Counts implements Receiver {
    final int[] deliveries;
    final int[] chunks;
    int outputs;

    Counts(int tasks) {
      deliveries = new int[tasks];
      chunks = new int[tasks];
    }

    @Override
    public void accept(int task, byte[] output) {
      deliveries[task]++;
      outputs += output.length > 0 ? 1 : 0;
      for (int at = 0; at < output.length; at += Merger.SMALLEST_OUTPUT_BYTES) {
        chunks[ByteBuffer.wrap(output).getInt(at)]++;
      }
    }
  }

  @Test
  void aMergedOutputIsDroppedWholeIfOneOfItsTasksHasCounted() {
    Counts counts = new Counts(5);
    Tally tally = new Tally(5, counts);
    for (List<Result> batch : List.of(batch(2), batch(0, 1, 2), batch(3, 4), batch(4))) {
      for (Result result : JOIN.mergeBatch(new byte[0], batch)) {
        tally.acceptLabelled(result.getSlot(), Tally.label(result).toByteArray(), place -> place);
      }
    }
    assertThat(counts.chunks).containsExactly(0, 0, 1, 1, 1);
    assertThat(counts.deliveries).isEqualTo(counts.chunks);
    assertThat(tally.left()).containsExactly(0, 1);
  }

  @Test
  void outputsThatAreOverALimitTogetherGoAsTheyAre() {
    Merger refusing =
        (_, _) -> {
          throw SpinecutException.invalid("TOO_MANY_GROUPS", "too many");
        };
    assertThat(refusing.mergeBatch(new byte[0], batch(0, 1))).isEqualTo(batch(0, 1));
  }

  /** In bundles, a bad copy's neighbours are merged on one worker and run again on the other. */
  @ParameterizedTest
  @ValueSource(ints = {500, 40_001})
  void eachChunkCountsOnceThoughCopiesAreBad(int chunks) {
    var document = SimulatedCluster.Document.onTwoWorkers(chunks);
    List<Superstep.Task> tasks = new ArrayList<>();
    IntStream.range(0, chunks).forEach(at -> tasks.add(new Superstep.Task(at, new byte[0])));
    TaskService.Engine sound = (_, task, _, _) -> output(task.getChunk());
    TaskService.Engine damaged =
        (_, task, _, _) -> {
          if (task.getChunk() % 100 == 42) {
            throw SpinecutException.unavailable("NO_COPY", "the worker has no copy");
          }
          return output(task.getChunk());
        };
    try (TaskService first = new TaskService(damaged, JOIN, () -> {}, 2, new RightOfWay());
        TaskService second = new TaskService(sound, JOIN, () -> {}, 2, new RightOfWay());
        RpcServer bad = RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of(first));
        RpcServer good = RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of(second));
        Channels channels = new Channels(TestIdentity.NODE);
        Dispatcher dispatcher =
            new Dispatcher(
                id -> channels.get((id.equals("0") ? bad : good).address()), HedgePolicy.DEFAULT)) {
      Counts counts = new Counts(chunks);
      dispatcher.executor("q", document).stream(new Superstep(1, new byte[0], tasks, true), counts);
      assertThat(counts.chunks).containsOnly(1);
      assertThat(counts.deliveries).containsOnly(1);
      assertThat(counts.outputs).isLessThan(chunks);
    }
  }

  private static List<Result> batch(int... tasks) {
    return IntStream.of(tasks)
        .mapToObj(task ->
            Result.newBuilder().setSlot(task).setOutput(ByteString.copyFrom(output(task))).build())
        .toList();
  }

  private static byte[] output(int chunk) {
    return ByteBuffer.allocate(Merger.SMALLEST_OUTPUT_BYTES).putInt(chunk).array();
  }
}
