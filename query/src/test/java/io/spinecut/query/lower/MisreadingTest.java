package io.spinecut.query.lower;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.formats.LocalSet;
import io.spinecut.query.Query;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Queries that would mislead on a document, under several cuts, and with few names or many. */
class MisreadingTest {
  private static final String XML =
      """
      <set xmlns="urn:a" xmlns:m="urn:m">%s<mass>2</mass><title xmlns:k="urn:m" k:id="1" id="2">3</title>
      <m:title m:id="4">5</m:title><box xmlns:c="urn:a"><c:mass>7</c:mass></box></set>\
      """;
  private static final String JSON =
      """
      {"pad": {%s}, "rows": [{"2020": 7, "2020-01": 1, "@type": "Cat", "$ref": 1, "a key": "x", "km/h": 9,
       "this and that": 1, "a-b": 2, "a": 5, "b": 3, "user": {"id": 11}, "dc:title": 4, "t": "2024-05-19"}],
       "both": [{"id": 1}], "more": {"both": {"id": 2}}}\
      """;
  private static final int MANY = 1_500;

  private static final List<LocalDocument> XMLS = documents(XML, Format.XML, "<n%d/>", "");
  private static final List<LocalDocument> JSONS =
      documents(JSON, Format.JSON, "\"n%d\":[{}]", ",");

  private static List<LocalDocument> documents(
      String frame, Format format, String name, String separator) {
    return Stream.of(frame.formatted(""), frame.formatted(repeated(MANY, name, separator)))
        .flatMap(text -> Stream.of(1, 7, 150).map(chunks -> ingest(text, format, chunks)))
        .toList();
  }

  private static String repeated(int count, String form, String separator) {
    return IntStream.range(0, count).mapToObj(form::formatted).collect(joining(separator));
  }

  private static LocalDocument ingest(String text, Format format, int chunks) {
    return LocalIngest.inMemory(
        text, IngestOptions.of(format).withChunkBytes(text.length() / chunks + 1).withThreads(1));
  }

  private static List<LocalDocument> documents(Format format) {
    return format == Format.XML ? XMLS : JSONS;
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ~ ",
      quoteCharacter = '`',
      textBlock =
          """
          XML ~ sum(//mass) ~ would miss c:mass, which is in the same namespace: write *:mass
          XML ~ sum(//c:mass/text()) ~ *[name() = 'c:mass']
          XML ~ sum(//@k:id) ~ @*:id
          XML ~ count(//c:*) ~ starts-with(name(), 'c:')
          JSON ~ sum(//_/2020) ~ *[name() = '2020']
          JSON ~ //rows/_[1]/2020-01 ~ *[name() = '2020-01']
          JSON ~ count(//_[2020 > 5]) ~ *[name() = '2020']
          JSON ~ //_/'a key' ~ *[name() = 'a key']
          JSON ~ count(//_["a key" = 'x']) ~ *[name() = 'a key']
          JSON ~ count(//_[a and not(contains('a key', 'x'))]) ~ *[name() = 'a key']
          JSON ~ count(//_['a']) ~ *[name() = 'a']
          JSON ~ count(//_[@type = 'Cat']) ~ *[name() = '@type']
          JSON ~ count(//_[@a = 5]) ~ JSON has no attributes: write a
          JSON ~ //_/$ref ~ *[name() = '$ref']
          JSON ~ let $ref := 1 return //_/$ref ~ *[name() = '$ref']
          JSON ~ sum(//km/h) ~ *[name() = 'km/h']
          JSON ~ count(//_[this and that]) ~ *[name() = 'this and that']
          JSON ~ sum(//user.id) ~ write user/id
          JSON ~ sum(//_/(b-a)) ~ write b - a
          JSON ~ //rows/_[0] ~ positions start at 1
          JSON ~ sum(/json/rows/a) ~ rows/_/a
          JSON ~ for $r in //rows return count($r[a > 1]) ~ rows/_/a
          JSON ~ sum(//both/id) ~ both//id
          JSON ~ count(/rows/_) ~ /json/rows
          JSON ~ count(//_[t >= 2024-01-01]) ~ xs:date('2024-01-01')
          JSON ~ count(//_[2024-01-01 < a]) ~ xs:date('2024-01-01')
          """)
  void isRefusedWithTheRewrite(Format format, String query, String rewrite) {
    for (LocalDocument document : documents(format)) {
      assertThatThrownBy(() -> Answers.run(query, document)).hasMessageContaining(rewrite);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ~ ",
      quoteCharacter = '`',
      textBlock =
          """
          XML ~ sum(//*:mass) ~ 9
          XML ~ sum(//*[name() = 'mass']) ~ 2
          XML ~ sum(//title), sum(//m:title), sum(//@id) ~ 3; 5; 2
          XML ~ sum(//box/1) ~ 1
          JSON ~ sum(//_/*[name() = ('2020', 'km/h')]) ~ 16
          JSON ~ sum(//rows/_ ! 2020), sum(//rows/_/1) ~ 2020; 1
          JSON ~ sum(//a-b), sum(//rows/_/(a - b)), sum(//dc:title) ~ 2; 2; 4
          JSON ~ count(//(km)/h), count(//@nothing), count(//no.such) ~ 0; 0; 0
          JSON ~ sum(//more/both/id) ~ 2
          JSON ~ for $r in //rows return (let $r := $r/_ return sum($r/a)) ~ 5
          JSON ~ for $r in //rows/_ let $ref := number($r/a) where $ref order by $ref return $ref ~ 5
          JSON ~ count(//_[a < 2024 - 01 - 01]) ~ 1
          """)
  void aSoundQueryIsAnswered(Format format, String query, String answer) {
    for (LocalDocument document : documents(format)) {
      assertThat(Answers.of(query, document)).isEqualTo(answer);
    }
  }

  @Test
  void lookingForNamesTakesNoPassOfItsOwnAndNoWorkWhereTheyAreKnown() {
    for (Format format : List.of(Format.XML, Format.JSON)) {
      String text = format == Format.XML ? "count(//box[@id > 1]/*)" : "count(//user/id)";
      String few = Query.parse(text).explain(documents(format).getFirst().manifest());
      String many = Query.parse(text).explain(documents(format).getLast().manifest());
      assertThat(few).doesNotContain("names that occur");
      assertThat(many).contains("names that occur");
      assertThat(many.lines().findFirst()).isEqualTo(few.lines().findFirst());
    }
  }

  @Test
  void pastTheDeclarationsThatCanBeKeptAnyOtherPrefixIsSuspect() {
    String text = "<r>" + repeated(10_000, "<a xmlns:p='urn:%d'/>", "") + "<p:a/></r>";
    for (int chunks : List.of(1, 9)) {
      LocalDocument document = ingest(text, Format.XML, chunks);
      assertThatThrownBy(() -> Answers.run("count(//a)", document))
          .hasMessageContaining("may be in the same namespace");
      assertThat(Answers.of("count(/r/*:a)", document)).isEqualTo("10001");
    }
  }

  @Test
  void aJsonDocumentInACollectionHidesNoSecondPrefix() {
    var both = new TreeMap<>(Map.of("rows", JSONS.getFirst(), "set", XMLS.getFirst()));
    assertThat(Answers.of("sum(collection('*')//mass)", Map.of(), LocalSet.of(both, "set")))
        .isEqualTo("error MISLEADING_PATH");
    assertThat(Answers.of("sum(collection('*')//*:mass)", Map.of(), LocalSet.of(both, "set")))
        .isEqualTo("9");
  }
}
