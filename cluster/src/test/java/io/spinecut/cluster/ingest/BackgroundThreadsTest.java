package io.spinecut.cluster.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.tree.error.SpinecutException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class BackgroundThreadsTest {
  private final BackgroundThreads threads = new BackgroundThreads(1, () -> {});

  private byte[] niceness() {
    String stat = Uncheck.get(() -> Files.readString(Path.of("/proc/thread-self/stat")));
    return new byte[] {Byte.parseByte(stat.split(" ", -1)[18])};
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void urgentWorkIsAsNiceAsItsCaller() {
    assertThat(new BackgroundThreads(1, () -> {}, () -> true).run(this::niceness))
        .isEqualTo(niceness());
  }

  @Test
  void anInterruptedCallerStillWaitsForTheWork() {
    Thread.currentThread().interrupt();
    byte[] result = threads.run(() -> new byte[] {7});
    assertThat(Thread.interrupted()).isTrue();
    assertThat(result).containsExactly(7);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void threadsThatStartOneAnotherAreEquallyNice() {
    var others = new BackgroundThreads(1, () -> {});
    assertThat(threads.run(() -> others.run(this::niceness)))
        .isEqualTo(threads.run(this::niceness));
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
