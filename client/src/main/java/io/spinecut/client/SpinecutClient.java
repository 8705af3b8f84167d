package io.spinecut.client;

import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A client of one cluster. It is safe for many threads, and needs no closing.
 *
 * <p>Each method retries retryable errors under the same ID, and fails over from a coordinator that
 * is down or paused. It throws {@link ApiException} on a refusal, or when its patience ends.
 *
 * {@snippet :
 * var client = new SpinecutClient(ClientSettings.of(List.of(url), token));
 * client.ingest(Upload.of("forum", "xml", Source.of(Path.of("forum.xml"))));
 * String posts = client.query("forum", "count(//post)").scalar();
 * }
 */
public final class SpinecutClient {
  /** The code of the error when fewer than three machines can take a large result. */
  public static final String NO_ROOM_FOR_RESULT = "NO_ROOM_FOR_RESULT";

  static final int WAIT_MILLIS = 1_000;

  private final Transport transport;
  private final Duration patience;

  public SpinecutClient(ClientSettings settings) {
    this.transport = new Transport(settings);
    this.patience = settings.patience();
  }

  /** Runs a query on the latest version, and waits for its answer. */
  public QueryResult query(String document, String query) {
    return Ids.underNew(id -> query(new QueryRequest(id, document, query, null, null)));
  }

  public QueryResult query(QueryRequest request) {
    return query(request, _ -> {});
  }

  /** Waits for the answer, and reports progress about once a second. */
  public QueryResult query(QueryRequest query, Consumer<Progress> progress) {
    return submit(query, new Request("PUT", "queries", query.id()).whereInvited(), progress);
  }

  /** The same for a caller that will want all {@link #rows}. One run then gives both. */
  public QueryResult queryAll(QueryRequest query, Consumer<Progress> progress) {
    return submit(
        query, new Request("PUT", "queries", query.id()).parameter("store", true), progress);
  }

  /** The same for one that may want later pages, and takes a {@link #hold} at once if it does. */
  public QueryResult queryHeld(QueryRequest query, Consumer<Progress> progress) {
    return submit(
        query,
        new Request("PUT", "queries", query.id()).parameter("hold", true).whereInvited(),
        progress);
  }

  /** For the table of {@link #queryHeld} or {@link #queryAll}. */
  public Hold hold(String id) {
    return new Hold(transport, id, Hold.RENEWAL);
  }

  private QueryResult submit(QueryRequest query, Request request, Consumer<Progress> progress) {
    Map<String, Object> body = body(query);
    if (query.limit() != null) {
      body.put("limit", query.limit());
    }
    if (!query.reuse()) {
      request.parameter("reuse", false);
    }
    if (!query.projections()) {
      request.parameter("projections", false);
    }
    return await(request.json(body), progress);
  }

  private static Map<String, Object> body(QueryRequest query) {
    Map<String, Object> body = new LinkedHashMap<>();
    body.put("document", query.document());
    body.put("query", query.query());
    if (query.version() != null) {
      body.put("version", query.version());
    }
    if (query.asOf() instanceof Instant time) {
      body.put("asOf", time.toString());
    }
    if (!query.parameters().isEmpty()) {
      body.put("parameters", ParameterValues.checked(query.parameters()));
    }
    return body;
  }

  /** Runs a query that gives a table, and has every row stored with whole values. */
  public StoredRows rows(QueryRequest query) {
    return rows(queryAll(query, _ -> {}).id(), true, _ -> {});
  }

  /**
   * Has every row of a query's table stored, unless they are. It doesn't wait for machines to come
   * back after {@link #NO_ROOM_FOR_RESULT}, since {@link #page} needs none.
   *
   * @param whole whether nodes have all of their attributes' values, and a leaf all of its text
   */
  public StoredRows rows(String id, boolean whole, Consumer<Progress> progress) {
    Request request =
        new Request("GET", "queries", id, "result")
            .parameter("whole", whole)
            .unless(NO_ROOM_FOR_RESULT);
    return new StoredRows(transport, await(request, progress).json(), whole);
  }

  /** Frees the disks that a query's rows take, which otherwise happens an hour after their use. */
  public void release(String id) {
    change(new Request("DELETE", "queries", id, "result"));
  }

  /** Another page of a finished query's table, from the same version. */
  public QueryResult page(String id, long offset, int limit) {
    return await(pageRequest(id, offset, limit), _ -> {});
  }

  /** A page whose nodes have all of their attributes' values, and a leaf all of its text. */
  public QueryResult wholePage(String id, long offset, int limit) {
    return await(pageRequest(id, offset, limit).parameter("whole", true), _ -> {});
  }

  private static Request pageRequest(String id, long offset, int limit) {
    return new Request("GET", "queries", id).parameter("offset", offset).parameter("limit", limit);
  }

