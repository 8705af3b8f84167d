package io.spinecut.tree.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.tree.error.SpinecutException;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpillTest {
  private static final int RECORDS = 500;

  @Test
  void whatFindsNoRoomComesBackFromTheFileUntilItIsClosed() {
    Room room = Room.apart(10_000);
    List<Supplier<byte[]>> kept;
    try (var spill = new Spill(room)) {
      kept = IntStream.range(0, RECORDS).parallel().mapToObj(at -> spill.keep(record(at))).toList();

      assertThat(room.taken()).isBetween(1L, 10_000L);
      IntStream.range(0, RECORDS)
          .parallel()
          .forEach(at -> assertThat(kept.get(at).get()).isEqualTo(record(at)));
    }
    assertThat(room.taken()).isZero();
    assertThatThrownBy(() -> kept.stream().map(Supplier::get).toList())
        .isInstanceOf(SpinecutException.class);
  }

  private static byte[] record(int number) {
    byte[] bytes = new byte[7 * number];
    new Random(number).nextBytes(bytes);
    return bytes;
  }
}
