package io.spinecut.cluster.results;

import com.google.protobuf.UnsafeByteOperations;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.results.proto.GetRequest;
import io.spinecut.cluster.results.proto.MergeRequest;
import io.spinecut.cluster.results.proto.PutRequest;
import io.spinecut.cluster.results.proto.ShelfAddress;
import io.spinecut.cluster.results.proto.ShelfAddress.Keeper;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Race.Reply;
import io.spinecut.cluster.storage.Replicator;
import io.spinecut.cluster.storage.Spread;
import io.spinecut.cluster.storage.WorkerStore;
import io.spinecut.query.wire.Wire;
import io.spinecut.results.store.Ahead;
import io.spinecut.results.store.Extent;
import io.spinecut.results.store.Merge;
import io.spinecut.results.store.Run;
import io.spinecut.results.store.Shelf;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The files of one result on the workers. Each is on three machines before it has a name, unless
 * lost machines leave fewer. It belongs to an open upload, so the healer repairs it while that is
 * open, and deletes it when it has ended.
 */
final class WorkerShelf implements Shelf {
  /** The code of the error when each holder of some rows has said that it has no good copy. */
  static final String LOST = "RESULT_LOST";

  /** The code when the holders that didn't say so are thought dead, or are not known here. */
  static final String HOLDERS_DOWN = "RESULT_HOLDERS_DOWN";

  static final String NO_ROOM = "NO_ROOM_FOR_RESULT";

  private static final Duration READ_PATIENCE = Duration.ofMillis(250);
  private static final Duration MERGE_PATIENCE = Duration.ofSeconds(5);
  private static final long SLOWEST_MERGED_BYTES_PER_SECOND = 4 << 20;

  private static final int MOST_MERGES_PER_WORKER = 4;
  private static final int MOST_MERGE_ATTEMPTS = 4;

  private final Shelves shelves;
  private final Supplier<ShelfAddress> latest;
  private final BooleanSupplier stopped;
  private volatile ShelfAddress address;

  WorkerShelf(Shelves shelves, ShelfAddress address, BooleanSupplier stopped) {
    this(shelves, () -> address, stopped);
  }

  /** A read that fails asks for the {@code latest} address, since copies may have moved. */
  WorkerShelf(Shelves shelves, Supplier<ShelfAddress> latest, BooleanSupplier stopped) {
    this.shelves = shelves;
    this.latest = latest;
    this.address = latest.get();
    this.stopped = stopped;
  }

  @Override
  public byte[] address() {
    return address.toByteArray();
  }

  @Override
  public byte[] ownAddress() {
    return address.toBuilder().clearKeepers().clearExcusedCopies().build().toByteArray();
  }

  int excusedCopies() {
    return address.getExcusedCopies();
  }

  private String upload(boolean lasting) {
    return lasting ? address.getLastingUpload() : address.getScratchUpload();
  }

  /** A temporary shelf makes do with one copy, if there is no room for more. */
  @Override
  public String put(byte[] content, boolean lasting) {
    long number = ThreadLocalRandom.current().nextLong(1L << 56);
    String name = FileName.of(FileName.Kind.ROWS, number, content).toString();
    PutRequest request =
        PutRequest.newBuilder()
            .setUpload(upload(lasting))
            .setFile(name)
            .setContent(UnsafeByteOperations.unsafeWrap(content))
            .build();
    Replicator.Outcome outcome = shelves.put(Keepers.in(address), request);
    List<Long> disks = outcome.holders().stream().map(Member::getDiskId).toList();
    boolean isTemporary = address.getLastingUpload().equals(address.getScratchUpload());
    int missing =
        (isTemporary ? 1 : Conventions.COPIES - address.getExcusedCopies()) - disks.size();
    if (missing > 0) {
      List<Reply<Member, Boolean>> replies = outcome.failures();
      List<Member> hopes =
          replies.stream().filter(this::failedInPassing).map(Reply::worker).toList();
      throw Spread.machines(hopes) < missing
          ? noRoom(disks.size(), causes(replies))
          : SpinecutException.unavailable(
              "RESULT_UNAVAILABLE", "too few workers took the rows" + causes(replies));
    }
    return new ShelvedFile(lasting, name, disks).toString();
  }

