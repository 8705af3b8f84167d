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
import org.junit.jupiter.params.provider.CsvSource;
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

  /** A thread whose posts overlap too much to read each whole. Its fields have markup elsewhere. */
  static final LocalDocument THREAD =
      LocalIngest.inMemory(
          "<f><o>%s<k><b/></k></o>%s%s</f>"
              .formatted(
                  each(100, "<x%1$d><b/></x%1$d>", ""),
                  each(1_000, "<p><k>%d</k><t>" + "word ".repeat(200) + "</t>", ""),
                  "</p>".repeat(1_000)),
          IngestOptions.of(Format.XML));

  static String each(int count, String form, String separator) {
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          //p[%s and k = 999 and %s] ~ not(x%d = 1) ~ ' and ' ~ 8
          //p[%s and k = 999 and %s] ~ not(x%d = 1) ~ ' and ' ~ 98
          //p[%s and k = 999 and %s] ~ not(x%d + 1 > 0) ~ ' and ' ~ 30
          //p[%s and k = 999 and %s] ~ not(x%d = t) ~ ' and ' ~ 14
          //p[%s and k = 999 and %s] ~ not(x%d = t) ~ ' and ' ~ 4
          //p[not(%s or k != 999 or not(%s))] ~ x%d = 1 ~ ' or ' ~ 98
          //p%s[k = 999][%s] ~ [not(x%d = 1)] ~ '' ~ 98
          for $p in //p %s where $p/k = 999 where $p/(%s) return $p ~ where not($p/x%d = 1) ~ ' ' ~ 98
          //p[%s if (k != 999) then false() else %s] ~ if (x%d = 1) then false() else ~ ' ' ~ 40
          """)
  void aLateTestGuardsAWholeValue(String form, String test, String separator, int tests) {
    String query = form.formatted(each(tests, test, separator), "count(tokenize(.)) > 0");
    assertThat(Answers.of("count(" + query + ")", THREAD)).isEqualTo("1");
  }

  @Test
  void withoutThatTestTheValuesOverlapTooMuch() {
    String query =
        "count(//p[%s and count(tokenize(.)) > 0])".formatted(each(30, "not(x%d = 1)", " and "));
    assertThat(Answers.of(query, THREAD)).isEqualTo("error STRING_TOO_LONG");
  }

  @Test
  void aWhereHasAHundredTests() {
    String query =
        "for $r in /json/_ where %s return string($r/f0)"
            .formatted(each(100, "not($r/g%d > 1)", " and "));
    assertThat(Answers.of(query, RECORDS)).isEqualTo("2");
  }

  @Test
  void anElseIfIsNoBracket() {
    String query =
        "/json/_/(%s 'other')".formatted(each(100, "if (f0 + 97 = %1$d) then 'c%1$d' else", " "));
    assertThat(Answers.of(query, RECORDS)).isEqualTo("c99; c99");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          /json/_/string((%s f0)[1]) ~ x%d, ~ 8
          /json/_/string((%s f0)[1]) ~ x%d, ~ 100
          /json/_/number((%s f0)[1]) ~ @x%d, ~ 190
          /json/_/normalize-space(head((%s f0))) ~ x%d/text(), ~ 20
          /json/_/upper-case(%s f0) ~ if (f1 = 3%1$d) then x%1$d else ~ 30
          /json/_/upper-case(%s f0/string()) ~ if (f1 = 3%1$d) then x%1$d/string() else ~ 30
          for $r in /json/_ let $x := () %s return string(($x, $r/f0)[1]) ~ let $x := ($x, $r/x%d)[1] ~ 32
          """)
  void aFunctionTakesTheFirstOfManyFields(String form, String field, int fields) {
    assertThat(Answers.of(form.formatted(each(fields, field, " ")), RECORDS)).isEqualTo("2; 2");
  }

  @Test
  void theGreatestOfManyFieldsIsTaken() {
    String query = "/json/_/max((%s, f0 + 1))".formatted(each(120, "g%d", ", "));
    assertThat(Answers.of(query, RECORDS)).isEqualTo("3; 3");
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

  @Test
  void theLastOfManyTestsOfWholeValuesGuardsAnother() {
    String query =
        "count(//p[%s and concat(k, '!') = '999!' and count(tokenize(.)) > 0])"
            .formatted(each(30, "not(x%d = t)", " and "));
    assertThat(Answers.of(query, THREAD)).isEqualTo("1");
  }
}
