package io.spinecut.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import io.spinecut.tree.TileLimits;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The tokenizers against Woodstox and Jackson, and against themselves under other cuts. */
class DifferentialTest {
  private static final int MUTATIONS = Integer.getInteger("spinecut.mutations", 600);

  @ParameterizedTest
  @EnumSource
  void samplesCutAtEveryByteMatchThePeer(Format format) {
    for (String sample : Samples.of(format)) {
      assertThat(Cuts.everywhere(sample, format))
          .doesNotStartWith("!")
          .isEqualTo(Peers.read(sample.getBytes(UTF_8), format));
    }
  }

  /** The tokenizer guesses each attribute's name and quote from the one before. */
  @Test
  void attributesThatNearlyRepeatMatchThePeer() {
    var random = new Random(3);
    List<String> spaces = List.of(" ", " ", " ", " ", "  ", "\n\t");
    StringBuilder text = new StringBuilder("<r>");
    for (int element = 0; element < 5_000; element++) {
      text.append("<a");
      for (int length = 1; length < 16; length += 1 + random.nextInt(4) / 3) {
        String quote = random.nextInt(8) == 0 ? "'" : "\"";
        text.append(spaces.get(random.nextInt(spaces.size())))
            .append("n".repeat(length - 1))
            .append(random.nextInt(8) == 0 ? 'x' : 'y')
            .append("=" + quote + element + quote);
      }
      text.append(random.nextBoolean() ? "/>" : " />");
    }
    byte[] source = text.append("</r>").toString().getBytes(UTF_8);
    Cuts.assertSame(
        Cuts.at(source, Outcome.whole(Format.XML), 100_000), Peers.read(source, Format.XML), "");
  }

