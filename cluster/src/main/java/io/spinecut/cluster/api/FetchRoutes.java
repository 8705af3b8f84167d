package io.spinecut.cluster.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.spinecut.cluster.ingest.Fetches;
import io.spinecut.cluster.ingest.UploadStatus;
import io.spinecut.cluster.ingest.Uploads;
import io.spinecut.cluster.remote.RemoteFiles;
import io.spinecut.cluster.security.Caller;
import io.spinecut.cluster.security.Role;
import io.spinecut.formats.Format;
import io.spinecut.formats.input.InputFormat;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Stores documents from sources that the workers fetch. */
public final class FetchRoutes {
  static final String PATH = "/v1/documents/{name}/fetch";

  private final Fetches fetches;
  private final UploadRoutes uploads;

  public FetchRoutes(Fetches fetches, UploadRoutes uploads) {
    this.fetches = fetches;
    this.uploads = uploads;
  }

  public void addTo(Routes routes) {
    routes.add(HandlerType.POST, PATH, Role.WRITE, this::fetch);
    routes.add(HandlerType.POST, PATH + "/begin", Role.WRITE, this::begin);
  }

  private void fetch(Context context, Caller caller) throws IOException {
    UploadRoutes.replySaved(context, fetches.fetch(order(context, caller)));
  }

  private void begin(Context context, Caller caller) throws IOException {
    UploadStatus status = fetches.begin(order(context, caller));
    Guard.audit(context, "upload", status.upload());
    Json.reply(context, 200, uploads.json(status));
  }

  private Fetches.Order order(Context context, Caller caller) throws IOException {
    JsonNode body =
        Requests.body(
            context,
            TableParameters.after(
                "sources",
                "format",
                "skipBadLines",
                "dropRootAttributes",
                "append",
                "under",
                "dtd"));
    if (!Objects.requireNonNullElse(context.queryString(), "").isEmpty()) {
      throw bad("this request's parameters go in its body");
    }
    Uploads.Request asked =
        uploads
            .request(context, caller, context.pathParam("name"), Format.XML, 0, under(body))
            .droppingRootAttributes(Requests.flag(body, "dropRootAttributes"));
    List<String> sources = sources(body);
    Optional<InputFormat> format =
        body.hasNonNull("format")
            ? Optional.of(InputFormat.parse(Requests.text(body, "format")))
            : Optional.empty();
    return new Fetches.Order(
        asked,
        caller.documents(),
        sources,
        format,
        Requests.flag(body, "skipBadLines"),
        TableParameters.inBody(body),
        dtd(body),
        () -> audit(context, sources));
  }

  /** Only once they are accepted, since a refused URL may have a password in it. */
  private static void audit(Context context, List<String> sources) {
    Guard.audit(
        context,
        "sources",
        sources.stream().map(RemoteFiles::name).collect(Collectors.joining(" ")));
  }

  private static List<String> sources(JsonNode body) {
    JsonNode list = body.path("sources");
    if (!list.isArray() || list.isEmpty() || !list.valueStream().allMatch(JsonNode::isTextual)) {
      throw bad("'sources' must be a list of one or more URLs");
    }
    return list.valueStream().map(JsonNode::textValue).toList();
  }

  private static Optional<String> under(JsonNode body) {
    if (!body.hasNonNull("under")) {
      return Requests.flag(body, "append") ? Optional.of("") : Optional.empty();
    }
    if (!Requests.flag(body, "append")) {
      throw bad("'under' needs 'append'");
    }
    Optional<String> query = Optional.of(Requests.text(body, "under"));
    query.ifPresent(QueryTargets::parse);
    return query;
  }

  private static byte @Nullable [] dtd(JsonNode body) {
    try {
      return body.hasNonNull("dtd") ? Base64.getDecoder().decode(Requests.text(body, "dtd")) : null;
    } catch (IllegalArgumentException e) {
      throw bad("'dtd' must be in base64");
    }
  }

  private static SpinecutException bad(String message) {
    return SpinecutException.invalid("BAD_REQUEST", message);
  }
}
