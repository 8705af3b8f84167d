package io.spinecut.cluster.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.javalin.http.HandlerType;
import io.spinecut.cluster.rpc.FreePorts;
import io.spinecut.cluster.security.AuditLog;
import io.spinecut.cluster.security.Caller;
import io.spinecut.cluster.security.Role;
import io.spinecut.tree.error.SpinecutException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ApiServerTest {
  @TempDir Path folder;
  private final Routes routes = new Routes();

  @Test
  void noClientIsServedUntilAFirstRequestHasGoneThroughAlone() throws Exception {
    CompletableFuture<Boolean> entered = new CompletableFuture<>();
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    BooleanSupplier ready = () -> entered.complete(true) && released.join();
    var listener = new ApiServer.Listener("127.0.0.1", FreePorts.next(), null);
    try (AuditLog audit = new AuditLog(folder, InstantSource.system())) {
      var guard = new Guard(_ -> Optional.empty(), audit);
      var starting =
          CompletableFuture.supplyAsync(() -> new ApiServer(listener, guard, routes, ready));
      entered.get(60, TimeUnit.SECONDS);

      try (Socket client = new Socket(listener.host(), listener.port())) {
        client.getOutputStream().write("GET /health HTTP/1.0\r\n\r\n".getBytes(US_ASCII));
        client.setSoTimeout(500);
        assertThatThrownBy(() -> client.getInputStream().read())
            .isInstanceOf(SocketTimeoutException.class);

        released.complete(true);
        try (ApiServer _ = starting.get(60, TimeUnit.SECONDS)) {
          client.setSoTimeout(60_000);
          assertThat(new String(client.getInputStream().readAllBytes(), US_ASCII))
              .contains(" 200 OK");
        }
      }
    }
  }

  @Test
  void anErrorOfTheJvmGetsAnErrorBody() throws IOException {
    routes.add(HandlerType.GET, "/x", Role.READ, (_, _) -> overflow());
    assertThat(exchange("GET /x", "")).contains(" 500 ", "\"code\":\"INTERNAL\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "an exception", "an error"})
  void aStreamEndsInOrderOnlyIfItIsWhole(String failure) throws IOException {
    routes.add(
        HandlerType.GET,
        "/x",
        Role.READ,
        (context, _) -> {
          OutputStream out = ApiServer.stream(context, "application/xml");
          out.write("<a>".getBytes(US_ASCII));
          out.flush();
          switch (failure) {
            case "an exception" -> throw SpinecutException.unavailable("NO_COPY", "planted");
            case "an error" -> overflow();
            default -> {}
          }
        });
    String reply = exchange("GET /x", "");
    assertThat(reply).contains("Transfer-Encoding: chunked", "<a>");
    assertThat(reply.endsWith("\r\n0\r\n\r\n")).isEqualTo(failure.equals("nothing"));
  }

  @Test
  void aStreamThatBreaksOffIsNotLoggedAsAFault() throws IOException {
    PrintStream usual = System.err;
    var log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, US_ASCII));
    try {
      aStreamEndsInOrderOnlyIfItIsWhole("an exception");
    } finally {
      System.setErr(usual);
    }
    assertThat(log.toString(US_ASCII)).doesNotContain("os=ABORTED");
  }

  @Test
  void aStreamIsRefusedWhereItsEndCouldNotBeToldFromABreak() throws IOException {
    routes.add(
        HandlerType.GET,
        "/x",
        Role.READ,
        (context, _) -> ApiServer.stream(context, "application/xml").write('x'));
    assertThat(exchange("GET /x", "HTTP/1.0", "")).contains(" 400 ", "HTTP_TOO_OLD");
  }

  @Test
  void headSaysOkOnlyWhereGetWould() throws IOException {
    routes.add(HandlerType.GET, "/x", Role.READ, (context, _) -> context.status(404));
    assertThat(exchange("HEAD /health", "")).startsWith("HTTP/1.1 200");
    assertThat(exchange("HEAD /ready", "")).startsWith("HTTP/1.1 503");
    assertThat(exchange("HEAD /x", "")).startsWith("HTTP/1.1 405").contains("Allow: GET");
  }

  @ParameterizedTest
  @CsvSource({
    "version=3, '', 203",
    "version=%33, '', 203",
    "version=3%, '', 400",
    "version%=3, '', 400",
    "version=3&version=4, '', 400",
    "version=3, Content-Type: text/plain; charset=unheard-of, 203"
  })
  void aParameterIsReadOrRefusedButNeverDropped(String query, String header, int status)
      throws IOException {
    routes.add(
        HandlerType.DELETE,
        "/x",
        Role.READ,
        (context, _) ->
            context.status(200 + (int) Requests.number(context, "version", 9).orElse(0)));
    assertThat(exchange("DELETE /x?" + query, header)).startsWith("HTTP/1.1 " + status);
  }

  @ParameterizedTest
  @CsvSource({
    "GET /x, X-HTTP-Method-Override: DELETE",
    "POST /x, x-http-method-override: delete",
    "DELETE /x, X-HTTP-Method-Override: GET"
  })
  void noHeaderChangesTheMethod(String request, String header) throws IOException {
    var served = new AtomicBoolean();
    routes.add(HandlerType.GET, "/x", Role.READ, (_, _) -> served.set(true));
    routes.add(HandlerType.DELETE, "/x", Role.READ, (_, _) -> served.set(true));
    assertThat(exchange(request, header))
        .startsWith("HTTP/1.1 400")
        .contains("BAD_REQUEST", "X-HTTP-Method-Override");
    assertThat(served).isFalse();
  }

  @Test
  void aChangeThatCannotBeAuditedDoesNotStartButAQueryDoes() throws IOException {
    var changed = new AtomicBoolean();
    routes.add(HandlerType.DELETE, "/x", Role.WRITE, (_, _) -> changed.set(true));
    routes.add(HandlerType.PUT, "/query", Role.READ, (context, _) -> context.status(200));
    folder = Files.createFile(folder.resolve("no-folder"));
    assertThat(exchange("DELETE /x", ""))
        .startsWith("HTTP/1.1 503")
        .contains("AUDIT_UNAVAILABLE", "\"retryable\":true");
    assertThat(changed).isFalse();
    assertThat(exchange("PUT /query", "")).startsWith("HTTP/1.1 200");
  }

  private static void overflow() {
    throw new StackOverflowError("planted");
  }

  /** One request to a server that is not ready, from a client that keeps no connection. */
  private String exchange(String request, String header) throws IOException {
    return exchange(request, "HTTP/1.1", header);
  }

  private String exchange(String request, String protocol, String header) throws IOException {
    var listener = new ApiServer.Listener("127.0.0.1", 0, null);
    Optional<Caller> caller = Optional.of(new Caller("ada", Role.WRITE));
    try (AuditLog audit = new AuditLog(folder, InstantSource.system());
        var server = new ApiServer(listener, new Guard(_ -> caller, audit), routes, () -> false);
        Socket client = new Socket(listener.host(), server.url().getPort())) {
      String head =
          request
              + " "
              + protocol
              + "\r\nHost: h\r\nAuthorization: Bearer t\r\nConnection: close\r\n"
              + header;
      client.getOutputStream().write((head.strip() + "\r\n\r\n").getBytes(US_ASCII));
      client.setSoTimeout(60_000);
      return new String(client.getInputStream().readAllBytes(), US_ASCII);
    }
  }
}
