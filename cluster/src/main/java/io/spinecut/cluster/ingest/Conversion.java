package io.spinecut.cluster.ingest;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.ingest.ConvertedFiles.Held;
import io.spinecut.cluster.ingest.proto.ConvertedGroup;
import io.spinecut.cluster.storage.Backlog;
import io.spinecut.cluster.storage.Copies;
import io.spinecut.cluster.storage.Envelope;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Groups;
import io.spinecut.cluster.storage.Holdings;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.cluster.storage.Restores;
import io.spinecut.cluster.storage.Throttle;
import io.spinecut.cluster.storage.VersionFiles;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Source;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Spill;
import io.spinecut.tree.memory.Views;
import io.spinecut.tree.spine.ChunkReport;
import io.spinecut.tree.spine.Manifest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to give a version new files: writes chunks beside the old ones, then a manifest,
 * confirms every copy, and only then switches. The new files have an upload ID that follows from
 * the old one, so any later attempt finds what this one has done.
 */
final class Conversion {
  private static final Logger LOG = LoggerFactory.getLogger(Conversion.class);
  private static final int CONFIRM_WIDTH = 64;

  /** A note sends the whole placement to every coordinator, so a large one gets fewer. */
  private static final int GROUPS_PER_NOTE = 400;

  /** The switch is one command, which has every group. Further chunks join the groups in turn. */
  static final int MOST_GROUPS = 4_096;

  /** New chunks are expected to take at most this many times the space of the old. */
  private static final double GROWTH = 1.5;

  /**
   * One group's chunks, and where its new files are.
   *
   * @param holders the disks that may have some, and then those that have the old ones
   * @param moved whatever else was seen of it
   */
  private record Pile(
      int index,
      List<Integer> chunks,
      Holding holding,
      SequencedSet<Long> holders,
      List<Source> moved) {}

  private final Services services;
  private final Peers peers;
  private final Manifests manifests;
  private final Version version;
  private final Placement old;

  private final ConvertedFiles found;
  private final BooleanSupplier stopped;
  private final String upload;

  private final AtomicInteger converted = new AtomicInteger();
  private final AtomicLong notedNanos;

  Conversion(
      Services services,
      Manifests manifests,
      Version version,
      Placement old,
      String upload,
      ConvertedFiles found,
      BooleanSupplier stopped) {
    this.services = services;
    this.peers = services.peers();
    this.manifests = manifests;
    this.version = version;
    this.old = old;
    this.found = found;
    this.stopped = stopped;
    this.upload = upload;
    this.notedNanos = new AtomicLong(peers.concurrency().nanoTime());
  }

  /** The group of each new chunk. It follows from their number, which a manifest tells. */
  private List<Integer> chunkGroups(int chunks) {
    return old.getAppended() ? inTurn(chunks, mostGroups()) : old.getChunkGroupsList();
  }

  static List<Integer> inTurn(int chunks, int mostGroups) {
    return IntStream.range(0, chunks).mapToObj(chunk -> chunk % mostGroups).toList();
  }

  /** A restore may have forgotten a switch of release 0.6.0, which gave each chunk a group. */
  private int mostGroups() {
    boolean hasMore = isRestored() && !found.like(Holdings.of(upload, MOST_GROUPS, 0)).isEmpty();
    return hasMore ? Integer.MAX_VALUE : MOST_GROUPS;
  }

  private List<Pile> piles(int chunks, List<Group> homes) {
    List<Integer> chunkGroups = chunkGroups(chunks);
    int groups = old.getAppended() ? Math.clamp(chunks, 1, mostGroups()) : old.getGroupsCount();
    List<Pile> piles =
        IntStream.range(0, groups)
            .mapToObj(group -> pile(group, homes.get(group % homes.size())))
            .toList();
    for (int chunk = 0; chunk < chunkGroups.size(); chunk++) {
      piles.get(chunkGroups.get(chunk)).chunks.add(chunk);
    }
    return piles;
  }

