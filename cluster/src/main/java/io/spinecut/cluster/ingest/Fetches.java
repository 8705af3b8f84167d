package io.spinecut.cluster.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.cluster.ingest.proto.FetchProgress;
import io.spinecut.cluster.ingest.proto.FetchReply;
import io.spinecut.cluster.ingest.proto.FetchRequest;
import io.spinecut.cluster.ingest.proto.ListTask;
import io.spinecut.cluster.ingest.proto.RemoteFile;
import io.spinecut.cluster.remote.RemoteFiles;
import io.spinecut.cluster.storage.Backlog;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.Envelope;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.cluster.storage.Suspects;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.formats.input.InputFormat;
import io.spinecut.formats.input.Origins;
import io.spinecut.formats.input.Reading;
import io.spinecut.formats.input.SkippedLines;
import io.spinecut.formats.input.TableOptions;
import io.spinecut.formats.source.Compression;
import io.spinecut.formats.source.SourceDigest;
import io.spinecut.tree.error.SpinecutException;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's entry point for sources that workers fetch. It sees their list and the drafts'
 * reports, but none of their bytes. An upload's key is tied to the listed files and their tags.
 */
public final class Fetches {
  /** The part of an upload's progress that holds a {@link FetchProgress}. */
  private static final String PROGRESS_PART = "fetching";

  /** The part that holds a server's refusal, until the upload is begun again. */
  private static final String REFUSAL_PART = "refused";

  static final String REFUSED = "SOURCE_REFUSED";

  /** About how much text a byte of a compressed file or of Parquet makes. */
  private static final int PACKING = 6;

  private static final int LIST_TRIES = 4;
  private static final Duration CUT_OFF = Duration.ofMinutes(2);

  /** It begins the listing's digest of an upload that is only compared with a version. */
  private static final String COMPARISON = "comparison-";

  /** In place of a listing's digest, for an upload that is begun only to be refused. */
  static final String UNLISTED = "unlisted";

  /**
   * After these a rerun goes on from what is saved: the keys have expired, the client has left, or
   * its token is revoked.
   */
  private static final Set<String> RESUMABLE =
      Set.of(REFUSED, "CANCELLED", Refusals.tokenInvalid().code());

  /**
   * What some sources stood for at one time.
   *
   * @param hasRanges whether it is one uncompressed file that can be read from any byte
   */
  public record Listing(List<RemoteFile> files, boolean hasRanges) {
    public List<String> names() {
      return files.stream().map(file -> RemoteFiles.name(file.getUrl())).toList();
    }

    /** An estimate, or 0. */
    public long textBytes() {
      return files.stream().mapToLong(Fetches::textBytes).sum();
    }

    long bytes() {
      return files.stream().mapToLong(file -> Math.max(0, file.getBytes())).sum();
    }

    String digest(Reading reading) {
      return digest(reading, UnsignedUrl::of);
    }

    /** Release 0.4.0 left out every query, so only files with a length are known well enough. */
    boolean began(OpenUpload upload, Reading reading) {
      return upload.listing().equals(digest(reading))
          || (upload.order().isEmpty()
              && files.stream().allMatch(it -> it.getBytes() >= 0)
              && upload.listing().equals(digest(reading, RemoteFiles::name)));
    }

    private String digest(Reading reading, UnaryOperator<String> naming) {
      return Fetches.digest(
          reading.format() + " " + reading.skipBadLines() + options(reading.table()),
          files.stream()
              .map(it -> naming.apply(it.getUrl()) + "\n" + it.getBytes() + " " + it.getTag()));
    }
  }

  /**
   * A version to make.
   *
   * @param request its format and size mean nothing
   * @param tokenDocuments the glob of its token, or empty
   * @param format if absent, the files' names give it
   */
  public record Order(
      Uploads.Request request,
      String tokenDocuments,
      List<String> sources,
      Optional<InputFormat> format,
      boolean skipBadLines,
      TableOptions table,
      byte @Nullable [] dtd,
      Runnable onListed) {
    String digest() {
      return Fetches.digest(
          format.map(InputFormat::toString).orElse("") + " " + skipBadLines + options(table),
          sources.stream().map(UnsignedUrl::of));
    }

    Order with(Uploads.Request other) {
      return new Order(other, tokenDocuments, sources, format, skipBadLines, table, dtd, onListed);
    }

    Reading reading(Listing listing) {
      return new Reading(
          format.orElseGet(() -> InputFormat.ofFileNames(listing.names())),
          skipBadLines,
          table,
          request.dropsRootAttributes());
    }
  }

