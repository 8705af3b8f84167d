package io.spinecut.query.kernel;

import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.Characters;
import java.util.Arrays;

/** Small operations on slices of UTF-8. */
public final class Utf8 {
  private Utf8() {}

  /** Byte order, which for UTF-8 is code point order. */
  public static int compare(Slice left, Slice right) {
    return Arrays.compareUnsigned(
        left.bytes(), left.start(), left.end(), right.bytes(), right.start(), right.end());
  }

  public static boolean areEqual(Slice left, Slice right) {
    return left.length() == right.length() && occursAt(left, 0, right);
  }

  public static boolean occursAt(Slice text, int offset, Slice part) {
    int from = text.start() + offset;
    return offset >= 0
        && offset + part.length() <= text.length()
        && Arrays.equals(
            text.bytes(), from, from + part.length(), part.bytes(), part.start(), part.end());
  }

  /** The bytes in the character that starts with this one. */
  public static int width(byte lead) {
    return lead >= 0 ? 1 : Integer.numberOfLeadingZeros(~lead << 24);
  }

  /** The well-formed character that starts here. */
  public static int characterAt(byte[] bytes, int at) {
    return bytes[at] >= 0 ? bytes[at] : Characters.codePoint(bytes, at, width(bytes[at]));
  }

  /** Where the character that ends here starts. */
  public static int startBefore(byte[] bytes, int end) {
    int at = end - 1;
    while (Characters.isContinuation(bytes[at])) {
      at--;
    }
    return at;
  }

  public static Slice view(byte[] bytes) {
    return new Slice().set(bytes, 0, bytes.length);
  }

  public static boolean isBlank(Slice text) {
    for (int at = text.start(); at < text.end(); at++) {
      if (!Characters.isSpace(text.bytes()[at])) {
        return false;
      }
    }
    return true;
  }

  /** Points a slice at a text without the whitespace at its ends. */
  static Slice trim(Slice text, Slice into) {
    int start = text.start();
    int end = text.end();
    while (start < end && Characters.isSpace(text.bytes()[start])) {
      start++;
    }
    while (start < end && Characters.isSpace(text.bytes()[end - 1])) {
      end--;
    }
    return into.set(text.bytes(), start, end);
  }
}