  /**
   * A group that has moved did so in a history that a restore has undone. It goes on from there.
   */
  private Pile pile(int group, Group home) {
    List<Held> seen = found.like(Holdings.of(upload, group, 0));
    long latest = seen.stream().mapToLong(held -> held.holding().getSince()).max().orElse(0);
    SequencedSet<Long> holders = new LinkedHashSet<>();
    seen.stream()
        .sorted(Comparator.comparingLong(Held::bytes).reversed())
        .forEachOrdered(held -> holders.add(held.worker().getDiskId()));
    holders.addAll(home.getDisksList());
    return new Pile(
        group,
        new ArrayList<>(),
        Holdings.of(upload, group, latest),
        holders,
        latest == 0 ? List.of() : seen.stream().map(Held::source).toList());
  }

  /** Switches to the files of an earlier attempt, if that got as far as the manifest. */
  boolean adopt() {
    var written =
        new ArrayList<>(found.list(Holdings.of(upload, 0, 0), FileName.Kind.MANIFEST).entrySet());
    // A rival's manifest outlasts a switch only on a worker that has been away since.
    written.sort(Comparator.comparingInt(each -> -each.getValue().size()));
    for (var each : written) {
      Supplier<Version> attempt =
          () -> {
            Manifest manifest = Manifest.fromBytes(read(each.getKey(), each.getValue()));
            FileName file = each.getKey();
            List<Pile> piles = piles(ownFiles(manifest).size(), old.getGroupsList());
            List<Group> groups =
                allThatIsLeft(piles, file, manifest)
                    .orElseGet(() -> confirm(piles, file, manifest));
            return commit(groups, file, manifest);
          };
      if (unlessLost(attempt).isPresent()) {
        return true;
      }
    }
    return false;
  }

  /**
   * The copies that were seen, if the old files went with a switch that a restore has forgotten. To
   * wait for three of each would then protect nothing, so the healer is left to make them.
   */
  private Optional<List<Group>> allThatIsLeft(List<Pile> piles, FileName file, Manifest manifest) {
    if (!peers.view().isFormat6()
        || !isRestored()
        || VersionFiles.of(peers, version).areInReach()) {
      return Optional.empty();
    }
    List<FileName> chunks = ownFiles(manifest);
    List<Group> groups =
        piles.stream()
            .flatMap(it ->
                found.asSeen(Holdings.of(upload, it.index, 0), files(it, file, chunks)).stream())
            .toList();
    return Optional.of(groups).filter(it -> it.size() == piles.size());
  }

  private boolean isRestored() {
    return Restores.isRestored(peers.view(), version);
  }

  /** Writes what is left, and switches. */
  boolean run(NewChunks chunks) {
    if (isRestored()) {
      found.requireNoForgottenSwitch(old);
    }
    List<Group> homes = chunks.homes();
    List<Pile> piles = piles(chunks.count(), homes);
    requireRoom(homes);
    note();
    Manifest after = writeAll(piles, chunks);
    if (isRestored() && !new VersionFiles(peers, version, after.sharedSegments()).areInReach()) {
      throw SpinecutException.unavailable(
          "TOO_FEW_COPIES", "files that it shares are out of reach");
    }
    byte[] content = after.toBytes();
    FileName file = FileName.of(FileName.Kind.MANIFEST, 0, content);
    Pile first = piles.getFirst();
    keep(first, services.newFiles().store(disks(first), first.holding, file, content));
    manifests.remember(commit(confirm(piles, file, after), file, after), file, after);
    return true;
  }

  private Manifest writeAll(List<Pile> piles, NewChunks chunks) {
    var saved = found.list(Holdings.drafts(upload), FileName.Kind.CHECKPOINT);
    Map<Long, FileName> checkpoints = new HashMap<>();
    saved.keySet().forEach(file -> checkpoints.put(file.number(), file));
    try (var spill = new Spill()) {
      Function<Pile, List<Supplier<byte[]>>> resumeOrWrite =
          pile ->
              Optional.ofNullable(checkpoints.get((long) pile.index))
                  .flatMap(file ->
                      unlessLost(
                          () -> resume(pile, file, saved.getOrDefault(file, List.of()), spill)))
                  .orElseGet(() -> write(pile, chunks, spill));
      var byPile =
          peers.concurrency().map(piles, width(services.roster().workers()), resumeOrWrite);
      Map<Integer, Supplier<byte[]>> reports = new TreeMap<>();
      for (Pile pile : piles) {
        Iterator<Supplier<byte[]>> own = byPile.get(pile.index).iterator();
        pile.chunks.forEach(chunk -> reports.put(chunk, own.next()));
      }
      return chunks.manifest(Views.map(List.copyOf(reports.values()), Supplier::get));
    }
  }

