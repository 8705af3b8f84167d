package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.reference.differential.Trial.Verdict;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.synthetic.Notation;
import io.spinecut.tree.TileLimits;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Folds over a path of two steps, on trees whose names mostly alternate as that path's do. */
class TwoStepFoldsTest {
  private static final List<String> QUERIES =
      List.of(
          """
          declare function local:take($n) { $n/@w + sum($n/c/i/local:skip(.)) };
          declare function local:skip($n) { sum($n/c/i/max((local:take(.), local:skip(.)))) };
          sum(//i/local:take(.)), sum(//*/local:skip(.))\
          """,
          "declare function local:f($n) { $n/@w + max((0, $n/c/i/local:f(.))) }; sum(//*/local:f(.))",
          "declare function local:f($n) { $n/@w + min($n/c/i/local:f(.)) }; count(//*[local:f(.) < 5])",
          "declare function local:f($n) { $n/@w + sum($n/c/i/local:f(.)) }; sum(//*/local:f(.))",
          "declare function local:f($n) { $n/@w - sum($n/c/*/local:f(.)) }; sum(//*/local:f(.))",
          "declare function local:f($n) { 1 + max((0, $n/*/*/local:f(.))) }; sum(//*/local:f(.))");

  @Test
  void agreeWithTheEvaluatorWhereverNamesBreakThePattern() {
    SplittableRandom random = new SplittableRandom(5);
    for (int round = 0; round < 60; round++) {
      byte[] text = document(random, round % 3 * 0.04);
      List<Cut> cuts =
          List.of(
              Cut.of(text, Notation.XML, text.length),
              new Cut(text, Notation.XML, text.length, TileLimits.ofRows(random.nextInt(3, 12))),
              new Cut(
                  text, Notation.XML, text.length / 3, TileLimits.ofRows(random.nextInt(12, 60))));
      Trial trial = new Trial(TreeReader.read(text, Notation.XML), cuts, Long.MAX_VALUE);
      for (String query : QUERIES) {
        Verdict verdict = trial.judge(query);

        assertThat(verdict.name()).as("%s: %s", query, verdict.detail()).startsWith(Trial.EQUAL);
      }
    }
  }

  private static byte[] document(SplittableRandom random, double irregularity) {
    StringBuilder text = new StringBuilder("<i w='1'>");
    Deque<String> open = new ArrayDeque<>(List.of("i"));
    for (int left = 120; left > 0; left--) {
      String expected = open.element().equals("i") ? "c" : "i";
      String name =
          random.nextDouble() < irregularity
              ? List.of("c", "i", "x").get(random.nextInt(3))
              : expected;
      text.append("<%s w='%d'>".formatted(name, random.nextInt(-9, 10)));
      open.push(name);
      while (open.size() > 14 || open.size() > 1 && random.nextInt(5) < 2) {
        text.append("</").append(open.pop()).append('>');
      }
    }
    open.forEach(name -> text.append("</").append(name).append('>'));
    return text.toString().getBytes(UTF_8);
  }
}
