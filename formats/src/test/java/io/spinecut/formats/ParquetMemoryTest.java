package io.spinecut.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.input.ConvertedText;
import io.spinecut.formats.input.InputFormat;
import io.spinecut.formats.input.Inputs;
import io.spinecut.formats.input.Reading;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares what reading Parquet reserves with what it holds. See resources/parquet/write.py. */
class ParquetMemoryTest {
  /** For classes, the test's buffers and the collector's rounding. */
  private static final long UNRESERVED_BYTES = 32 << 20;

  @ParameterizedTest
  @CsvSource({
    "texts, 330220001, 100",
    "texts-in-small-groups, 330220001, 100",
    "texts-after-blanks, 332020001, 100",
    "texts-with-one-beginning, 66036001, 256",
    "lists-after-blanks, 16453201, 350",
    "wide-integers, 97320961, 80",
    "wide-words, 121896961, 80",
    "lists-with-an-index, 16453201, 256"
  })
  void aFileIsReadInWhatIsReserved(String name, long textBytes, long mostMebibytes)
      throws IOException {
    var reserved = new LongAccumulator(Math::max, 0);
    long before = Heap.inUse();
    long total = 0;
    try (InputStream text = open(name, reserved::accumulate)) {
      for (long count; (count = IOUtils.skip(text, textBytes / 7)) > 0; total += count) {
        assertThat(Heap.inUse() - before).isLessThan(reserved.get() + UNRESERVED_BYTES);
      }
    }
    assertThat(total).isEqualTo(textBytes);
    assertThat(reserved.get()).isLessThan(mostMebibytes << 20);
  }

  @Test
  void listsWithoutAnIndexAreReadAPageAtATime() throws IOException {
    aFileIsReadInWhatIsReserved("lists-after-blanks", 16453201, 200);
  }

  @Test
  void aRowThatCannotBeHeldIsRefused() throws IOException {
    LongConsumer room =
        bytes -> {
          if (bytes > 100 << 20) {
            throw SpinecutException.invalid("TOO_LONG", "no room");
          }
        };
    try (InputStream text = open("one-long-row", room)) {
      assertThatThrownBy(() -> text.transferTo(OutputStream.nullOutputStream()))
          .isInstanceOf(SpinecutException.class)
          .hasMessageContaining("MiB of memory");
    }
  }

  @Test
  void noRowIsLostBetweenTheGroupsThatAreMeasuredApart() throws IOException {
    try (InputStream text = open("numbers", _ -> {})) {
      String rows =
          IntStream.range(0, 250_000)
              .mapToObj(n -> "{\"v\":" + n + "}\n")
              .collect(Collectors.joining());
      assertThat(text.readAllBytes()).isEqualTo((rows + "\n").getBytes(UTF_8));
    }
  }

  @Test
  void norWhereMoreIsReservedInTheMiddleOfAGroup() throws IOException {
    try (InputStream text = open("uneven-lists", _ -> {})) {
      List<String> rows = new String(text.readAllBytes(), UTF_8).strip().lines().toList();
      assertThat(rows).hasSize(3_000);
      for (int row = 1; row < rows.size(); row += 3) {
        assertThat(rows.get(row)).startsWith("{\"v\":[" + row);
      }
    }
  }

  @Test
  void aWideTableWithoutAnIndexIsReadToItsEnd() throws IOException {
    try (InputStream text = open("wide-in-xz", _ -> {})) {
      assertThat(new String(text.readAllBytes(), UTF_8).strip().lines().count()).isEqualTo(6_000);
    }
  }

  private static InputStream open(String name, LongConsumer heap) throws IOException {
    Path file = Path.of("src/test/resources/parquet", name + ".parquet");
    var input = new Inputs.Input(name, Files.newInputStream(file));
    return new ConvertedText(
        Inputs.of(input), new Reading(InputFormat.PARQUET, false), null, null, heap);
  }
}
