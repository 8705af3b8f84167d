package io.spinecut.query.lower;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import java.time.Instant;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A tile whose header rules a comparison out isn't read, and neither is it for the checks. */
class SkippingByNumberTest {
  private static final LocalDocument DOCUMENT =
      LocalIngest.inMemory(
          IntStream.range(0, 20_000)
              .mapToObj(n ->
                  "{\"n\": %s, \"id\": %d, \"at\": \"%s\"}\n"
                      .formatted(
                          n == 0 ? "\"none\"" : n,
                          (n + 1) * 0x9E3779B97F4A7C15L,
                          Instant.ofEpochSecond(60L * n)))
              .collect(joining()),
          IngestOptions.of(Format.JSONL).withTileRows(500));

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ~ ",
      quoteCharacter = '`',
      textBlock =
          """
          count(//_[id = -7046029254386353131]) ~ 1
          count(//_[id = '-7046029254386353131']) ~ 1
          count(//_[number(n) > 19900]) ~ 99
          count(//_[n < 3]) ~ error NOT_A_NUMBER
          count(//_[at < '1970-01-01T01']) ~ 60
          count(//_[at < xs:dateTime('1970-01-01T02:00:00+01:00')]) ~ 60
          count(//_[xs:dateTime(at) = xs:dateTime('1970-01-02T00:00:00')]) ~ 1
          """)
  void readsFewTiles(String query, String answer) {
    assertThat(Answers.of(query, DOCUMENT)).isEqualTo(answer);
    if (!answer.startsWith("error")) {
      long all = Answers.run("sum(//_/id)", DOCUMENT).reading().bytes();
      assertThat(Answers.run(query, DOCUMENT).reading().bytes()).isLessThan(all / 8);
    }
  }
}
