package io.spinecut.query.rows;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.memory.Heap;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * {@linkplain RowBytes Rows} as they cross the network, where a byte costs about three times as
 * much as to compress and restore it. Rows shrink to about two fifths.
 *
 * <pre>
 * for each block of whole rows:
 *   int    their length
 *   int    the length of what follows, which is the same if they are as they were
 *   byte[] a zstd frame
 * </pre>
 */
public final class SentRows {
  private static final int HEAD = 2 * Integer.BYTES;
  private static final int BLOCK_BYTES = 96 << 10;
  private static final int LEAST_COMPRESSED = 4 << 10;

  // Most of the gain is in the bytes' codes and in long prefixes, so it hardly looks for matches.
  private static final int SHORTEST_MATCH = 7;
  private static final int HASH_BITS = 10;

  private final boolean withBuckets;
  private final List<MemorySegment> blocks = new ArrayList<>();
  private @Nullable ZstdCompressCtx compressor;
  private byte[] waiting = {};
  private byte[] frame = {};
  private int used;

  private SentRows(boolean withBuckets) {
    this.withBuckets = withBuckets;
  }

  /**
   * What to send for the rows that a source hands over. Buckets are random, so it saves two bytes a
   * row if the reader needs none.
   */
  public static byte[] of(boolean withBuckets, Consumer<RowBytes.Receiver> source) {
    SentRows sent = new SentRows(withBuckets);
    try {
      source.accept(sent::add);
      sent.flush();
      return RowBytes.join(sent.blocks);
    } finally {
      if (sent.compressor != null) {
        sent.compressor.close();
      }
    }
  }

  private void add(byte[] rows, int length) {
    for (int from = 0; from < length; ) {
      int to = RowBytes.endWithin(rows, from, length, BLOCK_BYTES - used);
      if (to > from) {
        keep(rows, from, to - from);
      } else if (used > 0) {
        flush();
      } else {
        // Such a row is most likely a table, for which each of many workers asks.
        to = RowBytes.next(rows, from);
        addBlock(to - from, rows, from, to - from);
      }
      from = to;
    }
  }

  private void keep(byte[] rows, int from, int length) {
    if (used + length > waiting.length) {
      Heap.expect(BLOCK_BYTES);
      waiting = Arrays.copyOf(waiting, used == 0 ? length : BLOCK_BYTES);
    }
    System.arraycopy(rows, from, waiting, used, length);
    used += length;
  }

  private void flush() {
    if (used == 0) {
      return;
    }
    if (!withBuckets) {
      RowBytes.clearBuckets(waiting, used);
    }
    int stored = used < LEAST_COMPRESSED ? used : Math.min(used, compress());
    addBlock(used, stored < used ? frame : waiting, 0, stored);
    used = 0;
  }

  private void addBlock(int length, byte[] bytes, int from, int stored) {
    byte[] block = RowBytes.allocate((long) HEAD + stored);
    Bytes.setInt(block, 0, length);
    Bytes.setInt(block, Integer.BYTES, stored);
    System.arraycopy(bytes, from, block, HEAD, stored);
    blocks.add(MemorySegment.ofArray(block));
  }

  private int compress() {
    if (compressor == null) {
      compressor =
          new ZstdCompressCtx().setLevel(1).setMinMatch(SHORTEST_MATCH).setHashLog(HASH_BITS);
    }
    if (frame.length < Zstd.compressBound(used)) {
      frame = RowBytes.allocate(Zstd.compressBound(waiting.length));
    }
    return compressor.compressByteArray(frame, 0, frame.length, waiting, 0, used);
  }

  /** Hands over the rows that were sent, some at a time. */
  public static void read(byte[] sent, RowBytes.Receiver receiver) {
    byte[] rows = {};
    try (var decompressor = new ZstdDecompressCtx()) {
      for (int at = 0; at < sent.length; ) {
        int length = Bytes.getInt(sent, at);
        int stored = Bytes.getInt(sent, at + Integer.BYTES);
        at += HEAD;
        if (length > rows.length) {
          rows = Heap.bytes(Math.max(length, at + stored < sent.length ? BLOCK_BYTES : 0));
        }
        if (stored < length) {
          var _ = decompressor.decompressByteArray(rows, 0, length, sent, at, stored);
        } else {
          System.arraycopy(sent, at, rows, 0, length);
        }
        at += stored;
        receiver.add(rows, length);
      }
    }
  }
}
