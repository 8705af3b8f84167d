package io.spinecut.client;

import static io.spinecut.client.SavedRanges.END;

import io.spinecut.client.SavedRanges.Range;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Sends one upload: asks what is saved, sends the rest in ranges, and commits. After any failure it
 * asks again, so nothing that is saved is sent twice.
 *
 * <p>With several uploaders, each sends its own part and then waits for the version. The last to
 * finish fills the small gaps between the parts, and commits. If nobody makes progress for a while,
 * a waiting uploader takes over what is missing.
 */
final class Uploader {
  /**
   * The start goes first and alone: every range needs its prolog, and its refusals come at once.
   */
  private static final Range HEAD = new Range(0, 1 << 20);

  private static final Range ALL = new Range(0, END);

  /** Beyond this a slice may be longer than a pipe can go back, so its upload stays where it is. */
  private static final long STEERED_BYTES = 128L << 30;

  /** How far past its stop a range is sent, to reach a cut. The last exceeds any usual token. */
  private static final long[] OVERRUNS = {2 << 20, 10 << 20, 50 << 20};

  /** If nothing of a longer range is saved, it lies inside one value, and no overrun will help. */
  private static final long LONGEST_SLICE_BYTES = 128 << 20;

  /** Enough to tell a compressed source, and too little to be saved. */
  private static final long PROBE_BYTES = 32;

  /** An append at the root of up to this size, sent whole, is committed together with others. */
  private static final long SMALL_APPEND_BYTES = 1 << 20;

  private static final long SMALL_GAP_BYTES = 8 << 20;
  private static final Duration STALL = Duration.ofSeconds(20);

  /** A whole body can take longer than the patience, and saves nothing to show progress by. */
  private static final int LEAST_RESENDS = 4;

  private final Transport transport;
  private final Duration patience;
  private final Upload upload;
  private final Parts parts;
  private final SourceRanges source;
  private final LongConsumer sentBytes;
  private final long[] sentByConnection;
  private final Stopwatch waitingForSource = new Stopwatch();

  private Uploader(Transport transport, Duration patience, Upload upload, LongConsumer sentBytes)
      throws IOException {
    this.transport = transport;
    this.patience = patience;
    this.upload = upload;
    this.sentBytes = sentBytes;
    Source given = upload.source();
    boolean hasRanges = given.repeatable() && given.size().isPresent() && !upload.isConverted();
    this.parts = hasRanges ? upload.parts() : Parts.WHOLE;
    this.sentByConnection = new long[parts.connections()];
    if (!hasRanges && upload.parts().uploaders() > 1) {
      throw new ApiException(
          0,
          "NOT_SPLITTABLE",
          "only one uncompressed file that needs no conversion has parts",
          false,
          null);
    }
    this.source =
        new SourceRanges(
            given.repeatable() ? given : new RewindableSource(given, waitingForSource));
  }

