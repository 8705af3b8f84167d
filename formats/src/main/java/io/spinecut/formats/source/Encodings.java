package io.spinecut.formats.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.tree.error.SpinecutException;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which encoding a source states, by the rules of the XML specification's appendix F. */
public final class Encodings {
  /** These keep no shift state, so decoding can start at any character. */
  private static final Set<String> MULTI_BYTE =
      Set.of(
          "Shift_JIS",
          "windows-31j",
          "EUC-JP",
          "EUC-KR",
          "GB2312",
          "GB18030",
          "Big5",
          "x-windows-949",
          "x-windows-950",
          "x-mswin-936");

  private Encodings() {}

  /** What a byte-order mark, or a first character two bytes wide, settles; otherwise null. */
  public static @Nullable Charset marked(byte[] head) {
    byte[] first = Arrays.copyOf(head, 8);
    if (head.length >= 4 && (first[0] | first[1]) * (first[2] | first[3]) == 0) {
      throw unsupported("the source is in UTF-32, or isn't text");
    }
    if (Utf8.markLength(first, 0) > 0) {
      return UTF_8;
    }
    if (head.length < 2) {
      return null;
    }
    if ((first[0] == -1 && first[1] == -2) || (first[0] > 0 && first[1] == 0)) {
      return UTF_16LE;
    }
    return (first[0] == -2 && first[1] == -1) || (first[0] == 0 && first[1] > 0) ? UTF_16BE : null;
  }

  /** The charset for a name that was itself read as ASCII, in a source with no byte-order mark. */
  public static Charset declared(String name) {
    Charset charset = named(name);
    if (charset == null) {
      throw unsupported("the declared encoding \"" + name + "\" is unknown");
    }
    if (charset.name().contains("UTF") || charset.equals(US_ASCII)) {
      // A declaration readable as ASCII isn't in UTF-16, whatever it says.
      return UTF_8;
    }
    if (charset.name().equals("GBK")) {
      // As in browsers. The JDK's GBK has one wrong symbol, and private codes for 99 characters.
      return Charset.forName("GB18030");
    }
    boolean singleByte = charset.canEncode() && charset.newEncoder().maxBytesPerChar() == 1;
    if (MULTI_BYTE.contains(charset.name())
        || (singleByte && Arrays.equals("<?xml".getBytes(charset), "<?xml".getBytes(US_ASCII)))) {
      return charset;
    }
    throw unsupported("the declared encoding \"" + name + "\" isn't supported");
  }

  /** Besides the JDK's names, this knows the usual ones that it lacks or gives to other sets. */
  public static @Nullable Charset named(String name) {
    String lower = name.toLowerCase(Locale.ROOT);
    return switch (lower.replaceFirst("^iso[-_]?8859[-_]", "iso-8859-")) {
      case "iso-8859-10", "iso-ir-157", "latin6", "l6", "csisolatin6" -> TableCharset.NORDIC;
      case "iso-8859-14", "iso-ir-199", "latin8", "l8", "iso-celtic" -> TableCharset.CELTIC;
      case "iso-8859-6-e", "iso-8859-6-i" -> Charset.forName("ISO-8859-6");
      case "iso-8859-8-e", "iso-8859-8-i" -> Charset.forName("ISO-8859-8");
      case "latin-1", "latin_1" -> ISO_8859_1;
      case "utf_8" -> UTF_8;
      case "cp932" -> Charset.forName("windows-31j");
      case "cp949", "uhc" -> Charset.forName("x-windows-949");
      case "cp950" -> Charset.forName("x-windows-950");
      case "macintosh", "mac", "csmacintosh", "x-mac-roman" -> Charset.forName("x-MacRoman");
      case "x-mac-ce" -> Charset.forName("x-MacCentralEurope");
      case "x-mac-cyrillic", "x-mac-ukrainian", "maccyrillic" -> TableCharset.MAC_CYRILLIC;
      case "x-mac-icelandic", "maciceland" -> TableCharset.MAC_ICELANDIC;
      case "x-mac-romanian" -> TableCharset.MAC_ROMANIAN;
      case "x-mac-croatian", "maccroatian" -> TableCharset.MAC_CROATIAN;
      case "x-mac-greek", "macgreek" -> TableCharset.MAC_GREEK;
      case "x-mac-turkish", "macturkish" -> TableCharset.MAC_TURKISH;
      default -> Charset.forName(name, null);
    };
  }

  /** How many bytes of the source some whole characters in UTF-8 came from. */
  public static int sourceLength(Charset charset, byte[] utf8, int from, int to) {
    return charset.equals(UTF_8)
        ? to - from
        : new String(utf8, from, to - from, UTF_8).getBytes(charset).length;
  }

  private static SpinecutException unsupported(String cause) {
    return new SourceError("UNSUPPORTED_ENCODING", 0, 1, cause + "; save it as UTF-8")
        .toException();
  }
}
