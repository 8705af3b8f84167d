package io.spinecut.cluster.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.javalin.http.Context;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.ingest.Exports;
import io.spinecut.cluster.security.Caller;
import io.spinecut.tree.census.NameOutline;

/** Which names lie under which. Unlike a description, it reads a version's first chunks. */
record OutlineRoute(Exports exports) implements Routes.Handler {
  private static final long MOST_NODES = 2_000_000;
  private static final long MOST_BYTES = 64 << 20;

  @Override
  public void handle(Context context, Caller caller) {
    String document = Requests.document(context.pathParam("name"), caller);
    Version version =
        exports.resolve(document, Requests.version(context).orElse(Conventions.LATEST));
    Guard.audit(context, "version", version.getNumber());
    NameOutline outline = new NameOutline(MOST_NODES, MOST_BYTES);
    exports.walk(version, outline);
    ObjectNode body =
        Json.object()
            .put("document", document)
            .put("version", version.getNumber())
            .put("nodes", outline.nodes())
            .put("complete", !outline.isDone());
    ArrayNode entries = body.putArray("entries");
    for (NameOutline.Entry entry : outline.entries()) {
      ObjectNode row =
          entries
              .addObject()
              .put("level", entry.level())
              .put("name", entry.name())
              .put("count", entry.count())
              .put("sample", entry.sample());
      ArrayNode types = row.putArray("types");
      entry.types().forEach(type -> types.add(Json.word(type)));
      if (entry.repeats() >= 0) {
        row.put("repeatsLevel", entry.repeats());
      }
    }
    Json.reply(context, 200, body);
  }
}
