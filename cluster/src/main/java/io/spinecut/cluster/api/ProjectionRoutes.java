package io.spinecut.cluster.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.projections.ProjectionAdvisor;
import io.spinecut.cluster.projections.ProjectionBudget;
import io.spinecut.cluster.projections.ProjectionGuesser;
import io.spinecut.cluster.projections.ProjectionState;
import io.spinecut.cluster.queries.ProjectionChooser;
import io.spinecut.cluster.security.Caller;
import io.spinecut.cluster.security.Role;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.query.projection.Column;
import io.spinecut.query.projection.Definition;
import java.io.IOException;
import java.util.List;

/** Listing, adding and dropping a document's projections. None of that changes an answer. */
public final class ProjectionRoutes {
  private static final String PATH = "/v1/documents/{name}/projections";

  private final Catalog catalog;
  private final CatalogView view;
  private final Tickets tickets;
  private final ProjectionAdvisor advisor;
  private final ProjectionGuesser guesser;
  private final ProjectionBudget budget;

  public ProjectionRoutes(
      Catalog catalog,
      CatalogView view,
      Tickets tickets,
      ProjectionAdvisor advisor,
      ProjectionGuesser guesser,
      ProjectionBudget budget) {
    this.guesser = guesser;
    this.advisor = advisor;
    this.budget = budget;
    this.tickets = tickets;
    this.catalog = catalog;
    this.view = view;
  }

  public void addTo(Routes routes) {
    routes.add(HandlerType.GET, PATH, Role.READ, this::list);
    routes.add(HandlerType.POST, PATH, Role.WRITE, this::add);
    routes.add(HandlerType.DELETE, PATH + "/{id}", Role.WRITE, this::drop);
  }

  private void list(Context context, Caller caller) {
    Requests.allowOnly(context);
    String document = document(context, caller);
    // A caller who waits for the builds then sees those that his queries have led to.
    advisor.advise();
    // Guesses that end after this are listed, or the caller is told to ask again.
    boolean isGuessing = guesser.isGuessing(document);
    List<ProjectionEntry> entries = catalog.projections(document);
    // A query here then finds what this reply calls ready.
    view.refresh();
    if (budget.enforce(document)) {
      entries = catalog.projections(document);
    }
    ObjectNode body = Json.object().put("document", document).put("guessing", isGuessing);
    ArrayNode list = body.putArray("projections");
    entries.stream()
        .filter(it -> ProjectionState.of(it) != ProjectionState.DROPPED)
        .forEach(it -> list.add(json(it)));
    Json.reply(context, 200, body);
  }

  private void add(Context context, Caller caller) throws IOException {
    Requests.allowOnly(context, Tickets.PARAMETER);
    JsonNode body = Requests.body(context, "rows", "key");
    var definition = new Definition(Requests.text(body, "rows"), Requests.text(body, "key"));
    Guard.audit(context, "query", definition.rowsText() + "\n" + definition.keyText());
    ProjectionEntry wanted =
        ProjectionAdvisor.entryOf(document(context, caller), definition).build();
    Json.reply(context, 200, json(tickets.carryOut(context, it -> it.addProjection(wanted))));
  }

  private void drop(Context context, Caller caller) throws IOException {
    Requests.allowNoBody(context);
    Requests.allowOnly(context, Tickets.PARAMETER);
    String id = Requests.name("a projection's ID", context.pathParam("id"));
    tickets.run(context, it -> it.dropProjection(document(context, caller), id));
    view.refresh();
    Json.reply(context, 200, Json.object().put("id", id).put("dropped", true));
  }

  private static String document(Context context, Caller caller) {
    return Requests.document(context.pathParam("name"), caller);
  }

  private static ObjectNode json(ProjectionEntry entry) {
    ObjectNode json =
        Json.object()
            .put("id", entry.getId())
            .put("rows", entry.getRows())
            .put("key", entry.getKey())
            .put("automatic", entry.getAutomatic())
            .put("uses", entry.getUses())
            .put("state", Json.word(ProjectionState.of(entry)));
    if (ProjectionState.of(entry) == ProjectionState.FAILED) {
      json.put("failure", entry.getFailure().toStringUtf8());
    }
    ArrayNode columns = json.putArray("columns");
    if (ProjectionChooser.hasOwnBuild(entry)) {
      Column.all(ProjectionChooser.describe(entry.getBuild()).columns())
          .filter(it -> it.column().kind() != Column.Kind.PARTIAL)
          .forEach(it -> columns.add(it.path()));
      VersionInfo info = VersionInfo.of(entry.getBuild());
      json.put("version", entry.getSourceVersion())
          .put("rowCount", info.origin().orElseThrow().getRows())
          .put("storedBytes", info.storedBytes())
          .put("buildMillis", entry.getBuildMillis());
    }
    return json;
  }
}
