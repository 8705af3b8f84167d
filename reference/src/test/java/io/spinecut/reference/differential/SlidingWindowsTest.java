package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.synthetic.Notation;
import io.spinecut.tree.TileLimits;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** The sets of windows that slide down a spine and its side branches, against the evaluator. */
final class SlidingWindowsTest {
  private static final List<String> NODES =
      List.of("//*", "//*[W]", "//*[W = 7]", "//*[not(*)]", "//W");
  private static final List<String> AXES =
      List.of("ancestor::*", "ancestor-or-self::*", "ancestor::*[W > 1]");

  /** Only wide windows slide on these. */
  private static final List<String> OTHER_AXES =
      List.of(
          "descendant::*",
          "descendant-or-self::*",
          "following::*",
          "following-sibling::*",
          "preceding-sibling::*");

  /** The last two have more values than a sliding set takes. */
  private static final List<String> VALUES =
      List.of(
          "W",
          "*/W",
          "count(ancestor::*)",
          "(count(.//*) mod 11)",
          "(W, */W)",
          "*//W",
          "ancestor::*/count(ancestor::*)");

  private static final List<String> USES =
      List.of(
          "NODES/count(distinct-values(WINDOW))",
          "NODES/(W = WINDOW)",
          "NODES/(WINDOW = count(ancestor::*) - 9)",
          "NODES/(WINDOW = */W)",
          "NODES/(WINDOW = ancestor::*[position() <= 2]/W)",
          "sum(NODES[W = WINDOW]/count(distinct-values(WINDOW)))");

  /** These need each row's own set, which is made from those of its neighbours. */
  private static final List<String> USES_OF_WHOLE_SETS =
      List.of(
          "NODES/count(distinct-values((W/number(), WINDOW ! number())))",
          "NODES/count(distinct-values((WINDOW, following::*[position() <= 5]/WINDOW)))",
          "NODES/count(distinct-values(../WINDOW))",
          "NODES/count(distinct-values(*/WINDOW))");

  @Test
  void giveTheEvaluatorsAnswer() {
    Seeds.forCases(12 * Cases.QUERIES, 2, seed -> check(seed, USES, 64));
  }

  @Test
  void soDoTheirWholeSets() {
    Seeds.forCases(12 * Cases.QUERIES, 2, seed -> check(seed, USES_OF_WHOLE_SETS, seed % 5 * 16));
  }

  /** Off the ancestors, windows are wider by {@code extraWidth}. */
  private static void check(long seed, List<String> uses, long extraWidth) {
    var random = new SplittableRandom(seed);
    Notation notation = seed % 3 == 2 ? Notation.JSON : Notation.XML;
    byte[] text = GroupsByDepthTest.spine(random, notation, 100, (int) (seed % 4)).getBytes(UTF_8);
    Cut whole = Cut.of(text, notation, text.length);
    Cut cut = new Cut(text, notation, text.length / 3, new TileLimits(4 << random.nextInt(6), 64));
    Trial trial = new Trial(TreeReader.read(text, notation), List.of(whole, cut), Cases.MAX_WORK);
    for (String use : uses) {
      int low = random.nextBoolean() ? 1 : random.nextInt(1, 6);
      boolean isWide = random.nextBoolean();
      String axis = any(isWide ? OTHER_AXES : AXES, random);
      long high = low + random.nextInt(1, 25) + (isWide ? extraWidth : 0);
      String window =
          "%s[position() >= %d and position() <= %d]/%s"
              .formatted(axis, low, high, any(VALUES, random));
      String query =
          use.replace("NODES", any(NODES, random))
              .replace("WINDOW", window)
              .replace("W", notation == Notation.XML ? "@w" : "w");
      assertThat(trial.judge(query))
          .as("seed %d: %s", seed, query)
          .matches(it -> !it.failed() && !it.name().startsWith(Trial.REFUSED));
    }
  }

  private static String any(List<String> choices, RandomGenerator random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
