package io.spinecut.formats.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.tree.Slice;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** A buffered writer of UTF-8 for visitors, which can't throw {@link IOException}. */
public final class Output {

  private final OutputStream out;
  private final byte[] buffer;
  private int length;

  public Output(OutputStream out) {
    this(out, 64 << 10);
  }

  public Output(OutputStream out, int bufferBytes) {
    this.out = out;
    this.buffer = new byte[bufferBytes];
  }

  public Output write(char ascii) {
    if (length == buffer.length) {
      drain();
    }
    buffer[length++] = (byte) ascii;
    return this;
  }

  public Output write(String text) {
    int count = text.length();
    if (count > buffer.length - length) {
      drain();
    }
    if (count <= buffer.length && copyIfAscii(text, buffer, length)) {
      length += count;
      return this;
    }
    byte[] utf8 = text.getBytes(UTF_8);
    return write(utf8, 0, utf8.length);
  }

  /** If it isn't, the bytes mean nothing. A loop with one exit is several times faster. */
  private static boolean copyIfAscii(String text, byte[] to, int start) {
    int bits = 0;
    for (int at = 0, count = text.length(); at < count; at++) {
      char next = text.charAt(at);
      bits |= next;
      to[start + at] = (byte) next;
    }
    return bits < 128;
  }

  /** Writes some bytes as they are. */
  public Output write(byte[] bytes, int start, int end) {
    for (int at = start; at < end; ) {
      if (length == buffer.length) {
        drain();
      }
      int count = Math.min(end - at, buffer.length - length);
      System.arraycopy(bytes, at, buffer, length, count);
      length += count;
      at += count;
    }
    return this;
  }

  /** Writes the text, replacing each ASCII character that has an entry in the table. */
  public Output write(Slice text, String[] escapes) {
    byte[] bytes = text.bytes();
    int written = text.start();
    for (int at = written, end = text.end(); at < end; at++) {
      if (bytes[at] >= 0 && escapes[bytes[at]] != null) {
        write(bytes, written, at).write(escapes[bytes[at]]);
        written = at + 1;
      }
    }
    return write(bytes, written, text.end());
  }

  /** Passes on what is buffered. */
  public void drain() {
    try {
      out.write(buffer, 0, length);
      length = 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