  /**
   * An order's upload. If that has committed, there may be no files.
   *
   * @param comparison present if its version is the answer only once the files prove to be its own
   */
  private record Opened(Upload record, Listing listing, Optional<Upload> comparison) {
    Opened(Upload committed) {
      this(committed, new Listing(List.of(), false), Optional.empty());
    }
  }

  private final Uploads uploads;
  private final Services services;
  private final Checkpoints checkpoints;
  private final FetchService network;

  /** The workers that have lately failed to list a source. They can still hold copies. */
  private final Suspects cutOff;

  Fetches(Uploads uploads, Services services, Checkpoints checkpoints, FetchService network) {
    this.uploads = uploads;
    this.services = services;
    this.checkpoints = checkpoints;
    this.network = network;
    this.cutOff = new Suspects(services.peers().concurrency(), CUT_OFF);
  }

  private static String digest(String heading, Stream<String> lines) {
    MessageDigest digest = SourceDigest.sha256();
    digest.update(heading.getBytes(UTF_8));
    lines.forEachOrdered(line -> digest.update(("\n" + line).getBytes(UTF_8)));
    return HexFormat.of().formatHex(digest.digest());
  }

  /** Empty without any, so that an ID from before 0.6.0 still stands for the same sources. */
  private static String options(TableOptions table) {
    if (table.equals(TableOptions.NONE)) {
      return "";
    }
    return JsonNodeFactory.instance
        .arrayNode()
        .add(table.header())
        .add(table.skip())
        .add(table.skipLast())
        .add(table.delimiter())
        .add(table.decimal())
        .addPOJO(new TreeSet<>(table.nulls()))
        .addPOJO(new TreeMap<>(table.types()))
        .toString();
  }

  private static long textBytes(RemoteFile file) {
    String name = RemoteFiles.name(file.getUrl()).toLowerCase(Locale.ROOT);
    boolean packed =
        name.endsWith(".parquet") || Compression.SUFFIXES.stream().anyMatch(name::endsWith);
    return Math.max(0, file.getBytes()) * (packed ? PACKING : 1);
  }

  static FetchProgress progress(Map<String, ByteString> parts) {
    ByteString part = parts.get(PROGRESS_PART);
    return part == null
        ? FetchProgress.getDefaultInstance()
        : Envelope.unwrap(part.toByteArray(), FetchProgress.parser());
  }

  /** A worker lists them, so only workers need the settings and a way to the store. */
  private Listing list(Order order) {
    var task =
        ListTask.newBuilder().addAllSources(order.sources).setTokenDocuments(order.tokenDocuments);
    var request = FetchRequest.newBuilder().setList(task).build();
    services.peers().view().refresh();
    if (services.peers().view().members().stream().anyMatch(Backlog::lacksChunkFormat)) {
      throw SpinecutException.unavailable(
          "OLDER_NODES",
          "sources are fetched once every node runs this release; see 'spinecut status'");
    }
    for (int tries = 1; ; tries++) {
      List<Member> workers = new ArrayList<>(FetchTasks.fetchers(services.roster()));
      long longestAgo = workers.stream().mapToLong(cutOff::nanosLeft).min().orElseThrow();
      workers.removeIf(it -> cutOff.nanosLeft(it) > longestAgo);
      Member worker = services.roster().idlest(workers);
      try {
        var all = FetchReply.newBuilder();
        network.fetch(worker.getAddress(), request, all::mergeFrom);
        return new Listing(all.getFilesList(), all.getHasRanges());
      } catch (SpinecutException e) {
        if (e.retryable()) {
          (e.code().equals(RemoteFiles.UNAVAILABLE) ? cutOff : services.roster().suspects())
              .add(worker);
        }
        if (!e.retryable() || tries == LIST_TRIES) {
          throw e;
        }
      }
    }
  }

  /** Opens the upload with the order's key, or finds it again, so that a client can watch it. */
  public UploadStatus begin(Order order) {
    Opened opened = open(namingNoComparison(order));
    Upload record = opened.comparison.orElse(opened.record);
    if (!record.hasVersion() && record.getAttempt() == 1) {
      var nothingYet = FetchProgress.newBuilder().setTotalBytes(opened.listing.bytes()).build();
      upload(record).saveProgress(PROGRESS_PART, nothingYet);
    }
    return uploads.status(record.getUser(), record.getId());
  }

