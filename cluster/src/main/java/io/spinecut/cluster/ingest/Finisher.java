package io.spinecut.cluster.ingest;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.ingest.proto.DraftCopies;
import io.spinecut.cluster.ingest.proto.Product;
import io.spinecut.cluster.ingest.proto.SavedFile;
import io.spinecut.cluster.ingest.proto.SavedSlice;
import io.spinecut.cluster.ingest.proto.SealRequest;
import io.spinecut.cluster.storage.Backlog;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Groups;
import io.spinecut.cluster.storage.Holdings;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.cluster.storage.VersionFiles;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Origin;
import io.spinecut.formats.Format;
import io.spinecut.formats.SliceChain;
import io.spinecut.formats.input.SkippedLines;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Spill;
import io.spinecut.tree.memory.Views;
import io.spinecut.tree.spine.ChunkPlan;
import io.spinecut.tree.spine.ChunkReport;
import io.spinecut.tree.spine.Manifest;
import io.spinecut.tree.spine.Run;
import io.spinecut.tree.spine.SpinePlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a complete chain of drafts into a committed version: plans, seals, stores the manifest,
 * confirms every copy, and only then commits. A chunk stays with the workers that have its draft,
 * so only runs cross the network on their way to a sealer.
 */
final class Finisher {
  private static final int SEALS_PER_CORE = 3;
  private static final int CONFIRM_WIDTH = 64;
  private static final int COMMIT_TRIES = 4;
  private static final int SPARE_FOLDERS = 100;

  /** To pair no more levels than this is mostly to copy a draft, which each holder can do alone. */
  private static final int FEW_LEVELS = 1_024;

  /** A chunk's file, and the disks that have synced it. */
  private record Written(String file, List<Long> disks) {}

  /** The same with the worker's report of it, which lasts as long as its {@link Spill}. */
  private record Reported(Written chunk, Supplier<byte[]> report) {
    Reported(NewFiles.Stored stored, Spill spill) {
      this(
          new Written(stored.product().getFile(), stored.disks()),
          spill.keep(stored.product().getReport().toByteArray()));
    }
  }

  /** The files of one placement group, and every disk that has been given any of them. */
  private record Pile(int index, List<FileName> files, Set<Long> holders) {}

  private final Services services;
  private final Manifests manifests;
  private final OpenUpload upload;
  private final SliceChain chain;
  private final List<SavedSlice> slices;
  private final OptionalInt sourceChecksum;
  private final String sourceDigest;
  private final Optional<Origin> origin;
  private final Concurrency concurrency;
  private final Runnable heartbeat;
  private final List<Pile> piles = new ArrayList<>();
  private final List<Integer> chunkGroups = new ArrayList<>();

  /** An append's chunks that are empty or hold the source's root. They go with the drafts. */
  private final Set<Integer> temporary = new HashSet<>();

  private List<Written> sealed = List.of();
  private List<Written> added = List.of();
  private @Nullable Manifest ofSealed;
  private long sealedDepth;
  private Catalog.Sharing unshared = Catalog.Sharing.NONE;

  Finisher(Services services, Manifests manifests, OpenUpload upload, SavedWork work) {
    this(
        services,
        manifests,
        upload,
        work.chain(),
        work.proven(),
        work.checksum(),
        work.digest(),
        Optional.empty());
  }

  /** For drafts that were made from another document, and so have no source to compare. */
  Finisher(
      Services services,
      Manifests manifests,
      OpenUpload upload,
      SliceChain chain,
      List<SavedSlice> slices,
      Origin origin) {
    this(services, manifests, upload, chain, slices, OptionalInt.empty(), "", Optional.of(origin));
  }

  /** For an update, which has no drafts. Its manifest goes to these disks, if they are sound. */
  Finisher(
      Services services,
      Manifests manifests,
      OpenUpload upload,
      Optional<Origin> origin,
      List<Long> home) {
    this(
        services,
        manifests,
        upload,
        new SliceChain(Format.XML),
        List.of(),
        OptionalInt.empty(),
        "",
        origin);
    piles.add(new Pile(0, new ArrayList<>(), new LinkedHashSet<>(home)));
  }

