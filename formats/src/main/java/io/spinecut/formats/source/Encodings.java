package io.spinecut.formats.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.tree.error.SpinecutException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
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
          "GBK",
          "GB18030",
          "Big5",
          "Big5-HKSCS",
          "x-windows-949",
          "x-windows-950",
          "x-mswin-936");

  /** The JDK, iconv and Python each read these differently, so no reading is safe. */
  private static final Set<String> DISPUTED =
      Set.of("x-IBM856", "IBM868", "x-IBM922", "x-IBM1006", "x-IBM1046");

  private Encodings() {}

  /** What a byte-order mark, or a first character two bytes wide, settles; otherwise null. */
  public static @Nullable Charset marked(byte[] head) {
    BinaryFormats.refuse(head);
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
    boolean singleByte = charset.canEncode() && charset.newEncoder().maxBytesPerChar() == 1;
    if (MULTI_BYTE.contains(charset.name())
        || (singleByte
            && !DISPUTED.contains(charset.name())
            && Arrays.equals("<?xml".getBytes(charset), "<?xml".getBytes(US_ASCII)))) {
      return charset;
    }
    throw unsupported("the declared encoding \"" + name + "\" isn't supported");
  }

  /**
   * Knows the JDK's names, the labels of the WHATWG Encoding Standard, and Python's usual
   * spellings. Unlike in a browser, a part of ISO 8859 is what it says, as XML requires.
   */
  public static @Nullable Charset named(String name) {
    Charset charset = uncorrected(name);
    return charset == null
        ? null
        : switch (charset.name()) {
          case "Shift_JIS" -> CorrectedCharset.SHIFT_JIS;
          case "EUC-JP" -> CorrectedCharset.EUC_JP;
          case "Big5" -> CorrectedCharset.BIG5;
          case "Big5-HKSCS" -> CorrectedCharset.BIG5_HKSCS;
          case "GBK" -> CorrectedCharset.GBK;
          case "GB2312" -> CorrectedCharset.GB2312;
          case "EUC-KR" -> CorrectedCharset.EUC_KR;
          case "x-IBM874", "TIS-620" -> Charset.forName("x-windows-874");
          default -> charset;
        };
  }

  private static @Nullable Charset uncorrected(String name) {
    String label =
        name.toLowerCase(Locale.ROOT)
            .replace('_', '-')
            .replaceFirst("^iso-?8859-?", "iso-8859-")
            .replaceFirst("^x-cp(?=125)", "windows-")
            .replaceFirst("^mac-", "x-mac-");
    return switch (label) {
      case "iso-8859-10", "iso-ir-157", "latin6", "l6", "csisolatin6" -> TableCharset.NORDIC;
      case "iso-8859-14", "iso-ir-199", "latin8", "l8", "iso-celtic" -> TableCharset.CELTIC;
      case "iso-8859-6-e", "iso-8859-6-i", "csiso88596e", "csiso88596i" ->
          Charset.forName("ISO-8859-6");
      case "iso-8859-8-e", "iso-8859-8-i", "csiso88598e", "csiso88598i", "visual", "logical" ->
          Charset.forName("ISO-8859-8");
      case "latin-1" -> ISO_8859_1;
      case "koi" -> Charset.forName("KOI8-R");
      case "dos-874" -> Charset.forName("x-windows-874");
      case "unicode11utf8", "unicode20utf8", "x-unicode20utf8" -> UTF_8;
      case "x-gbk",
          "chinese",
          "csgb2312",
          "csiso58gb231280",
          "gb-2312",
          "gb-2312-80",
          "iso-ir-58" ->
          Charset.forName("GBK");
      case "cn-big5", "x-x-big5" -> Charset.forName("Big5");
      case "korean", "csksc56011987", "iso-ir-149", "ks-c-5601-1989" -> Charset.forName("EUC-KR");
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
      default -> Charset.forName(name, Charset.forName(label, null));
    };
  }

  /**
   * How many bytes of the source some whole characters in UTF-8 came from. A character with codes
   * of two lengths counts as the shorter.
   */
  public static int sourceLength(Charset charset, byte[] utf8, int from, int to) {
    if (charset.equals(UTF_8)) {
      return to - from;
    }
    String text = new String(utf8, from, to - from, UTF_8);
    return charset instanceof CorrectedCharset corrected
        ? corrected.leastLength(text)
        : text.getBytes(charset).length;
  }

  /** The same exactly, given the source from where those characters start. */
  public static int sourceLength(
      Charset charset, byte[] utf8, int from, int to, ByteBuffer source) {
    if (charset instanceof CorrectedCharset) {
      var room = CharBuffer.allocate(new String(utf8, from, to - from, UTF_8).length());
      charset.newDecoder().decode(source, room, false);
      if (!room.hasRemaining()) {
        return source.position();
      }
    }
    return sourceLength(charset, utf8, from, to);
  }

  private static SpinecutException unsupported(String cause) {
    return new SourceError("UNSUPPORTED_ENCODING", 0, 1, cause + "; save it as UTF-8")
        .toException();
  }
}
