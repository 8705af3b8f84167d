package io.spinecut.bench.tree;

import io.spinecut.tree.Chunk;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Tile;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.format.v3.ChunkFile;
import io.spinecut.tree.spine.SpinePlan;
import io.spinecut.tree.write.Draft;
import io.spinecut.tree.write.TokenSink;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Counts {@code w > 500} over integers within ±1000 stored as bit planes, as whole 16-bit words and
 * as 11 bits side by side. Each is copied out and checked a tile at a time, as stored columns are.
 */
final class CodecComparison {
  private static final int TILE = 24 * 1024;
  private static final int BIAS = 1000;
  private static final int THRESHOLD = 500;
  private static final int BITS = 11;

  private final short[] values;
  private final byte[] buffer = new byte[2 * TILE + 64];
  private final long[] mask = new long[Tile.MAX_ROWS / 64 + 2];
  private final List<String> lines = new ArrayList<>();

  private CodecComparison(int count) {
    values = new short[Math.max(1, count / TILE) * TILE];
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < values.length; i++) {
      values[i] = (short) random.nextInt(2 * BIAS + 1);
    }
  }

  static List<String> run(int count) {
    CodecComparison comparison = new CodecComparison(count);
    comparison.planes();
    comparison.words(true);
    comparison.words(false);
    comparison.packed();
    return comparison.lines;
  }

  private void report(String codec, LongSupplier count) {
    long expected = 0;
    for (short value : values) {
      expected += value > BIAS + THRESHOLD ? 1 : 0;
    }
    if (count.getAsLong() != expected) {
      throw new IllegalStateException(codec + " counted wrongly");
    }
    lines.add(
        String.format(
            Locale.ROOT,
            "%-36s %5.1f billion values/s",
            codec,
            values.length / (double) Stopwatch.nanos(count)));
  }

  private void planes() {
    ByteArrayOutputStream draft = new ByteArrayOutputStream();
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    byte[] name = {'w'};
    try (TokenSink sink = new TokenSink(draft, TileLimits.DEFAULT)) {
      for (short value : values) {
        byte[] text = Integer.toString(value - BIAS).getBytes(StandardCharsets.US_ASCII);
        sink.openElement(name, 0, 1, JsonType.NONE);
        sink.attribute(name, 0, 1, text, 0, text.length);
        sink.closeNode();
      }
      SpinePlan plan = SpinePlan.of(List.of(sink.finish()));
      Draft.of(MemorySegment.ofArray(draft.toByteArray())).seal(plan.chunk(0), List.of(), file);
    }
    List<Chunk> chunks = List.of(ChunkFile.open(MemorySegment.ofArray(file.toByteArray())));
    report(
        "11 bit planes",
        () ->
            ChunksCommand.sum(
                chunks,
                tile -> {
                  ValueColumn column = Objects.requireNonNull(tile.attribute("w"));
                  column.limbs().getFirst().between(THRESHOLD + 1, Long.MAX_VALUE, mask);
                  return Bits.count(mask, tile.rows());
                }));
  }

  private void words(boolean checked) {
    MemorySegment stored = MemorySegment.ofArray(values);
    int[] checksums = checksums(stored, 2 * TILE);
    report(
        checked ? "16-bit words" : "16-bit words, in place and unchecked",
        () -> {
          long count = 0;
          for (int tile = 0; tile < checksums.length; tile++) {
            if (checked) {
              check(load(stored, tile, 2 * TILE), checksums[tile]);
            }
            count += checked ? countInBuffer() : countInPlace(tile * TILE);
          }
          return count;
        });
  }

  private int countInBuffer() {
    int count = 0;
    for (int at = 0; at < 2 * TILE; at += ByteVector.SPECIES_PREFERRED.length()) {
      count +=
          above(
              ByteVector.fromArray(ByteVector.SPECIES_PREFERRED, buffer, at).reinterpretAsShorts());
    }
    return count;
  }

  private int countInPlace(int start) {
    int count = 0;
    for (int at = start; at < start + TILE; at += ShortVector.SPECIES_PREFERRED.length()) {
      count += above(ShortVector.fromArray(ShortVector.SPECIES_PREFERRED, values, at));
    }
    return count;
  }

  private static int above(ShortVector vector) {
    return vector.compare(VectorOperators.GT, (short) (BIAS + THRESHOLD)).trueCount();
  }

  private void packed() {
    int tileBytes = TILE * BITS / 8;
    MemorySegment stored = MemorySegment.ofArray(new byte[values.length / TILE * tileBytes + 4]);
    for (int i = 0; i < values.length; i++) {
      long bit = (long) i * BITS;
      int word = stored.get(ValueLayout.JAVA_INT_UNALIGNED, bit >>> 3);
      stored.set(ValueLayout.JAVA_INT_UNALIGNED, bit >>> 3, word | values[i] << (bit & 7));
    }
    int[] checksums = checksums(stored, tileBytes);
    report(
        "11 bits side by side, scalar",
        () -> {
          long count = 0;
          for (int tile = 0; tile < checksums.length; tile++) {
            check(load(stored, tile, tileBytes), checksums[tile]);
            count += countPacked();
          }
          return count;
        });
  }

  private int countPacked() {
    MemorySegment tile = MemorySegment.ofArray(buffer);
    int count = 0;
    for (int bit = 0; bit < TILE * BITS; bit += 4 * BITS) {
      long four = tile.get(ValueLayout.JAVA_LONG_UNALIGNED, bit >>> 3) >>> (bit & 7);
      for (int i = 0; i < 4; i++) {
        count += (BIAS + THRESHOLD - ((int) (four >>> (i * BITS)) & ((1 << BITS) - 1))) >>> 31;
      }
    }
    return count;
  }

  private int[] checksums(MemorySegment stored, int tileBytes) {
    int[] checksums = new int[values.length / TILE];
    for (int tile = 0; tile < checksums.length; tile++) {
      checksums[tile] = load(stored, tile, tileBytes);
    }
    return checksums;
  }

  /** Copies a tile to the buffer, and returns its checksum. */
  private int load(MemorySegment stored, int tile, int tileBytes) {
    MemorySegment.copy(
        stored, ValueLayout.JAVA_BYTE, (long) tile * tileBytes, buffer, 0, tileBytes);
    CRC32C crc = new CRC32C();
    crc.update(buffer, 0, tileBytes);
    return (int) crc.getValue();
  }

  private static void check(int actual, int expected) {
    if (actual != expected) {
      throw new IllegalStateException("a tile's checksum doesn't match");
    }
  }
}
