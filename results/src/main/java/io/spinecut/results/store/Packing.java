package io.spinecut.results.store;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/** How hard Zstandard tries on a block. Any block is unpacked in the same way. */
enum Packing {
  /** The fastest level that codes entropy, which is what shrinks digits. */
  TIGHT(1),
  /** Only long repeats, for rows that are read once, on the machine that wrote them. */
  QUICK(-20);

  /** A new context takes as long as a small block does. */
  private static final int KEPT_CONTEXTS = 4;

  private static final Queue<ZstdCompressCtx> PACKERS = new ArrayBlockingQueue<>(KEPT_CONTEXTS);
  private static final Queue<ZstdDecompressCtx> UNPACKERS = new ArrayBlockingQueue<>(KEPT_CONTEXTS);

  private final int level;

  Packing(int level) {
    this.level = level;
  }

  /** Returns how much of the room it has filled. */
  int pack(byte[] bytes, int start, int size, byte[] room) {
    ZstdCompressCtx context =
        PACKERS.poll() instanceof ZstdCompressCtx kept ? kept : new ZstdCompressCtx();
    try {
      return context.setLevel(level).compressByteArray(room, 0, room.length, bytes, start, size);
    } finally {
      if (!PACKERS.offer(context)) {
        context.close();
      }
    }
  }

  static void unpack(byte[] packed, int start, int length, byte[] into) {
    ZstdDecompressCtx context =
        UNPACKERS.poll() instanceof ZstdDecompressCtx kept ? kept : new ZstdDecompressCtx();
    try {
      var _ = context.decompressByteArray(into, 0, into.length, packed, start, length);
    } finally {
      if (!UNPACKERS.offer(context)) {
        context.close();
      }
    }
  }
}
