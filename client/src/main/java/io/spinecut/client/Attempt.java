package io.spinecut.client;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** One request sent to one coordinator. Another thread may abort it. */
final class Attempt {
  private static final int BUFFER_BYTES = 1 << 18;

  /** A connection that has waited longer for its body may be about to be closed as idle. */
  private static final Duration LONGEST_IDLE = Duration.ofSeconds(1);

  private static final Duration CLOSE_AGAIN = Duration.ofMillis(100);

  /** Turns the body of a successful reply into a result. */
  interface Reader<T> {
    T read(InputStream body) throws IOException;
  }

  final Endpoint endpoint;
  private final Request request;
  private final String token;
  private final long startNanos = System.nanoTime();
  private volatile @Nullable HttpURLConnection connection;
  private volatile boolean connecting;
  private volatile boolean connected;
  private volatile boolean aborted;
  private volatile boolean replying;
  private volatile boolean readingSource;
  private volatile long version;
  private volatile @Nullable String resume;
  private volatile int retryAfterSeconds;
  private volatile long movedNanos = startNanos;
  private final AtomicLong sentBytes = new AtomicLong();

  Attempt(Endpoint endpoint, Request request, String token) {
    this.endpoint = endpoint;
    this.request = request;
    this.token = token;
  }

  /**
   * Sends the request and reads the reply.
   *
   * @param isJson whether the body itself shows if it is whole
   * @throws UncheckedIOException if the request's own body can't be read
   */
  <T> T run(Reader<T> reader, boolean isJson) {
    try {
      HttpURLConnection http = request.stream == null ? send() : stream(request.stream);
      int status = http.getResponseCode();
      endpoint.markHeard();
      movedNanos = System.nanoTime();
      replying = true;
      if (status / 100 != 2) {
        retryAfterSeconds = http.getHeaderFieldInt("Retry-After", 0);
        throw refusal(http, status);
      }
      if (http.getHeaderField("Spinecut-Ask-Again") != null) {
        endpoint.markInviting();
      }
      if (!isJson) {
        requireFraming(http);
        version = http.getHeaderFieldLong("Spinecut-Version", 0);
        resume = http.getHeaderField(Request.RESUME);
      }
      return reader.read(watched(http.getInputStream()));
    } catch (IOException e) {
      if (!aborted) {
        endpoint.markSuspect();
      }
      if (e instanceof SSLHandshakeException && e.getCause() instanceof CertificateException) {
        String message = endpoint + " has a certificate that isn't trusted: " + e.getMessage();
        throw new ApiException(0, "UNTRUSTED_CERTIFICATE", message, false, e);
      }
      throw new ApiException(0, "UNREACHABLE", endpoint + ": " + e.getMessage(), true, e);
    }
  }

  /** The JDK takes the end of the stream for the end of the headers, and then of the body. */
  private static void requireFraming(HttpURLConnection http) throws IOException {
    if (http.getContentLengthLong() < 0
        && !"chunked".equalsIgnoreCase(http.getHeaderField("Transfer-Encoding"))) {
      throw new IOException(
          "the reply has neither a length nor chunks: it broke off, or a proxy speaks HTTP/1.0");
    }
  }

