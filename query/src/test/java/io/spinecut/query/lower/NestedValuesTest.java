package io.spinecut.query.lower;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.LocalExecutor;
import io.spinecut.query.Query;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The string values of a chain's elements, which together are quadratic in its depth. */
class NestedValuesTest {
  private static final int DEPTH = 40_000;

  private static LocalDocument chain(String before, String middle, String after, int chunkBytes) {
    String xml = ("<a>" + before).repeat(DEPTH) + middle + (after + "</a>").repeat(DEPTH);
    return LocalIngest.inMemory(xml, IngestOptions.of(Format.XML).withChunkBytes(chunkBytes));
  }

  @ParameterizedTest
  @ValueSource(ints = {5_000, 10_000_000})
  void patternsAndCasesTakeAValueOfAnyLength(int chunkBytes) {
    LocalDocument document = chain("Open up ", "<b>Cœ</b>UR", " shut", chunkBytes);
    assertThat(Answers.of("count(//*[matches(., '(up Open ){2}.*œU')])", document))
        .isEqualTo("39998");
    assertThat(Answers.of("count(//*[matches(., '^((Open up ){2})*C\\w+( shut)+$')])", document))
        .isEqualTo("20000");
    assertThat(Answers.of("count(//*[matches(upper-case(.), 'ŒUR( SHUT){3}')])", document))
        .isEqualTo("39998");
    assertThat(Answers.of("count(//*[contains(lower-case(.), 'cœur shut shut')])", document))
        .isEqualTo("39999");
    assertThat(Answers.of("count(//*[lower-case(.) = ('open up cœur shut', 'cœ')])", document))
        .isEqualTo("2");
    assertThat(Answers.of("count(//*[ends-with(upper-case(.), 'R SHUT SHUT')])", document))
        .isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(ints = {5_000, 10_000_000})
  void readingTheSameTextForEveryAncestorIsRefused(int chunkBytes) {
    LocalDocument document = chain("x", "", "", chunkBytes);
    assertThat(Answers.of("count(//a[replace(., 'x', 'y') = 'yy'])", document))
        .isEqualTo("error STRING_TOO_LONG");
    assertThat(Answers.of("count(distinct-values(//a))", document))
        .isEqualTo("error STRING_TOO_LONG");
    assertThat(Answers.of("count(//a[count(.//a) < 500][replace(., 'x', 'y') = 'yy'])", document))
        .isEqualTo("1");
    assertThat(Answers.of("//a/string()", document)).startsWith("x".repeat(DEPTH) + "; ");
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 1_000})
  void aLetterMayChangeItsLengthWithItsCase(int chunkBytes) {
    LocalDocument document =
        LocalIngest.inMemory(
            "<a>Ⱥ<b>\u212aÉ</b><c>İ</c>X</a>",
            IngestOptions.of(Format.XML).withChunkBytes(chunkBytes));
    assertThat(Answers.of("//*[contains(lower-case(.), 'ké')]", document)).isEqualTo("a#1; b#3");
    assertThat(Answers.of("//*[matches(lower-case(.), '^ⱥ.*x$')]", document)).isEqualTo("a#1");
  }

  /** Only the tiles near a page are read, and the text of its nodes may be far down or far up. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1_995, 2_001, 3_950, 3_995})
  void aListedNodeShowsTheStartOfItsValue(int offset) {
    int depth = 4_000;
    List<String> before = new ArrayList<>();
    List<String> after = new ArrayList<>();
    StringBuilder xml = new StringBuilder();
    for (int level = 0; level < depth; level++) {
      before.add(level < depth / 2 && level % 3 == 0 ? "" + level % 10 : "");
      after.add("" + (char) ('a' + level % 26));
      xml.append("<a>").append(before.getLast());
    }
    after.reversed().forEach(text -> xml.append(text).append("</a>"));
    LocalDocument document =
        LocalIngest.inMemory(
            xml.toString(), IngestOptions.of(Format.XML).withChunkBytes(3_000).withTileRows(40));
    Answer.Table page =
        (Answer.Table)
            Query.parse("//a")
                .run(document.manifest(), new Page(offset, 5), new LocalExecutor(document.chunks()))
                .answer();
    assertThat(page.rows()).hasSize(5);
    for (int at = 0; at < 5; at++) {
      String value =
          String.join("", before.subList(offset + at, depth))
              + String.join("", after.subList(offset + at, depth).reversed());
      assertThat(((Answer.Node) page.rows().get(at).getFirst()).text())
          .isEqualTo(value.length() > 200 ? value.substring(0, 200) + "…" : value);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 1_000})
  void aSigmaIsFinalOnlyAtTheEndOfTheWholeWord(int chunkBytes) {
    LocalDocument document =
        LocalIngest.inMemory(
            "<a>ΟΣ<b>ΟΣ</b></a>", IngestOptions.of(Format.XML).withChunkBytes(chunkBytes));
    assertThat(Answers.of("//*[contains(lower-case(.), 'σος')]", document)).isEqualTo("a#1");
    assertThat(Answers.of("//*[matches(lower-case(.), '^ος')]", document)).isEqualTo("b#3");
  }
}
