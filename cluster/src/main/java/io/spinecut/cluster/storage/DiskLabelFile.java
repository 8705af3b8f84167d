package io.spinecut.cluster.storage;

import io.spinecut.cluster.storage.proto.DiskLabel;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.random.RandomGenerator;

/** The file with the id by which the catalog knows a worker's disk. */
final class DiskLabelFile {
  private static final String NAME = "disk-id";
  private static final String PROBE = "partial-probe";
  private static final int PROBE_BYTES = 64 << 10;
  private static final long NO_ID = 0;

  private final Disk disk;
  private final long id;

  private DiskLabelFile(Disk disk, long id) {
    this.disk = disk;
    this.id = id;
  }

  /** A disk without a readable label gets a new id, so that the catalog counts nothing on it. */
  static DiskLabelFile open(Disk disk, RandomGenerator random) throws IOException {
    long found = read(disk);
    var label =
        new DiskLabelFile(disk, found != NO_ID ? found : random.nextLong(1, Long.MAX_VALUE));
    if (found == NO_ID) {
      label.write();
    }
    disk.syncFolder("");
    return label;
  }

  long id() {
    return id;
  }

  /** False once the disk has been emptied under a running worker. */
  boolean exists() {
    try {
      return disk.length(NAME) > 0;
    } catch (IOException e) {
      return false;
    }
  }

  /** Throws if the label is there, but can't be read. A failed disk may still list its files. */
  void requireReadable() throws IOException {
    var _ = read(disk);
  }

  /**
   * A damaged label would cost every copy on the disk at the next start. A missing one stays so.
   */
  void mend() throws IOException {
    if (exists() && !isIntact()) {
      write();
      disk.syncFolder("");
    }
  }

  private boolean isIntact() {
    try {
      return read(disk) != NO_ID;
    } catch (IOException e) {
      return false;
    }
  }

  /** Whether this is still the labelled disk, and it takes a test write of at least this size. */
  boolean probe(long bytes) {
    try {
      try (Disk.Output out = disk.create(PROBE)) {
        byte[] block = new byte[PROBE_BYTES];
        for (long written = 0; written < Math.max(1, bytes); written += block.length) {
          out.write(block);
        }
        out.sync();
      } finally {
        disk.delete(PROBE);
      }
      return exists();
    } catch (IOException e) {
      return false;
    }
  }

  private static long read(Disk disk) throws IOException {
    try (InputStream in = disk.read(NAME, 0)) {
      return Envelope.unwrap(in.readAllBytes(), DiskLabel.parser()).getId();
    } catch (NoSuchFileException | SpinecutException unreadable) {
      return NO_ID;
    }
  }

  private void write() throws IOException {
    disk.replace(NAME, Envelope.wrap(DiskLabel.newBuilder().setId(id).build()));
  }
}
