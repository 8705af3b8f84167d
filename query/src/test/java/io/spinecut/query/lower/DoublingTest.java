package io.spinecut.query.lower;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.Query;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A value that is used twice at each of 40 steps. Written out, it would have 2^40 parts. */
class DoublingTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          2 ~ $a + $a ~ $a > 5 ~ true
          2 ~ $a + $a ~ count(//a[@n < $a]) ~ 2
          2 ~ $a + $a - $a ~ sum(//a[$a]/@n) ~ 7
          2 ~ if ($a > 1) then $a else $a + 1 ~ $a ~ 2
          count(//a) ~ max(($a, $a)) ~ $a ~ 2
          //a ~ $a | $a/.. ~ count($a) ~ 4
          """)
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void isPlannedAtOnce(String first, String step, String last, String answer) {
    String query = "let $a := " + first + (" let $a := " + step).repeat(40) + " return " + last;
    LocalDocument document =
        LocalIngest.inMemory("<r><a n='1'/><a n='7'/></r>", IngestOptions.of(Format.XML));

    assertThat(Answers.of(query, document)).isEqualTo(answer);
    assertThat(Query.parse(query).explain()).hasSizeLessThan(100_000);
  }
}
