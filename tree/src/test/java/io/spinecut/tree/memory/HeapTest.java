package io.spinecut.tree.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapTest {
  @Test
  void workThatAllocatedLittleIsNotBlamedThoughTheHeapHasRoomAgain() {
    assertThat(Heap.blame().code()).isEqualTo("QUERY_OUT_OF_MEMORY");
    assertThat(Heap.blame(Heap.allocatedByThisThread()).retryable()).isTrue();
  }
}
