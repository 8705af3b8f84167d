package io.spinecut.checker.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Shows a folder on loopback as an S3 bucket that can only be read. It can hold chunks back. */
final class HeldBucket implements AutoCloseable {
  static final String URL = "s3://vault/";

  private static final Pattern PREFIX = Pattern.compile("prefix=([^&]*)");

  private final Path root;
  private final HttpServer server;
  private volatile CompletableFuture<Boolean> released = CompletableFuture.completedFuture(true);
  private volatile boolean isHolding;

  /** It has the workers with these secrets allow it alone. */
  HeldBucket(Path root, Path secrets) throws IOException {
    this.root = root;
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/vault", this::serve);
    Files.write(
        secrets.resolve("sources.properties"),
        List.of("backups=" + URL, "s3.endpoint=http://127.0.0.1:" + server.getAddress().getPort()));
    server.start();
  }

  void holdChunks() {
    isHolding = false;
    released = new CompletableFuture<>();
  }

  /** Whether a read has been held back since {@link #holdChunks}. */
  boolean isHolding() {
    return isHolding;
  }

  void release() {
    released.complete(true);
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      Matcher prefix = PREFIX.matcher(String.valueOf(exchange.getRequestURI().getRawQuery()));
      if (prefix.find()) {
        send(exchange, 200, listing(URLDecoder.decode(prefix.group(1), UTF_8)));
      } else {
        read(exchange, exchange.getRequestURI().getPath().substring("/vault/".length()));
      }
    }
  }

  private byte[] listing(String prefix) throws IOException {
    var page = new StringBuilder("<ListBucketResult><IsTruncated>false</IsTruncated>");
    try (Stream<Path> files = Files.list(root.resolve(prefix.replaceFirst("[^/]*$", "")))) {
      for (Path file : files.toList()) {
        String key = root.relativize(file).toString();
        if (key.startsWith(prefix)) {
          page.append(
              "<Contents><Key>%s</Key><ETag>1</ETag><Size>%d</Size></Contents>"
                  .formatted(key, Files.size(file)));
        }
      }
    }
    return page.append("</ListBucketResult>").toString().getBytes(UTF_8);
  }

  private void read(HttpExchange exchange, String key) throws IOException {
    Path file = root.resolve(key).normalize();
    if (!key.startsWith("backup-") || key.contains("..") || !Files.isRegularFile(file)) {
      exchange.sendResponseHeaders(404, -1);
      return;
    }
    byte[] content = Files.readAllBytes(file);
    exchange.getResponseHeaders().add("ETag", "\"1\"");
    if (exchange.getRequestHeaders().getFirst("Range") instanceof String range) {
      int from = Integer.parseInt(range.replaceAll("\\D", ""));
      String part = "bytes %d-%d/%d".formatted(from, content.length - 1, content.length);
      exchange.getResponseHeaders().add("Content-Range", part);
      send(exchange, 206, Arrays.copyOfRange(content, from, content.length));
      return;
    }
    if (key.contains("-chunk-") && !released.isDone()) {
      isHolding = true;
      released.join();
    }
    send(exchange, 200, content);
  }

  private static void send(HttpExchange exchange, int status, byte[] body) throws IOException {
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }

  @Override
  public void close() {
    release();
    server.stop(0);
  }
}
