package io.spinecut.query.lower;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Conditions that test each of a record's many fields. */
class LongConditionsTest {
  private static final int FIELDS = 60;

  /** The second record fails its last test but one, which guards a value that is no number. */
  private static final LocalDocument RECORDS =
      LocalIngest.inMemory(
          "[{%s}, {%s, \"f58\": 0, \"f59\": \"x\"}]"
              .formatted(
                  each(FIELDS, "\"f%1$d\": 2, \"g%1$d\": 2", ", "),
                  each(FIELDS - 2, "\"f%d\": 2", ", ")),
          IngestOptions.of(Format.JSON));

  private static String each(int count, String form, String separator) {
    return IntStream.range(0, count).mapToObj(form::formatted).collect(joining(separator));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/json/_[%s]|f%d > 1| and ",
        "/json/_[not(%s)]|f%d < 1| or ",
        "/json/_%s|[f%d > 1]|",
        "(/json/_)%s|[f%d > 1]|",
        "for $r in /json/_ %s return $r|where $r/f%d > 1| "
      })
  void eachTestGuardsThoseAfterIt(String form) {
    String[] parts = form.split("\\|", -1);
    String query = "count(" + parts[0].formatted(each(FIELDS, parts[1], parts[2])) + ")";
    assertThat(Answers.of(query, RECORDS)).isEqualTo("1");
    assertThat(Answers.of(query.replace("f58", "f57"), RECORDS)).isEqualTo("error NOT_A_NUMBER");
  }

  @Test
  void childElementsAreTestedLikeMembers() {
    String fields = each(29, "<f%1$d>2</f%1$d>", "");
    String xml = "<r><p>%1$s<f29>2</f29></p><p>%1$s<f29>1</f29></p><p/></r>".formatted(fields);
    LocalDocument document = LocalIngest.inMemory(xml, IngestOptions.of(Format.XML));
    String query = "count(//p[%s])".formatted(each(30, "f%d > 1", " and "));
    assertThat(Answers.of(query, document)).isEqualTo("1");
  }

  @Test
  void choicesFollowOneAnother() {
    String query =
        "/json/_/(%s 0)".formatted(each(40, "if (f%1$d = 41 - %1$d) then %1$d else", " "));
    assertThat(Answers.of(query, RECORDS)).isEqualTo("39; 39");
  }

  @Test
  void fiftyPairsOfFieldsAreCompared() {
    String query = "count(/json/_[%s])".formatted(each(50, "f%1$d = g%1$d", " and "));
    assertThat(Answers.of(query, RECORDS)).isEqualTo("1");
  }
}
