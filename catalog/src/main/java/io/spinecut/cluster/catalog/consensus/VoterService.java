package io.spinecut.cluster.catalog.consensus;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.grpc.Context;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.catalog.Witness;
import io.spinecut.cluster.catalog.proto.BackupPage;
import io.spinecut.cluster.catalog.proto.CatalogVoterGrpc;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.LeaderReply;
import io.spinecut.cluster.catalog.proto.OwnBackup;
import io.spinecut.cluster.catalog.proto.Peer;
import io.spinecut.cluster.catalog.proto.RaftCall;
import io.spinecut.cluster.catalog.proto.RaftReply;
import io.spinecut.cluster.catalog.proto.Replacement;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.catalog.proto.VoterStatus;
import io.spinecut.cluster.catalog.state.BackupFile;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.Limits;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.cluster.catalog.state.RocksStore;
import io.spinecut.cluster.rpc.Replies;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.apache.ratis.util.FileUtils;

/** A voter's calls. The node's server lets only the cluster's own nodes reach them. */
final class VoterService extends CatalogVoterGrpc.CatalogVoterImplBase
    implements RpcServer.NonBlocking, AutoCloseable {
  private static final int RAFT_THREADS = 8;
  private static final Command BACKUP = Replica.TICK.toBuilder().setBacksUp(true).build();

  private final Supplier<Replica> replicas;
  private final Seating seating;
  private final Path scratch;

  /** A coordinator in this process may keep every carrier of virtual threads busy. */
  private final ExecutorService raftThreads =
      Executors.newFixedThreadPool(
          RAFT_THREADS, Thread.ofPlatform().daemon().name("raft-call-", 0).factory());

  /** Takes batches of entries in the order in which they came. */
  private volatile ExecutorService logThread = newLogThread();

  /** What a leader does for a caller. Empty means that the caller should ask again. */
  private interface Action {
    CompletableFuture<Optional<Result>> on(Replica leader) throws IOException;
  }

  VoterService(Supplier<Replica> replicas, Seating seating, Path scratch) {
    this.replicas = replicas;
    this.seating = seating;
    this.scratch = scratch;
  }

  @Override
  public void submit(Command command, StreamObserver<LeaderReply> replies) {
    asLeader(
        replies,
        replica -> replica.applier().lastMark().getEpoch(),
        leader -> {
          Limits.checkWhole(command);
          if (isFromStranger(command, leader)) {
            throw SpinecutException.unavailable(
                "ANOTHER_CATALOG",
                "Node '"
                    + command.getTestimony().getWitness()
                    + "' has served a catalog that was restored on other machines. Point it back"
                    + " there, or if that was a trial of a backup, empty the node's folder.");
          }
          return carryOut(leader, command);
        },
        other -> {
          if (!isFromStranger(command, other)) {
            other.objection().note(command.getTestimony());
          }
          return other
              .objection()
              .standing(other.division())
              .filter(_ -> !command.hasAcceptLoss())
              .map(Refusals::toResult);
        });
  }

  private static boolean isFromStranger(Command command, Replica replica) {
    return Witness.isStranger(
        command.getTestimony(), replica.applier().lastMark(), replica::voters);
  }

  private static CompletableFuture<Optional<Result>> carryOut(Replica leader, Command command) {
    if (leader.gate().isHearing()) {
      leader.witnesses().hear(command.getTestimony());
      return completedFuture(Optional.empty());
    }
    if (command.hasCommit() || command.hasSetRetention()) {
      // A restored backup of an earlier format has its retentions suspended only by this.
      leader.raiseFormat();
    }
    // The feed may lag, but a coordinator takes each reply for a sign that its tokens are current.
    boolean doubtful = command.hasGetChanges() && !leader.isInTouch();
    Optional<Result> read = doubtful ? Optional.empty() : leader.applier().read(command);
    CompletableFuture<Optional<Result>> result =
        read.isPresent()
            ? completedFuture(read)
            : leader.witnesses().noting(command, leader.submit(leader.applier().forLog(command)));
    if (Witnesses.mustSee(command)
        && result.join().filter(done -> !done.hasRefusal()).isPresent()) {
      leader.witnesses().tellPanel();
    }
    return result;
  }

  @Override
  public void replace(Replacement request, StreamObserver<LeaderReply> replies) {
    asLeader(replies, leader -> doneIf(seating.replace(leader, request)));
  }

  @Override
  public void confirmSeat(Peer peer, StreamObserver<LeaderReply> replies) {
    asLeader(replies, leader -> doneIf(seating.confirm(leader, peer)));
  }

  @Override
  public void getStatus(Command.None request, StreamObserver<VoterStatus> replies) {
    handOver(() -> Replies.unary(replies, () -> status(replicas.get())));
  }

  @Override
  public void overrideGate(Command.None request, StreamObserver<VoterStatus> replies) {
    instruct(replies, replica -> replica.gate().override());
  }

  @Override
  public void waiveObjection(Command.None request, StreamObserver<VoterStatus> replies) {
    instruct(replies, replica -> replica.objection().waive());
  }

  private void instruct(StreamObserver<VoterStatus> replies, Consumer<Replica> instruction) {
    handOver(() ->
        Replies.unary(
            replies,
            () -> {
              Replica replica = replicas.get();
              instruction.accept(replica);
              return status(replica);
            }));
  }

  @Override
  public void raft(RaftCall call, StreamObserver<RaftReply> replies) {
    Context caller = Context.current();
    (call.getOrdered() ? logThread : raftThreads)
        .execute(() -> {
          if (!caller.isCancelled()) {
            Replies.unary(replies, () -> handle(call));
          }
        });
  }

  @Override
  public void backup(Command.None request, StreamObserver<BackupPage> replies) {
    var pages = (ServerCallStreamObserver<BackupPage>) replies;
    handOver(() -> sendBackup(pages, false, false));
  }

  @Override
  public void backupOwn(OwnBackup request, StreamObserver<BackupPage> replies) {
    var pages = (ServerCallStreamObserver<BackupPage>) replies;
    handOver(() -> sendBackup(pages, true, request.getAcceptLoss()));
  }

  @Override
  public void listOwnTokens(Command.None request, StreamObserver<Result> replies) {
    // Applying it, and not just reading, revokes the tokens of a state that was restored.
    Command list =
        Command.newBuilder().setListTokens(request).setSenderFormat(CatalogState.FORMAT).build();
    handOver(() ->
        Replies.unary(
            replies,
            () -> {
              Replica replica = replicas.get();
              return replica.whileOpen(
                  () -> onCopy(replica, true, (_, state) -> state.apply(list)));
            }));
  }

  @Override
  public void close() {
    raftThreads.shutdown();
    logThread.shutdown();
  }

  /** A write to a log that has been closed may never return, and must not hold up its successor. */
  void logReopened() {
    ExecutorService former = logThread;
    logThread = newLogThread();
    former.shutdown();
  }

  private static ExecutorService newLogThread() {
    return Executors.newSingleThreadExecutor(
        Thread.ofPlatform().daemon().name("raft-log").factory());
  }

  private RaftReply handle(RaftCall call) {
    Replica replica = replicas.get();
    RaftReply reply = replica.whileOpen(() -> replica.endpoint().handle(call));
    HeapFence.check();
    return reply;
  }

  private static VoterStatus status(Replica replica) {
    return replica.whileOpen(replica::status);
  }

  private void sendBackup(
      ServerCallStreamObserver<BackupPage> pages, boolean own, boolean acceptLoss) {
    try {
      Replica replica = replicas.get();
      Optional<String> damage = replica.damage();
      if (own && !acceptLoss && damage.isPresent()) {
        throw Refusals.conflict(
            "LOG_DAMAGED",
            "This voter's log has lost its end: "
                + damage.get()
                + ". A backup of it may lack what was acknowledged. Save another voter, or what"
                + " is left of this one with --accept-loss.");
      }

      var _ =
          onCopy(
              replica,
              own,
              (store, state) -> {
                // What a stopped catalog has lost may be in the backup that this one would replace.
                state
                    .rollback()
                    .ifPresent(why -> {
                      throw why;
                    });
                BackupFile.pages(store, page -> sendWhenReady(pages, page));
                return true;
              });
      HeapFence.check();
      pages.onCompleted();
    } catch (IOException | RuntimeException e) {
      pages.onError(RpcErrors.toStatus(e));
    }
  }

  /** What the catalog keeps for a backup goes by the note, so no append may come in between. */
  private static long copyAtNote(Replica leader, Path copy) throws IOException {
    Command note = BACKUP.toBuilder().setRequestId(UUID.randomUUID().toString()).build();
    Runnable submit =
        () -> {
          if (leader.gate().isHearing() || leader.submit(note).join().isEmpty()) {
            throw SpinecutException.unavailable(
                "CATALOG_UNAVAILABLE", "The catalog's leader changed.");
          }
        };
    return leader.applier().checkpointAt(note.getRequestId(), submit, copy);
  }

  /**
   * Works on a copy of the state: with the whole log applied, or else as of a new backup's note.
   */
  private <T> T onCopy(
      Replica replica, boolean wholeLog, BiFunction<RocksStore, CatalogState, T> work)
      throws IOException {
    Path copy = scratch.resolve("backup-" + UUID.randomUUID());
    try {
      long applied = wholeLog ? replica.applier().checkpoint(copy) : copyAtNote(replica, copy);
      try (RocksStore store = RocksStore.open(copy)) {
        CatalogState state = new CatalogState(store);
        if (wholeLog) {
          LogApplier.applyRest(replica.division().getRaftLog(), applied, state);
        }
        return work.apply(store, state);
      }
    } finally {
      FileUtils.deleteFully(copy);
    }
  }

  private static void sendWhenReady(ServerCallStreamObserver<BackupPage> pages, BackupPage page) {
    while (!pages.isReady()) {
      if (Context.current().isCancelled()) {
        throw SpinecutException.unavailable("CANCELLED", "The backup was abandoned.");
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
    }
    pages.onNext(page);
  }

  private static CompletableFuture<Optional<Result>> doneIf(boolean done) {
    return completedFuture(done ? Optional.of(Result.getDefaultInstance()) : Optional.empty());
  }

  /** The reply leaves from the thread that has the result, which for a command is the applier. */
  private void asLeader(StreamObserver<LeaderReply> replies, Action action) {
    asLeader(replies, _ -> 0, action, _ -> Optional.empty());
  }

  private void asLeader(
      StreamObserver<LeaderReply> replies,
      ToLongFunction<Replica> epoch,
      Action action,
      Function<Replica, Optional<Result>> otherwise) {
    handOver(() ->
        Replies.later(
            replies,
            () -> {
              Replica replica = replicas.get();
              List<Peer> voters = replica.voters();
              CompletableFuture<Optional<Result>> result;
              try {
                result =
                    replica.leads()
                        ? action.on(replica)
                        : completedFuture(otherwise.apply(replica));
              } catch (SpinecutException refusal) {
                result = completedFuture(Optional.of(Refusals.toResult(refusal)));
              }
              return result.thenApply(done -> {
                HeapFence.check();
                LeaderReply.Builder reply = LeaderReply.newBuilder().addAllVoters(voters);
                reply.setEpoch(epoch.applyAsLong(replica));
                done.ifPresent(reply::setResult);
                return reply.build();
              });
            }));
  }

  private static void handOver(Runnable handler) {
    Thread.startVirtualThread(Context.current().wrap(handler));
  }
}
