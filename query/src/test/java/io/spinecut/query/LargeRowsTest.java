package io.spinecut.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.operator.sink.Listing;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A page of large rows is short, and equally short however the document is cut. */
class LargeRowsTest {
  private static final int LENGTH = 100_000;
  private static final List<String> TEXTS =
      IntStream.range(100, 200).mapToObj(number -> number + "x".repeat(LENGTH - 3)).toList();

  @ParameterizedTest
  @ValueSource(ints = {150_000, 3_000_000, 20_000_000})
  void pagesEndEarlyAndCoverEveryRow(int chunkBytes) {
    String xml = TEXTS.stream().collect(Collectors.joining("</a><a>", "<r><a>", "</a></r>"));
    LocalDocument document =
        LocalIngest.inMemory(xml, IngestOptions.of(Format.XML).withChunkBytes(chunkBytes));

    List<String> seen = new ArrayList<>();
    while (seen.size() < TEXTS.size()) {
      Answer.Table page = page(document, "//a/string()", seen.size());
      assertThat(page.total()).isEqualTo(TEXTS.size());
      assertThat(page.rows().size())
          .isEqualTo(Math.min(Listing.MAX_CHARACTERS / LENGTH + 1, TEXTS.size() - seen.size()));
      page.rows().forEach(row -> seen.add(((Answer.Atom) row.getFirst()).text()));
    }
    assertThat(seen.equals(TEXTS)).isTrue();

    assertThatThrownBy(
            () -> page(document, "for $a in //a order by string($a) return string($a)", 90))
        .isInstanceOfSatisfying(
            SpinecutException.class,
            error -> assertThat(error.code()).isEqualTo("RESULT_TOO_LARGE"));
  }

  private static Answer.Table page(LocalDocument document, String query, int offset) {
    var executor = new LocalExecutor(document.chunks());
    return (Answer.Table)
        Query.parse(query).run(document.manifest(), new Page(offset, 1000), executor).answer();
  }
}