  private Finisher(
      Services services,
      Manifests manifests,
      OpenUpload upload,
      SliceChain chain,
      List<SavedSlice> slices,
      OptionalInt sourceChecksum,
      String sourceDigest,
      Optional<Origin> origin) {
    this.services = services;
    this.manifests = manifests;
    this.upload = upload;
    this.chain = chain;
    this.slices = slices;
    this.sourceChecksum = sourceChecksum;
    this.sourceDigest = sourceDigest;
    this.origin = origin;
    this.concurrency = services.peers().concurrency();
    this.heartbeat = upload.heartbeat(services.peers());
  }

  /** Throws the source's first error if it has one. */
  Version finish(SkippedLines skipped) {
    return commit(sealAll().with(skipped.columns()), skipped, Optional.empty());
  }

  /** The same, but it fails with {@code BASE_CHANGED} if the document has a version by then. */
  Version finishFirst(SkippedLines skipped) {
    unshared = Catalog.Sharing.FIRST;
    return finish(skipped);
  }

  /**
   * The last steps, once the manifest's own chunks are stored. An append also has files of its
   * base.
   */
  Version commit(Manifest manifest, SkippedLines skipped, Optional<VersionFiles> shared) {
    byte[] content = manifest.toBytes();
    FileName file = FileName.of(FileName.Kind.MANIFEST, 0, content);
    add(0, file, services.newFiles().store(firstDisks(), holding(0), file, content).disks());
    long baseBytes = manifest.sourceBytes() - chain.bytes();
    Version version =
        commit(
            VersionInfo.of(
                file, manifest, baseBytes, sourceChecksum, sourceDigest, skipped, origin),
            shared);
    manifests.remember(version, file, manifest);
    return version;
  }

  /** The first step alone, after which the chunks can be read until the upload ends. */
  Manifest sealAll() {
    return sealAll(chain.plan());
  }

  /**
   * The same for an append, whose root stands for an element at this depth. It starts afresh if it
   * is called again, but seals again only for another depth.
   */
  Manifest sealBelow(long depth) {
    piles.clear();
    chunkGroups.clear();
    ofSealed = depth == sealedDepth ? ofSealed : null;
    sealedDepth = depth;
    SpinePlan plan = chain.plan(depth - 1);
    IntStream.range(0, slices.size()).forEach(temporary::add);
    plan.pieces().forEach(it -> temporary.remove(it.chunk()));
    plan.pieces().stream()
        .filter(it -> it.depth() <= depth)
        .forEach(it -> temporary.add(it.chunk()));
    return sealAll(plan);
  }

  /** Whether a sealed chunk is in a group, so that the manifest must list it. */
  boolean isPermanent(int chunk) {
    return !temporary.contains(chunk);
  }

  String fileOf(int chunk) {
    return stored(chunk).file();
  }

  private Written stored(int chunk) {
    return chunk < sealed.size() ? sealed.get(chunk) : added.get(chunk - sealed.size());
  }

  /** The folder of a sealed or added chunk on each disk that has it. */
  Map<Long, Holding> copiesOf(int chunk) {
    Map<Long, Holding> copies = new LinkedHashMap<>();
    stored(chunk).disks().forEach(disk -> copies.put(disk, holdingOf(chunk)));
    return copies;
  }

  /** Stores more chunks, which are numbered on from the sealed ones, and returns their reports. */
  List<byte[]> addChunks(List<NewFiles.Maker> makers, Spill spill) {
    return addChunks(
        makers, Collections.nCopies(makers.size(), firstDisks()), makers.size(), spill);
  }

