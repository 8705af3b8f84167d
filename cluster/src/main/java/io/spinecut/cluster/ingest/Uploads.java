package io.spinecut.cluster.ingest;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.ingest.proto.SourceDescription;
import io.spinecut.cluster.storage.Envelope;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.cluster.storage.Spread;
import io.spinecut.cluster.storage.VersionFiles;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.formats.Format;
import io.spinecut.formats.Prolog;
import io.spinecut.formats.Splitter;
import io.spinecut.formats.input.ConvertedText;
import io.spinecut.formats.input.InputFormat;
import io.spinecut.formats.input.Inputs;
import io.spinecut.formats.input.Reading;
import io.spinecut.formats.input.SkippedLines;
import io.spinecut.formats.source.Boundary;
import io.spinecut.formats.source.Compression;
import io.spinecut.formats.source.SourceDigest;
import io.spinecut.formats.xml.XmlHeader;
import io.spinecut.tree.ColumnType;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.error.SpinecutException.Kind;
import io.spinecut.tree.memory.MemoryPool;
import io.spinecut.tree.memory.MemoryUse;
import io.spinecut.tree.spine.Manifest;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's entry point for ingest: a whole document in one call, or ranges of it in many. It
 * keeps nothing between calls, so each may go to another coordinator. A malformed source is refused
 * with its first error, and its upload is aborted. An upload in ranges gives that error from then
 * on.
 */
public final class Uploads {
  /** An upload without a key can't be resumed, so its drafts aren't kept long after a crash. */
  private static final Duration KEYLESS_LEASE = Duration.ofMinutes(10);

  /** That of a batch of appends waits for no client, but only for calls to workers. */
  private static final int BATCH_LEASE_TIMEOUTS = 12;

  /** A request's buffers besides the splitter's window. */
  private static final int REQUEST_BYTES = 2 << 20;

  /**
   * A new version to make.
   *
   * @param key makes at most one version for this user and document; empty for none
   * @param sizeHint the source's length, or 0 if it is unknown
   * @param under present for an append: the query that selects its target, or empty for the root
   */
  public record Request(
      String user,
      String document,
      String key,
      OptionalLong ifMatch,
      Format format,
      long sizeHint,
      Optional<String> under,
      Delivery delivery,
      boolean dropsRootAttributes) {
    public Request(
        String user,
        String document,
        String key,
        OptionalLong ifMatch,
        Format format,
        long sizeHint,
        Optional<String> under,
        Delivery delivery) {
      this(user, document, key, ifMatch, format, sizeHint, under, delivery, false);
    }

    /** A call from within this process. */
    public Request(
        String user,
        String document,
        String key,
        OptionalLong ifMatch,
        Format format,
        long sizeHint,
        Optional<String> under) {
      this(user, document, key, ifMatch, format, sizeHint, under, Delivery.direct());
    }

    /** A version that is only its source. */
    public Request(
        String user,
        String document,
        String key,
        OptionalLong ifMatch,
        Format format,
        long sizeHint) {
      this(user, document, key, ifMatch, format, sizeHint, Optional.empty());
    }

    Request withDelivery(Delivery other) {
      return new Request(
          user, document, key, ifMatch, format, sizeHint, under, other, dropsRootAttributes);
    }

    /** Whether a root that is left out may take attributes with it. */
    public Request droppingRootAttributes(boolean drops) {
      return new Request(user, document, key, ifMatch, format, sizeHint, under, delivery, drops);
    }

    Request withSource(Format newFormat, long bytes) {
      return new Request(
          user, document, key, ifMatch, newFormat, bytes, under, delivery, dropsRootAttributes);
    }
  }

  private final Catalog catalog;
  private final Services services;
  private final Checkpoints checkpoints;
  private final Manifests manifests;
  private final Appender appender;
  private final AppendBatches batches;
  private volatile Optional<AppendHomes> homes = Optional.empty();
  private final RandomGenerator random;
  private final DecoderMemory decoders = DecoderMemory.forThisProcess();
  private final MarkupMemory prologs = new MarkupMemory(MemoryUse.MARKUP.room());
  private final MarkupMemory dtdFiles = new MarkupMemory(MemoryUse.DTD_FILES.room());

  /** The uploads and exports of this coordinator together hold about {@code memoryBytes}. */
  public Uploads(
      Peers peers,
      IngestService.Network network,
      Manifests manifests,
      Targets targets,
      RandomGenerator random,
      MemoryPool pool) {
    Roster roster = new Roster(peers);
    var memory = new SliceMemory(peers.concurrency(), pool);
    this.catalog = peers.catalog();
    this.services = new Services(peers, network, roster, new NewFiles(peers, roster), memory);
    this.checkpoints = new Checkpoints(services);
    this.manifests = manifests;
    var sites = new KnownSites(peers.concurrency());
    this.appender = new Appender(services, manifests, targets, new Turns(peers), sites);
    this.batches = new AppendBatches(this, peers, pool.room(MemoryUse.WAITING_APPENDS));
    this.random = random;
  }

