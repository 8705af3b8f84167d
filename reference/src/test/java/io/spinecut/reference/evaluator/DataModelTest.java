package io.spinecut.reference.evaluator;

import io.spinecut.synthetic.Notation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** The rules for values that Saxon can't judge. The command line's tests run the same table. */
class DataModelTest {
  private static final Path CASES = Path.of("src/test/cases");

  @Test
  void everyCaseHasItsAnswerOrAnError() throws IOException {
    SoftAssertions softly = new SoftAssertions();
    for (String line : Files.readAllLines(CASES.resolve("values.tsv"))) {
      String[] fields = line.split("\t", -1);
      Notation notation = fields[0].endsWith(".xml") ? Notation.XML : Notation.JSONL;
      Outcome outcome =
          Evaluator.evaluate(
              fields[1], TreeReader.read(Files.readAllBytes(CASES.resolve(fields[0])), notation));
      if (fields[2].startsWith("error: ") && fields[0].matches("(lines|pages)\\.jsonl")) {
        softly.assertThat(outcome.toString()).as(line).contains("MISLEADING_PATH");
      } else if (fields[2].startsWith("error: ")) {
        softly.assertThat(outcome.toString()).as(line).containsAnyOf("TYPE_ERROR", "NOT_A_NUMBER");
      } else {
        softly.assertThat(outcome).as(line).hasToString(fields[2]);
      }
    }
    softly.assertAll();
  }
}
