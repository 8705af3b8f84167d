package io.spinecut.formats.input;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.util.ArrayDeque;
import java.util.Queue;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.apache.commons.io.input.TeeInputStream;
import org.apache.commons.io.output.CloseShieldOutputStream;
import org.apache.commons.io.output.CountingOutputStream;
import org.jspecify.annotations.Nullable;

/** Sources that can be read only once, and are compressed into a temporary file meanwhile. */
final class RecordedInputs implements Inputs, Closeable {
  private record Part(Input source, long length) {}

  private final Inputs inputs;
  private final TemporaryCopy copy =
      new TemporaryCopy(TemporaryCopy.ROOM_BYTES, "a streamed table compresses to at most 16 GiB");
  private final CountingOutputStream packer;
  private final Queue<Part> parts = new ArrayDeque<>();
  private @Nullable Input current;
  private InputStream replayed = InputStream.nullInputStream();
  private InputStream last = InputStream.nullInputStream();

  RecordedInputs(Inputs inputs) throws IOException {
    this.inputs = inputs;
    packer = new CountingOutputStream(new ZstdOutputStream(CloseShieldOutputStream.wrap(copy), 1));
  }

  @Override
  public @Nullable Input next() throws IOException {
    if (current != null) {
      try (InputStream rest = current.bytes()) {
        rest.transferTo(packer);
      }
      parts.add(new Part(current.with(InputStream.nullInputStream()), packer.resetByteCount()));
    }
    current = inputs.next();
    return current == null
        ? null
        : current.with(new TeeInputStream(CloseShieldInputStream.wrap(current.bytes()), packer));
  }

  /** The same sources again, once {@link #next} has given null. */
  Inputs replay() throws IOException {
    packer.close();
    replayed = new ZstdInputStream(Channels.newInputStream(copy.channel().position(0)));
    return () -> {
      Part part = parts.poll();
      return part == null ? null : part.source.with(nextBytes(part.length));
    };
  }

  private InputStream nextBytes(long length) throws IOException {
    last.transferTo(OutputStream.nullOutputStream());
    last = BoundedInputStream.builder().setInputStream(replayed).setMaxCount(length).get();
    return CloseShieldInputStream.wrap(last);
  }

  @Override
  public void close() throws IOException {
    try (copy;
        var _ = replayed;
        var _ = current == null ? null : current.bytes()) {
      current = null;
      // It is still open only after a failure, which a full disk mustn't replace.
      IOUtils.closeQuietly(packer);
    }
  }
}
