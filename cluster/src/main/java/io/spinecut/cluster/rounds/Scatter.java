package io.spinecut.cluster.rounds;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.rounds.proto.Delivery;
import io.spinecut.cluster.rounds.proto.Outlet;
import io.spinecut.query.wire.Wire;
import io.spinecut.results.store.Block;
import io.spinecut.results.store.Blocks;
import io.spinecut.results.store.Run;
import io.spinecut.results.store.Shelf;
import io.spinecut.tree.bits.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Writes one task's records for a {@link Spool}. A record is its fields, and then a partition. */
public final class Scatter {
  private static final int BLOCK_BYTES = 240 << 10;

  private final Outlet outlet;
  private final int span;
  private final ByteWriter fields = new ByteWriter();
  private final ByteWriter[] buckets;
  private final int[] counts;
  private final List<Block> blocks = new ArrayList<>();
  private final Delivery.Builder delivery = Delivery.newBuilder();

  public Scatter(Outlet outlet) {
    this.outlet = outlet;
    span = outlet.getSpan();
    buckets = new ByteWriter[Math.ceilDiv(outlet.getPartitions(), span)];
    counts = new int[buckets.length];
  }

  public int partitions() {
    return outlet.getPartitions();
  }

  /** It is the same for all who write to the spool, and no document can know it. */
  public long seed() {
    return outlet.getSeed();
  }

  /** The partition of a hash whose high bits are good. */
  public int partitionOf(long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, partitions());
  }

  public Scatter number(long value) {
    fields.writeVarint(value);
    return this;
  }

  public Scatter text(byte[] bytes, int start, int end) {
    fields.writeVarint(end - start);
    fields.write(bytes, start, end);
    return this;
  }

  /** Ends the record. */
  public void sendTo(int partition) {
    send(partition, fields.array(), 0, fields.size());
    fields.clear();
  }

  /** Sends on the records of a bucket that several partitions share. */
  public void forward(Inlet bucket) {
    for (RecordReader in = bucket.records(); in.hasNext(); ) {
      send(in.smallNumber(), in.bytes(), in.text(), in.end());
    }
  }

  private void send(int partition, byte[] bytes, int start, int end) {
    int bucket = partition / span;
    if (buckets[bucket] == null) {
      buckets[bucket] = new ByteWriter();
    }
    ByteWriter out = buckets[bucket];
    if (span > 1) {
      out.writeVarint(partition);
      out.writeVarint(end - start);
    }
    out.write(bytes, start, end);
    counts[bucket]++;
    if (out.size() >= BLOCK_BYTES) {
      pack(bucket);
    }
  }

  private void pack(int bucket) {
    blocks.add(Blocks.pack(buckets[bucket].array(), buckets[bucket].size(), counts[bucket]));
    delivery.addBuckets(bucket);
    buckets[bucket].clear();
    counts[bucket] = 0;
  }

  /** Does the rest of the computing. */
  public void finish() {
    for (int bucket = 0; bucket < buckets.length; bucket++) {
      if (counts[bucket] > 0) {
        pack(bucket);
      }
    }
    Arrays.fill(buckets, null);
  }

  /** Stores the records, once it is finished. */
  public Delivery deliver(Shelf.Opener shelves) {
    Run run = Blocks.store(blocks, shelves.open(outlet.getShelf().toByteArray()));
    return delivery.setRun(ByteString.copyFrom(Wire.encode(run::write))).build();
  }
}
