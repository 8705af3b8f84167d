package io.spinecut.cluster.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.queries.FollowUps;
import io.spinecut.cluster.queries.NamedDocuments;
import io.spinecut.cluster.queries.PastErrors;
import io.spinecut.cluster.queries.ProjectionChooser;
import io.spinecut.cluster.queries.QueryService;
import io.spinecut.cluster.queries.QueryState;
import io.spinecut.cluster.queries.ResultService;
import io.spinecut.cluster.results.Shares;
import io.spinecut.cluster.security.Caller;
import io.spinecut.cluster.security.Role;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.query.Query;
import io.spinecut.query.model.Page;
import io.spinecut.tree.Layout;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.MemoryUse;
import io.spinecut.tree.memory.Room;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;

/** Running, reading, cancelling and listing a user's own queries. */
public final class QueryRoutes {
  private static final long DEFAULT_WAIT_MILLIS = 10_000;
  private static final long MAX_WAIT_MILLIS = 60_000;
  static final long MAX_PAGE_OFFSET = 1L << 62;
  private static final long MAX_TIMEOUT_MILLIS = Duration.ofDays(1).toMillis();

  /** Even a request that doesn't wait needs the catalog, and this outlasts an election. */
  private static final Duration LEAST_CATALOG_WAIT = Duration.ofSeconds(5);

  /** Asks the client to send its next query here too. */
  private static final String INVITATION = "Spinecut-Ask-Again";

  private static final int MOST_RUNNING_TO_INVITE = 2;
  private static final Duration LONGEST_QUERY_TO_INVITE = Duration.ofSeconds(1);

  /** About what a connection's own buffers take. */
  private static final int UNCOUNTED_REPLY_BYTES = 64 << 10;

  private final Shares replies = new Shares(MemoryUse.REPLIES.room());

  private final BooleanSupplier besideLeader;
  private final QueryService queries;
  private final ResultService results;
  private final Catalog catalog;
  private final Manifests manifests;
  private final ProjectionChooser projections;
  private final PastErrors pastErrors;

  /** {@code besideLeader} tells whether the catalog's leader is in this process. */
  public QueryRoutes(
      QueryService queries,
      ResultService results,
      Catalog catalog,
      Manifests manifests,
      ProjectionChooser projections,
      BooleanSupplier besideLeader) {
    this.besideLeader = besideLeader;
    this.manifests = manifests;
    this.projections = projections;
    this.queries = queries;
    this.results = results;
    this.catalog = catalog;
    this.pastErrors = new PastErrors(catalog);
  }

  public void addTo(Routes routes) {
    routes.add(HandlerType.PUT, "/v1/queries/{id}", Role.READ, this::submit);
    routes.screen(HandlerType.PUT, "/v1/queries/", queries::expect);
    routes.add(HandlerType.GET, "/v1/queries/{id}", Role.READ, auditingErrors(catalog, this::get));
    routes.add(HandlerType.DELETE, "/v1/queries/{id}", Role.READ, this::cancel);
    routes.add(HandlerType.GET, "/v1/queries", Role.READ, this::history);
    routes.add(HandlerType.POST, "/v1/explain", Role.READ, this::explain);
    new AdminQueryRoutes(catalog, queries, pastErrors).addTo(routes);
    new FollowUpRoutes(new FollowUps(catalog, queries)).addTo(routes);
  }

