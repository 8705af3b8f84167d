package io.spinecut.cluster.ingest;

import io.spinecut.cluster.catalog.Reads;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.cluster.ingest.proto.Product;
import io.spinecut.cluster.ingest.proto.SavedFile;
import io.spinecut.cluster.ingest.proto.SavedSlice;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.cluster.storage.VersionFiles;
import io.spinecut.cluster.storage.proto.Origin;
import io.spinecut.cluster.storage.proto.Target;
import io.spinecut.formats.Format;
import io.spinecut.formats.Passage;
import io.spinecut.formats.SliceChain;
import io.spinecut.formats.SliceReport;
import io.spinecut.formats.input.SkippedLines;
import io.spinecut.tree.CsvColumns;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.spine.Manifest;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An upload whose text the workers write themselves. It runs their tasks as it would a source's
 * slices, going round those that fail, and then seals and commits the drafts like any others.
 */
public final class Assembly {
  /** The work has failed, but must be done again for a request that has joined it since. */
  public static final String RESUMED = "UPLOAD_RESUMED";

  /** For each worker core, one task computes while another fetches or stores. */
  private static final int TASKS_PER_CORE = 2;

  /** After this long, appends no longer wait for work that reads their document. */
  private static final Duration LONGEST_TURN = Duration.ofSeconds(15);

  /** Has a worker tokenize one {@link Passage} into a draft on the target. */
  public interface Drafter {
    Product draft(int slice, Member worker, Target target);
  }

  private final Services services;
  private final Manifests manifests;
  private final Turns turns;
  private final OpenUpload upload;
  private final boolean wasCommitted;
  private SliceChain chain = new SliceChain(Format.XML);
  private List<SavedSlice> slices = List.of();
  private long dealt;
  private List<Member> teamed = List.of();
  private List<List<Long>> teamsByTurn = List.of();
  private volatile @Nullable SpinecutException stopReason;
  private volatile Reads reads = Reads.UNKNOWN;
  private volatile boolean lostItsToken;
  private volatile Runnable tokenCheck = () -> {};

  Assembly(Services services, Manifests manifests, Turns turns, Upload record, Delivery delivery) {
    this.services = services;
    this.manifests = manifests;
    this.turns = turns;
    this.upload = new OpenUpload(services.peers().catalog(), record).sentWith(delivery.tokenId());
    this.wasCommitted = record.hasVersion();
  }

  public String id() {
    return upload.id();
  }

  /** Whether its key had made a version before it was begun. */
  public boolean wasCommitted() {
    return wasCommitted;
  }

  /** The committed version, by the catalog's last word before a reply shows it as stored. */
  public Version version() {
    Version version =
        services.peers().catalog().showUpload(id(), upload.user()).orElseThrow().getVersion();
    VersionFiles.requireStored(services.peers(), version);
    return version;
  }

  public int cores() {
    return Math.max(1, Roster.cores(services.roster().workers()));
  }

  public int sliceBytes(long textBytes) {
    return SliceSizes.of(textBytes, services.roster().workers(), mostSliceBytes()).at(0);
  }

  public int mostSliceBytes() {
    return services.peers().settings().maxSliceBytes();
  }

  /**
   * Runs so many tasks, each on some worker until it succeeds, and gives their results in order.
   */
  public <T> List<T> compute(int count, BiFunction<Integer, Member, T> task) {
    long first = dealt;
    dealt += count;
    List<List<Long>> teams = teams();
    return each(
        count,
        (at, going) ->
            services
                .newFiles()
                .computeOnce(
                    teams.get(Math.floorMod(first + at, teams.size())),
                    worker -> {
                      going.accept(worker);
                      return task.apply(at, worker);
                    }));
  }

  /**
   * The same with a task for each of some disks. It goes to that disk's worker, unless that one is
   * in trouble.
   */
  public <T> List<T> computeNear(List<Long> disks, BiFunction<Integer, Member, T> task) {
    Map<Long, Integer> counts = new HashMap<>();
    int[] turns = disks.stream().mapToInt(it -> counts.merge(it, 1, Integer::sum)).toArray();
    // Only some run at once, so the disks take turns.
    List<Integer> order =
        IntStream.range(0, turns.length)
            .boxed()
            .sorted(Comparator.comparingInt(at -> turns[at]))
            .toList();
    var results = new AtomicReferenceArray<T>(turns.length);
    List<T> inTurns =
        each(
            turns.length,
            (place, going) ->
                services
                    .newFiles()
                    .computeAt(
                        disks.get(order.get(place)),
                        worker -> {
                          going.accept(worker);
                          return task.apply(order.get(place), worker);
                        }));
    IntStream.range(0, turns.length).forEach(at -> results.set(order.get(at), inTurns.get(at)));
    return IntStream.range(0, turns.length).mapToObj(results::get).toList();
  }