  private OpenUpload upload(Upload record) {
    return new OpenUpload(services.peers().catalog(), record);
  }

  /** A retry that names its upload gets that one's version, whatever has become of the files. */
  private Opened open(Order order) {
    Uploads.Request request = order.request;
    Optional<Upload> named =
        request.delivery().named(services.peers().catalog(), request.user(), request.document());
    if (named.filter(it -> it.hasVersion() && isFor(order, it)).isPresent()) {
      return new Opened(openUnlisted(order));
    }
    Listing listing;
    Reading reading;
    try {
      listing = list(order);
      order.onListed.run();
      reading = order.reading(listing);
    } catch (SpinecutException e) {
      if (e.retryable() || request.key().isEmpty()) {
        throw e;
      }
      return new Opened(refuseUnlisted(order, e));
    }
    Upload record = open(order, listing, reading);
    boolean isInDoubt =
        record.hasVersion()
            && mayHaveHadOtherUrls(order, listing, record)
            && VersionInfo.of(record.getVersion()).sourceChecksum().isPresent();
    return new Opened(
        record,
        listing,
        isInDoubt ? Optional.of(openComparison(order, listing, record)) : Optional.empty());
  }

  private boolean mayHaveHadOtherUrls(Order order, Listing listing, Upload record) {
    return upload(record).order().isEmpty()
        && order.request.delivery().upload().isEmpty()
        && listing.files.stream().anyMatch(it -> !it.getUrl().startsWith("s3:"));
  }

  private Upload open(Order order, Listing listing, Reading reading) {
    Uploads.Request request = order.request.withSource(reading.stored(), listing.textBytes());
    String digest = listing.digest(reading);
    Upload record = uploads.openFetched(request, order.dtd, order.digest(), digest);
    OpenUpload upload = upload(record);
    if (listing.began(upload, reading)) {
      if (!record.hasVersion() && mayHaveHadOtherUrls(order, listing, record)) {
        upload.refuseAll(Uploads.closed());
        return open(order, listing, reading);
      }
      if (!record.hasVersion() && record.getAttempt() > 1) {
        resume(order, record);
      }
      return record;
    }
    if (upload.listing().equals(UNLISTED)) {
      upload.refuseAll(Uploads.closed());
      return open(order, listing, reading);
    }
    if (!record.hasVersion() && isFor(order, record)) {
      // Another copy of this request may still be reading the files that it listed.
      record =
          refuse(
              upload,
              new SpinecutException(
                  SpinecutException.Kind.CONFLICT,
                  "SOURCE_CHANGED",
                  "this ID was begun with other sources, or its files have changed since. Nothing is stored, so run it again"));
    }
    if (record.hasVersion() && isFor(order, record) && request.delivery().upload().isPresent()) {
      return record;
    }
    throw Uploads.usedOtherwise(
        record, "with other sources or options, or its files have changed since");
  }

  /**
   * Release 0.4.0 left queries out of its digest, so a URL may have had another. The upload that
   * this returns never commits. It takes the files, to compare them with the version's.
   */
  private Upload openComparison(Order order, Listing listing, Upload committed) {
    Reading reading = order.reading(listing);
    String digest = COMPARISON + digest(committed.getId(), Stream.of(listing.digest(reading)));
    var request =
        new Uploads.Request(
            order.request.user(),
            order.request.document(),
            "r" + services.peers().view().position().epoch() + "-" + digest,
            OptionalLong.empty(),
            reading.stored(),
            listing.textBytes());
    return uploads.openFetched(request, order.dtd, order.digest(), digest);
  }

  /** A client names the upload that its beginning gave it, and a comparison is not its key's. */
  private Order namingNoComparison(Order order) {
    Delivery delivery = order.request.delivery();
    return delivery
        .upload()
        .flatMap(services.peers().catalog()::upload)
        .filter(it -> it.getUser().equals(order.request.user()))
        .filter(it -> it.getDocument().equals(order.request.document()))
        .filter(it -> upload(it).listing().startsWith(COMPARISON))
        .map(_ -> order.with(order.request.withDelivery(delivery.namingNone())))
        .orElse(order);
  }

