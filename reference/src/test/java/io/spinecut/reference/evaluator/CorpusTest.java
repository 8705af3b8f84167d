package io.spinecut.reference.evaluator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spinecut.synthetic.Notation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** The evaluator against answers that come from the W3C's suite, Saxon and BaseX. */
class CorpusTest {
  private static final Path CORPUS =
      Path.of(System.getenv().getOrDefault("SPINECUT_CORPUS", "../../shared/corpus"));

  @Test
  void everyCaseHasItsExpectedAnswer() throws IOException {
    assumeTrue(Files.isDirectory(CORPUS), "there is no corpus");
    Map<String, TreeNode> documents = new HashMap<>();
    SoftAssertions softly = new SoftAssertions();
    for (String line : Files.readAllLines(CORPUS.resolve("cases.tsv"))) {
      String[] fields = line.split("\t", -1);
      String query = fields[1].translateEscapes();
      String expected = fields[2].translateEscapes();
      String actual =
          Evaluator.evaluate(query, documents.computeIfAbsent(fields[0], CorpusTest::read))
              .toString();
      if (query.startsWith("avg(")) {
        double average = Double.parseDouble(expected);
        softly.assertThat(Double.parseDouble(actual) / average).isBetween(1 - 1e-12, 1 + 1e-12);
      } else {
        softly.assertThat(actual).as(line).isEqualTo(expected);
      }
    }
    softly.assertAll();
  }

  @Test
  void everyAcceptedFileIsRead() throws IOException {
    assumeTrue(Files.isDirectory(CORPUS), "there is no corpus");
    for (String file : Files.readAllLines(CORPUS.resolve("accept.txt"))) {
      assertThat(Evaluator.evaluate("count(/*)", read(file))).as(file).hasToString("1");
    }
  }

  private static TreeNode read(String file) {
    try {
      byte[] text = Files.readAllBytes(CORPUS.resolve(file));
      if (file.contains("dblp")) {
        return TreeReader.readXml(text, Files.readAllBytes(CORPUS.resolve("real/dblp/dblp.dtd")));
      }
      boolean lines = file.endsWith(".jsonl") || file.endsWith(".ndjson");
      return TreeReader.read(
          text, lines ? Notation.JSONL : file.endsWith(".json") ? Notation.JSON : Notation.XML);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