  /** Stays with the coordinator that runs the query, since any other would adopt it. */
  private QueryResult await(Request request, Consumer<Progress> progress) {
    request.parameter("wait", WAIT_MILLIS);
    Map<String, Long> errorNanos = new HashMap<>();
    while (true) {
      JsonObject reply = transport.call(request, errorNanos);
      if (!reply.text("state").equals("running")) {
        return new QueryResult(reply);
      }
      progress.accept(Progress.of(reply.object("progress")));
    }
  }

  /** Returns the query's state afterwards: cancelled, or done or failed if it had ended. */
  public String cancel(String id) {
    return transport.call(new Request("DELETE", "queries", id)).text("state");
  }

  /** Returns once the version is saved. */
  public DocumentVersion ingest(Upload upload) {
    return ingest(upload, _ -> {});
  }

  /** The same, and reports how many bytes of the source have been sent or fetched so far. */
  public DocumentVersion ingest(Upload upload, LongConsumer sentBytes) {
    return upload.source() instanceof RemoteSource remote
        ? new Fetch(transport, upload, remote, sentBytes).run(patience)
        : Uploader.send(transport, patience, upload, sentBytes);
  }

  /**
   * For a program that converts a table by itself: the types that an append's columns must have.
   *
   * @param format csv or parquet
   * @param under the query that selects the append's target, or empty for the root
   * @param id the append's, so that a repeat gets the types of its first time
   */
  public Map<String, String> columnsToAppend(
      String document, String format, String under, @Nullable String id) {
    Request request =
        new Request("GET", "documents", document, "columns")
            .parameter("format", format)
            .parameter("under", under.isEmpty() ? null : under)
            .parameter("key", id);
    request.worksUnseen = true;
    return transport.call(request).object("columns").asTexts();
  }

  /** Has the workers store the tree that flat rows describe. Returns once it is saved. */
  public DocumentVersion nest(NestRequest nest) {
    return nest(nest, _ -> {});
  }

  /** The same, and reports progress before any work starts, and then about once a second. */
  public DocumentVersion nest(NestRequest nest, Consumer<Round> progress) {
    Map<String, Object> body = new LinkedHashMap<>();
    body.put("document", nest.document());
    body.put("rows", nest.rows());
    body.put("id", nest.rowId());
    body.put("parent", nest.parentId());
    Optional.ofNullable(nest.children()).ifPresent(key -> body.put("children", key));
    Optional.ofNullable(nest.version()).ifPresent(number -> body.put("version", number));
    return new Derivation(transport, nest.into(), "from-rows", body, nest.id(), nest.ifVersion())
        .run(progress);
  }

  /** Has the workers store a query's rows as a new version. Its ID makes one at most. */
  public DocumentVersion queryInto(QueryRequest query, String into) {
    return queryInto(query, into, null, _ -> {});
  }

  /** The same, only if {@code into} is still at a version, and with progress. */
  public DocumentVersion queryInto(
      QueryRequest query, String into, @Nullable Long ifVersion, Consumer<Round> progress) {
    if (query.limit() != null) {
      throw new IllegalArgumentException(
          "queryInto stores every row, so it takes no limit: write (...)[position() <= N] in the query");
    }
    return new Derivation(transport, into, "from-query", body(query), query.id(), ifVersion)
        .run(progress);
  }

  /** Deletes nodes or replaces their values, as a new version. Its ID makes one at most. */
  public UpdateResult update(UpdateRequest request) {
    return update(request, _ -> {});
  }

  /** The same, with progress. */
  public UpdateResult update(UpdateRequest request, Consumer<Round> progress) {
    return request.run(transport, progress);
  }

  /**
   * Erases all but a document's latest version, or after {@link #remove} all of it. Returns the
   * nodes that are down, and so have yet to follow.
   *
   * @param progress is told the stage now and then
   */
  public List<String> purge(String document, Consumer<String> progress) {
    JsonObject reply =
        change(new Request("POST", "documents", document, "purge").parameter("wait", 0));
    while (reply.has("stage")) {
      progress.accept(reply.text("stage"));
      reply =
          transport.call(
              new Request("POST", "documents", document, "purge", "wait")
                  .parameter("wait", WAIT_MILLIS));
    }
    return reply.texts("pending");
  }

  /** Gives up an open upload, by the cluster's own ID for it. */
  public void abort(String upload) {
    change(new Request("DELETE", "uploads", upload));
  }

  /** The latest version of each document. */
  public List<DocumentVersion> documents() {
    return transport.call(new Request("GET", "documents")).objects("documents").stream()
        .map(DocumentVersion::new)
        .toList();
  }

  /** A version, or the latest, with its names and their counts. */
  public DocumentVersion describe(String document, @Nullable Long version) {
    return new DocumentVersion(
        transport.call(new Request("GET", "documents", document).parameter("version", version)));
  }

