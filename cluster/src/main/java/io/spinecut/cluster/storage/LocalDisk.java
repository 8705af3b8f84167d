package io.spinecut.cluster.storage;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.spinecut.cluster.io.DurableFiles;
import io.spinecut.tree.disk.Transit;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** A {@link Disk} in a folder of the file system. */
public final class LocalDisk implements Disk {
  /** The JDK stages each write in a direct buffer of the write's size, and keeps that buffer. */
  private static final int WRITE_BYTES = 256 << 10;

  /** A small file counts as so much in transit, which bounds how many are listed. */
  private static final int LEAST_FILE_BYTES = 1 << 20;

  private final Path root;
  private final Transit written = new Transit();

  /** Creates the folder if it is missing, durably. */
  public LocalDisk(Path root) throws IOException {
    this.root = root.toAbsolutePath();
    Files.createDirectories(this.root);
    for (Path above = this.root.getParent(); above != null; above = above.getParent()) {
      if (Files.isWritable(above) && Files.isReadable(above)) {
        DurableFiles.sync(above);
      }
    }
  }

  @Override
  public List<String> list(String folder) throws IOException {
    try (Stream<Path> entries = Files.list(root.resolve(folder))) {
      return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
    } catch (NoSuchFileException missing) {
      return List.of();
    } catch (UncheckedIOException whileReading) {
      throw whileReading.getCause();
    }
  }

  @Override
  public long length(String file) throws IOException {
    try {
      return Files.size(root.resolve(file));
    } catch (NoSuchFileException missing) {
      return -1;
    }
  }

  @Override
  public void createFolder(String folder) throws IOException {
    Path path = root.resolve(folder);
    try {
      Files.createDirectory(path);
    } catch (NoSuchFileException lacksParent) {
      Path parent = Path.of(folder).getParent();
      if (parent == null) {
        throw lacksParent;
      }
      // It was deleted under the worker. The root is never made again, as its disk may be
      // unmounted.
      createFolder(parent.toString());
      syncFolder("");
      createFolder(folder);
    } catch (FileAlreadyExistsException exists) {
      if (!Files.isDirectory(path)) {
        throw exists;
      }
    }
  }

  @Override
  public void syncFolder(String folder) throws IOException {
    DurableFiles.sync(root.resolve(folder));
  }

  @Override
  public Output create(String file) throws IOException {
    try {
      return output(FileChannel.open(root.resolve(file), CREATE_NEW, WRITE));
    } catch (FileAlreadyExistsException stale) {
      // It may have another name, so it must not be emptied.
      delete(file);
      return output(FileChannel.open(root.resolve(file), CREATE_NEW, WRITE));
    }
  }

  private static Output output(FileChannel channel) {
    return new Output() {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int done = 0; done < length; ) {
          int step = Math.min(WRITE_BYTES, length - done);
          done += channel.write(ByteBuffer.wrap(bytes, offset + done, step));
        }
      }

      @Override
      public void sync() throws IOException {
        channel.force(true);
      }

      @Override
      public void close() throws IOException {
        channel.close();
      }
    };
  }

  /** Every new file is synced and then moved into place. */
  @Override
  public void move(String from, String to) throws IOException {
    Path file = Files.move(root.resolve(from), root.resolve(to), StandardCopyOption.ATOMIC_MOVE);
    written.pass(Math.max(LEAST_FILE_BYTES, file.toFile().length()), () -> Transit.drop(file));
  }

  @Override
  public void delete(String path) throws IOException {
    Files.deleteIfExists(root.resolve(path));
  }

  @Override
  public InputStream read(String file, long offset) throws IOException {
    return Channels.newInputStream(FileChannel.open(root.resolve(file), READ).position(offset));
  }

  /** What is all in the kernel's cache is read from there, and anything else past it. */
  @Override
  public InputStream readOnce(String file, long offset, long length) throws IOException {
    try {
      if (!isCached(file, offset, length)) {
        return DirectInput.open(root.resolve(file), offset);
      }
    } catch (IOException | UnsupportedOperationException e) {
      // Not every file system can. If the file is at fault, the ordinary way fails too.
    }
    return read(file, offset);
  }

  private boolean isCached(String file, long offset, long length) throws IOException {
    try (FileChannel channel = FileChannel.open(root.resolve(file), READ);
        Arena arena = Arena.ofConfined()) {
      long present = Math.min(length, channel.size() - offset);
      return present <= 0
          || channel.map(FileChannel.MapMode.READ_ONLY, offset, present, arena).isLoaded();
    }
  }

  @Override
  @SuppressWarnings("MustBeClosedChecker") // The mapping owns the arena.
  public Mapping map(String file) throws IOException {
    try (FileChannel channel = FileChannel.open(root.resolve(file), READ)) {
      Arena arena = Arena.ofShared();
      return new Mapping(
          channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena), arena::close);
    }
  }

  @Override
  public long freeBytes() throws IOException {
    return root.toFile().getUsableSpace();
  }
}
