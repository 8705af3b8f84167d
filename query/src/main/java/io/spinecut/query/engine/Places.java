package io.spinecut.query.engine;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.spinecut.query.model.Superstep;
import io.spinecut.query.physical.Origin;
import io.spinecut.query.physical.Threshold;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.DocumentList;
import io.spinecut.tree.DocumentSet;
import io.spinecut.tree.Layout;
import io.spinecut.tree.memory.GrowingBytes;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A version's pieces in the order of their chunks, each with its slot and origin as a task's input
 * has them. No query changes these, so they are worked out once and live as long as the layout.
 */
final class Places {
  private static final LoadingCache<Layout, Places> KNOWN =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build(Places::new);

  /** Their inputs are written by one thread, through one buffer. */
  private static final int CHUNKS_A_BLOCK = 2_048;

  private final int[] firstOfChunk;
  private final int[] pieces;
  private final long[] depths;
  private final long[] starts;
  private final long[] skipped;
  private final long greatestDepth;
  private final int[] offsets;
  private final byte[] encoded;
  private final List<Superstep.Task> plainTasks;
  private final int[] plainChunks;

  /** Writes what a pass knows about a piece. */
  @FunctionalInterface
  interface Known {
    void write(int piece, DataOutput out) throws IOException;
  }

  private Places(Layout layout) {
    int size = layout.skeleton().size();
    firstOfChunk = new int[layout.chunkCount() + 1];
    for (int piece = 0; piece < size; piece++) {
      firstOfChunk[layout.chunkOf(piece) + 1]++;
    }
    for (int chunk = 0; chunk < layout.chunkCount(); chunk++) {
      firstOfChunk[chunk + 1] += firstOfChunk[chunk];
    }
    pieces = new int[size];
    int[] next = Arrays.copyOf(firstOfChunk, layout.chunkCount());
    for (int piece = 0; piece < size; piece++) {
      pieces[next[layout.chunkOf(piece)]++] = piece;
    }
    Origin[] origins = origins(layout);
    depths = Arrays.stream(origins).mapToLong(Origin::depth).toArray();
    starts = Arrays.stream(origins).mapToLong(Origin::start).toArray();
    skipped = Arrays.stream(origins).mapToLong(Origin::skipped).toArray();
    greatestDepth = Arrays.stream(depths).max().orElse(0);
    offsets = new int[size + 1];
    encoded =
        Wire.encode(out -> {
          for (int place = 0; place < size; place++) {
            Wire.writeLong(out, layout.slotOf(pieces[place]));
            Wire.writeLong(out, layout.crown().lineageOf(pieces[place]));
            Messages.writeOrigin(origins[pieces[place]], out);
            offsets[place + 1] = out.size();
          }
        });
    plainTasks = new Superstep.Recurring(tasks(_ -> true, (_, _) -> {}));
    plainChunks = plainTasks.stream().mapToInt(Superstep.Task::chunk).toArray();
  }

  private static Origin[] origins(Layout layout) {
    List<Layout> members = layout instanceof DocumentSet set ? set.members() : List.of(layout);
    return IntStream.range(0, members.size())
        .mapToObj(at ->
            Solver.origins(
                members.get(at).skeleton(), new Origin(DocumentList.firstPosition(at), 0, 0)))
        .flatMap(Arrays::stream)
        .toArray(Origin[]::new);
  }

  static Places of(Layout layout) {
    return KNOWN.get(layout);
  }

  private int chunks() {
    return firstOfChunk.length - 1;
  }

  /** A chunk's places run from its first up to the next chunk's first. */
  int first(int chunk) {
    return firstOfChunk[chunk];
  }

  int piece(int place) {
    return pieces[place];
  }

  /** Of a piece's roots. */
  long depth(int piece) {
    return depths[piece];
  }

  Origin origin(int piece) {
    return new Origin(starts[piece], skipped[piece], depths[piece]);
  }

  long greatestDepth() {
    return greatestDepth;
  }

  /** The tasks of any pass that needs no boundaries, as every first pass does. */
  List<Superstep.Task> plainTasks() {
    return plainTasks;
  }

  /** By task. The plain tasks lie all over the old generation, and are slow to visit. */
  int[] chunksOf(List<Superstep.Task> tasks) {
    return tasks instanceof Superstep.Recurring
        ? plainChunks
        : tasks.stream().mapToInt(Superstep.Task::chunk).toArray();
  }

  /** A task for each chunk that has some of the wanted pieces. */
  List<Superstep.Task> tasks(IntPredicate wanted, Known known) {
    IntStream blocks = IntStream.range(0, Math.ceilDiv(chunks(), CHUNKS_A_BLOCK));
    List<Superstep.Task> tasks = new ArrayList<>();
    (pieces.length < Threshold.PARALLEL_PIECES.get() ? blocks : blocks.parallel())
        .mapToObj(block -> tasks(block * CHUNKS_A_BLOCK, wanted, known))
        .toList()
        .forEach(tasks::addAll);
    return tasks;
  }

  private List<Superstep.Task> tasks(int firstChunk, IntPredicate wanted, Known known) {
    List<Superstep.Task> tasks = new ArrayList<>();
    GrowingBytes input = new GrowingBytes();
    DataOutput out = new DataOutputStream(input);
    int end = Math.min(firstChunk + CHUNKS_A_BLOCK, chunks());
    try {
      for (int chunk = firstChunk; chunk < end; chunk++) {
        int count = count(chunk, wanted);
        if (count == 0) {
          continue;
        }
        input.reset();
        Wire.writeLong(out, count);
        for (int place = first(chunk); place < first(chunk + 1); place++) {
          if (wanted.test(pieces[place])) {
            input.write(encoded, offsets[place], offsets[place + 1] - offsets[place]);
            known.write(pieces[place], out);
          }
        }
        tasks.add(new Superstep.Task(chunk, input.toByteArray()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return tasks;
  }

  private int count(int chunk, IntPredicate wanted) {
    int count = 0;
    for (int place = first(chunk); place < first(chunk + 1); place++) {
      count += wanted.test(pieces[place]) ? 1 : 0;
    }
    return count;
  }
}
