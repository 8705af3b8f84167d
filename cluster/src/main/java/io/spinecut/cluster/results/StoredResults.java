package io.spinecut.cluster.results;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.Reads;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.catalog.state.QueryVersions;
import io.spinecut.cluster.results.proto.ResultRecord;
import io.spinecut.cluster.results.proto.ShelfAddress;
import io.spinecut.cluster.storage.Holdings;
import io.spinecut.cluster.storage.Spread;
import io.spinecut.query.Query;
import io.spinecut.query.wire.Wire;
import io.spinecut.results.store.Shelf;
import io.spinecut.results.store.StoredTable;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.MemoryPool;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A coordinator's way to the results that are stored. In the catalog a result is an upload that
 * never commits. Its parts are the table's index, and the name of another such upload for each
 * attempt to store it, which owns that attempt's files. Use renews their leases, and a lease's end
 * is the terminal state on which files are deleted.
 */
public final class StoredResults {
  /** How long a result is kept after its last use. */
  private static final Duration KEPT = Duration.ofHours(1);

  private static final String PART = "table";
  private static final String ATTEMPT = "attempt-";
  private static final int GENERATIONS_AT_ONCE = 8;

  private final Catalog catalog;
  private final CatalogView view;
  private final Shelves shelves;
  private final Readers readers = new Readers(MemoryPool.PROCESS);
  private final Duration scratchKept = ResultSettings.fromSystemProperties().scratchLease();

  /** Loading a result renews its lease, so this is also how often that happens. */
  private final Cache<ResultName, StoredResult> known =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .softValues()
          .maximumSize(64)
          .expireAfterWrite(Duration.ofMinutes(1))
          .build();

  /**
   * The attempts of which a read lately found no copy. They may come back, so they are deleted only
   * once the rows have been stored again.
   */
  private final Cache<ResultName, String> lost =
      Caffeine.newBuilder().executor(Runnable::run).expireAfterWrite(Duration.ofMinutes(1)).build();

  /** By the identity of the list of members. */
  private final Cache<List<Member>, ByteString> sharedAddresses =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();

  /** The channels should carry no queries. */
  public StoredResults(Catalog catalog, CatalogView view, Function<String, Channel> channels) {
    this.catalog = catalog;
    this.view = view;
    this.shelves = new Shelves(channels);
  }

  /** The result, if it is complete and recorded. */
  public Optional<StoredResult> find(ResultName name) {
    return Optional.ofNullable(known.getIfPresent(name)).or(() -> load(name));
  }

  /** The same, but not one that has since been deleted through another coordinator. */
  public Optional<StoredResult> confirm(ResultName name) {
    StoredResult cached = known.getIfPresent(name);
    if (cached != null && !renew(cached.files())) {
      known.invalidate(name);
    }
    return find(name);
  }

  private Optional<StoredResult> load(ResultName name) {
    String upload = present(name);
    return recordIn(upload)
        .filter(record -> !record.getFiles().equals(lost.getIfPresent(name)))
        .filter(record -> renew(upload) && renew(record.getFiles()))
        .map(record -> {
          String files = record.getFiles();
          StoredTable table = guard(name, files, () -> Records.table(record, shelfOf(files)));
          return remember(name, upload, files, table);
        });
  }

  private Optional<ResultRecord> recordIn(String upload) {
    return Optional.ofNullable(catalog.progress(upload).get(PART)).flatMap(Records::parse);
  }

  private StoredResult remember(ResultName name, String upload, String files, StoredTable table) {
    StoredResult result = new StoredResult(this, name, upload, files, table);
    known.put(name, result);
    return result;
  }

  /** The first generation that hasn't ended. The states may lag, so the log has the last word. */
  private String present(ResultName name) {
    for (int first = 0; ; first += GENERATIONS_AT_ONCE) {
      List<String> uploads =
          IntStream.range(first, first + GENERATIONS_AT_ONCE).mapToObj(name::upload).toList();
      List<Upload.State> states = catalog.uploadStates(uploads);
      for (int at = 0; at < uploads.size(); at++) {
        String upload = uploads.get(at);
        if (!hasEnded(states.get(at))
            && catalog.upload(upload).filter(it -> hasEnded(it.getState())).isEmpty()) {
          return upload;
        }
      }
    }
  }

  private static boolean hasEnded(Upload.State state) {
    return state != Upload.State.OPEN && state != Upload.State.UNKNOWN;
  }

  /** Returns false if the upload has ended. */
  boolean renew(String upload) {
    try {
      catalog.renewUpload(upload, 1);
      return true;
    } catch (SpinecutException e) {
      if (e.retryable()) {
        throw e;
      }
      return false;
    }
  }

  /** Lets every coordinator know that these rows are to be stored. */
  public void accept(ResultName name) {
    new Lease(catalog, present(name), name, KEPT).close();
  }

  /** Throws if the rows have been deleted since {@link #accept}, through any coordinator. */
  public void requireAccepted(ResultName name) {
    if (catalog.upload(present(name)).isEmpty()) {
      throw deletedMeanwhile();
    }
  }

