package io.spinecut.cluster.scheduler;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.spinecut.cluster.scheduler.proto.TaskRequest;
import io.spinecut.query.model.Superstep;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.tree.memory.Heap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A superstep's tasks in bundles, each of which has one {@link Slot}. Usually a bundle is one task,
 * with the same number. In a huge version it is several whose chunks have the same holders, so the
 * scheduler's work stops growing with the document. A worker knows nothing of this: it gets each
 * task by itself, and shares them among its threads.
 *
 * <p>A task's <i>place</i> is its number when they are listed bundle by bundle.
 */
final class Bundles {
  /** Enough to even out the load. There are at least as many as lists of holders. */
  private static final int WANTED = 6_000;

  private final List<List<Locations.Holder>> holders = new ArrayList<>();
  private final int[] firstPlaces;
  private final long[] costs;
  private final int[] inputBytes;

  // By place.
  private final int[] bundles;
  private final int[] tasks;
  private final int[] chunks;
  private final int[] checksums;
  private final byte[][] inputs;

  Bundles(List<Superstep.Task> all, Locations locations) {
    int[] sizes = new int[all.size()];
    int[] bundleOfTask = deal(all, locations, sizes);
    firstPlaces = new int[count() + 1];
    for (int bundle = 0; bundle < count(); bundle++) {
      firstPlaces[bundle + 1] = firstPlaces[bundle] + sizes[bundle];
    }
    costs = new long[count()];
    inputBytes = new int[count()];
    bundles = new int[all.size()];
    tasks = new int[all.size()];
    chunks = new int[all.size()];
    checksums = new int[all.size()];
    inputs = new byte[all.size()][];
    int[] next = firstPlaces.clone();
    for (int index = 0; index < all.size(); index++) {
      Superstep.Task task = all.get(index);
      int bundle = bundleOfTask[index];
      int place = next[bundle]++;
      costs[bundle] += locations.cost(task.chunk());
      inputBytes[bundle] += task.input().length;
      bundles[place] = bundle;
      tasks[place] = index;
      chunks[place] = task.chunk();
      checksums[place] = locations.checksum(task.chunk());
      inputs[place] = task.input();
    }
  }

  /** Returns each task's bundle, and counts the bundles' sizes. */
  private int[] deal(List<Superstep.Task> all, Locations locations, int[] sizes) {
    int most = Math.max(1, all.size() / WANTED);
    var latest = new IdentityHashMap<List<Locations.Holder>, Integer>();
    int[] bundleOfTask = new int[all.size()];
    for (int index = 0; index < all.size(); index++) {
      List<Locations.Holder> same = locations.holders(all.get(index).chunk());
      Integer bundle = latest.get(same);
      if (bundle == null || sizes[bundle] == most) {
        bundle = holders.size();
        holders.add(same);
        latest.put(same, bundle);
      }
      sizes[bundle]++;
      bundleOfTask[index] = bundle;
    }
    return bundleOfTask;
  }

  int count() {
    return holders.size();
  }

  int size(int bundle) {
    return firstPlaces[bundle + 1] - firstPlaces[bundle];
  }

  List<Locations.Holder> holders(int bundle) {
    return holders.get(bundle);
  }

  int firstChunk(int bundle) {
    return chunks[firstPlaces[bundle]];
  }

  long cost(int bundle) {
    return costs[bundle];
  }

  int inputBytes(int bundle) {
    return inputBytes[bundle];
  }

  IntStream places(int bundle) {
    return IntStream.range(firstPlaces[bundle], firstPlaces[bundle + 1]);
  }

  int taskAt(int place) {
    return tasks[place];
  }

  int bundleAt(int place) {
    return bundles[place];
  }

  int indexInBundle(int place) {
    return place - firstPlaces[bundles[place]];
  }

  /** Adds the bundle's tasks, each named by its place. */
  void addTo(TaskRequest.Builder request, int bundle, boolean suspect) {
    for (int place = firstPlaces[bundle]; place < firstPlaces[bundle + 1]; place++) {
      request.addTasks(
          TaskRequest.Task.newBuilder()
              .setSlot(place)
              .setChunk(chunks[place])
              .setSuspect(suspect)
              .setChecksum(checksums[place])
              .setInput(UnsafeByteOperations.unsafeWrap(inputs[place])));
    }
  }

  /** A bundle's output from its tasks'. If there are several, each follows its length. */
  static byte[] join(ByteString[] outputs) {
    if (outputs.length == 1) {
      Heap.expect(outputs[0].size());
      return outputs[0].toByteArray();
    }
    int bytes = 0;
    for (ByteString output : outputs) {
      bytes += Integer.BYTES + output.size();
    }
    ByteBuffer joined = ByteBuffer.wrap(Heap.bytes(bytes));
    for (ByteString output : outputs) {
      output.copyTo(joined.putInt(output.size()));
    }
    return joined.array();
  }

  /** Hands over each task's part of what {@link #join} made. */
  void split(Outcome.Output output, SuperstepExecutor.Receiver receiver) {
    int bundle = output.slot();
    if (size(bundle) == 1) {
      receiver.accept(tasks[firstPlaces[bundle]], output.bytes());
      return;
    }
    ByteBuffer joined = ByteBuffer.wrap(output.bytes());
    for (int place = firstPlaces[bundle]; place < firstPlaces[bundle + 1]; place++) {
      byte[] part = Heap.bytes(joined.getInt());
      joined.get(part);
      receiver.accept(tasks[place], part);
    }
  }
}