  private InputStream watched(InputStream body) {
    return new FilterInputStream(body) {
      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        int count = in.read(into, offset, length);
        movedNanos = System.nanoTime();
        return count;
      }
    };
  }

  /** Of a request with a stream, this sends nothing yet. */
  private HttpURLConnection send() throws IOException {
    HttpURLConnection http = endpoint.open(request.target());
    connection = http;
    http.setRequestMethod(request.method);
    http.setRequestProperty("Authorization", "Bearer " + token);
    http.setRequestProperty("Accept", "*/*");
    request.headers.forEach(http::setRequestProperty);
    // The JDK turns a GET that has a body, even an empty one, into a POST.
    boolean needsBody = !request.repeatable && !request.method.equals("GET");
    byte[] bytes = request.bytes == null && needsBody ? new byte[0] : request.bytes;
    http.setDoOutput(bytes != null || request.stream != null);
    if (request.stream != null) {
      http.setChunkedStreamingMode(BUFFER_BYTES);
    } else if (bytes != null && !request.repeatable) {
      // Unless it streams a request, the JDK sends it again when the connection breaks.
      http.setFixedLengthStreamingMode(bytes.length);
    }
    connecting = true;
    try {
      requireWanted(http);
      http.connect();
    } finally {
      connecting = false;
    }
    connected = true;
    requireWanted(http);
    if (request.stream == null && bytes != null) {
      try (OutputStream out = http.getOutputStream()) {
        out.write(bytes);
      }
    }
    return http;
  }

  /**
   * Ends the body only once all of it is sent, so that a part never passes for the whole. Opening
   * it may mean converting all that comes before it, which is done only for a coordinator that is
   * there.
   */
  private HttpURLConnection stream(Request.Body body) throws IOException {
    HttpURLConnection http = send();
    long connectedNanos = System.nanoTime();
    OutputStream out;
    byte[] buffer = new byte[BUFFER_BYTES];
    try (InputStream in = locally(body::open)) {
      if (System.nanoTime() - connectedNanos > LONGEST_IDLE.toNanos()) {
        http.disconnect();
        http = send();
      }
      requireWanted(http);
      out = http.getOutputStream();
      int length;
      while ((length = locally(() -> in.read(buffer))) >= 0) {
        out.write(buffer, 0, length);
        sentBytes.addAndGet(length);
      }
    } catch (IOException | RuntimeException e) {
      http.disconnect();
      throw e;
    }
    out.close();
    return http;
  }

  private void requireWanted(HttpURLConnection http) throws IOException {
    if (aborted) {
      http.disconnect();
      throw new IOException("aborted");
    }
  }

  interface LocalRead<T> {
    T get() throws IOException;
  }

  /** A failure on this side is no reason to try another coordinator. */
  private <T> T locally(LocalRead<T> read) {
    readingSource = true;
    try {
      return read.get();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      movedNanos = System.nanoTime();
      readingSource = false;
    }
  }

  /** Throws if the refusal broke off, since its code may have been a retryable one. */
  private ApiException refusal(HttpURLConnection http, int status) throws IOException {
    byte[] bytes;
    try (InputStream body = http.getErrorStream()) {
      bytes = body == null ? new byte[0] : body.readAllBytes();
    }
    JsonObject error;
    try {
      error = bytes.length == 0 ? JsonObject.EMPTY : JsonObject.parse(bytes).object("error");
    } catch (IOException | ClassCastException notFromSpinecut) {
      error = JsonObject.EMPTY;
    }
    if (error.has("code")) {
      return new ApiException(
          status, error.text("code"), error.text("message"), error.flag("retryable"), null);
    }
    // The JDK hides the body of this reply to a streamed request.
    if (status == 401) {
      return new ApiException(status, "TOKEN_INVALID", "the token was refused", false, null);
    }
    requireFraming(http);
    boolean retryable = status == 429 || (status >= 502 && status <= 504);
    return new ApiException(
        status, "HTTP_" + status, endpoint + " replied with status " + status, retryable, null);
  }

  /** How long the coordinator has shown no sign of life since this attempt began. */
  long silentNanos() {
    return Math.min(endpoint.silentNanos(), ageNanos());
  }

  /** How long this very connection has waited for the coordinator. */
  long stillNanos() {
    return readingSource ? 0 : System.nanoTime() - movedNanos;
  }

  boolean isReplying() {
    return replying;
  }

  /** The version that a download is of, or 0. */
  long version() {
    return version;
  }

  @Nullable String resume() {
    return resume;
  }

  /** For how long its refusal asked not to be repeated, or 0. */
  int retryAfterSeconds() {
    return retryAfterSeconds;
  }

  long sentBytes() {
    return sentBytes.get();
  }

  long ageNanos() {
    return System.nanoTime() - startNanos;
  }

  /** Whether the coordinator may have seen the request. */
  boolean connected() {
    return connected;
  }

  /** Closes the connection, even in its handshake. That may block. */
  void abort() {
    aborted = true;
    HttpURLConnection http = connection;
    if (http != null) {
      http.disconnect();
      // That closes nothing while the socket is still being made.
      while (connecting) {
        LockSupport.parkNanos(CLOSE_AGAIN.toNanos());
        http.disconnect();
      }
    }
  }
}
