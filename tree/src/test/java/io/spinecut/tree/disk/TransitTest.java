package io.spinecut.tree.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransitTest {
  private final List<String> dropped = new ArrayList<>();
  private boolean isTight;

  @Test
  void dropsTheOldestBytesPastItsRoomOnlyWhileMemoryIsTight() {
    Transit transit = new Transit(100, () -> isTight);
    for (String name : List.of("a", "b", "c")) {
      transit.pass(50, () -> dropped.add(name));
    }
    assertThat(dropped).isEmpty();

    isTight = true;
    transit.pass(10, () -> dropped.add("d"));
    assertThat(dropped).containsExactly("b");
    transit.pass(101, () -> dropped.add("e"));
    assertThat(dropped).containsExactly("b", "c", "d", "e");
  }
}
