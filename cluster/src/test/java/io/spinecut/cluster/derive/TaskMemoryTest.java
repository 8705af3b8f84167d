package io.spinecut.cluster.derive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import io.spinecut.tree.memory.MemoryUse;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class TaskMemoryTest implements TaskMemory.Reserver {
  private final List<Long> reserved = new ArrayList<>();

  @Test
  void aTaskThatFitsNoIdleHeapGetsAFinalError() {
    SpinecutException error = failure(Heap.tooLarge(), Heap.tooLarge());

    assertThat(error.code()).isEqualTo("CHUNK_TOO_LARGE");
    assertThat(error.retryable()).isFalse();
    assertThat(reserved).containsExactly(7L, MemoryUse.SLICES.limit());
  }

  @Test
  void aHeapThatOthersKeepFullGivesARetryableOne() {
    assertThat(failure(Heap.full()).retryable()).isTrue();
    assertThat(failure(Heap.tooLarge(), Heap.full()).retryable()).isTrue();
  }

  @Test
  void aTaskThatFitsAloneSucceeds() {
    Supplier<String> task =
        () -> {
          if (reserved.size() == 1) {
            throw Heap.full();
          }
          return "done";
        };
    assertThat(new TaskMemory(this, Heap::tooLarge).run(7, task)).isEqualTo("done");
  }

  private SpinecutException failure(SpinecutException... verdicts) {
    Iterator<SpinecutException> next = List.of(verdicts).iterator();
    Supplier<String> task =
        () -> {
          throw Heap.full();
        };
    return assertThrows(
        SpinecutException.class, () -> new TaskMemory(this, next::next).run(7, task));
  }

  @Override
  public <T> T within(long bytes, Supplier<T> work) {
    reserved.add(bytes);
    return work.get();
  }
}