  private void compare(Order order, Listing listing, OpenUpload comparison, Upload committed) {
    boolean isSame;
    try {
      isSame =
          VersionInfo.of(committed.getVersion())
              .sourceChecksum()
              .equals(read(order, listing, comparison, (work, _) -> work.checksum()));
    } catch (SpinecutException e) {
      if (e.retryable() || RESUMABLE.contains(e.code())) {
        throw e;
      }
      comparison.refuseAll(Uploads.closed());
      if (e.code().equals("UPLOAD_CLOSED")) {
        throw SpinecutException.unavailable(
            Refusals.OVERTAKEN, "Another request has ended the comparison with this ID's version.");
      }
      if (e.kind() != SpinecutException.Kind.INVALID) {
        throw e;
      }
      isSame = false;
    }
    comparison.refuseAll(Uploads.closed());
    if (!isSame) {
      throw Uploads.usedOtherwise(committed, "from other bytes");
    }
  }

  private Upload openUnlisted(Order order) {
    return uploads.openFetched(order.request, order.dtd, order.digest(), UNLISTED);
  }

  /** An earlier release kept no digest of the order, and then only naming the upload shows it. */
  private boolean isFor(Order order, Upload record) {
    String first = upload(record).order();
    return first.isEmpty()
        ? order.request.delivery().upload().isPresent()
        : first.equals(order.digest());
  }

  /** Gives the key's upload if it has stored these sources, which can't be listed any more. */
  private Upload refuseUnlisted(Order order, SpinecutException failure) {
    Upload record = openUnlisted(order);
    OpenUpload upload = upload(record);
    boolean isOwn = isFor(order, record);
    if (!record.hasVersion()
        && (upload.listing().equals(UNLISTED) || (isOwn && !RESUMABLE.contains(failure.code())))) {
      record = refuse(upload, failure);
    } else if (!record.hasVersion() && isOwn) {
      record = suspend(order, upload, failure);
    }
    if (!record.hasVersion()) {
      throw failure;
    }
    // Any other source might have new bytes, which the version must not be taken to hold.
    boolean isAllGone = order.sources.size() == 1 && failure.code().equals("NO_SUCH_SOURCE");
    if (isOwn && (isAllGone || order.request.delivery().upload().isPresent())) {
      return record;
    }
    throw new SpinecutException(
        failure.kind(),
        failure.code(),
        "%s. But this ID made version %s, and that is stored"
            .formatted(failure.getMessage(), record.getVersion().getNumber()));
  }

  /** Ends the upload and throws, unless it has committed meanwhile. */
  private Upload refuse(OpenUpload upload, SpinecutException failure) {
    upload.refuseAll(failure);
    return uploads.settle(upload, failure);
  }

  /** The same, but what is saved stays for a new run, and only the copies of this one end. */
  private Upload suspend(Order order, OpenUpload upload, SpinecutException failure) {
    try {
      upload.saveProgress(REFUSAL_PART, StringValue.of(String.valueOf(failure.getMessage())));
      // A copy that has already looked for that is now superseded, and looks again.
      var _ = openUnlisted(order);
    } catch (SpinecutException e) {
      if (e.retryable()) {
        throw e;
      }
    }
    return uploads.settle(upload, failure);
  }

  private void resume(Order order, Upload record) {
    OpenUpload upload = upload(record);
    Delivery delivery = order.request.delivery();
    if (delivery.upload().isPresent()) {
      requireNotSuspended(upload);
    } else if (suspension(upload) instanceof SpinecutException refusal) {
      delivery.requireFresh(refusal);
      upload.saveProgress(REFUSAL_PART, StringValue.of(""));
    }
  }

  private void requireNotSuspended(OpenUpload upload) {
    if (suspension(upload) instanceof SpinecutException refusal) {
      throw refusal;
    }
  }

  private @Nullable SpinecutException suspension(OpenUpload upload) {
    ByteString part = services.peers().catalog().progress(upload.id()).get(REFUSAL_PART);
    String cause =
        part == null ? "" : Envelope.unwrap(part.toByteArray(), StringValue.parser()).getValue();
    return cause.isEmpty() ? null : Refusals.conflict(REFUSED, cause);
  }

