package io.spinecut.cluster.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.ingest.proto.ListTask;
import io.spinecut.cluster.ingest.proto.RemoteFile;
import io.spinecut.cluster.remote.RawServer.Request;
import io.spinecut.cluster.security.ClusterSecrets;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a server does, a source reads as one whole file, or fails for its true cause. */
final class RemoteFilesTest {
  private static final String TEXT = "id,n\n1,100\n2,2000\n";
  private static final String REORDERED = "id,n\n2,2000\n1,100\n";
  private static final String TIME = "Last-Modified: Mon, 04 Jan 2027 03:00:00 GMT";
  private static final String TAG = "ETag: \"one\"";
  private static final String CHUNKED = "Transfer-Encoding: chunked";

  private final RawServer server;
  private final Path settings;
  private final String url;
  private final RemoteFiles files;

  RemoteFilesTest(@TempDir Path dir) throws IOException, GeneralSecurityException {
    server = new RawServer(dir);
    settings = dir.resolve(RemoteSettings.FILE);
    url = server.url() + "/d/a.csv";
    files = new RemoteFiles(settings, Duration.ofSeconds(30));
    configure("");
  }

  @AfterEach
  void stop() throws IOException {
    server.close();
  }

  @ParameterizedTest
  @CsvSource({"1,false", "1,true", "2,false", "2,true"})
  void aReplyMayBeCutAtAnyByte(int turn, boolean inChunks) {
    Function<Request, String> whole =
        it ->
            inChunks && it.start() == 0
                ? chunked(TEXT, TIME + "\r\n" + TAG)
                : file(it, TEXT, TIME + "\r\n" + TAG);
    for (String source : List.of(url, "s3://data/a.csv")) {
      assertEveryCutIsMadeGood(source, turn, whole, TEXT);
    }
  }

  @Test
  void soMayAPageOfAListing() {
    assertEveryCutIsMadeGood(
        "s3://data/*.csv",
        2,
        it -> {
          if (!it.target().contains("list-type")) {
            return file(it, TEXT, TAG);
          }
          return it.target().contains("continuation-token")
              ? page("b.csv", TEXT.length(), "<IsTruncated>false</IsTruncated>")
              : page(
                  "a.csv",
                  TEXT.length(),
                  "<IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken>");
        },
        TEXT + TEXT);
  }

  @Test
  void andSoMayARedirect() {
    assertEveryCutIsMadeGood(
        url,
        1,
        it ->
            it.target().endsWith("a.csv")
                ? head(302, "Content-Length: 0", "Location: /day12")
                : chunked(it.target(), TAG),
        "/day12");
    assertEveryCutIsMadeGood(
        url,
        3,
        it ->
            it.target().endsWith("a.csv")
                ? head(302, "Location: /day12", "Content-Length: 0")
                : chunked(it.target(), TAG),
        "/day12");
  }

  private void assertEveryCutIsMadeGood(
      String source, int turn, Function<Request, String> whole, String expected) {
    var uncut = new AtomicInteger(2);
    for (int bytes = 1; bytes < uncut.get(); bytes++) {
      int sent = bytes;
      server.replyWith(it -> {
        String reply = whole.apply(it);
        if (it.turn() != turn) {
          return reply;
        }
        uncut.set(reply.length());
        return reply.substring(0, sent);
      });
      assertThat(read(source)).as("%s cut after %d bytes", source, sent).isEqualTo(expected);
    }
  }

  @Test
  void aBodyThatEndsOnlyWithItsConnectionIsRefused() {
    server.replyWith(_ -> head(200, TAG) + TEXT.substring(0, 9));
    assertThat(read(url)).startsWith("BAD_SOURCE").contains("Content-Length");
  }

