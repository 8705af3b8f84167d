package io.spinecut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Passes requests without bodies to a server on loopback, one for each connection, and spoils some.
 */
final class FaultyRelay implements AutoCloseable {
  enum Fault {
    NONE,
    THROTTLE,
    BREAK_OFF,
    DENY
  }

  private static final int BYTES_BEFORE_BREAK = 20_000;

  private final ServerSocket listener = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());
  private final int target;
  private volatile Function<String, Fault> faults = _ -> Fault.NONE;

  FaultyRelay(int target) throws IOException {
    this.target = target;
    Thread.startVirtualThread(this::accept);
  }

  String url() {
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  /** The choice sees each request's line and headers. */
  void spoil(Function<String, Fault> choice) {
    faults = choice;
  }

  private void accept() {
    try (Socket client = listener.accept()) {
      Thread.startVirtualThread(this::accept);
      var lines = new BufferedReader(new InputStreamReader(client.getInputStream(), UTF_8));
      relay(
          lines
              .lines()
              .takeWhile(line -> !line.isEmpty())
              .filter(line -> !line.startsWith("Connection:"))
              .collect(Collectors.joining("\r\n")),
          client.getOutputStream());
    } catch (IOException | UncheckedIOException e) {
      // The client has read all that it wants, or the relay is closed.
    }
  }

  private void relay(String head, OutputStream reply) throws IOException {
    String end = "\r\nConnection: close\r\n\r\n";
    Fault fault = faults.apply(head);
    if (fault == Fault.THROTTLE || fault == Fault.DENY) {
      String status = fault == Fault.DENY ? "403 Forbidden" : "503 Slow Down";
      reply.write(("HTTP/1.1 " + status + "\r\nContent-Length: 0" + end).getBytes(UTF_8));
      return;
    }
    try (var server = new Socket(InetAddress.getLoopbackAddress(), target)) {
      server.getOutputStream().write((head + end).getBytes(UTF_8));
      if (fault == Fault.BREAK_OFF) {
        reply.write(server.getInputStream().readNBytes(BYTES_BEFORE_BREAK));
      } else {
        server.getInputStream().transferTo(reply);
      }
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
