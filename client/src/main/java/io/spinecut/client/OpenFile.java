package io.spinecut.client;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One opening of a file, which any number of streams read by position. Each read is followed by a
 * look at the file's size and time, so that bytes written since it was opened are never given out.
 */
final class OpenFile implements Source, Closeable {
  /** Tells one file from another, and one state of it from the next. */
  record Stamp(@Nullable Object key, long size, FileTime modified) {
    static Stamp of(Path file) throws IOException {
      var attributes = Files.readAttributes(file, BasicFileAttributes.class);
      return new Stamp(attributes.fileKey(), attributes.size(), attributes.lastModifiedTime());
    }
  }

  private final Path file;
  private final Stamp stamp;
  private final FileChannel channel;
  private volatile boolean unwatched;

  OpenFile(Path file, Stamp stamp) throws IOException {
    this.file = file;
    this.stamp = stamp;
    this.channel = FileChannel.open(file);
    try {
      if (!Stamp.of(file).equals(stamp)) {
        throw changed();
      }
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  @Override
  public InputStream open(long offset) {
    return new PositionedStream(offset, this::readAt);
  }

  private int readAt(long position, byte[] into, int at, int wanted) throws IOException {
    int count = channel.read(ByteBuffer.wrap(into, at, wanted), position);
    if (channel.size() != stamp.size || wasWritten()) {
      throw changed();
    }
    return count;
  }

  /** Java tells a file's time only by its path, so this knows nothing once it has lost that. */
  private boolean wasWritten() throws IOException {
    try {
      Stamp now = Stamp.of(file);
      if (Objects.equals(now.key, stamp.key)) {
        return !now.equals(stamp);
      }
    } catch (NoSuchFileException removed) {
      // It is as if another file had the path.
    }
    unwatched = true;
    return false;
  }

  /** Whether it has been read after it lost its path, when a write would have gone unnoticed. */
  boolean wasReadUnwatched() {
    return unwatched;
  }

  ApiException changed() {
    String message = file + " changed while it was being read; use another ID once it is complete";
    return new ApiException(409, "SOURCE_CHANGED", message, false, null);
  }

  @Override
  public OptionalLong size() {
    return OptionalLong.of(stamp.size);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