  @ParameterizedTest
  @EnumSource
  void everyPrefixHasOneOutcome(Format format) {
    for (String sample : Samples.of(format)) {
      for (int length = 0; length <= sample.length(); length++) {
        TokenizerProperties.check(sample.substring(0, length).getBytes(UTF_8), format);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void damagedSamplesHaveOneOutcome(Format format) {
    var random = new Random(format.ordinal());
    List<String> samples = Samples.of(format);
    for (int i = 0; i < MUTATIONS; i++) {
      byte[] source = samples.get(random.nextInt(samples.size())).getBytes(UTF_8);
      for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
        source = splice(source, random);
      }
      TokenizerProperties.check(source, format);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aLongValueAnywhereInASampleHasOneOutcome(Format format) {
    for (String sample : Samples.of(format)) {
      for (int at = 0; at < sample.length(); at += 3) {
        String source =
            sample.substring(0, at) + TokenizerProperties.STRETCH + sample.substring(at);
        TokenizerProperties.check(source.getBytes(UTF_8), format);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void everyShapeMatchesThePeerAndItsGuessesHold(Shape shape) {
    for (Format format : Format.values()) {
      Notation notation = Notation.valueOf(format.name());
      if (!shape.supports(notation)) {
        continue;
      }
      byte[] source = SyntheticDocument.ofSize(shape, notation, 300_000, 0, 7).toBytes();
      IngestOptions options = Outcome.whole(format).withChunkBytes(20_011).withThreads(2);
      String expected = Peers.read(source, format);
      Cuts.assertSame(Outcome.of(source, options), expected, format + " in slices");
      var ranges = new RangeIngest(source, options);
      Cuts.assertSame(ranges.outcome(source.length / 7 + 1), expected, format + " in ranges");
      assertThat(ranges.guesses()).isEqualTo(6);
      assertThat(ranges.refuted()).isZero();
      Cuts.assertSame(Outcome.of(Outcome.exported(source, options), options), expected, "export");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\r\n "})
  void aGuessInsideALongRecordHoldsPastItsEnd(String indent) {
    String open = "{~\"s\":~\"%s\",~\"c\":[~".formatted("]x".repeat(200)).replace("~", indent);
    String record = open.repeat(4_000) + (indent + "]}").repeat(4_000);
    byte[] source = (record + "\n7\n").repeat(3).getBytes(UTF_8);
    IngestOptions options = Outcome.whole(Format.JSONL);
    var ranges = new RangeIngest(source, options.withChunkBytes(50_021));
    Cuts.assertSame(ranges.outcome(1_800_007), Outcome.of(source, options), "in ranges");
    assertThat(ranges.guesses()).isEqualTo(2);
    assertThat(ranges.refuted()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " ", "\n", "\r", "\n\036", ",\n"})
  void valuesAreOneArrayHoweverTheyAreSeparated(String separator) {
    for (String indent : List.of("", "\n", "\r\n  ")) {
      String record = "{~\"n\":~[~1,~{~}~],~\"s\":~\"}{ \\\"x\"~}".replace("~", indent);
      byte[] source = (record + separator).repeat(3_000).getBytes(UTF_8);
      byte[] array = ("[" + (record + ",").repeat(2_999) + record + "]").getBytes(UTF_8);
      var ranges = new RangeIngest(source, Outcome.whole(Format.JSONL).withChunkBytes(5_003));
      Cuts.assertSame(ranges.outcome(9_973), Peers.read(array, Format.JSON), "in ranges");
      assertThat(ranges.guesses()).isGreaterThan(5);
      // A comma between records looks like one in an array.
      assertThat(ranges.refuted() == 0).isEqualTo(!separator.contains(","));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"1 ", "\"a\"", "null\r"})
  void scalarsOnOneLineCanBeCut(String value) {
    IngestOptions options = Outcome.whole(Format.JSONL).withChunkBytes(100);
    assertThat(LocalIngest.inMemory(value.repeat(1_000), options).chunks()).hasSizeGreaterThan(15);
  }

  /** Small tiles and many names make the quick loops hand over at cuts, spills and prunings. */
  @ParameterizedTest
  @CsvSource({"XML, 1", "XML, 40", "XML, 32768", "JSON, 1", "JSON, 40", "JSON, 32768"})
  void aLongWalkUpAndDownMatchesThePeer(Format format, int tileRows) {
    byte[] source = walk(format == Format.XML, tileRows == 1 ? 5_000 : 150_000).getBytes(UTF_8);
    IngestOptions options = Outcome.whole(format).withTileRows(tileRows);
    Cuts.assertSame(
        Cuts.at(source, options, source.length / 5), Peers.read(source, format), "peer");
  }

  /** Mostly downwards for half of its steps, and then mostly upwards. Half of the names are new. */
  private static String walk(boolean xml, int steps) {
    String[] values = {"", "7", "-12", "007", "1.50", "word", "12345678", "a longer value, é"};
    Random random = new Random(steps);
    var text = new StringBuilder(xml ? "<r>" : "{\"r\":0");
    var ends = new ArrayDeque<String>();
    for (int step = 0; step < steps; step++) {
      String name = random.nextBoolean() ? "n" + step : "common-name".substring(random.nextInt(6));
      String value = values[random.nextInt(values.length)];
      int choice = random.nextInt(10) + (step < steps / 2 ? 0 : 3);
      if (choice < 4) {
        text.append((xml ? "<%s v='%s'>" : ",\"%s\":[{\"v\":\"%s\"").formatted(name, value));
        ends.push(xml ? "</" + name + ">" : "}]");
      } else if (choice < 9 || ends.isEmpty()) {
        text.append((xml ? "<%1$s>%2$s</%1$s>%2$s" : ",\"%s\":\"%s\"").formatted(name, value));
      } else {
        text.append(ends.pop());
      }
    }
    ends.forEach(text::append);
    return text.append(xml ? "</r>" : "}").toString();
  }

  /** A name's first use takes the slow way and later ones the quick, at each place in a vector. */
  @ParameterizedTest
  @CsvSource({"XML, 4", "XML, 262144", "JSON, 4", "JSON, 262144"})
  void escapesAndWideCharactersAreCopiedAsThePeerReadsThem(Format format, int fragmentBytes) {
    boolean xml = format == Format.XML;
    String[] parts =
        (xml
                ? "&lt;|&amp;|&quot;|&#65;|&#x1D11E;|&#13;|\r|\r\n|\n|\t|]|]]x|'|é|€|𝄞|\ufffd|\uffbe|7"
                : "\\n|\\\\|\\\"|\\/|\\u0041|\\u20ac|\\ud834\\udd1e|\\u0000|é|€|𝄞|\uffff|\ufffe|7")
            .split("\\|");
    Random random = new Random(1);
    var text = new StringBuilder(xml ? "<r>" : "[0");
    for (int item = 0; item < 3_000; item++) {
      var value = new StringBuilder();
      for (int left = item % 500 == 499 ? 400 + item / 2 : random.nextInt(5); left > 0; left--) {
        value.append("x".repeat(random.nextInt(2) * random.nextInt(140)));
        value.append(parts[random.nextInt(parts.length)]);
      }
      text.append((xml ? "<e a=\"%1$s\">%1$s</e>" : ",{\"a\":\"%1$s\"},\"%1$s\"").formatted(value));
    }
    byte[] source = text.append(xml ? "</r>" : "]").toString().getBytes(UTF_8);
    IngestOptions options = Outcome.whole(format).withTiles(new TileLimits(999, fragmentBytes));
    Cuts.assertSame(Cuts.at(source, options, 50_000), Peers.read(source, format), "peer");
  }

  /** The quick way must leave each fault to the slow one, which a cut before it takes at once. */
  @Test
  void aFaultAfterKnownNamesIsRefusedAsAnywhere() {
    for (String fault : List.of("&#0;", "&#x;", "&x;", "& ", "\u0001", "\ufffe", "\uffff", "<")) {
      for (String node : List.of("<e>long enough %s</e>", "<e a='long enough %s'/>")) {
        String source = "<r><e a=''/>" + node.formatted(fault) + "</r>";
        assertThat(Cuts.everywhere(source, Format.XML)).as(source).startsWith("!");
      }
    }
    for (String node : List.of("<e>]]></e>", "<e>]]]></e>", "<e></ee>", "<e a='1' a='1'/>")) {
      assertThat(Cuts.everywhere("<r><e a=''/>" + node + "</r>", Format.XML)).startsWith("!");
    }
    for (String fault : List.of("\\x", "\\u12", "\\ud834\\u", "\n", "\":\"")) {
      String source = "[\"\",\"long enough " + fault + "\"]";
      assertThat(Cuts.everywhere(source, Format.JSON)).as(source).startsWith("!");
    }
  }

  /** Found by fuzzing. */
  @Test
  void halfASurrogatePairInAKeyIsReplacedAsInAValue() {
    String source = "{\"\\uDBFF55\":0}";
    assertThat(Cuts.everywhere(source, Format.JSON))
        .isEqualTo("(json:object(\ufffd55:number '0'))");
    TokenizerProperties.check(source.getBytes(UTF_8), Format.JSON);
  }

  /** Replaces up to three bytes with up to three from elsewhere in the source. */
  private static byte[] splice(byte[] source, Random random) {
    int at = random.nextInt(source.length + 1);
    int resume = Math.min(source.length, at + random.nextInt(4));
    int from = random.nextInt(source.length + 1);
    var out = new ByteArrayOutputStream();
    out.write(source, 0, at);
    out.write(source, from, Math.min(source.length - from, random.nextInt(4)));
    out.write(source, resume, source.length - resume);
    return out.toByteArray();
  }
}
