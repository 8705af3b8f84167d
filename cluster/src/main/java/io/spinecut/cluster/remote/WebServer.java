package io.spinecut.cluster.remote;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.cluster.ingest.proto.RemoteFile;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;

/** HTTPS. It follows redirects itself, so as to check each. */
final class WebServer implements Server {
  private static final int MOST_REDIRECTS = 8;

  /** A signature may differ in length each time, so two alike can't be awaited for ever. */
  private static final int MOST_DOUBTS = 3;

  private static final Set<Integer> REDIRECTS = Set.of(301, 302, 303, 307, 308);

  private final Prefixes prefixes;
  private final SSLSocketFactory sockets;
  private final int timeoutMillis;

  WebServer(RemoteSettings settings, Prefixes prefixes, Duration timeout) {
    this.prefixes = prefixes;
    timeoutMillis = (int) timeout.toMillis();
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, settings.trust(), null);
      sockets = context.getSocketFactory();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public List<RemoteFile> list(String source, int most, Patience patience) {
    return List.of(find(source, patience));
  }

  @Override
  public Reply open(String url, long offset) throws IOException {
    try {
      return follow(url, offset);
    } catch (URISyntaxException e) {
      throw SpinecutException.invalid(
          "BAD_SOURCE",
          RemoteFiles.name(url) + " is, or redirects to, a malformed URL: " + e.getReason());
    }
  }

  private Reply follow(String url, long offset) throws IOException, URISyntaxException {
    URI target = Urls.parse(url.getBytes(UTF_8));
    int doubts = 0;
    int lastLength = 0;
    for (int redirects = 0; ; ) {
      HttpsURLConnection connection = connect(target, offset);
      int status = connection.getResponseCode();
      if (status == 200 || status == 206) {
        return Reply.of(
            url,
            status,
            name -> Objects.toString(connection.getHeaderField(name), ""),
            connection.getInputStream());
      }
      String location = connection.getHeaderField("Location");
      boolean mayBeCut = REDIRECTS.contains(status) && !hasHeaderAfterLocation(connection);
      connection.disconnect();
      // The JDK takes a broken connection for the headers' end, so a doubtful reply needs a second.
      int length = Objects.toString(location, "").length();
      if (mayBeCut && (doubts == 0 || (length != lastLength && doubts < MOST_DOUBTS))) {
        lastLength = length;
        doubts++;
        continue;
      }
      doubts = 0;
      if (!REDIRECTS.contains(status) || location == null || redirects++ == MOST_REDIRECTS) {
        throw Server.failure(url, status);
      }
      // The JDK gives each byte of a header as one character.
      target = Urls.resolve(target, Urls.parse(location.getBytes(ISO_8859_1)));
      if (!prefixes.allows(target.toString())) {
        String shown = target.getScheme() + "://" + target.getHost() + target.getRawPath();
        throw prefixes.refusal(RemoteFiles.name(url) + " redirects to " + shown + ", which is");
      }
    }
  }

  private static boolean hasHeaderAfterLocation(HttpsURLConnection reply) {
    for (int i = 1; reply.getHeaderField(i + 1) != null; i++) {
      if ("Location".equalsIgnoreCase(reply.getHeaderFieldKey(i))) {
        return true;
      }
    }
    return false;
  }

  private HttpsURLConnection connect(URI target, long offset) throws IOException {
    var connection = (HttpsURLConnection) target.toURL().openConnection();
    connection.setSSLSocketFactory(sockets);
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout(timeoutMillis);
    connection.setReadTimeout(timeoutMillis);
    connection.setRequestProperty("User-Agent", "spinecut");
    connection.setRequestProperty("Accept-Encoding", "identity");
    if (offset > 0) {
      connection.setRequestProperty("Range", "bytes=" + offset + "-");
    }
    return connection;
  }
}
