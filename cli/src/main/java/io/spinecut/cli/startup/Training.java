package io.spinecut.cli.startup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import io.spinecut.cli.Main;
import io.spinecut.cli.output.Terminal;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;

/**
 * Runs client commands against a stand-in coordinator, while the launch script has the JVM record
 * the classes that they load. Later commands start from that record.
 */
public final class Training {
  private static final String REPLY =
      """
      {"id": "i", "state": "done", "version": 1, "type": "number", "answer": "1", "hints": [],
       "stats": {"millis": 1.5}, "documents": [], "document": "d", "nodes": 1, "depth": 1,
       "chunks": 1}
      """;

  private Training() {}

  public static void main(String[] arguments) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            byte[] reply = REPLY.getBytes(UTF_8);
            exchange.sendResponseHeaders(200, reply.length);
            exchange.getResponseBody().write(reply);
          }
        });
    server.start();
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    Terminal system = Terminal.system();
    Map<String, String> environment = Map.of("SPINECUT_URL", url, "SPINECUT_TOKEN", "none");
    var terminal =
        new Terminal(InputStream.nullInputStream(), system.out(), system.err(), environment, false);
    int status;
    try {
      status = Main.run(terminal, "query", "d", "1", "--limit", "1", "--output", "csv");
      status |= Main.run(terminal, "query", "d", "1");
      status |= Main.run(terminal, "ls");
    } finally {
      // Its thread would keep the JVM, and so the build, from ending.
      server.stop(0);
    }
    System.exit(status);
  }
}
