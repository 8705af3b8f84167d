package io.spinecut.cluster.scheduler;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.spinecut.query.model.Superstep;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.tree.memory.Heap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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

  private record Kept(Object arrangement, Bundles bundles) {}

  private static final Cache<Superstep.Recurring, Kept> KEPT =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  private final List<List<Locations.Holder>> holders = new ArrayList<>();
  private final int[] firstPlaces;
  private final long[] costs;
  private final int[] inputBytes;
  private final long[] encodedStarts;

  /** All the tasks, if they are kept for later queries. */
  private final byte @Nullable [] encoded;

  // By place.
  private final int[] bundles;
  private final int[] tasks;
  private final int[] chunks;
  private final int[] checksums;
  private final byte[][] inputs;
  private final byte[][] files;

  /** Most first passes over a version have the same tasks, which are then bundled only once. */
  @SuppressWarnings("ReferenceEquality")
  static Bundles of(List<Superstep.Task> all, Locations locations) {
    Object arrangement = locations.arrangement().orElse(null);
    if (arrangement == null || !(all instanceof Superstep.Recurring recurring)) {
      return new Bundles(all, locations, false);
    }
    Kept kept = KEPT.getIfPresent(recurring);
    if (kept == null || kept.arrangement != arrangement) {
      kept = new Kept(arrangement, new Bundles(all, locations, true));
      KEPT.put(recurring, kept);
    }
    return kept.bundles;
  }

  private Bundles(List<Superstep.Task> all, Locations locations, boolean isKept) {
    int[] sizes = new int[all.size()];
    int[] bundleOfTask = deal(all, locations, sizes);
    firstPlaces = new int[count() + 1];
    for (int bundle = 0; bundle < count(); bundle++) {
      firstPlaces[bundle + 1] = firstPlaces[bundle] + sizes[bundle];
    }
    costs = new long[count()];
    inputBytes = new int[count()];
    encodedStarts = new long[count() + 1];
    bundles = new int[all.size()];
    tasks = new int[all.size()];
    chunks = new int[all.size()];
    checksums = new int[all.size()];
    inputs = new byte[all.size()][];
    files = new byte[all.size()][];
    int[] next = firstPlaces.clone();
    for (int index = 0; index < all.size(); index++) {
      Superstep.Task task = all.get(index);
      int bundle = bundleOfTask[index];
      int place = next[bundle]++;
      costs[bundle] += locations.cost(task.chunk());
      inputBytes[bundle] += task.input().length;
      files[place] = EncodedTasks.file(locations, task.chunk());
      encodedStarts[bundle + 1] +=
          EncodedTasks.size(place, task.chunk(), task.input(), files[place]);
      bundles[place] = bundle;
      tasks[place] = index;
      chunks[place] = task.chunk();
      checksums[place] = locations.checksum(task.chunk());
      inputs[place] = task.input();
    }
    for (int bundle = 0; bundle < count(); bundle++) {
      encodedStarts[bundle + 1] += encodedStarts[bundle];
    }
    encoded = isKept ? encodeAll() : null;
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

  int firstPlace(int bundle) {
    return firstPlaces[bundle];
  }

  int encodedBytes(List<Slot> slots) {
    long bytes = 0;
    for (Slot slot : slots) {
      bytes += encodedStarts[slot.index + 1] - encodedStarts[slot.index];
    }
    return Math.toIntExact(bytes);
  }

  /** The tasks of these bundles, each named by its place. */
  byte[] encode(List<Slot> slots) {
    byte[] bytes = Heap.bytes(encodedBytes(slots));
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    for (Slot slot : slots) {
      write(slot.index, slot.isSuspect(), out);
    }
    return bytes;
  }

  private byte[] encodeAll() {
    byte[] bytes = Heap.bytes(Math.toIntExact(encodedStarts[count()]));
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    for (int bundle = 0; bundle < count(); bundle++) {
      write(bundle, false, out);
    }
    return bytes;
  }

  private void write(int bundle, boolean suspect, CodedOutputStream out) {
    try {
      if (encoded != null && !suspect) {
        int start = (int) encodedStarts[bundle];
        out.writeRawBytes(encoded, start, (int) encodedStarts[bundle + 1] - start);
        return;
      }
      for (int place = firstPlaces[bundle]; place < firstPlaces[bundle + 1]; place++) {
        EncodedTasks.write(
            place, chunks[place], inputs[place], files[place], checksums[place], suspect, out);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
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
      int length = joined.getInt();
      receiver.accept(tasks[place], output.bytes(), joined.position(), length);
      joined.position(joined.position() + length);
    }
  }
}
