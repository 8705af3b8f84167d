package io.spinecut.query.lower;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ranges of sums in a tile's synopsis spare reading it, and never change an answer. */
class SkippingBySumsTest {
  private static final int ITEMS = 30_000;

  /** Items {@code a} and {@code b}, with a weight in hundredths on most of them. */
  private static final class Tree {
    final int[] parents = new int[ITEMS];
    final boolean[] isA = new boolean[ITEMS];
    final long[] weights = new long[ITEMS];
    final LocalDocument document;

    /** With a descent of 1 it is a chain. */
    Tree(double descent, int least, int greatest, boolean asFields, int chunks) {
      SplittableRandom random = new SplittableRandom(5);
      StringBuilder xml = new StringBuilder();
      List<Integer> path = new ArrayList<>();
      for (int item = 0; item < ITEMS; item++) {
        parents[item] = path.isEmpty() ? -1 : path.getLast();
        isA[item] = random.nextBoolean();
        weights[item] = random.nextInt(10) == 0 ? 0 : random.nextInt(least, greatest);
        String weight = asFields ? "><w>%s</w>" : " w='%s'>";
        xml.append(isA[item] ? "<a" : "<b")
            .append(weights[item] == 0 ? ">" : weight.formatted(decimal(weights[item])));
        path.add(item);
        while (item == ITEMS - 1
            ? !path.isEmpty()
            : path.size() > 1 && random.nextDouble() >= descent) {
          xml.append(isA[path.removeLast()] ? "</a>" : "</b>");
        }
      }
      document =
          LocalIngest.inMemory(
              xml.toString(),
              IngestOptions.of(Format.XML)
                  .withTileRows(400)
                  .withChunkBytes(xml.length() / chunks + 1));
    }

    long[] above(IntPredicate gives) {
      long[] sums = new long[ITEMS];
      for (int item = 1; item < ITEMS; item++) {
        sums[item] = sums[parents[item]] + (gives.test(parents[item]) ? weights[parents[item]] : 0);
      }
      return sums;
    }

    long[] below(IntPredicate gives) {
      long[] sums = new long[ITEMS];
      for (int item = ITEMS - 1; item > 0; item--) {
        sums[parents[item]] += sums[item] + (gives.test(item) ? weights[item] : 0);
      }
      return sums;
    }

    LongStream ofEachA(IntToLongFunction value) {
      return IntStream.range(0, ITEMS).filter(item -> isA[item]).mapToLong(value);
    }

    /** Checks the extremes of an expression, and counts on both sides of them. */
    void check(String expression, IntToLongFunction value) {
      var range = ofEachA(value).summaryStatistics();
      assertAnswer("max(//a/(%s))".formatted(expression), decimal(range.getMax()));
      assertAnswer("min(//a/(%s))".formatted(expression), decimal(range.getMin()));
      for (long mark : List.of(range.getMin(), (long) range.getAverage(), range.getMax())) {
        assertAnswer(
            "count(//a[%s >= %s])".formatted(expression, decimal(mark)),
            "" + ofEachA(value).filter(it -> it >= mark).count());
        assertAnswer(
            "count(//a[%s <= %s])".formatted(expression, decimal(mark)),
            "" + ofEachA(value).filter(it -> it <= mark).count());
      }
    }

    void assertAnswer(String query, String answer) {
      assertThat(Answers.of(query, document)).as(query).isEqualTo(answer);
    }

    long bytesRead(String query) {
      return Answers.run(query, document).reading().bytes();
    }
  }

  private static String decimal(long hundredths) {
    return BigDecimal.valueOf(hundredths, 2).stripTrailingZeros().toPlainString();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.4, 0.5, 0.7, 1})
  void answersAreThoseOfAPlainLoop(double descent) {
    for (int least : new int[] {-1500, -500, 100}) {
      boolean asFields = (least < -1000) == (descent < 0.6);
      Tree tree = new Tree(descent, least, least + 1000, asFields, least < 0 ? 3 : 1);
      String weight = asFields ? "w" : "@w";
      long[] above = tree.above(_ -> true);
      long[] below = tree.below(_ -> true);
      long[] someAbove = tree.above(item -> tree.isA[item]);
      long[] someBelow = tree.below(item -> !tree.isA[item]);

      tree.check("sum(ancestor::*/%s)".formatted(weight), item -> above[item]);
      tree.check("sum(descendant::*/%s)".formatted(weight), item -> below[item]);
      tree.check("sum(descendant::b/%s)".formatted(weight), item -> someBelow[item]);
      tree.check("sum(.//%s)".formatted(weight), item -> below[item] + tree.weights[item]);
      tree.check(
          "sum(ancestor-or-self::*/%s)".formatted(weight),
          item -> above[item] + tree.weights[item]);
      tree.check(
          "sum(ancestor-or-self::a/%s)".formatted(weight),
          item -> someAbove[item] + tree.weights[item]);
      tree.check(
          "sum(descendant::*/%s) - 2 * sum(ancestor::*/%1$s) + 1".formatted(weight),
          item -> below[item] - 2 * above[item] + 100);
      tree.check(
          "sum(ancestor::a/%s) - sum(ancestor::*/%1$s) - sum(ancestor::*/%1$s)".formatted(weight),
          item -> someAbove[item] - 2 * above[item]);
      tree.assertAnswer(
          "count(//a[sum(descendant::*/%s) > sum(ancestor::*/%1$s)])".formatted(weight),
          "" + tree.ofEachA(item -> below[item] - above[item]).filter(it -> it > 0).count());
    }
  }

  @Test
  void fewTilesHaveTheirNumbersRead() {
    Tree tree = new Tree(0.4, -1000, 1000, false, 1);
    long all = tree.bytesRead("count(//*[@w > 0])");

    assertThat(tree.bytesRead("max(//*/sum(ancestor-or-self::*/@w))")).isLessThan(all / 3);
    assertThat(tree.bytesRead("max(//*/@w)")).isLessThan(all / 3);
    assertThat(tree.bytesRead("count(//*[sum(ancestor::*/@w) > 1000])")).isLessThan(all / 3);
    assertThat(tree.bytesRead("count(//*[sum(descendant::*/@w) > 100000])")).isLessThan(all / 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aMarkSettlesTheTilesAboveItOnAChain(int chunks) {
    Tree chain = new Tree(1, -1000, 1000, false, chunks);
    String query = "count(//a[.//b[@w > 9]])";
    int last =
        IntStream.range(0, ITEMS)
            .filter(item -> !chain.isA[item] && chain.weights[item] > 900)
            .max()
            .orElseThrow();

    chain.assertAnswer(query, "" + chain.ofEachA(item -> item).filter(it -> it < last).count());
    assertThat(chain.bytesRead(query)).isLessThan(chain.bytesRead("count(//*[@w > 0])") / 3);
  }
}
