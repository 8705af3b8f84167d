package io.spinecut.query.lower;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** More shared values than a set holds, in a tree that is both wide and deep, against loops. */
class SharedValuesTest {
  private static final int NODES = 30_000;
  private static final int WIDE = 7_000;

  private final int[] values = new SplittableRandom(1).ints(NODES, 0, 25_000).toArray();
  private final int[] parents = new int[NODES];
  private final int[] ends = new int[NODES];

  @Test
  void aValueIsFoundOnEveryAxis() {
    LocalDocument tree = tree();
    check(tree, "preceding-sibling::a/k", (x, y) -> parents[y] == parents[x] && y < x);
    check(tree, "following-sibling::a/k", (x, y) -> parents[y] == parents[x] && y > x);
    check(tree, "../a[@odd]/k", (x, y) -> parents[y] == parents[x] && y % 2 == 1);
    check(tree, "preceding::a/k", (x, y) -> ends[y] <= x);
    check(tree, "following::a/k", (x, y) -> ends[x] <= y);
    check(tree, "ancestor::a/k", (x, y) -> isAbove(y, x));
    check(tree, "../ancestor-or-self::a[@odd]/k", (x, y) -> isAbove(y, x) && y % 2 == 1);
    check(tree, ".//a/k", this::isAbove);
    check(tree, "descendant-or-self::a[@odd]/k", (x, y) -> x <= y && y < ends[x] && y % 2 == 1);
  }

  @Test
  void aGroupCountsTheValuesOfFieldsThatItsMembersShare() {

    LocalDocument wiki =
        xml(
            IntStream.range(0, 10_000)
                .mapToObj(at ->
                    "<p><title>%1$d</title><tag>%1$d</tag><tag>-%2$d</tag><r u='a'/><r u='%3$s'/></p>"
                        .formatted(at, at % 7 + 1, at % 2 == 0 ? "a" : "b"))
                .collect(Collectors.joining("", "<w>", "</w>")));
    String query = "for $r in //r group by $u := $r/@u return count(distinct-values($r/../%s))";
    assertThat(Answers.of(query.formatted("title"), wiki)).isEqualTo("10000; 5000");
    assertThat(Answers.of(query.formatted("tag"), wiki)).isEqualTo("10007; 5007");
  }

  private boolean isAbove(int upper, int lower) {
    return upper < lower && lower < ends[upper];
  }

  private void check(LocalDocument tree, String path, BiPredicate<Integer, Integer> sees) {
    Map<Integer, List<Integer>> byValue =
        IntStream.range(0, NODES).boxed().collect(Collectors.groupingBy(node -> values[node]));
    long expected =
        IntStream.range(0, NODES)
            .filter(x ->
                byValue.getOrDefault(values[x], List.of()).stream().anyMatch(y -> sees.test(x, y)))
            .count();
    assertThat(Answers.of("count(//a[k = " + path + "])", tree))
        .as(path)
        .isEqualTo(Long.toString(expected));
  }

  /** Many roots, and below the last a spine with twigs, which forks. */
  private LocalDocument tree() {
    SplittableRandom random = new SplittableRandom(2);
    StringBuilder xml = new StringBuilder("<r>");
    Deque<Integer> open = new ArrayDeque<>();
    for (int node = 0; node <= NODES; node++) {
      int twig = node < WIDE ? 1 : random.nextInt(8) == 0 ? random.nextInt(4) : 0;
      int closes = node == NODES ? NODES : node % 6_000 == 0 ? 1_500 : twig;
      for (; closes > 0 && !open.isEmpty(); closes--) {
        ends[open.pop()] = node;
        xml.append("</a>");
      }
      if (node < NODES) {
        parents[node] = open.isEmpty() ? -1 : open.getFirst();
        open.push(node);
        xml.append("<a%s><k>v%d</k>".formatted(node % 2 == 1 ? " odd=''" : "", values[node]));
      }
    }
    return xml(xml + "</r>");
  }

  private static LocalDocument xml(String text) {
    return LocalIngest.inMemory(text, IngestOptions.of(Format.XML).withChunkBytes(60_000));
  }
}
