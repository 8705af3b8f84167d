package io.spinecut.query.kernel;

import io.spinecut.query.memory.Heap;
import io.spinecut.tree.Slice;
import java.util.Arrays;

/** Small operations on slices of UTF-8. */
public final class Utf8 {
  private Utf8() {}

  /** Byte order, which for UTF-8 is code point order. */
  public static int compare(Slice left, Slice right) {
    return Arrays.compareUnsigned(
        left.bytes(), left.start(), left.end(), right.bytes(), right.start(), right.end());
  }

  public static boolean occursAt(Slice text, int offset, Slice part) {
    int from = text.start() + offset;
    return offset >= 0
        && offset + part.length() <= text.length()
        && Arrays.equals(
            text.bytes(), from, from + part.length(), part.bytes(), part.start(), part.end());
  }

  public static int codePoints(Slice text) {
    return codePoints(text.bytes(), text.start(), text.end());
  }

  public static int codePoints(byte[] bytes, int start, int end) {
    int continuations = 0;
    for (int at = start; at < end; at++) {
      continuations += (bytes[at] + 64) >>> 31;
    }
    return end - start - continuations;
  }

  public static byte[] copy(Slice text) {
    Heap.expect(text.length());
    return Arrays.copyOfRange(text.bytes(), text.start(), text.end());
  }

  public static Slice view(byte[] bytes) {
    return new Slice().set(bytes, 0, bytes.length);
  }

  /** Whether the byte is XML whitespace. */
  public static boolean isBlank(byte next) {
    return next == ' ' || next == '\n' || next == '\t' || next == '\r';
  }

  public static boolean isBlank(Slice text) {
    for (int at = text.start(); at < text.end(); at++) {
      if (!isBlank(text.bytes()[at])) {
        return false;
      }
    }
    return true;
  }
}