  /** The same, each for its own disks, and so many at once. */
  List<byte[]> addChunks(
      List<NewFiles.Maker> makers, List<List<Long>> homes, int width, Spill spill) {
    Map<Set<Long>, Integer> groups = new HashMap<>(Map.of(Set.copyOf(firstDisks()), 0));
    int first = chunkGroups.size();
    for (List<Long> home : homes) {
      chunkGroups.add(groups.computeIfAbsent(Set.copyOf(home), _ -> piles.size()));
      if (chunkGroups.getLast() == piles.size()) {
        piles.add(new Pile(piles.size(), new ArrayList<>(), new LinkedHashSet<>()));
      }
    }
    List<Reported> reported =
        concurrency.map(
            IntStream.range(0, makers.size()).boxed().toList(),
            width,
            at -> {
              Holding holding = holding(chunkGroups.get(first + at));
              return new Reported(
                  services.newFiles().store(homes.get(at), holding, makers.get(at)), spill);
            });
    added = reported.stream().map(Reported::chunk).toList();
    for (int at = 0; at < added.size(); at++) {
      Written chunk = added.get(at);
      add(chunkGroups.get(first + at), FileName.parse(chunk.file()), chunk.disks());
    }
    return Views.map(reported, it -> it.report().get());
  }

  private Manifest sealAll(SpinePlan plan) {
    formGroups();
    Manifest manifest = ofSealed == null ? sealEach(plan) : ofSealed;
    ofSealed = manifest;
    for (int chunk = 0; chunk < slices.size(); chunk++) {
      if (isPermanent(chunk)) {
        add(
            chunkGroups.get(chunk),
            Manifests.chunkFile(manifest, chunk),
            sealed.get(chunk).disks());
      }
    }
    return manifest;
  }

  private Manifest sealEach(SpinePlan plan) {
    List<Integer> chunks = IntStream.range(0, slices.size()).boxed().toList();
    int width = Math.max(1, SEALS_PER_CORE * Roster.cores(services.roster().workers()));
    try (var spill = new Spill()) {
      List<Reported> reported =
          concurrency.map(chunks, width, chunk -> new Reported(seal(plan.chunk(chunk)), spill));
      sealed = reported.stream().map(Reported::chunk).toList();
      return chain.finish(
          plan, Views.map(reported, it -> ChunkReport.fromBytes(it.report().get())));
    }
  }

  /** Where the sealed files are, with every copy confirmed. */
  Placement placement() {
    return Placement.newBuilder()
        .setUploadId(upload.id())
        .setChunkFormat(Backlog.CHUNK_FORMAT)
        .addAllGroups(concurrency.map(piles, CONFIRM_WIDTH, this::confirm))
        .addAllChunkGroups(chunkGroups)
        .build();
  }

  private void formGroups() {
    record Key(int turn, Set<Long> disks) {}
    Map<Key, Integer> groups = new HashMap<>();
    for (int chunk = 0; chunk < slices.size(); chunk++) {
      SavedSlice slice = slices.get(isPermanent(chunk) ? chunk : 0);
      Key key = new Key(slice.getTurn(), Set.copyOf(slice.getDraft().getDisksList()));
      chunkGroups.add(groups.computeIfAbsent(key, _ -> piles.size()));
      if (groups.size() > piles.size()) {
        piles.add(new Pile(piles.size(), new ArrayList<>(), new LinkedHashSet<>()));
      }
    }
  }

  private void add(int group, FileName file, List<Long> disks) {
    piles.get(group).files.add(file);
    piles.get(group).holders.addAll(disks);
  }

  private NewFiles.Stored seal(ChunkPlan plan) {
    heartbeat();
    NewFiles.Maker sealer =
        (worker, target) ->
            services
                .network()
                .ingest(worker.getAddress())
                .seal(request(plan, worker).setTarget(target).build());
    List<Long> disks = draftDisks(plan.chunk());
    Holding holding = holdingOf(plan.chunk());
    if (chain.isMalformed()) {
      Product report = services.newFiles().makeOnce(disks, holding, sealer);
      return new NewFiles.Stored(report, List.of());
    }
    return plan.incoming().stream().mapToLong(Run::levels).sum() <= FEW_LEVELS
        ? services.newFiles().makeOnEach(disks, holding, sealer)
        : services.newFiles().store(disks, holding, sealer);
  }

