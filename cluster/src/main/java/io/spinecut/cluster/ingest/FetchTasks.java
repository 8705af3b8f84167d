package io.spinecut.cluster.ingest;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.ingest.proto.FetchReply;
import io.spinecut.cluster.ingest.proto.FetchRequest;
import io.spinecut.cluster.ingest.proto.SavedFile;
import io.spinecut.cluster.ingest.proto.SavedSlice;
import io.spinecut.cluster.remote.RemoteFiles;
import io.spinecut.cluster.storage.Backlog;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.Holdings;
import io.spinecut.cluster.storage.Spread;
import io.spinecut.cluster.storage.Suspects;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks of one fetch on the least busy workers, and has each draft copied to its group.
 */
final class FetchTasks {
  /** While one waits for the network or a disk, the other computes. */
  private static final int TASKS_PER_CORE = 2;

  /** How often a task is tried. */
  static final int TRIES = 4;

  private static final int COPIES_IN_FLIGHT = 8;
  private static final Duration WAIT_FOR_MEMORY = Duration.ofSeconds(1);

  private final Services services;
  private final FetchService network;
  private final OpenUpload upload;
  private final FetchRequest common;
  private final Dealer dealer;
  private final Map<Long, Integer> running = new HashMap<>();
  private final AtomicLong fetched = new AtomicLong();
  private final Suspects cutOff;
  private long dealt;
  private volatile @Nullable SpinecutException stopped;

  /** {@code common} has the fields that all its requests share. */
  FetchTasks(
      Services services,
      FetchService network,
      Suspects cutOff,
      OpenUpload upload,
      FetchRequest.Builder common) {
    List<Member> workers = services.roster().workers();
    var sizes =
        SliceSizes.of(upload.sizeHint(), workers, services.peers().settings().maxSliceBytes());
    this.services = services;
    this.network = network;
    this.cutOff = cutOff;
    this.upload = upload;
    this.common =
        common.setSliceBytes(sizes.expectedLargest()).setMostSliceBytes(sizes.most()).build();
    this.dealer = new Dealer(upload.id(), workers);
  }

  /** How many tasks keep the cluster busy. */
  int width() {
    return Math.max(1, TASKS_PER_CORE * Roster.cores(services.roster().workers()));
  }

  int sliceBytes() {
    return common.getSliceBytes();
  }

  /** About how much of the sources has been read. A resume adds what it needn't read. */
  AtomicLong fetched() {
    return fetched;
  }

  /** Makes every task throw this, which must not be retryable, within a second. */
  void stop(SpinecutException cause) {
    stopped = cause;
  }

  /**
   * One try at a task, on one worker.
   *
   * @param saved gets the slices in order, each once it is on three machines
   */
  void run(FetchRequest.Builder task, Consumer<FetchReply> replies, Consumer<SavedSlice> saved) {
    Member worker = takeWorker();
    Queue<Concurrency.Pending<SavedSlice>> copying = new ArrayDeque<>();
    var read = new AtomicLong();
    task.mergeFrom(common).setTarget(Holdings.target(worker.getDiskId(), upload.drafts()));
    try {
      network.fetch(
          worker.getAddress(),
          task.build(),
          reply -> {
            if (stopped instanceof SpinecutException cause) {
              throw cause;
            }
            read.addAndGet(reply.getFetchedBytes());
            fetched.addAndGet(reply.getFetchedBytes());
            replies.accept(reply);
            if (reply.hasSlice()) {
              copying.add(copy(worker, reply.getSlice()));
            }
            while (!copying.isEmpty()
                && (copying.size() > COPIES_IN_FLIGHT || copying.element().isDone())) {
              saved.accept(copying.remove().join());
            }
          });
      copying.forEach(slice -> saved.accept(slice.join()));
    } catch (SpinecutException e) {
      fetched.addAndGet(-read.get());
      if (lacksMemory(e)) {
        services.peers().concurrency().sleep(WAIT_FOR_MEMORY);
      } else if (e.code().equals(RemoteFiles.UNAVAILABLE)) {
        cutOff.add(worker);
      } else if (e.retryable()) {
        services.roster().suspects().add(worker);
      }
      throw e;
    } finally {
      release(worker);
    }
  }

  /** For a node from before 0.6.0, which passes over a request's reading, or sends none. */
  static SpinecutException olderNode() {
    return SpinecutException.unavailable(
        "OLDER_NODES",
        "these sources are fetched once every node runs this release; see 'spinecut status'");
  }

  /** Whether a task has only to wait for others to end. */
  static boolean lacksMemory(SpinecutException failure) {
    return failure.code().equals("TOO_MANY_TRANSFERS");
  }

  private Concurrency.Pending<SavedSlice> copy(Member maker, SavedSlice slice) {
    int turn;
    List<Long> group;
    synchronized (dealer) {
      turn = dealer.turn(dealt++);
      group = Roster.disks(dealer.group(turn));
    }
    return services
        .peers()
        .concurrency()
        .fork(() -> {
          SavedFile draft = slice.getDraft();
          List<Long> disks =
              services.newFiles().adopt(draft.getFile(), maker.getDiskId(), group, upload.drafts());
          return slice.toBuilder()
              .setTurn(turn)
              .setDraft(draft.toBuilder().addAllDisks(disks))
              .build();
        });
  }

  /** The workers that may read a source. One of an earlier release would pass over its checks. */
  static List<Member> fetchers(Roster roster) {
    List<Member> workers = roster.workers();
    Spread.requireMachines(workers);
    List<Member> upgraded = workers.stream().filter(it -> !Backlog.isOlder(it)).toList();
    if (upgraded.isEmpty()) {
      throw SpinecutException.unavailable(
          "OLDER_NODES", "sources are fetched once a worker runs this release");
    }
    return upgraded;
  }

  private synchronized Member takeWorker() {
    List<Member> workers = fetchers(services.roster());
    Member worker =
        Collections.min(
            workers,
            Comparator.comparing(services.roster().suspects()::contains)
                .thenComparing(cutOff::contains)
                .thenComparingDouble(it ->
                    (running.getOrDefault(it.getDiskId(), 0) + 1.0) / Math.max(1, it.getCores()))
                .thenComparingLong(it ->
                    new SplittableRandom(it.getDiskId() ^ upload.id().hashCode()).nextLong()));
    running.merge(worker.getDiskId(), 1, Integer::sum);
    return worker;
  }

  private synchronized void release(Member worker) {
    running.merge(worker.getDiskId(), -1, Integer::sum);
  }
}
