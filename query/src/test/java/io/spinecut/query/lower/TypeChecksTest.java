package io.spinecut.query.lower;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.Query;
import io.spinecut.tree.TileLimits;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the checks on values say, which node they name, and what they cost where none can fail. */
class TypeChecksTest {
  private static final int MANY_NAMES = 1500;

  private static final String RECORDS =
      """
      {"n": 1, "p": 5, "q": 1, "ok": true}
      {"n": 2, "p": "n/a", "q": 2, "ok": false, "xs": [1], "v": {}}
      {"n": 3, "p": "$3", "q": "none", "ok": false, "xs": [2], "v": {}, "z": null}
      """;

  /** With enough names before them, the census lists none of the records' own. */
  private static final List<LocalDocument> DOCUMENTS =
      List.of(
          document(_ -> "k", 1 << 20),
          document(_ -> "k", 40),
          document(at -> "k" + at, 1 << 20),
          document(at -> "k" + at, 900));

  private static LocalDocument document(IntFunction<String> name, int chunkBytes) {
    String first =
        IntStream.range(0, MANY_NAMES)
            .mapToObj(at -> "\"" + name.apply(at) + "\": null")
            .collect(Collectors.joining(", ", "{", "}\n"));
    return LocalIngest.inMemory(
        first + RECORDS,
        IngestOptions.of(Format.JSONL)
            .withChunkBytes(chunkBytes)
            .withTiles(chunkBytes < 1000 ? new TileLimits(3, 64) : TileLimits.DEFAULT));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ~ ",
      quoteCharacter = '`',
      textBlock =
          """
          count(//_[p > 1]) ~ found 'n/a' (at 'p', position 1515
          count(//_[q > 1 and p > 1]) ~ found 'n/a' (at 'p', position 1515
          count(//_[n != 2][q + p]) ~ found '$3' (at 'p', position 1528
          count(//_[q < p]) ~ found 'n/a' (at 'p', position 1515
          count(//_[n = //q]) ~ found 'none' (at 'q', position 1530
          sum(//q) + sum(//xs) ~ write xs/_ (at 'xs', position 1521
          count(//_[v > 1]) ~ as in v/key (at 'v', position 1524
          count(//_[ok]) ~ ok = true(), ok = false() or exists(ok) (at 'ok', position 1519
          count(//_[contains(xs, q)]) ~ string-join(xs/_, ',') (at 'xs', position 1521
          string-join(//v) ~ string(v) for all its values run together (at 'v', position 1524
          count(//_[not(z)]) ~ or exists(z) for either (at 'z', position 1538
          sum(//_/(z, 0)[1]) ~ then z else 0 to keep it (at 'z', position 1538
          """)
  void namesTheEarliestNodeHoweverTheDocumentIsCutOrNamed(String query, String message) {
    for (LocalDocument document : DOCUMENTS) {
      assertThatThrownBy(() -> Answers.run(query, document)).hasMessageContaining(message);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "count(//_[n > 1]), 2",
    "count(//_[n != 1 and ok = true()]), 2",
    "count(//_[n > //n]), 4",
    "count(//_[not(xs)][v]), 2",
    "count(//_[n = n]), 6",
    "'count(//_[contains(p, q)])', 4",
    "'sum(/json/_/(n, 0)[1])', 2",
    "sum(/json/_/(n otherwise 0)), 2"
  })
  void aCheckThatCannotFailIsLeftOut(String query, int supersteps) {
    LocalDocument document = DOCUMENTS.getFirst();
    assertThat(Query.parse(query).explain(document.manifest())).doesNotContain("JSON ", "blank");
    assertThat(Answers.run(query, document).supersteps()).isLessThanOrEqualTo(supersteps);
  }
}
