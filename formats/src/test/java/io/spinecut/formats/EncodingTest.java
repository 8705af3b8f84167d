package io.spinecut.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdOutputStream;
import io.spinecut.formats.source.Boundary;
import io.spinecut.formats.source.Compression;
import io.spinecut.formats.source.SourceSlice;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Encodings and compression. */
class EncodingTest {
  private static final IngestOptions XML = Outcome.whole(Format.XML);

  /** An offset can't be worked out from the text alone here, yet a resume must find its place. */
  @ParameterizedTest
  @CsvSource({"GBK, a2e380a2e381308130, €€€", "EUC-JP, 8fa2f1ade2, №№"})
  void aCharacterMayHaveCodesOfTwoLengths(String declared, String hex, String text)
      throws IOException {
    String saved = "<b>" + new String(HexFormat.of().parseHex(hex), ISO_8859_1) + "</b>";
    byte[] source = (declaration(declared) + "<a>" + saved.repeat(3) + "</a>").getBytes(ISO_8859_1);
    assertThat(Cuts.everywhere(source, XML)).contains("(b '" + text);
    List<SourceSlice> slices =
        drain(Splitter.open(new ByteArrayInputStream(source), Format.XML, null, 1));
    assertThat(slices).allMatch(slice -> source[(int) slice.from().offset()] == '<');
    assertThat(slices.getLast().to().offset()).isEqualTo(source.length);
  }

  @ParameterizedTest
  @CsvSource({
    "UTF-8, UTF-8, true, é€𝄞",
    "UTF-16, UTF-16LE, true, é€𝄞",
    "UTF-16, UTF-16BE, true, é€𝄞",
    "UTF-16, UTF-16LE, false, é€𝄞",
    "ISO-8859-1, ISO-8859-1, false, café",
    "windows-1251, windows-1251, false, привет",
    "Shift_JIS, Shift_JIS, false, 表ソ能",
    "UTF-16, UTF-8, true, é€",
    "UTF-16, UTF-8, false, é€",
    "UTF-8, UTF-16LE, true, é€",
    "ISO-8859-1, UTF-8, true, é€",
    "windows-1252, windows-1252, false, “é€”"
  })
  void readsWhatIsSaved(String declared, String saved, boolean mark, String text) {
    String source =
        (mark ? "\ufeff" : "") + declaration(declared) + "<a><b>" + text + "</b><c/></a>";
    assertThat(Cuts.everywhere(source.getBytes(Charset.forName(saved)), XML))
        .isEqualTo("(a(b '" + text + "')(c))");
    String dtd =
        (mark ? "\ufeff" : "") + "<?xml encoding='" + declared + "'?><!ENTITY e '" + text + "'>";
    assertThat(withDtd(dtd, saved)).isEqualTo("(a '" + text + "')");
  }

  private static String withDtd(String dtd, String saved) {
    byte[] source = "<a>&e;</a>".getBytes(UTF_8);
    return Outcome.of(source, XML.withDtd(dtd.getBytes(Charset.forName(saved))));
  }

  @ParameterizedTest
  @CsvSource({
    "ISO-8859-10, de f3 af bd ff, ÞóŊ―ĸ",
    "latin8, a1 d0 f0 ff, ḂŴŵÿ",
    "macintosh, 8e a5, é•",
    "x-mac-roman, db, €",
    "x-mac-cyrillic, a2 e0 b6 ff, Ґаґ€",
    "x-mac-ukrainian, a2 ff, Ґ€",
    "x-mac-icelandic, de db, Þ€",
    "x-mac-romanian, af df db, Șț€",
    "x-mac-croatian, a9 db, Š€",
    "x-mac-greek, a1 9c, Γ€",
    "x-mac-turkish, bd da, ΩĞ",
    "MacCyrillic, a2 e0 b6 ff, Ґаґ€",
    "MacIceland, de db, Þ€",
    "MacCroatian, a9 db, Š€",
    "MacGreek, a1 9c, Γ€",
    "MacTurkish, bd da, \u03a9Ğ",
    "x-MacCyrillic, a2 e0 b6 ff, ¢а∂¤",
    "ISO-8859-8-I, e0, א",
    "cp932, 87 40, ①",
    "cp949, 8c 63 b0 a1 81 41, 똠가갂",
    "windows-949, 8c 63, 똠",
    "cp950, a3 e1 a4 40 b3 5c f9 d6, €一許碁",
    "ms950, a3 e1, €",
    "latin-1, e9, é",
    "latin_1, e9, é",
    "utf_8, c3 a9, é",
    "GBK, bc d7 a8 92 80 fe 9f 95 32 82 36 80, 甲⊕€䶮𠀀€",
    "gb2312, d6 ec e9 46 a1 a4, 朱镕・",
    "cp874, c3 a0 31 80 85, ร\u00a01€…",
    "TIS-620, 93 c3, “ร",
    "Shift_JIS, 81 5c 81 60 87 40 b1 5c, ―〜①ｱ\\",
    "shift-jis, 81 5c, ―",
    "euc_jp, a1 bd a1 c1 ad a1 8f b0 a1 a1 bd f9 f5, ―〜①丂―﨑",
    "Big5, a1 fe a1 5a a2 40 a1 c3 a1 c5 a1 45 a3 e1 f9 d6, ／╴＼￣ˍ‧€碁",
    "Big5-HKSCS, 87 45 a1 fe a1 45, 𧉧／•",
    "ks_c_5601-1987, 8c 63 b0 a1, 똠가",
    "mac_roman, 8e, é"
  })
  void knowsEncodingsByTheirUsualNames(String declared, String hex, String text) {
    String saved = new String(HexFormat.ofDelimiter(" ").parseHex(hex), ISO_8859_1);
    String source = declaration(declared) + "<a><b>" + saved + "</b><c/></a>";
    assertThat(Cuts.everywhere(source.getBytes(ISO_8859_1), XML))
        .isEqualTo("(a(b '" + text + "')(c))");
    assertThat(Cuts.everywhere((source + "&").getBytes(ISO_8859_1), XML))
        .contains("byte " + source.length());
  }

