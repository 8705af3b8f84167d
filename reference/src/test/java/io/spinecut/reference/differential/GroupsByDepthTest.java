package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.query.Query;
import io.spinecut.query.exchange.ExchangeSettings;
import io.spinecut.query.model.Page;
import io.spinecut.reference.evaluator.Outcome;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.synthetic.Notation;
import io.spinecut.tree.TileLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/**
 * Groups that pieces settle themselves, against the evaluator. A spine has side branches of every
 * height, so that some pieces are mistaken about which keys only they have.
 */
final class GroupsByDepthTest {
  private static final int CASES = 8 * Cases.QUERIES;
  private static final int[] WEIGHTS = {0, 1, 2, 3, -4, 7, 100};

  private static final List<String> KEYS =
      List.of(
          "count($n/ancestor::*)",
          "count($n/ancestor-or-self::*)",
          "count($n/ancestor::*[W > 0])",
          "count($n//*)",
          "count($n/descendant-or-self::*[W])",
          "count($n/ancestor::*) idiv 2",
          "count($n/ancestor::*) - 20",
          "300 - count($n/ancestor::*)",
          "count($n/ancestor::*) + 0.5 - 0.5");

  /** What may follow the key, or precede it. */
  private static final List<String> OTHER_KEYS =
      List.of(
          "name($n)",
          "$n/W",
          "number($n/W)",
          "exists($n/*)",
          "count($n/*)",
          "count($n//*) mod 3",
          "(if ($n/W > 2) then 'some text of no few bytes' else $n/W[. < 2] * 0.5)",
          "count($n/ancestor::*[W])");

  private static final List<String> NODES = List.of("//*", "//*[W]", "//*[W > 1]", "//*[*]");

  /** Each has {@code for $n in NODES group by $d := KEY} in place of {@code GROUPS}. */
  private static final List<String> USES =
      List.of(
          "count(distinct-values(for $n in NODES return KEY))",
          "distinct-values(for $n in NODES return KEY)",
          "sum(distinct-values(for $n in NODES return KEY)[. mod 3 = 1])",
          "exists(distinct-values(for $n in NODES return KEY)[. = 77])",
          "string-join(distinct-values(for $n in NODES return KEY) ! string(.), ' ')",
          "GROUPS return [$d, count($n)]",
          "GROUPS return [string($d), sum($n/W), max($n/W), avg($n/W)]",
          "GROUPS order by $d descending return [$d, min($n/W)]",
          "GROUPS order by count($n) descending return [$d, count($n)]",
          "GROUPS order by max($n/W) empty greatest, count($n) > 1 return $d",
          "GROUPS where count($n) > 1 return ($d, -$d)",
          "GROUPS return 6 idiv (sum($n/W) - 103)",
          "GROUPS return [$d, count($n) div count(//*)]",
          "GROUPS return [$d, $n[1]/W]",
          "GROUPS let $c := count($n) group by $c return [$c, count($d)]",
          "max(GROUPS return count($n))",
          "median(GROUPS return sum($n/W))",
          "(GROUPS order by sum($n/W) descending return [$d, count($n)])[position() <= 7]",
          "(GROUPS order by count($n) return $d)[position() > 50]",
          "(GROUPS return [$d, count($n)])[last()]",
          "for $k at $i in (GROUPS order by count($n) return $d) return [$i, $k]",
          "let $c := (GROUPS return count($n)) return count($c[. > avg($c)])",
          "let $m := max(GROUPS where count($n) > 1 return $d) return count(//*[count(ancestor::*) = $m])",
          "GROUPS where $d mod 40 = 1 return count($n[W > 1]/*[1])",
          "count(GROUPS where $d mod 40 = 1 return $n)",
          "GROUPS group by $r := $d mod 3 return [$r, max($d), count($d)]",
          "count(distinct-values(GROUPS return max($n/W) > 2))",
          "let $c := (GROUPS return count($n)) return count(//*[W][number(W) = $c])");

  @Test
  void giveTheEvaluatorsAnswer() {
    Seeds.forCases(CASES, 2, seed -> check(seed, _ -> "$d := KEY", USES));
  }

  @Test
  void soTheyDoWithOtherKeys() {
    List<String> uses = new ArrayList<>(USES);
    uses.removeIf(use -> !use.contains("GROUPS"));
    uses.add("GROUPS return [$d, $o, count($n)]");
    uses.add("GROUPS order by $o descending return [string($o), $d]");
    uses.add("GROUPS let $c := count($n) group by $o return [$o, sum($c), max($d)]");
    Seeds.forCases(CASES, 2, seed -> check(seed, GroupsByDepthTest::severalKeys, uses));
  }

  /** A page of about as many rows as a piece has groups, so that most have a smaller quota. */
  @Test
  void soTheyDoWhereAPieceListsTooFewAtFirst() {
    List<String> uses =
        List.of(
            "GROUPS where $d > 150 return [$d, count($n)]",
            "GROUPS order by $d descending return [$d, avg($n/W)]",
            "GROUPS order by $d mod 100 descending, sum($n/W) return [string($d), min($n/W)]",
            "GROUPS order by max($n/W) descending, $d descending return $d",
            "(GROUPS order by $d descending return [$d, count($n)])[position() <= 40]",
            "(GROUPS order by $d idiv 60 descending return $d)[position() > 30]",
            "string-join((GROUPS order by -$d return string($d))[position() <= 35], ' ')",
            "for $k at $i in (GROUPS order by -$d return $d)[position() <= 30] return [$i, $k]");
    Seeds.forCases(
        CASES,
        2,
        seed -> {
          Function<RandomGenerator, String> keys =
              seed % 4 == 3 ? GroupsByDepthTest::severalKeys : _ -> "$d := KEY";
          check(seed, 300, (int) (seed % 2), 60, keys, uses);
        });
  }

