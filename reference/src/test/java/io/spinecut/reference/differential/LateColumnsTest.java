package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.query.Query;
import io.spinecut.query.exchange.ExchangeSettings;
import io.spinecut.query.model.Page;
import io.spinecut.reference.evaluator.Outcome;
import io.spinecut.synthetic.Notation;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A short page of many groups is ranked first, and is the same as that of one thread. */
class LateColumnsTest {
  private static final Cut POSTS = Cut.of(posts().getBytes(UTF_8), Notation.JSONL, 12_000);

  private static final List<String> GROUPS =
      List.of(
          "$k := $p/by",
          "$k := $p/mixed",
          "$k := $p/re",
          "$k := number($p/mixed)",
          "$k := $p/by, $j := $p/n > 3",
          "$k := $p/re div 4, $j := xs:date($p/day)");

  private static final List<String> ORDERS =
      List.of(
          "",
          "order by count($p) descending",
          "order by sum($p/n)",
          "where count($p) > 2 order by max($p/id)",
          "where count($p) > 999",
          "order by median($p/n) descending",
          "order by count(distinct-values($p/day)) descending");

  private static final List<String> CELLS =
      List.of(
          "count($p)",
          "count(distinct-values($p/day))",
          "count(distinct-values($p/tags/_))",
          "count(distinct-values($p[n < max($p/n)]/re))",
          "median($p/n)",
          "quantile($p/id, 0.9)",
          "max($p/string(day))",
          "string($p[1]/day)",
          "number($p[last()]/id)",
          "string-join($p[position() <= 2]/day, ' ')",
          "string-join($p/id, ' ')",
          "10 idiv (count(distinct-values($p/re)) - 3)");

  private static final List<String> USES =
      List.of("%s", "%s", "(%s)[position() <= 4]", "(%s)[position() > 7]");

  private static String posts() {
    SplittableRandom random = new SplittableRandom(3);
    StringBuilder text = new StringBuilder();
    for (int id = 0; id < 1_500; id++) {
      int by = (int) (900 * Math.pow(random.nextDouble(), 2));
      String mixed =
          by < 8
              ? List.of("null", "true", "false", "\"\"").get(by / 2)
              : by % 3 == 0 ? "\"née " + by + "\"" : by + ".5";
      text.append("{\"id\":%d,\"by\":\"user %d\",\"mixed\":%s,".formatted(id, by, mixed))
          .append(id % 9 == 0 ? "" : "\"re\":%d,".formatted(random.nextInt(700)))
          .append("\"n\":%d,\"day\":\"2024-01-0%d\",".formatted(id % 7, random.nextInt(1, 7)))
          .append("\"tags\":[\"a%d\",\"b%d\"]}\n".formatted(id % 5, id % 11));
    }
    return text.toString();
  }

  @Test
  void thePageIsThatOfOneThread() {
    SplittableRandom random = new SplittableRandom(1);
    int cases = 80;
    int answered = 0;
    for (int seed = 0; seed < cases; seed++) {
      String report =
          "for $p in /json/_ group by %s %s return [$k, %s, %s]"
              .formatted(
                  any(GROUPS, random), any(ORDERS, random), any(CELLS, random), any(CELLS, random));
      Query query = Query.parse(any(USES, random).formatted(report));
      Page page = new Page(random.nextInt(2), random.nextInt(1, 4));
      Outcome expected = POSTS.run(query, page, POSTS.oneThread());
      FlakyWorkers workers = workers(seed);
      assertThat(POSTS.run(query, page, workers)).as(query.text()).isEqualTo(expected);
      assertThat(workers.isHolding()).isFalse();
      answered += expected instanceof Outcome.Rows ? 1 : 0;
    }
    assertThat(answered).isBetween(cases / 2, cases - 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"count(distinct-values($p/id))", "median($p/n)", "max($p/string(day))"})
  void whatOnlyThePageShowsIsNotExchangedForEveryGroup(String cell) {
    String report = "for $p in /json/_ group by $k := $p/by order by count($p) descending return ";
    Query query = Query.parse(report + "[$k, " + cell + "]");
    assertThat(partitions(query, new Page(0, 2)))
        .isLessThan(partitions(query, new Page(0, 1_000)) * 2 / 3);
  }

