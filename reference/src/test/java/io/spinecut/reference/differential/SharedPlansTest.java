package io.spinecut.reference.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.reference.differential.Cases.Palette;
import io.spinecut.reference.differential.Trial.Verdict;
import io.spinecut.reference.grammar.Derivation;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Random queries of one form with other literals, which find the plans that the first one left. */
class SharedPlansTest {
  private static final Pattern LITERAL =
      Pattern.compile("'[^']*'|(?<![\\w$.:-])[0-9]+(?:\\.[0-9]+)?(?![\\w.])");
  private static final List<String> NUMBERS = List.of("2", "3", "4", "5", "7", "2.5", "12", "100");
  private static final int RESPELLINGS = 3;

  @Test
  void anotherQueryOfTheSameFormGetsItsOwnAnswer() {
    Tally tally = new Tally();
    Seeds.forCases(
        1_000,
        seed ->
            check(
                seed % 2 == 0
                    ? Cases.ofRecords(seed)
                    : Cases.ofTree(seed, List.of(Palette.values())),
                seed,
                tally));
    tally.conclude("Queries that share plans");
    assertThat(tally.total(Trial.ANSWERED)).isPositive();
  }

  private static void check(Cases cases, long seed, Tally tally) {
    RandomGenerator random = new SplittableRandom(seed);
    Trial trial = Trial.of(cases.document(), cases.notation, IntStream.empty());
    List<String> strings = new ArrayList<>();
    cases.queries.forEach(query ->
        LITERAL
            .matcher(query.toString())
            .results()
            .map(MatchResult::group)
            .filter(it -> it.startsWith("'"))
            .forEach(strings::add));
    for (Derivation query : cases.queries) {
      for (int round = 0; round < RESPELLINGS; round++) {
        String text = respelled(query.toString(), strings, random);
        Verdict verdict = trial.judge(text);
        if (verdict.failed()) {
          tally.fail(
              verdict.name(),
              () ->
                  "%s on %s: %s, seed %d"
                      .formatted(text, cases.document(), verdict.detail(), seed));
        } else {
          tally.count(verdict.name());
        }
      }
    }
  }

  /** Some literals are swapped for others of their kind. 0 and 1 are part of the form. */
  private static String respelled(String query, List<String> strings, RandomGenerator random) {
    return LITERAL
        .matcher(query)
        .replaceAll(found -> {
          List<String> others = found.group().startsWith("'") ? strings : NUMBERS;
          boolean stays = found.group().matches("0|1|''") || random.nextBoolean();
          return Matcher.quoteReplacement(
              stays ? found.group() : others.get(random.nextInt(others.size())));
        });
  }
}
