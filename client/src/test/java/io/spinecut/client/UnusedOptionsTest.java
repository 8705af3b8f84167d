package io.spinecut.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An option that a call can't honour is refused before anything is sent. */
class UnusedOptionsTest {
  private final FakeCoordinator server;
  private final SpinecutClient client;

  UnusedOptionsTest() throws IOException {
    server = new FakeCoordinator((_, _) -> FakeCoordinator.error(400, "BAD_REQUEST", false));
    client = new SpinecutClient(ClientSettings.of(List.of(server.url()), "t"));
  }

  @AfterEach
  void nothingWasSent() {
    server.close();
    assertThat(server.requests).isEmpty();
  }

  @Test
  void storingRowsTakesNoLimit() {
    QueryRequest topTwo = QueryRequest.of("d", "/json/_").withLimit(2);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.queryInto(topTwo, "top"))
        .withMessageContaining("position() <= N");
  }

  @Test
  void anExportTakesNoTime() {
    var past = new QueryRequest("id", "d", "/json/_", null, null, Map.of(), true, Instant.EPOCH);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.exportSubtrees(past))
        .withMessageContaining("version");
  }
}
