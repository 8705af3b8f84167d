package io.spinecut.query.lower;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Walkers with many states, which the random queries seldom make, against a plain loop. */
class FarPositionsTest {
  /** A weight of 0 isn't written. */
  private record Item(int rank, boolean isA, int weight) {}

  private record Pair(Item start, Item target) {}

  @ParameterizedTest
  @CsvSource({"2, 30", "7, 30", "7, 5000", "16, 200"})
  void aPositionAmongThePrecedingIsRight(int position, int tileRows) {
    SplittableRandom random = new SplittableRandom(position);
    StringBuilder xml = new StringBuilder("<r>");
    Deque<Item> open = new ArrayDeque<>();
    TreeMap<Integer, Item> ended = new TreeMap<>();
    List<Pair> pairs = new ArrayList<>();
    for (int step = 0; step < 3000 || !open.isEmpty(); step++) {
      if (step < 3000 && (open.isEmpty() || random.nextBoolean())) {
        Item item = new Item(step, random.nextBoolean(), random.nextInt(-2, 3));
        ended.descendingMap().values().stream()
            .skip(position - 1)
            .findFirst()
            .ifPresent(target -> pairs.add(new Pair(item, target)));
        open.push(item);
        xml.append(item.isA ? "<a" : "<b");
        xml.append(item.weight == 0 ? ">" : " w='" + item.weight + "'>");
      } else {
        Item item = open.pop();
        if (item.isA) {
          ended.put(item.rank, item);
        }
        xml.append(item.isA ? "</a>" : "</b>");
      }
    }
    LocalDocument document =
        LocalIngest.inMemory(
            xml + "</r>", IngestOptions.of(Format.XML).withChunkBytes(4000).withTileRows(tileRows));
    List<Item> targets = pairs.stream().map(Pair::target).toList();
    String target = "preceding::a[" + position + "]";
    check(
        document,
        "count(//*[%s/@w > 0])".formatted(target),
        targets.stream().filter(it -> it.weight > 0).count());
    check(
        document,
        "sum(//*/sum(%s/@w))".formatted(target),
        targets.stream().mapToLong(Item::weight).sum());
    check(
        document,
        "count(//b/%s)".formatted(target),
        pairs.stream().filter(it -> !it.start.isA).map(Pair::target).distinct().count());
    check(
        document,
        "count(//*[@w = %s/@w])".formatted(target),
        pairs.stream()
            .filter(it -> it.start.weight != 0 && it.start.weight == it.target.weight)
            .count());
    check(
        document,
        "count(//*[string-join(%s/@w) = '2'])".formatted(target),
        targets.stream().filter(it -> it.weight == 2).count());
  }

  private static void check(LocalDocument document, String query, long expected) {
    assertThat(Answers.of(query, document)).as(query).isEqualTo(Long.toString(expected));
  }
}
