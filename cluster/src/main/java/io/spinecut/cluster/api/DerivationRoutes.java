package io.spinecut.cluster.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.spinecut.cluster.derive.Derivations;
import io.spinecut.cluster.derive.Listing;
import io.spinecut.cluster.derive.Nest;
import io.spinecut.cluster.derive.Recipe;
import io.spinecut.cluster.derive.Updating;
import io.spinecut.cluster.security.Caller;
import io.spinecut.cluster.security.Role;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Makes a version of one document from stored ones: a tree of rows, a query's answer, or an update.
 */
public final class DerivationRoutes {
  private static final String NEST = "/v1/documents/{name}/from-rows";
  private static final String QUERY = "/v1/documents/{name}/from-query";
  private static final String UPDATE = "/v1/documents/{name}/update";

  /** Opens the upload and starts no work, so that a client can call off all that follows. */
  private static final String BEGIN = "/begin";

  private final Derivations derivations;
  private final Tickets tickets;

  public DerivationRoutes(Derivations derivations, Tickets tickets) {
    this.derivations = derivations;
    this.tickets = tickets;
  }

  public void addTo(Routes routes) {
    routes.add(HandlerType.POST, NEST, Role.WRITE, (it, caller) -> submit(it, nest(it, caller)));
    routes.add(HandlerType.POST, QUERY, Role.WRITE, (it, caller) -> submit(it, query(it, caller)));
    routes.add(
        HandlerType.POST, NEST + BEGIN, Role.WRITE, (it, caller) -> begin(it, nest(it, caller)));
    routes.add(
        HandlerType.POST, QUERY + BEGIN, Role.WRITE, (it, caller) -> begin(it, query(it, caller)));
    routes.add(
        HandlerType.POST, UPDATE, Role.WRITE, (it, caller) -> submit(it, update(it, caller)));
    routes.add(
        HandlerType.POST,
        UPDATE + BEGIN,
        Role.WRITE,
        (it, caller) -> begin(it, update(it, caller)));
  }

  /** Whether the route is one of these, which read {@link Conditions#latestVersion}. */
  static boolean serves(Routes.Route route) {
    return Stream.of(NEST, QUERY, UPDATE).anyMatch(route.path()::startsWith);
  }

  private Derivations.Request nest(Context context, Caller caller) throws IOException {
    JsonNode body =
        Requests.body(context, "document", "version", "rows", "id", "parent", "children");
    String rows = Requests.text(body, "rows");
    String id = Requests.text(body, "id");
    String parent = Requests.text(body, "parent");
    Guard.audit(context, "query", String.join("\n", rows, id, parent));
    Optional<String> children =
        body.hasNonNull("children")
            ? Optional.of(Requests.text(body, "children"))
            : Optional.empty();
    return request(context, caller, body, new Nest(rows, id, parent, children));
  }

  private Derivations.Request query(Context context, Caller caller) throws IOException {
    JsonNode body =
        Requests.body(context, "document", "version", "asOf", "query", Requests.PARAMETERS);
    String text = QueryRoutes.text(body);
    Guard.audit(context, "query", text);
    return request(context, caller, body, new Listing(text, Requests.queryParameters(body)));
  }

  private Derivations.Request update(Context context, Caller caller) throws IOException {
    JsonNode body = Requests.body(context, "query", "dryRun", Requests.PARAMETERS);
    String text = QueryRoutes.text(body);
    Guard.audit(context, "query", text);
    if (body.has("dryRun") && !body.get("dryRun").isBoolean()) {
      throw SpinecutException.invalid("BAD_REQUEST", "dryRun is true or false");
    }
    boolean isDryRun = body.path("dryRun").asBoolean();
    var update = new Updating(text, Requests.queryParameters(body), isDryRun);
    return request(
        context, caller, Json.object().put("document", context.pathParam("name")), update);
  }

  private Derivations.Request request(
      Context context, Caller caller, JsonNode body, Recipe recipe) {
    Requests.allowOnly(context, "wait");
    String key = context.header("Idempotency-Key");
    var request =
        new Derivations.Request(
            caller.user(),
            Requests.documentToStore(context.pathParam("name"), caller),
            key == null ? "" : Requests.name("an Idempotency-Key", key),
            Conditions.latestVersion(context),
            caller.visible(),
            QueryRoutes.document(body, caller),
            Requests.versionOrLatest(context, body),
            QueryRoutes.asOf(body),
            recipe,
            tickets.delivery(context),
            Guard.tokenCheck(context));
    Guard.audit(context, "document", request.document());
    Guard.audit(context, "source", request.source());
    return request;
  }

  private void begin(Context context, Derivations.Request request) {
    String upload = derivations.begin(request);
    Guard.audit(context, "upload", upload);
    Json.reply(context, 200, Json.object().put("upload", upload));
  }

  private void submit(Context context, Derivations.Request request) {
    switch (derivations.submit(request, QueryRoutes.waitOf(context))) {
      case Derivations.Running running -> Json.reply(context, 202, json(running));
      case Derivations.Counted counted -> {
        ObjectNode json =
            Json.put(counted.changes(), Json.object().put("document", request.document()));
        counted.hints().forEach(json.putArray("hints")::add);
        Json.reply(context, 200, json);
      }
      case Derivations.Saved saved -> {
        Guard.audit(context, "version", saved.version().getNumber());
        ObjectNode json = Json.of(saved.version());
        saved.hints().forEach(json.putArray("hints")::add);
        Json.reply(context, 201, json);
      }
    }
  }

  private static ObjectNode json(Derivations.Running running) {
    ObjectNode json = Json.object().put("state", "running").put("upload", running.upload());
    Derivations.Progress progress = running.progress();
    json.putObject("progress")
        .put("stage", progress.stage())
        .put("round", progress.round())
        .put("tasks", progress.tasks())
        .put("doneTasks", progress.doneTasks());
    return json;
  }
}