  /** Has all of the document's slices drafted, on three machines each. */
  public void draft(Format format, int count, Drafter drafter) {
    List<List<Long>> teams = teams();
    slices = each(count, (at, going) -> save(at, teams, drafter, going));
    chain = new SliceChain(format);
    for (int at = 0; !chain.isComplete(); at++) {
      SliceReport report = SliceReport.fromBytes(slices.get(at).getReport().toByteArray());
      if (report.error() != null) {
        throw report.error().toException();
      }
      if (!chain.add(Passage.following(chain.boundary(), report))) {
        throw new IllegalStateException("slice " + at + " doesn't follow the one before it");
      }
    }
  }

  private SavedSlice save(
      int slice, List<List<Long>> teams, Drafter drafter, Consumer<Member> going) {
    int turn = slice % teams.size();
    NewFiles.Stored draft =
        services
            .newFiles()
            .store(
                teams.get(turn),
                upload.drafts(),
                (worker, target) -> {
                  going.accept(worker);
                  return drafter.draft(slice, worker, target);
                });
    return SavedSlice.newBuilder()
        .setDraft(
            SavedFile.newBuilder().setFile(draft.product().getFile()).addAllDisks(draft.disks()))
        .setReport(draft.product().getReport())
        .setTurn(turn)
        .build();
  }

  /** By turn. A deal takes workers × workers steps, so it stands until they change. */
  private List<List<Long>> teams() {
    return services
        .newFiles()
        .persist(() -> {
          List<Member> workers = services.roster().workers();
          if (teamed.isEmpty() || !workers.equals(teamed)) {
            teamsByTurn = deal(workers);
            teamed = workers;
          }
          return teamsByTurn;
        });
  }

  private List<List<Long>> deal(List<Member> workers) {
    Dealer dealer = new Dealer(id(), workers);
    return IntStream.iterate(0, turn -> dealer.turn(turn) == turn, turn -> turn + 1)
        .mapToObj(turn -> Roster.disks(dealer.group(turn)))
        .toList();
  }

  private <T> List<T> each(int count, BiFunction<Integer, Consumer<Member>, T> work) {
    int width = TASKS_PER_CORE * cores();
    var round =
        new HedgedRound(services.peers().concurrency(), services.roster().suspects(), width);
    return services
        .peers()
        .concurrency()
        .map(
            IntStream.range(0, count).boxed().toList(),
            width,
            at -> {
              requireWanted();
              return round.run(going -> work.apply(at, going));
            });
  }

  /**
   * Does work on versions that were held for it. A hold lapses while its coordinator is paused or
   * cut off. That must not end the upload, since another run finds its versions anew.
   */
  public <T> T reading(List<Version> sources, Supplier<T> work) {
    upload.noteReads(sources);
    reads = Reads.of(sources);
    try {
      return work.get();
    } catch (SpinecutException e) {
      if (e.retryable() || areStored(sources)) {
        throw e;
      }
      throw SpinecutException.unavailable(
          "BASE_CHANGED", "the files that it read were removed or replaced; send this again");
    }
  }

  /** What the work is {@link #reading}. */
  public Reads reads() {
    return reads;
  }

