package io.spinecut.formats;

import static io.spinecut.formats.Format.JSON;
import static io.spinecut.formats.Format.XML;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.tree.error.SpinecutException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tukaani.xz.LZMA2Options;
import org.tukaani.xz.XZOutputStream;

/** The limits that the manual states for a source: each at its value, and one past it. */
class SourceLimitsTest {
  private static final int KIB = 1 << 10;
  private static final int MIB = 1 << 20;
  private static final IngestOptions IN_SLICES = Outcome.whole(XML).withChunkBytes(64 * KIB);
  private static final String READ = "read";
  private static final String TOO_LONG = "TOO_LONG";
  private static final String EXPANSION = "ENTITY_EXPANSION";

  record Limit(String what, Format format, int most, String code, IntFunction<String> source) {
    @Override
    public String toString() {
      return what;
    }
  }

  static Stream<Limit> limits() {
    return Stream.of(
        new Limit("name", XML, 16 * KIB, TOO_LONG, n -> "<" + "a".repeat(n) + "/>"),
        new Limit(
            "attribute's name", XML, 16 * KIB, TOO_LONG, n -> "<a " + "b".repeat(n) + "=''/>"),
        new Limit(
            "reference", XML, 16 * KIB, TOO_LONG, n -> "<a>" + pad("&#", "0", "65", n) + ";</a>"),
        new Limit("key", JSON, 16 * KIB, TOO_LONG, n -> "{\"" + "k".repeat(n) + "\":1}"),
        new Limit("number", JSON, 16 * KIB, TOO_LONG, n -> "[" + "1".repeat(n) + "]"),
        new Limit(
            "tag", XML, 16 * MIB, TOO_LONG, n -> "<r>" + pad("<a b=''", " ", "/>", n) + "</r>"),
        new Limit(
            "attributes' bytes",
            XML,
            16 * MIB - 12 * KIB,
            TOO_LONG,
            n -> "<a b='" + "x".repeat(n - 1) + "'/>"),
        new Limit(
            "instruction's start",
            XML,
            16 * MIB,
            TOO_LONG,
            n -> "<r>" + pad("<?p", " ", "", n) + "x?></r>"),
        new Limit(
            "prolog", XML, 16 * MIB, TOO_LONG, n -> pad("<!DOCTYPE r [", " ", "]>", n) + "<r/>"),
        new Limit("attributes", XML, 60_000, TOO_LONG, n -> "<a" + each(n, " b%d=''") + "/>"),
        new Limit(
            "declaration",
            XML,
            KIB,
            TOO_LONG,
            n -> pad("<?xml version='1.0'", " ", "?>", n) + "<r/>"),
        new Limit("space", JSON, 4 * MIB, TOO_LONG, n -> "[0," + " ".repeat(n) + "1]"),
        new Limit(
            "defaults",
            XML,
            4 * KIB,
            TOO_LONG,
            n -> doctype("<!ATTLIST r a CDATA '" + "x".repeat(n - 1) + "'>", "")),
        new Limit(
            "expansion",
            XML,
            8 * MIB,
            EXPANSION,
            n -> doctype("<!ENTITY e '" + "x".repeat(n) + "'>", "&e;")),
        new Limit(
            "parameter entities",
            XML,
            16,
            EXPANSION,
            n -> doctype("<!ENTITY % p '" + " ".repeat(MIB) + "'>" + "%p;".repeat(n), "")),
        new Limit(
            "declared attributes",
            XML,
            10_000,
            TOO_LONG,
            n -> doctype("<!ATTLIST a" + each(n, " b%d CDATA #IMPLIED") + ">", "")),
        new Limit(
            "declarations' bytes",
            XML,
            24 * MIB / (16 * KIB + 15),
            TOO_LONG,
            n ->
                doctype(
                    "<!ATTLIST " + "a".repeat(16 * KIB) + each(n, " b%04d ID #IMPLIED") + ">", "")),
        new Limit("nesting", XML, 64, EXPANSION, SourceLimitsTest::nestedEntities));
  }

