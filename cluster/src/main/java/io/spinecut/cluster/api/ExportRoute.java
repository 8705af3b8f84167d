package io.spinecut.cluster.api;

import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.ingest.Exports;
import io.spinecut.cluster.security.Role;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.formats.Format;
import java.io.IOException;
import java.io.OutputStream;

/** Streams a version's text. */
public final class ExportRoute {
  /** A reply names its version's files in this header, and a retry sends it back. */
  static final String RESUME = "Spinecut-Resume";

  private final Exports exports;

  public ExportRoute(Exports exports) {
    this.exports = exports;
  }

  public void addTo(Routes routes) {
    routes.add(
        HandlerType.GET,
        "/v1/documents/{name}/content",
        Role.READ,
        (context, _) -> export(context));
  }

  private void export(Context context) throws IOException {
    String document = Requests.document(context.pathParam("name"));
    long number = Requests.version(context).orElse(Conventions.LATEST);
    Version version = exports.resolve(document, number, context.header(RESUME));
    Format format =
        Format.parse(
            Requests.parameter(context, "format").orElse(VersionInfo.of(version).format()));
    exports.export(version, format, download(context, version, format));
  }

  /** Starts a reply with text of a version. */
  static OutputStream download(Context context, Version version, Format format) throws IOException {
    context
        .header("Content-Disposition", "attachment")
        .header("Spinecut-Version", Long.toString(version.getNumber()))
        .header(RESUME, version.getUploadId());
    return ApiServer.stream(context, "application/" + format);
  }
}
