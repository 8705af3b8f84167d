package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.reference.differential.Trial.Verdict;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.synthetic.Notation;
import io.spinecut.tree.TileLimits;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Amounts in arrays within arrays, of which a few are huge. Tiles are large enough to give those
 * limbs of their own, and are read by their paths and as they are stored.
 */
class NestedAmountsTest {
  private static final int RECORDS = 700;
  private static final long MAX_WORK = 20_000_000;
  private static final SplittableRandom RANDOM = new SplittableRandom(1);
  private static final Trial DOCUMENT = trial();

  private static Trial trial() {
    byte[] text =
        Stream.generate(() -> record(2)).limit(RECORDS).collect(joining("\n")).getBytes(UTF_8);
    TileLimits withoutPaths = TileLimits.DEFAULT.withoutAlphabets();
    List<Cut> cuts =
        List.of(
            Cut.of(text, Notation.JSONL, text.length),
            new Cut(text, Notation.JSONL, text.length, withoutPaths),
            new Cut(text, Notation.JSONL, text.length / 5, TileLimits.ofRows(900)),
            new Cut(text, Notation.JSONL, text.length / 40, TileLimits.ofRows(20)));
    return new Trial(TreeReader.read(text, Notation.JSONL), cuts, MAX_WORK);
  }

  /** One in forty has another within it, before or after its own lines. */
  private static String record(int levels) {
    String inner = levels > 0 && RANDOM.nextInt(40) == 0 ? record(levels - 1) : "null";
    String lines = "\"facts\":{\"k%d\":{\"lines\":%s}}".formatted(RANDOM.nextInt(3), lines());
    return "{\"id\":%d,\"kind\":\"%c\",\"val\":%s,%s}"
        .formatted(
            RANDOM.nextInt(1_000_000),
            'a' + RANDOM.nextInt(5),
            amount(),
            RANDOM.nextBoolean()
                ? lines + ",\"inner\":" + inner
                : "\"inner\":" + inner + "," + lines);
  }

  private static String lines() {
    return array(
        RANDOM.nextInt(30) == 0 ? 60 : 6,
        () ->
            "{\"kind\":\"%c\",\"val\":%s,\"n\":%d,\"parts\":%s}"
                .formatted(
                    'a' + RANDOM.nextInt(5),
                    amount(),
                    RANDOM.nextInt(9),
                    array(3, NestedAmountsTest::amount)));
  }

  private static String array(int most, Supplier<String> item) {
    return Stream.generate(item).limit(RANDOM.nextInt(most + 1)).collect(joining(",", "[", "]"));
  }

  private static String amount() {
    String sign = RANDOM.nextInt(4) == 0 ? "-" : "";
    int kind = RANDOM.nextInt(200);
    if (kind == 0) {
      return sign + RANDOM.nextLong(1, Long.MAX_VALUE) + "000" + RANDOM.nextInt(10) + ".5";
    }
    return sign + RANDOM.nextLong(20_000_000_000L) + (kind < 15 ? ".0625" : "");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(//lines/_/(val * n + 1))",
        "sum(//lines/_/(val * val))",
        "count(//lines/_[sum(parts/_) > val])",
        "count(//lines/_[sum(parts/_) = 0])",
        "count(//lines/_[val * n - val <= 0])",
        "count(//lines/_[val + ../../../../val > 1000000000000])",
        "median(//val)",
        "quantile(//parts/_, 0.999)",
        "/json/_[id < 60000]/sum(facts/k1/lines/_/val)",
        "/json/_[id < 60000]/count(facts/*/lines/_/parts/_)",
        "//*[facts][id < 60000]/max(facts/*/lines/_[n > 3]/parts/_)",
        "sum(//*[id]/min(facts/*/lines/_/val))",
        "sum(//*[id]/sum(inner/facts/*/lines/_/val))",
        "max(//lines/_/sum(ancestor::*/facts/k0/lines/_/val))",
        "for $l in //lines/_ group by $k := $l/kind"
            + " return [$k, max($l/val), min($l/val), sum($l/val), sum($l/parts/_)]",
        "for $r in /json/_ group by $k := $r/kind return [$k, avg($r/facts/k2/lines/_/val)]",
        "(for $r in /json/_ let $s := sum($r//val) order by $s descending"
            + " return [$r/id, $s, avg($r/facts/*/lines/_/val)])[position() <= 7]",
        "(for $r in /json/_[.//lines/_] order by min($r/facts/*/lines/_/val), $r/id"
            + " return [$r/id, max($r/facts/*/lines/_/val)])[position() <= 7]",
        "(for $l in //lines/_ order by $l/kind descending return $l/val)[position() <= 9]",
        "count(//inner[kind != ../kind])",
        "count(//lines/_[kind = ../../../../kind])"
      })
  void everyViewGivesTheEvaluatorsAnswer(String query) {
    Verdict verdict = DOCUMENT.judge(query);
    assertThat(verdict.name()).as(verdict.detail()).isEqualTo(Trial.ANSWERED);
  }
}
