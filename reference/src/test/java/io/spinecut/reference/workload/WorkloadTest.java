package io.spinecut.reference.workload;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.reference.evaluator.Evaluator;
import io.spinecut.reference.evaluator.TreeNode;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Holds the one-pass answers, which follow events, against the evaluator on the parsed text. */
class WorkloadTest {
  static Stream<Arguments> documents() {
    return Arrays.stream(Shape.values())
        .flatMap(shape ->
            Arrays.stream(Notation.values())
                .filter(shape::supports)
                .map(notation -> Arguments.of(shape, notation)));
  }

  @Test
  void savedAnswersAreReadBack(@TempDir Path folder) {
    var document = new SyntheticDocument(Shape.VERSIONS, Notation.JSON, 300, 0, 5);
    Workload fresh = Workload.of(document);
    for (Workload saved : List.of(Workload.of(document, folder), Workload.of(document, folder))) {
      assertThat(saved.classes()).isEqualTo(fresh.classes());
      assertThat(saved.depth()).isEqualTo(fresh.depth());
      for (QueryClass queryClass : QueryClass.values()) {
        assertThat(saved.query(queryClass, 499)).isEqualTo(fresh.query(queryClass, 499));
      }
    }
    assertThat(folder.toFile().list()).hasSize(2);
  }

  @ParameterizedTest
  @MethodSource("documents")
  void answersEqualTheEvaluatorsOnTheText(Shape shape, Notation notation) {
    long items = shape.isRealistic() ? 400 : 1500;
    check(
        new SyntheticDocument(shape, notation, items, shape.isDeep() ? 25 : 0, 5),
        5,
        QueryClass.STANDARD);
    check(new SyntheticDocument(shape, notation, 120, 0, 6), 3, List.of(QueryClass.values()));
  }

  @ParameterizedTest
  @CsvSource({"RANDOM, XML, 34000", "RECORDS, JSONL, 4500", "CATERPILLAR, XML, 52000"})
  void answersHoldAcrossBlocks(Shape shape, Notation notation, long items) {
    check(new SyntheticDocument(shape, notation, items, 6, 7), 1, QueryClass.STANDARD);
  }

  private static void check(SyntheticDocument document, int samples, List<QueryClass> classes) {
    TreeNode tree = TreeReader.read(document.toBytes(), document.notation());
    Workload workload = Workload.of(document);
    for (QueryClass queryClass : classes.stream().filter(workload::has).toList()) {
      for (int i = 0; i < samples; i++) {
        int variant = i * 1193 % workload.variants(queryClass);
        CheckedQuery query = workload.query(queryClass, variant);
        String actual = Evaluator.evaluate(query.text(), tree).toString();
        assertThat(
                actual
                    .lines()
                    .limit(CheckedQuery.ROWS)
                    .collect(joining("\n"))
                    .replaceAll("#\\d+", "#"))
            .as("%s on %s", query.text(), document)
            .isEqualTo(query.expected());
      }
    }
  }

  @Test
  void variantZeroIsTheReferenceQuery() {
    Workload workload = Workload.of(new SyntheticDocument(Shape.CHAIN, Notation.XML, 9, 0, 1));
    assertThat(workload.classes().stream().limit(5).map(each -> workload.query(each, 0).text()))
        .containsExactly(
            "count(//a/b[@w > 500])",
            "count(//a[@w > 900]//b)",
            "max(//*[not(*)]/sum(ancestor-or-self::*/@w))",
            "count(//a[.//c[@w > 990]])",
            "count(//*[sum(descendant::*/@w) > sum(ancestor::*/@w)])");
  }

  @Test
  void noTextRepeats() {
    Workload workload = Workload.of(new SyntheticDocument(Shape.THREADS, Notation.JSON, 9, 0, 1));
    for (QueryClass queryClass : Stream.of(QueryClass.values()).filter(workload::has).toList()) {
      int variants =
          Math.min(workload.variants(queryClass), queryClass.name().endsWith("GROUP") ? 40 : 5000);
      assertThat(
              IntStream.range(0, variants)
                  .mapToObj(i -> workload.query(queryClass, i).text())
                  .distinct())
          .hasSize(variants);
      assertThat(workload.variants(queryClass)).isGreaterThanOrEqualTo(500);
    }
  }

  /** Deep enough for the stack to spill, and for the evaluator to put calls off. */
  @Test
  void aFoldOverAHundredThousandLevelsAgrees() {
    SyntheticDocument document =
        new SyntheticDocument(Shape.RIGHT_COMB, Notation.XML, 200_000, 0, 2);
    Workload workload = Workload.of(document);
    CheckedQuery fold = workload.query(QueryClass.Q6, 0);
    assertThat(workload.depth()).isGreaterThan(100_000);
    assertThat(Evaluator.evaluate(fold.text(), TreeReader.read(document.toBytes(), Notation.XML)))
        .hasToString(fold.expected());
  }
}