  /** Whether a coordinator has accepted to store these rows, and none has recorded them. */
  public boolean isOwed(ResultName name) {
    String upload = present(name);
    return catalog.upload(upload).isPresent() && recordIn(upload).isEmpty();
  }

  /** Runs a query for a table on a shelf, and records the table. Only then may rows be shown. */
  public Query.Result store(
      ResultName name, BooleanSupplier stopped, Function<Shelf, Query.Result> query) {
    String attempt = ResultSpace.newUpload(name.user());
    try (var entry = new Lease(catalog, present(name), name, KEPT)) {
      entry.save(ATTEMPT + attempt, ByteString.EMPTY);
      Optional<String> unreadable = Optional.ofNullable(lost.getIfPresent(name));
      Optional<String> earlier = recordIn(entry.upload()).map(ResultRecord::getFiles);
      // If this coordinator dies, the files go with the runs. An older catalog lengthens no lease.
      Duration unrecorded = view.isGuarded() ? scratchKept : KEPT;
      try (var files = new Lease(catalog, attempt, name, unrecorded);
          var scratch = scratch(name.user(), name.reads())) {
        WorkerShelf shelf = shelf(attempt, scratch.upload(), stopped);
        boolean mayBeRecorded = false;
        try {
          Query.Result result = query.apply(shelf);
          StoredTable table = withFirstTypes(name, Objects.requireNonNull(result.table()));
          if (table.hasFiles() && hasGainedRecord(name, entry.upload(), earlier)) {
            return result;
          }
          ResultRecord record = Records.write(table, attempt, shelf);
          requireExcuse(table.hasFiles() ? shelf.excusedCopies() : 0);
          files.keepFor(KEPT);
          if (table.hasFiles()) {
            files.save(Conventions.FILES_PART, Records.files(record, table));
          }
          mayBeRecorded = true;
          entry.save(PART, record);
          var _ = remember(name, entry.upload(), attempt, table);
          if (unreadable.isPresent() && unreadable.equals(earlier)) {
            Lease.end(catalog, unreadable.get());
          }
          return result;
        } catch (SpinecutException e) {
          mayBeRecorded &= !e.code().equals(WorkerShelf.LOST);
          throw e.retryable() ? explained(e) : e;
        } finally {
          scratch.end();
          if (!mayBeRecorded) {
            files.end();
          }
        }
      }
    }
  }

  /**
   * A conversion can change the types that a version leads one to expect, but ranges of a result
   * must join into one file, however often it is stored.
   */
  private StoredTable withFirstTypes(ResultName name, StoredTable table) {
    ByteString own = ByteString.copyFrom(Wire.encode(table::writeTypes));
    return Wire.decode(
        catalog.noteOnce(name.columns(), name.user(), own).toByteArray(), table::readTypes);
  }

  /** Whether another coordinator has stored the same rows meanwhile. Then one set is enough. */
  private boolean hasGainedRecord(ResultName name, String upload, Optional<String> earlier) {
    Optional<String> files = recordIn(upload).map(ResultRecord::getFiles);
    return files.isPresent() && !files.equals(earlier) && load(name).isPresent();
  }

  /** A task that finds no room fails like any other, so the want of machines is named here. */
  private SpinecutException explained(SpinecutException failure) {
    List<Member> members = view.members();
    long machines = takingMachines(members);
    return machines + excusedCopies(members) < Conventions.COPIES
        ? WorkerShelf.noRoom(machines, "")
        : failure;
  }

  private static long takingMachines(List<Member> members) {
    return Spread.machines(members.stream().filter(Spread::takesCopies).toList());
  }

  /**
   * Each machine that is dead or full has spent one of the two losses that a result must survive.
   * If they leave fewer than three, the rows are stored on the rest, and the healer adds copies
   * later.
   */
  private static int excusedCopies(List<Member> members) {
    List<Member> staying =
        members.stream()
            .filter(it -> it.getRole() == Member.Role.WORKER && !MemberStates.isDraining(it))
            .toList();
    long taking = takingMachines(members);
    long lost = Spread.machines(staying) - taking;
    return Math.clamp(Math.min(lost, Conventions.COPIES - taking), 0, Conventions.COPIES - 1);
  }

  /** Machines that have returned meanwhile no longer count as lost, so they excuse nothing. */
  private void requireExcuse(int missingCopies) {
    if (missingCopies > 0) {
      view.refresh();
      if (excusedCopies(view.members()) < missingCopies) {
        throw SpinecutException.unavailable(
            "RESULT_UNAVAILABLE", "workers have returned, so the rows need more copies");
      }
    }
  }

  /** Whether storing failed for want of room, which no retry need cure. */
  public static boolean isNoRoom(SpinecutException failure) {
    return failure.code().equals(WorkerShelf.NO_ROOM);
  }