  private SealRequest.Builder request(ChunkPlan plan, Member sealer) {
    SealRequest.Builder request =
        SealRequest.newBuilder()
            .setPlan(ByteString.copyFrom(plan.toBytes()))
            .setOwn(copies(plan.chunk(), sealer))
            .setDiscard(chain.isMalformed());
    for (Run run : plan.incoming()) {
      request.addIncoming(copies(run.source(), sealer));
    }
    return request;
  }

  /** The reader's own copy comes first, if it has one. */
  private DraftCopies copies(int chunk, Member reader) {
    SavedFile draft = slices.get(chunk).getDraft();
    LinkedHashSet<Long> disks =
        new LinkedHashSet<>(services.roster().holders(draft, upload.drafts()));
    if (disks.contains(reader.getDiskId())) {
      disks.addFirst(reader.getDiskId());
    }
    return DraftCopies.newBuilder()
        .setFile(draft.getFile())
        .addAllSources(services.roster().sources(disks, upload.drafts()))
        .build();
  }

  /** See {@link OpenUpload#heartbeat}. */
  void heartbeat() {
    heartbeat.run();
  }

  private Version commit(VersionInfo info, Optional<VersionFiles> shared) {
    Catalog.Sharing sharing =
        shared
            .map(it -> new Catalog.Sharing(it.version().getUploadId(), it.segments()))
            .orElse(unshared);
    for (int tries = 1; ; tries++) {
      Placement own = placement();
      if (shared.isPresent() && shared.get().confirm(manifests)) {
        // A repair takes long enough for another worker to fail.
        own = placement();
      }
      try {
        return upload.commit(
            own.toBuilder().setAppended(shared.isPresent()).build(), info.toBytes(), sharing);
      } catch (SpinecutException e) {
        if (!e.retryable() || e.code().equals("BASE_CHANGED") || tries == COMMIT_TRIES) {
          throw e;
        }
        services.peers().view().refresh();
      }
    }
  }

  private Group confirm(Pile pile) {
    List<Member> holders =
        services
            .newFiles()
            .confirm(List.copyOf(pile.holders), holding(pile.index), pile.files, List.of());
    pile.holders.addAll(Roster.disks(holders));
    Group group = Groups.of(holders, pile.files, 0);
    if (upload.under().isEmpty() && !slices.isEmpty()) {
      return group;
    }
    if (holders.stream().anyMatch(it -> hasOthers(it, pile))) {
      group = moveApart(pile);
    }
    // The spare folders of every try then count as having left the group.
    return group.toBuilder().setGeneration(SPARE_FOLDERS).build();
  }

  /** A try on another base leaves files, and a folder with those counts as no copy. */
  private boolean hasOthers(Member holder, Pile pile) {
    try {
      List<FileName> found = services.peers().storage(holder).list(holding(pile.index));
      return FileName.digest(found) != FileName.digest(pile.files);
    } catch (SpinecutException unreachable) {
      return false;
    }
  }

  /** Copies a group to a folder that follows from its files. */
  private Group moveApart(Pile pile) {
    long since = 1L + Math.floorMod(FileName.digest(pile.files), SPARE_FOLDERS);
    List<Member> holders =
        services
            .newFiles()
            .confirm(
                List.copyOf(pile.holders),
                Holdings.of(upload.id(), pile.index, since),
                pile.files,
                services.roster().sources(pile.holders, holding(pile.index)));
    return Groups.of(holders, pile.files, since);
  }

  private List<Long> firstDisks() {
    return slices.isEmpty() ? List.copyOf(piles.getFirst().holders) : draftDisks(0);
  }

  private List<Long> draftDisks(int chunk) {
    return slices.get(chunk).getDraft().getDisksList();
  }

  private Holding holdingOf(int chunk) {
    return isPermanent(chunk) ? holding(chunkGroups.get(chunk)) : upload.drafts();
  }

  private Holding holding(int group) {
    return Holdings.of(upload.id(), group, 0);
  }
}
