package io.spinecut.cluster.api;

import io.spinecut.formats.input.Inputs;
import io.spinecut.formats.source.BulkInputStream;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Locale;
import java.util.Queue;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.MultiPart;
import org.eclipse.jetty.io.Content;
import org.jspecify.annotations.Nullable;

/** The parts of a {@code multipart/form-data} body, streamed one after another. */
final class FormParts implements Inputs {
  private static final int READ_BYTES = 128 << 10;
  private static final int HEADER_BYTES = 8 << 10;

  /** A coordinator keeps each part's name until the upload ends. */
  private static final int MOST_PARTS = 100_000;

  /** Messages give a longer path by its part's number. All paths together have this on average. */
  private static final int NAME_LENGTH = 512;

  /** What the parser has found: a part's name, some of its bytes, or its end. */
  private sealed interface Event {}

  private record Begin(String name, String path) implements Event {}

  private record Data(ByteBuffer bytes) implements Event {}

  /** A part that is no source. Its sender may take it for an option. */
  private record Field(String name) implements Event {}

  private record End() implements Event {}

  private final InputStream body;
  private final MultiPart.Parser parser;
  private final Queue<Event> events = new ArrayDeque<>();
  private final byte[] buffer = new byte[READ_BYTES];
  private int parts;
  private long pathChars;
  private boolean complete;
  private boolean failed;

  FormParts(String contentType, InputStream body) {
    String boundary = MultiPart.extractBoundary(contentType);
    if (boundary == null || boundary.isEmpty()) {
      throw malformed();
    }
    this.body = body;
    parser = new MultiPart.Parser(boundary, new Listener());
    parser.setMaxParts(MOST_PARTS);
    parser.setPartHeadersMaxLength(HEADER_BYTES);
  }

  static boolean isForm(String contentType) {
    return contentType.toLowerCase(Locale.ROOT).startsWith("multipart/form-data");
  }

  @Override
  public @Nullable Input next() throws IOException {
    for (Event event; (event = peek()) != null; ) {
      events.remove();
      if (event instanceof Begin(String name, String path)) {
        pathChars += path.length();
        if (pathChars > (long) MOST_PARTS * NAME_LENGTH) {
          throw SpinecutException.invalid(
              "TOO_LONG", "the parts' filenames have at most 51,200,000 characters in all");
        }
        return new Input(name, new Part(), null, path);
      }
      if (event instanceof Field(String name)) {
        throw SpinecutException.invalid(
            "BAD_REQUEST",
            "the form's field '%.100s' is neither a file nor named 'source'; options go in the URL"
                .formatted(name));
      }
    }
    if (parts == 0) {
      throw malformed();
    }
    return null;
  }

  /** Reads only once every event is taken, since they point into the buffer. */
  private @Nullable Event peek() throws IOException {
    while (events.isEmpty() && !complete) {
      int count = failed ? -1 : body.read(buffer, 0, READ_BYTES);
      parser.parse(Content.Chunk.from(ByteBuffer.wrap(buffer, 0, Math.max(0, count)), count < 0));
      if (failed || (count < 0 && !complete)) {
        throw malformed();
      }
    }
    return events.peek();
  }

  private static SpinecutException malformed() {
    return SpinecutException.invalid(
        "BAD_REQUEST", "the body isn't a whole multipart/form-data of 1 to 100,000 parts");
  }

  private final class Part extends BulkInputStream {
    @Override
    public int read(byte[] into, int at, int length) throws IOException {
      if (!(peek() instanceof Data(ByteBuffer bytes))) {
        return -1;
      }
      int count = Math.min(length, bytes.remaining());
      bytes.get(into, at, count);
      if (!bytes.hasRemaining()) {
        events.remove();
      }
      return count;
    }
  }

  private final class Listener extends MultiPart.AbstractPartsListener {
    @Override
    public void onPartHeaders() {
      String name = getFileName();
      parts++;
      if (name == null && !"source".equals(getName())) {
        events.add(new Field(String.valueOf(getName())));
        return;
      }
      String path = name == null ? "" : name;
      events.add(
          new Begin(
              path.isEmpty() || path.length() > NAME_LENGTH ? "source " + parts : path, path));
    }

    @Override
    public void onPartContent(Content.Chunk chunk) {
      if (chunk.hasRemaining()) {
        events.add(new Data(chunk.getByteBuffer().slice()));
      }
    }

    @Override
    public void onPart(String name, String fileName, HttpFields headers) {
      events.add(new End());
    }

    @Override
    public void onComplete() {
      complete = true;
    }

    @Override
    public void onFailure(Throwable failure) {
      failed = true;
    }
  }
}