  /** Without this, it commits together only the appends that it is sent itself. */
  public void sendAppendsTo(AppendHomes others) {
    homes = Optional.of(others);
  }

  AppendBatches batches() {
    return batches;
  }

  public Fetches fetches(FetchService network) {
    return new Fetches(this, services, checkpoints, network);
  }

  public Exports exports() {
    return new Exports(services, manifests);
  }

  public Conversions conversions(String node) {
    return new Conversions(node, services, manifests);
  }

  /** Sets aside the memory for a DTD that is about to be received, until the result is run. */
  public Runnable admitDtd(long bytes) {
    MarkupMemory.Share share = dtdFiles.share();
    share.grow(bytes);
    return share::close;
  }

  /**
   * Stores a whole source, compressed or not, and returns once it is on three machines. If its key
   * has a version, or gets one from another request meanwhile, this must be that version's source.
   */
  public Version put(Request request, byte @Nullable [] dtd, InputStream body) throws IOException {
    try (var share = decoders.share();
        InputStream unpacked = Compression.unpack(body, share)) {
      Upload record = open(request, checksum(dtd), digest(dtd), 0);
      return put(request, record, dtd, unpacked, () -> SkippedLines.NONE, error -> error);
    }
  }

  /** The same for sources that have to be converted or joined, into the request's format. */
  public Ingested put(Request request, byte @Nullable [] dtd, Reading given, Inputs sent)
      throws IOException {
    Upload record = open(request, checksum(dtd), digest(dtd), 0);
    Reading reading = fitted(request, record, given);
    // A table is read to its end before it gives any text, which may take longer than the lease.
    Inputs inputs =
        record.hasVersion()
            ? sent
            : sent.afterEachRead(
                new OpenUpload(catalog, record).keeper(services.peers().concurrency()));
    try (var share = decoders.share();
        var heap = prologs.share();
        var text = new ConvertedText(inputs, reading, dtd, share, heap::grow)) {
      try {
        Supplier<SkippedLines> report = () -> text.skipped().withTypes(text.columnTypes());
        Version version = put(request, record, dtd, text, report, text::explain);
        return new Ingested(version, text.columnTypes());
      } catch (SpinecutException e) {
        throw text.explain(e);
      }
    }
  }

  /** The types that a table's columns must have, to be appended to the document as it now is. */
  public Map<String, ColumnType> storedTypes(
      String user, String document, String under, InputFormat format) {
    return format.isTable() ? appender.storedTypes(user, document, under, format) : Map.of();
  }

  /** The types with which a key's append was read, if it has made a version that records them. */
  public Optional<Map<String, ColumnType>> typesOfRepeat(String user, String document, String key) {
    return catalog.uploadOfKey(user, document, key).flatMap(Uploads::typesOfRepeat);
  }

  /** A repeat is known by its converted text, so it can't go by types that may have changed. */
  private static Optional<Map<String, ColumnType>> typesOfRepeat(Upload record) {
    return Optional.of(record)
        .filter(Upload::hasVersion)
        .map(it -> VersionInfo.of(it.getVersion()).skipped().types())
        .filter(types -> !types.isEmpty());
  }

  Reading withStoredTypes(Request request, Reading reading) {
    return request
        .under()
        .map(it ->
            reading.withStoredTypes(
                storedTypes(request.user(), request.document(), it, reading.format())))
        .orElse(reading);
  }

  /** The document may yet change so that another copy of a refused request would fit it. */
  private Reading fitted(Request request, Upload record, Reading reading) {
    try {
      return typesOfRepeat(record)
          .map(reading::withStoredTypes)
          .orElseGet(() -> withStoredTypes(request, reading));
    } catch (SpinecutException e) {
      if (e.retryable()) {
        throw e;
      }
      var upload = new OpenUpload(catalog, record);
      upload.refuseAll(e);
      // This throws unless the key has made a version, with which the source is then compared.
      var _ = settle(upload, e);
      return reading;
    }
  }

  /** For a version that another request has made, whose census has to tell the types. */
  Ingested repeated(Version version) {
    Map<String, ColumnType> types = new TreeMap<>();
    try {
      if (Format.parse(VersionInfo.of(version).format()) != Format.XML) {
        Manifest manifest = manifests.load(version);
        types.putAll(StoredTypes.listed(manifest));
        types.keySet().retainAll(manifest.csvColumns().byName().keySet());
      }
    } catch (SpinecutException e) {
      // A retention may have removed its files, and the reply is right without the types.
    }
    return new Ingested(version, types);
  }

