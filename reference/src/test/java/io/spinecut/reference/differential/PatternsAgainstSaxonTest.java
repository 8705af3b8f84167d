package io.spinecut.reference.differential;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.query.model.Answer;
import io.spinecut.reference.differential.Trial.Verdict;
import io.spinecut.reference.evaluator.Evaluator;
import io.spinecut.reference.evaluator.Outcome;
import io.spinecut.reference.grammar.Grammar;
import io.spinecut.synthetic.Notation;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Random patterns in every use: the engine, under many cuts, against the evaluator and Saxon. */
class PatternsAgainstSaxonTest {
  private static final int CASES = 500;
  private static final int TEXTS = 8;
  private static final Grammar GRAMMAR =
      new Grammar(List.of("patterns.grammar"), Map.of(), Map.of());
  private static final List<String> FLAGS = List.of("", "", "i", "i", "m", "s", "im", "iq");

  /** The first two are searched for in pieces, and the third skips by the pattern's words. */
  private static final List<String> USES =
      List.of(
          "//t/matches(., '%s', '%s')",
          "//t/matches(lower-case(.), '%s', '%s')",
          "//b[matches(., '%s', '%s')]/string()",
          "//t/replace(., '%s', '<$0>', '%s')",
          "//t/replace(., '%s', '<$1>', '%s')",
          "//t/string-join(tokenize(., '%s', '%s'), '|')");

  /** Queries on which Saxon-HE 13.1 can't be the judge. */
  private static final Pattern LEFT_OUT =
      Pattern.compile(
          String.join(
              "|",
              // It repeats a reluctant term too often or too seldom: (.|b+)*? takes a character.
              "[*+?]\\?",
              // It doesn't go back in a repeat to find the end of a line.
              "[*+?}]\\)*\\$.*m'",
              // It doesn't fold the case of the s in [ks-].
              "-].*'i",
              // It has no final sigma.
              "lower-case.*σ"));

  private final Tally tally = new Tally();

  @Test
  void allThreeAgree() {
    Seeds.forCases(CASES, this::check);
    tally.conclude("Patterns against the evaluator and Saxon");
    assertThat(tally.share(Trial.ANSWERED)).as("the share answered").isGreaterThan(0.6);
  }

  private void check(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    String xml =
        Stream.generate(
                () -> "<t>%s<b>%s</b>%s</t>".formatted(text(random), text(random), text(random)))
            .limit(TEXTS)
            .collect(joining("", "<r>", "</r>"));
    Trial trial = Trial.of(xml, Notation.XML, IntStream.of(30));
    Saxon saxon = new Saxon(xml);
    for (int left = Cases.QUERIES; left > 0; left--) {
      String pattern = GRAMMAR.derive("pattern", random.nextInt(4), random).toString();
      String use = USES.get(random.nextInt(USES.size()));
      String query =
          (pattern.replace("(?:", "").contains("(") ? use : use.replace("$1", ""))
              .formatted(pattern, FLAGS.get(random.nextInt(FLAGS.size())));
      Verdict verdict = judge(query, trial, saxon);
      if (verdict.failed()) {
        tally.fail(
            verdict.name(), () -> "%s: %s, seed %d".formatted(query, verdict.detail(), seed));
      } else {
        tally.count(verdict.name());
      }
    }
  }

  private static String text(SplittableRandom random) {
    return GRAMMAR.derive("text", random.nextInt(4), random).toString();
  }

  private static Verdict judge(String query, Trial trial, Saxon saxon) {
    Verdict verdict = trial.judge(query);
    List<List<String>> theirs = saxon.rows(query).orElse(null);
    if (verdict.name().startsWith(Trial.REFUSED)) {
      return theirs == null ? verdict : new Verdict("only Saxon answers", verdict.detail());
    }
    if (verdict.failed() || LEFT_OUT.matcher(query).find()) {
      return verdict;
    }
    List<List<String>> ours =
        ((Outcome.Rows) Evaluator.evaluate(query, trial.tree(), Cases.MAX_WORK))
            .rows().stream().map(row -> List.of(((Answer.Atom) row.getFirst()).text())).toList();
    return ours.equals(theirs)
        ? verdict
        : new Verdict("differs from Saxon", (ours + " for " + theirs).replace("\n", "\\n"));
  }
}
