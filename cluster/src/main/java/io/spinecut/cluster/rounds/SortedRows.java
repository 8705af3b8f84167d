package io.spinecut.cluster.rounds;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.rounds.proto.Delivery;
import io.spinecut.cluster.rounds.proto.Input;
import io.spinecut.cluster.rounds.proto.Report;
import io.spinecut.cluster.rounds.proto.Task;
import io.spinecut.query.wire.Wire;
import io.spinecut.results.store.Blocks;
import io.spinecut.results.store.KeyRange;
import io.spinecut.results.store.Merge;
import io.spinecut.results.store.Run;
import io.spinecut.results.store.Shelf;
import java.util.List;

/** Brings the sorted runs that a query has left to the tasks that each read one range of keys. */
public final class SortedRows {
  /** A range wastes about one block of each merged run, so it should read several. */
  private static final int BLOCKS_PER_RUN = 8;

  /** The coordinator has the bounds of every block in memory. */
  private static final int LEAST_BLOCK_BYTES = 16 << 10;

  private static final int MOST_BLOCK_BYTES = 64 << 10;

  private SortedRows() {}

  /** Ranges of about so many bytes. If the runs are many, each worker first merges its own. */
  public static List<KeyRange> ranges(List<Run> runs, long bytes, Crew crew, Shelf shelf) {
    long homes = Math.max(1, runs.stream().mapToLong(shelf::homeOf).distinct().count());
    int blockBytes =
        Math.clamp(bytes / BLOCKS_PER_RUN / homes, LEAST_BLOCK_BYTES, MOST_BLOCK_BYTES);
    return KeyRange.of(
        runs, bytes, shelf::homeOf, merges -> merge(merges, blockBytes, crew, shelf));
  }

  private static List<Run> merge(List<Merge> merges, int blockBytes, Crew crew, Shelf shelf) {
    List<Long> disks = merges.stream().map(it -> shelf.homeOf(it.runs().getFirst())).toList();
    return crew.runNear("merging", disks, at -> taskOf(merges.get(at), blockBytes, shelf)).stream()
        .map(it -> Wire.decode(it.getDeliveries(0).getRun().toByteArray(), Run::read))
        .toList();
  }

  private static Task.Builder taskOf(Merge merge, int blockBytes, Shelf shelf) {
    return Task.newBuilder()
        .setMerge(blockBytes)
        .addInputs(input(Wire.encode(merge::write), merge.bytes(), shelf));
  }

  public static Input describe(KeyRange range, Shelf shelf) {
    return input(Wire.encode(range::write), range.merge().bytes(), shelf);
  }

  private static Input input(byte[] blocks, long bytes, Shelf shelf) {
    return Input.newBuilder()
        .setShelf(ByteString.copyFrom(shelf.ownAddress()))
        .setRun(ByteString.copyFrom(blocks))
        .setBytes(bytes)
        .build();
  }

  public static KeyRange fetchRange(Input input, Shelf.Opener shelves) {
    return Wire.decode(input.getRun().toByteArray(), KeyRange::read)
        .fetchedFrom(shelves.open(input.getShelf().toByteArray()));
  }

  public static Merge fetchMerge(Input input, Shelf.Opener shelves) {
    return Wire.decode(input.getRun().toByteArray(), Merge::read)
        .fetchedFrom(shelves.open(input.getShelf().toByteArray()));
  }

  /** Stores what a merge has made of its input, and reports that. */
  public static Report deliver(Run merged, Input input, Shelf.Opener shelves) {
    Run stored = Blocks.store(merged.blocks(), shelves.open(input.getShelf().toByteArray()));
    return Report.newBuilder()
        .addDeliveries(
            Delivery.newBuilder().setRun(ByteString.copyFrom(Wire.encode(stored::write))))
        .build();
  }
}