  @Test
  void readsBig5AsABrowserDoesWherePythonHasKana() {
    knowsEncodingsByTheirUsualNames("Big5", "c6 c1", "亅");
  }

  @ParameterizedTest
  @CsvSource({
    "UTF-8, ISO-8859-1, isn't valid UTF-8",
    "ISO-8859-1, UTF-8, is saved as UTF-8",
    "klingon, UTF-8, is unknown",
    "ISO-2022-JP, UTF-8, isn't supported",
    "cp1046, UTF-8, isn't supported",
    "UTF-32, UTF-32, UTF-32"
  })
  void refusesWhatItCannotReadRight(String declared, String saved, String cause) {
    String source = declaration(declared) + "<a><b/>café</a>";
    assertThat(Cuts.everywhere(source.getBytes(Charset.forName(saved)), XML))
        .matches("![A-Z]+_ENCODING.*")
        .contains(cause);
    String entity = "<!ENTITY e 'café'>";
    assertThat(withDtd(declaration(declared) + entity, saved))
        .matches("![A-Z]+_ENCODING In the DTD file.*")
        .contains(cause);
    String internal = declaration(declared) + "<!DOCTYPE a [" + entity + "]><a/>";
    assertThat(Outcome.of(internal.getBytes(Charset.forName(saved)), XML)).contains(cause);
  }

  @Test
  void readsEveryByteOfLatinOneAsDeclared() {
    var text = new StringBuilder();
    for (char next = 0x80; next <= 0xff; next++) {
      text.append(next);
    }
    byte[] source = (declaration("ISO-8859-1") + "<a>" + text + "</a>").getBytes(ISO_8859_1);
    assertThat(Cuts.everywhere(source, XML))
        .isEqualTo("(a '" + text + "')")
        .isEqualTo(Peers.read(source, Format.XML));
  }

  @Test
  void placesErrorsInBytesOfTheSource() {
    assertThat(Cuts.everywhere("\ufeff<a>€\n<b/></x>".getBytes(UTF_16LE), XML))
        .startsWith("!MISMATCHED_TAG Line 2, byte 20");
  }

  @Test
  void readsJsonAsWindowsSavesIt() {
    for (Charset charset : List.of(UTF_8, UTF_16LE)) {
      assertThat(Cuts.everywhere("\ufeff[\"é\"]\r\n".getBytes(charset), Outcome.whole(Format.JSON)))
          .isEqualTo("(json:array(_:string 'é'))");
    }
  }

  @Test
  void readsJoinedJsonLinesThatEachHaveAMark() {
    IngestOptions lines = Outcome.whole(Format.JSONL);
    String joined = "\ufeff{\"a\":1}\r\n\ufeff\ufeff[2]\ufeff\"3\"\n\ufeff4\n\ufeff";
    String expected = Outcome.of(joined.replace("\ufeff", "").getBytes(UTF_8), lines);
    assertThat(expected).startsWith("(json:array");
    for (Charset charset : List.of(UTF_8, UTF_16LE)) {
      assertThat(Cuts.everywhere(joined.getBytes(charset), lines)).isEqualTo(expected);
    }
    for (String misplaced : List.of("1\ufeff2", "[\ufeff1]", "1,\ufeff200")) {
      assertThat(Cuts.everywhere(misplaced.getBytes(UTF_8), lines)).startsWith("!");
    }
  }

