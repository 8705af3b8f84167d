package io.spinecut.client;

import static io.spinecut.client.FakeCoordinator.error;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.spinecut.client.FakeCoordinator.Reply;
import io.spinecut.client.FakeCoordinator.Seen;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TicketedCallTest {
  private static final Reply OK = new Reply(200, "{}");
  private static final Reply OVERTAKEN = error(409, "REQUEST_OVERTAKEN", false);

  @Test
  void repeatsARemovalWhoseReplyIsLostUnderTheSameTicket() throws IOException {
    try (var server = issuingTickets((self, _) -> self.requests.size() == 2 ? hangUp() : OK)) {
      new SpinecutClient(settings(server)).remove("d");
      assertThat(server.requests.subList(1, server.requests.size()))
          .hasSize(2)
          .containsOnly(new Seen("DELETE", "/v1/documents/d?ticket=t1", ""));
    }
  }

  @Test
  void takesAnotherTicketIfItWasOvertaken() throws IOException {
    try (var server = issuingTickets((self, _) -> self.requests.size() == 2 ? OVERTAKEN : OK)) {
      Request keep = new Request("PUT", "documents", "d", "retention").json(Map.of("keep", 1));
      new SpinecutClient(settings(server)).change(keep);
      assertThat(server.requests.getLast())
          .isEqualTo(new Seen("PUT", "/v1/documents/d/retention?ticket=t3", "{\"keep\":1}"));
    }
  }

  @Test
  void givesUpRetryablyIfItIsAlwaysOvertaken() throws IOException {
    try (var server = issuingTickets((_, _) -> OVERTAKEN)) {
      var client = new SpinecutClient(settings(server).withPatience(Duration.ofMillis(100)));
      assertThatExceptionOfType(ApiException.class)
          .isThrownBy(() -> client.remove("d"))
          .matches(e -> e.code().equals("REQUEST_OVERTAKEN") && e.retryable());
    }
  }

  @Test
  void sendsARemovalOnceToACoordinatorWithoutTicketsThoughItsReplyIsLost() throws IOException {
    try (var server =
        new FakeCoordinator((_, request) ->
            request.method().equals("GET") ? error(404, "NO_SUCH_ROUTE", false) : hangUp())) {
      assertThatExceptionOfType(ApiException.class)
          .isThrownBy(() -> new SpinecutClient(settings(server)).remove("d"))
          .matches(e -> e.code().equals("UNREACHABLE"));
      assertThat(server.requests).extracting(Seen::method).containsExactly("GET", "DELETE");
    }
  }

  @Test
  void keepsItsTicketIfACoordinatorOfAnEarlierReleaseRefusesIt() throws IOException {
    var error = Map.of("code", "BAD_REQUEST", "message", "unknown parameter 'ticket'; expected");
    Reply older = new Reply(400, JsonObject.write(Map.of("error", error)));
    try (var server = issuingTickets((self, _) -> self.requests.size() == 2 ? older : OK)) {
      new SpinecutClient(settings(server)).remove("d");
      assertThat(server.requests.subList(1, server.requests.size()))
          .hasSize(2)
          .containsOnly(new Seen("DELETE", "/v1/documents/d?ticket=t1", ""));
    }
  }

  /** A ticket has the number of the request that took it. */
  private static FakeCoordinator issuingTickets(FakeCoordinator.Script changes) throws IOException {
    return new FakeCoordinator((self, request) ->
        request.method().equals("GET")
            ? new Reply(200, JsonObject.write(Map.of("ticket", "t" + self.requests.size())))
            : changes.reply(self, request));
  }

  private static Reply hangUp() throws InterruptedException {
    throw new InterruptedException("closes the connection");
  }

  private static ClientSettings settings(FakeCoordinator server) {
    return ClientSettings.of(List.of(server.url()), "token");
  }
}