  private Version put(
      Request request,
      Upload record,
      byte @Nullable [] dtd,
      InputStream text,
      Supplier<SkippedLines> skipped,
      UnaryOperator<SpinecutException> explain)
      throws IOException {
    String tokenId = request.delivery().tokenId();
    var upload = new OpenUpload(catalog, record).sentWith(tokenId);
    boolean mayWait =
        !record.hasVersion()
            && dtd == null
            && request.sizeHint() <= AppendBatches.MOST_APPEND_BYTES
            && batches.mayTake(upload);
    try (var memory = batches.memory()) {
      InputStream source = text;
      Optional<WaitingAppend> small = Optional.empty();
      if (mayWait) {
        var leased = new RangeInput(text, 0, true);
        leased.afterEachRead(upload.keeper(services.peers().concurrency()));
        SourceHead head = SourceHead.read(leased, AppendBatches.MOST_APPEND_BYTES, memory);
        source = head.replay();
        small =
            head.whole()
                .filter(whole -> AppendBatches.mayTake(whole, skipped.get()))
                .map(whole -> new WaitingAppend(record, whole, skipped.get(), tokenId));
      }
      RangeInput input =
          request.key().isEmpty() ? new RangeInput(source, 0, true) : RangeInput.digesting(source);
      Storing storing =
          small
              .<Storing>map(append -> () -> commitInBatch(request, append))
              .orElse(() -> {
                SavedWork work = receiveWhole(upload, record.getAttempt(), dtd, input);
                request.delivery().requireAwaited();
                return finish(upload, work, skipped.get());
              });
      Optional<Version> made =
          record.hasVersion() ? Optional.empty() : store(request, upload, storing, explain);
      Version version = made.orElseGet(() -> find(request.user(), record.getId()).getVersion());
      if (!isSource(request, dtd, input, version)) {
        throw madeFromOtherBytes(version);
      }
      return made.orElseGet(() -> show(request.user(), record.getId()).getVersion());
    }
  }

  /** One way to make a whole body into a version. */
  private interface Storing {
    Version run() throws IOException;
  }

  private Version commitInBatch(Request request, WaitingAppend append) {
    request.delivery().requireAwaited();
    try {
      return homes.flatMap(it -> it.send(append)).orElseGet(() -> batches.commit(append));
    } catch (SpinecutException e) {
      // A home whose reply was lost is the only rival that a request without a key can have.
      return (request.key().isEmpty()
              ? catalog.upload(append.upload().getId())
              : Optional.<Upload>empty())
          .filter(Upload::hasVersion)
          .orElseThrow(() -> e)
          .getVersion();
    }
  }

  /** Commits an append from memory, with the others that its text is made of. */
  Version store(WaitingAppend append, Function<VersionInfo, List<Command.Joined>> joined)
      throws IOException {
    var upload = new OpenUpload(catalog, append.upload()).sentWith(append.tokenId());
    upload.join(joined);
    var input = new RangeInput(append.text().newInput(), 0, true);
    var receiver = Receiver.inHaste(services, upload);
    SavedWork work = receiveWhole(receiver, upload, append.upload().getAttempt(), null, input);
    return finish(upload, work, append.table());
  }

  private static int checksum(byte @Nullable [] dtd) {
    return dtd == null ? 0 : Envelope.checksum(dtd);
  }

  private static String digest(byte @Nullable [] dtd) {
    return dtd == null ? "" : HexFormat.of().formatHex(SourceDigest.sha256().digest(dtd));
  }

  /** Older clients and nodes give no digests, and then the checksums decide alone. */
  private static boolean differ(String digest, String other) {
    return !digest.isEmpty() && !other.isEmpty() && !digest.equals(other);
  }

  private boolean isSource(
      Request request, byte @Nullable [] dtd, RangeInput input, Version version)
      throws IOException {
    VersionInfo stored = VersionInfo.of(version);
    if (stored.sourceChecksum().isEmpty()) {
      return makesSameNodes(request, dtd, input, version);
    }
    input.readPast(stored.uploadedBytes());
    UploadStatus.Check sent = input.check();
    return sent.end() == stored.uploadedBytes()
        && sent.checksum() == stored.sourceChecksum().getAsInt()
        && !differ(input.digest(), stored.sourceDigest());
  }

  /**
   * The first release kept no checksum of a source. So this one is stored under an upload that
   * never commits, and compared with the version.
   */
  private boolean makesSameNodes(
      Request request, byte @Nullable [] dtd, RangeInput input, Version version)
      throws IOException {
    long length = VersionInfo.of(version).sourceBytes();
    var keyless =
        new Request(
            request.user(), request.document(), "", OptionalLong.empty(), request.format(), length);
    Upload record = open(keyless, 0, "", 0);
    OpenUpload trial = new OpenUpload(catalog, record);
    try {
      SavedWork work = receiveWhole(trial, record.getAttempt(), dtd, input);
      if (input.check().end() != length) {
        return false;
      }
      Finisher finisher = new Finisher(services, manifests, trial, work);
      Manifest sealed = finisher.sealAll();
      return exports().hasSameNodes(version, sealed, finisher.placement(), trial);
    } catch (SpinecutException e) {
      if (e.kind() == Kind.NOT_FOUND) {
        throw sourceChanged("this ID's version is removed, and can't be compared with these bytes");
      }
      if (e.kind() != Kind.INVALID) {
        throw e;
      }
      return false;
    } finally {
      trial.abort();
    }
  }

