package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.reference.differential.Trial.Verdict;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.reference.grammar.Derivation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Joins, sorts and groups of what other joins give. These try the planner, so one cut will do. */
class NestedJoinsTest {
  @Test
  void theyAgreeWithTheEvaluator() {
    Tally tally = new Tally();
    Seeds.forCases(200, seed -> check(seed, tally));
    tally.conclude("Nested joins");
    // About a third go past the positions and lists that are accepted.
    assertThat(tally.share(Trial.ANSWERED)).as("the share answered").isGreaterThan(0.5);
  }

  private static void check(long seed, Tally tally) {
    Cases cases = Cases.ofNestedJoins(seed);
    byte[] text = cases.otherDocument(5, seed).getBytes(UTF_8);
    Trial trial =
        new Trial(
            TreeReader.read(text, cases.notation),
            List.of(Cut.of(text, cases.notation, 400)),
            Cases.MAX_WORK);
    for (Derivation query : cases.queries) {
      Verdict verdict = trial.judge(query.toString());
      if (verdict.failed()) {
        tally.fail(
            verdict.name(), () -> "%s: %s, seed %d".formatted(query, verdict.detail(), seed));
      } else {
        tally.count(verdict.name());
      }
    }
  }
}
