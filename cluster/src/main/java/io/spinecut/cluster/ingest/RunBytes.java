package io.spinecut.cluster.ingest;

import io.spinecut.cluster.rpc.Buffers;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/** Gathers a run in recycled arrays. */
final class RunBytes extends OutputStream {
  private static final int FIRST_BYTES = 4 << 10;

  private byte[] bytes = new byte[FIRST_BYTES];
  private int size;

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] source, int offset, int length) {
    if (size + length > bytes.length) {
      byte[] larger = Buffers.SHARED.take(2 * Integer.highestOneBit(size + length - 1));
      System.arraycopy(bytes, 0, larger, 0, size);
      Buffers.SHARED.give(bytes);
      bytes = larger;
    }
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
  }

  /** What was written, in an array that is the caller's to recycle. */
  ByteBuffer finish() {
    return ByteBuffer.wrap(bytes, 0, size);
  }
}
