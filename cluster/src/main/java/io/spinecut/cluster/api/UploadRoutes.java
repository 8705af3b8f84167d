package io.spinecut.cluster.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.ingest.Ingested;
import io.spinecut.cluster.ingest.UploadStatus;
import io.spinecut.cluster.ingest.Uploads;
import io.spinecut.cluster.security.Caller;
import io.spinecut.cluster.security.Role;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.formats.Format;
import io.spinecut.formats.input.InputFormat;
import io.spinecut.formats.input.Inputs;
import io.spinecut.formats.input.Reading;
import io.spinecut.formats.input.SkippedLines;
import io.spinecut.formats.source.Limits;
import io.spinecut.tree.error.SpinecutException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stores documents: in one request, or in ranges that can be resumed and sent side by side. */
public final class UploadRoutes {
  private static final String DOCUMENT = "/v1/documents/{name}";

  /**
   * An append has paths of its own. An earlier release would pass over a parameter, and replace the
   * document.
   */
  private static final String APPEND = "/append";

  private static final Pattern DIGEST = Pattern.compile("[0-9a-fA-F]{64}");
  private static final Pattern FROM_START = Pattern.compile("bytes 0-([0-9]{1,18})/(.+)");
  private static final long MAX_OFFSET = 1L << 56;
  private static final long MAX_CHECKSUM = 0xffff_ffffL;

  /** Many clients see no reply until they have sent their whole body, so this much is read out. */
  private static final long DRAIN_BYTES = 64 << 20;

  private final Uploads uploads;
  private final Tickets tickets;
  private final Runnable giveWay;

  /** {@code giveWay} may hold back each read of a source. */
  public UploadRoutes(Uploads uploads, Tickets tickets, Runnable giveWay) {
    this.tickets = tickets;
    this.giveWay = giveWay;
    this.uploads = uploads;
  }

  public void addTo(Routes routes) {
    routes.add(
        HandlerType.PUT,
        DOCUMENT,
        Role.WRITE,
        draining((context, caller) -> put(context, caller, whole(context))));
    routes.add(
        HandlerType.POST,
        DOCUMENT + APPEND,
        Role.WRITE,
        draining((context, caller) -> put(context, caller, under(context))));
    routes.add(
        HandlerType.POST,
        "/v1/uploads",
        Role.WRITE,
        (context, caller) -> begin(context, caller, whole(context)));
    routes.add(
        HandlerType.POST,
        "/v1/uploads" + APPEND,
        Role.WRITE,
        (context, caller) -> begin(context, caller, under(context)));
    routes.add(HandlerType.GET, DOCUMENT + "/columns", Role.WRITE, this::columns);
    routes.add(HandlerType.GET, "/v1/uploads/{id}", Role.WRITE, bound(this::status));
    routes.add(HandlerType.PUT, "/v1/uploads/{id}", Role.WRITE, draining(bound(this::send)));
    routes.add(HandlerType.DELETE, "/v1/uploads/{id}", Role.WRITE, bound(this::abort));
    routes.add(HandlerType.POST, "/v1/uploads/{id}/commit", Role.WRITE, bound(this::commit));
  }

  /** Whether the route is one of these, all of which read {@link Conditions#latestVersion}. */
  static boolean serves(Routes.Route route) {
    return route.path().startsWith("/v1/uploads")
        || route.path().startsWith(FetchRoutes.PATH)
        || route.path().equals(DOCUMENT + APPEND)
        || (route.path().equals(DOCUMENT) && route.method().equals(HandlerType.PUT));
  }

  /** An upload gets its condition when it is begun. A later request may repeat that. */
  private Routes.Handler bound(Routes.Handler handler) {
    return (context, caller) -> {
      OptionalLong asked = Conditions.latestVersion(context);
      if (asked.isPresent() && !asked.equals(uploads.condition(caller.user(), id(context)))) {
        throw SpinecutException.invalid(
            "BAD_REQUEST",
            "the upload was not begun with this condition; give it to POST /v1/uploads");
      }
      handler.handle(context, caller);
    };
  }

