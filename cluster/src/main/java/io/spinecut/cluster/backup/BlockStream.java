package io.spinecut.cluster.backup;

import io.spinecut.formats.source.BulkInputStream;
import java.nio.ByteBuffer;

/** Reads on in a repository's file, whose first block has been read. A short block is the last. */
final class BlockStream extends BulkInputStream {
  private final Repository repository;
  private final String path;
  private ByteBuffer block;
  private long offset;

  BlockStream(Repository repository, String path, byte[] first) {
    this.repository = repository;
    this.path = path;
    block = ByteBuffer.wrap(first);
  }

  @Override
  public int read(byte[] into, int at, int length) {
    if (!block.hasRemaining() && block.limit() == Job.BLOCK_BYTES) {
      offset += Job.BLOCK_BYTES;
      block =
          ByteBuffer.wrap(
              repository
                  .read(path, offset, Job.BLOCK_BYTES)
                  .orElseThrow(() -> Damage.missing(repository.show(path))));
    }
    if (!block.hasRemaining()) {
      return -1;
    }
    int count = Math.min(length, block.remaining());
    block.get(into, at, count);
    return count;
  }
}
