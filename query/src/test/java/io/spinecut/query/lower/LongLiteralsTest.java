package io.spinecut.query.lower;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Strings and lists that stand in a query or its parameters, and are long or grow long. */
class LongLiteralsTest {
  private static final LocalDocument DOCUMENT =
      LocalIngest.inMemory("<r><p k='#&amp;'/><p k='7'/></r>", IngestOptions.of(Format.XML));

  @Test
  void aPatternIsTriedOnALongTextInATask() {
    String query = "matches('%sb', 'a+b$')";
    assertThat(Answers.run(query.formatted("a"), DOCUMENT).supersteps()).isZero();
    String text = "a".repeat(5_000);
    assertThat(Answers.run(query.formatted(text), DOCUMENT).supersteps()).isPositive();
    assertThat(Answers.of(query.formatted(text), DOCUMENT)).isEqualTo("true");
    assertThat(Answers.of(query.formatted(text + "c"), DOCUMENT)).isEqualTo("false");
    assertThat(Answers.of("count(//p[" + query.formatted(text) + "])", DOCUMENT)).isEqualTo("2");
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void oneParameterIsSearchedForAnotherInLinearTime() {
    String query = "declare variable $a external; declare variable $b external; contains($a, $b)";
    var texts = Map.of("a", "z".repeat(1_300_000), "b", "z".repeat(600_000) + "y");
    assertThat(Answers.of(query, texts, DOCUMENT)).isEqualTo("false");
  }

  @Test
  void eachOfSeveralReplacementsMayBeLong() {
    String query =
        "//p/string-length(replace(replace(@k, '#', '%1$s'), '&', '%1$s'))"
            .formatted("x".repeat(40));
    assertThat(Answers.of(query, DOCUMENT)).isEqualTo("80; 1");
  }

  @Test
  void replacementsThatMultiplyStopAtTheLimitOfAString() {
    String query = "//p[@k = '%s']/string-length(replace(replace(@k, '7', '%s'), '7', '%s'))";
    String sevens = "7".repeat(512);
    assertThat(Answers.of(query.formatted("7", sevens, sevens), DOCUMENT)).isEqualTo("262144");
    assertThat(Answers.of(query.formatted("7", sevens, sevens + 7), DOCUMENT))
        .isEqualTo("error STRING_TOO_LONG");
    assertThat(Answers.of(query.formatted("#&", sevens, sevens + 7), DOCUMENT)).isEqualTo("2");
  }

  @Test
  void theLongestRangeIsJoined() {
    assertThat(Answers.of("string-join(1 to 200, ',')", DOCUMENT))
        .startsWith("1,2,")
        .endsWith(",200");
  }

  @Test
  void aListOfNumbersIsDeclaredAsStrings() {
    String query = "declare variable $ids as xs:string* external; count(//p[@k = $ids])";
    var ids = Map.of("ids", IntStream.range(0, 1_000).boxed().toList());
    assertThat(Answers.of(query, ids, DOCUMENT)).isEqualTo("1");
  }

  @Test
  void aJsonNumberLosesItsFraction() {
    var json = LocalIngest.inMemory("[-2.5, \"2.5\"]", IngestOptions.of(Format.JSON));
    assertThat(Answers.of("xs:integer(/json/_[1])", json)).isEqualTo("-2");
    assertThat(Answers.of("xs:integer(/json/_[2])", json)).isEqualTo("error NOT_A_NUMBER");
  }
}
