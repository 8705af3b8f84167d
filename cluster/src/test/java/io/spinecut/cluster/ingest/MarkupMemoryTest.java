package io.spinecut.cluster.ingest;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.tree.memory.Room;
import org.junit.jupiter.api.Test;

class MarkupMemoryTest {
  private static final long MB = 1 << 20;

  private final MarkupMemory memory = new MarkupMemory(Room.apart(10 * MB));

  @Test
  void aLargeDtdWaitsForOthersAndASmallOneNeverDoes() {
    try (var large = memory.share();
        var other = memory.share()) {
      large.grow(20 * MB);
      other.grow(MB);
      assertThatThrownBy(() -> other.grow(2 * MB)).hasMessageContaining("another large DTD");
      large.resize(8 * MB);
      other.grow(2 * MB);
    }
    try (var alone = memory.share()) {
      alone.grow(20 * MB);
      assertThatThrownBy(() -> alone.grow(21 * MB)).hasMessageContaining("over 20 MiB");
    }
  }
}