  /** Half of the cores, and one on each worker at least. */
  private static int width(List<Member> workers) {
    return Math.max(1, Math.max(workers.size(), Roster.cores(workers) / 2));
  }

  /** A conversion that filled the disks would stop ingest, and never free anything. */
  private void requireRoom(List<Group> homes) {
    Map<Long, Long> needed = new HashMap<>();
    for (int index = 0; index < homes.size(); index++) {
      Group group = homes.get(index);
      long bytes = (long) (GROWTH * group.getBytes());
      group.getDisksList().forEach(disk -> needed.merge(disk, bytes, Long::sum));
      for (Held held : found.like(Holdings.of(upload, index, 0))) {
        needed.merge(held.worker().getDiskId(), -held.bytes(), Long::sum);
      }
    }
    if (Conventions.isPurged(upload)) {
      requireRoomAnywhere(needed.values().stream().mapToLong(it -> (long) (it / GROWTH)).sum());
      return;
    }
    for (Member worker : found.workers()) {
      long bytes = needed.getOrDefault(worker.getDiskId(), 0L);
      if (bytes > found.freeBytes(worker)) {
        throw SpinecutException.unavailable(
            "DISK_FULL", worker.getId() + " needs " + bytes + " free bytes for the new files");
      }
    }
  }

  /** A purge can't wait for one full worker, whose chunks go to others. */
  private void requireRoomAnywhere(long bytes) {
    if (bytes > found.workers().stream().mapToLong(it -> Math.max(0, found.freeBytes(it))).sum()) {
      throw SpinecutException.unavailable(
          "DISK_FULL", "the workers need " + bytes + " free bytes for the new files");
    }
  }

  private List<Supplier<byte[]>> resume(
      Pile pile, FileName checkpoint, List<Source> sources, Spill spill) {
    ConvertedGroup group = Envelope.unwrap(read(checkpoint, sources), ConvertedGroup.parser());
    List<FileName> files = new ArrayList<>();
    for (int i = 0; i < pile.chunks.size(); i++) {
      ChunkReport report = report(group.getReports(i));
      files.add(
          new FileName(FileName.Kind.CHUNK, pile.chunks.get(i), report.bytes(), report.checksum()));
    }
    confirm(pile, files);
    advance(files.size());
    return group.getReportsList().stream().map(it -> spill.keep(it.toByteArray())).toList();
  }

  private List<Supplier<byte[]>> write(Pile pile, NewChunks chunks, Spill spill) {
    List<Supplier<byte[]>> reports = new ArrayList<>();
    Throttle throttle = new Throttle(peers.concurrency(), peers.settings().convertBytesPerSecond());
    for (int chunk : pile.chunks) {
      NewFiles.Maker converter = (worker, target) -> chunks.make(chunk, worker, target);
      NewFiles.Stored stored = services.newFiles().store(disks(pile), pile.holding, converter);
      keep(pile, stored);
      reports.add(spill.keep(stored.product().getReport().toByteArray()));
      advance(1);
      throttle.spend(chunks.throttledBytes(chunk));
    }
    if (chunks.isRepeatable()) {
      ConvertedGroup.Builder group = ConvertedGroup.newBuilder();
      reports.forEach(report -> group.addReports(ByteString.copyFrom(report.get())));
      byte[] content = Envelope.wrap(group.build());
      FileName file = FileName.of(FileName.Kind.CHECKPOINT, pile.index, content);
      services.newFiles().store(disks(pile), Holdings.drafts(upload), file, content);
    }
    return reports;
  }

