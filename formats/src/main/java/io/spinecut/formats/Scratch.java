package io.spinecut.formats;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.apache.commons.io.output.UnsynchronizedByteArrayOutputStream;

/** Where a local ingest keeps drafts or chunks until it is closed. Threads may share it. */
interface Scratch extends AutoCloseable {

  /** Bytes that were written, and what their writer returned. */
  record Written<T>(MemorySegment bytes, T report) {}

  <T> Written<T> write(Function<OutputStream, T> writer);

  @Override
  void close();

  /** Arrays on the heap. */
  final class InMemory implements Scratch {
    /** Buffers that have already grown. They add arrays, where the JDK's copy all they hold. */
    private final Queue<UnsynchronizedByteArrayOutputStream> free = new ConcurrentLinkedQueue<>();

    @Override
    public <T> Written<T> write(Function<OutputStream, T> writer) {
      var out =
          Objects.requireNonNullElseGet(
              free.poll(), UnsynchronizedByteArrayOutputStream.builder()::get);
      T report = writer.apply(out);
      var written = new Written<>(MemorySegment.ofArray(out.toByteArray()), report);
      out.reset();
      free.add(out);
      return written;
    }

    @Override
    public void close() {
      free.clear();
    }
  }

  /** Mapped files that have no name, so that even a killed process leaves nothing behind. */
  final class OnDisk implements Scratch {
    /** A process may hold only so many mappings, so small files are read back instead. */
    private static final int SMALLEST_MAPPING_BYTES = 32 << 10;

    private final Path folder;
    private final Arena arena = Arena.ofShared();

    OnDisk(Path folder) {
      this.folder = folder;
    }

    @Override
    public <T> Written<T> write(Function<OutputStream, T> writer) {
      try (var file =
          FileChannel.open(
              Files.createTempFile(folder, "spinecut", ".tmp"), READ, WRITE, DELETE_ON_CLOSE)) {
        var out = new BufferedOutputStream(Channels.newOutputStream(file), 64 << 10);
        T report = writer.apply(out);
        out.flush();
        MemorySegment bytes =
            file.size() < SMALLEST_MAPPING_BYTES
                ? MemorySegment.ofArray(Channels.newInputStream(file.position(0)).readAllBytes())
                : file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena);
        return new Written<>(bytes, report);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void close() {
      arena.close();
    }
  }
}