  @Test
  @ExpectedToFail(value = "k/60: a slow case", withExceptions = AssertionError.class)
  void norIsAGroupsFirstMember() {
    whatOnlyThePageShowsIsNotExchangedForEveryGroup("string($p[1]/day)");
  }

  @Test
  void aShortPageOfGroupsThatTieIsTheStartOfTheWholeTable() {
    for (String groups : GROUPS) {
      for (String order : List.of("", "order by count($p)")) {
        Query query =
            Query.parse(
                "for $p in /json/_ group by %s %s return [$k, sum($p/id)]"
                    .formatted(groups, order));
        var all = (Outcome.Rows) POSTS.run(query, new Page(0, 1_000), POSTS.oneThread());
        for (int limit : new int[] {1, 2, 9}) {
          assertThat(POSTS.run(query, new Page(0, limit), POSTS.oneThread()))
              .as(query.text())
              .isEqualTo(new Outcome.Rows(all.rows().subList(0, limit)));
        }
      }
    }
  }

  @Test
  void aColumnThatAllGroupsAddUpToIsComputedForAll() {
    String counts = "for $p in /json/_ group by $k := $p/by return count(distinct-values($p/day))";
    Query query = Query.parse("let $all := " + counts + " for $n in $all return [$n, sum($all)]");
    Page page = new Page(0, 2);
    assertThat(POSTS.run(query, page, workers(0)))
        .isInstanceOf(Outcome.Rows.class)
        .isEqualTo(POSTS.run(query, page, POSTS.oneThread()));
  }

  private static int partitions(Query query, Page page) {
    FlakyWorkers workers = workers(0);
    assertThat(POSTS.run(query, page, workers)).isInstanceOf(Outcome.Rows.class);
    return workers.partitionTasks;
  }

  private static FlakyWorkers workers(int seed) {
    var settings =
        new ExchangeSettings(
            seed % 3 == 1 ? 0 : 60,
            4_000,
            1_000,
            seed % 4 == 1 ? 0 : 1 << 20,
            ExchangeSettings.MAX_GROUPS,
            ExchangeSettings.MAX_KEY_BYTES);
    return POSTS.flakyWorkers(seed, _ -> seed % 5 == 1 ? settings.withMostHolders(0) : settings);
  }

  private static String any(List<String> choices, SplittableRandom random) {
    return choices.get(random.nextInt(choices.size()));
  }

  @Test
  void keysThatAreTooLongToRankFirstDoNotFailThePage() {
    String rows =
        IntStream.range(0, 250)
            .mapToObj(at ->
                IntStream.range(0, 200)
                        .mapToObj(other -> "{\"k\":\"k%d-%d\",\"n\":2}\n".formatted(at, other))
                        .collect(Collectors.joining())
                    + "{\"k\":\"%d%s\",\"n\":1}\n".formatted(at, "x".repeat(200_000)))
            .collect(Collectors.joining());
    Cut cut = Cut.of(rows.getBytes(UTF_8), Notation.JSONL, 16 << 20);
    Query query =
        Query.parse(
            "for $p in /json/_ group by $k := $p/k order by string-length($k) descending return [substring($k, 1, 5), median($p/n)]");
    Page page = new Page(0, 250);
    assertThat(
            cut.run(query, page, cut.flakyWorkers(0, _ -> ExchangeSettings.fromSystemProperties())))
        .isInstanceOfSatisfying(
            Outcome.Rows.class,
            answer -> {
              assertThat(answer.rows()).hasSize(250);
              assertThat(answer.toString()).startsWith("100xx\t1\n101xx\t1\n");
            });
  }
}
