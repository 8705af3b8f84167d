package io.spinecut.formats;

import io.spinecut.tree.TileLimits;
import org.jspecify.annotations.Nullable;

/**
 * How {@link LocalIngest} reads a source.
 *
 * @param dtd the content of an external DTD
 * @param chunkBytes source bytes per chunk, from 1 up; each cut moves to the next legal place
 * @param threads the most slices worked on at once; with 1 the caller's thread does everything
 */
public record IngestOptions(
    Format format, byte @Nullable [] dtd, int chunkBytes, TileLimits tiles, int threads) {
  public static final int DEFAULT_CHUNK_BYTES = 8 << 20;

  public static IngestOptions of(Format format) {
    int cores = Runtime.getRuntime().availableProcessors();
    return new IngestOptions(format, null, DEFAULT_CHUNK_BYTES, TileLimits.DEFAULT, cores);
  }

  public IngestOptions withDtd(byte @Nullable [] content) {
    return new IngestOptions(format, content, chunkBytes, tiles, threads);
  }

  public IngestOptions withChunkBytes(long bytes) {
    return new IngestOptions(
        format, dtd, Math.clamp(bytes, 1, Splitter.MAX_SLICE_BYTES), tiles, threads);
  }

  public IngestOptions withTileRows(int rows) {
    return withTiles(new TileLimits(rows, tiles.fragmentBytes(), tiles.alphabets()));
  }

  public IngestOptions withTiles(TileLimits limits) {
    return new IngestOptions(format, dtd, chunkBytes, limits, threads);
  }

  public IngestOptions withThreads(int count) {
    return new IngestOptions(format, dtd, chunkBytes, tiles, count);
  }
}
