package io.spinecut.query.lower;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Queries on real documents and from the W3C's suite and XPathMark, with others' answers. */
class CorpusTest {
  private static final Path CORPUS =
      Path.of(System.getenv().getOrDefault("SPINECUT_CORPUS", "../../shared/corpus"));

  @ParameterizedTest(name = "in {0} chunks, with tiles of {1} rows")
  @CsvSource({"1, 32768", "7, 1000", "60, 37"})
  void everyCaseHasItsExpectedAnswer(int chunks, int tileRows) throws IOException {
    assumeThat(CORPUS).isDirectory();
    Map<String, List<String[]>> byFile =
        Files.readAllLines(CORPUS.resolve("cases.tsv")).stream()
            .map(line -> line.split("\t", -1))
            .collect(groupingBy(fields -> fields[0]));
    SoftAssertions softly = new SoftAssertions();
    for (var cases : byFile.entrySet()) {
      LocalDocument document = ingest(cases.getKey(), chunks, tileRows);
      for (String[] fields : cases.getValue()) {
        String query = fields[1].translateEscapes();
        String expected = fields[2].translateEscapes();
        String actual = Answers.of(query, document);
        if (query.startsWith("avg(") && !actual.startsWith("error")) {
          double ratio = Double.parseDouble(actual) / Double.parseDouble(expected);
          softly.assertThat(ratio).as(query).isBetween(1 - 1e-12, 1 + 1e-12);
        } else {
          softly.assertThat(actual).as("%s on %s", query, cases.getKey()).isEqualTo(expected);
        }
      }
    }
    softly.assertAll();
  }

  private static LocalDocument ingest(String file, int chunks, int tileRows) throws IOException {
    byte[] source = Files.readAllBytes(CORPUS.resolve(file));
    byte[] dtd =
        file.contains("dblp") ? Files.readAllBytes(CORPUS.resolve("real/dblp/dblp.dtd")) : null;
    return LocalIngest.inMemory(
        source,
        IngestOptions.of(Format.ofFileName(file))
            .withDtd(dtd)
            .withChunkBytes(source.length / chunks + 1)
            .withTileRows(tileRows)
            .withThreads(1));
  }
}
