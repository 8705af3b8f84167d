package io.spinecut.query.lower;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalIngest;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Queries that the manual accepts, and that are not yet answered. */
class OpenBugsTest {
  @Test
  @ExpectedToFail("answers/08: a long value can't be searched once it has been chosen")
  void aLongValueIsSearchedThroughAFallback() {
    String records = "[{\"body\": \"%sEND\"}, {\"title\": \"END\"}]".formatted("x".repeat(300_000));
    var document = LocalIngest.inMemory(records, IngestOptions.of(Format.JSON));
    assertThat(Answers.of("count(//_[contains((body, title)[1], 'END')])", document))
        .isEqualTo("2");
  }

  @Test
  @ExpectedToFail("queries/01: distinct values of a choice of attributes stop at 4,096")
  void distinctValuesOfAChoiceHaveNoLimit() {
    String records =
        IntStream.range(0, 5_000)
            .mapToObj(at -> "<p k='x' a='a%d' b='b%d'><g>g%d</g></p>".formatted(at, at, at))
            .collect(Collectors.joining("", "<h>", "</h>"));
    var document = LocalIngest.inMemory(records, IngestOptions.of(Format.XML));
    assertThat(
            Answers.of("//h/count(distinct-values(p/(if (@k = 'x') then @a else @b)))", document))
        .isEqualTo("5000");
  }

  @Test
  @ExpectedToFail("queries/02: max of a node and a string is refused as an operand")
  void theMaximumOfAStringAndAnAbsentNodeIsAString() {
    var document =
        LocalIngest.inMemory("<d><r a='ann'/><r a='bob'/></d>", IngestOptions.of(Format.XML));
    assertThat(Answers.of("count(//r[max((@alias, string(@a))) = 'ann'])", document))
        .isEqualTo("1");
  }

  @Test
  @ExpectedToFail("known/14: NaN in a recursive function is an error")
  void nanPassesThroughAFold() {
    var document = LocalIngest.inMemory("<a w='1'><a w='x'/></a>", IngestOptions.of(Format.XML));
    String total =
        "declare function local:f($n) { number($n/@w) + sum($n/*/local:f(.)) }; local:f(/*)";
    assertThat(Answers.of(total, document)).isEqualTo("NaN");
  }
}
