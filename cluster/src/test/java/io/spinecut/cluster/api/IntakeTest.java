package io.spinecut.cluster.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.javalin.http.HandlerType;
import io.spinecut.cluster.security.AuditLog;
import io.spinecut.cluster.security.Caller;
import io.spinecut.cluster.security.Role;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.MemoryUse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A token is its user's name. */
class IntakeTest {
  private static final int MOST_REQUESTS = 8;
  private static final String LARGE = "{\"parameters\":{}" + " ".repeat(7 << 20) + "}";

  private final CompletableFuture<Boolean> over = new CompletableFuture<>();
  private final Semaphore stalled = new Semaphore(0);
  private final List<Socket> clients = new ArrayList<>();
  private final AuditLog audit;
  private final ApiServer server;

  IntakeTest(@TempDir Path folder) {
    Routes routes = new Routes();
    routes.add(
        HandlerType.PUT,
        "/{what}",
        Role.READ,
        (context, _) -> {
          var _ = Requests.body(context, Requests.PARAMETERS);
          if (context.pathParam("what").equals("stall")) {
            stall();
          }
        });
    routes.screen(
        HandlerType.PUT,
        "/full",
        (_, _, _) -> {
          String thread = Thread.currentThread().isVirtual() ? "virtual" : "the socket's";
          throw new SpinecutException(SpinecutException.Kind.OVERLOADED, "PLANTED", thread);
        });
    audit = new AuditLog(folder, InstantSource.system());
    var guard = new Guard(this::check, this::check, Optional::of, audit);
    var listener = new ApiServer.Listener("127.0.0.1", 0, null);
    server = new ApiServer(listener, guard, routes, () -> true, MOST_REQUESTS);
  }

  private Optional<Caller> check(String token) {
    if (token.equals("crowd")) {
      stall();
    }
    return Optional.of(new Caller(token, Role.READ));
  }

  private void stall() {
    stalled.release();
    var _ = over.join();
  }

  @AfterEach
  void stop() throws IOException {
    over.complete(true);
    for (Socket client : clients) {
      client.close();
    }
    server.close();
    audit.close();
  }

  @Test
  void requestsThatWaitForTheirTokensAreBoundedAndLeaveRoomForOthers() throws Exception {
    for (int sent = 0; sent < MOST_REQUESTS * 3 / 4; sent++) {
      send("crowd", "/x", "{}");
      stalled.acquire();
    }

    assertThat(reply(send("crowd", "/x", "{}")))
        .contains(" 429 ", "Retry-After: 1", "TOO_MANY_REQUESTS", "\"retryable\":true");
    assertThat(reply(send("ada", "/x", "{}"))).contains(" 200 ");
    over.complete(true);
    assertThat(reply(clients.getFirst())).contains(" 200 ");
  }

  @Test
  void soAreTheBytesOfBodies() throws Exception {
    long budget = MemoryUse.REQUEST_BODIES.limit() * 3 / 4;
    for (long sent = 0; sent < budget / LARGE.length(); sent++) {
      send("batch", "/stall", LARGE);
      stalled.acquire();
    }

    assertThat(reply(send("batch", "/x", LARGE))).contains(" 429 ", "Retry-After: 1", "large");
    assertThat(reply(send("ada", "/x", "{}"))).contains(" 200 ");
  }

  @Test
  void aRefusalTakesNoVirtualThreadAndReachesAClientThatIsStillSending() throws IOException {
    for (int sent = 0; sent < 2 * MOST_REQUESTS; sent++) {
      assertThat(reply(send("ada", "/full", sent == 0 ? LARGE : "{}")))
          .contains(" 429 ", "Retry-After: 1", "the socket's");
    }
    assertThat(server.turnedAway()).isEqualTo(2 * MOST_REQUESTS);
  }

  private Socket send(String token, String path, String body) throws IOException {
    Socket client = new Socket(InetAddress.getLoopbackAddress(), server.url().getPort());
    clients.add(client);
    String head =
        "PUT %s HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n"
            .formatted(path, token, body.length());
    client.getOutputStream().write((head + "Connection: close\r\n\r\n" + body).getBytes(US_ASCII));
    return client;
  }

  private static String reply(Socket client) throws IOException {
    client.setSoTimeout(60_000);
    return new String(client.getInputStream().readAllBytes(), US_ASCII);
  }
}
