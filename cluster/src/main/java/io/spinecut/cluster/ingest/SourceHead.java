package io.spinecut.cluster.ingest;

import com.google.protobuf.ByteString;
import io.spinecut.tree.memory.Room;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The start of a source, read into memory to find out whether that is all of it. */
final class SourceHead {
  private static final int BLOCK_BYTES = 8 << 10;

  private final InputStream source;
  private ByteString head = ByteString.EMPTY;
  private boolean isWhole;
  private @Nullable Exception failure;

  private SourceHead(InputStream source) {
    this.source = source;
  }

  /** Reads until the source ends or fails, or has over {@code most} bytes, or the room is full. */
  static SourceHead read(InputStream source, int most, Room.Share memory) {
    var read = new SourceHead(source);
    byte[] block = new byte[BLOCK_BYTES];
    try {
      while (!read.isWhole
          && read.head.size() <= most
          && memory.tryResize(read.head.size() + BLOCK_BYTES)) {
        int count = source.read(block);
        read.isWhole = count < 0;
        read.head = read.head.concat(ByteString.copyFrom(block, 0, Math.max(0, count)));
      }
    } catch (IOException | RuntimeException e) {
      read.failure = e;
    }
    return read;
  }

  Optional<ByteString> whole() {
    return isWhole ? Optional.of(head) : Optional.empty();
  }

  /** The source from its first byte. A failure comes again in its place. */
  InputStream replay() {
    if (isWhole) {
      return head.newInput();
    }
    var rest =
        new InputStream() {
          @Override
          public int read() throws IOException {
            return unfailed().read();
          }

          @Override
          public int read(byte[] into, int offset, int length) throws IOException {
            return unfailed().read(into, offset, length);
          }
        };
    return new SequenceInputStream(head.newInput(), rest);
  }

  private InputStream unfailed() throws IOException {
    return switch (failure) {
      case IOException e -> throw e;
      case RuntimeException e -> throw e;
      case null, default -> source;
    };
  }
}
