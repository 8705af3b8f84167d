package io.spinecut.bench.analysts;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AnswersTest {
  @Test
  void aTallyCombinesWhatItMovedToFilesWithWhatItHolds() {
    Tally tally = new Tally(Long::sum, 2);
    IntStream.range(0, 9000)
        .parallel()
        .map(i -> i % 3000)
        .forEach(i -> tally.add(i % 2 == 0 ? (Object) i : "k" + i, 2));
    assertThat(tally.drain().toList())
        .hasSize(3000)
        .contains(Map.entry(4L, 6L), Map.entry("k5", 6L))
        .allMatch(entry -> entry.getValue() == 6);
  }

  @Test
  void theFirstPageIsThatOfAStableSort() {
    List<Integer> items = IntStream.range(0, 50_000).boxed().toList();
    Comparator<Integer> order = Comparator.comparingInt(i -> i % 97);
    assertThat(Answers.first(items.parallelStream(), order).toList())
        .isEqualTo(items.stream().sorted(order).limit(Question.PAGE).toList());
  }

  @Test
  void aLaterRunTakesAnswersAndOffsetsFromTheFile(@TempDir Path dir) throws IOException {
    AskedDocument first = AskedDocument.of(List.of(1), 20_000, 1, true, dir).getFirst();
    var form = first.queries().mix().firstEntry().getKey();
    long size = first.seekable().size();
    assertThat(size).isEqualTo(first.toBytes().length);
    Path file = dir.resolve(first.label() + ".json");
    Files.writeString(
        file,
        Files.readString(file).replace("\":\"", "\":\"kept ").replace("," + size + "]", ",7]"));

    AskedDocument later = AskedDocument.of(List.of(1), 20_000, 1, true, dir).getFirst();
    assertThat(later.queries().query(form, 0).expected()).startsWith("kept ");
    assertThat(later.seekable().size()).isEqualTo(7);
  }
}