  /** Empty if a rival under the same key has made the version. */
  private Optional<Version> store(
      Request request, OpenUpload upload, Storing storing, UnaryOperator<SpinecutException> explain)
      throws IOException {
    try {
      return Optional.of(storing.run());
    } catch (IOException | RuntimeException e) {
      if (request.key().isEmpty()) {
        upload.abort();
        throw e;
      }
      if (e instanceof SpinecutException refusal && isFinal(refusal)) {
        // Ranges under this key may be its client's retry, but may also bring another source.
        String message =
            "in a whole body sent under this ID: " + explain.apply(refusal).getMessage();
        refuse(upload, new SpinecutException(refusal.kind(), refusal.code(), message));
      }
      Optional<Upload> now = catalog.upload(upload.id());
      // A rival's other errors may be about another source, but the condition is the key's.
      Optional<SpinecutException> outrun =
          now.flatMap(OpenUpload::refusal).filter(Uploads::isOutrun);
      if (outrun.isPresent() && !(e instanceof SpinecutException own && isOutrun(own))) {
        throw outrun.get();
      }
      if (now.filter(Upload::hasVersion).isEmpty()) {
        if (e instanceof SpinecutException own && now.isPresent()) {
          throw unlessAborted(now.get(), own);
        }
        throw e;
      }
      return Optional.empty();
    }
  }

  /**
   * This body may differ from an earlier one with the same key, so it starts a series of its own.
   */
  private SavedWork receiveWhole(
      OpenUpload upload, int series, byte @Nullable [] dtd, RangeInput input) throws IOException {
    return receiveWhole(new Receiver(services, upload), upload, series, dtd, input);
  }

  private SavedWork receiveWhole(
      Receiver receiver, OpenUpload upload, int series, byte @Nullable [] dtd, RangeInput input)
      throws IOException {
    input.afterEachRead(upload.keeper(services.peers().concurrency()));
    try (var _ = admit(receiver);
        var heap = prologs.share()) {
      Splitter splitter = open(upload, input, dtd, receiver.sizes().most(), heap);
      splitter.askBeforeGrowing(heap.besides());
      Checkpointer checkpointer = checkpointer(upload, series, splitter).startingSeries();
      try {
        receiver.receive(splitter, input, checkpointer);
      } catch (IOException e) {
        checkpointer.flush();
        throw e;
      }
      var own = new SavedWork.Request(input.check(), SavedProlog.UNRECORDED, receiver.saved());
      return SavedWork.of(upload, series, 0, List.of(own), false);
    }
  }

  /**
   * Opens the upload with the request's key, or finds it again.
   *
   * @param dtdChecksum the CRC-32C of the external DTD, so that a resume can't bring another; or 0
   */
  public UploadStatus begin(Request request, int dtdChecksum) {
    return begin(request, dtdChecksum, "", 0);
  }

  /**
   * The same, with more to know the source by.
   *
   * @param dtdDigest the DTD's SHA-256 in hexadecimal, or empty
   * @param fingerprint of the source, which several uploaders must all give alike; or 0
   */
  public UploadStatus begin(Request request, int dtdChecksum, String dtdDigest, int fingerprint) {
    Upload record = open(request, dtdChecksum, dtdDigest, fingerprint);
    return record.getState() == Upload.State.OPEN && record.getAttempt() == 1
        ? checkpoints.ofNew(new OpenUpload(catalog, record)).status()
        : status(stored(record));
  }

  /**
   * Opens an upload that the workers are to write, or finds it again.
   *
   * @param recipe stands for what they make it from. A key is bound to it
   */
  public Assembly assemble(
      String user,
      String document,
      String key,
      OptionalLong ifMatch,
      String recipe,
      Delivery delivery) {
    var source = SourceDescription.newBuilder().setFormat(Format.XML.toString()).setRecipe(recipe);
    var request =
        new Request(user, document, key, ifMatch, Format.XML, 0, Optional.empty(), delivery);
    Upload record =
        delivery
            .named(catalog, user, document)
            .orElseGet(() -> beginInCatalog(request, source, KEYLESS_LEASE));
    if (!new OpenUpload(catalog, record).recipe().equals(recipe)) {
      // A purge blanks the recipe of a version that it removes, and this throws for such a one.
      throw usedOtherwise(
          record.hasVersion() ? show(user, record.getId()) : record,
          "with another source or query");
    }
    if (!record.hasVersion()) {
      if (ifMatch.isPresent() && !ifMatch.equals(condition(record))) {
        throw SpinecutException.invalid(
            "BAD_REQUEST", "the upload was not begun with this condition");
      }
      services.peers().view().refresh();
      delivery.requireAwaited();
      if (delivery.upload().isPresent()) {
        // It may be refused a place for longer than its lease.
        new OpenUpload(catalog, record).renew();
      }
    }
    return new Assembly(services, manifests, appender.turns(), record, delivery);
  }

