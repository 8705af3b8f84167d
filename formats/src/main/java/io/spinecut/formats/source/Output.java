package io.spinecut.formats.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.tree.Slice;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** A buffered writer of UTF-8 for visitors, which can't throw {@link IOException}. */
public final class Output {

  private final OutputStream out;
  private final byte[] buffer = new byte[64 << 10];
  private int length;

  public Output(OutputStream out) {
    this.out = out;
  }

  public Output write(char ascii) {
    if (length == buffer.length) {
      drain();
    }
    buffer[length++] = (byte) ascii;
    return this;
  }

  public Output write(String text) {
    for (byte next : text.getBytes(UTF_8)) {
      write((char) next);
    }
    return this;
  }

  /** Writes the text, replacing each ASCII character that has an entry in the table. */
  public Output write(Slice text, String[] escapes) {
    byte[] bytes = text.bytes();
    for (int at = text.start(); at < text.end(); at++) {
      if (bytes[at] >= 0 && escapes[bytes[at]] != null) {
        write(escapes[bytes[at]]);
      } else {
        write((char) bytes[at]);
      }
    }
    return this;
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