  /** Whether reading failed since no copy is left, or none on a worker that is thought alive. */
  public static boolean isLoss(SpinecutException failure) {
    return failure.code().equals(WorkerShelf.LOST)
        || failure.code().equals(WorkerShelf.HOLDERS_DOWN);
  }

  /** Keeps a query's versions from retention, and tells whether later pages can be computed. */
  public boolean holdForPages(QueryEntry entry, Duration hold) {
    QueryVersions versions = QueryVersions.of(entry);
    try {
      catalog.holdForRows(entry.getUser(), versions, hold);
      var _ = catalog.resolveAgain(entry.getUser(), versions, Duration.ZERO);
      return true;
    } catch (SpinecutException e) {
      if (e.kind() != SpinecutException.Kind.NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }

  public static SpinecutException deletedMeanwhile() {
    return SpinecutException.unavailable(
        WorkerShelf.LOST, "the result was deleted while it was being stored");
  }

  private Lease scratch(String user, Reads reads) {
    return new Lease(
        catalog, Holdings.scratch(ResultSpace.newUpload(user)), user, reads, scratchKept);
  }

  /** A shelf whose files are deleted once it is closed. */
  public record Temporary(Shelf shelf, Runnable ending) implements AutoCloseable {
    @Override
    public void close() {
      ending.run();
    }
  }

  /** What completes a shelf's {@linkplain Shelf#ownAddress own address}: the workers as of now. */
  public ByteString sharedAddress() {
    return sharedAddresses.get(view.members(), _ -> address("", "").toByteString());
  }

  /** For rows that only this coordinator reads. */
  public Temporary temporary(String user, Reads reads) {
    return temporary(scratch(user, reads));
  }

  /** The same for a build, which can be begun again. So each file has only one copy. */
  public Temporary temporaryOfBuild(String user, Reads reads) {
    String upload = Holdings.scratch(ResultSpace.newBuildUpload());
    return temporary(new Lease(catalog, upload, user, reads, scratchKept));
  }

  private Temporary temporary(Lease lease) {
    return new Temporary(shelf(lease.upload(), lease.upload(), () -> false), lease::end);
  }

  /**
   * Has the files of results deleted now. Whoever asks for one later has it computed again. A use
   * that overtakes the precondition saves them all. Returns false for a repeat, which deletes
   * nothing.
   */
  public boolean release(List<ResultName> names, Catalog conditional) {
    known.invalidateAll(names);
    List<String> lastUsedFirst =
        names.stream()
            .gather(Gatherers.mapConcurrent(names.size(), this::uploadsOf))
            .sorted(Comparator.comparingLong(StoredResults::lastUse).reversed())
            .flatMap(List::stream)
            .map(Upload::getId)
            .toList();
    // An older catalog checks each abort by itself, so the likeliest to be refused goes first.
    return conditional.endResults(names.getFirst().upload(0), lastUsedFirst);
  }

  /** Its attempts, the last used first. Their list comes last, so that a retry still finds it. */
  private List<Upload> uploadsOf(ResultName name) {
    if (catalog.upload(name.upload(0)).isEmpty()) {
      return List.of();
    }
    String upload = present(name);
    Stream<Upload> attempts =
        catalog.progress(upload).keySet().stream()
            .filter(part -> part.startsWith(ATTEMPT))
            .flatMap(part -> catalog.upload(part.substring(ATTEMPT.length())).stream())
            .sorted(Comparator.comparingLong(Upload::getUsedRevision).reversed());
    return Stream.concat(attempts, catalog.upload(upload).stream()).toList();
  }

  private static long lastUse(List<Upload> uploads) {
    return uploads.stream()
        .filter(upload -> upload.getState() == Upload.State.OPEN)
        .mapToLong(Upload::getUsedRevision)
        .max()
        .orElse(0);
  }

  /**
   * Does some reading. If that finds no hope of a copy, the next request computes the result again.
   */
  <T> T guard(ResultName name, String files, Supplier<T> reading) {
    try {
      return reading.get();
    } catch (SpinecutException e) {
      if (isLoss(e)) {
        lost.put(name, files);
        known.invalidate(name);
      }
      throw e;
    }
  }

  /** Has the copies of a result tried again, and returns whether it is still recorded. */
  public boolean hopeFor(ResultName name) {
    lost.invalidate(name);
    return recordIn(present(name)).filter(record -> renew(record.getFiles())).isPresent();
  }

  Readers readers() {
    return readers;
  }

  /** For reading. */
  Shelf shelfOf(String upload) {
    return new WorkerShelf(shelves, () -> address(upload, ""), () -> false);
  }

  private WorkerShelf shelf(String lasting, String scratch, BooleanSupplier stopped) {
    return new WorkerShelf(shelves, address(lasting, scratch), stopped);
  }

  private ShelfAddress address(String lasting, String scratch) {
    var address = ShelfAddress.newBuilder().setLastingUpload(lasting).setScratchUpload(scratch);
    List<Member> members = view.members();
    address.setExcusedCopies(excusedCopies(members));
    return address.addAllKeepers(Keepers.of(members)).build();
  }
}