  private Upload beginInCatalog(Request request, SourceDescription.Builder source, Duration lease) {
    ByteString description = ByteString.copyFrom(Envelope.wrap(source.build()));
    Supplier<Upload> begin =
        () ->
            catalog.beginUpload(
                request.user(),
                request.document(),
                request.key(),
                request.ifMatch(),
                description,
                lease);
    return request.delivery().begin(catalog, request, begin);
  }

  /** How many uploads and exports are passing through this coordinator. */
  public int transfers() {
    return services.memory().transfers();
  }

  /** The caller compares the listing, if the upload was begun for a fetch. */
  Upload openFetched(Request request, byte @Nullable [] dtd, String order, String listing) {
    var source =
        SourceDescription.newBuilder().setDtdChecksum(checksum(dtd)).setDtdDigest(digest(dtd));
    return open(request, source.setOrder(order).setListing(listing));
  }

  /** For the joined sources of several appends, which has no key and no DTD. */
  Upload openBatch(Request request) {
    Duration lease = services.peers().settings().callTimeout().multipliedBy(BATCH_LEASE_TIMEOUTS);
    return beginInCatalog(request, describe(request, SourceDescription.newBuilder()), lease);
  }

  private Upload open(Request request, int dtdChecksum, String dtdDigest, int fingerprint) {
    var source = SourceDescription.newBuilder().setDtdChecksum(dtdChecksum).setDtdDigest(dtdDigest);
    return open(request, source.setFingerprint(fingerprint));
  }

  private Upload open(Request request, SourceDescription.Builder source) {
    long sizeHint = request.sizeHint();
    SpinecutException unfit = null;
    try {
      // Sources that couldn't be listed have no format to judge.
      if (request.under().isPresent()
          && !source.getListing().equals(Fetches.UNLISTED)
          && !isSmallAndBegun(request)) {
        sizeHint = appender.admit(request);
      }
    } catch (SpinecutException e) {
      if (e.retryable() || request.key().isEmpty()) {
        throw e;
      }
      // Its key may have made a version before the document changed.
      appender.requireUpgraded();
      unfit = e;
    }
    Upload record =
        beginInCatalog(
            request,
            describe(request, source).setSizeHint(sizeHint),
            request.key().isEmpty() ? KEYLESS_LEASE : services.peers().settings().uploadLease());
    OpenUpload first = new OpenUpload(catalog, record);
    Optional<String> difference = difference(first, request, source.build());
    if (difference.isPresent()) {
      throw usedOtherwise(record, difference.get());
    }
    if (record.hasVersion()) {
      return record;
    }
    if (unfit != null) {
      first.refuseAll(unfit);
      return settle(first, unfit);
    }
    services.peers().view().refresh();
    return record;
  }

  /** Its beginning was admitted, and an early refusal would spare it no long transfer. */
  private static boolean isSmallAndBegun(Request request) {
    return request.delivery().upload().isPresent()
        && request.sizeHint() > 0
        && request.sizeHint() <= AppendBatches.MOST_APPEND_BYTES;
  }

  private static SourceDescription.Builder describe(
      Request request, SourceDescription.Builder source) {
    request.under().ifPresent(source::setUnder);
    return source
        .setFormat(request.format().toString())
        .setSizeHint(request.sizeHint())
        .setDropsRootAttributes(request.dropsRootAttributes());
  }

  /** How the upload was begun, if that doesn't fit this request. */
  private static Optional<String> difference(
      OpenUpload first, Request request, SourceDescription source) {
    boolean isFetched = !source.getListing().isEmpty();
    if (!first.recipe().isEmpty()) {
      return Optional.of("from another document");
    }
    // A listing stands for its format too.
    if ((!isFetched && first.format() != request.format())
        || first.dtdChecksum() != source.getDtdChecksum()
        || differ(first.dtdDigest(), source.getDtdDigest())) {
      return Optional.of("with another format or DTD");
    }
    if (!first.under().equals(request.under())) {
      return first
          .under()
          .map(it -> it.isEmpty() ? "as an append at the root" : "as an append under another query")
          .or(() -> Optional.of("as a whole version"));
    }
    if (first.dropsRootAttributes() != request.dropsRootAttributes()) {
      return Optional.of(
          (request.dropsRootAttributes() ? "without" : "with") + " --drop-root-attributes");
    }
    if (first.listing().isEmpty() == isFetched) {
      return Optional.of("with other sources");
    }
    int fingerprint = source.getFingerprint();
    return fingerprint != 0 && first.fingerprint() != 0 && first.fingerprint() != fingerprint
        ? Optional.of("by another uploader, with a different file")
        : Optional.empty();
  }

  private static SpinecutException sourceChanged(String cause) {
    return new SpinecutException(Kind.CONFLICT, "SOURCE_CHANGED", cause + "; use another ID");
  }

  static SpinecutException usedOtherwise(Upload record, String how) {
    if (!record.hasVersion()
        && Envelope.unwrap(record.getSource().toByteArray(), SourceDescription.parser())
            .hasUnder()) {
      return new SpinecutException(
          Kind.CONFLICT,
          "SOURCE_CHANGED",
          "this ID was begun %s. That append may yet be stored, so finish it, or abort upload %s, before you send its rows again"
              .formatted(how, record.getId()));
    }
    return record.hasVersion()
        ? made(record.getVersion(), how)
        : sourceChanged("this ID was begun " + how);
  }

