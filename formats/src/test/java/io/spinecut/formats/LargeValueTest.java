package io.spinecut.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.source.Limits;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Values that span slices, deep and wide documents, and the limits. */
class LargeValueTest {
  private static final int LONG = Limits.UNCUT_VALUE_BYTES;

  /** The sizes move the first cut through every byte of the repeated part. A ~ stands for CRLF. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          XML   | <r><a>              | é~&amp;]]x𝄞&#x20AC;>    | </a><b/></r>
          XML   | <a>                 | &#x4e2d;                | </a>
          XML   | <a>x<![CDATA[       | <b>]]~é]&               | ]]>y</a>
          XML   | <a>                 | <![CDATA[]]><![CDATA[x]]> | </a>
          XML   | <a><!--             | <b>-é~?>                | --></a>
          XML   | <!--                | x-y                     | --><a/>
          XML   | <a/><?p             | ` é?~-->`               | ?>
          XML   | <a/>                | ~<!--c-->               | <?p?>
          XML   | <a/>                | ~                       | <?p?>
          XML   | <!DOCTYPE a [<!ENTITY b '<b/>'><!ENTITY n ''>]><a> | &b;&n;&b;x | </a>
          JSON  | {"k":["             | é\\\\\\"\\ud834\\udd1e],x\\u0041yyyyyy | ",1]}
          JSON  | "                   | \\\\                    | "
          JSONL | 1~{"k":"            | 𝄞\\n,[plain             | "}~2
          """)
  void aLongValueStaysOneNode(Format format, String before, String part, String after) {
    String text = before + part.repeat(3 * LONG / part.length()) + after;
    byte[] source = text.replace("~", "\r\n").getBytes(UTF_8);
    IngestOptions options = Outcome.whole(format);
    int[] sizes = IntStream.range(LONG + 100, LONG + 140).toArray();
    Cuts.assertSame(Cuts.at(source, options, sizes), Peers.read(source, format), "beside the peer");
    try (LocalDocument document = LocalIngest.inMemory(source, options.withChunkBytes(LONG))) {
      assertThat(document.chunks()).hasSizeGreaterThan(1);
    }
  }

  /** The last slice starts inside the value, and then closes one level or a few. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          XML  | <a>   | <!-- | --> | <b>1</b> | </a>
          JSON | [0,   | "    | "   | ,[1]     | ]
          """)
  void levelsCloseAfterALongValue(
      Format format, String open, String before, String after, String sibling, String close) {
    for (int levels = 1; levels <= 5; levels++) {
      String value = before + "x".repeat(3 * LONG) + after;
      String text =
          open.repeat(20) + value + (sibling + close).repeat(levels) + sibling.repeat(LONG);
      byte[] source = (text + close.repeat(20 - levels)).getBytes(UTF_8);
      String outcome = Cuts.at(source, Outcome.whole(format), LONG + 100, 2 * LONG);
      Cuts.assertSame(outcome, Peers.read(source, format), "beside the peer");
    }
  }

  @Test
  void megabytesOfEscapedTextStayOneNode() {
    byte[] source = ("<a>" + "some text &lt; ".repeat(300_000) + "</a>").getBytes(UTF_8);
    String outcome = Cuts.at(source, Outcome.whole(Format.XML), 3_000_000);
    Cuts.assertSame(outcome, Peers.read(source, Format.XML), "beside the peer");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          XML  | <r><a b=' | x   | 20000000 | '/></r> | TOO_LONG Line 1, byte 3
          XML  | <r><      | x   | 20000    | /></r>  | TOO_LONG Line 1, byte 4
          XML  | <r>       | x   | 200000   | ]]></r> | MALFORMED_XML Line 1, byte 200003
          JSON | [0,       | 1   | 20000000 | ]       | TOO_LONG Line 1, byte 3
          JSON | [0,       | ` ` | 20000000 | 1]      | TOO_LONG Line 1, byte 3
          JSON | {"a":0,"  | k   | 200000   | ":1}    | TOO_LONG Line 1, byte 7
          """)
  void refusesAtOneByte(
      Format format, String before, String part, int count, String after, String start) {
    byte[] source = (before + part.repeat(count) + after).getBytes(UTF_8);
    assertThat(Cuts.at(source, Outcome.whole(format), 1, 100_000)).startsWith("!" + start);
  }

  @Test
  void deepAndWideJsonComesBackByteForByte(@TempDir Path folder) throws IOException {
    String deep = "{\"c\":[".repeat(500_000) + "],\"w\":1}".repeat(500_000);
    String wide =
        IntStream.range(0, 500_000)
            .mapToObj(key -> "\"k" + key + "\":" + key)
            .collect(Collectors.joining(",", "{", "}"));
    byte[] source = (deep + "\n" + wide + "\n").getBytes(UTF_8);
    IngestOptions options = IngestOptions.of(Format.JSONL).withChunkBytes(1 << 20);
    var out = new ByteArrayOutputStream();
    try (var document = LocalIngest.onDisk(new ByteArrayInputStream(source), options, folder)) {
      Exporter.export(document.manifest(), document.chunks()::get, out);
    }
    Cuts.assertSame(out.toString(UTF_8), new String(source, UTF_8), "exported");
    assertThat(folder).isEmptyDirectory();
  }

  /** The document is deep, so its tiles are written when it is sealed. */
  @Test
  void proseReadsTheSameWithAnAlphabetAndWithout() {
    Random random = new Random(1);
    var text = new StringBuilder();
    for (int level = 0; level < 2_000; level++) {
      text.append("<a>");
      random.ints(100, 'a', 'z').forEach(text::appendCodePoint);
    }
    byte[] source = text.append("</a>".repeat(2_000)).toString().getBytes(UTF_8);
    IngestOptions with = Outcome.whole(Format.XML).withChunkBytes(source.length / 2);
    IngestOptions without = with.withTiles(with.tiles().withoutAlphabets());
    Cuts.assertSame(Outcome.of(source, with), Peers.read(source, Format.XML), "with");
    Cuts.assertSame(Outcome.of(source, without), Peers.read(source, Format.XML), "without");
    assertThat(LocalIngest.inMemory(source, with).manifest().storedBytes()).isLessThan(150_000);
    assertThat(LocalIngest.inMemory(source, without).manifest().storedBytes())
        .isGreaterThan(190_000);
  }
}
