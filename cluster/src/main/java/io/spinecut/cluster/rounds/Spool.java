package io.spinecut.cluster.rounds;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.results.StoredResults;
import io.spinecut.cluster.rounds.proto.Delivery;
import io.spinecut.cluster.rounds.proto.Input;
import io.spinecut.cluster.rounds.proto.Outlet;
import io.spinecut.cluster.rounds.proto.Report;
import io.spinecut.cluster.rounds.proto.Task;
import io.spinecut.query.wire.Wire;
import io.spinecut.results.store.Block;
import io.spinecut.results.store.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * The driver's index of the records that one round leaves for a later one. A partition's records
 * are in the order of the tasks that wrote them.
 *
 * <p>A task writes to a few buckets only, or blocks would be tiny and their number quadratic. Where
 * partitions are more, neighbours share a bucket, and further rounds split it, as in a radix sort.
 */
public final class Spool implements AutoCloseable {
  /**
   * @param fanOut the most buckets that a task writes to
   * @param taskBytes about what one task reads
   */
  public record Limits(int fanOut, int taskBytes) {}

  /** A block counts as no smaller, since each takes a call. */
  private static final int LEAST_BLOCK_BYTES = 4 << 10;

  private final Crew crew;
  private final Limits limits;
  private final int partitions;
  private final long seed;
  private StoredResults.Temporary files;
  private NavigableMap<Integer, List<Block>> buckets = new TreeMap<>();
  private int span = 1;

  public Spool(Crew crew, Limits limits, int partitions, long seed) {
    this.crew = crew;
    this.partitions = partitions;
    this.seed = seed;
    this.limits = new Limits(evenFanOut(partitions, limits.fanOut), limits.taskBytes);
    while (Math.ceilDiv(partitions, span) > this.limits.fanOut) {
      span *= this.limits.fanOut;
    }
    files = crew.newShelf();
  }

  /** The least that takes no more rounds than the most would. */
  private static int evenFanOut(int partitions, int most) {
    int rounds = 1;
    while (Math.pow(most, rounds) < partitions) {
      rounds++;
    }
    int fanOut = (int) Math.pow(partitions, 1.0 / rounds);
    return Math.pow(fanOut, rounds) < partitions ? fanOut + 1 : fanOut;
  }

  public int partitions() {
    return partitions;
  }

  public long seed() {
    return seed;
  }

  public long records() {
    return buckets.values().stream().flatMap(List::stream).mapToLong(Block::rows).sum();
  }

  public Outlet outlet() {
    return Outlet.newBuilder()
        .setShelf(ByteString.copyFrom(files.shelf().ownAddress()))
        .setPartitions(partitions)
        .setSpan(span)
        .setSeed(seed)
        .build();
  }

  /** Takes what the tasks of one round wrote to their outlet with this index. */
  public void take(List<Report> reports, int outlet) {
    for (Report report : reports) {
      Delivery delivery = report.getDeliveries(outlet);
      List<Block> blocks = Wire.decode(delivery.getRun().toByteArray(), Run::read).blocks();
      for (int at = 0; at < blocks.size(); at++) {
        buckets
            .computeIfAbsent(delivery.getBuckets(at), _ -> new ArrayList<>())
            .add(blocks.get(at));
      }
    }
  }

  /** Splits buckets until each is a partition. Only then can it be read. */
  public void settle(String stage) {
    while (span > 1) {
      List<List<Block>> inputs = buckets.values().stream().flatMap(it -> cut(it).stream()).toList();
      try (StoredResults.Temporary coarse = files) {
        files = crew.newShelf();
        buckets = new TreeMap<>();
        span /= limits.fanOut;
        IntFunction<Task.Builder> forward =
            at ->
                Task.newBuilder()
                    .setForward(true)
                    .addInputs(Inlet.describe(inputs.get(at), coarse.shelf()))
                    .addOutlets(outlet());
        take(crew.run(stage, inputs.size(), forward), 0);
      }
    }
  }

  private List<List<Block>> cut(List<Block> bucket) {
    return Inlet.cut(
        bucket,
        limits.taskBytes,
        Long.MAX_VALUE,
        block -> Math.max(LEAST_BLOCK_BYTES, block.size()));
  }

  public Input input(int partition) {
    if (span > 1) {
      throw new IllegalStateException("the spool isn't settled");
    }
    return Inlet.describe(buckets.getOrDefault(partition, List.of()), files.shelf());
  }

  /** Frees its files. It may be called again. */
  @Override
  public void close() {
    buckets.clear();
    files.close();
    files = new StoredResults.Temporary(files.shelf(), () -> {});
  }
}