  @ParameterizedTest
  @ValueSource(strings = {"18", "*"})
  void theEndOfARangeIsNotThatOfTheFile(String total) {
    server.replyWith(it -> {
      if (it.start() == 0) {
        String reply = chunked(TEXT, TAG);
        return it.turn() == 2 ? head(200, TAG, CHUNKED) + "4\r\nid,n\r\n" : reply;
      }
      int end = Math.min(TEXT.length(), it.start() + 4);
      String range = "Content-Range: bytes %d-%d/%s".formatted(it.start(), end - 1, total);
      return head(206, TAG, range, "Content-Length: " + (end - it.start()))
          + TEXT.substring(it.start(), end);
    });
    assertThat(read(url)).isEqualTo(TEXT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ETag: W/\"one\"", TIME + "\r\nDate: Mon, 04 Jan 2027 03:00:00 GMT"})
  void twoBodiesWithOneWeakTagAreNeverJoined(String tag) {
    for (String later : List.of(TEXT, REORDERED)) {
      server.replyWith(it -> {
        String reply = file(it, it.turn() <= 2 ? TEXT : later, tag);
        return it.turn() == 2 ? reply.substring(0, reply.length() - 7) : reply;
      });
      assertThat(read(url)).startsWith(later.equals(TEXT) ? TEXT : RemoteFiles.UNAVAILABLE);
      assertThat(files.hasRanges(list(url).getFirst())).isFalse();
    }
  }