  static DocumentVersion send(
      Transport transport, Duration patience, Upload upload, LongConsumer sentBytes) {
    try (OpenFile file = upload.source() instanceof FileSource named ? named.hold() : null) {
      Upload held = file == null ? upload : upload.withSource(file);
      return new Uploader(transport, patience, held, sentBytes).send();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private DocumentVersion send() {
    try {
      if (mayDifferFromOthers()) {
        source.readAhead();
      }
      return sendAndCommit();
    } finally {
      source.stopReadingAhead();
    }
  }

  /** Whether other uploaders send ranges that the fingerprint doesn't vouch for. */
  private boolean mayDifferFromOthers() {
    return parts.uploaders() > 1 && upload.source().recipe().isEmpty();
  }

  /** Releases before 0.6.0 would pass over them. This route came with the options. */
  private void requireTableOptions() {
    try {
      transport.call(
          new Request("GET", "documents", upload.document(), "columns").parameter("format", "xml"));
    } catch (ApiException e) {
      if (!e.code().equals("NO_SUCH_ROUTE")) {
        throw e;
      }
      String message = "the options for tables need a cluster of release 0.6.0 or later";
      throw new ApiException(e.status(), "OLDER_NODES", message, false, e);
    }
  }

  private DocumentVersion sendAndCommit() {
    if (!upload.csv().isEmpty()) {
      requireTableOptions();
    }
    Request begin =
        upload.under() == null
            ? new Request("POST", "uploads")
            : new Request("POST", "uploads", "append");
    begin.parameter("document", upload.document());
    if (upload.dtd() != null) {
      CRC32C checksum = new CRC32C();
      checksum.update(upload.dtd());
      begin.parameter("dtdCrc32c", checksum.getValue());
      begin.parameter(
          "dtdSha256", HexFormat.of().formatHex(TreeHash.sha256().digest(upload.dtd())));
    }
    if (parts.uploaders() > 1) {
      begin.parameter("fingerprint", source.fingerprint());
    }
    SavedRanges begun =
        new SavedRanges(transport.call(describe(begin, upload.storedFormat()).bytes(new byte[0])));
    try {
      return sendAndCommit(begun);
    } catch (RuntimeException e) {
      if (upload.source().isHopeless(e)) {
        giveUp(begun);
      }
      throw e;
    }
  }

  /** Frees the drafts, unless another beginning may have saved some, or want them. */
  private void giveUp(SavedRanges begun) {
    try {
      if (parts.uploaders() == 1 && status(begun).json().count("attempts") == 1) {
        transport.call(new Request("DELETE", "uploads", begun.upload()).once());
      }
    } catch (ApiException e) {
      // They go when the lease ends.
    }
  }

  private DocumentVersion sendAndCommit(SavedRanges begun) {
    if (upload.isConverted() || isSmallAppend(begun)) {
      return sendWhole(begun);
    }
    if (begun.committed() && !begun.json().has("sourceCrc32c")) {
      // The first release made the version, so only the cluster can compare.
      return sendWhole(begun);
    }
    SavedRanges saved;
    try {
      if (begun.committed() || !begun.json().list("checks").isEmpty()) {
        requireUncompressed(begun);
        verify(begun);
      }
      saved = advance(begun, HEAD, _ -> {});
    } catch (ApiException e) {
      if (e.code().equals("COMPRESSED_SOURCE") && parts.uploaders() == 1) {
        return sendWhole(begun);
      }
      throw e;
    }
    saved = sendPart(saved);
    SavedRanges committed = finish(saved);
    verifyWhole(committed, !saved.committed());
    return new DocumentVersion(committed.json().object("version"));
  }

  private boolean isSmallAppend(SavedRanges begun) {
    return "".equals(upload.under())
        && upload.source().size().orElse(END) <= SMALL_APPEND_BYTES
        && parts.uploaders() == 1
        && !begun.committed()
        && begun.json().list("checks").isEmpty();
  }

  /** Checksums are of unpacked bytes, and only the cluster knows what it would unpack. */
  private void requireUncompressed(SavedRanges saved) {
    Request probe = new Request("PUT", "uploads", saved.upload()).parameter("stop", PROBE_BYTES);
    transport.call(probe.stream(() -> source.open(0, PROBE_BYTES, _ -> {})));
  }

  /**
   * Refuses a version that was made from other bytes, or would be. One connection has the checksum
   * at hand. Several have to read all of the source, which they spare if nobody can have sent
   * another.
   */
  private void verifyWhole(SavedRanges saved, boolean sentOwnPart) {
    JsonObject json = saved.json();
    if (!json.has("sourceBytes")) {
      return; // The source has an error, or the coordinator is of the first release.
    }
    boolean undisturbed = sentOwnPart && json.number("attempts") <= parts.uploaders();
    boolean same =
        (undisturbed && !parts.equals(Parts.WHOLE) && !mayDifferFromOthers())
            || isSaved(source, json);
    if (!same) {
      throw saved.committed()
          ? made(saved, "from other bytes")
          : sourceChanged(saved, "other bytes were saved under this ID");
    }
  }

  /** A file that has lost its name shows a write only in its bytes, so they are read once more. */
  private void verifyUnwatched(JsonObject saved) {
    if (upload.source() instanceof OpenFile file
        && file.wasReadUnwatched()
        && saved.has("sourceCrc32c")
        && !isSaved(new SourceRanges(file), saved)) {
      throw file.changed();
    }
  }

  private static boolean isSaved(SourceRanges bytes, JsonObject saved) {
    OptionalLong checksum =
        saved.has("sourceCrc32c")
            ? OptionalLong.of(saved.number("sourceCrc32c"))
            : OptionalLong.empty();
    return bytes.isWhole(saved.number("sourceBytes"), checksum, saved.optionalText("sourceDigest"));
  }

  /** The commit of a complete append may be on its way, and would add to what another ID stores. */
  private ApiException sourceChanged(SavedRanges saved, String cause) {
    if (upload.under() != null && !saved.open() && settle(saved) instanceof SavedRanges committed) {
      return made(committed, "from other bytes");
    }
    return new ApiException(409, "SOURCE_CHANGED", cause + "; use another ID", false, null);
  }

  /** To send all of an append again would store some of it twice. */
  private static ApiException made(SavedRanges saved, String how) {
    String message =
        "this ID made version %s %s. That is stored, so see what the document lacks before you send more"
            .formatted(saved.json().object("version").number("version"), how);
    return new ApiException(409, "SOURCE_CHANGED", message, false, null);
  }

  private Request describe(Request request, String format) {
    return request
        .parameter("format", format)
        .parameter("under", "".equals(upload.under()) ? null : upload.under())
        .parameter("dropRootAttributes", upload.dropRootAttributes() ? true : null)
        .parameter("size", upload.source().size().orElse(0))
        .header("Idempotency-Key", upload.id())
        .header("If-Match", upload.ifVersion());
  }

  /**
   * Offsets in a compressed or converted source mean nothing to the cluster, so a retry sends all
   * of it.
   */
  private DocumentVersion sendWhole(SavedRanges begun) {
    Request request =
        describe(
            upload.under() == null
                ? new Request("PUT", "documents", upload.document())
                : new Request("POST", "documents", upload.document(), "append"),
            upload.format());
    withBody(
        request.parameter("skipBadLines", upload.skipBadLines() ? true : null), 0, END, sentBytes);
    upload.csv().addTo(request);
    request.header(Request.UPLOAD, begun.upload());
    if (upload.source() instanceof FormSource form) {
      request.header("Content-Type", form.contentType());
    }
    Retries retries = retries();
    int failures = 0;
    for (SavedRanges saved = begun; ; saved = status(saved)) {
      // A source that already has its version is only compared with that.
      request.worksUnseen = saved.committed();
      try {
        return new DocumentVersion(work(saved, request, 0));
      } catch (ApiException | UncheckedIOException e) {
        if (source.hasFailed()
            && (saved.committed() || source.wasReadToItsEnd())
            && !(e instanceof ApiException api && api.retryable())) {
          return settleUnread(begun, e);
        }
        if (!(e instanceof ApiException failure)) {
          throw e;
        }
        retries.allow(failure, Math.min(++failures, LEAST_RESENDS));
      }
    }
  }

  /**
   * The source can't be read again, but an earlier request had all of it and may have committed.
   */
  private DocumentVersion settleUnread(SavedRanges begun, RuntimeException failure) {
    if (!(settle(begun) instanceof SavedRanges saved)) {
      throw failure;
    }
    if (begun.committed() || !Ids.isUnique(upload.id())) {
      throw made(saved, "from a source that can't be read again to compare");
    }
    return new DocumentVersion(saved.json().object("version"));
  }

  /** Aborts the upload, unless it has committed, and then gives its status. */
  private @Nullable SavedRanges settle(SavedRanges known) {
    SavedRanges saved = known;
    while (!saved.committed()) {
      if (callOff(saved)) {
        return null;
      }
      saved = status(saved);
    }
    return saved;
  }

  private boolean callOff(SavedRanges saved) {
    try {
      new TicketedCall(transport, new Request("DELETE", "uploads", saved.upload()), patience).run();
      return true;
    } catch (ApiException e) {
      if (!e.code().equals("UPLOAD_IN_USE")) {
        throw e;
      }
      return false;
    }
  }

  /** Waits for as long as the upload shows activity. {@code bytes} are beside those it sends. */
  private JsonObject work(SavedRanges saved, Request request, long bytes) {
    request.activity = new Activity(saved.activity(), () -> status(saved).activity());
    return transport.callOn(bytes, request.once());
  }

  private Request withBody(Request request, long start, long end, LongConsumer position) {
    byte @Nullable [] dtd = start == 0 ? upload.dtd() : null;
    return request.parameter("dtdBytes", dtd == null ? null : dtd.length).stream(() -> {
      InputStream range = source.open(start, end, position);
      return dtd == null ? range : new SequenceInputStream(new ByteArrayInputStream(dtd), range);
    });
  }

  /**
   * Refuses to splice this source onto what was saved from another. It reads, and sends nothing.
   */
  private void verify(SavedRanges saved) {
    long from = range(0).start();
    long to = range(parts.connections() - 1).end();
    boolean same = true;
    long end = 0;
    for (JsonObject check : saved.json().objects("checks")) {
      long start = check.number("start");
      end = Math.max(end, check.number("end"));
      same =
          same
              && (start < from
                  || start >= to
                  || source.matches(start, check.number("end"), check.number("crc32c")));
    }
    for (JsonObject range : saved.json().objects("saved")) {
      same =
          same
              && !(range.optionalText("ending").orElse("").equals("source")
                  && source.hasByteAt(end));
    }
    if (!same) {
      throw sourceChanged(saved, "the source differs from what was saved under this ID");
    }
  }

  private Range range(int connection) {
    long size = upload.source().size().orElse(0);
    boolean last = connection == parts.connections() - 1 && parts.index() == parts.uploaders() - 1;
    return new Range(parts.start(connection, size), last ? END : parts.start(connection + 1, size));
  }

  private SavedRanges sendPart(SavedRanges saved) {
    if (!saved.open()) {
      return saved;
    }
    // Other ranges need the head, which a very long token may have kept from being saved.
    if (parts.equals(Parts.WHOLE) || !saved.splittable() || saved.resumePoint(HEAD) == 0) {
      return parts.index() == 0 ? advance(steer(saved), ALL, sentBytes) : saved;
    }
    List<Range> ranges = IntStream.range(0, parts.connections()).mapToObj(this::range).toList();
    return advanceAtOnce(saved, ranges, this::report);
  }

  /**
   * Sends a pipe in legs, each through the least busy coordinator, but for its last slice. A leg's
   * body ends short of its stop, so it may end at any byte. After a failure the coordinators take
   * turns again: one that fails is idle, and would be picked for ever.
   */
  private SavedRanges steer(SavedRanges known) {
    long from = known.resumePoint(ALL);
    if (upload.source().repeatable()
        || upload.source().size().orElse(0) > STEERED_BYTES
        || transport.coordinators() == 1
        || !known.splittable()
        || from == 0
        || !source.hasByteAt(from)) {
      return known;
    }
    SavedRanges saved = known;
    Steering steering = new Steering(transport, saved.upload());
    for (Endpoint next = steering.first();
        next != null && (from = saved.resumePoint(ALL)) < STEERED_BYTES;
        next = steering.next()) {
      long start = from;
      Endpoint through = next;
      Request leg =
          new Request("PUT", "uploads", saved.upload())
              .parameter("offset", start).parameter("stop", 2 * STEERED_BYTES).stream(
                  () -> steering.leg(source.open(start, STEERED_BYTES, sentBytes), through));
      leg.answeredBy = through;
      try {
        saved = new SavedRanges(work(saved, leg, 0));
      } catch (ApiException e) {
        retries().allow(e, start);
        return status(saved);
      }
    }
    return saved;
  }

  /** A connection that fails, or learns that nothing more is needed, stops the others. */
  private SavedRanges advanceAtOnce(
      SavedRanges saved, List<Range> ranges, ObjLongConsumer<Integer> progress) {
    CompletableFuture<Boolean> over = new CompletableFuture<>();
    var connections = new CompletableFuture<?>[ranges.size()];
    Arrays.setAll(
        connections,
        index -> start(saved, ranges.get(index), bytes -> progress.accept(index, bytes), over));
    var _ = CompletableFuture.allOf(connections).thenRun(() -> over.complete(true));
    try {
      over.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    return status(saved);
  }

  private CompletableFuture<?> start(
      SavedRanges saved, Range range, LongConsumer progress, CompletableFuture<Boolean> over) {
    LongConsumer position =
        at -> {
          if (over.isDone()) {
            throw new CancellationException();
          }
          progress.accept(Math.min(at, range.end()) - range.start());
        };
    return CompletableFuture.supplyAsync(
            () -> advance(saved, range, position),
            work -> Thread.ofPlatform().name("spinecut-upload").daemon().start(work))
        .whenComplete((after, failure) -> {
          if (failure != null) {
            over.completeExceptionally(failure);
          } else if (!after.open()) {
            over.complete(true);
          }
        });
  }

  private synchronized void report(int connection, long bytes) {
    sentByConnection[connection] = bytes;
    sentBytes.accept(Arrays.stream(sentByConnection).sum());
  }

  /** Sends what a range lacks at its end. It gives up quietly if the cluster finds no cut in it. */
  private SavedRanges advance(SavedRanges known, Range range, LongConsumer position) {
    SavedRanges saved = known;
    Retries retries = retries();
    int overrun = 0;
    for (long from;
        overrun < OVERRUNS.length && (from = saved.resumePoint(range)) < range.end(); ) {
      boolean stops = range.end() != END && source.hasByteAt(range.end() + OVERRUNS[overrun]);
      Request request =
          new Request("PUT", "uploads", saved.upload())
              .parameter("offset", from)
              .parameter("stop", stops ? range.end() : null);
      withBody(request, from, stops ? range.end() + OVERRUNS[overrun] : END, position);
      try {
        saved = new SavedRanges(work(saved, request, 0));
        boolean mayLackACut = stops && range.end() - from < LONGEST_SLICE_BYTES;
        overrun += saved.resumePoint(range) > from ? 0 : mayLackACut ? 1 : OVERRUNS.length;
      } catch (ApiException e) {
        // While other ranges advance, this one is only waiting for its turn.
        retries.allow(e, from + saved.total());
        saved = status(saved);
      }
    }
    return saved;
  }

  private SavedRanges finish(SavedRanges known) {
    SavedRanges saved = known;
    Retries retries = retries();
    boolean alone = parts.uploaders() == 1;
    while (!saved.committed()) {
      List<Range> gaps = saved.gaps();
      if (gaps.isEmpty()) {
        verifyWhole(saved, true);
        verifyUnwatched(saved.json());
        try {
          Request commit = new Request("POST", "uploads", saved.upload(), "commit");
          if (saved.json().has("sourceCrc32c")) {
            commit.parameter("sourceCrc32c", saved.json().number("sourceCrc32c"));
            commit.parameter(
                "sourceDigest", saved.json().optionalText("sourceDigest").orElse(null));
          }
          JsonObject skipped = upload.source().skippedLines();
          work(
              saved,
              skipped.has("count")
                  ? commit.json(Map.of("skippedLines", skipped.members()))
                  : commit.bytes(new byte[0]),
              saved.bytes());
        } catch (ApiException e) {
          // Saved slices stop counting when all three of their workers die.
          if (!e.code().equals("UPLOAD_INCOMPLETE")) {
            retries.allow(e, 0);
          }
        }
        saved = status(saved);
      } else if (alone
          || gaps.stream().allMatch(gap -> gap.end() - gap.start() < SMALL_GAP_BYTES)) {
        saved = fill(saved, gaps.subList(0, Math.min(gaps.size(), parts.connections())));
      } else {
        saved = awaitOthers(saved);
        alone = true;
      }
    }
    return saved;
  }

  private SavedRanges fill(SavedRanges saved, List<Range> gaps) {
    Range gap = gaps.getFirst();
    SavedRanges after = advanceAtOnce(saved, gaps, (_, _) -> {});
    if (after.gaps().contains(gap)) {
      String message = "the cluster saved nothing from byte " + gap.start();
      throw new ApiException(0, "NO_PROGRESS", message, true, null);
    }
    return after;
  }

  /** Returns when the upload has committed, or has stalled. Uploaders lose patience one by one. */
  private SavedRanges awaitOthers(SavedRanges known) {
    long stallNanos = STALL.plus(STALL.dividedBy(4).multipliedBy(parts.index() % 8)).toNanos();
    SavedRanges saved = known;
    for (long changed = System.nanoTime();
        !saved.committed() && System.nanoTime() - changed < stallNanos; ) {
      Retries.pause();
      SavedRanges now = status(saved);
      changed = now.activity() == saved.activity() ? changed : System.nanoTime();
      saved = now;
    }
    return saved;
  }

  private SavedRanges status(SavedRanges saved) {
    return new SavedRanges(transport.call(new Request("GET", "uploads", saved.upload())));
  }

  private Retries retries() {
    return new Retries(patience, waitingForSource);
  }
}
