package io.spinecut.results.store;

import io.spinecut.results.rows.Buffer;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What a {@link Sieve} leaves of some rows: how many lie before and within its range, the first of
 * the others, and a sample of the keys within. It doesn't depend on the order in which they come.
 */
final class Excerpt {
  /** The rows that are kept take this much, and so may the sample. */
  static final int BYTES = 1 << 20;

  private static final long OVERHEAD_BYTES = 48;
  private static final int MOST_SAMPLES = 1_024;

  @SuppressWarnings("ArrayRecordComponent") // It is compared by SAMPLING.
  private record Sample(int hash, byte[] key) {}

  private static final Comparator<Sample> SAMPLING =
      Comparator.comparingInt(Sample::hash).thenComparing(Sample::key, Arrays::compareUnsigned);

  private final Sieve sieve;

  /** The cells of the rows with each key. */
  private final NavigableMap<byte[], List<byte[]>> kept = new TreeMap<>(Arrays::compareUnsigned);

  private final NavigableSet<Sample> samples = new TreeSet<>(SAMPLING);
  private long keptBytes;
  private long sampleBytes;
  long rows;
  long before;
  long within;

  Excerpt(Sieve sieve) {
    this.sieve = sieve;
  }

  void add(Buffer key, Buffer cells) {
    rows++;
    if (compare(key, sieve.low) < 0) {
      before++;
      return;
    }
    if (keptBytes < BYTES || compare(key, kept.lastKey()) <= 0) {
      keep(key.toArray(), cells.toArray());
    }
    if (sieve.high.length == 0 || compare(key, sieve.high) < 0) {
      within++;
      int hash = hash(key.bytes(), key.size());
      if (samples.size() < MOST_SAMPLES && sampleBytes < BYTES || hash <= samples.last().hash) {
        sample(new Sample(hash, key.toArray()));
      }
    }
  }

  private static int compare(Buffer key, byte[] other) {
    return Arrays.compareUnsigned(key.bytes(), 0, key.size(), other, 0, other.length);
  }

  private static int hash(byte[] key, int length) {
    return Bytes.checksum(key, 0, length) * 0x9e3779b9;
  }

  /** Rows with one key stay or go together. */
  private void keep(byte[] key, byte[] cells) {
    Heap.expect(bytes(key, cells));
    kept.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(cells);
    keptBytes += bytes(key, cells);
    for (long last; keptBytes - (last = bytesOfLastKey()) >= BYTES; keptBytes -= last) {
      kept.pollLastEntry();
    }
  }

  private long bytesOfLastKey() {
    var last = kept.lastEntry();
    return last.getValue().stream().mapToLong(cells -> bytes(last.getKey(), cells)).sum();
  }

  private static long bytes(byte[] key, byte[] cells) {
    return OVERHEAD_BYTES + key.length + cells.length;
  }

  private void sample(Sample sample) {
    sampleBytes += samples.add(sample) ? sample.key.length : 0;
    while (samples.size() > MOST_SAMPLES || sampleBytes - samples.last().key.length >= BYTES) {
      sampleBytes -= samples.removeLast().key.length;
    }
  }

  void add(Excerpt other) {
    rows += other.rows;
    before += other.before;
    within += other.within;
    other.kept.forEach((key, ties) -> ties.forEach(cells -> keep(key, cells)));
    other.samples.forEach(this::sample);
  }

  /** The cells of the rows that follow those {@link #before}, in order. */
  List<byte[]> first() {
    return kept.values().stream()
        .flatMap(ties -> ties.stream().sorted(Arrays::compareUnsigned))
        .toList();
  }

  /** The least key after those of the {@link #first} rows. */
  byte[] nextKey() {
    return Arrays.copyOf(kept.lastKey(), kept.lastKey().length + 1);
  }

  List<byte[]> sampleInOrder() {
    return samples.stream().map(Sample::key).sorted(Arrays::compareUnsigned).toList();
  }

  void write(DataOutput out) throws IOException {
    out.writeLong(rows);
    out.writeLong(before);
    out.writeLong(within);
    out.writeInt(kept.values().stream().mapToInt(List::size).sum());
    for (var ties : kept.entrySet()) {
      for (byte[] cells : ties.getValue()) {
        Block.writeBytes(out, ties.getKey());
        Block.writeBytes(out, cells);
      }
    }
    out.writeInt(samples.size());
    for (Sample sample : samples) {
      Block.writeBytes(out, sample.key);
    }
  }

  /** Adds an excerpt that was written. */
  void absorb(DataInput in) throws IOException {
    rows += in.readLong();
    before += in.readLong();
    within += in.readLong();
    for (int left = in.readInt(); left > 0; left--) {
      keep(Block.readBytes(in), Block.readBytes(in));
    }
    for (int left = in.readInt(); left > 0; left--) {
      byte[] key = Block.readBytes(in);
      sample(new Sample(hash(key, key.length), key));
    }
  }
}
