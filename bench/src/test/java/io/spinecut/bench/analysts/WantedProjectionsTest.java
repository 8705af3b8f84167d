package io.spinecut.bench.analysts;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.query.Query;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts the keyed questions of sets 3 to 7 that no projection could serve, to take those next. */
class WantedProjectionsTest {
  @Test
  void fewKeyedQuestionsWantNoProjection() {
    List<String> unserved =
        IntStream.rangeClosed(3, 7)
            .boxed()
            .flatMap(set -> Sets.documents(set, 1, 1 << 20).stream())
            .flatMap(document -> document.questions(0).stream())
            .filter(Question::isKeyed)
            .filter(it -> Query.parse(it.query()).wantedProjections().isEmpty())
            .map(Question::name)
            .toList();
    assertThat(unserved).hasSizeLessThanOrEqualTo(8);
  }
}