  /** Fetches what isn't saved yet, and returns once the version is on three machines. */
  public Ingested fetch(Order asked) {
    Order order = namingNoComparison(asked);
    Opened opened = open(order);
    Upload record = opened.record;
    opened.comparison.ifPresent(it -> compare(order, opened.listing, upload(it), record));
    if (record.hasVersion()) {
      return uploads.repeated(
          uploads.status(record.getUser(), record.getId()).version().orElseThrow());
    }
    OpenUpload upload = upload(record).sentWith(order.request.delivery().tokenId());
    try {
      return store(order, opened.listing, upload);
    } catch (SpinecutException e) {
      if (order.request.key().isEmpty()) {
        upload.abort();
      } else if (!e.retryable() && !RESUMABLE.contains(e.code())) {
        upload.refuseAll(e);
      } else if (e.code().equals(REFUSED)) {
        return uploads.repeated(suspend(order, upload, e).getVersion());
      }
      return uploads.repeated(uploads.settle(upload, e).getVersion());
    }
  }

  private Ingested store(Order order, Listing listing, OpenUpload upload) {
    return read(
        order,
        listing,
        upload,
        (work, skipped) -> new Ingested(uploads.finish(upload, work, skipped), skipped.types()));
  }

  private <T> T read(
      Order order,
      Listing listing,
      OpenUpload upload,
      BiFunction<SavedWork, SkippedLines, T> finish) {
    Reading reading = order.reading(listing);
    var common =
        FetchRequest.newBuilder()
            .setFormat(reading.format().toString())
            .setSkipBadLines(reading.skipBadLines());
    if (order.dtd != null) {
      common.setDtd(ByteString.copyFrom(order.dtd));
    }
    // Those that failed another fetch may have asked another server.
    var cutOffHere = new Suspects(services.peers().concurrency(), CUT_OFF);
    var tasks = new FetchTasks(services, network, cutOffHere, upload, common);
    var watch =
        new Watch(
            services.peers(), upload, tasks, listing.bytes(), order.request.delivery()::hasLeft);
    List<RemoteFile> files = listing.files;
    var runs = new FetchedRuns(services, upload, tasks, reading, files, Fetches::textBytes);
    boolean isOwnText = files.size() == 1 && !reading.converts();
    try {
      SavedWork work =
          watch.during(() ->
              isOwnText && listing.hasRanges && !runs.haveBegun()
                  ? new FetchedRanges(
                          services, checkpoints, upload, tasks, files.getFirst(), uploads::newPart)
                      .fetch()
                  : runs.fetch(
                      checkpoints.loadRuns(upload),
                      it -> uploads.withStoredTypes(order.request, it)));
      upload.checkBeforeCommit(() -> {
        requireNotSuspended(upload);
        watch.requireClient();
      });
      return finish.apply(work, runs.skipped());
    } catch (SpinecutException e) {
      throw isOwnText ? Origins.named(listing.names().getFirst(), e) : runs.explain(e);
    }
  }

  /**
   * Records progress, which renews the lease, and stops the tasks if the upload closes, its client
   * leaves or its token is revoked.
   */
  private record Watch(
      Peers peers,
      OpenUpload upload,
      FetchTasks tasks,
      long totalBytes,
      BooleanSupplier abandoned) {
    SavedWork during(Supplier<SavedWork> fetching) {
      Concurrency concurrency = peers.concurrency();
      Concurrency.Pending<SavedWork> work = concurrency.fork(fetching);
      do {
        long due = concurrency.nanoTime() + peers.settings().checkpointInterval().toNanos();
        concurrency.pollUntil(() -> work.isDone() || concurrency.nanoTime() - due > 0);
        if (abandoned.getAsBoolean()) {
          tasks.stop(clientGone());
        }
        report();
      } while (!work.isDone());
      report();
      return work.join();
    }

    void requireClient() {
      if (abandoned.getAsBoolean()) {
        throw clientGone();
      }
    }

    private static SpinecutException clientGone() {
      return new SpinecutException(
          SpinecutException.Kind.CANCELLED, "CANCELLED", "the client has gone");
    }

    private void report() {
      long fetched =
          Math.clamp(tasks.fetched().get(), 0, totalBytes > 0 ? totalBytes : Long.MAX_VALUE);
      try {
        upload.saveProgress(
            PROGRESS_PART,
            FetchProgress.newBuilder()
                .setFetchedBytes(fetched)
                .setTotalBytes(totalBytes)
                .setBeat(peers.concurrency().nanoTime())
                .build());
      } catch (SpinecutException e) {
        if (!e.retryable()) {
          tasks.stop(e);
        }
      }
    }
  }
}