  private static Optional<String> whole(Context context) {
    if (Stream.of("append", "under").anyMatch(it -> Requests.parameter(context, it).isPresent())) {
      throw SpinecutException.invalid(
          "BAD_REQUEST", "to append, POST to this path with '/append' at its end");
    }
    Requests.allowOnly(context, sourceParameters());
    return Optional.empty();
  }

  private static Optional<String> under(Context context) {
    Requests.allowOnly(context, sourceParameters("under"));
    return Optional.of(target(context));
  }

  /** Any other is refused, since a misspelt option would store other rows than were meant. */
  private static String[] sourceParameters(String... more) {
    Stream<String> common =
        Stream.of(
            "document",
            "format",
            "size",
            "skipBadLines",
            "dropRootAttributes",
            "dtdBytes",
            "dtdCrc32c",
            "dtdSha256",
            "fingerprint");
    return TableParameters.after(Stream.concat(Stream.of(more), common).toArray(String[]::new));
  }

  private static String target(Context context) {
    Optional<String> query = Requests.parameter(context, "under");
    query.ifPresent(text -> Guard.audit(context, "query", text));
    query.ifPresent(QueryTargets::parse);
    return query.orElse("");
  }

  private void put(Context context, Caller caller, Optional<String> under) throws IOException {
    String range = context.header("Content-Range");
    if (range != null && !isWhole(range)) {
      throw SpinecutException.invalid(
          "BAD_REQUEST", "Content-Range names a part: send the whole file, or use /v1/uploads");
    }
    Reading reading = reading(context);
    long length = Math.max(0, context.req().getContentLengthLong());
    Uploads.Request request =
        request(context, caller, context.pathParam("name"), reading.stored(), length, under)
            .droppingRootAttributes(reading.dropRootAttributes());
    InputStream body = source(context);
    replySaved(context, withDtd(context, body, dtd -> put(context, request, dtd, reading, body)));
  }

  private Ingested put(
      Context context,
      Uploads.Request request,
      byte @Nullable [] dtd,
      Reading reading,
      InputStream body)
      throws IOException {
    String type = Objects.requireNonNullElse(context.header("Content-Type"), "");
    if (FormParts.isForm(type)) {
      return uploads.put(request, dtd, reading, new FormParts(type, body));
    }
    return reading.converts()
        ? uploads.put(request, dtd, reading, Inputs.of(new Inputs.Input("", body)))
        : new Ingested(uploads.put(request, dtd, body), Map.of());
  }

  private static Reading reading(Context context) {
    return new Reading(
        InputFormat.parse(Requests.parameter(context, "format").orElse("xml")),
        Requests.flag(context, "skipBadLines"),
        TableParameters.inUrl(context),
        Requests.flag(context, "dropRootAttributes"));
  }

  private void columns(Context context, Caller caller) {
    Requests.allowOnly(context, "format", "under", "key");
    String document = Requests.documentToStore(context.pathParam("name"), caller);
    Guard.audit(context, "document", document);
    InputFormat format = InputFormat.parse(Requests.parameter(context, "format").orElse("csv"));
    String user = caller.user();
    var types =
        Requests.parameter(context, "key")
            .flatMap(key -> uploads.typesOfRepeat(user, document, Requests.name("an ID", key)))
            .orElseGet(() -> uploads.storedTypes(user, document, target(context), format));
    Json.reply(context, 200, Json.object().putPOJO("columns", SkippedJson.names(types)));
  }

  private static boolean isWhole(String contentRange) {
    Matcher range = FROM_START.matcher(contentRange);
    return range.matches()
        && range.group(2).equals(Long.toString(Long.parseLong(range.group(1)) + 1));
  }

  private void begin(Context context, Caller caller, Optional<String> under) {
    Reading reading = reading(context);
    if (reading.converts()) {
      throw SpinecutException.invalid(
          "BAD_REQUEST",
          "ranges are not converted: send csv, parquet or 'skipBadLines' in one PUT");
    }
    String document = Requests.parameter(context, "document").orElse("");
    int dtdChecksum = (int) Requests.number(context, "dtdCrc32c", MAX_CHECKSUM).orElse(0);
    int fingerprint = (int) Requests.number(context, "fingerprint", MAX_CHECKSUM).orElse(0);
    UploadStatus status =
        uploads.begin(
            request(context, caller, document, reading.stored(), 0, under)
                .droppingRootAttributes(reading.dropRootAttributes()),
            dtdChecksum,
            digest(context, "dtdSha256", "dtdCrc32c"),
            fingerprint);
    Guard.audit(context, "document", document);
    Guard.audit(context, "upload", status.upload());
    Json.reply(context, 200, json(status));
  }

