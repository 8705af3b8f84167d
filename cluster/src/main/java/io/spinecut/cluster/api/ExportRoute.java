package io.spinecut.cluster.api;

import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.ingest.Exports;
import io.spinecut.cluster.security.Caller;
import io.spinecut.cluster.security.Role;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.formats.Format;
import java.io.IOException;

/** Streams a version's text. */
public final class ExportRoute {
  private final Exports exports;

  public ExportRoute(Exports exports) {
    this.exports = exports;
  }

  public void addTo(Routes routes) {
    routes.add(HandlerType.GET, "/v1/documents/{name}/content", Role.READ, this::export);
    routes.add(
        HandlerType.GET, "/v1/documents/{name}/outline", Role.READ, new OutlineRoute(exports));
  }

  private void export(Context context, Caller caller) throws IOException {
    String document = Requests.document(context.pathParam("name"), caller);
    long number = Requests.version(context).orElse(Conventions.LATEST);
    Download download =
        Download.find(exports, new Download.Request(caller.user(), document, number, ""), context);
    Version version = download.version();
    Format format =
        Format.parse(
            Requests.parameter(context, "format").orElse(VersionInfo.of(version).format()));
    exports.export(version, format, download.start(context, format));
  }
}
