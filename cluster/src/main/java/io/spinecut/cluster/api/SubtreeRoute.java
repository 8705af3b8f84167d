package io.spinecut.cluster.api;

import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.spinecut.cluster.catalog.Reads;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.ingest.Exports;
import io.spinecut.cluster.queries.QueryService;
import io.spinecut.cluster.results.StoredResults;
import io.spinecut.cluster.security.Caller;
import io.spinecut.cluster.security.Role;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.formats.Format;
import io.spinecut.query.Subtrees;
import java.io.IOException;
import java.util.List;

/** Streams the subtrees that a query selects. */
public final class SubtreeRoute {
  private final Exports exports;
  private final QueryService queries;
  private final StoredResults results;

  public SubtreeRoute(Exports exports, QueryService queries, StoredResults results) {
    this.results = results;
    this.exports = exports;
    this.queries = queries;
  }

  public void addTo(Routes routes) {
    routes.add(HandlerType.POST, "/v1/export", Role.READ, this::export);
  }

  private void export(Context context, Caller caller) throws IOException {
    var body = Requests.body(context, "document", "query", "version", Requests.PARAMETERS);
    String document = QueryRoutes.document(body, caller);
    String text = QueryRoutes.text(body);
    Guard.audit(context, "document", document);
    Guard.audit(context, "query", text);
    long number = Requests.versionOrLatest(context, body);
    String content = body.get(Requests.PARAMETERS) + "\n" + text;
    Download download =
        Download.find(
            exports, new Download.Request(caller.user(), document, number, content), context);
    Version version = download.version();
    boolean xml = Format.parse(VersionInfo.of(version).format()) == Format.XML;
    try (StoredResults.Temporary positions =
        results.temporary(caller.user(), Reads.of(List.of(version)))) {
      Subtrees roots =
          Subtrees.select(
              text,
              Requests.queryParameters(body),
              positions.shelf(),
              (query, page) ->
                  queries.answerUnrecorded(
                      caller.user(), version, query, page, () -> Guard.isAbandoned(context)));
      exports.export(version, roots, download.start(context, xml ? Format.XML : Format.JSONL));
    }
  }
}
