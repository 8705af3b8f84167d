package io.spinecut.client;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class HoldTest {
  @Test
  void isRenewedAgainAfterARefusal() throws IOException, InterruptedException {
    var renewals = new CountDownLatch(3);
    FakeCoordinator.Script refusing =
        (_, _) -> {
          renewals.countDown();
          return FakeCoordinator.error(500, "INTERNAL", false);
        };
    try (var server = new FakeCoordinator(refusing);
        var _ =
            new Hold(
                new Transport(ClientSettings.of(List.of(server.url()), "t")),
                "q",
                Duration.ofMillis(1))) {
      assertThat(renewals.await(1, MINUTES)).isTrue();
      assertThat(server.requests).allMatch(it -> it.target().equals("/v1/queries/q?hold=true"));
    }
  }
}
