package io.spinecut.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.source.SourceSlice;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sources that are hard to cut: no limit depends on the cut, and no slice has too many nodes. */
class SplitterTest {
  private static final IngestOptions XML = Outcome.whole(Format.XML);
  private static final int MEBIBYTE = 1 << 20;
  private static final String DOCTYPE =
      "<!DOCTYPE r [<!ENTITY a-long-name-for-an-element '<b/>'><!ENTITY nothing-at-all ''>]>";

  @ParameterizedTest
  @CsvSource({"<![CDATA[]]>", "&nothing-at-all;<![CDATA[]]>"})
  void aRunWithoutACutHasOneLimit(String part) {
    int most = 16 * MEBIBYTE / part.length();
    assertThat(outcome(DOCTYPE + "<r>x" + part.repeat(most) + "</r>")).isEqualTo("(r 'x')");
    for (int count : new int[] {most + 1, most + most / 4}) {
      assertThat(outcome(DOCTYPE + "<r>x" + part.repeat(count) + "</r>"))
          .startsWith("!TOO_LONG Line 1, byte " + (DOCTYPE.length() + 4));
    }
  }

  @Test
  void entitiesThatStartWithAnElementHaveNoLimit() {
    Cuts.assertSame(
        outcome(DOCTYPE + "<r>x" + "&a-long-name-for-an-element;".repeat(700_000) + "y</r>"),
        "(r 'x'" + "(b)".repeat(700_000) + " 'y')",
        "nodes");
  }

  @Test
  void aChainWithCdataBeforeEachEndTagIsCut() {
    String text = "x".repeat(200);
    Cuts.assertSame(
        outcome("<a>".repeat(90_000) + ("<![CDATA[" + text + "]]></a>").repeat(90_000)),
        "(a".repeat(90_000) + (" '" + text + "')").repeat(90_000),
        "nodes");
  }

  @Test
  void longThingsThatAreEachAllowedMayFollowOneAnother() {
    String spaces = " ".repeat(10 * MEBIBYTE);
    assertThat(
            outcome("<r" + spaces + ">" + "<![CDATA[]]>".repeat(MEBIBYTE) + "</r" + spaces + ">"))
        .isEqualTo("(r)");
    assertThat(outcome("<r><?p" + spaces + spaces + "x?></r>"))
        .startsWith("!TOO_LONG Line 1, byte 3");
    Cuts.assertSame(
        outcome("<r><?p x" + spaces + spaces + "?></r>"),
        "(r ?p'x" + spaces + spaces + "')",
        "nodes");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"JSON | [ | ] | 1", "JSON | [1, | ,1] | 2", "XML | <a> | </a> | 1"})
  void aSliceHasAQuarterAsManyNodesAsItMayHaveBytes(
      Format format, String open, String close, int marks) throws IOException {
    String middle = format == Format.XML ? "<b/>" : "0";
    byte[] source = (open.repeat(600_000) + middle + close.repeat(600_000)).getBytes(UTF_8);
    Splitter splitter = Splitter.open(new ByteArrayInputStream(source), format, null, MEBIBYTE);
    for (SourceSlice slice; (slice = splitter.next()) != null; ) {
      long levels = Math.abs((slice.isLast() ? 0 : slice.to().depth()) - slice.from().depth());
      assertThat(marks * levels).isLessThan(MEBIBYTE / 4 + 200);
    }
    assertThat(Outcome.exported(source, Outcome.whole(format).withChunkBytes(MEBIBYTE)))
        .startsWith(source);
  }

  private static String outcome(String source) {
    return Cuts.at(source.getBytes(UTF_8), XML, 1000, 3 * MEBIBYTE);
  }
}