  /**
   * The worker is down, paused or draining, so a later attempt will know better. One that was only
   * late may have a hung disk, which is as good as full. So is one that has long refused this node,
   * and yet answers its coordinator.
   */
  private boolean failedInPassing(Reply<Member, ?> reply) {
    return reply.failure() instanceof SpinecutException failure
        && (failure.code().equals(WorkerStore.DRAINING)
            || failure.code().equals(RemoteKeeping.SILENT)
            || RemoteKeeping.isBreak(failure) && !shelves.hasLongFailed(reply.worker()));
  }

  static SpinecutException noRoom(long machines, String causes) {
    return SpinecutException.unavailable(
        NO_ROOM,
        "a large result is kept on %d machines, and only %d can take it%s"
            .formatted(Conventions.COPIES, machines, causes));
  }

  /** The ID of a disk. */
  @Override
  public long homeOf(Run run) {
    return run.files().findFirst().map(it -> ShelvedFile.parse(it).disks().getFirst()).orElse(0L);
  }

  @Override
  public byte[] read(Extent extent) {
    ShelfAddress known = address;
    try {
      return read(extent, known.getKeepersList());
    } catch (SpinecutException e) {
      ShelfAddress now = latest.get();
      if (now.equals(known)) {
        throw e;
      }
      address = now;
      return read(extent, now.getKeepersList());
    }
  }

  private byte[] read(Extent extent, List<Keeper> workers) {
    Heap.expect(extent.length());
    ShelvedFile file = ShelvedFile.parse(extent.file());
    GetRequest request =
        GetRequest.newBuilder()
            .setUpload(upload(file.lasting()))
            .setFile(file.name())
            .setOffset(extent.offset())
            .setLength(extent.length())
            .build();
    Predicate<Keeper> isHolder = keeper -> file.disks().contains(keeper.getDisk());
    Predicate<Keeper> likely = isHolder.and(keeper -> !keeper.getThoughtDead());
    // The healer may have copied the file to any other worker.
    Predicate<Keeper> others =
        it -> it.getThoughtDead() ? isHolder.test(it) : file.lasting() && !isHolder.test(it);
    AtomicReference<byte[]> first = new AtomicReference<>();
    List<Reply<Member, byte[]>> replies = new ArrayList<>();
    for (Predicate<Keeper> asked : List.of(likely, others)) {
      replies.addAll(
          shelves.race(
              shelves.bestFirst(
                  shuffled(workers.stream().filter(asked).map(Keepers::member).toList())),
              READ_PATIENCE,
              (keeper, worker) -> {
                try (var _ = shelves.turnToRead(keeper, extent.length())) {
                  // Another worker may have replied while this call waited.
                  if (first.get() == null) {
                    first.set(checked(extent, worker, request));
                  }
                  return Objects.requireNonNull(first.get());
                }
              }));
      if (!values(replies).isEmpty()) {
        return values(replies).getFirst();
      }
    }
    replies.removeIf(reply -> !file.disks().contains(reply.worker().getDiskId()));
    throw unreadable(file, replies);
  }

  /** Only the reader has the checksum, so it tells the holder, whose copy is then repaired. */
  private static byte[] checked(Extent extent, Keeping worker, GetRequest request) {
    byte[] bytes = worker.get(request);
    if (extent.matches(bytes)) {
      return bytes;
    }
    bytes = worker.get(request.toBuilder().setDoubted(true).build());
    if (!extent.matches(bytes)) {
      throw new SpinecutException(
          SpinecutException.Kind.CORRUPT, "CORRUPT_COPY", "the rows failed their checksum");
    }
    return bytes;
  }