  @Test
  void aTimeThatIsLongPastPinsAFile() {
    server.replyWith(it -> file(it, TEXT, TIME + "\r\nDate: Tue, 05 Jan 2027 03:00:00 GMT"));
    assertThat(files.hasRanges(list(url).getFirst())).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "/d/a.csv, ?ticket=1, /d/a.csv?ticket=1",
    "/d/a.csv?old, b.csv, /d/b.csv",
    "/d//e/a.csv, b.csv#top, /d//e/b.csv",
    "/d/e/a.csv, ../f//./b.csv?x=../y, /d/f//b.csv?x=../y",
    "/d/a.csv, /caf\u00e9.csv, /caf%C3%A9.csv",
    "/d/a.csv, /\u0105.csv, /%C4%85.csv",
    "/cafe\u0301/a.csv, b.csv, /cafe%CC%81/b.csv"
  })
  void aRedirectLeadsWhereItSays(String path, String location, String target) {
    server.replyWith(it ->
        it.turn() % 2 == 1
            ? head(302, "Location: " + location, "Content-Length: 0")
            : file(it, it.target(), TAG));
    assertThat(read(server.url() + path)).isEqualTo(target);
  }

  @Test
  void aStoreIsAskedForItsBytesAsTheyAreStored() {
    server.replyWith(it ->
        it.header("Accept-Encoding").contains("gzip")
            ? file(it, "packed", TAG)
            : chunked(TEXT, "ETag: W/\"one\""));
    assertThat(read("s3://data/a.csv")).isEqualTo("packed");
  }

  @Test
  void aBodyIsNotCutAtItsListedLength() {
    server.replyWith(it ->
        it.turn() == 1
            ? page("a.csv", 11, "<IsTruncated>false</IsTruncated>")
            : head(200, TAG, CHUNKED) + "b\r\nid,n\n1,100\n\r\n7\r\n2,2000\n\r\n0\r\n\r\n");
    assertThat(read("s3://data/*.csv")).startsWith("SOURCE_CHANGED");
  }

  @ParameterizedTest
  @ValueSource(strings = {"_SUCCESS", "day=1/.part-0.csv.crc", "_committed_17"})
  void aGlobPassesOverAJobsMarker(String key) {
    server.replyWith(_ -> page(key, 0, "<IsTruncated>false</IsTruncated>"));
    assertThat(read("s3://data/")).startsWith("NO_SUCH_SOURCE");
  }

  @Test
  void anEncodingThatCannotBeUnpackedIsNamed() {
    server.replyWith(it -> file(it, TEXT, TAG + "\r\nContent-Encoding: br"));
    assertThat(read(url)).startsWith("BAD_SOURCE").contains("Content-Encoding");
  }

  @Test
  void aBrokenReadGoesOnWithTheKeysOfNow() {
    configure("s3.sessionToken = old");
    server.replyWith(it -> {
      String reply = file(it, TEXT, TAG);
      if (it.turn() == 2) {
        configure("s3.sessionToken = new");
        return reply.substring(0, reply.length() - 7);
      }
      boolean expired = it.turn() > 2 && it.header("X-Amz-Security-Token").equals("old");
      return expired ? head(400, "Content-Length: 0") : reply;
    });
    assertThat(read("s3://data/a.csv")).isEqualTo(TEXT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"RequestTimeout", "ExpiredToken"})
  void aStoresPassingRefusalIsTriedAgain(String code) {
    String error = "<Error><Code>" + code + "</Code></Error>";
    server.replyWith(it ->
        it.turn() == 2
            ? head(400, "Content-Length: " + error.length()) + error
            : file(it, TEXT, TAG));
    assertThat(read("s3://data/a.csv")).isEqualTo(TEXT);
  }

  @Test
  void noFileOfABackupIsASource() {
    String chunk = "files/0a-chunk-0-18-0123abcd";
    server.replyWith(it -> {
      if (it.target().contains("list-type")) {
        return page("b/" + chunk, TEXT.length(), "<IsTruncated>false</IsTruncated>");
      }
      return it.target().endsWith("a.csv")
          ? head(302, "Location: /b/" + chunk, "Content-Length: 0")
          : file(it, TEXT, TAG);
    });
    for (String source :
        List.of(
            "s3://data/b/",
            "s3://data/b/" + chunk,
            "s3://data/b/backups/20270110T214121719Z-e2d45ff53ffc",
            server.url() + "/data/b/" + chunk.replace("-", "%2D"),
            url)) {
      assertThat(read(source)).as(source).startsWith("SOURCE_NOT_ALLOWED");
    }
  }

  @Test
  void anAuthorityThatIsReplacedIsNoLongerTrusted(@TempDir Path other) throws IOException {
    server.replyWith(it -> file(it, TEXT, TAG));
    List<String> sources = List.of(url, "s3://data/a.csv");
    sources.forEach(it -> assertThat(read(it)).isEqualTo(TEXT));
    var _ = ClusterSecrets.create(other, List.of());
    Files.write(settings.resolveSibling("ca.pem"), Files.readAllBytes(other.resolve("ca.pem")));
    sources.forEach(it -> assertThat(read(it)).startsWith("SOURCE_REFUSED"));
  }

  private void configure(String more) {
    String text =
        """
        allow = %1$s/, s3://data/
        authority = ca.pem
        s3.endpoint = %1$s
        s3.accessKey = madeup
        s3.secretKey = madeup
        """
            .formatted(server.url());
    Uncheck.run(() -> Files.writeString(settings, text + more));
  }

  private List<RemoteFile> list(String source) {
    return files.list(ListTask.newBuilder().addSources(source).build(), _ -> {});
  }

  /** The text of its files, or the code and message of their failure. */
  private String read(String source) {
    var text = new StringBuilder();
    try {
      for (RemoteFile file : list(source)) {
        try (InputStream in = files.open(file, 0, _ -> {})) {
          text.append(new String(in.readAllBytes(), UTF_8));
        }
      }
      return text.toString();
    } catch (SpinecutException e) {
      return e.code() + ": " + e.getMessage();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private static String head(int status, String... headers) {
    return "HTTP/1.1 "
        + status
        + " X\r\nConnection: close\r\n"
        + String.join("\r\n", headers)
        + "\r\n\r\n";
  }

  private static String file(Request request, String text, String tag) {
    int start = request.start();
    String length = "Content-Length: " + (text.length() - start);
    if (start >= text.length()) {
      return head(416, length, "Content-Range: bytes */" + text.length());
    }
    String range =
        "Content-Range: bytes %d-%d/%d".formatted(start, text.length() - 1, text.length());
    return (start == 0 ? head(200, length, tag) : head(206, length, range, tag))
        + text.substring(start);
  }

  private static String chunked(String text, String tag) {
    return head(200, CHUNKED, tag) + "%x\r\n%s\r\n0\r\n\r\n".formatted(text.length(), text);
  }

  private static String page(String key, int size, String ending) {
    String body =
        "<ListBucketResult>%s<Contents><Key>%s</Key><ETag>one</ETag><Size>%d</Size></Contents></ListBucketResult>"
            .formatted(ending, key, size);
    return head(200, "Content-Length: " + body.length()) + body;
  }
}