  private void advance(int chunks) {
    converted.addAndGet(chunks);
    if (stopped.getAsBoolean()) {
      throw SpinecutException.unavailable(
          "CONVERSION_STOPPED", "its turn or its node's lease has ended");
    }
    long now = peers.concurrency().nanoTime();
    long last = notedNanos.get();
    long intervals = Math.ceilDiv(old.getGroupsCount(), GROUPS_PER_NOTE);
    if (now - last >= intervals * peers.settings().healInterval().toNanos()
        && notedNanos.compareAndSet(last, now)) {
      unlessLost(() -> {
        note();
        return true;
      });
    }
  }

  /**
   * Shows that it has begun, and its progress. It throws if the version is gone, or the catalog
   * can't switch yet.
   */
  private void note() {
    // A purge shows nothing, since the background would then finish it as a compaction.
    if (!Conventions.isPurged(upload)) {
      peers.catalog().noteConversion(version.getUploadId(), Math.max(1, converted.get()));
    }
  }

  private Version commit(List<Group> groups, FileName file, Manifest manifest) {
    List<FileName> chunks = ownFiles(manifest);
    Placement placement =
        Placement.newBuilder()
            .setUploadId(upload)
            .setChunkFormat(Backlog.formatOf(old, upload))
            .setAppended(old.getAppended() && !upload.equals(Conventions.purged(upload)))
            .addAllChunkGroups(chunkGroups(chunks.size()))
            .addAllGroups(groups)
            .build();
    VersionInfo was = VersionInfo.of(version);
    VersionInfo info =
        VersionInfo.of(
            file,
            manifest,
            was.baseBytes(),
            was.sourceChecksum(),
            was.sourceDigest(),
            was.skipped(),
            was.origin());
    Version switched =
        peers
            .catalog()
            .convert(version.getUploadId(), placement, info.toBytes(), manifest.sharedSegments());
    LOG.info(
        "Version {} of '{}' is {}, with {} new chunks",
        version.getNumber(),
        version.getDocument(),
        old.getAppended() ? "compacted" : "converted",
        chunks.size());
    return switched;
  }

  /** By their numbers. */
  private static List<FileName> ownFiles(Manifest manifest) {
    return IntStream.range(0, manifest.chunkCount())
        .filter(chunk -> manifest.segmentOf(chunk).equals(Manifest.OWN_SEGMENT))
        .mapToObj(chunk -> Manifests.chunkFile(manifest, chunk))
        .toList();
  }

  private static List<FileName> files(Pile pile, FileName manifest, List<FileName> chunks) {
    List<FileName> files = new ArrayList<>(pile.index == 0 ? List.of(manifest) : List.of());
    pile.chunks.forEach(chunk -> files.add(chunks.get(chunk)));
    return files;
  }

  private List<Group> confirm(List<Pile> piles, FileName file, Manifest manifest) {
    List<FileName> chunks = ownFiles(manifest);
    return peers
        .concurrency()
        .map(piles, CONFIRM_WIDTH, pile -> confirm(pile, files(pile, file, chunks)));
  }

  private Group confirm(Pile pile, List<FileName> files) {
    files.forEach(file -> pile.holders.addAll(peers.census().latest().disks(pile.holding, file)));
    List<Member> holders =
        services.newFiles().confirm(disks(pile), pile.holding, files, pile.moved);
    Roster.disks(holders).reversed().forEach(pile.holders::addFirst);
    return Groups.of(holders, files, pile.holding.getSince());
  }

  private static void keep(Pile pile, NewFiles.Stored stored) {
    stored.disks().reversed().forEach(pile.holders::addFirst);
  }

  private static List<Long> disks(Pile pile) {
    return List.copyOf(pile.holders);
  }

  private static ChunkReport report(ByteString bytes) {
    return ChunkReport.fromBytes(bytes.toByteArray());
  }

  private byte[] read(FileName file, List<Source> sources) {
    return new Copies(peers.network()).read(file, sources);
  }

  /** Empty after a retryable failure: what an earlier attempt wrote may have been lost since. */
  private static <T> Optional<T> unlessLost(Supplier<T> work) {
    try {
      return Optional.of(work.get());
    } catch (SpinecutException e) {
      if (!e.retryable()) {
        throw e;
      }
      LOG.info("A conversion goes on without part of its work: {}", e.getMessage());
      return Optional.empty();
    }
  }
}
