package io.spinecut.tree;

import java.nio.charset.StandardCharsets;

/** A movable view of UTF-8 bytes, so that reading a value allocates nothing. */
public final class Slice {
  private static final byte[] NOTHING = {};

  private byte[] bytes = NOTHING;
  private int start;
  private int end;

  public static Slice of(String text) {
    byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
    return new Slice().set(utf8, 0, utf8.length);
  }

  public Slice set(byte[] bytes, int start, int end) {
    this.bytes = bytes;
    this.start = start;
    this.end = end;
    return this;
  }

  public Slice clear() {
    return set(NOTHING, 0, 0);
  }

  public byte[] bytes() {
    return bytes;
  }

  public int start() {
    return start;
  }

  public int end() {
    return end;
  }

  public int length() {
    return end - start;
  }

  @Override
  public String toString() {
    return new String(bytes, start, end - start, StandardCharsets.UTF_8);
  }
}