  private boolean areStored(List<Version> sources) {
    try {
      // A purge gives the versions that it keeps new files, and deletes the old though they are
      // held.
      List<Version> now = services.peers().catalog().holdAll(sources, Duration.ofSeconds(1));
      return Reads.of(now).equals(Reads.of(sources));
    } catch (SpinecutException e) {
      if (e.kind() != SpinecutException.Kind.NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }

  /**
   * Makes the version from the drafts.
   *
   * @param durations what {@link #durationsOf} gave for its sources
   */
  public void commit(Origin origin, CsvColumns durations) {
    requireWanted();
    var finisher = new Finisher(services, manifests, upload, chain, slices, origin);
    var _ =
        finisher.commit(finisher.sealAll().with(durations), SkippedLines.NONE, Optional.empty());
  }

  /**
   * In place of drafts and their {@link #commit}, for an update of its document's latest version.
   */
  public Revising revising(Version base) {
    return new Revising(services, manifests, upload, this::requireWanted, base);
  }

  /** Gives it up, with nothing stored. */
  public void abort() {
    upload.abort();
  }

  /** The same, and requests that name it get this error. */
  public void refuse(SpinecutException reason) {
    upload.refuse(reason);
  }

  public Manifest manifestOf(Version source) {
    return manifests.load(source);
  }

  /** The columns that are known to hold seconds in each of some versions that has their name. */
  public CsvColumns durationsOf(List<Version> sources) {
    List<Manifest> all = sources.stream().map(manifests::load).toList();
    Map<String, CsvColumns.Content> durations = new HashMap<>();
    all.forEach(it -> durations.putAll(it.csvColumns().byName()));
    durations.keySet().removeIf(name -> !all.stream().allMatch(it -> hasOnlySeconds(it, name)));
    return new CsvColumns(durations);
  }

  private static boolean hasOnlySeconds(Manifest source, String name) {
    return source.csvColumns().byName().get(name) instanceof CsvColumns.Content content
        ? content.equals(CsvColumns.Content.SECONDS)
        : !source.profile().mayOccur(LabelTest.named(NodeKind.ELEMENT, name));
  }

  /**
   * Does work that ends with the {@link #commit}. It gives nothing if that fails because a rival
   * under the same key has made the version. A final error is given only once the upload is
   * aborted.
   */
  public <T> Optional<T> attempt(Supplier<T> work) {
    try {
      return Optional.of(work.get());
    } catch (SpinecutException e) {
      SpinecutException met = Objects.requireNonNullElse(stopReason, e);
      SpinecutException cause =
          met.code().equals(Refusals.tokenInvalid().code()) ? loseToken() : met;
      if (!cause.retryable()) {
        Uploads.refuse(upload, cause);
      }
      Upload now = services.peers().catalog().upload(id()).orElseThrow(() -> cause);
      if (now.hasVersion()) {
        return Optional.empty();
      }
      if (now.getState() != Upload.State.OPEN) {
        // Its drafts are being deleted, which may be what the work has met.
        throw OpenUpload.refusal(now).orElseGet(Uploads::closed);
      }
      throw cause.retryable()
          ? cause
          : SpinecutException.unavailable(RESUMED, "this ID was begun again; repeat the request");
    }
  }

  /** The work goes on between requests, and so ends once the last one's token fails this check. */
  public void workFor(Delivery delivery, Runnable check) {
    tokenCheck = check;
    var _ = upload.sentWith(delivery.tokenId());
    upload.checkBeforeCommit(() -> {
      services.peers().view().refresh();
      requireToken();
    });
  }

  private void requireToken() {
    try {
      tokenCheck.run();
    } catch (SpinecutException e) {
      if (e.retryable()) {
        throw e;
      }
      throw loseToken();
    }
  }

  /** The refusal is shown to the user's other tokens too, which are not at fault. */
  private SpinecutException loseToken() {
    lostItsToken = true;
    return Refusals.conflict(
        "UPLOAD_CLOSED",
        "The token that asked for this work was revoked or has expired. Nothing is stored, so begin again.");
  }

  public boolean hasLostItsToken() {
    return lostItsToken;
  }

  /** Does work that reads its own document in a turn among the appends, lest they overtake it. */
  public <T> T inTurn(Supplier<T> work) {
    try (Turns.Turn turn = turns.take(upload.document(), id(), this::requireWanted)) {
      turn.endAfter(LONGEST_TURN);
      // A rival may have committed this upload, whose folders must then get no more files.
      upload.renew();
      return work.get();
    }
  }

  /**
   * If its own document is among the sources, it commits only directly after the newest version of
   * that which it reads. A condition names the version to replace instead. That can't be an earlier
   * one: the later could be removed before the commit, but its rows would stay.
   */
  public void follow(List<Version> sources) {
    Version read =
        sources.stream()
            .filter(it -> it.getDocument().equals(upload.document()))
            .max(Comparator.comparingLong(Version::getNumber))
            .orElse(null);
    if (read == null) {
      return;
    }
    OptionalLong condition = upload.ifMatch();
    if (condition.isEmpty()) {
      upload.follow(read);
    } else if (read.getNumber() > condition.getAsLong()) {
      throw OpenUpload.outrun(upload.document(), condition.getAsLong());
    }
  }

  /** Renews the lease, and stops the work if the upload can no longer commit. */
  public void renew() {
    try {
      upload.renew();
      upload.requireNotOvertaken();
      requireToken();
    } catch (SpinecutException e) {
      if (!e.retryable()) {
        stop(e);
      }
    }
  }

  /** No further task starts, and the work throws the reason. */
  public void stop(SpinecutException reason) {
    stopReason = reason;
  }

  public boolean isStopped() {
    return stopReason != null;
  }

  private void requireWanted() {
    if (stopReason instanceof SpinecutException reason) {
      throw reason;
    }
  }
}
