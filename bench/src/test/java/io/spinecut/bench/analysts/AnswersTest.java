package io.spinecut.bench.analysts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.bench.Bench;
import io.spinecut.cli.output.Terminal;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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

  @Test
  void sharesMakeEachPassOnceAndTogetherLeaveNone(@TempDir Path dir) throws IOException {
    List<String> shared = new ArrayList<>();
    for (int share = 1; share <= 3; share++) {
      shared.addAll(prepare(dir.resolve("share-" + share), "--shares 3 --share " + share));
    }
    assertThat(shared)
        .hasSizeGreaterThan(10)
        .containsExactlyInAnyOrderElementsOf(prepare(dir, "--shares 1"));
    try (var files = Files.list(dir)) {
      assertThat(files).as("a further pass would have written a file").allMatch(Files::isDirectory);
    }
  }

  private static List<String> prepare(Path answers, String share) {
    var out = new ByteArrayOutputStream();
    var terminal = new Terminal(InputStream.nullInputStream(), out, System.err, Map.of(), false);
    String line =
        "busy-hour --prepare --sets 1 --document 1 --size 20KB --seed 1 %s --answers %s"
            .formatted(share, answers);
    assertThat(Bench.run(terminal, line.split(" "))).isZero();
    return out.toString(UTF_8).lines().toList();
  }
}
