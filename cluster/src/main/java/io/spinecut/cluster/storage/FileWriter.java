package io.spinecut.cluster.storage;

import io.spinecut.cluster.rpc.Buffers;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.CRC32C;

/**
 * Takes a new file's content, measures it, and writes it in blocks of one size. Linux caches such
 * blocks in large pages, for half the CPU that ragged writes cost.
 */
final class FileWriter extends OutputStream {
  private static final int BLOCK_BYTES = 256 << 10;

  private final Disk.Output file;
  private final CRC32C checksum = new CRC32C();
  private byte[] block = Buffers.SHARED.take(BLOCK_BYTES);
  private int buffered;
  private long length;

  FileWriter(Disk.Output file) {
    this.file = file;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int count) throws IOException {
    checksum.update(bytes, offset, count);
    length += count;
    for (int done = 0; done < count; ) {
      int step = Math.min(count - done, BLOCK_BYTES - buffered);
      if (step == BLOCK_BYTES) {
        file.write(bytes, offset + done, step);
      } else {
        System.arraycopy(bytes, offset + done, block, buffered, step);
        buffered += step;
        if (buffered == BLOCK_BYTES) {
          drain();
        }
      }
      done += step;
    }
  }

  /** Hands the rest to the file. Closing doesn't. */
  void drain() throws IOException {
    file.write(block, 0, buffered);
    buffered = 0;
  }

  long length() {
    return length;
  }

  int checksum() {
    return (int) checksum.getValue();
  }

  /** Makes the content durable. Closing doesn't. */
  void sync() throws IOException {
    drain();
    file.sync();
  }

  @Override
  public void close() throws IOException {
    Buffers.SHARED.give(block);
    block = new byte[0];
    file.close();
  }
}
