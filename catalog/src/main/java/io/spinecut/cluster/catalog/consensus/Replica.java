package io.spinecut.cluster.catalog.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.Channel;
import io.spinecut.cluster.catalog.PeerIds;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Peer;
import io.spinecut.cluster.catalog.proto.RaftReply;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.catalog.proto.Seat;
import io.spinecut.cluster.catalog.proto.Testimony;
import io.spinecut.cluster.catalog.proto.VoterStatus;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.ClientInvocationId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One boot of a voter's Ratis server, with its gate and its state machine. */
final class Replica implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  static final RaftGroupId GROUP =
      RaftGroupId.valueOf(UUID.nameUUIDFromBytes("spinecut catalog".getBytes(UTF_8)));
  static final Command TICK =
      Command.newBuilder().setTick(Command.None.getDefaultInstance()).build();

  /** How often {@link #resignIfStalled} and {@link #needsRestart} expect to be called. */
  static final long CHECK_MILLIS = 100;

  private static final int CLOSING_CHECKS = 600;
  private static final int STALLED_LEADER_CHECKS = 10;
  private static final int STALLED_CAMPAIGN_CHECKS = 150;

  /** Time for an election, and less than a candidate may go without a ballot. */
  private static final Duration ABSTENTION = Duration.ofSeconds(8);

  private final Seat seat;
  private final Peer self;
  private final boolean beganEmpty;
  private final String machine;
  private final LogDamage damage;
  private final VoteGate gate;
  private final LogApplier applier;
  private final Erasure erasure;
  private final Timeouts timeouts = new Timeouts(System::nanoTime);
  private final VoterListGuard guard;
  private final Objection objection;
  private final LeaderProbe probe;
  private final GatedRpc rpc;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final RaftEndpoint endpoint;
  private final Witnesses witnesses;
  private final ClientId client = ClientId.randomId();
  private final AtomicLong calls = new AtomicLong();
  private final Map<ClientInvocationId, CompletableFuture<Optional<Result>>> waiting =
      new ConcurrentHashMap<>();
  private final AtomicBoolean tickWanted = new AtomicBoolean();
  private final Standstill flushes = new Standstill(STALLED_LEADER_CHECKS);
  private final Standstill silences = new Standstill(STALLED_LEADER_CHECKS);
  private final Standstill ballots = new Standstill(STALLED_CAMPAIGN_CHECKS);
  private final Laggards laggards = new Laggards();
  private final LeaseClock clock = new LeaseClock(System::nanoTime);
  private volatile @Nullable Throwable logFailure;

  /** {@code trusted} says that this process has held the folder since it was last admitted. */
  Replica(
      VoterConfig config, VoterFolder folder, Function<String, Channel> channels, boolean trusted)
      throws IOException {
    seat = folder.seat();
    self = Peer.newBuilder().setId(seat.getId()).setAddress(config.address()).build();
    beganEmpty = folder.takeNewId();
    machine = config.machine();
    damage = folder.findDamage();
    gate = new VoteGate(seat.getId(), config.grace());
    // An ID that was drawn just now has no promise to forget.
    if (trusted || beganEmpty) {
      gate.admit(gate.boot());
    }
    applier = new LogApplier(folder, this::applied, failure -> logFailure = failure);
    erasure = new Erasure(folder, applier, config.snapshotEntries());
    guard = new VoterListGuard(applier);
    objection = new Objection(applier, this::voters, folder.objection());
    probe = new LeaderProbe(channels);
    Forks forks = new Forks(applier, seat.getRestoredAt(), this::report);
    rpc =
        new GatedRpc(
            gate,
            new RaftLinks(channels, gate, timeouts),
            timeouts,
            () -> tickWanted.set(true),
            forks,
            guard,
            objection);
    RaftProperties properties = RatisSettings.of(folder.raft(), config.snapshotEntries());
    RaftConfigKeys.Rpc.setType(properties, rpc.getRpcType());
    Parameters parameters = new Parameters();
    parameters.put(rpc.getRpcType().name(), rpc, GatedRpc.class);
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(seat.getId()))
            .setGroup(RaftGroup.valueOf(GROUP, toRatis(seat.getFoundersList())))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setStateMachine(applier)
            .setProperties(properties)
            .setParameters(parameters)
            .build();
    try {
      server.start();
      division = server.getDivision(GROUP);
      dropOutrunLog(division.getRaftLog(), applier.getLatestSnapshot());
    } catch (IOException | RuntimeException e) {
      server.close();
      applier.close();
      throw e;
    }
    timeouts.installIn(division);
    forks.started(division);
    endpoint = new RaftEndpoint(division, gate, rpc, timeouts, guard, forks, objection, probe);
    witnesses = new Witnesses(this, channels, config.grace());
  }

  /**
   * Does the last step of an install, if the log ends before the snapshot. Ratis would keep the
   * log's open segment, and refuse every entry for the gap between the two.
   */
  private static void dropOutrunLog(RaftLog log, @Nullable SnapshotInfo snapshot) {
    TermIndex last = log.getLastEntryTermIndex();
    if (snapshot != null && last != null && last.getIndex() < snapshot.getIndex()) {
      var _ = log.onSnapshotInstalled(snapshot.getIndex());
    }
  }

  static Command testifying(Testimony testimony) {
    return TICK.toBuilder().setTestimony(testimony).build();
  }

  private void report(Testimony testimony) {
    var _ = submit(testifying(testimony));
  }

  Witnesses witnesses() {
    return witnesses;
  }

  Erasure erasure() {
    return erasure;
  }

  Objection objection() {
    return objection;
  }

  LeaderProbe probe() {
    return probe;
  }

  Peer self() {
    return self;
  }

  Timeouts timeouts() {
    return timeouts;
  }

  RaftEndpoint endpoint() {
    return endpoint;
  }

  VoterListGuard guard() {
    return guard;
  }

  VoteGate gate() {
    return gate;
  }

  LogApplier applier() {
    return applier;
  }

  RaftServer.Division division() {
    return division;
  }

  /** What its log lost when it was opened, until it has caught up. */
  Optional<String> damage() {
    long lost = applier.highestApplied() + 1 - division.getRaftLog().getNextIndex();
    return damage
        .found()
        .or(() ->
            Optional.of("it lacks " + lost + " entries that it once had").filter(_ -> lost > 0));
  }

  void forgetMendedDamage() {
    if (gate.isAdmitted()) {
      damage.forget();
    }
  }

  boolean leads() {
    return division.getInfo().isLeaderReady();
  }

  /** Whether a recovering voter has come to need a new entry since this was last asked. */
  boolean takeTickWish() {
    return tickWanted.getAndSet(false);
  }

  /** Why this replica can no longer work, if it cannot. */
  Optional<String> failure() {
    if (logFailure != null) {
      return Optional.of("its log cannot be written: " + logFailure);
    }
    return division.getInfo().isAlive()
        ? applier.getStateMachineStorage().damage()
        : Optional.of("its store failed as logged above");
  }

  /**
   * Appends a command to the log. Even reads go this way, because Ratis's own linearizable read can
   * be stale after a pause. Empty means that the caller should ask again, here or elsewhere.
   */
  CompletableFuture<Optional<Result>> submit(Command command) {
    long wall = System.currentTimeMillis();
    Command.Stamp.Builder stamp =
        Command.Stamp.newBuilder()
            .setClockId(gate.boot())
            .setMonotonicMillis(keepTime())
            .setWallMillis(wall)
            .setJumpMillis(applier.clockWatch().jumpTo(wall));
    byte[] entry = command.toBuilder().setStamp(stamp).build().toByteArray();
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setServerId(server.getId())
            .setGroupId(GROUP)
            .setCallId(calls.incrementAndGet())
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    ClientInvocationId call = ClientInvocationId.valueOf(request);
    CompletableFuture<Optional<Result>> result = new CompletableFuture<>();
    waiting.put(call, result);
    try {
      // The server would hand the request to a pool, and wait for that.
      var _ =
          ((RaftClientAsynchronousProtocol) division)
              .submitClientRequestAsync(request)
              .whenComplete((_, _) -> applied(call, null));
    } catch (IOException e) {
      applied(call, null);
    }
    return result;
  }

  /**
   * On the leader: moves the catalog to the newest format that every voter has said that it reads.
   * Until then the voters may be upgraded one by one, or go back.
   */
  void raiseFormat() {
    int common =
        division.getRaftConf().getAllPeers().stream()
            .map(peer -> peer.getId().toString())
            .filter(id -> !id.equals(gate.id()))
            .mapToInt(this::formatOf)
            .reduce(CatalogState.FORMAT, Math::min);
    if (applier.ask(CatalogState::format).orElse(common) < common && applier.rollback().isEmpty()) {
      applier.ask(state -> state.raiseTo(common)).ifPresent(raise -> submit(raise).join());
    }
  }

  /**
   * A founder that has not been heard from reads what this one did when both were made. A restored
   * catalog must not wait for it, as its versions may have been converted since the backup.
   */
  private int formatOf(String follower) {
    boolean founder =
        seat.getFoundersList().stream().anyMatch(peer -> peer.getId().equals(follower));
    return rpc.reportOf(follower).map(RaftReply::getFormat).orElse(founder ? seat.getFormat() : 0);
  }

  /** Reads the {@link LeaseClock}, which every voter must do every {@link #CHECK_MILLIS}. */
  long keepTime() {
    return clock.read(leads());
  }

  /** On the leader, every {@link #CHECK_MILLIS}. */
  void noteProgress() {
    laggards.check(
        division.getInfo().getCurrentTerm(), division.getRaftLog().getLastCommittedIndex());
  }

  private List<String> behind() {
    long term = division.getInfo().getCurrentTerm();
    return voters().stream()
        .map(Peer::getId)
        .filter(id -> !id.equals(gate.id()))
        .filter(id -> laggards.lags(term, rpc.reportOf(id).map(RaftReply::getHeldIndex).orElse(0L)))
        .toList();
  }

  /** Changes the voters if they still are those expected, and returns whether it did. */
  boolean changeVoters(List<Peer> expected, List<Peer> wanted) throws IOException {
    SetConfigurationRequest.Arguments change =
        SetConfigurationRequest.Arguments.newBuilder()
            .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
            .setServersInCurrentConf(toRatis(expected))
            .setServersInNewConf(toRatis(wanted))
            .build();
    return server
        .setConfigurationAsync(
            new SetConfigurationRequest(
                client, server.getId(), GROUP, calls.incrementAndGet(), change))
        .handle((reply, _) -> reply != null && reply.isSuccess())
        .join();
  }

  List<Peer> voters() {
    return division.getRaftConf().getCurrentPeers().stream()
        .map(peer ->
            Peer.newBuilder().setId(peer.getId().toString()).setAddress(peer.getAddress()).build())
        .toList();
  }

  boolean isSeated() {
    return division.getRaftConf().getPeer(server.getId()) != null;
  }

  /** Whether it began empty and has no seat, so that it may ask for one. */
  boolean isNewcomer() {
    return beganEmpty && !isSeated();
  }

  /** Whether no leader treats it as a voter, as none would if another disk had taken its seat. */
  boolean doubtsSeat() {
    return !gate.isAdmitted() || !isSeated() || division.getInfo().getLeaderId() == null;
  }

  /**
   * Whether Ratis has given up over something that passes. It closes a server whose log says that
   * it is no voter or is leaving, though the log may be behind. And it stays a candidate, but never
   * campaigns again, if it once fails to store a new term.
   */
  boolean needsRestart() {
    DivisionInfo info = division.getInfo();
    return logFailure == null
        && (info.isAlive()
            ? ballots.check(info.isCandidate(), rpc.ballots())
            : !VoterChanges.keepsSeat(division.getRaftConf(), server.getId()));
  }

  /** How Ratis's list of voters differs from the log's, if it does. A restart mends that. */
  Optional<String> lostVoterList() {
    return hasLog() ? guard.fault(division) : Optional.empty();
  }

  /** False once Ratis has closed the log, after which every read of it throws. */
  boolean hasLog() {
    return ((RaftLogBase) division.getRaftLog()).isOpened();
  }

  /** Runs a call that reads the log, which Ratis may close under it at any moment. */
  <T> T whileOpen(Callable<T> call) {
    try {
      return call.call();
    } catch (Exception e) {
      if (e instanceof RuntimeException unexpected && hasLog()) {
        throw unexpected;
      }
      throw SpinecutException.unavailable("VOTER_NOT_READY", e.toString());
    }
  }

  /** The only voter is a quorum by itself, but has no follower whose reply would show it. */
  void admitIfAlone() {
    if (leads() && division.getRaftConf().getAllPeers().size() == 1) {
      gate.admit(gate.boot());
    }
  }

  /** A leader that cannot commit steps down, since its heartbeats keep others from taking over. */
  void resignIfStalled() {
    boolean slow = hasHungDisk();
    boolean deaf = cannotBeCalled();
    if (deaf) {
      rpc.abstain(ABSTENTION);
    }
    if (silences.check(isCutOff(), 0) || slow || deaf) {
      LOG.warn(
          "Voter {} resigns as leader, as {}",
          self.getId(),
          slow
              ? "its disk is too slow"
              : deaf ? "most voters cannot call it" : "it reaches no majority");
      try {
        var _ =
            server.transferLeadershipAsync(
                new TransferLeadershipRequest(
                    client,
                    server.getId(),
                    GROUP,
                    calls.incrementAndGet(),
                    null,
                    timeouts.maxRpcTimeoutMs()));
      } catch (IOException e) {
        LOG.debug("Cannot resign", e);
      }
    }
  }

  private boolean cannotBeCalled() {
    List<Peer> voters = leads() ? voters() : List.of();
    return voters.stream()
            .filter(peer -> rpc.reportOf(peer.getId()).filter(RaftReply::getCannotCall).isPresent())
            .count()
        > voters.size() / 2;
  }

  /** Ratis commits nothing that the leader has not synced itself, even if a majority has. */
  private boolean hasHungDisk() {
    long flushed = division.getRaftLog().getFlushIndex();
    long[] matched = division.getInfo().getFollowerMatchIndices();
    long ahead = matched == null ? 0 : LongStream.of(matched).filter(at -> at > flushed).count();
    return flushes.check(ahead > voters().size() / 2, flushed);
  }

  /** Ratis looks for a lost majority only when idle, which one reply or command prevents. */
  private boolean isCutOff() {
    return leads() && !hasHeardMajorityWithin(timeouts.maxRpcTimeoutMs());
  }

  /**
   * Whether no successor can have been elected, unless this process or the replies were held up.
   */
  boolean isInTouch() {
    return hasHeardMajorityWithin(Timeouts.LOWER_MILLIS);
  }

  private boolean hasHeardMajorityWithin(long millis) {
    Set<String> heard = new HashSet<>(Set.of(gate.id()));
    for (var follower :
        division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList()) {
      if (follower.getLastRpcElapsedTimeMs() <= millis) {
        heard.add(follower.getId().getId().toStringUtf8());
      }
    }
    return Quorum.isMajority(VoterChanges.groups(division.getRaftConf()), heard);
  }

  VoterStatus status() {
    return VoterStatus.newBuilder()
        .setName(PeerIds.name(self.getId()))
        .setPeer(self)
        .setMachine(machine)
        .setState(state())
        .setTerm(division.getInfo().getCurrentTerm())
        .setLastIndex(division.getRaftLog().getNextIndex() - 1)
        .setAppliedIndex(division.getInfo().getLastAppliedIndex())
        .addAllVoters(voters())
        .addAllBehind(leads() ? behind() : List.of())
        .setErasedRevision(erasure.erasedRevision())
        .setFounder(seat.getFoundersCount() > 0)
        .setObjection(objection.standing(division).map(Throwable::getMessage).orElse(""))
        .setRollback(applier.rollback().map(Throwable::getMessage).orElse(""))
        .build();
  }

  @Override
  public void close() throws IOException {
    server.close();
    // If Ratis had begun to close by itself, that returned at once, with the folder still in use.
    for (int checks = 0;
        checks < CLOSING_CHECKS
            && division.getInfo().getLifeCycleState() == LifeCycle.State.CLOSING;
        checks++) {
      if (VoterFolder.isReleasedBy(division)) {
        interruptLeader();
      }
      LockSupport.parkNanos(Duration.ofMillis(CHECK_MILLIS).toNanos());
    }
    applier.close();
    waiting.keySet().forEach(call -> applied(call, null));
  }

  /** One that closes for want of a seat waits for commands that wait for a lock that it holds. */
  private void interruptLeader() {
    Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> division.getThreadGroup().equals(thread.getThreadGroup()))
        .filter(thread -> thread.getName().endsWith("LeaderStateImpl"))
        .forEach(Thread::interrupt);
  }

  private VoterStatus.State state() {
    if (!isSeated()) {
      return VoterStatus.State.JOINING;
    }
    if (!gate.isAdmitted()) {
      return VoterStatus.State.RECOVERING;
    }
    return leads() ? VoterStatus.State.LEADER : VoterStatus.State.FOLLOWER;
  }

  private void applied(ClientInvocationId call, @Nullable Result result) {
    CompletableFuture<Optional<Result>> waiter = waiting.remove(call);
    if (waiter != null) {
      waiter.complete(Optional.ofNullable(result));
    }
  }

  private static List<RaftPeer> toRatis(Collection<Peer> peers) {
    return peers.stream()
        .map(
            peer -> RaftPeer.newBuilder().setId(peer.getId()).setAddress(peer.getAddress()).build())
        .toList();
  }
}