  private static SpinecutException madeFromOtherBytes(Version version) {
    return made(version, "from other bytes");
  }

  /** To send all of an append again would store some of it twice. */
  private static SpinecutException made(Version version, String how) {
    if (Blanks.isBlank(version)) {
      // Nothing is left to compare with.
      return new SpinecutException(
          Kind.CONFLICT,
          "UPLOAD_CLOSED",
          "This ID made version %s of '%s', which a purge has erased. Versions that were appended to it still have its content."
              .formatted(version.getNumber(), version.getDocument()));
    }
    return new SpinecutException(
        Kind.CONFLICT,
        "SOURCE_CHANGED",
        "this ID made version %s %s. That is stored, so see what the document lacks before you send more"
            .formatted(version.getNumber(), how));
  }

  /** The version that must be the latest when the upload commits, if it has that condition. */
  public OptionalLong condition(String user, String id) {
    return condition(find(user, id));
  }

  private static OptionalLong condition(Upload record) {
    return record.hasIfMatch() ? OptionalLong.of(record.getIfMatch()) : OptionalLong.empty();
  }

  public UploadStatus status(String user, String id) {
    return status(show(user, id));
  }

  private UploadStatus status(Upload record) {
    if (record.hasVersion()) {
      return UploadStatus.committed(record);
    }
    OpenUpload upload = new OpenUpload(catalog, record);
    try {
      return upload.listing().isEmpty()
          ? requireOpen(upload, checkpoints.load(upload)).status()
          : fetchStatus(record);
    } catch (SpinecutException e) {
      return UploadStatus.committed(settle(upload, e));
    }
  }

  private UploadStatus fetchStatus(Upload record) {
    if (record.getState() != Upload.State.OPEN) {
      throw closed();
    }
    Map<String, ByteString> parts = catalog.progress(record.getId());
    return UploadStatus.fetching(record, Fetches.progress(parts), parts.hashCode());
  }

  private static void requireSent(OpenUpload upload) {
    if (!upload.listing().isEmpty()) {
      throw sourceChanged("the workers fetch this upload's sources");
    }
  }

  /** Closing an upload drops its progress, so finding none may only mean that it has closed. */
  private SavedWork requireOpen(OpenUpload upload, SavedWork work) {
    if (work.prolog().isEmpty()
        && catalog.upload(upload.id()).orElseThrow().getState() != Upload.State.OPEN) {
      throw closed();
    }
    return work;
  }

  /**
   * Saves the whole slices in a range of an uncompressed source, and returns the status afterwards.
   * At the end of a saved stretch it goes on from there. Anywhere else it guesses where a token
   * starts, which the slices before it later prove or refute; it passes over bytes that give no
   * ground for a guess.
   *
   * @param stop it stops at a cut at or soon after this, and the body must go on somewhat further;
   *     if absent, the body's end is the source's end
   * @param dtd only with offset 0
   */
  public UploadStatus send(
      String user,
      String id,
      long offset,
      OptionalLong stop,
      byte @Nullable [] dtd,
      InputStream body)
      throws IOException {
    Upload record = find(user, id);
    OpenUpload upload = new OpenUpload(catalog, record);
    requireSent(upload);
    if (dtd != null) {
      requireDtd(upload, dtd);
    }
    if (record.hasVersion()) {
      if (offset == 0) {
        // The sender would compare packed bytes with the checksum of unpacked ones.
        var _ = uncompressed(body);
      }
      return status(user, id);
    }
    try {
      receiveRange(
          upload, new RangeInput(body, offset, stop.isEmpty()), stop.orElse(Long.MAX_VALUE), dtd);
    } catch (RangeInput.Exhausted tooShort) {
      // It held no whole prolog or no window to guess in, so there is nothing to save.
    } catch (SpinecutException e) {
      return UploadStatus.committed(settle(upload, e));
    }
    return status(user, id);
  }

  private void receiveRange(OpenUpload upload, RangeInput input, long stop, byte @Nullable [] dtd)
      throws IOException {
    SavedWork work =
        requireOpen(upload, checkpoints.loadForRange(upload, stop - input.check().start()));
    input.afterEachRead(upload.keeper(services.peers().concurrency()));
    Receiver receiver = new Receiver(services, upload);
    try (var _ = admit(receiver);
        var heap = prologs.share()) {
      int most = receiver.sizes().most();
      Splitter splitter =
          input.check().start() == 0
              ? start(upload, input, dtd, most, heap)
              : resume(work, prolog(upload, work, heap), input, stop, most);
      if (splitter != null) {
        splitter.askBeforeGrowing(heap.besides());
        splitter.stopNear(stop);
        splitter.stopAt(work.firstStartFrom(stop));
        Checkpointer checkpointer = checkpointer(upload, work.series(), splitter);
        try {
          receiver.receive(splitter, input, checkpointer);
        } finally {
          checkpointer.flush();
        }
      }
    }
  }

