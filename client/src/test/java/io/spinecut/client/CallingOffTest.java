package io.spinecut.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class CallingOffTest {
  private static final String ABORT = "DELETE /v1/uploads/u1?ticket=t1";

  private boolean stayedInterrupted;

  @Test
  void anInterruptAbortsTheUploadAndStaysSet() throws IOException {
    List<String> sent = requestsOf(_ -> Thread.currentThread().interrupt());

    assertThat(stayedInterrupted).isTrue();
    assertThat(sent).contains(ABORT);
  }

  @Test
  void soDoesAnErrorOfTheCallersOwn() throws IOException {
    Consumer<Round> failing =
        _ -> {
          throw new IllegalStateException("enough");
        };

    assertThat(requestsOf(failing)).contains(ABORT);
  }

  @Test
  void theClustersRefusalDoesNot() throws IOException {
    assertThat(requestsOf(_ -> {})).hasSize(2).doesNotContain(ABORT);
  }

  private List<String> requestsOf(Consumer<Round> progress) throws IOException {
    FakeCoordinator.Script refusingTheWork =
        (_, request) ->
            request.target().contains("from-query?")
                ? FakeCoordinator.error(400, "TYPE_ERROR", false)
                : new FakeCoordinator.Reply(200, "{\"upload\":\"u1\",\"ticket\":\"t1\"}");
    try (var server = new FakeCoordinator(refusingTheWork)) {
      var client = new SpinecutClient(ClientSettings.of(List.of(server.url()), "t"));
      assertThatThrownBy(
              () -> client.queryInto(QueryRequest.of("d", "/json/_"), "d", null, progress))
          .isInstanceOf(RuntimeException.class);
      stayedInterrupted = Thread.interrupted();
      return server.requests.stream().map(it -> it.method() + " " + it.target()).toList();
    }
  }
}
