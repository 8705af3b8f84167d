package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.Envelope;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Calls the HTTP API with one token, and checks every reply against the OpenAPI description. */
record ApiUser(HttpClient http, URI url, String token) {
  /** The bodies of the queries that were sent since their document last changed. */
  private static final Set<String> ASKED = ConcurrentHashMap.newKeySet();

  static final ObjectMapper MAPPER = new ObjectMapper();
  private static final HttpClient PLAIN = builder().build();

  /** A stall of the host's disk or cores can cause these at any time, with no fault injected. */
  private static final Set<String> STALLS = Set.of("AUDIT_UNAVAILABLE", "CATALOG_UNAVAILABLE");

  private static final int MOST_TRIES = 8;

  record Reply(int status, String body) {
    JsonNode json() {
      try {
        return MAPPER.readTree(body);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    JsonNode expect(int expected) {
      assertThat(status).as(body).isEqualTo(expected);
      return json();
    }

    /** The error's code. */
    String refusal(int expected) {
      JsonNode error = expect(expected).path("error");
      assertThat(error.path("retryable").asBoolean()).isEqualTo(expected == 429 || expected == 503);
      return error.path("code").asText();
    }

    String answer() {
      return expect(200).path("answer").asText();
    }
  }

  /** An empty token sends no header. */
  ApiUser(URI url, String token) {
    this(PLAIN, url, token);
  }

  static HttpClient.Builder builder() {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .proxy(HttpClient.Builder.NO_PROXY);
  }

  ApiUser withToken(String other) {
    return new ApiUser(http, url, other);
  }

  Reply get(String path) {
    return send("GET", path, "");
  }

  Reply delete(String path) {
    return send("DELETE", path, "");
  }

  /** Removes a document or a version, under a new ticket. */
  Reply remove(String path) {
    return delete(ticketed(path));
  }

  Reply keep(String document, int versions) {
    return put(
        ticketed("/v1/documents/" + document + "/retention"), Map.of("keepVersions", versions));
  }

  String ticketed(String path) {
    String ticket = get("/v1/ticket").expect(200).path("ticket").asText();
    return path + (path.contains("?") ? "&" : "?") + "ticket=" + ticket;
  }

  Reply put(String path, Map<String, ?> body) {
    return send("PUT", path, MAPPER.valueToTree(body).toString());
  }

  Reply post(String path, Map<String, ?> body) {
    return send("POST", path, MAPPER.valueToTree(body).toString());
  }

  /** Repeats the request under its key after a stall, as the protocol asks of a client. */
  JsonNode ingest(String document, String xml) {
    String[] key = {"Idempotency-Key", UUID.randomUUID().toString()};
    return repeated(STALLS, () -> sendOnce("PUT", "/v1/documents/" + document, xml, key))
        .expect(201);
  }

  Reply commit(String uploadPath, String source, String... headers) {
    int checksum = Envelope.checksum(source.getBytes(StandardCharsets.UTF_8));
    String path = uploadPath + "/commit?sourceCrc32c=" + Integer.toUnsignedLong(checksum);
    return send("POST", path, "", headers);
  }

  /** Waits for the answer. */
  Reply query(String id, String document, String text) {
    return put("/v1/queries/" + id + "?wait=60000", Map.of("document", document, "query", text));
  }

  /** Doesn't wait. */
  Reply submit(String id, String document, String text) {
    return put("/v1/queries/" + id + "?wait=0", Map.of("document", document, "query", text));
  }

  /** Sends a request in ASCII, and leaves the connection to the caller. */
  Socket begin(String method, String path, String body, String... headerLines) throws IOException {
    Socket socket = new Socket(url.getHost(), url.getPort());
    String headers = Stream.of(headerLines).map(it -> it + "\r\n").collect(Collectors.joining());
    String request =
        "%s %s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n%sContent-Length: %d\r\n\r\n%s"
            .formatted(method, path, url.getAuthority(), token, headers, body.length(), body);
    socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
    return socket;
  }

  /**
   * Queries allow reuse, as a user's do. But a test repeats one on an unchanged document so that
   * its tasks meet a fault, so a repeat that wants reuse has to say so.
   */
  private static String withTasksForRepeats(String method, String path, String body) {
    if (!method.equals("GET") && path.startsWith("/v1/documents/")) {
      String name = path.replaceAll("/v1/documents/([^/?]*).*", "\"$1\"");
      ASKED.removeIf(query -> query.contains(name));
    }
    boolean isQuery = method.equals("PUT") && path.startsWith("/v1/queries/");
    return isQuery && !ASKED.add(body) && !path.contains("reuse=")
        ? path + (path.contains("?") ? "&" : "?") + "reuse=false"
        : path;
  }

  /**
   * {@code headers} has names and values in turn. A request whose audit line wasn't synced in time
   * has not started, so it is sent again. Any other refusal is the caller's to judge.
   */
  Reply send(String method, String path, String body, String... headers) {
    return repeated(Set.of("AUDIT_UNAVAILABLE"), () -> sendOnce(method, path, body, headers));
  }

  private static Reply repeated(Set<String> codes, Supplier<Reply> request) {
    Reply reply = request.get();
    for (int tries = 1;
        tries < MOST_TRIES
            && reply.status() == 503
            && codes.stream().anyMatch(reply.body()::contains);
        tries++) {
      Concurrency.system().sleep(Duration.ofSeconds(tries));
      reply = request.get();
    }
    return reply;
  }

  private Reply sendOnce(String method, String path, String body, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(url.resolve(withTasksForRepeats(method, path, body)))
            .timeout(Duration.ofMinutes(2))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (headers.length > 0) {
      request.headers(headers);
    }
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    try {
      var response = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
      Reply reply = new Reply(response.statusCode(), response.body());
      OpenApi.check(method, response.uri().getRawPath(), reply);
      return reply;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
