package io.spinecut.cluster.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.spinecut.cluster.ingest.proto.RemoteFile;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Listings that the real server of ObjectStoreTest can't be made to give. */
class ListingTest {
  @Test
  void aKeyMayHaveACharacterThatXmlLacks(@TempDir Path dir) throws IOException {
    assertThat(list(dir, "a\u0001 b+.csv", "<ETag>e</ETag>"))
        .extracting(RemoteFile::getUrl)
        .containsExactly("s3://data/a\u0001 b+.csv");
  }

  @Test
  void anObjectWithoutAnETagIsRefused(@TempDir Path dir) {
    assertThatThrownBy(() -> list(dir, "a.csv", ""))
        .isInstanceOf(SpinecutException.class)
        .hasMessageContaining("a.csv has no ETag");
  }

  private static List<RemoteFile> list(Path dir, String key, String tag) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          boolean encodes = exchange.getRequestURI().getQuery().contains("encoding-type=url");
          byte[] page =
              "<ListBucketResult>%s<Contents><Key>%s</Key>%s<Size>1</Size></Contents></ListBucketResult>"
                  .formatted(
                      encodes ? "<EncodingType>url</EncodingType>" : "",
                      encodes ? URLEncoder.encode(key, UTF_8) : key,
                      tag)
                  .getBytes(UTF_8);
          try (exchange) {
            exchange.sendResponseHeaders(200, page.length);
            exchange.getResponseBody().write(page);
          }
        });
    server.start();
    try {
      String endpoint = "s3.endpoint = http://127.0.0.1:" + server.getAddress().getPort();
      var settings = new RemoteSettings(Files.writeString(dir.resolve("settings"), endpoint));
      return new ObjectStore(settings, Duration.ofMinutes(1))
          .list("s3://data/*.csv", 10, new Patience(Duration.ZERO, () -> {}));
    } finally {
      server.stop(0);
    }
  }
}
