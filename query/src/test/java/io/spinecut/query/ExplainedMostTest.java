package io.spinecut.query;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExplainedMostTest {
  @Test
  void noDocumentTakesMorePassesForALongConditionThanTheMostThatIsShown() {
    String level = "<p>" + series("<f#>1<b/></f#>", "");
    LocalDocument thread =
        LocalIngest.inMemory(
            level.repeat(2_000) + "</p>".repeat(2_000),
            IngestOptions.of(Format.XML).withChunkBytes(100 << 10));
    Query query = Query.parse("count(//p[" + series(".//f# > 0", " and ") + "])");

    assertThat(passes(query.explain(thread.manifest())))
        .isLessThanOrEqualTo(passes(query.explain()));
  }

  private static String series(String pattern, String separator) {
    return IntStream.range(0, 20)
        .mapToObj(at -> pattern.replace("#", String.valueOf(at)))
        .collect(joining(separator));
  }

  private static int passes(String explanation) {
    return Integer.parseInt(explanation.substring(0, explanation.indexOf(' ')));
  }
}