  /** A short page is ranked first, and its other tables are filled for its groups alone. */
  @Test
  void soTheyDoWithColumnsThatOnlyThePageShows() {
    List<String> columns =
        List.of(
            "count(distinct-values($n/W))",
            "median($n/W), count($n)",
            "$n[1]/W",
            "$n[last()]/name(), count($n[1]/*)",
            "max($n/string(W)), sum($n/W)",
            "count(distinct-values($n/name())) div count(//*), median($n/count(*))");
    List<String> clauses =
        List.of(
            "",
            "order by $d descending",
            "order by sum($n/W) descending",
            "where $d mod 20 = 3 and $d > 50");
    List<String> uses = new ArrayList<>();
    for (int at = 0; at < columns.size(); at++) {
      for (String clause :
          List.of(clauses.get(at % clauses.size()), clauses.get((at + 1) % clauses.size()))) {
        uses.add("GROUPS " + clause + " return [$d, " + columns.get(at) + "]");
      }
    }
    String sorted = "(GROUPS order by $d descending return [$d, median($n/W)])";
    uses.addAll(List.of(sorted + "[position() <= 4]", sorted + "[position() > 40]"));
    Seeds.forCases(
        CASES,
        2,
        seed -> {
          Function<RandomGenerator, String> keys =
              seed % 4 == 3 ? GroupsByDepthTest::severalKeys : _ -> "$d := KEY";
          check(seed, 300, (int) (seed % 3), 5, keys, uses);
        });
  }

  private static String severalKeys(RandomGenerator random) {
    List<String> keys = new ArrayList<>(List.of("$d := KEY"));
    for (String name : random.nextBoolean() ? List.of("$o") : List.of("$o", "$p")) {
      String key = OTHER_KEYS.get(random.nextInt(OTHER_KEYS.size()));
      keys.add(random.nextInt(keys.size() + 1), name + " := " + key);
    }
    return String.join(", ", keys);
  }

  /**
   * Here two tiles' keys start alike, and a task whose run is lost visits them in another order.
   */
  @Test
  void aTaskThatRunsAgainLeavesTheSameRest() {
    check(592, _ -> "$d := KEY", USES);
  }

  private static void check(long seed, Function<RandomGenerator, String> keys, List<String> uses) {
    check(seed, 120, (int) (seed % 4), 60, keys, uses);
  }

  private static void check(
      long seed,
      int levels,
      int sides,
      int offsets,
      Function<RandomGenerator, String> keys,
      List<String> uses) {
    var random = new SplittableRandom(seed);
    Notation notation = seed % 3 == 2 ? Notation.JSON : Notation.XML;
    byte[] text = spine(random, notation, levels, sides).getBytes(UTF_8);
    Cut whole = Cut.of(text, notation, text.length);
    Trial trial = new Trial(TreeReader.read(text, notation), List.of(whole), Cases.MAX_WORK);
    for (String use : uses) {
      String query =
          use.replace("GROUPS", "for $n in NODES group by " + keys.apply(random))
              .replace("NODES", NODES.get(random.nextInt(NODES.size())))
              .replace("KEY", KEYS.get(random.nextInt(KEYS.size())))
              .replace("W", notation == Notation.XML ? "@w" : "w");
      assertThat(trial.judge(query))
          .as("seed %d: %s", seed, query)
          .matches(it -> !it.failed() && !it.name().startsWith(Trial.REFUSED));
      int chunkBytes = text.length / random.nextInt(2, 7);
      Cut cut = new Cut(text, notation, chunkBytes, new TileLimits(4 << random.nextInt(6), 64));
      for (Page page : List.of(Page.FIRST, new Page(random.nextInt(offsets), 3))) {
        Outcome expected = whole.run(Query.parse(query), page, whole.oneThread());
        FlakyWorkers workers = cut.flakyWorkers(random.nextLong(), GroupsByDepthTest::settings);
        assertThat(cut.run(Query.parse(query), page, workers))
            .as("seed %d, %s, %s: %s", seed, cut, page, query)
            .isEqualTo(expected);
        if (page.offset() == 0) {
          assertThat(cut.run(Query.parse(query), page.storingOn(new MemoryShelf()), workers))
              .as("stored, seed %d, %s: %s", seed, cut, query)
              .isEqualTo(expected);
        }
        assertThat(workers.isHolding()).as("runs are left").isFalse();
      }
    }
  }

  private static ExchangeSettings settings(RandomGenerator random) {
    return new ExchangeSettings(
        random.nextInt(40), 128, 256, 1 << 20, ExchangeSettings.MAX_GROUPS, 1 << 20);
  }

  /** Its side branches have up to {@code sides} squared levels, and most have one. */
  static String spine(RandomGenerator random, Notation notation, int levels, int sides) {
    String inner = "";
    for (int level = 0; level < levels; level++) {
      List<String> children = new ArrayList<>(inner.isEmpty() ? List.of() : List.of(inner));
      if (sides > 0 && random.nextBoolean()) {
        int height = random.nextInt(8) == 0 ? random.nextInt(sides * sides) + 1 : 1;
        children.add(random.nextInt(children.size() + 1), spine(random, notation, height, 0));
      }
      inner = node(random, notation, children);
    }
    return inner;
  }

  private static String node(RandomGenerator random, Notation notation, List<String> children) {
    int weight = WEIGHTS[random.nextInt(WEIGHTS.length)];
    if (notation == Notation.XML) {
      return (weight == 0 ? "<a>" : "<a w='" + weight + "'>") + String.join("", children) + "</a>";
    }
    String nested = "\"c\":[" + String.join(",", children) + "]";
    return weight == 0 ? "{" + nested + "}" : "{" + nested + ",\"w\":" + weight + "}";
  }
}
