package io.spinecut.tree.bits;

/** What single bytes of UTF-8 stand for. */
public final class Characters {
  /** As signed bytes, only those that continue a character are less. */
  public static final byte FIRST_LEAD = (byte) 0xc0;

  private Characters() {}

  /** Whether the byte is white space, which XML, XPath and JSON define alike. */
  public static boolean isSpace(int value) {
    return value == ' ' || (value < ' ' && (value == '\n' || value == '\t' || value == '\r'));
  }

  public static boolean isContinuation(byte value) {
    return value < FIRST_LEAD;
  }

  /** Decodes a well-formed sequence of two to four bytes. */
  public static int codePoint(byte[] bytes, int at, int length) {
    int codePoint = bytes[at] & (0x7f >> length);
    for (int i = 1; i < length; i++) {
      codePoint = codePoint << 6 | bytes[at + i] & 0x3f;
    }
    return codePoint;
  }
}
