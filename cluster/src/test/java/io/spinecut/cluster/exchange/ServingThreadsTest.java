package io.spinecut.cluster.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.query.exchange.LostInput;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ServingThreadsTest {
  private static final Duration LONG = Duration.ofMinutes(1);

  @Test
  void aReadThatHangsIsLostAndSoAreThoseBehindIt() {
    var disk = new CompletableFuture<byte[]>();
    try (ServingThreads threads = new ServingThreads(1, Duration.ofMillis(100))) {
      for (var read : List.of(threads.read(disk::join), threads.read(() -> new byte[1]))) {
        assertThat(read)
            .failsWithin(LONG)
            .withThrowableThat()
            .havingCause()
            .isInstanceOfSatisfying(
                SpinecutException.class, it -> assertThat(it.code()).isEqualTo(LostInput.CODE));
      }
    } finally {
      disk.complete(new byte[0]);
    }
  }

  @Test
  void aReadThatIsBusyIsWaitedFor() {
    Duration patience = Duration.ofSeconds(2);
    long end = System.nanoTime() + 2 * patience.toNanos();
    try (ServingThreads threads = new ServingThreads(1, patience)) {
      var read =
          threads.read(() -> {
            while (System.nanoTime() < end) {
              Thread.onSpinWait();
            }
            return new byte[1];
          });
      assertThat(read).succeedsWithin(LONG);
    }
  }
}
