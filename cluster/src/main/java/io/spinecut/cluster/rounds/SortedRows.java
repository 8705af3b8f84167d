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
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Brings the sorted runs that a query has left to the tasks that each read one range of keys. */
public final class SortedRows {
  private SortedRows() {}

  /** Ranges of about so many bytes. If the runs are many, each worker first merges its own. */
  public static List<KeyRange> ranges(List<Run> runs, long bytes, Crew crew, Shelf shelf) {
    return KeyRange.of(runs, bytes, shelf::homeOf, merges -> merge(merges, crew, shelf));
  }

  private static List<Run> merge(List<Merge> merges, Crew crew, Shelf shelf) {
    List<Long> disks = merges.stream().map(it -> shelf.homeOf(it.runs().getFirst())).toList();
    // Runs from everywhere would give the workers uneven shares.
    boolean areInPlace =
        IntStream.range(0, merges.size())
            .allMatch(at -> shelf.homeOf(merges.get(at).runs().getLast()) == disks.get(at));
    IntFunction<Task.Builder> tasks = at -> taskOf(merges.get(at), shelf);
    List<Report> reports =
        areInPlace
            ? crew.runNear("merging", disks, tasks)
            : crew.run("merging", merges.size(), tasks);
    return reports.stream()
        .map(it -> Wire.decode(it.getDeliveries(0).getRun().toByteArray(), Run::read))
        .toList();
  }

  private static Task.Builder taskOf(Merge merge, Shelf shelf) {
    return Task.newBuilder()
        .setMerge(true)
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