  private void submit(Context context, Caller caller) throws IOException {
    JsonNode body =
        Requests.body(
            context,
            "document",
            "query",
            "version",
            "asOf",
            "limit",
            "timeoutMillis",
            Requests.PARAMETERS);
    QueryService.Request request =
        new QueryService.Request(
            document(body, caller),
            Requests.versionOrLatest(context, body),
            asOf(body),
            text(body),
            Requests.queryParameters(body),
            (int) Requests.number(body, "limit", 0, Page.MAX_LIMIT).orElse(Page.FIRST.limit()),
            Duration.ofMillis(
                Requests.number(body, "timeoutMillis", 1, MAX_TIMEOUT_MILLIS)
                    .orElse(QueryService.DEFAULT_TIMEOUT.toMillis())),
            Requests.flag(context, "store") ? results.storing(ResultRoutes.isWhole(context)) : null,
            Requests.flag(context, "hold"),
            Requests.flag(context, "reuse", true),
            Requests.flag(context, "projections", true),
            Requests.declaredBytes(context),
            caller.visible(),
            Guard.tokenId(context),
            Requests.flag(context, "analyze"));
    Guard.audit(context, "document", request.document());
    Guard.audit(context, "query", request.text());
    Intake.arrive(context);
    QueryState state = results.submit(caller.user(), id(context), request, waitOf(context));
    if (invitesAfter(state)) {
      context.header(INVITATION, "1");
    }
    reply(context, state);
  }

  /** A query here saves the round trip to the leader, whom many or long ones would slow. */
  private boolean invitesAfter(QueryState state) {
    return besideLeader.getAsBoolean()
        && state instanceof QueryState.Done done
        && done.outcome().getNanos() < LONGEST_QUERY_TO_INVITE.toNanos()
        && queries.running() <= MOST_RUNNING_TO_INVITE;
  }

  private void get(Context context, Caller caller) {
    OptionalLong offset = Requests.number(context, "offset", MAX_PAGE_OFFSET);
    OptionalLong limit = Requests.number(context, "limit", Page.MAX_LIMIT);
    boolean whole = Requests.flag(context, "whole");
    Page page = new Page(offset.orElse(0), (int) limit.orElse(Page.FIRST.limit()), whole);
    if (Requests.flag(context, "hold")) {
      catalog.query(caller.user(), id(context)).ifPresent(queries::hold);
    }
    reply(
        context,
        offset.isEmpty() && limit.isEmpty() && !whole
            ? results.get(caller.user(), id(context), waitOf(context))
            : results.page(caller.user(), id(context), page, waitOf(context)));
  }

  private void cancel(Context context, Caller caller) {
    Json.reply(context, 200, QueryJson.heading(queries.cancel(caller.user(), id(context))));
  }

  private void history(Context context, Caller caller) {
    long limit = Requests.number(context, "limit", Long.MAX_VALUE).orElse(Long.MAX_VALUE);
    ObjectNode body = Json.object();
    ArrayNode list = body.putArray("queries");
    for (QueryEntry entry : catalog.recentQueries(caller.user()).stream().limit(limit).toList()) {
      list.add(QueryJson.listed(entry, pastErrors));
    }
    Json.reply(context, 200, body);
  }

  private void explain(Context context, Caller caller) throws IOException {
    JsonNode body = Requests.body(context, "query", "document", Requests.PARAMETERS);
    Query query = queries.plan(caller.user(), text(body), Requests.queryParameters(body));
    boolean verbose = Requests.flag(context, "verbose");
    String plan;
    if (body.hasNonNull("document")) {
      QueryEntry asked =
          QueryEntry.newBuilder()
              .setUser(caller.user())
              .setDocument(document(body, caller))
              .setVisible(caller.visible())
              .build();
      var versions = NamedDocuments.hold(catalog, NamedDocuments.addTo(asked, query));
      Layout layout = new NamedDocuments(manifests::load).layout(versions);
      plan =
          projections
              .choose(query, versions.own(), layout)
              .map(it -> {
                Layout build = manifests.load(it.build());
                return it.describe()
                    + "\n"
                    + (verbose ? it.query().explain(build) : it.query().outline(build));
              })
              .orElseGet(() ->
                  (verbose ? query.explain(layout) : query.outline(layout))
                      + projections.whyNone(query, versions.own(), layout)
                      + "\n");
    } else {
      plan = verbose ? query.explain() : query.outline();
    }
    Json.reply(context, 200, Json.object().put("plan", plan));
  }

