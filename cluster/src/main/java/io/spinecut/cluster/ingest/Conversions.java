package io.spinecut.cluster.ingest;

import io.spinecut.cluster.catalog.proto.Document;
import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.Lineage;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.ingest.RepackedChunks.Aim;
import io.spinecut.cluster.ingest.RepackedChunks.Bound;
import io.spinecut.cluster.storage.Backlog;
import io.spinecut.cluster.storage.Concurrency.Pending;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.cluster.storage.Restores;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.splice.Repacking;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Converts what an earlier release stored, and compacts what appends have left, one version at a
 * time. A lease keeps the work on one coordinator, but any number are safe at once: only one
 * switches.
 */
public final class Conversions implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Conversions.class);
  private static final String LEASE = "conversion";

  /** The longest rest, in healing intervals. It doubles after each pass that only fails. */
  private static final int LONGEST_REST = 8;

  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(10);

  private final String node;
  private final Services services;
  private final Peers peers;
  private final Manifests manifests;
  private volatile boolean stopped;
  private volatile boolean failed;
  private @Nullable Pending<Boolean> running;
  private long dueNanos;
  private int rest;
  private int rested;

  /** Where the catalog was at the start of the last pass that left nothing to do. */
  private volatile List<Long> settledAt = List.of();

  /** Where a forgotten switch can be. Workers that joined after a backup register in their time. */
  private record Scope(long epoch, boolean isFormat6, Set<Long> disks) {}

  /** The last in which this node has looked for every forgotten switch. */
  private volatile @Nullable Scope searched;

  /** That of the last pass. */
  private volatile @Nullable Scope tried;

  /** The uploads of the versions that were the latest at the last pass. */
  private volatile Set<String> wereLatest = Set.of();

  /** The latest versions that are known not to be worth compacting to some aim. */
  private final Map<String, Aim> compact = new ConcurrentHashMap<>();

  /** By name. */
  private final Map<String, BusyDocument> busy = new ConcurrentHashMap<>();

  /** The uploads of this node's turns that had no room for all gaps, while they are the latest. */
  private final Set<String> withOmittedGaps = ConcurrentHashMap.newKeySet();

  Conversions(String node, Services services, Manifests manifests) {
    this.node = node;
    this.services = services;
    this.peers = services.peers();
    this.manifests = manifests;
    this.dueNanos = peers.concurrency().nanoTime();
  }

  /** Call it often, from one thread. While this node has the lease, it keeps a pass going. */
  public void tick() {
    Duration interval = peers.settings().healInterval();
    long now = peers.concurrency().nanoTime();
    if (now - dueNanos < 0) {
      return;
    }
    dueNanos = now + interval.toNanos();
    if (position().equals(settledAt)
        || peers.view().placements().stream().allMatch(it -> Backlog.laterUploads(it).isEmpty())) {
      return;
    }
    stopped = !peers.acquireLease(LEASE, node);
    Pending<Boolean> last = running;
    if (last != null && last.isDone()) {
      running = null;
      rested = 0;
      rest = Math.clamp(2L * rest, 1, LONGEST_REST);
      rest = last.join() || !failed ? 0 : rest;
    }
    if (!stopped && running == null && (++rested >= rest || !scope().equals(tried))) {
      running = peers.concurrency().fork(this::pass);
    }
  }

  private Scope scope() {
    long epoch = peers.view().position().epoch();
    return new Scope(
        epoch,
        peers.view().isFormat6(),
        epoch == 0
            ? Set.of()
            : Set.copyOf(
                Roster.disks(
                    peers.view().members().stream()
                        .filter(it -> !MemberStates.isDead(it))
                        .toList())));
  }

  private List<Long> position() {
    return List.of(peers.view().position().epoch(), peers.view().revision());
  }

  /**
   * Returns whether it switched any version. Those that are converted already go first: after a
   * restore their old files may be gone, and queries wait for them.
   */
  public boolean pass() {
    peers.view().refresh();
    List<Long> start = position();
    failed = true;
    var pass = new Pass();
    tried = pass.scope;
    pass.run();
    failed = pass.hasFailed;
    if (!pass.hasFailed && !pass.isWaiting && pass.switched.isEmpty()) {
      settledAt = start;
    }
    return !pass.switched.isEmpty();
  }

  private final class Pass {
    private final Scope scope = scope();
    private final Backlog backlog = Backlog.of(peers.view());

    /** By the upload of their latest version. */
    private final Map<String, Document> documents =
        peers.catalog().documents().stream()
            .collect(Collectors.toMap(it -> it.getLatest().getUploadId(), it -> it));

    private final Set<String> switched = new HashSet<>();
    private final Set<String> unfinished = new HashSet<>();
    private boolean hasFailed;
    private boolean isWaiting;

    void run() {
      withOmittedGaps.retainAll(documents.keySet());
      List<Placement> old = mostWantedFirst(backlog.placements().stream());
      List<Placement> appended =
          mostWantedFirst(
              Backlog.versions(peers.view()).stream()
                  .filter(it -> it.getAppended() && !laterUploads(it).isEmpty()));
      adopt(Stream.concat(old.stream(), appended.stream()));
      if (peers.settings().converts()
          && peers.view().members().stream().noneMatch(Backlog::lacksChunkFormat)) {
        old.forEach(this::convert);
        Set<String> namingOld = namingReplacedChunks();
        for (Placement placement : appended) {
          boolean isDue = isBegun(placement) || namingOld.contains(placement.getUploadId());
          compact(placement, isDue);
        }
        documents.values().stream()
            .sorted(Comparator.comparing(Document::getName))
            .forEachOrdered(this::compactIfNeverIdle);
      }
      wereLatest = documents.keySet();
      compact.keySet().retainAll(wereLatest);
      busy.keySet()
          .retainAll(
              documents.values().stream().map(Document::getName).collect(Collectors.toSet()));
    }

    /** Most queries read the latest version. */
    private List<Placement> mostWantedFirst(Stream<Placement> placements) {
      return placements
          .sorted(
              Comparator.comparing((Placement each) -> !documents.containsKey(each.getUploadId()))
                  .thenComparingLong(
                      each -> each.getGroupsList().stream().mapToLong(Group::getBytes).sum()))
          .toList();
    }

    /** Asking every worker is dear. It is done at the start, and after a failure or a restore. */
    private void adopt(Stream<Placement> candidates) {
      List<Placement> suspects =
          candidates.filter(it -> !scope.equals(searched) || isBegun(it)).toList();
      if (suspects.isEmpty()) {
        return;
      }
      ConvertedFiles found = ConvertedFiles.survey(peers, suspects);
      boolean hasOlder = found.workers().stream().anyMatch(Backlog::lacksChunkFormat);
      isWaiting = hasOlder || (scope.epoch > 0 && found.unheard() > 0);
      if (!hasOlder) {
        suspects.stream().filter(found::isBegun).forEachOrdered(it -> adopt(it, found));
      }
      if (!isWaiting && !hasFailed) {
        searched = scope;
      }
    }

    private boolean isBegun(Placement placement) {
      return placement.getConvertedChunks() > 0 || unfinished.contains(placement.getUploadId());
    }

    private void adopt(Placement placement, ConvertedFiles found) {
      unfinished.add(placement.getUploadId());
      for (String upload : laterUploads(placement)) {
        attempt(
            placement,
            () ->
                conversion(placement, upload, found, () -> false)
                    .filter(Conversion::adopt)
                    .isPresent());
        if (switched.contains(placement.getUploadId())) {
          // It may have been compacted again.
          peers
              .catalog()
              .placement(upload)
              .filter(it -> it.getAppended() && found.isBegun(it))
              .ifPresent(it -> adopt(it, found));
          return;
        }
      }
      hasFailed = true;
    }

    private void convert(Placement placement) {
      attempt(
          placement,
          () ->
              stored(placement)
                  .filter(old ->
                      write(placement, new ReformattedChunks(old, placement.getGroupsList())))
                  .isPresent());
    }

    /** The uploads of the listed versions that name chunks of which there are converted copies. */
    private Set<String> namingReplacedChunks() {
      peers.view().refresh();
      List<Placement> left = Backlog.of(peers.view()).placements();
      Set<String> replaced =
          peers.view().placements().stream()
              .filter(
                  it -> Backlog.isUnconverted(it) && it.getOutlivedVersion() && !left.contains(it))
              .map(Placement::getUploadId)
              .collect(Collectors.toSet());
      return peers
          .view()
          .versionsOf(replaced, _ -> true)
          .map(Version::getUploadId)
          .collect(Collectors.toSet());
    }

    /**
     * Chunks are written only once appends have paused, since the next would name the old ones.
     * Whoever began a compaction has seen that pause.
     */
    private void compact(Placement placement, boolean isDue) {
      String upload = placement.getUploadId();
      if (Conventions.isPurged(Backlog.laterUploads(placement).getFirst())) {
        // It has had all its compactions.
        return;
      }
      Document document = documents.get(upload);
      isWaiting |= document != null && !wereLatest.contains(upload);
      Aim aim =
          document != null
                  && (isBegun(placement)
                      || (wereLatest.contains(upload) && !awaitsOperator(document)))
              ? aim(document)
              : Aim.FORMAT;
      if (!isDue && (aim == Aim.FORMAT || compact.get(upload) == aim)) {
        return;
      }
      attempt(
          placement,
          () -> {
            Optional<RepackedChunks> plan = plan(placement, aim, Bound.WIDEST);
            if (plan.isPresent() && !isDue && !plan.get().changesAnything()) {
              compact.put(upload, aim);
              return false;
            }
            if (plan.isEmpty() || document == null) {
              return plan.filter(chunks -> write(placement, chunks)).isPresent();
            }
            if (!isDue && busy(document).prefersTurn(document.getLatest().getNumber())) {
              isWaiting = true;
              return false;
            }
            try {
              return write(placement, plan.get());
            } finally {
              busy(document).noteCompaction(hasNewerVersion(document));
            }
          });
    }

    private boolean hasNewerVersion(Document document) {
      return latest(document).getNumber() > document.getLatest().getNumber();
    }

    /** Takes a turn among a busy document's appends, if its last version was worth one. */
    private void compactIfNeverIdle(Document document) {
      String upload = document.getLatest().getUploadId();
      if (compact.containsKey(upload) || awaitsOperator(document)) {
        Optional.ofNullable(busy.get(document.getName())).ifPresent(BusyDocument::countAnew);
        return;
      }
      if (Lineage.of(upload) == Lineage.COMPACTED || Lineage.of(upload) == Lineage.CONVERTED) {
        return;
      }
      if (!wereLatest.contains(upload)) {
        busy(document).noteNewerVersion();
      }
      if (busy.get(document.getName()) instanceof BusyDocument state && state.isDue()) {
        state.countAnew();
        attempt(upload, () -> isWorthATurn(document) && compactInTurn(document));
      }
    }

    /** Newer versions may share a restored one's files, from workers that the backup lacks. */
    private boolean awaitsOperator(Document document) {
      return Restores.isRestored(peers.view(), document.getLatest()) && !hasRetention(document);
    }

    private void attempt(Placement placement, BooleanSupplier switches) {
      String upload = placement.getUploadId();
      if (!switched.contains(upload)) {
        attempt(upload, () -> unlessRemoved(placement, switches));
      }
    }

    private void attempt(String upload, BooleanSupplier switches) {
      try {
        hasFailed |= stopped;
        if (!stopped && switches.getAsBoolean()) {
          switched.add(upload);
        }
      } catch (SpinecutException e) {
        hasFailed = true;
        LOG.warn("Upload {} is not converted yet, and stays in use: {}", upload, e.getMessage());
      }
    }
  }

  /**
   * The version isn't held. Once it is removed, its old and new files are deleted under the work.
   */
  private boolean unlessRemoved(Placement placement, BooleanSupplier work) {
    try {
      return work.getAsBoolean();
    } catch (SpinecutException e) {
      if (version(placement).isPresent()) {
        throw e;
      }
      LOG.info("Upload {} needs no new files, as its version has gone", placement.getUploadId());
      return false;
    }
  }

  private static boolean hasRetention(Document document) {
    return document.getKeepVersions() > 0 && !document.getRetentionSuspended();
  }

  private static Aim aim(Document document) {
    return hasRetention(document) || document.getVersionCount() == 1
        ? Aim.SPEED_AND_SPACE
        : Aim.SPEED;
  }

  private BusyDocument busy(Document document) {
    return busy.computeIfAbsent(document.getName(), _ -> new BusyDocument(peers));
  }

  private Version latest(Document document) {
    return peers.catalog().resolve(document.getName(), Conventions.LATEST, Duration.ZERO);
  }

  /** A version that goes before it can be judged is no reason to leave the next alone. */
  private boolean isWorthATurn(Document document) {
    Optional<Placement> last = compactable(latest(document).getUploadId());
    return last.filter(it ->
            unlessRemoved(it, () -> shortPlan(it, document).isPresent()) || version(it).isEmpty())
        .isPresent();
  }

  private boolean compactInTurn(Document document) {
    Pending<Boolean> work;
    var isOver = new AtomicBoolean();
    var begun = new AtomicReference<RepackedChunks>();
    boolean hasTimeToSpare;
    try (var _ = new Turns(peers).take(document.getName(), LEASE + " " + node, () -> {})) {
      work = peers.concurrency().fork(() -> compactLatest(document, begun::set, isOver::get));
      peers.concurrency().awaitAny(List.of(work), LONGEST_PAUSE.dividedBy(2));
      hasTimeToSpare = work.isDone();
      peers.concurrency().awaitAny(List.of(work), LONGEST_PAUSE.dividedBy(2));
    }
    Optional<RepackedChunks> plan = Optional.ofNullable(begun.get());
    if (!work.isDone()) {
      // The next append names the old chunks, so more new ones would only take space.
      isOver.set(true);
      busy(document).noteOverrun(plan.map(RepackedChunks::made).orElse(0));
    }
    if (plan.filter(RepackedChunks::leavesMostlyWaste).isPresent()) {
      busy(document).hurry();
    }
    boolean hasSwitched = work.join();
    plan.filter(_ -> hasSwitched && hasTimeToSpare)
        .ifPresent(it -> busy(document).noteTimeToSpare(it.made()));
    return hasSwitched;
  }

  private boolean compactLatest(
      Document document, Consumer<RepackedChunks> begun, BooleanSupplier isOver) {
    Version latest = latest(document);
    Optional<Placement> placement =
        compactable(latest.getUploadId()).filter(_ -> !Restores.isRestored(peers.view(), latest));
    Optional<RepackedChunks> plan = placement.flatMap(it -> shortPlan(it, document));
    plan.ifPresent(begun);
    if (plan.filter(RepackedChunks::omitsGaps).isPresent()) {
      withOmittedGaps.add(Conventions.compacted(latest.getUploadId()));
    }
    return plan.isPresent() && write(placement.orElseThrow(), plan.get(), isOver);
  }

  /** A version gets one turn at most, which leaves its other compactions for the whole plan. */
  private Optional<Placement> compactable(String upload) {
    return peers
        .catalog()
        .placement(upload)
        .filter(it -> it.getAppended() && isFirstCompaction(it));
  }

  private Optional<RepackedChunks> shortPlan(Placement placement, Document document) {
    Bound bound = busy(document).bound(services.roster().workers().size());
    return plan(placement, aim(document), bound).filter(RepackedChunks::changesAnything);
  }

  /** A node of release 0.4.0 knows of no second compaction, so that waits for it. */
  private Optional<RepackedChunks> plan(Placement placement, Aim aim, Bound bound) {
    return stored(placement)
        .filter(_ -> isFirstCompaction(placement) || !Backlog.hasOlderInService(peers.view()))
        .flatMap(old ->
            successors(old)
                .map(it ->
                    new RepackedChunks(
                        old, it, aim, bound, withOmittedGaps.contains(placement.getUploadId()))));
  }

  private static boolean isFirstCompaction(Placement placement) {
    return Lineage.of(placement.getUploadId()) != Lineage.COMPACTED;
  }

  /** Those that the catalog can switch to. Before format 6 a version is compacted only once. */
  private List<String> laterUploads(Placement placement) {
    String first = Conventions.compacted(placement.getUploadId());
    return Backlog.laterUploads(placement).stream()
        .filter(it -> peers.view().isFormat6() || !placement.getAppended() || it.equals(first))
        .toList();
  }

  /** The converted copies of a version's older segments, once there is one of each. */
  private Optional<Map<String, Repacking.Successor>> successors(StoredChunks old) {
    Map<String, Repacking.Successor> successors = new TreeMap<>();
    for (String segment : old.manifest().sharedSegments()) {
      if (Backlog.isUnconverted(peers.view().placement(old.version(), segment))) {
        Optional<Upload> copy = peers.catalog().upload(Conventions.converted(segment));
        if (copy.isEmpty()) {
          return Optional.empty();
        }
        successors.put(
            segment,
            new Repacking.Successor(copy.get().getId(), manifests.load(copy.get().getVersion())));
      }
    }
    return Optional.of(successors);
  }

  private Optional<StoredChunks> stored(Placement placement) {
    return version(placement).map(it -> new StoredChunks(services, it, manifests.load(it)));
  }

  private boolean write(Placement placement, NewChunks chunks) {
    return write(placement, chunks, () -> false);
  }

  private boolean write(Placement placement, NewChunks chunks, BooleanSupplier isOver) {
    ConvertedFiles found = ConvertedFiles.survey(peers, List.of(placement));
    return conversion(placement, Backlog.laterUploads(placement).getFirst(), found, isOver)
        .filter(it -> it.run(chunks))
        .isPresent();
  }

  /**
   * The catalog is asked after the survey, so what that found was not placed by a rival's switch.
   */
  private Optional<Conversion> conversion(
      Placement placement, String upload, ConvertedFiles found, BooleanSupplier isOver) {
    return version(placement)
        .map(it ->
            new Conversion(
                services,
                manifests,
                it,
                placement,
                upload,
                found,
                () -> stopped || isOver.getAsBoolean()));
  }

  /** The version that stored a segment, if the segment can still be switched. */
  private Optional<Version> version(Placement placement) {
    String upload = placement.getUploadId();
    return peers
        .catalog()
        .upload(upload)
        .filter(record ->
            record.getState() == Upload.State.COMMITTED
                || (record.getState() == Upload.State.SHARED
                    && !placement.getAppended()
                    && peers.catalog().upload(Conventions.converted(upload)).isEmpty()))
        .map(Upload::getVersion);
  }

  /** A pass that is running ends after the chunks at hand. */
  @Override
  public void close() {
    stopped = true;
  }
}
