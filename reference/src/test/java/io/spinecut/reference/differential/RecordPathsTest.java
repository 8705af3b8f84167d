package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.reference.differential.Trial.Verdict;
import io.spinecut.reference.evaluator.Evaluator;
import io.spinecut.reference.evaluator.Outcome;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.synthetic.Notation;
import io.spinecut.tree.TileLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Queries along the paths that nested records really have, which random ones seldom follow far.
 * Most tiles are then visited by their paths.
 *
 * <p>In a template, {@code NUMBER}, {@code TEXT} and {@code NODES} are paths down from the node in
 * hand, {@code UP} leads up and then down to a number, and {@code TEST} is a condition.
 */
class RecordPathsTest {
  private static final List<String> TESTS =
      List.of(
          "true()",
          "true()",
          "NODES",
          "not(NODES)",
          "NUMBER > 3",
          "NUMBER < 2 or TEXT = 'x'",
          "TEXT != 'y'",
          "TEXT[contains(., 'x')]",
          "count(NODES) > 1",
          "count(NODES) = 1",
          "sum(NUMBER) > 6",
          "(NUMBER)[1] > (UP)[1]",
          "NUMBER = UP",
          "NODES/@k > 1",
          "NODES/*",
          "NODES[preceding-sibling::b]",
          "NODES[following-sibling::*[a > 2]]",
          "following::d[. = '1']",
          "ancestor::*[a]",
          "a > preceding-sibling::*[1]/a",
          ".//a[../../../b]",
          "ancestor::*[b][1]/a > 2",
          "position() mod 2 = 0");
  private static final List<String> VALUES =
      List.of(
          "count(NODES)",
          "count(NODES/..)",
          "sum(NUMBER)",
          "max(NUMBER)",
          "min(NUMBER)",
          "avg(NUMBER)",
          "sum(UP)",
          "max(UP)",
          "NUMBER",
          "TEXT",
          "(NUMBER)[1] + 1",
          "string((TEXT)[1])",
          "string((NUMBER)[last()])",
          "string((UP)[1])",
          "sum(.//a/count(../../../*))",
          "max(.//b/name(../../..))",
          "string((.//a)[1])",
          "string((TEXT | NUMBER)[last()])",
          "substring((TEXT)[last()], 1, 2)",
          "name((NODES)[2])",
          "count(distinct-values(TEXT))",
          "string-join(TEXT, '-')",
          "sum(NODES/@k)",
          "count(ancestor::*[b])",
          "string-length(string((NODES)[1]))");
  private static final List<String> QUERIES =
      List.of(
          "count(ROWS[TEST])",
          "count(ROWS[TEST][TEST]/NODES)",
          "sum(ROWS[TEST]/NUMBER)",
          "max(ROWS[TEST]/count(NODES))",
          "count(distinct-values(ROWS[TEST]/TEXT))",
          "string((ROWS[TEST]/TEXT)[last()])",
          "ROWS[TEST]/NUMBER",
          "ROWS[TEST]/NODES/name()",
          "for $r in ROWS[TEST] return [$r/(VALUE), $r/(VALUE)]",
          "for $r in ROWS return [$r/(VALUE)]",
          "for $r in ROWS[TEST] order by $r/(VALUE) descending return [$r/(VALUE)]",
          "for $r in ROWS[TEST] group by $k := $r/(VALUE) return [$k, count($r)]",
          "for $r in ROWS group by $k := ($r/TEXT)[1] return [$k, sum($r/NUMBER)]",
          "for $r in ROWS, $t in $r/TEXT group by $k := string($t) return [$k, sum($r/NUMBER)]");
  private static final Pattern SLOT = Pattern.compile("[A-Z]{2,}");

  @Test
  void theEngineAgreesWithTheEvaluator() {
    Tally tally = new Tally();
    Seeds.forCases(800, seed -> check(seed, tally));
    tally.conclude("The engine against the evaluator, on nested records");
    assertThat(tally.share(Trial.ANSWERED)).as("the share answered").isGreaterThan(0.6);
  }

