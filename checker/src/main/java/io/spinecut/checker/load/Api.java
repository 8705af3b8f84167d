package io.spinecut.checker.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.History;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.model.Digest;
import io.spinecut.checker.model.Recipe;
import io.spinecut.checker.model.Table;
import io.spinecut.checker.model.Trap;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** The HTTP API. Each call goes to one coordinator, and nothing here retries after a failure. */
public final class Api implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Duration PATIENCE = Duration.ofSeconds(8);
  private static final Duration INGEST_PATIENCE = Duration.ofSeconds(40);
  private static final int MOST_TICKETS = 100;

  /** What an ingest stores. {@code ifMatch} is 0 for no condition. */
  record Upload(String document, String key, Recipe recipe, long ifMatch) {}

  /**
   * A table's query under its ID, and the size of its pages.
   *
   * @param store whether the query says that every row will be wanted
   */
  record Paging(Saved saved, String id, Table table, int limit, boolean store) {
    String text() {
      return table.text(saved.recipe().json());
    }
  }

  private final List<String> urls;
  private final Path authority;
  private final String token;
  private final History history;
  private final HttpClient http;

  /** Clients repeat queries to have their tasks meet faults, so most of them forbid reuse. */
  private final boolean reuses;

  /** {@code secrets} holds the cluster's {@code ca.pem} and {@code admin.token}. */
  public Api(List<String> urls, Path secrets, History history) throws IOException {
    this.urls = List.copyOf(urls);
    this.history = history;
    reuses = false;
    token = Files.readString(secrets.resolve("admin.token")).strip();
    authority = secrets.resolve("ca.pem").toAbsolutePath();
    http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(3))
            .sslContext(trusting(authority))
            .build();
  }

  private Api(Api other, List<String> urls, String token, boolean reuses) {
    this.reuses = reuses;
    this.urls = List.copyOf(urls);
    authority = other.authority;
    history = other.history;
    http = other.http;
    this.token = token;
  }

  /** The same connections and history, for another user. */
  public Api as(String otherToken) {
    return new Api(this, urls, otherToken, reuses);
  }

  /** The same, through only some of the coordinators. */
  public Api through(List<String> someUrls) {
    return new Api(this, someUrls, token, reuses);
  }

  /** The same, but its queries may get the answers of equal ones. */
  public Api reusing() {
    return new Api(this, urls, token, true);
  }

  /** What leads the command line to this cluster. */
  Map<String, String> environment() {
    return Map.of(
        "SPINECUT_URL", String.join(",", urls),
        "SPINECUT_TOKEN", token,
        "SPINECUT_CA", authority.toString());
  }

  private static SSLContext trusting(Path authority) throws IOException {
    try (InputStream in = Files.newInputStream(authority)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      store.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(in));
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot trust " + authority, e);
    }
  }

  public List<String> urls() {
    return urls;
  }

  public History history() {
    return history;
  }

  /** Sends the document in one request, which breaks off after {@code sent} bytes. */
  Reply put(String url, Upload of, byte[] text, int sent) throws InterruptedException {
    return put(url, of, text, sent, INGEST_PATIENCE);
  }

  /** The same, and hangs up after {@code patience}. The coordinator may go on with it. */
  Reply put(String url, Upload of, byte[] text, int sent, Duration patience)
      throws InterruptedException {
    return ingest(url, of, whole(url, of, text, sent), patience);
  }

  /** The same for a request that names the upload which was begun for it. */
  Reply put(String url, Upload of, byte[] text, int sent, Reply begun) throws InterruptedException {
    String upload = begun.body().path("upload").asText();
    return ingest(
        url, of, whole(url, of, text, sent).header("Spinecut-Upload", upload), INGEST_PATIENCE);
  }

  private HttpRequest.Builder whole(String url, Upload of, byte[] text, int sent) {
    var body =
        HttpRequest.BodyPublishers.fromPublisher(
            HttpRequest.BodyPublishers.ofByteArray(text, 0, sent), text.length);
    String path = "/v1/documents/" + of.document() + "?format=" + of.recipe().format();
    return request(url, path).PUT(body);
  }

  /** One request of a resumable upload. */
  Reply upload(String url, Upload of, String method, String path, byte[] body)
      throws InterruptedException {
    return ingest(
        url,
        of,
        request(url, "/v1/uploads" + path)
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body)),
        INGEST_PATIENCE);
  }

  private Reply ingest(String url, Upload of, HttpRequest.Builder request, Duration patience)
      throws InterruptedException {
    if (of.ifMatch() != 0) {
      request.header("If-Match", Long.toString(of.ifMatch()));
    }
    Reply reply = send(url, request.header("Idempotency-Key", of.key()), patience);
    history.add(new Event.Ingest(of.document(), of.key(), of.recipe(), of.ifMatch(), reply));
    return reply;
  }

  /** A PUT of the query, or a GET of it. */
  public Reply ask(String url, Ask ask, boolean put, int waitMillis) throws InterruptedException {
    return ask(url, ask, put, waitMillis, body(ask));
  }

  /** A PUT of the query with a deadline, which waits well past it. */
  public Reply hurry(String url, Ask ask, int timeoutMillis) throws InterruptedException {
    return ask(url, ask, true, 3_000, body(ask).put("timeoutMillis", timeoutMillis));
  }

  private static ObjectNode body(Ask ask) {
    ObjectNode body = body(ask.document(), ask.version(), ask.question().text(ask.json()));
    Map<String, Object> parameters = ask.question().parameters();
    return parameters.isEmpty() ? body : body.set("parameters", JSON.valueToTree(parameters));
  }

  private static ObjectNode body(String document, long version, String query) {
    ObjectNode body = JSON.createObjectNode().put("document", document).put("query", query);
    return version == 0 ? body : body.put("version", version);
  }

  private Reply ask(String url, Ask ask, boolean put, int waitMillis, ObjectNode body)
      throws InterruptedException {
    var request =
        request(url, "/v1/queries/" + ask.id() + "?wait=" + waitMillis + "&reuse=" + reuses);
    if (put) {
      request.PUT(HttpRequest.BodyPublishers.ofString(body.toString()));
    }
    Reply reply = send(url, request, PATIENCE);
    history.add(
        new Event.Query(ask.document(), ask.id(), ask.question(), ask.version(), put, reply));
    return reply;
  }

  /** A query on a version that no recipe makes. Not recorded. */
  Reply askText(String url, String id, String document, long version, String query)
      throws InterruptedException {
    return askText(url, id, body(document, version, query), "");
  }

  /** The same on the latest version, with its projections or without. */
  Reply askLatest(String url, String id, String document, String query, boolean withProjections)
      throws InterruptedException {
    return askText(url, id, body(document, 0, query), withProjections ? "" : "&projections=false");
  }

  private Reply askText(String url, String id, ObjectNode body, String options)
      throws InterruptedException {
    var request = request(url, "/v1/queries/" + id + "?wait=3000&reuse=" + reuses + options);
    return send(url, request.PUT(HttpRequest.BodyPublishers.ofString(body.toString())), PATIENCE);
  }

  Reply page(String url, Paging of, int offset) throws InterruptedException {
    return page(url, of, offset, false);
  }

  /** Only a page with {@code whole} values is read from the rows that {@link #result} stores. */
  Reply page(String url, Paging of, int offset, boolean whole) throws InterruptedException {
    Saved saved = of.saved();
    String path = "/v1/queries/" + of.id() + "?wait=3000";
    ObjectNode body = body(saved.document(), saved.version(), of.text()).put("limit", of.limit());
    var request =
        offset == 0
            ? request(url, path + "&reuse=" + reuses + (of.store() ? "&store=true" : ""))
                .PUT(HttpRequest.BodyPublishers.ofString(body.toString()))
            : request(
                url,
                path + "&offset=" + offset + "&limit=" + of.limit() + (whole ? "&whole=true" : ""));
    Reply reply = send(url, request, PATIENCE);
    history.add(
        new Event.Page(
            saved.document(), saved.version(), of.id(), of.table(), offset, of.limit(), reply));
    return reply;
  }

  Reply result(String url, Paging of) throws InterruptedException {
    Reply reply = send(url, request(url, "/v1/queries/" + of.id() + "/result?wait=3000"), PATIENCE);
    history.add(
        new Event.Result(of.saved().document(), of.saved().version(), of.id(), of.table(), reply));
    return reply;
  }

  /** Adds a whole reply to the file, which has the rows before {@code offset}. */
  Reply rows(String url, Paging of, RowsFile file, int offset, int limit)
      throws InterruptedException {
    String path =
        "/v1/queries/%s/rows?format=%s&offset=%d&limit=%d&heading=%b"
            .formatted(of.id(), file.format(), offset, limit, file.isEmpty());
    Reply reply = send(url, request(url, path), PATIENCE, response -> added(response, file));
    return recorded(of, file, offset, limit, reply);
  }

  /** Puts every row of a query on a version that no recipe makes into a new file. Not recorded. */
  Reply allRows(String url, String id, RowsFile file) throws InterruptedException {
    String path = "/v1/queries/" + id + "/rows?format=" + file.format();
    return send(url, request(url, path), PATIENCE, response -> added(response, file));
  }

  /** Exports the table's nodes into an empty file. */
  Reply subtrees(String url, Paging of, RowsFile file) throws InterruptedException {
    ObjectNode body = body(of.saved().document(), of.saved().version(), of.text());
    var request =
        request(url, "/v1/export").POST(HttpRequest.BodyPublishers.ofString(body.toString()));
    Reply reply = send(url, request, INGEST_PATIENCE, response -> added(response, file));
    return recorded(of, file, 0, Integer.MAX_VALUE, reply);
  }

  private static JsonNode added(HttpResponse<byte[]> response, RowsFile file) {
    if (response.statusCode() != 200) {
      return parse(response);
    }
    ObjectNode body = file.add(response.body()).put("version", version(response));
    response.headers().firstValueAsLong("Spinecut-Rows").ifPresent(rows -> body.put("rows", rows));
    return body;
  }

  Reply recorded(Paging of, RowsFile file, int offset, int limit, Reply reply) {
    Saved saved = of.saved();
    history.add(
        new Event.Download(
            saved.document(),
            saved.version(),
            of.id(),
            of.table(),
            file.format(),
            offset,
            limit,
            reply));
    return reply;
  }

  Reply release(String url, Paging of) throws InterruptedException {
    Reply reply = send(url, request(url, "/v1/queries/" + of.id() + "/result").DELETE(), PATIENCE);
    history.add(new Event.Release(of.saved().document(), of.id(), reply));
    return reply;
  }

  Reply stumble(String url, Saved saved, String id, Trap trap) throws InterruptedException {
    ObjectNode body = body(saved.document(), saved.version(), trap.text());
    var request =
        request(url, "/v1/queries/" + id + "?wait=3000")
            .PUT(HttpRequest.BodyPublishers.ofString(body.toString()));
    Reply reply = send(url, request, PATIENCE);
    history.add(new Event.Stumble(saved.document(), saved.version(), id, trap, reply));
    return reply;
  }

  Reply export(String url, Saved saved) throws InterruptedException {
    String path = "/v1/documents/" + saved.document() + "/content?version=" + saved.version();
    Reply reply = send(url, request(url, path), INGEST_PATIENCE, Api::digest);
    history.add(new Event.Export(saved.document(), saved.version(), reply));
    return reply;
  }

  /** The digest of a text that no recipe makes. Version 0 is the latest. Not recorded. */
  Reply digestOf(String url, String document, long version) throws InterruptedException {
    String path =
        "/v1/documents/" + document + "/content" + (version == 0 ? "" : "?version=" + version);
    return send(url, request(url, path), INGEST_PATIENCE, Api::digest);
  }

  private static JsonNode digest(HttpResponse<byte[]> export) {
    return export.statusCode() != 200
        ? parse(export)
        : JSON.createObjectNode()
            .put("version", version(export))
            .put("digest", Digest.of(text(export)));
  }

  private static long version(HttpResponse<?> response) {
    return response.headers().firstValueAsLong("Spinecut-Version").orElse(0);
  }

  private static String text(HttpResponse<byte[]> response) {
    return new String(response.body(), StandardCharsets.UTF_8);
  }

  Reply retain(String url, String document, int keep) throws InterruptedException {
    String body = JSON.createObjectNode().put("keepVersions", keep).toString();
    String path = "/v1/documents/" + document + "/retention?";
    return ticketed(
        url, "PUT", path, body, it -> history.add(new Event.Retain(document, keep, it)));
  }

  void cancel(String url, Ask ask) throws InterruptedException {
    Reply reply = send(url, request(url, "/v1/queries/" + ask.id()).DELETE(), PATIENCE);
    history.add(new Event.Cancel(ask.document(), ask.id(), reply));
  }

  Reply remove(String url, String document, long version) throws InterruptedException {
    return remove(
        url, document, version, it -> history.add(new Event.Remove(document, version, it)));
  }

  /** Removes one version, or all if that is 0. */
  Reply removeUnrecorded(String url, String document, long version) throws InterruptedException {
    return remove(url, document, version, _ -> {});
  }

  private Reply remove(String url, String document, long version, Consumer<Reply> eachTry)
      throws InterruptedException {
    String path = "/v1/documents/" + document + (version == 0 ? "?" : "?version=" + version + "&");
    Reply reply = ticketed(url, "DELETE", path, "", eachTry);
    return reply.code().equals("SHARED_VERSION")
        ? ticketed(url, "DELETE", path + "force=true&", "", eachTry)
        : reply;
  }

  /** A removal under {@code /v1} with a condition in place of a ticket. Not recorded. */
  Reply removeIfLatest(String url, String path, long latest) throws InterruptedException {
    var request = request(url, "/v1" + path).header("If-Match", Long.toString(latest));
    return send(url, request.DELETE(), PATIENCE);
  }

  /** Begins a purge, and follows it for as long as this coordinator answers. Not recorded. */
  Reply purge(String url, String document) throws InterruptedException {
    String path = "/documents/" + document + "/purge";
    Reply reply = ticketed(url, "POST", "/v1" + path + "?wait=0&", "", _ -> {});
    while (reply.status() == 202) {
      reply = call(url, "POST", path + "/wait?wait=3000", Map.of());
    }
    return reply;
  }

  /** Only begins one. The reply is a 200 once it has begun, however far it has come. */
  Reply beginPurge(String url, String document) throws InterruptedException {
    Reply reply =
        ticketed(url, "POST", "/v1/documents/" + document + "/purge?wait=0&", "", _ -> {});
    return reply.status() == 202
        ? new Reply(url, reply.start(), reply.end(), 200, reply.body())
        : reply;
  }

  /** Takes a ticket first, and another if a change overtakes it. */
  private Reply ticketed(
      String url, String method, String pathBeforeTicket, String body, Consumer<Reply> eachTry)
      throws InterruptedException {
    for (int tries = 1; ; tries++) {
      Reply ticket = send(url, request(url, "/v1/ticket"), PATIENCE);
      if (!ticket.succeeded()) {
        eachTry.accept(ticket);
        return ticket;
      }
      var request =
          request(url, pathBeforeTicket + "ticket=" + ticket.body().path("ticket").asText())
              .method(method, HttpRequest.BodyPublishers.ofString(body));
      Reply reply = send(url, request, PATIENCE);
      eachTry.accept(reply);
      if (!reply.wasOvertaken()) {
        return reply;
      }
      if (tries == MOST_TICKETS) {
        history.observe(Promise.ONLY_RETRYABLE_ERRORS, false, "always overtaken: " + reply);
        return reply;
      }
    }
  }

  Reply list(String url, String document) throws InterruptedException {
    Reply reply = send(url, request(url, "/v1/documents/" + document), PATIENCE);
    history.add(new Event.Listing(document, reply));
    return reply;
  }

  /**
   * The version with the chunks that it has now, or as it was if there is no reply. Not recorded.
   */
  public Saved described(String url, Saved saved) throws InterruptedException {
    String path = "/v1/documents/" + saved.document() + "?version=" + saved.version();
    Reply reply = send(url, request(url, path), PATIENCE);
    return reply.succeeded()
        ? Saved.of(saved.document(), saved.key(), saved.recipe(), reply)
        : saved;
  }

  /** A request under {@code /v1} and an ingest's key, whose bytes no recipe makes. Not recorded. */
  Reply underKey(String url, String key, String method, String path, byte[] text)
      throws InterruptedException {
    return send(url, keyed(url, key, method, path, text), INGEST_PATIENCE);
  }

  /** The same for a request that names the upload which was begun for it. */
  Reply underUpload(String url, String key, String upload, String method, String path, byte[] text)
      throws InterruptedException {
    return send(
        url,
        keyed(url, key, method, path, text).header("Spinecut-Upload", upload),
        INGEST_PATIENCE);
  }

  private HttpRequest.Builder keyed(
      String url, String key, String method, String path, byte[] text) {
    return request(url, "/v1" + path)
        .method(method, HttpRequest.BodyPublishers.ofByteArray(text))
        .header("Idempotency-Key", key);
  }

  /** Not recorded. */
  public Reply status(String url) throws InterruptedException {
    return send(url, request(url, "/v1/status"), PATIENCE);
  }

  /** A request under {@code /v1}. Not recorded. */
  public Reply call(String url, String method, String path, Map<String, String> body)
      throws InterruptedException {
    var text =
        HttpRequest.BodyPublishers.ofString(
            body.isEmpty() ? "" : JSON.valueToTree(body).toString());
    return send(url, request(url, "/v1" + path).method(method, text), INGEST_PATIENCE);
  }

  /** The coordinator's status, unless it says that no data is at risk. */
  public Optional<String> risk(String url) throws InterruptedException {
    JsonNode status = status(url).body();
    return status.path("dataAtRisk").asBoolean(true)
        ? Optional.of(url + " reports " + status)
        : Optional.empty();
  }

  /** What is still in an older format, unless the coordinator says that nothing is. */
  public Optional<String> unconverted(String url) throws InterruptedException {
    JsonNode conversion = status(url).body().path("conversion");
    return conversion.path("versionsLeft").asInt(-1) == 0
        ? Optional.empty()
        : Optional.of(conversion.toString());
  }

  /** The sum of a metric's series. Empty if there is no reply, or no such metric. */
  public Optional<Double> metric(String url, String name) throws InterruptedException {
    return send(
            url, request(url, "/metrics"), PATIENCE, response -> JSON.valueToTree(text(response)))
        .body()
        .asText()
        .lines()
        .filter(line -> line.startsWith(name))
        .map(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .reduce(Double::sum);
  }

  /** The groups that workers hold for queries, unless the coordinator says that there are none. */
  public Optional<String> heldGroups(String url) throws InterruptedException {
    double bytes = metric(url, "spinecut_exchange_held_bytes").orElse(Double.NaN);
    return bytes == 0 ? Optional.empty() : Optional.of("workers hold " + bytes + " bytes");
  }

  /** The coordinator's wall clock, from the header of a reply. */
  public Optional<Instant> clock(String url) throws InterruptedException {
    try {
      return http.send(
              request(url, "/health").timeout(PATIENCE).build(),
              HttpResponse.BodyHandlers.discarding())
          .headers()
          .firstValue("Date")
          .map(date -> ZonedDateTime.parse(date, DateTimeFormatter.RFC_1123_DATE_TIME).toInstant());
    } catch (IOException unreachable) {
      return Optional.empty();
    }
  }

  private HttpRequest.Builder request(String url, String path) {
    return HttpRequest.newBuilder(URI.create(url + path))
        .header("Authorization", "Bearer " + token);
  }

  private Reply send(String url, HttpRequest.Builder request, Duration patience)
      throws InterruptedException {
    return send(url, request, patience, Api::parse);
  }

  private Reply send(
      String url,
      HttpRequest.Builder request,
      Duration patience,
      Function<HttpResponse<byte[]>, JsonNode> body)
      throws InterruptedException {
    long start = history.now();
    var pending = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    try {
      HttpResponse<byte[]> response = pending.get(patience.toMillis(), TimeUnit.MILLISECONDS);
      if (response.statusCode() == 429 && response.headers().firstValue("Retry-After").isEmpty()) {
        history.observe(Promise.NO_COLLAPSE, false, "a 429 without Retry-After from " + url);
      }
      return new Reply(url, start, history.now(), response.statusCode(), body.apply(response));
    } catch (ExecutionException | TimeoutException e) {
      return new Reply(url, start, history.now(), 0, JSON.valueToTree(e.toString()));
    } finally {
      pending.cancel(true);
    }
  }

  private static JsonNode parse(HttpResponse<byte[]> response) {
    try {
      return JSON.readTree(response.body());
    } catch (IOException notJson) {
      return JSON.valueToTree(text(response));
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
