package io.spinecut.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;

/** The bytes of a document to ingest. */
public interface Source {
  /** The bytes from {@code offset} on. It is called once, unless the source is repeatable. */
  InputStream open(long offset) throws IOException;

  /** Whether it gives the same bytes each time it is opened, so that an upload can be retried. */
  default boolean repeatable() {
    return true;
  }

  default OptionalLong size() {
    return OptionalLong.empty();
  }

  /**
   * For a source that is computed: a text that determines every byte, such as a generator's
   * settings. Several uploaders then compare that, and none has to read all of the source.
   */
  default Optional<String> recipe() {
    return Optional.empty();
  }

  /** A file, or a named pipe. */
  static Source of(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a folder");
    }
    if (!Files.isRegularFile(file)) {
      return of(Files.newInputStream(file));
    }
    long size = Files.size(file);
    return new Source() {
      @Override
      public InputStream open(long offset) throws IOException {
        return Channels.newInputStream(FileChannel.open(file).position(offset));
      }

      @Override
      public OptionalLong size() {
        return OptionalLong.of(size);
      }
    };
  }

  /** A stream that can be read once. */
  static Source of(InputStream stream) {
    return new Source() {
      @Override
      public InputStream open(long offset) throws IOException {
        stream.skipNBytes(offset);
        return stream;
      }

      @Override
      public boolean repeatable() {
        return false;
      }
    };
  }
}
