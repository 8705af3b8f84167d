package io.spinecut.cluster.catalog.consensus;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The highest index that a voter has applied, in a file beside its log. It shows that a log was cut
 * exactly between two entries. It isn't synced, so it may be too low, but never too high.
 */
final class AppliedIndex {
  private static final Logger LOG = LoggerFactory.getLogger(AppliedIndex.class);

  private final Path file;
  private @Nullable RandomAccessFile output;
  private volatile long highest = RaftLog.INVALID_LOG_INDEX;

  AppliedIndex(Path file) {
    this.file = file;
  }

  void open() {
    try {
      byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
      long found = ByteBuffer.wrap(Arrays.copyOf(bytes, Long.BYTES)).getLong();
      if (Arrays.equals(bytes, encode(found))) {
        highest = found;
      }
      output = new RandomAccessFile(file.toFile(), "rw");
    } catch (IOException e) {
      LOG.warn("Cannot open {}: {}", file, e.toString());
    }
  }

  long highest() {
    return highest;
  }

  void raise(long index) {
    if (index > highest && output != null) {
      highest = index;
      try {
        output.seek(0);
        output.write(encode(index));
      } catch (IOException e) {
        LOG.debug("cannot write {}", file, e);
      }
    }
  }

  void close() {
    IOUtils.cleanup(LOG, output);
    output = null;
  }

  private static byte[] encode(long index) {
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(index).putLong(~index).array();
  }
}