  @ParameterizedTest
  @MethodSource("limits")
  void holdsExactlyUnderEveryCut(Limit limit) {
    for (int chunkBytes : new int[] {7, MIB}) {
      IngestOptions options = Outcome.whole(limit.format).withChunkBytes(chunkBytes);
      assertThat(outcome(limit.source.apply(limit.most), options)).isEqualTo(READ);
      assertThat(outcome(limit.source.apply(limit.most + 1), options)).isEqualTo(limit.code);
    }
  }

  static Stream<Arguments> brieflySpelled() {
    return Stream.of(
        Arguments.of(XML, "<r a='" + "\"".repeat(4 * MIB) + "'/>"),
        Arguments.of(XML, "<r" + each(4_000, " a%d='" + "\"".repeat(KIB) + "&#39;'") + "/>"),
        Arguments.of(XML, "<r a=\"" + "'&#34;".repeat(5 * MIB / 2) + "\"/>"),
        Arguments.of(JSON, "{\"" + "\\b\\f".repeat(4 * KIB) + "\":1}"));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("brieflySpelled")
  void anExportKeepsTheLimitsThatItsSourceKept(Format format, String source) {
    IngestOptions options = Outcome.whole(format);
    byte[] exported = Outcome.exported(source.getBytes(UTF_8), options);
    boolean same =
        Outcome.of(exported, options).equals(Outcome.of(source.getBytes(UTF_8), options));
    assertThat(same).isTrue();
  }

  /** The table of names is replaced just as the instruction opens. */
  @Test
  void aLongInstructionMayFollowManyNames() {
    String letters = "abcdefghijklmnopqrstuvwyzABCDEFGHIJKLMNOPQRSTUVWYZ";
    IntFunction<String> name =
        n -> "" + letters.charAt(n / 2_500) + letters.charAt(n / 50 % 50) + letters.charAt(n % 50);
    String source =
        IntStream.range(0, 60_000).mapToObj(name).collect(joining("/><", "<r><", "/><e "))
            + IntStream.range(60_000, 69_000).mapToObj(name).collect(joining("=\"1\" "))
            + "=\"1\"><?p "
            + "x".repeat(256 * KIB + 1)
            + "?></e></r>\n";
    byte[] exported = Outcome.exported(source.getBytes(UTF_8), Outcome.whole(XML));
    assertThat(Arrays.mismatch(exported, source.getBytes(UTF_8))).isEqualTo(-1);
  }

  /** The parser reports neither kind of reference. */
  @Test
  void parameterEntitiesCountInsideDeclarationsAndOtherEntities() {
    String spaces = "<!ENTITY % p '" + " ".repeat(MIB) + "'>";
    for (String uses :
        List.of(
            "<!ELEMENT r " + "%p;".repeat(17) + "ANY>",
            "<!ENTITY % q '" + "&#37;p;".repeat(5) + "'><!ELEMENT r %q;%q;%q;%q; ANY>")) {
      IngestOptions options = Outcome.whole(XML).withDtd((spaces + uses).getBytes(UTF_8));
      assertThat(outcome("<r/>", options)).isEqualTo(EXPANSION);
    }
  }

  /** The parser lets a reference run on past the end of an entity. */
  @ParameterizedTest
  @CsvSource({"&#37;p, ;", "&#37;, p;"})
  void aReferenceMayNotBeSpliced(String start, String end) {
    String dtd =
        "<!ENTITY %% p '%s'><!ENTITY %% q '%s'><!ENTITY %% e '%s'>"
            .formatted(" ".repeat(KIB), start, ("%q;" + end).repeat(3));
    IngestOptions options = Outcome.whole(XML).withDtd(dtd.getBytes(UTF_8));
    assertThat(outcome("<r/>", options)).isEqualTo("MALFORMED_DTD");
  }

  @Test
  void anEntityMayEndWithAPercentSign() {
    String dtd =
        "<!ENTITY % a 'width CDATA \"100&#37;\"'><!ATTLIST r %a;>"
            + "<!ENTITY % p '&#37;'><!ENTITY %p; q ''>";
    assertThat(outcome("<r/>", Outcome.whole(XML).withDtd(dtd.getBytes(UTF_8)))).isEqualTo(READ);
  }

  /** Each costs the parser a search through the others, and it reports none. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedDeclarationsOfAttributesCount(boolean byEntity) {
    String repeats = " b9999 ID #IMPLIED".repeat(1_000);
    String dtd =
        "<!ENTITY %% p '%s'><!ATTLIST a%s%s>"
            .formatted(
                repeats,
                each(10_000, " b%d (x) #IMPLIED"),
                (byEntity ? "%p;" : repeats).repeat(100));
    assertThat(outcome("<r/>", Outcome.whole(XML).withDtd(dtd.getBytes(UTF_8))))
        .isEqualTo(TOO_LONG);
  }

  @ParameterizedTest
  @CsvSource({"14, true", "63, true", "14, false", "63, false"})
  void aTagThatEntitiesFilledReadsBack(int quarterMebibytes, boolean isRoot) {
    String tag = "<c a='" + "&e;".repeat(quarterMebibytes) + "'/>";
    String source =
        "<!DOCTYPE r [<!ENTITY e '%s'>]>%s"
            .formatted("&amp;".repeat(MIB / 4), isRoot ? tag : "<r><b/>" + tag + "<b/></r>");
    anExportKeepsTheLimitsThatItsSourceKept(XML, source);
    byte[] exported = Outcome.exported(source.getBytes(UTF_8), Outcome.whole(XML));
    assertThat(Arrays.mismatch(Outcome.exported(exported, IN_SLICES), exported)).isNegative();
  }

  /** No export is, and such a source takes several times the memory. */
  @Test
  void aTagInAnotherEncodingCountsAsItIsSpelled() {
    byte[] source = ("<r a='" + "&amp;".repeat(7 * MIB / 2) + "'/>").getBytes(UTF_16);
    assertThat(Outcome.of(source, IN_SLICES).substring(0, 9)).isEqualTo("!" + TOO_LONG);
  }

  /** The references come last, so a splitter that stops before them must be right to. */
  @ParameterizedTest
  @CsvSource({"0, true", "1, false", "2000000, false"})
  void aShortReferenceInATagCountsAsOneByte(int excess, boolean fits) {
    String source =
        "<r><c" + " ".repeat(15 * MIB - 9 + excess) + " a='" + "&#10;".repeat(MIB) + "'/></r>";
    assertThat(outcome(source, Outcome.whole(XML))).isEqualTo(fits ? READ : TOO_LONG);
    assertThat(outcome(source, IN_SLICES)).isEqualTo(fits ? READ : TOO_LONG);
  }

  @Test
  @ExpectedToFail(
      "files/08: an exported tag that defaults filled past its limits doesn't read back")
  void aTagThatDefaultsOverfilledReadsBack() {
    String source = "<!DOCTYPE r [<!ATTLIST r b CDATA ''>]><r" + each(60_000, " a%d=''") + "/>";
    anExportKeepsTheLimitsThatItsSourceKept(XML, source);
  }

  @Test
  void aLongTagAsksForItsMemoryFirst() throws IOException {
    byte[] source = ("<r a='" + "x".repeat(4 * MIB) + "'><b/></r>").getBytes(UTF_8);
    Splitter splitter = Splitter.open(new ByteArrayInputStream(source), XML, null, 64 * KIB);
    splitter.askBeforeGrowing(bytes -> {
      if (bytes > 4 * MIB) {
        throw SpinecutException.invalid(TOO_LONG, "no memory");
      }
    });
    assertThatThrownBy(splitter::next).hasMessage("no memory");
  }

  @Test
  void aSmallDtdThatExpandsAsksForItsMemoryFirst() {
    String source =
        doctype(
            "<!ENTITY a '%s'><!ENTITY b '%s'><!ATTLIST r c CDATA '%s'>"
                .formatted("x".repeat(KIB), "&a;".repeat(100), "&b;".repeat(100)),
            "");
    var in = new ByteArrayInputStream(source.getBytes(UTF_8));
    LongConsumer heap =
        bytes -> {
          if (bytes > 8 * MIB) {
            throw SpinecutException.invalid(TOO_LONG, "no memory");
          }
        };
    assertThatThrownBy(() -> Splitter.open(in, XML, null, MIB, heap)).hasMessage("no memory");
  }

  @Test
  void theEndOfAChainThatIsTooDeepMayStillBeUsed() {
    assertThat(outcome(nestedEntities(100).replace("<r>&e1;", "<r>&e37;"), Outcome.whole(XML)))
        .isEqualTo(READ);
  }

  @Test
  void aDtdFile() {
    IntFunction<IngestOptions> withDtd =
        n -> Outcome.whole(XML).withDtd(" ".repeat(n).getBytes(UTF_8));
    assertThat(outcome("<r/>", withDtd.apply(16 * MIB))).isEqualTo(READ);
    assertThat(outcome("<r/>", withDtd.apply(16 * MIB + 1))).isEqualTo(TOO_LONG);
  }

  /** Each of nine references reads a million bytes of text, and 3,000 of references. */
  @Test
  void theExpansionOfAllReferences() {
    String start =
        "<!DOCTYPE r [<!ENTITY k '%s'><!ENTITY m '%s'>]><r>%s"
            .formatted("x".repeat(1_000), "&k;".repeat(1_000), "&m;".repeat(8));
    int first = Math.ceilDiv(9 * 1_003_000 - 8 * MIB, 100);
    for (int chunkBytes : new int[] {7, MIB}) {
      IngestOptions options = Outcome.whole(XML).withChunkBytes(chunkBytes);
      assertThat(outcome(pad(start, " ", "", first) + "&m;</r>", options)).isEqualTo(READ);
      assertThat(outcome(pad(start, " ", "", first - 1) + "&m;</r>", options)).isEqualTo(EXPANSION);
    }
  }

  /** Its block's header names a dictionary of 96 MiB, and then the next size, 128 MiB. */
  @Test
  void theMemoryToUnpackXz() throws IOException {
    var packed = new ByteArrayOutputStream();
    try (var out = new XZOutputStream(packed, new LZMA2Options(0))) {
      out.write("<a/>".getBytes(UTF_8));
    }
    IntFunction<String> withDictionary =
        size -> {
          byte[] source = packed.toByteArray();
          source[16] = (byte) size;
          CRC32 checksum = new CRC32();
          checksum.update(source, 12, 8);
          ByteBuffer.wrap(source).order(LITTLE_ENDIAN).putInt(20, (int) checksum.getValue());
          return Outcome.of(source, Outcome.whole(XML));
        };
    assertThat(withDictionary.apply(30)).isEqualTo("(a)");
    assertThat(withDictionary.apply(31)).startsWith("!TOO_LONG").contains("memory");
  }

  private static String outcome(String source, IngestOptions options) {
    try (var _ = LocalIngest.inMemory(source, options)) {
      return READ;
    } catch (SpinecutException e) {
      return e.code();
    }
  }

  private static String pad(String start, String filler, String end, int length) {
    return start + filler.repeat(length - start.length() - end.length()) + end;
  }

  private static String each(int count, String format) {
    return IntStream.range(0, count).mapToObj(format::formatted).collect(joining());
  }

  private static String doctype(String declarations, String content) {
    return "<!DOCTYPE r [" + declarations + "]><r>" + content + "</r>";
  }

  private static String nestedEntities(int depth) {
    String inner =
        IntStream.range(1, depth)
            .mapToObj(level -> "<!ENTITY e%d '&e%d;'>".formatted(level, level + 1))
            .collect(joining());
    return doctype(inner + "<!ENTITY e" + depth + " 'x'>", "&e1;");
  }
}
