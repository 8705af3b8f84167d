package io.spinecut.formats.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.spinecut.formats.source.Utf8;
import io.spinecut.formats.source.ValueBuffer;
import java.util.HexFormat;

/** Writes JSON for values that come from another format. */
public final class JsonText {
  /** The longest escape. */
  private static final int BYTES_PER_CHAR = 6;

  private static final int CHARS_AT_ONCE = 4 << 10;

  private JsonText() {}

  public static void ascii(String text, ValueBuffer out) {
    byte[] bytes = text.getBytes(US_ASCII);
    out.append(bytes, 0, bytes.length);
  }

  /** Writes a string in quotes. It gives up, with false, at half a surrogate pair. */
  public static boolean string(char[] chars, int from, int to, ValueBuffer out) {
    out.appendCodePoint('"');
    for (int next = from; next < to; ) {
      int stop = Math.min(to, next + CHARS_AT_ONCE);
      out.reserve(BYTES_PER_CHAR * (stop - next));
      byte[] bytes = out.bytes();
      int at = out.length();
      while (next < stop) {
        char unit = chars[next++];
        if (unit >= ' ' && unit < 0x80 && unit != '"' && unit != '\\') {
          bytes[at++] = (byte) unit;
        } else if (unit < 0x80) {
          at = escape(unit, bytes, at);
        } else if (!Character.isSurrogate(unit)) {
          at = Utf8.write(unit, bytes, at);
        } else if (next < to && Character.isSurrogatePair(unit, chars[next])) {
          at = Utf8.write(Character.toCodePoint(unit, chars[next++]), bytes, at);
        } else {
          return false;
        }
      }
      out.truncate(at);
    }
    out.appendCodePoint('"');
    return true;
  }

  private static int escape(char unit, byte[] bytes, int at) {
    bytes[at] = '\\';
    int simple = "\"\\\n\r\t".indexOf(unit);
    if (simple >= 0) {
      bytes[at + 1] = (byte) "\"\\nrt".charAt(simple);
      return at + 2;
    }
    byte[] digits = ("u" + HexFormat.of().toHexDigits(unit)).getBytes(US_ASCII);
    System.arraycopy(digits, 0, bytes, at + 1, digits.length);
    return at + BYTES_PER_CHAR;
  }
}