  public List<Projection> projections(String document) {
    return listProjections(document).objects("projections").stream().map(Projection::new).toList();
  }

  private JsonObject listProjections(String document) {
    return transport.call(new Request("GET", "documents", document, "projections"));
  }

  /** The same, once none is pending and the guesses that follow an ingest have been made. */
  public List<Projection> awaitProjections(String document) {
    while (true) {
      JsonObject reply = listProjections(document);
      List<Projection> all = reply.objects("projections").stream().map(Projection::new).toList();
      if (!reply.flag("guessing") && all.stream().noneMatch(it -> it.state().equals("pending"))) {
        return all;
      }
      Retries.pause();
    }
  }

  /** Asks for a projection of the rows on a path, by a key that starts at a row. */
  public Projection addProjection(String document, String rows, String key) {
    Request request = new Request("POST", "documents", document, "projections");
    return new Projection(change(request.json(Map.of("rows", rows, "key", key))));
  }

  public void dropProjection(String document, String id) {
    change(new Request("DELETE", "documents", document, "projections", id));
  }

  /** The plan that a query has on a document's latest version, in words. */
  public String explain(String document, String query) {
    return explain(document, query, Map.of());
  }

  /** The same, with values for its external variables. */
  public String explain(String document, String query, Map<String, ?> parameters) {
    return explain(document, query, parameters, false);
  }

  /** The same, or if {@code verbose} the plan's operators in place of the query's clauses. */
  public String explain(String document, String query, Map<String, ?> parameters, boolean verbose) {
    QueryRequest asked = QueryRequest.of(document, query).withParameters(parameters);
    Request request = new Request("POST", "explain").json(body(asked));
    return transport.call(verbose ? request.parameter("verbose", true) : request).text("plan");
  }

  /** Runs a query, never reusing an answer, and gives it with its {@link QueryResult#analysis}. */
  public QueryResult analyze(QueryRequest query, Consumer<Progress> progress) {
    return submit(
        query, new Request("PUT", "queries", query.id()).parameter("analyze", true), progress);
  }

  /** The text of a version, or of the latest. If the reply breaks off, it goes on elsewhere. */
  public InputStream export(String document, @Nullable Long version) {
    return resuming(content(document, version), number -> content(document, number));
  }

  private static Request content(String document, @Nullable Long version) {
    return new Request("GET", "documents", document, "content").parameter("version", version);
  }

  /**
   * The elements that a query selects, each whole and then a newline. Its ID and limit aren't used.
   */
  public InputStream exportSubtrees(QueryRequest query) {
    if (query.asOf() != null) {
      throw new IllegalArgumentException("an export takes a version, and no asOf");
    }
    // The parameters are read once, since they may have changed by the time that a reply breaks.
    Request first = new Request("POST", "export").json(body(query));
    return resuming(
        first,
        number -> query.version() == null ? first.withMember("version", number) : first.copy());
  }

  /** If the version that it began with is gone, the latest may still start the same. */
  private InputStream resuming(Request asGiven, LongFunction<Request> ofVersion) {
    return new ResumingStream(begun -> {
      try {
        return reply(
            begun.version() == 0
                ? asGiven
                : ofVersion.apply(begun.version()).header(Request.RESUME, begun.resume()));
      } catch (ApiException e) {
        if (begun.version() == 0 || !e.code().equals("NO_SUCH_VERSION")) {
          throw e;
        }
        return reply(asGiven);
      }
    });
  }

  private ResumingStream.Reply reply(Request request) {
    InputStream body = download(request);
    return new ResumingStream.Reply(
        body, new ResumingStream.Origin(request.answeredVersion, request.answeredResume));
  }

  /** Removes every version. It never removes one that is stored after it has returned or thrown. */
  public void remove(String document) {
    change(new Request("DELETE", "documents", document));
  }

  /**
   * Sends a request that takes a ticket: a removal, an abort, a retention, a drain or a revocation.
   * It takes effect once however often it is sent, and a late copy undoes nothing that came after
   * it.
   */
  public JsonObject change(Request request) {
    return new TicketedCall(transport, request, patience).run();
  }

  /** The backups in a folder on this machine, or under an {@code s3://} prefix. */
  public BackupTarget backups(String target) {
    return new BackupTarget(transport, target, _ -> {});
  }

  public Administration admin() {
    return new Administration(this);
  }

  public ClusterStatus status() {
    return new ClusterStatus(transport.call(new Request("GET", "status")));
  }

  /** Any other request of the API, such as those under /v1/admin. */
  public JsonObject call(Request request) {
    return transport.call(request);
  }

  /** Any request whose reply isn't JSON. The caller closes the stream. */
  public InputStream download(Request request) {
    return transport.download(request);
  }
}
