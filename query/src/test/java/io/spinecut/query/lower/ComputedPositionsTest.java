package io.spinecut.query.lower;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sum of numbers from the query's text is a constant position. */
class ComputedPositionsTest {
  private static final LocalDocument CHAIN =
      LocalIngest.inMemory(
          "<a>".repeat(9) + "<b/>" + "</a>".repeat(9), IngestOptions.of(Format.XML));

  @ParameterizedTest
  @CsvSource({
    "position() <= $n + 1, 3",
    "position() <= $n + 2, 4",
    "position() <= 2 + 3, 5",
    "position() < 7 - $n, 4",
    "position() > last() - ($n + 4), 6",
    "position() <= $n - 5, 0",
    "position() > $n - 5, 9",
    "position() >= $n - 5, 9",
    "position() < last() - ($n - 3), 9",
    "position() <= last() - ($n - 3), 9",
    "position() > last() - ($n - 3), 0",
    "last() - ($n - 3), 0",
    "position() > -1, 9",
    "position() <= -2, 0",
    "-$n < position(), 9",
    "position() <= -(-3), 3",
    "position() <= -$n + 5, 3",
    "position() <= last() - -2, 9",
    "-2, 0",
    "position() = (-1 to 3), 3",
    "position() = ($n - 3 to $n + 3), 5",
    "position() = (-3 to -1), 0"
  })
  void onAnAxisThatTakesNoOther(String predicate, String count) {
    String query = "let $n := 2 return count(//b/ancestor::*[" + predicate + "])";
    assertThat(Answers.of(query, CHAIN)).isEqualTo(count);
  }

  /** The low 32 bits of each are a small positive number. */
  @ParameterizedTest
  @ValueSource(strings = {"position() <= 2 - 4294967296", "$n", "position() >= last() - $n"})
  void aHugeNegativeNumberSelectsNothing(String predicate) {
    String query = "let $n := -4294967295 return count(//b/ancestor::*[" + predicate + "])";
    assertThat(Answers.of(query, CHAIN)).isEqualTo("0");
  }
}
