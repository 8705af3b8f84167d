package io.spinecut.cluster.node;

import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.VoterAddresses;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.scheduler.Dispatcher;
import io.spinecut.cluster.scheduler.proto.Heartbeat;
import io.spinecut.cluster.scheduler.proto.HeartbeatsGrpc;
import io.spinecut.cluster.scheduler.proto.PingRequest;
import io.spinecut.cluster.storage.Backlog;
import io.spinecut.cluster.storage.Standing;
import io.spinecut.cluster.storage.Suspects;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator's heartbeats. It pings each member over the connection that tasks use, which opens
 * that connection before the first query and tests the very path that matters. Only a lasting
 * change is written to the catalog.
 */
final class Monitor {
  static final Duration TICK = Duration.ofMillis(50);
  static final Duration REVIEW = Duration.ofSeconds(1);

  private static final Duration LEAST_INTERVAL = Duration.ofMillis(500);

  /** Keeps a coordinator under 500 pings a second, however large the cluster. */
  private static final Duration INTERVAL_PER_MEMBER = Duration.ofMillis(2);

  private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);

  /** Two pings. Uploads then go round a paused worker, for which they would wait much longer. */
  private static final Duration STALLED_AFTER = Duration.ofSeconds(3);

  private static final Duration DEAD_AFTER = Duration.ofSeconds(10);
  private static final Duration LEASE = Duration.ofSeconds(10);
  private static final Logger LOG = LoggerFactory.getLogger(Monitor.class);

  private final String node;
  private final Catalog catalog;
  private final VoterAddresses voters;
  private final CatalogView view;
  private final Channels channels;
  private final Channels transfers;
  private final Dispatcher dispatcher;
  private final Standing standing;
  private final Suspects suspects;
  private final Disputes disputes;
  private final Map<String, Watch> watches = new ConcurrentHashMap<>();
  private volatile boolean outdone;

  Monitor(
      String node,
      CatalogLink link,
      CatalogView view,
      Channels channels,
      Channels transfers,
      Dispatcher dispatcher,
      Standing standing,
      Suspects suspects) {
    this.suspects = suspects;
    this.standing = standing;
    this.node = node;
    this.catalog = link.catalog();
    this.voters = link.voters();
    this.view = view;
    this.channels = channels;
    this.transfers = transfers;
    this.dispatcher = dispatcher;
    disputes = new Disputes(catalog, node);
  }

  /** The member's last heartbeat, if it answered its last ping. */
  Optional<Heartbeat> heartbeat(Member member) {
    Watch watch = watches.get(member.getId());
    return watch != null && watch.isOf(member) ? Optional.ofNullable(watch.last) : Optional.empty();
  }

  /** When the workers of a host have no queries. On a host without any, that is always. */
  IdleGate idleGateOn(String host) {
    return new IdleGate(
        LEAST_INTERVAL.plus(TICK.multipliedBy(3)),
        () ->
            watches.values().stream()
                .filter(watch -> watch.member.getAddress().startsWith(host + ":"))
                .mapToLong(watch -> watch.last instanceof Heartbeat last ? last.getCalls() : 0)
                .sum());
  }

  /** Sends the pings that are due. */
  void tick() {
    List<Member> members = view.members();
    long now = System.nanoTime();
    long interval =
        Math.max(LEAST_INTERVAL.toNanos(), INTERVAL_PER_MEMBER.toNanos() * members.size());
    for (Member member : members) {
      Watch watch = watches.get(member.getId());
      if (watch == null || !watch.isOf(member)) {
        watch = new Watch(member, now);
        retire(watches.put(member.getId(), watch), members);
      }
      // A worker that was only briefly silent should not be shunned for a whole interval.
      boolean wrongly = watch.last != null && dispatcher.isSuspect(member.getId());
      if (!watch.pending && (wrongly || now - watch.dueNanos >= 0)) {
        watch.ping(now + interval, Backlog.isOlder(member));
      }
    }
    if (watches.size() > members.size()) {
      for (String id : List.copyOf(watches.keySet())) {
        if (view.member(id).isEmpty()) {
          retire(watches.remove(id), members);
        }
      }
    }
  }

  private void retire(@Nullable Watch watch, List<Member> members) {
    if (watch != null
        && members.stream()
            .noneMatch(each -> each.getAddress().equals(watch.member.getAddress()))) {
      channels.forget(watch.member.getAddress());
    }
  }

  /** Finds out whether another coordinator reaches more workers. This one then calls none dead. */
  void compareReach() {
    long missed =
        workers().stream()
            .filter(worker -> !MemberStates.isDead(worker) && heartbeat(worker).isEmpty())
            .count();
    boolean found = true;
    try {
      found = standing.compare(node, missed);
    } finally {
      outdone = found;
    }
    disputes.renew(id -> view.member(id).flatMap(this::heartbeat).isPresent());
  }

  /**
   * Records which workers are dead, full or back. A lease keeps coordinators that see things
   * differently from undoing each other's writes, and one that reaches no worker abstains.
   */
  void review() {
    List<Member> workers = workers();
    if (workers.stream().allMatch(worker -> MemberStates.health(worker) == healthOf(worker))
        || workers.stream().allMatch(worker -> heartbeat(worker).isEmpty())
        || !catalog.acquireLease("worker-states", node, LEASE)) {
      return;
    }
    view.refresh();
    for (Member worker : workers()) {
      Member.State state = healthOf(worker);
      if (state != MemberStates.health(worker)
          && (state != Member.State.DEAD || disputes.mayCallDead(worker.getId()))) {
        if (MemberStates.isDead(worker)) {
          disputes.vouchFor(worker.getId());
        }
        catalog.setMemberState(worker.getId(), worker.getDiskId(), state);
        LOG.atInfo()
            .addKeyValue("worker", worker.getId())
            .addKeyValue("state", state)
            .log("a worker's state changed");
      }
    }
  }

  private List<Member> workers() {
    return view.members().stream().filter(each -> each.getRole() == Member.Role.WORKER).toList();
  }

  private Member.State healthOf(Member worker) {
    Watch watch = watches.get(worker.getId());
    Member.State recorded = MemberStates.health(worker);
    // A catalog of an earlier format would put the health in place of the drain.
    boolean unrecordable = MemberStates.isDraining(worker) && !view.isGuarded();
    if (watch == null || !watch.isOf(worker) || unrecordable) {
      return recorded;
    }
    Heartbeat last = watch.last;
    if (last != null) {
      return last.getFreeBytes() > 0 ? Member.State.ACTIVE : Member.State.FULL;
    }
    boolean ownFault = outdone || disputes.isConceded(worker.getId());
    return watch.failingNanos > DEAD_AFTER.toNanos() && !ownFault ? Member.State.DEAD : recorded;
  }

  /** One member at one address with one disk. */
  private final class Watch implements StreamObserver<Heartbeat> {
    final Member member;
    volatile @Nullable Heartbeat last;
    volatile boolean pending;
    volatile long failingNanos;
    long dueNanos;
    private volatile long answeredNanos;

    Watch(Member member, long now) {
      this.member = member;
      this.dueNanos = now;
      this.answeredNanos = now;
    }

    boolean isOf(Member other) {
      return member.getAddress().equals(other.getAddress())
          && member.getDiskId() == other.getDiskId();
    }

    void ping(long nextDueNanos, boolean takenForOlder) {
      Channel channel = channels.get(member.getAddress());
      dueNanos = nextDueNanos;
      pending = true;
      HeartbeatsGrpc.newStub(channel)
          .withExecutor(Runnable::run)
          .withDeadlineAfter(PING_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .ping(
              PingRequest.newBuilder()
                  .setNode(member.getId())
                  .setDiskId(member.getDiskId())
                  .setTakenForOlder(takenForOlder)
                  .addAllVoters(voters.seats())
                  .build(),
              this);
    }

    @Override
    public void onNext(Heartbeat heartbeat) {
      answeredNanos = System.nanoTime();
      suspects.setSilent(member, false);
      settle(heartbeat, 0);
    }

    @Override
    public void onError(Throwable failure) {
      // Counted a ping at a time, so that a pause of this coordinator can't make a worker dead.
      long now = System.nanoTime();
      long since = Math.min(now - answeredNanos, 2 * PING_TIMEOUT.toNanos());
      answeredNanos = now;
      boolean late = Status.fromThrowable(failure).getCode() == Status.Code.DEADLINE_EXCEEDED;
      if (late && dispatcher.hasMovedWithin(member.getId(), PING_TIMEOUT)) {
        // The ping is waiting behind tasks or results.
        failingNanos = 0;
        pending = false;
        return;
      }
      settle(null, failingNanos + since);
      boolean isStalled = late && failingNanos > STALLED_AFTER.toNanos();
      if (isStalled || !late) {
        suspects.setSilent(member, true);
      }
      if (isStalled) {
        transfers.abandon(member.getAddress());
      }
    }

    private void settle(@Nullable Heartbeat heartbeat, long failing) {
      failingNanos = failing;
      last = heartbeat;
      if (equals(watches.get(member.getId()))) {
        dispatcher.pinged(member.getId(), heartbeat);
      }
      pending = false;
    }

    @Override
    public void onCompleted() {}
  }
}
