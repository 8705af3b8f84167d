package io.spinecut.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/** An HTTP server on loopback that records each whole request and replies as a test tells it. */
final class FakeCoordinator implements AutoCloseable {
  record Seen(String method, String target, String body) {}

  record Reply(int status, String body) {}

  interface Script {
    Reply reply(FakeCoordinator self, Seen request) throws InterruptedException;
  }

  final List<Seen> requests = new CopyOnWriteArrayList<>();
  final Semaphore probes = new Semaphore(0);
  volatile boolean invites;
  volatile int retryAfterSeconds;
  private final HttpServer server;

  FakeCoordinator(Script script) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext(
        "/health",
        exchange -> {
          probes.release();
          send(exchange, new Reply(200, "ok"));
        });
    server.createContext("/v1", exchange -> serve(exchange, script));
    server.start();
  }

  static Reply error(int status, String code, boolean retryable) {
    var error = Map.of("code", code, "message", "why", "retryable", retryable);
    return new Reply(status, JsonObject.write(Map.of("error", error)));
  }

  private void serve(HttpExchange exchange, Script script) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    Seen seen = new Seen(exchange.getRequestMethod(), exchange.getRequestURI().toString(), body);
    requests.add(seen);
    exchange.getResponseHeaders().add("Retry-After", Integer.toString(retryAfterSeconds));
    if (invites) {
      exchange.getResponseHeaders().add("Spinecut-Ask-Again", "1");
    }
    try {
      send(exchange, script.reply(this, seen));
    } catch (InterruptedException e) {
      throw new IOException(e);
    }
  }

  private static void send(HttpExchange exchange, Reply reply) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(reply.status(), 0);
      exchange.getResponseBody().write(reply.body().getBytes(UTF_8));
    }
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