  @Test
  void resumesAnEncodedSourceFromEveryBoundary() throws IOException {
    // The later text is valid UTF-8 by chance, which matters only before the encoding is confirmed.
    String text = declaration("ISO-8859-1") + "<a><b>é</b><c>Ã©</c><d>Ã©</d></a>";
    for (byte[] source : List.of(text.getBytes(ISO_8859_1), text.getBytes(UTF_16LE))) {
      Splitter splitter = Splitter.open(new ByteArrayInputStream(source), Format.XML, null, 1);
      List<SourceSlice> slices = drain(splitter);
      assertThat(slices).hasSizeGreaterThan(3);
      for (int i = 0; i < slices.size(); i++) {
        Boundary from = slices.get(i).from();
        var rest = new ByteArrayInputStream(source, (int) from.offset(), source.length);
        assertThat(drain(Splitter.resume(rest, splitter.prolog(), from, 1)))
            .map(SourceSlice::payload)
            .isEqualTo(slices.stream().skip(i).map(SourceSlice::payload).toList());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "bzip2", "xz", "zstd"})
  void unpacksConcatenatedMembersAndRefusesATruncatedOne(String codec) throws IOException {
    var packed = new ByteArrayOutputStream();
    for (String part : List.of("<a>one", "two</a>")) {
      try (OutputStream out =
          new CompressorStreamFactory().createCompressorOutputStream(codec, packed)) {
        out.write(part.getBytes(UTF_8));
      }
    }
    byte[] source = packed.toByteArray();
    assertThat(Outcome.of(source, XML)).isEqualTo("(a 'onetwo')");
    assertThat(Outcome.of(Arrays.copyOf(source, source.length - 2), XML))
        .startsWith("!BAD_COMPRESSION");
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "bzip2"})
  void zerosMayFollowTheLastMemberAndNothingElse(String codec) throws IOException {
    var packed = new ByteArrayOutputStream();
    try (var out = new CompressorStreamFactory().createCompressorOutputStream(codec, packed)) {
      out.write("<a/>".getBytes(UTF_8));
    }
    for (int zeros : new int[] {1, 511, 100_000}) {
      byte[] padded = Arrays.copyOf(packed.toByteArray(), packed.size() + zeros);
      assertThat(Outcome.of(padded, XML)).isEqualTo("(a)");
      padded[padded.length - 1] = 1;
      assertThat(Outcome.of(padded, XML)).startsWith("!BAD_COMPRESSION");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "bzip2", "xz", "zstd"})
  void damageIsReportedToEveryLaterRead(String codec) throws IOException {
    var packed = new ByteArrayOutputStream();
    try (var out = new CompressorStreamFactory().createCompressorOutputStream(codec, packed)) {
      out.write("1\n".getBytes(UTF_8));
    }
    packed.write(packed.toByteArray(), 0, 5);
    try (var unpacked = Compression.unpack(new ByteArrayInputStream(packed.toByteArray()))) {
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(unpacked::readAllBytes).hasMessageContaining("can't be unpacked");
      }
    }
  }

  @Test
  void unpacksZstdWithTheLongestWindow() throws IOException {
    var packed = new ByteArrayOutputStream();
    try (var out = new ZstdOutputStream(packed)) {
      out.write("<a>long</a>".getBytes(UTF_8));
      out.flush();
    }
    byte[] source = packed.toByteArray();
    source[5] = (byte) ((31 - 10) << 3);
    assertThat(Outcome.of(source, XML)).isEqualTo("(a 'long')");
    source[5]++;
    assertThat(Outcome.of(source, XML)).startsWith("!BAD_COMPRESSION");
  }

  @ParameterizedTest
  @CsvSource({"a.JSON, JSON", "a.ndjson.gz, JSONL", "a.json.d/map.osm.bz2, XML", "-, XML"})
  void tellsTheFormatFromAName(String name, Format format) {
    assertThat(Format.ofFileName(name)).isEqualTo(format);
  }

  private static List<SourceSlice> drain(Splitter splitter) throws IOException {
    List<SourceSlice> slices = new ArrayList<>();
    for (SourceSlice slice; (slice = splitter.next()) != null; ) {
      slices.add(slice.copy());
    }
    return slices;
  }

  private static String declaration(String encoding) {
    return "<?xml version=\"1.0\" encoding=\"" + encoding + "\"?>";
  }
}