  private void status(Context context, Caller caller) {
    Json.reply(context, 200, json(uploads.status(caller.user(), id(context))));
  }

  private void send(Context context, Caller caller) throws IOException {
    // Uploaders repeat the format that they began with.
    Requests.allowOnly(context, "offset", "stop", "dtdBytes", "format");
    long offset = Requests.number(context, "offset", MAX_OFFSET).orElse(0);
    String range = context.header("Content-Range");
    if (offset == 0 && range != null && !FROM_START.matcher(range).matches()) {
      throw SpinecutException.invalid(
          "BAD_REQUEST", "Content-Range is not read: give the range's start as 'offset'");
    }
    OptionalLong stop = Requests.number(context, "stop", MAX_OFFSET);
    if (stop.isPresent() && stop.getAsLong() <= offset) {
      throw SpinecutException.invalid("BAD_REQUEST", "'stop' must be greater than 'offset'");
    }
    InputStream body = source(context);
    UploadStatus status =
        withDtd(
            context,
            body,
            dtd -> uploads.send(caller.user(), id(context), offset, stop, dtd, body));
    Json.reply(context, 200, json(status));
  }

  private InputStream source(Context context) throws IOException {
    return new FilterInputStream(context.req().getInputStream()) {
      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        giveWay.run();
        return in.read(into, offset, length);
      }
    };
  }

  private void commit(Context context, Caller caller) throws IOException {
    Requests.allowOnly(context, "sourceCrc32c", "sourceDigest", "format");
    OptionalLong checksum = Requests.number(context, "sourceCrc32c", MAX_CHECKSUM);
    String digest = digest(context, "sourceDigest", "sourceCrc32c");
    SkippedLines skipped =
        hasJsonBody(context)
            ? SkippedJson.read(Requests.body(context, SkippedJson.MEMBER).path(SkippedJson.MEMBER))
            : SkippedLines.NONE;
    tickets.requireAwaited(context);
    Version version =
        uploads.commit(
            caller.user(), id(context), checksum, digest, skipped, Guard.tokenId(context));
    replySaved(context, new Ingested(version, skipped.types()));
  }

  private static boolean hasJsonBody(Context context) {
    return String.valueOf(context.header("Content-Type")).startsWith("application/json")
        && (context.req().getContentLengthLong() > 0
            || context.header("Transfer-Encoding") != null);
  }

  /** A digest comes beside its checksum, which is all that older data can be compared with. */
  private static String digest(Context context, String name, String checksum) {
    Optional<String> digest = Requests.parameter(context, name);
    if (digest.isPresent()
        && (!DIGEST.matcher(digest.get()).matches()
            || Requests.parameter(context, checksum).isEmpty())) {
      throw SpinecutException.invalid(
          "BAD_REQUEST",
          "'%s' takes 64 hexadecimal digits, and needs '%s' too".formatted(name, checksum));
    }
    return digest.orElse("").toLowerCase(Locale.ROOT);
  }

  private void abort(Context context, Caller caller) {
    tickets.run(context, it -> uploads.abort(caller.user(), id(context), it));
    Json.reply(context, 200, Json.object().put("upload", id(context)).put("state", "aborted"));
  }

  private static String id(Context context) {
    return Requests.name("an upload's ID", context.pathParam("id"));
  }

  Uploads.Request request(
      Context context,
      Caller caller,
      String name,
      Format format,
      long length,
      Optional<String> under) {
    String key = context.header("Idempotency-Key");
    return new Uploads.Request(
        caller.user(),
        Requests.documentToStore(name, caller),
        key == null ? "" : Requests.name("an Idempotency-Key", key),
        Conditions.latestVersion(context),
        format,
        Requests.number(context, "size", MAX_OFFSET).orElse(Math.min(length, MAX_OFFSET)),
        under,
        tickets.delivery(context));
  }

  private interface DtdUser<T> {
    T use(byte @Nullable [] dtd) throws IOException;
  }

  /** An external DTD comes first in the body. */
  private <T> T withDtd(Context context, InputStream body, DtdUser<T> user) throws IOException {
    OptionalLong length = Requests.number(context, "dtdBytes", Limits.MARKUP_BYTES);
    if (length.isEmpty()) {
      return user.use(null);
    }
    Runnable release = uploads.admitDtd(length.getAsLong());
    try {
      byte[] dtd = new byte[(int) length.getAsLong()];
      if (body.readNBytes(dtd, 0, dtd.length) < dtd.length) {
        throw SpinecutException.invalid("BAD_REQUEST", "the body is shorter than 'dtdBytes'");
      }
      return user.use(dtd);
    } finally {
      release.run();
    }
  }

  private static Routes.Handler draining(Routes.Handler handler) {
    return (context, caller) -> {
      try {
        handler.handle(context, caller);
      } catch (SpinecutException e) {
        // A client that streams learns of other refusals from the status, but this one isn't there.
        boolean isStreamed = context.req().getContentLengthLong() < 0;
        drain(
            context,
            isStreamed && e.code().equals("SOURCE_CHANGED") ? Long.MAX_VALUE : DRAIN_BYTES);
        throw e;
      }
      drain(context, DRAIN_BYTES);
    };
  }

  private static void drain(Context context, long bytes) {
    try {
      context.req().getInputStream().skipNBytes(bytes);
    } catch (IOException endOfBody) {
      // The reply is ready, whether or not anyone is left to read it.
    }
  }

  static void replySaved(Context context, Ingested saved) {
    Version version = saved.version();
    Guard.audit(context, "document", version.getDocument());
    Guard.audit(context, "version", version.getNumber());
    ObjectNode json = Json.of(version);
    if (!saved.columns().isEmpty()) {
      json.putPOJO("columns", SkippedJson.names(saved.columns()));
    }
    Json.reply(context, 201, json);
  }

  private static void putDigest(ObjectNode json, String digest) {
    if (!digest.isEmpty()) {
      json.put("sourceDigest", digest);
    }
  }

  ObjectNode json(UploadStatus status) {
    ObjectNode json =
        Json.object().put("upload", status.upload()).put("attempts", status.attempts());
    if (status.version().isPresent()) {
      VersionInfo info = VersionInfo.of(status.version().get());
      json.put("state", "committed").put("sourceBytes", info.uploadedBytes());
      info.sourceChecksum().ifPresent(crc -> json.put("sourceCrc32c", Integer.toUnsignedLong(crc)));
      putDigest(json, info.sourceDigest());
      return json.set("version", Json.of(status.version().get()));
    }
    json.put("state", status.complete() ? "complete" : "open")
        .put("splittable", status.splittable())
        .put("activity", status.activity());
    status
        .fetching()
        .ifPresent(it ->
            json.put("fetchedBytes", it.getFetchedBytes()).put("totalBytes", it.getTotalBytes()));
    json.putObject("coordinator")
        .put("transfers", uploads.transfers())
        .put("cores", Runtime.getRuntime().availableProcessors());
    if (status.whole().isPresent()) {
      UploadStatus.Check whole = status.whole().get();
      json.put("sourceBytes", whole.end())
          .put("sourceCrc32c", Integer.toUnsignedLong(whole.checksum()));
      putDigest(json, status.digest());
    }
    ArrayNode saved = json.putArray("saved");
    for (UploadStatus.Range range : status.saved()) {
      ObjectNode item = saved.addObject().put("start", range.start()).put("end", range.end());
      if (range.ending() != UploadStatus.Ending.CUT) {
        item.put("ending", Json.word(range.ending()));
      }
    }
    ArrayNode checks = json.putArray("checks");
    for (UploadStatus.Check check : status.checks()) {
      checks
          .addObject()
          .put("start", check.start())
          .put("end", check.end())
          .put("crc32c", Integer.toUnsignedLong(check.checksum()));
    }
    return json;
  }
}
