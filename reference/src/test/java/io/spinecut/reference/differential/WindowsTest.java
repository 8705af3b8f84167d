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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ranges of positions on trees that are deep and wide enough to fill them. */
class WindowsTest {
  private static final List<String> RANGES =
      List.of(
          "2",
          "5",
          "21",
          "position() <= 3",
          "position() <= 19",
          "position() = 4 to 9",
          "position() = 3 to 40",
          "last() - 2",
          "position() > last() - 20");

  private static final List<String> USES =
      List.of(
          "//*/sum(%s/@w)",
          "//*/count(%s)",
          "//a/sum(%s/v)",
          "//*/string(max(%s/@w))",
          "//v/string(min(%s/v))",
          "//*/sum(%s/(@w * 10000000000000000000000.7))",
          "//*/sum(%s/(@w div 7))",
          "//*/string(max(%s/(@w div 7)))",
          "//*[%s/@w > 7]",
          "//*[@w = %s/@w]",
          "//*/count(distinct-values(%s/@w))",
          "//*[*/@w = ../%s/@w]",
          "//*/string-join(%s/@w, '/')",
          "//*/name((%s)[1])",
          "//*[@w > 7]/%s",
          "//v[. = 3]/%s",
          "//*[@w > 6]/(%s/*)[1]");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ancestor",
        "ancestor-or-self",
        "preceding-sibling",
        "following-sibling",
        "following",
        "following::*[position() > 2]",
        "descendant",
        "descendant-or-self"
      })
  void agreeWithTheEvaluator(String axis) {
    SplittableRandom random = new SplittableRandom(axis.length());
    for (String range : RANGES) {
      for (String test : axis.contains("::") ? List.of("") : List.of("::*", "::a")) {
        check(axis + test + "[" + range + "]", random, axis.endsWith("sibling") ? 0.92 : 0.3);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"../../..", "../../../../self::a", "../parent::a/../../..", "*/../../.."})
  void soDoRunsOfParents(String path) {
    check(path, new SplittableRandom(path.length()), 0.3);
  }

  private static void check(String path, SplittableRandom random, double shareOfLeaves) {
    byte[] text = document(random, shareOfLeaves);
    List<Cut> cuts =
        List.of(
            Cut.of(text, Notation.XML, text.length),
            new Cut(text, Notation.XML, 200, TileLimits.ofRows(random.nextInt(1, 8))),
            new Cut(text, Notation.XML, 900, TileLimits.ofRows(random.nextInt(8, 60))));
    Trial trial = new Trial(TreeReader.read(text, Notation.XML), cuts, Long.MAX_VALUE);
    for (String use : USES) {
      String query = use.formatted(path);
      Verdict verdict = trial.judge(query);

      assertThat(verdict.name()).as("%s: %s", query, verdict.detail()).startsWith(Trial.EQUAL);
    }
  }

  /**
   * Some elements lack the attribute, and some have a leaf {@code v} before or after the others.
   */
  private static byte[] document(SplittableRandom random, double shareOfLeaves) {
    StringBuilder text = new StringBuilder("<r w='1'>");
    Deque<String> ends = new ArrayDeque<>(List.of("</r>"));
    for (int left = 130; left > 0; left--) {
      String name = random.nextInt(3) == 0 ? "b" : "a";
      String weight = random.nextInt(6) == 0 ? "" : " w='%d'".formatted(random.nextInt(-9, 10));
      String field = "<v>%d</v>".formatted(random.nextInt(6));
      int place = random.nextInt(4);
      text.append("<" + name + weight + ">" + (place == 0 ? field : ""));
      ends.push((place == 1 ? field : "") + "</" + name + ">");
      if (random.nextDouble() < shareOfLeaves) {
        for (int more = random.nextInt(20) == 0 ? 3 : 1; more > 0 && ends.size() > 1; more--) {
          text.append(ends.pop());
        }
      }
    }
    ends.forEach(text::append);
    return text.toString().getBytes(UTF_8);
  }
}
