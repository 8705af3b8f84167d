package io.spinecut.cluster.rounds;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.rounds.proto.Delivery;
import io.spinecut.cluster.rounds.proto.Outlet;
import io.spinecut.query.wire.Wire;
import io.spinecut.results.rows.Buffer;
import io.spinecut.results.store.Block;
import io.spinecut.results.store.Blocks;
import io.spinecut.results.store.Run;
import io.spinecut.results.store.Shelf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Writes one task's records for a {@link Spool}. A record is its fields, and then a partition. */
public final class Scatter {
  private static final int BLOCK_BYTES = 240 << 10;
  private static final int LONGEST_NUMBER = 10;

  private final Outlet outlet;
  private final int span;
  private final Buffer fields = new Buffer(64);
  private final Buffer[] buckets;
  private final int[] counts;
  private final List<Block> blocks = new ArrayList<>();
  private final Delivery.Builder delivery = Delivery.newBuilder();

  public Scatter(Outlet outlet) {
    this.outlet = outlet;
    span = outlet.getSpan();
    buckets = new Buffer[Math.ceilDiv(outlet.getPartitions(), span)];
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
    put(fields, value);
    return this;
  }

  public Scatter text(byte[] bytes, int start, int end) {
    put(fields, end - start);
    fields.put(bytes, start, end);
    return this;
  }

  private static void put(Buffer out, long value) {
    int at = out.extend(LONGEST_NUMBER);
    byte[] bytes = out.bytes();
    long rest = value;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      bytes[at++] = (byte) (rest | 128);
    }
    bytes[at] = (byte) rest;
    out.truncate(at + 1);
  }

  /** Ends the record. */
  public void sendTo(int partition) {
    send(partition, fields.bytes(), 0, fields.size());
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
      buckets[bucket] = new Buffer(4 << 10);
    }
    Buffer out = buckets[bucket];
    if (span > 1) {
      put(out, partition);
      put(out, end - start);
    }
    out.put(bytes, start, end);
    counts[bucket]++;
    if (out.size() >= BLOCK_BYTES) {
      pack(bucket);
    }
  }

  private void pack(int bucket) {
    blocks.add(Blocks.pack(buckets[bucket], counts[bucket]));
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
