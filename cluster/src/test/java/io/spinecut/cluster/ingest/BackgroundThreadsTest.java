package io.spinecut.cluster.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.tree.error.SpinecutException;
import org.junit.jupiter.api.Test;

class BackgroundThreadsTest {
  private final BackgroundThreads threads = new BackgroundThreads(1, () -> {});

  @Test
  void anInterruptedCallerStillWaitsForTheWork() {
    Thread.currentThread().interrupt();
    byte[] result = threads.run(() -> new byte[] {7});
    assertThat(Thread.interrupted()).isTrue();
    assertThat(result).containsExactly(7);
  }

  @Test
  void throwsWhatTheWorkThrew() {
    SpinecutException full = SpinecutException.unavailable("DISK_FULL", "full");
    assertThatThrownBy(() ->
            threads.run(() -> {
              throw full;
            }))
        .isSameAs(full);
  }
}
