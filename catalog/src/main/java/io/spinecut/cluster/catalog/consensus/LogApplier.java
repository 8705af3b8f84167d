package io.spinecut.cluster.catalog.consensus;

import com.google.common.util.concurrent.Futures;
import com.google.protobuf.InvalidProtocolBufferException;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Mark;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.catalog.state.BufferedStore;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.RocksStore;
import io.spinecut.cluster.io.DurableFiles;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.ClientInvocationId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds the log to {@link CatalogState}. The working store is thrown away at each start and made
 * again from the latest snapshot, so no crash can leave it half-way through a command.
 */
final class LogApplier extends BaseStateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogApplier.class);

  private static final Duration REST_AFTER_FAILURE = Duration.ofMinutes(1);

  private record Open(RocksStore store, BufferedStore buffer, CatalogState state) {}

  private final VoterFolder folder;
  private final Snapshots snapshots;
  private final ClockWatch clockWatch = new ClockWatch(ClockWatch::uptimeMillis);
  private final BiConsumer<ClientInvocationId, Result> results;
  private final Consumer<Throwable> logFailures;
  private volatile @Nullable Open open;
  private final SegmentNames segments;
  private @Nullable Path incoming;
  private volatile boolean paused;
  private long snapshotDueNanos = System.nanoTime();
  private final AppliedIndex appliedIndex;
  private final AtomicLong loads = new AtomicLong();

  /** Keeps the store open for a compaction, beside which entries are applied. */
  private final Object compaction = new Object();

  /** By the request ID of the entry at which each is wanted. */
  private final Map<String, FutureTask<Long>> copies = new ConcurrentHashMap<>();

  private final AtomicReference<@Nullable LogEntryProto> voters = new AtomicReference<>();

  /** Results go to the consumer and not through Ratis, which would cache each on every voter. */
  LogApplier(
      VoterFolder folder,
      BiConsumer<ClientInvocationId, Result> results,
      Consumer<Throwable> logFailures) {
    this.folder = folder;
    this.results = results;
    this.logFailures = logFailures;
    snapshots = new Snapshots(folder.snapshots());
    segments = new SegmentNames(folder.log());
    appliedIndex = new AppliedIndex(folder.appliedIndex());
  }

  @Override
  public synchronized void initialize(RaftServer server, RaftGroupId group, RaftStorage storage)
      throws IOException {
    super.initialize(server, group, storage);
    incoming = storage.getStorageDir().getTmpDir().toPath();
    FileUtils.deleteFully(incoming);
    FileUtils.deleteFully(folder.scratch());
    folder.adoptRestored();
    appliedIndex.open();
    load();
  }

  @Override
  public synchronized CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    Command command = commandIn(entry);
    Open current = Objects.requireNonNull(open);
    CatalogState state = current.state;
    boolean wasStopped = state.rollback().isPresent();
    Result result = state.apply(command, entry.getIndex());
    clockWatch.noteEntry(command.getStamp().getWallMillis());
    if (!wasStopped) {
      state
          .rollback()
          .ifPresent(why -> LOGGER.error("At entry {}: {}", entry.getIndex(), why.getMessage()));
    }
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    appliedIndex.raise(entry.getIndex());
    results.accept(ClientInvocationId.valueOf(entry.getStateMachineLogEntry()), result);
    current.buffer.flush();
    if (copies.get(command.getRequestId()) instanceof Runnable copy) {
      copy.run();
    }
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  /**
   * Applies the end of the log to a copy of the state. A voter hears that an entry is committed
   * only with a later one, so the last that were acknowledged are there.
   */
  static void applyRest(RaftLog log, long applied, CatalogState copy) throws IOException {
    for (long index = applied + 1, end = log.getNextIndex(); index < end; index++) {
      LogEntryProto entry = log.get(index);
      if (entry == null) {
        throw new IOException("The log changed while it was read");
      }
      if (entry.hasStateMachineLogEntry()) {
        var _ = copy.apply(commandIn(entry), index);
      }
    }
  }

  private static Command commandIn(LogEntryProto entry) {
    try {
      return Command.parseFrom(entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("Log entry " + entry.getIndex() + " is not a command", e);
    }
  }

  /** Ratis calls this on the log's thread before each sync, and fails the log if it fails. */
  @Override
  public CompletableFuture<Void> flush(long index) {
    try {
      segments.ensure(DurableFiles::sync);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> truncate(long index) {
    segments.forget();
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto named) {
    var entry = LogEntryProto.newBuilder().setIndex(index).setConfigurationEntry(named).build();
    voters.updateAndGet(last -> last != null && last.getIndex() > index ? last : entry);
  }

  /** The last voters that this boot has applied, or has been sent with a snapshot. */
  Optional<LogEntryProto> lastVoters() {
    return Optional.ofNullable(voters.get());
  }

  ClockWatch clockWatch() {
    return clockWatch;
  }

  /** See {@link CatalogState#read}. */
  Optional<Result> read(Command command) {
    return ask(state -> state.read(command)).flatMap(result -> result);
  }

  /** See {@link CatalogState#forLog}. */
  Command forLog(Command command) {
    boolean hasData =
        command.hasRecord()
            || command.hasSaveProgress()
            || command.hasAbortUpload()
            || !command.getPin().getProposal().getAnswer().isEmpty();
    return hasData ? ask(state -> state.forLog(command)).orElse(command) : command;
  }

  /** Reads what has been applied. Empty if the store is closed. */
  synchronized <T> Optional<T> ask(Function<CatalogState, T> question) {
    return state().map(question);
  }

  /** This waits for no snapshot. */
  Mark lastMark() {
    return state().map(CatalogState::lastMark).orElse(Mark.getDefaultInstance());
  }

  /** Nor does this. */
  Optional<SpinecutException> rollback() {
    return state().flatMap(CatalogState::rollback);
  }

  private Optional<CatalogState> state() {
    return Optional.ofNullable(open).map(Open::state);
  }

  /** Copies the store into a new folder, as of the last entry applied, whose index it returns. */
  long checkpoint(Path dir) throws IOException {
    long applied = copyStore(dir);
    snapshots.verifyOwn(dir);
    return applied;
  }

  /**
   * The same, exactly at the entry with a request ID.
   *
   * @param submit returns once that entry has its result, or throws
   */
  long checkpointAt(String requestId, Runnable submit, Path dir) throws IOException {
    var copy = new FutureTask<>(() -> copyStore(dir));
    copies.put(requestId, copy);
    try {
      submit.run();
      long applied = Futures.getChecked(copy, IOException.class);
      snapshots.verifyOwn(dir);
      return applied;
    } finally {
      copies.remove(requestId);
    }
  }

  /** The last entry that this log has ever had applied, in whichever boot. */
  long highestApplied() {
    return appliedIndex.highest();
  }

  private synchronized long copyStore(Path dir) throws IOException {
    Objects.requireNonNull(open).store.checkpoint(dir);
    TermIndex last = getLastAppliedTermIndex();
    return last == null ? RaftLog.INVALID_LOG_INDEX : last.getIndex();
  }

  /** How often a snapshot has been loaded into the working store. */
  long loads() {
    return loads.get();
  }

  void compactStore() throws IOException {
    synchronized (compaction) {
      if (open instanceof Open current) {
        current.store.compact();
      }
    }
  }

  /** Takes a snapshot, and deletes all others. Returns false if that can't be done just now. */
  synchronized boolean replaceSnapshots() throws IOException {
    SnapshotInfo before = snapshots.getLatestSnapshot();
    long covered = before == null ? RaftLog.INVALID_LOG_INDEX : before.getIndex();
    return takeSnapshot() > covered && snapshots.keepNewest(1);
  }

  @Override
  public synchronized long takeSnapshot() throws IOException {
    if (paused || open == null || System.nanoTime() - snapshotDueNanos < 0) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    TermIndex last = getLastAppliedTermIndex();
    // Ratis asks again after each entry, and logs each failure.
    snapshotDueNanos = System.nanoTime() + REST_AFTER_FAILURE.toNanos();
    snapshots.save(open.store, last);
    snapshotDueNanos = System.nanoTime();
    return last.getIndex();
  }

  /**
   * Ratis is about to put a received snapshot in place and drop the log. It has not synced it, and
   * knows only that it is what the leader read. A failure here refuses it.
   */
  @Override
  public synchronized void pause() {
    try {
      Snapshots.verifyReceived(Objects.requireNonNull(incoming));
      DurableFiles.syncTree(incoming);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    snapshots.abandonAll();
    paused = true;
  }

  @Override
  public synchronized void reinitialize() throws IOException {
    DurableFiles.sync(folder.snapshots().resolveSibling(""));
    load();
    paused = false;
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return paused ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
  }

  @Override
  public Snapshots getStateMachineStorage() {
    return snapshots;
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
    logFailures.accept(cause);
  }

  @Override
  public synchronized void close() {
    appliedIndex.close();
    closeStore();
  }

  private void closeStore() {
    synchronized (compaction) {
      if (open != null) {
        open.store.close();
        open = null;
      }
    }
  }

  private void load() throws IOException {
    closeStore();
    loads.incrementAndGet();
    RocksStore store = snapshots.openLatest(folder.scratch().resolve("store"));
    BufferedStore buffer = new BufferedStore(store);
    open = new Open(store, buffer, new CatalogState(buffer));
    SnapshotInfo snapshot = snapshots.getLatestSnapshot();
    if (snapshot != null) {
      setLastAppliedTermIndex(snapshot.getTermIndex());
    }
  }
}
