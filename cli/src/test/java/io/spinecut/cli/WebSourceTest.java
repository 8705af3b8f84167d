package io.spinecut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.spinecut.client.Source;
import io.spinecut.client.SpinecutClient;
import io.spinecut.client.Upload;
import io.spinecut.cluster.catalog.proto.Token;
import io.spinecut.cluster.remote.RemoteSettings;
import io.spinecut.cluster.security.ClusterSecrets;
import io.spinecut.cluster.security.KeyFiles;
import io.spinecut.cluster.security.Tokens;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Workers fetch from an HTTPS server on loopback. */
final class WebSourceTest {
  private static final String ROWS = "{\"n\":1,\"s\":\"some words\"}\n".repeat(80_000);

  private final StorageRig rig;
  private final HttpsServer server;
  private final Path settings;
  private final String url;
  private final Queue<String> asked = new ConcurrentLinkedQueue<>();
  private final AtomicInteger ranges = new AtomicInteger();

  WebSourceTest(@TempDir Path dir) throws IOException, GeneralSecurityException {
    rig = new StorageRig(dir, 3);
    Path secrets = dir.resolve("secrets");
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(
        new KeyManager[] {
          KeyFiles.keyManager(
              secrets.resolve(ClusterSecrets.API_CERTIFICATE),
              secrets.resolve(ClusterSecrets.API_KEY))
        },
        null,
        null);
    server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/", this::serve);
    server.start();
    url = "https://127.0.0.1:" + server.getAddress().getPort() + "/open/";
    settings =
        Files.writeString(
            secrets.resolve(RemoteSettings.FILE),
            "\ufeffallow = " + url + " \r\nauthority = ca.pem\r\n");
  }

  @AfterEach
  void stop() {
    rig.close();
    server.stop(0);
  }

  private void serve(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    String range = exchange.getRequestHeaders().getFirst("Range");
    asked.add(path);
    try (exchange) {
      if (path.endsWith("moved.jsonl")) {
        exchange.getResponseHeaders().add("Location", exchange.getRequestURI().getRawQuery());
        exchange.sendResponseHeaders(302, -1);
        return;
      }
      if (path.contains("weak")) {
        byte[] body =
            ("<r>%1$03d<n>%1$03d</n>".formatted(asked.size())
                    + "<p>some words</p>".repeat(170_000)
                    + "</r>")
                .getBytes(UTF_8);
        exchange.getResponseHeaders().add("ETag", "W/\"1\"");
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
        return;
      }
      if (!path.contains("untagged")) {
        exchange.getResponseHeaders().add("ETag", "\"1\"");
      }
      int from =
          range == null || path.contains("whole")
              ? 0
              : Integer.parseInt(range.replaceAll("\\D", ""));
      if (from > 0) {
        ranges.incrementAndGet();
        exchange
            .getResponseHeaders()
            .add(
                "Content-Range", "bytes " + from + "-" + (ROWS.length() - 1) + "/" + ROWS.length());
      }
      exchange.sendResponseHeaders(from > 0 ? 206 : 200, ROWS.length() - from);
      // A first read always breaks off.
      int to = range == null ? ROWS.length() / 2 : ROWS.length();
      exchange.getResponseBody().write(ROWS.substring(from, to).getBytes(UTF_8));
      exchange.getResponseBody().close();
    }
  }

  @Test
  void aFileIsFetchedWithRangesOrWithout() throws IOException {
    SpinecutClient client = rig.client(StorageRig.TOKEN);
    for (String path : List.of("whole.jsonl", "moved.jsonl?/open/rows")) {
      var _ = client.ingest(Upload.of("d", "", Source.at(url + path)));
      try (InputStream text = client.export("d", null)) {
        assertThat(text).hasBinaryContent(ROWS.getBytes(UTF_8));
      }
    }
    assertThat(ranges).hasValueGreaterThan(4);
  }

  @Test
  void eachFileWithAWeakTagComesFromOneBody() throws IOException {
    // By their names, each seems large enough for a worker of its own.
    assertThat(rig.shell().run("ingest", "d", url + "weak1.xml.gz", url + "weak2.xml.gz").status())
        .isZero();

    try (InputStream text = rig.client(StorageRig.TOKEN).export("d", null)) {
      assertThat(new String(text.readAllBytes(), UTF_8).replace("<p>some words</p>", ""))
          .containsPattern("<r>(...)<n>\\1</n>(...)<n>\\2</n></r>");
    }
  }

  @Test
  void neitherARedirectNorDotsLeaveThePrefix() {
    for (String path :
        List.of(
            "moved.jsonl?/closed/a",
            "moved.jsonl?../closed/a",
            "moved.jsonl?%2e%2e/closed/a",
            "moved.jsonl?" + url.replace("https", "http") + "a",
            "../closed/a",
            "%2E.%2fclosed/a",
            "..;/closed/a")) {
      assertThat(refusal(url + path)).as(path).contains("under no prefix");
    }
    assertThat(asked).containsOnly("/open/moved.jsonl");
  }

  @Test
  void aRefusalNamesItsCauseButNoSignature() throws IOException {
    assertThat(refusal(url + "a.xml?signature=hush"))
        .contains("/open/a.xml: Line 1")
        .doesNotContain("hush");
    assertThat(refusal(url + "untagged.jsonl?signature=hush"))
        .contains("no ETag")
        .doesNotContain("hush");
    assertThat(refusal(url.replace("//", "//me:hush@")))
        .contains("no user or password")
        .doesNotContain("hush");
    Files.writeString(settings, "allow = " + url);
    assertThat(refusal(url + "a.jsonl")).contains("don't trust");
    Files.writeString(settings, "allow = " + url + "\nhush");
    assertThat(refusal(url + "a.jsonl")).contains("unknown key").doesNotContain("hush");
  }

  @Test
  void aPrefixEndsWithAWholeName() throws IOException {
    Files.writeString(settings, "authority = ca.pem\nallow = %1$sday, %1$sweek*".formatted(url));
    assertThat(refusal(url + "daybook.jsonl")).contains("under no prefix");
    assertThat(asked).isEmpty();
    for (String path : List.of("day?signed", "day/1", "weekly")) {
      var _ = rig.client(StorageRig.TOKEN).ingest(Upload.of("d", "jsonl", Source.at(url + path)));
    }
  }

  @Test
  void aTokenForSomeDocumentsFetchesOnlyTheirSources() throws IOException {
    rig.catalog.addToken("d*", Token.Role.WRITE, Tokens.hash("d*"));
    SpinecutClient limited = rig.client("d*");
    assertThatThrownBy(() -> limited.ingest(Upload.of("d", "", Source.at(url + "a.jsonl"))))
        .hasMessageContaining("under no prefix that 'allow.d*' lists");

    Files.writeString(settings, "allow.d* = " + url + "own/", StandardOpenOption.APPEND);
    for (String path : List.of("a.jsonl", "own/moved.jsonl?/open/a.jsonl")) {
      assertThatThrownBy(() -> limited.ingest(Upload.of("d", "", Source.at(url + path))))
          .hasMessageContaining("under no prefix");
    }
    assertThat(asked).doesNotContain("/open/a.jsonl");
    var _ = limited.ingest(Upload.of("d", "", Source.at(url + "own/a.jsonl")));
    assertThat(asked).contains("/open/own/a.jsonl");
  }

  private String refusal(String source) {
    Shell.Result result = rig.shell().run("ingest", "d", source);
    assertThat(result.status()).isNotZero();
    return result.err();
  }
}