  /** A body too short to be saved may leave out the DTD, to learn whether it is compressed. */
  private static Splitter start(
      OpenUpload upload, RangeInput input, byte @Nullable [] dtd, int most, MarkupMemory.Share heap)
      throws IOException {
    Splitter splitter = open(upload, uncompressed(input), dtd, most, heap);
    requireDtd(upload, dtd);
    return splitter;
  }

  private static Splitter open(
      OpenUpload upload,
      InputStream input,
      byte @Nullable [] dtd,
      int most,
      MarkupMemory.Share heap)
      throws IOException {
    Splitter splitter = Splitter.open(input, upload.format(), dtd, most, heap::grow);
    // The splitter's window still has the prolog as it was written.
    XmlHeader header = splitter.prolog().header();
    heap.resize(2L * header.end() + Prolog.heapBytes(header.dtd().length()));
    return splitter;
  }

  private static void requireDtd(OpenUpload upload, byte @Nullable [] dtd) {
    if (checksum(dtd) != upload.dtdChecksum() || differ(digest(dtd), upload.dtdDigest())) {
      throw sourceChanged(
          "this range has another DTD than the 'dtdCrc32c' or 'dtdSha256' that began its upload");
    }
  }

  private Prolog prolog(OpenUpload upload, SavedWork work, MarkupMemory.Share heap) {
    SavedProlog saved =
        work.prolog()
            .orElseThrow(
                () -> work.lacking("START_NOT_SAVED", "send a range at offset 0 before any other"));
    return checkpoints.prolog(upload, saved, heap::grow);
  }

  private static InputStream uncompressed(InputStream input) throws IOException {
    var peeked = new PushbackInputStream(input, Compression.SIGNATURE_BYTES);
    byte[] head = peeked.readNBytes(Compression.SIGNATURE_BYTES);
    if (Compression.isCompressed(head)) {
      throw new SpinecutException(
          Kind.CONFLICT, "COMPRESSED_SOURCE", "unpack the source first, or send it in one request");
    }
    peeked.unread(head);
    return peeked;
  }

  private static @Nullable Splitter resume(
      SavedWork work, Prolog prolog, RangeInput input, long stop, int most) throws IOException {
    long offset = input.check().start();
    Optional<Boundary> known = work.boundaryAt(offset);
    if (known.isPresent()) {
      return Splitter.resume(input, prolog, known.get(), most);
    }
    // A reply in mid-body would break the connection, so a long value is read to its end.
    return Splitter.guess(input, prolog, offset, stop, most);
  }

  /**
   * Makes the version, once the status is complete. Repeating it returns the same version.
   *
   * @param checksum the source's CRC-32C, since nothing else shows that the ranges are of one
   *     source. Only a malformed source, or a version of the first release, needs none
   */
  public Version commit(String user, String id, OptionalLong checksum) {
    return commit(user, id, checksum, "", SkippedLines.NONE, "");
  }

  /**
   * The same for a client's request.
   *
   * @param digest the {@link SourceDigest}, or empty
   * @param skipped the lines that the client has left out
   * @param tokenId of the request, or empty
   */
  public Version commit(
      String user,
      String id,
      OptionalLong checksum,
      String digest,
      SkippedLines skipped,
      String tokenId) {
    Upload record = show(user, id);
    Version version =
        record.hasVersion()
            ? record.getVersion()
            : commit(new OpenUpload(catalog, record).sentWith(tokenId), checksum, digest, skipped);
    VersionInfo info = VersionInfo.of(version);
    OptionalInt stored = info.sourceChecksum();
    if (checksum.isEmpty() && stored.isPresent()) {
      throw checksumRequired();
    }
    if (checksum.isPresent() && stored.isEmpty()) {
      throw new SpinecutException(
          Kind.CONFLICT,
          "SOURCE_CHANGED",
          "this ID's version has no checksum; send the source in one PUT to have it compared");
    }
    if (checksum.isPresent() && stored.getAsInt() != (int) checksum.getAsLong()
        || differ(digest, info.sourceDigest())) {
      throw madeFromOtherBytes(version);
    }
    return version;
  }

  private Version commit(
      OpenUpload upload, OptionalLong checksum, String digest, SkippedLines skipped) {
    requireSent(upload);
    try {
      SavedWork work = requireOpen(upload, checkpoints.loadComplete(upload));
      if (checksum.isPresent()
          && work.whole()
              .filter(it ->
                  it.checksum() != (int) checksum.getAsLong() || differ(digest, work.digest()))
              .isPresent()) {
        throw sourceChanged("other bytes were saved under this ID");
      }
      if (checksum.isEmpty() && work.whole().isPresent()) {
        throw checksumRequired();
      }
      return finish(upload, work, skipped);
    } catch (SpinecutException e) {
      return settle(upload, e).getVersion();
    }
  }

