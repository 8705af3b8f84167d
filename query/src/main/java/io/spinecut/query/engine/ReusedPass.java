package io.spinecut.query.engine;

import io.spinecut.query.exchange.Partitioned;
import io.spinecut.query.model.Superstep;
import io.spinecut.query.model.SuperstepExecutor.Receiver;
import io.spinecut.query.operator.sink.Listing;
import io.spinecut.query.physical.Sink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Parts the tasks of one pass into those that have {@link KeptOutputs}, and those to send. */
final class ReusedPass {
  private final KeptOutputs kept;
  private final List<Superstep.Task> all;
  private final List<KeptOutputs.Key> keys;

  /** The numbers of the tasks to send. */
  private final List<Integer> missing = new ArrayList<>();

  ReusedPass(KeptOutputs kept, List<Superstep.Task> all, List<KeptOutputs.Key> keys) {
    this.kept = kept;
    this.all = all;
    this.keys = keys;
  }

  /** Whether each task of a pass returns all that it makes, by itself, and looks nothing up. */
  static boolean suits(Graph graph, Pass pass) {
    return !pass.isMergeable(graph)
        && IntStream.of(pass.results()).mapToObj(graph::sink).allMatch(ReusedPass::isOneValue)
        && IntStream.of(pass.collected()).mapToObj(graph::sink).allMatch(ReusedPass::isReturned);
  }

  private static boolean isReturned(Sink<?> sink) {
    return !sink.keepsBest() && (isOneValue(sink) || sink instanceof Listing);
  }

  private static boolean isOneValue(Sink<?> sink) {
    return sink.isSmall() && !(sink instanceof Partitioned);
  }

  /** Hands over the outputs that are kept, and returns the tasks of the others. */
  List<Superstep.Task> replay(Receiver receiver) {
    for (int task = 0; task < keys.size(); task++) {
      if (kept.find(keys.get(task)) instanceof byte[] output) {
        keep(task, output, 0, output.length);
        receiver.accept(task, output);
      } else {
        missing.add(task);
      }
    }
    return missing.size() == all.size() ? all : missing.stream().map(all::get).toList();
  }

  /** Takes the outputs of those tasks, for a receiver that numbers all of them. */
  Receiver keeping(Receiver receiver) {
    return new Receiver() {
      @Override
      public void accept(int sent, byte[] output) {
        accept(sent, output, 0, output.length);
      }

      @Override
      public void accept(int sent, byte[] outputs, int offset, int length) {
        receiver.accept(missing.get(sent), outputs, offset, length);
        keep(missing.get(sent), outputs, offset, length);
      }
    };
  }

  private void keep(int task, byte[] outputs, int offset, int length) {
    if (kept.hasRoomFor(length)) {
      kept.add(keys.get(task), Arrays.copyOfRange(outputs, offset, offset + length));
    }
  }
}
