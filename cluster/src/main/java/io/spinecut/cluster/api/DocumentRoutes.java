package io.spinecut.cluster.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.security.Caller;
import io.spinecut.cluster.security.Role;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.tree.Description;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Listing, describing and removing documents. */
public final class DocumentRoutes {
  private static final String DOCUMENT = "/v1/documents/{name}";
  private static final String RETENTION = DOCUMENT + "/retention";
  private static final Duration HOLD_WHILE_READING = Duration.ofSeconds(30);

  private final Catalog catalog;
  private final Manifests manifests;
  private final Tickets tickets;

  public DocumentRoutes(Catalog catalog, Manifests manifests, Tickets tickets) {
    this.catalog = catalog;
    this.manifests = manifests;
    this.tickets = tickets;
  }

  public void addTo(Routes routes) {
    routes.add(HandlerType.GET, "/v1/documents", Role.READ, this::list);
    routes.add(HandlerType.GET, DOCUMENT, Role.READ, this::describe);
    routes.add(HandlerType.DELETE, DOCUMENT, Role.WRITE, this::remove);
    routes.add(HandlerType.PUT, RETENTION, Role.WRITE, this::retain);
  }

  static boolean takesIfMatch(Routes.Route route) {
    return route.path().equals(RETENTION)
        || route.path().equals(PurgeRoutes.PURGE)
        || (route.path().equals(DOCUMENT) && route.method().equals(HandlerType.DELETE));
  }

  private void list(Context context, Caller caller) {
    // Only one document's tree is on the heap at a time.
    Iterator<ObjectNode> documents =
        catalog.documents().stream()
            .filter(each -> caller.sees(each.getLatest().getDocument()))
            .map(each ->
                summary(each.getLatest())
                    .put("keepVersions", each.getKeepVersions())
                    .put("retentionSuspended", each.getRetentionSuspended()))
            .iterator();
    Json.reply(context, 200, Json.object().putPOJO("documents", documents));
  }

  private void describe(Context context, Caller caller) {
    long number = Requests.version(context).orElse(Conventions.LATEST);
    Version version = catalog.resolve(name(context, caller), number, HOLD_WHILE_READING);
    ObjectNode body = summary(version);
    ArrayNode versions = body.putArray("versions");
    catalog.versions(name(context, caller)).forEach(each -> versions.add(each.getNumber()));
    Description description = manifests.load(version).description();
    ArrayNode names = body.putArray("names");
    for (Description.Name name : description.names()) {
      ObjectNode row =
          names
              .addObject()
              .put("name", name.name())
              .put("kind", Json.word(name.kind()))
              .put("count", name.count())
              .put("complete", name.complete())
              .put("values", name.values())
              .put("numbers", name.numbers())
              .put("minimum", plain(name.minimum()))
              .put("maximum", plain(name.maximum()));
      ArrayNode types = row.putArray("types");
      name.types().stream().sorted().forEach(type -> types.add(Json.word(type)));
    }
    body.put("unlistedNodes", description.unlisted());
    ArrayNode depths = body.putArray("depths");
    for (Description.DepthBand band : description.depths()) {
      depths
          .addObject()
          .put("from", band.from())
          .put("to", band.to())
          .put("elements", band.elements());
    }
    Json.reply(context, 200, body);
  }

  private void remove(Context context, Caller caller) throws IOException {
    Requests.allowNoBody(context);
    Requests.allowOnly(context, "version", "force", Tickets.PARAMETER);
    OptionalLong version = Requests.version(context);
    String name = name(context, caller);
    List<Long> removed =
        tickets.carryOutOn(
            context,
            name,
            "spinecut rm "
                + name
                + (version.isPresent() ? " --version " + version.getAsLong() : ""),
            it -> {
              if (version.isEmpty()) {
                return it.removeDocument(name).stream().map(Version::getNumber).toList();
              }
              it.removeVersion(name, version.getAsLong(), Requests.flag(context, "force"));
              return List.of(version.getAsLong());
            });
    ObjectNode body = Json.object().put("document", name).put("removed", true);
    ArrayNode versions = body.putArray("versions");
    removed.forEach(versions::add);
    Guard.audit(context, "versions", versions);
    Json.reply(context, 200, body);
  }

  private void retain(Context context, Caller caller) throws IOException {
    long keep =
        Requests.number(Requests.body(context, "keepVersions"), "keepVersions", 0, 1_000_000)
            .orElseThrow(
                () -> SpinecutException.invalid("BAD_REQUEST", "'keepVersions' is missing"));
    String name = name(context, caller);
    tickets.carryOutOn(
        context,
        name,
        "spinecut keep " + name + " " + keep,
        it -> {
          it.setRetention(name, (int) keep);
          return keep;
        });
    Guard.audit(context, "keepVersions", keep);
    Json.reply(context, 200, Json.object().put("document", name).put("keepVersions", keep));
  }

  private static ObjectNode summary(Version version) {
    return Json.of(version)
        .put("created", Instant.ofEpochMilli(version.getCommittedAt()).toString());
  }

  private static String name(Context context, Caller caller) {
    return Requests.document(context.pathParam("name"), caller);
  }

  private static @Nullable String plain(@Nullable BigDecimal number) {
    return number == null ? null : number.stripTrailingZeros().toPlainString();
  }
}
