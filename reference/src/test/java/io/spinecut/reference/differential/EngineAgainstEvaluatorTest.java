package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.reference.differential.Cases.Palette;
import io.spinecut.reference.differential.Trial.Verdict;
import io.spinecut.reference.evaluator.Evaluator;
import io.spinecut.reference.evaluator.Outcome.Failure;
import io.spinecut.reference.evaluator.TreeNode;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.reference.grammar.Derivation;
import io.spinecut.synthetic.Notation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinTask;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Random queries on random documents: the engine, under many cuts, against the evaluator. */
class EngineAgainstEvaluatorTest {
  /** One small document in this many is also cut with every chunk size there is. */
  private static final int EXHAUSTIVE_EVERY = 8;

  private static final int SMALL_BYTES = 160;

  /**
   * So many queries follow one another on the same workers. A document's other queries run beside
   * them, since one document can otherwise keep a single thread busy for ten minutes.
   */
  private static final int QUERIES_IN_TURN = 4;

  /** Verdicts to shrink and print like failures, such as {@code refused.*}. */
  private static final String SHOWN = System.getProperty("spinecut.show", "");

  @Test
  void treesAgree() {
    check("trees", 3_000, 0.06, seed -> Cases.ofTree(seed, List.of(Palette.values())));
  }

  @Test
  void recordsAgree() {
    check("records", 1_500, 0.06, Cases::ofRecords);
  }

  @Test
  void stringsThatMeanSomethingElseAgree() {
    check("strings", 2_040, 0.06, Cases::ofStrings);
  }

  @Test
  void versionsAgree() {
    check("versions", 200, 0.03, Cases::ofVersions);
  }

  @Test
  void timesAndComparedRecordsAgree() {
    check("times", 200, 0.03, seed -> Cases.ofTimes(seed, false));
  }

  @Test
  void joinsAgree() {
    check("joins", 850, 0.03, Cases::ofJoins);
  }

  @Test
  void innerLoopsAgree() {
    check("inner loops", 380, 0.03, Cases::ofInnerLoops);
  }

  @Test
  void composedQueriesAgree() {
    // Composing at random often goes past what is accepted.
    check("composed queries", 2_000, 0.16, Cases::ofComposed);
  }

  @Test
  void aLimitExcusesOnlyACaseThatIsPastIt() {
    String document = "<r>" + "<p>x</p>".repeat(4_097) + "<q>y</q></r>";
    TreeNode tree = TreeReader.read(document.getBytes(UTF_8), Notation.XML);
    var overflow = new Failure("TOO_MANY_ITEMS", "string-join takes at most 4096 values");

    assertThat(new Limits("/r/string-join(p)", tree).explain(overflow)).isTrue();
    assertThat(new Limits("/r/string-join(q)", tree).explain(overflow)).isFalse();
    for (String code :
        List.of("STRING_TOO_LONG", "TOO_MANY_DIGITS", "TOO_MANY_GROUPS", "MISLEADING_PATH")) {
      assertThat(new Limits("/r/string-join(p)", tree).explain(new Failure(code, ""))).isFalse();
    }
  }

  @Test
  void aLongRunOfDigitsBeforeAWordIsJudgedAlikeUnderEveryCut() {
    String document = "<r>" + "<p>1</p>".repeat(1_100) + "<p>x</p></r>";
    Trial trial = Trial.of(document, Notation.XML, IntStream.of(50, 3_000));
    assertThat(trial.judge("/r/number(.)").name()).isEqualTo(Trial.EQUAL + ", and an error");
  }

  @Test
  void aJoinIsRefusedOnlyPastItsLimit() {
    String document = "<r>" + ("<p>" + "x".repeat(1_000) + "</p>").repeat(4_000) + "<q>x</q></r>";
    byte[] text = document.getBytes(UTF_8);
    var cuts = List.of(Cut.of(text, Notation.XML, 1 << 20));
    Trial trial = new Trial(TreeReader.read(text, Notation.XML), cuts, Cases.MAX_WORK);
    String atLimit = "string-length(string-join(/r/p, ','))";
    assertThat(Evaluator.measure(atLimit, trial.tree()).joined()).isEqualTo(4_000_000);
    assertThat(trial.judge(atLimit).name()).isEqualTo(Trial.ANSWERED);
    assertThat(trial.judge("string-length(string-join(/r/*))").name())
        .isEqualTo(Trial.REFUSED + "RESULT_TOO_LARGE");
  }

  private static void check(
      String title, int usual, double mostRefused, LongFunction<Cases> cases) {
    Tally tally = new Tally();
    Seeds.forCases(usual, seed -> check(cases.apply(seed), seed, tally));
    tally.conclude("The engine against the evaluator, on " + title);
    if (tally.total("") < usual) {
      return; // A replay of a few seeds is too short for shares to mean anything.
    }
    assertThat(tally.share(Trial.REFUSED)).as("the share refused").isLessThan(mostRefused);
    assertThat(tally.share(Trial.ANSWERED)).as("the share answered").isGreaterThan(0.6);
  }

  private static void check(Cases cases, long seed, Tally tally) {
    cases.queries.stream()
        .gather(Gatherers.windowFixed(QUERIES_IN_TURN))
        .map(queries -> ForkJoinTask.adapt(() -> check(cases, queries, seed, tally)).fork())
        .toList()
        .forEach(ForkJoinTask::join);
  }

  private static void check(Cases cases, List<Derivation> queries, long seed, Tally tally) {
    Function<String, Trial> trials =
        document -> Trial.of(document, cases.notation, chunkSizes(document, seed));
    Trial trial = trials.apply(cases.document());
    for (Derivation query : queries) {
      Verdict verdict = trial.judge(query.toString());
      if (verdict.failed() || verdict.name().matches(SHOWN)) {
        tally.fail(
            verdict.name(), () -> describe(cases, query, verdict, trials) + ", seed " + seed);
      } else {
        tally.count(verdict.name());
      }
    }
  }

  private static IntStream chunkSizes(String document, long seed) {
    int length = document.getBytes(UTF_8).length;
    return seed % EXHAUSTIVE_EVERY == 0 && length <= SMALL_BYTES
        ? IntStream.range(2, length)
        : new SplittableRandom(seed).ints(3, 2, length / 2 + 3);
  }

  private static String describe(
      Cases cases, Derivation query, Verdict verdict, Function<String, Trial> trials) {
    Map<String, Trial> made = new HashMap<>();
    BiFunction<String, String, Verdict> judge =
        (text, document) -> made.computeIfAbsent(document, trials).judge(text);
    Cases.Minimal minimal =
        cases.shrink(
            query, (text, document) -> judge.apply(text, document).name().equals(verdict.name()));
    return "%s on %s: %s"
        .formatted(
            minimal.query(),
            minimal.document().replace("\n", "\\n"),
            judge.apply(minimal.query(), minimal.document()).detail());
  }
}