  static String document(JsonNode body, Caller caller) {
    return Requests.document(Requests.text(body, "document"), caller);
  }

  /** In epoch milliseconds. */
  static OptionalLong asOf(JsonNode body) {
    if (!body.hasNonNull("asOf")) {
      return OptionalLong.empty();
    }
    if (body.hasNonNull("version")) {
      throw SpinecutException.invalid("BAD_REQUEST", "give 'version' or 'asOf', not both");
    }
    try {
      return OptionalLong.of(
          OffsetDateTime.parse(Requests.text(body, "asOf")).toInstant().toEpochMilli());
    } catch (DateTimeException | ArithmeticException _) {
      throw SpinecutException.invalid(
          "BAD_REQUEST", "'asOf' takes a time with its zone, such as 2026-01-31T09:00:00Z");
    }
  }

  private void reply(Context context, QueryState state) {
    if (!(state instanceof QueryState.Done done)) {
      Json.reply(context, 202, QueryJson.of(state));
      return;
    }
    audit(context, state.entry());
    int bytes = done.outcome().getAnswer().size();
    byte[] json = Json.bytes(QueryJson.of(state));
    Room.Place place =
        bytes <= UNCOUNTED_REPLY_BYTES ? () -> {} : replies.enter(state.entry().getUser(), bytes);
    // Javalin closes it once it is written, or can't be.
    var body =
        new ByteArrayInputStream(json) {
          @Override
          public void close() {
            place.close();
          }
        };
    context.status(200).contentType("application/json").result(body);
  }

  static void audit(Context context, QueryEntry fetched) {
    Guard.audit(context, "document", fetched.getDocument());
    Guard.audit(context, "version", fetched.getVersion().getNumber());
    if (fetched.getNamedCount() > 0) {
      Guard.audit(
          context,
          "versions",
          String.join(
              " ",
              fetched.getNamedList().stream()
                  .map(it -> it.getDocument() + ":" + it.getNumber())
                  .toList()));
    }
  }

  /** An error that the data causes is an answer too, and may quote the document. */
  static Routes.Handler auditingErrors(Catalog catalog, Routes.Handler fetch) {
    return (context, caller) -> {
      String id = id(context);
      try {
        fetch.handle(context, caller);
      } catch (SpinecutException e) {
        if (e.kind() == SpinecutException.Kind.INVALID) {
          catalog.query(caller.user(), id).ifPresent(entry -> audit(context, entry));
        }
        throw e;
      }
    };
  }

  /** The ledger keeps UTF-8, and an adopting coordinator must run the very same text. */
  static String text(JsonNode body) {
    String text = Requests.text(body, "query");
    if (!UTF_8.newEncoder().canEncode(text)) {
      throw SpinecutException.invalid("BAD_REQUEST", "the query has half of a surrogate pair");
    }
    return text;
  }

  static String id(Context context) {
    return Requests.name("a query's ID", context.pathParam("id"));
  }

  /** What is left of the request's wait, which began when it arrived. */
  static Duration waitOf(Context context) {
    Duration left =
        wholeWaitOf(context).minusNanos(System.nanoTime() - Guard.arrivedNanos(context));
    return left.isNegative() ? Duration.ZERO : left;
  }

  /** When a request for a query stops waiting for the catalog. A bad wait is refused later. */
  static long catalogDeadlineOf(Context context) {
    long nanos = LEAST_CATALOG_WAIT.toNanos();
    try {
      return Guard.arrivedNanos(context) + Math.max(nanos, wholeWaitOf(context).toNanos());
    } catch (SpinecutException badWait) {
      return Guard.arrivedNanos(context) + nanos;
    }
  }

  private static Duration wholeWaitOf(Context context) {
    return Duration.ofMillis(
        Requests.number(context, "wait", MAX_WAIT_MILLIS).orElse(DEFAULT_WAIT_MILLIS));
  }
}
