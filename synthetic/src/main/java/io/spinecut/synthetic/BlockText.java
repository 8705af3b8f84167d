package io.spinecut.synthetic;

import java.io.InputStream;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;

/** A text in numbered blocks, which {@code writer} writes in any order and on any thread. */
public record BlockText(long blocks, ObjLongConsumer<TextBuffer> writer) {
  private static final int SAMPLED_BLOCKS = 32;

  InputStream open(long offset, int threads) {
    return new BlockStream(blocks, writer, 0, offset, threads);
  }

  /** The size, estimated from a sample of blocks. */
  public long estimatedBytes() {
    long last = blocks - 1;
    long samples = Math.min(last, SAMPLED_BLOCKS);
    long sampled =
        LongStream.range(0, samples)
            .parallel()
            .map(i -> length((2 * i + 1) * last / (2 * samples)))
            .sum();
    return length(last) + Math.round((double) sampled * last / Math.max(1, samples));
  }

  /** Writes every block once, on all cores, to learn where each starts. */
  public SeekableText measured() {
    return startingAt(starts());
  }

  /** Where each block starts, and then the size. It takes a pass over the text. */
  public long[] starts() {
    long[] starts = new long[Math.toIntExact(blocks + 1)];
    ThreadLocal<TextBuffer> buffers = ThreadLocal.withInitial(TextBuffer::new);
    Arrays.parallelSetAll(starts, end -> end == 0 ? 0 : length(end - 1L, buffers.get()));
    Arrays.parallelPrefix(starts, Long::sum);
    return starts;
  }

  /** Takes what {@link #starts} gave earlier, and makes no pass. */
  public SeekableText startingAt(long[] starts) {
    return new SeekableText(this, block -> starts[(int) block]);
  }

  long length(long block) {
    return length(block, new TextBuffer());
  }

  private long length(long block, TextBuffer buffer) {
    buffer.clear();
    writer.accept(buffer, block);
    return buffer.length();
  }
}
