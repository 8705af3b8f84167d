package io.spinecut.cluster.remote;

import io.spinecut.cluster.ingest.proto.RemoteFile;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;

/** HTTPS. It follows redirects itself, so as to check each. */
final class WebServer implements Server {
  private static final int MOST_REDIRECTS = 8;
  private static final Set<Integer> REDIRECTS = Set.of(301, 302, 303, 307, 308);

  private final Prefixes prefixes;
  private final SSLSocketFactory sockets;
  private final int timeoutMillis;

  WebServer(RemoteSettings settings, Duration timeout) {
    prefixes = settings.prefixes();
    timeoutMillis = (int) timeout.toMillis();
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, settings.trust(), null);
      sockets = context.getSocketFactory();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** It asks by GET, since a signed URL is good for one method only. */
  @Override
  public List<RemoteFile> list(String source, int most, Patience patience) {
    return patience.persist(
        source,
        () -> {
          Reply reply = open(source, 0);
          reply.body().close();
          return List.of(reply.file());
        });
  }

  @Override
  public Reply open(String url, long offset) throws IOException {
    URI target = parse(url, url);
    for (int redirects = 0; ; redirects++) {
      HttpsURLConnection connection = connect(target, offset);
      int status = connection.getResponseCode();
      if (status == 200 || status == 206) {
        return reply(url, connection);
      }
      String location = connection.getHeaderField("Location");
      connection.disconnect();
      if (!REDIRECTS.contains(status) || location == null || redirects == MOST_REDIRECTS) {
        throw Server.failure(url, status);
      }
      target = target.resolve(parse(url, location));
      if (!prefixes.allows(target.toString())) {
        String shown = target.getScheme() + "://" + target.getHost() + target.getRawPath();
        throw Prefixes.refusal(RemoteFiles.name(url) + " redirects to " + shown + ", which is");
      }
    }
  }

  private static URI parse(String source, String url) {
    try {
      return new URI(new URI(url).toASCIIString());
    } catch (URISyntaxException e) {
      throw SpinecutException.invalid(
          "BAD_SOURCE",
          RemoteFiles.name(source) + " is, or redirects to, a malformed URL: " + e.getReason());
    }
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

  private static Reply reply(String url, HttpsURLConnection connection) throws IOException {
    String tag = connection.getHeaderField("ETag");
    tag = tag != null ? tag : connection.getHeaderField("Last-Modified");
    if (tag == null) {
      connection.disconnect();
      throw SpinecutException.invalid(
          "BAD_SOURCE",
          RemoteFiles.name(url)
              + " has no ETag or Last-Modified to show a change by; download it, and ingest the file");
    }
    return Reply.of(
        url,
        tag,
        connection.getContentLengthLong(),
        connection.getHeaderField("Content-Range"),
        connection.getInputStream());
  }
}
