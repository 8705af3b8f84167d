package io.spinecut.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.tree.spine.Manifest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares what caches count for a manifest with what it holds. */
class ManifestWeightTest {
  private static final int COPIES = 60;

  @ParameterizedTest
  @CsvSource({"1000, 1, 1.5", "1000, 100, 1e300", "3000, 1, 2", "1000, 9, '\"12/31/2019\"'"})
  void aManifestWeighsAboutWhatItHolds(int columns, int nameLength, String value)
      throws IOException {
    byte[] row =
        IntStream.range(0, columns)
            .mapToObj(it -> "\"" + "\u0436".repeat(nameLength) + it + "\":" + value)
            .collect(joining(",", "{", "}"))
            .getBytes(UTF_8);
    byte[] stored = ingest(row).toBytes();
    for (boolean isRead : List.of(false, true)) {
      List<Manifest> kept = new ArrayList<>();
      long before = Heap.inUse();
      while (kept.size() < COPIES) {
        kept.add(isRead ? Manifest.fromBytes(stored) : ingest(row));
      }
      long held = (Heap.inUse() - before) / COPIES;
      assertThat(kept.getFirst().heapBytes()).isBetween(held, 2L << 20);
    }
  }

  private static Manifest ingest(byte[] row) throws IOException {
    try (LocalDocument document =
        LocalIngest.inMemory(new ByteArrayInputStream(row), Outcome.whole(Format.JSONL))) {
      return document.manifest();
    }
  }
}
