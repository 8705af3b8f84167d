package io.spinecut.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.FreePorts;
import io.spinecut.cluster.security.TestIdentity;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Without their deadline, these calls would outlast the test. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CallerDeadlineTest {
  private static void assertGivesUp(Runnable call) {
    assertThatThrownBy(() -> CallerDeadline.run(System.nanoTime(), call))
        .hasMessageStartingWith("The catalog is unavailable");
  }

  @Test
  void itEndsTheSearchForALeader() {
    try (Channels channels = new Channels(TestIdentity.NODE)) {
      List<String> nobody = List.of("127.0.0.1:" + FreePorts.next());
      assertGivesUp(RemoteCatalog.connect(channels::get, nobody, Duration.ofHours(1))::members);
    }
  }

  @Test
  void andTheWaitForASharedCallButNotThatCall() {
    CompletableFuture<Boolean> replied = new CompletableFuture<>();
    CompletableFuture<Boolean> wasHurried = new CompletableFuture<>();
    SharedCall<Boolean> call =
        new SharedCall<>(
            () -> {
              wasHurried.complete(CallerDeadline.patience().isPresent());
              return replied.join();
            },
            Duration.ZERO,
            true);
    assertGivesUp(call::get);
    replied.complete(true);

    assertThat(wasHurried.join()).isFalse();
    assertThat(call.get()).isTrue();
  }
}
