package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.query.Query;
import io.spinecut.query.exchange.ExchangeSettings;
import io.spinecut.query.model.Page;
import io.spinecut.query.physical.Threshold;
import io.spinecut.reference.differential.Trial.Verdict;
import io.spinecut.reference.evaluator.Outcome;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.reference.grammar.Grammar;
import io.spinecut.synthetic.Notation;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random reports of several passes. Wherever their tables are kept, they give the answer of one
 * thread without an exchange, and that is the evaluator's.
 */
class RandomExchangesTest {
  private static final int CASES = 120;
  private static final int SETTINGS = 6;

  /** With so many more, every table that stays is forwarded. */
  private static final int FORWARDING = 2;

  private static final Grammar REPORTS = new Grammar(List.of("groups.grammar"), Map.of(), Map.of());
  private static final byte[] FORUM = Forum.XML.getBytes(UTF_8);

  private final Tally tally = new Tally();

  @Test
  void answersDoNotDependOnWhereTablesAre() {
    Seeds.forCases(CASES, this::check);
    tally.conclude("Reports with and without exchanges");
    assertThat(tally.share(Trial.ANSWERED)).as("the share answered").isGreaterThan(0.6);
  }

  /** The groups are few enough for the driver, and the strings that a later pass joins are not. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "(%s)[position() <= 3]",
        "(%s)[position() > 3]",
        "for $v at $i in (%s) return [$i, $v]"
      })
  void groupsKeepTheirNumbersWhenALaterTableStays(String use) {
    String days = "for $p in //p group by $k := $p/@day order by count($p) descending return ";
    Query query =
        Query.parse(
            ("let $top := (" + days + "string($k))[position() <= 3] return ")
                + use.formatted(days + "string-join($p[not(@day = $top)]/@x, ' ')"));
    var settings =
        new ExchangeSettings(
            1_000, 500, 500, 1 << 20, ExchangeSettings.MAX_GROUPS, ExchangeSettings.MAX_KEY_BYTES);
    Cut cut = Cut.of(FORUM, Notation.XML, 5_000);
    FlakyWorkers workers = cut.flakyWorkers(0, _ -> settings);
    assertThat(cut.run(query, Page.FIRST, workers))
        .isInstanceOf(Outcome.Rows.class)
        .isEqualTo(cut.run(query, Page.FIRST, cut.oneThread()));
    assertThat(workers.partitionTasks).isPositive();
  }

  @Test
  void pairsCanAskForTheNodesThatTheyShow() {
    String text = "for $a in /json/_, $b in /json/_ where $a/k = $b/k return $b";
    Query query = Objects.requireNonNull(Query.parse(text).gatheringByKey());
    Cut cut =
        Cut.of("[{\"k\":1},{\"k\":2},{\"k\":1},{\"k\":3}]".getBytes(UTF_8), Notation.JSON, 10);
    for (int seed = 0; seed < SETTINGS; seed++) {
      assertThat(cut.run(query, Page.FIRST, cut.flakyWorkers(seed)))
          .isInstanceOf(Outcome.Rows.class)
          .isEqualTo(cut.run(query, Page.FIRST, cut.oneThread()));
    }
  }

  private void check(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Cut cut = Cut.of(FORUM, Notation.XML, random.nextInt(1_000, 6_000));
    Trial trial = new Trial(TreeReader.read(FORUM, Notation.XML), List.of(cut), Cases.MAX_WORK);
    for (int left = Cases.QUERIES; left > 0; left--) {
      String text = REPORTS.derive("query", 0, random).toString();
      long settings = random.nextLong();
      Verdict verdict = trial.judge(text);
      if (!verdict.failed() && !verdict.name().startsWith(Trial.REFUSED)) {
        verdict = exchange(cut, Query.parse(text), settings, verdict);
      }
      if (verdict.failed()) {
        String failure = "%s: %s, seed %d".formatted(text, verdict.detail(), seed);
        tally.fail(verdict.name(), () -> failure);
      } else {
        tally.count(verdict.name());
      }
    }
  }

  private static Verdict exchange(Cut cut, Query query, long seed, Verdict otherwise) {
    Outcome expected = cut.run(query, Page.FIRST, cut.oneThread());
    for (int at = 0; at < SETTINGS + FORWARDING; at++) {
      FlakyWorkers workers =
          cut.flakyWorkers(
              seed + at,
              at < SETTINGS
                  ? FlakyWorkers::mixed
                  : it -> FlakyWorkers.mixed(it).withMostHolders(0));
      Page page = at % 3 == 0 ? Page.FIRST.storingOn(new MemoryShelf()) : Page.FIRST;
      Outcome actual =
          Threshold.lowered(
              Cut.thresholds(new SplittableRandom(~(seed + at))),
              () -> cut.run(query, page, workers));
      if (!actual.equals(expected) || workers.isHolding()) {
        return new Verdict(
            "depends on the exchange",
            "expected %.200s, got %.200s with %s".formatted(expected, actual, workers.settings()));
      }
    }
    return otherwise;
  }
}
