package io.spinecut.query.lower;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalIngest;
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
  @ExpectedToFail("known/14: NaN in a recursive function is an error")
  void nanPassesThroughAFold() {
    var document = LocalIngest.inMemory("<a w='1'><a w='x'/></a>", IngestOptions.of(Format.XML));
    String total =
        "declare function local:f($n) { number($n/@w) + sum($n/*/local:f(.)) }; local:f(/*)";
    assertThat(Answers.of(total, document)).isEqualTo("NaN");
  }
}