  private static SpinecutException checksumRequired() {
    return new SpinecutException(
        Kind.CONFLICT,
        "CHECKSUM_REQUIRED",
        "ranges may be of different sources, so commit with '?sourceCrc32c=N', where N is the"
            + " CRC-32C of your whole source as an unsigned decimal number");
  }

  /** Gives up an open upload and frees its drafts. Only a new beginning can then use its key. */
  public void abort(String user, String id, Catalog conditional) {
    Upload record = find(user, id);
    boolean hasLapsed = Conventions.hasLapsed(record);
    if (record.getState() == Upload.State.ABORTED && !hasLapsed) {
      return; // The reply to an earlier try may have been lost.
    }
    if (!record.hasVersion() && record.getState() != Upload.State.OPEN && !hasLapsed) {
      throw closed();
    }
    Upload after = conditional.abortUpload(id, record.getAttempt(), ByteString.EMPTY);
    if (after.getState() != Upload.State.ABORTED) {
      throw new SpinecutException(
          Kind.CONFLICT, "UPLOAD_IN_USE", "the upload has committed, or was just resumed");
    }
  }

  Version finish(OpenUpload upload, SavedWork work, SkippedLines skipped) {
    if (!work.chain().isComplete()) {
      throw work.lacking(
          "UPLOAD_INCOMPLETE",
          "the source is saved only up to byte " + work.chain().boundary().offset());
    }
    Spread.requireMachines(services.roster().workers());
    return upload.under().isPresent() && !work.chain().isMalformed()
        ? append(upload, work, skipped)
        : new Finisher(services, manifests, upload, work).finish(skipped);
  }

  /** The document may yet change so that another copy of a refused request would fit it. */
  private Version append(OpenUpload upload, SavedWork work, SkippedLines skipped) {
    try {
      return appender.finish(upload, work, skipped);
    } catch (SpinecutException e) {
      if (isFinal(e) || e.kind() == Kind.NOT_FOUND) {
        upload.refuseAll(e);
      }
      throw e;
    }
  }

  /**
   * After a failure of an upload in ranges: returns its record if another request has committed it
   * meanwhile, which also takes away the drafts that this one was using, and otherwise throws. If
   * the catalog can't say which, that is the error to give, since it is retryable.
   */
  Upload settle(OpenUpload upload, SpinecutException failure) {
    if (isFinal(failure)) {
      refuse(upload, failure);
    }
    Upload record = catalog.upload(upload.id()).orElseThrow(() -> failure);
    if (!record.hasVersion()) {
      throw OpenUpload.refusal(record).orElse(unlessAborted(record, failure));
    }
    return show(record.getUser(), record.getId());
  }

  /**
   * An aborted upload's drafts are deleted. That looks like a fault, but a retry must not follow.
   */
  private static SpinecutException unlessAborted(Upload record, SpinecutException failure) {
    return failure.retryable() && record.getState() == Upload.State.ABORTED ? closed() : failure;
  }

  /** A later attempt may bring another source, but has the same condition. */
  static void refuse(OpenUpload upload, SpinecutException failure) {
    if (isOutrun(failure)) {
      upload.refuseAll(failure);
    } else {
      upload.refuse(failure);
    }
  }

  /** Whether the failure shows that the upload can never commit. */
  private static boolean isFinal(SpinecutException failure) {
    return failure.kind() == Kind.INVALID || isOutrun(failure);
  }

  private static boolean isOutrun(SpinecutException failure) {
    return failure.code().equals("VERSION_MISMATCH");
  }

  private Upload find(String user, String id) {
    return own(user, catalog.upload(id));
  }

  /**
   * The last word of the catalog before a reply shows anything as stored, unless this request has
   * just stored it. No deletion that was asked for earlier can then act on it.
   */
  private Upload show(String user, String id) {
    return stored(own(user, catalog.showUpload(id, user)));
  }

  private Upload stored(Upload record) {
    if (record.hasVersion()) {
      VersionFiles.requireStored(services.peers(), record.getVersion());
    }
    return record;
  }

  static Upload own(String user, Optional<Upload> upload) {
    return upload
        .filter(found -> found.getUser().equals(user))
        .filter(found -> !found.getDocument().equals(Conventions.RESULTS))
        .orElseThrow(() ->
            new SpinecutException(Kind.NOT_FOUND, "NO_SUCH_UPLOAD", "there is no such upload"));
  }

  static SpinecutException closed() {
    return new SpinecutException(
        Kind.CONFLICT,
        "UPLOAD_CLOSED",
        "the upload is closed: its source was malformed, it was aborted, its lease ran out, or the"
            + " document was removed");
  }

  private SliceMemory.Held admit(Receiver receiver) {
    return services.memory().admit(receiver.sizes().expectedLargest() + REQUEST_BYTES);
  }

  private Checkpointer checkpointer(OpenUpload upload, int series, Splitter splitter) {
    return new Checkpointer(services, upload, newPart(), series, splitter.prolog());
  }

  String newPart() {
    return Conventions.SEGMENT_PREFIX + HexFormat.of().toHexDigits(random.nextLong());
  }
}