  private static void check(long seed, Tally tally) {
    SplittableRandom random = new SplittableRandom(seed);
    NestedSchema schema = NestedSchema.draw(random);
    boolean isXml = random.nextInt(3) == 0;
    String space = random.nextBoolean() ? "\n" : "";
    StringJoiner records =
        isXml ? new StringJoiner("", "<r>", "</r>") : new StringJoiner(",", "[", "]");
    for (int left = random.nextInt(5, 140); left > 0 && records.length() < 12_000; left--) {
      records.add(isXml ? schema.xml(space, random) : schema.json(random));
    }
    byte[] text = records.toString().getBytes(UTF_8);
    Notation notation = isXml ? Notation.XML : Notation.JSON;
    List<Cut> cuts =
        List.of(
            Cut.of(text, notation, text.length),
            Cut.of(text, notation, text.length / 3),
            new Cut(text, notation, text.length, TileLimits.ofRows(random.nextInt(5, 120))));
    Trial trial = new Trial(TreeReader.read(text, notation), cuts, Cases.MAX_WORK);
    for (int left = Cases.QUERIES; left > 0; left--) {
      String query =
          Stream.generate(() -> new Question(schema, isXml, random).fill(QUERIES))
              .filter(it ->
                  random.nextInt(4) == 0
                      || isTelling(Evaluator.evaluate(it, trial.tree(), Cases.MAX_WORK)))
              .findFirst()
              .orElseThrow();
      Verdict verdict = trial.judge(query);
      if (verdict.failed()) {
        tally.fail(verdict.name(), () -> query + ", seed " + seed + ": " + verdict.detail());
      } else {
        tally.count(verdict.name());
      }
    }
  }

  private static boolean isTelling(Outcome outcome) {
    return !Cases.isTrivial(outcome) && !(outcome instanceof Outcome.Failure);
  }

  /** Fills in templates, for the rows at the end of a path from the records. */
  private static final class Question {
    private final List<NestedSchema> toRows = new ArrayList<>();
    private final boolean isXml;
    private final SplittableRandom random;

    Question(NestedSchema record, boolean isXml, SplittableRandom random) {
      this.isXml = isXml;
      this.random = random;
      NestedSchema next = record;
      do {
        toRows.add(next);
        next = pick(next.members());
      } while (!next.members().isEmpty() && random.nextInt(3) > 0);
    }

    String fill(List<String> templates) {
      return SLOT.matcher(pick(templates))
          .replaceAll(slot -> Matcher.quoteReplacement(filling(slot.group())));
    }

    private String filling(String slot) {
      return switch (slot) {
        case "ROWS" -> (isXml ? "/r/e" : "/json/_") + steps(toRows.subList(1, toRows.size()));
        case "TEST" -> fill(TESTS);
        case "VALUE" -> fill(VALUES);
        case "UP" -> up();
        default -> "." + down(toRows.getLast(), slot);
      };
    }

    private String up() {
      StringBuilder path = new StringBuilder(".");
      int level = toRows.size() - 1;
      for (; level > 0 && random.nextInt(4) > 0; level--) {
        path.append(toRows.get(level).isList() && !isXml ? "/../.." : "/..");
      }
      return path + down(toRows.get(level), "NUMBER");
    }

    /** It tries a few times to end on a leaf of the right sort. */
    private String down(NestedSchema from, String sort) {
      List<NestedSchema> path = new ArrayList<>();
      for (int left = 12; left > 0; left--) {
        path.clear();
        do {
          path.add(pick((path.isEmpty() ? from : path.getLast()).members()));
        } while (!path.getLast().members().isEmpty()
            && !(sort.equals("NODES") && random.nextInt(3) == 0));
        if (sort.equals("NODES") || path.getLast().values().areNumbers() == sort.equals("NUMBER")) {
          break;
        }
      }
      return steps(path);
    }

    private String steps(List<NestedSchema> path) {
      StringBuilder text = new StringBuilder();
      for (NestedSchema member : path) {
        if (random.nextInt(16) == 0) {
          text.replace(0, text.length(), "/");
        }
        text.append('/').append(random.nextInt(24) == 0 ? "*" : member.name());
        if (member.isList()) {
          text.append(isXml ? "" : "/_")
              .append(pick(List.of("", "", "", "", "[1]", "[1]", "[2]", "[last()]")));
        }
      }
      return text.toString();
    }

    private <T> T pick(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }
}
