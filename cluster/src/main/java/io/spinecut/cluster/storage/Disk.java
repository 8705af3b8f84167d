package io.spinecut.cluster.storage;

import io.spinecut.tree.disk.MappedPages;
import io.spinecut.tree.disk.Pages;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.util.List;

/**
 * A worker's folder. Paths are relative to it and use '/'; the folder itself is "".
 *
 * <p>Nothing survives a power loss until it is synced: a file's bytes by {@link Output#sync}, and
 * the creation, renaming or deletion of an entry by {@link #syncFolder} on the folder that holds
 * it.
 */
public interface Disk {
  /** The names in a folder, sorted. Empty if there is no such folder. */
  List<String> list(String folder) throws IOException;

  /** The length of a file, or -1 if there is none. */
  long length(String file) throws IOException;

  /** Creates a folder if it is missing. Its parent must exist. */
  void createFolder(String folder) throws IOException;

  void syncFolder(String folder) throws IOException;

  /** Creates an empty file, in place of any that has this name. */
  Output create(String file) throws IOException;

  /** Renames a file in one step, replacing the target. */
  void move(String from, String to) throws IOException;

  /** Puts a synced file of the top folder in place in one step. */
  default void replace(String file, byte[] content) throws IOException {
    String partial = "partial-" + file;
    try (Output out = create(partial)) {
      out.write(content);
      out.sync();
    }
    move(partial, file);
  }

  /** Deletes a file or an empty folder, if it exists. */
  void delete(String path) throws IOException;

  InputStream read(String file, long offset) throws IOException;

  /**
   * The same for a reader of about so many bytes that nobody is likely to want again soon. They
   * push nothing out of memory. Only the calling thread may use the stream.
   */
  default InputStream readOnce(String file, long offset, long length) throws IOException {
    return read(file, offset);
  }

  /** Maps a whole file for any thread to read. The bytes outlive the file's deletion. */
  Mapping map(String file) throws IOException;

  long freeBytes() throws IOException;

  /** A file being written. */
  abstract class Output extends OutputStream {
    public abstract void sync() throws IOException;

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public abstract void write(byte[] bytes, int offset, int length) throws IOException;
  }

  /** A mapped file. Reading it after {@code close} throws. */
  record Mapping(MemorySegment bytes, Pages pages, Runnable unmap) implements AutoCloseable {
    public Mapping(MemorySegment bytes, Runnable unmap) {
      this(bytes, MappedPages.of(bytes), unmap);
    }

    @Override
    public void close() {
      unmap.run();
    }
  }
}