  private static SpinecutException unreadable(
      ShelvedFile file, List<Reply<Member, byte[]>> replies) {
    String code = "RESULT_UNAVAILABLE";
    if (replies.stream().filter(WorkerShelf::hasNoCopy).count() == file.disks().size()) {
      code = LOST;
    } else if (replies.stream().allMatch(it -> hasNoCopy(it) || MemberStates.isDead(it.worker()))) {
      code = HOLDERS_DOWN;
    }
    return SpinecutException.unavailable(
        code, "no copy of a part of the result can be read" + causes(replies));
  }

  private static boolean hasNoCopy(Reply<Member, byte[]> reply) {
    String code = Objects.requireNonNull(reply.failure()).code();
    return Set.of("NO_COPY", "CORRUPT_COPY", "DISK_FAILED").contains(code);
  }

  /** Each worker has as many at a time as it has cores, up to a few. */
  @Override
  public List<Run> merge(List<Merge> merges) {
    List<Member> all = shuffled(Keepers.in(address));
    List<Member> live = all.stream().filter(keeper -> !MemberStates.isDead(keeper)).toList();
    List<Member> workers = live.isEmpty() ? all : live;
    List<Member> seats = new ArrayList<>();
    for (int seat = 0; seat < MOST_MERGES_PER_WORKER; seat++) {
      for (Member worker : workers) {
        if (seat < Math.max(1, worker.getCores())) {
          seats.add(worker);
        }
      }
    }
    if (seats.isEmpty() && !merges.isEmpty()) {
      throw SpinecutException.unavailable("RESULT_UNAVAILABLE", "no worker is known");
    }
    List<Run> runs = new ArrayList<>();
    new Ahead<>(
            IntStream.range(0, merges.size()).iterator(),
            seats.size(),
            at -> merge(merges.get(at), seats.get(at % seats.size())))
        .forEachRemaining(runs::add);
    return runs;
  }

  private Run merge(Merge merge, Member firstChoice) {
    if (stopped.getAsBoolean()) {
      throw SpinecutException.unavailable("QUERY_STOPPED", "this attempt at the query has ended");
    }
    MergeRequest request =
        MergeRequest.newBuilder()
            .setShelf(address.toByteString())
            .setMerge(UnsafeByteOperations.unsafeWrap(Wire.encode(merge::write)))
            .build();
    List<Member> candidates = new ArrayList<>(List.of(firstChoice));
    candidates.addAll(shuffled(Keepers.in(address)));
    List<Reply<Member, byte[]>> replies =
        shelves.race(
            shelves.bestFirst(candidates).stream().distinct().limit(MOST_MERGE_ATTEMPTS).toList(),
            MERGE_PATIENCE.plusSeconds(merge.bytes() / SLOWEST_MERGED_BYTES_PER_SECOND),
            (_, worker) -> worker.merge(request));
    return values(replies).stream()
        .map(run -> Wire.decode(run, Run::read))
        .findFirst()
        .orElseThrow(() -> unsorted(replies));
  }

  private static SpinecutException unsorted(List<Reply<Member, byte[]>> replies) {
    return replies.stream()
        .map(reply -> Objects.requireNonNull(reply.failure()))
        .filter(failure -> failure.code().equals(NO_ROOM))
        .findFirst()
        .orElseGet(() ->
            SpinecutException.unavailable(
                "RESULT_UNAVAILABLE", "no worker could sort the result" + causes(replies)));
  }

  private static List<Member> shuffled(List<Member> keepers) {
    List<Member> copy = new ArrayList<>(keepers);
    Collections.shuffle(copy, ThreadLocalRandom.current());
    return copy;
  }

  private static <T> List<T> values(List<Reply<Member, T>> replies) {
    return replies.stream()
        .filter(reply -> reply.failure() == null)
        .map(reply -> Objects.requireNonNull(reply.value()))
        .toList();
  }

  private static <T> String causes(List<Reply<Member, T>> replies) {
    return replies.stream()
        .map(reply ->
            reply.failure() instanceof SpinecutException failure
                ? "; " + reply.worker().getAddress() + ": " + failure.getMessage()
                : "")
        .filter(cause -> !cause.isEmpty())
        .limit(Conventions.COPIES)
        .collect(Collectors.joining());
  }
}
