package io.spinecut.cluster.catalog.consensus;

import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.spinecut.cluster.catalog.proto.CatalogWitnessGrpc;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.IdSpan;
import io.spinecut.cluster.catalog.proto.Mark;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Notice;
import io.spinecut.cluster.catalog.proto.Peer;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.catalog.proto.Testimony;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.IdSpans;
import io.spinecut.cluster.catalog.state.MemberStates;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's dealings with the nodes that remember how far the catalog had got. The {@link
 * VoteGate} outvotes one or two old disks; this notices when there were more.
 *
 * <p>After a recovery the leader holds a <em>hearing</em>: it serves nothing until every member has
 * testified or the grace period is over. From then on it keeps a <em>panel</em> of nodes informed.
 */
final class Witnesses {
  private static final Logger LOG = LoggerFactory.getLogger(Witnesses.class);

  /** With the voters, so many machines must all go back in time for nobody to notice. */
  private static final int PANEL_WORKERS = 8;

  private static final Duration TELL_INTERVAL = Duration.ofMillis(500);

  /** What a paused witness adds to a commit. */
  private static final Duration TELL_PATIENCE = Duration.ofMillis(300);

  private static final Duration CANVASS_INTERVAL = Duration.ofMillis(500);
  private static final Duration ASK_PATIENCE = Duration.ofSeconds(2);

  /** No restore is this quick, so its own time bars an ID that is less far ahead of the clock. */
  private static final Duration AHEAD = Duration.ofSeconds(1);

  private final Replica replica;
  private final Function<String, Channel> channels;
  private final Duration grace;

  /** The names and addresses of those that have testified in this hearing. */
  private final Set<String> heard = ConcurrentHashMap.newKeySet();

  /** The times in the IDs that this voter has taken as a leader. */
  private final AtomicReference<List<IdSpan>> used = new AtomicReference<>(List.of());

  private Mark told = Mark.getDefaultInstance();
  private long toldNanos = System.nanoTime();
  private long canvassedNanos = System.nanoTime();
  private long hearingTerm;
  private long hearingNanos;

  Witnesses(Replica replica, Function<String, Channel> channels, Duration grace) {
    this.replica = replica;
    this.channels = channels;
    this.grace = grace;
  }

  /** Whether the loss of this command must be noticed even if it is the last before a power cut. */
  static boolean mustSee(Command command) {
    return command.hasCommit()
        || command.hasRemove()
        || command.getOnPurge().hasBegin()
        || command.hasRevokeToken()
        || command.hasAcceptLoss()
        || timeInId(command) > System.currentTimeMillis() + AHEAD.toMillis();
  }

  /** Notes the time in a command's ID for the panel, before the command's reply leaves. */
  CompletableFuture<Optional<Result>> noting(
      Command command, CompletableFuture<Optional<Result>> result) {
    long time = timeInId(command);
    return time == 0
        ? result
        : result.whenComplete((done, _) -> {
          if (done != null && done.filter(it -> it.hasQuery() || it.hasUpload()).isPresent()) {
            List<IdSpan> span = List.of(IdSpans.of(done.get().getMark().getEpoch(), time));
            used.updateAndGet(known -> IdSpans.union(known, span, System.currentTimeMillis()));
          }
        });
  }

  /** Whoever shows an answer notes its ID, since the leader that took it may have died at once. */
  private static long timeInId(Command command) {
    return IdSpans.timeIn(
        switch (command.getActionCase()) {
          case PIN -> command.getPin().getQuery().getId();
          case GET_QUERY -> command.getGetQuery().getId();
          default -> command.getBeginUpload().getKey();
        });
  }

  /** On the leader, from one thread. It waits for the calls that it makes. */
  void tend() {
    if (replica.gate().isHearing()) {
      holdHearing();
    } else if (System.nanoTime() - toldNanos > TELL_INTERVAL.toNanos()
        && !told.equals(replica.applier().lastMark())) {
      toldNanos = System.nanoTime();
      told = tellPanel();
    }
  }

  /** On a voter that knows no leader, from one thread: gathers what an {@link Objection} needs. */
  void canvass() {
    if (System.nanoTime() - canvassedNanos > CANVASS_INTERVAL.toNanos()) {
      Deadline deadline = after(ASK_PATIENCE);
      callEach(panel(), address -> replica.objection().note(ask(address, deadline)));
      canvassedNanos = System.nanoTime();
    }
  }

  /** Returns the last entry, once the panel has synced it or has had its time. */
  Mark tellPanel() {
    Mark next = replica.applier().lastMark();
    if (next.getLineage() != 0 && replica.applier().rollback().isEmpty()) {
      Deadline deadline = after(TELL_PATIENCE);
      callEach(panel(), address -> tell(address, next, deadline));
    }
    return next;
  }

  /** Returns whether the entry is in the history. If it is not, the catalog stops. */
  boolean hear(Testimony testimony) {
    boolean sound = replica.applier().ask(state -> !state.lacks(testimony.getMark())).orElse(false);
    // Only the log can tell: this leader may have been deposed, and be the one that lags.
    boolean settled =
        !replica.applier().ask(state -> state.isNews(testimony)).orElse(true)
            || replica.applier().rollback().isPresent()
            || replica.submit(Replica.testifying(testimony)).join().isPresent();
    if (settled && replica.gate().isHearing()) {
      heard.add(testimony.getWitness());
    }
    return sound;
  }

  private void holdHearing() {
    long term = replica.division().getInfo().getCurrentTerm();
    List<Member> members = members();
    if (term != hearingTerm) {
      hear(replica.objection().furthest());
      heard.clear();
      hearingTerm = term;
      hearingNanos = System.nanoTime();
      askEach(Stream.concat(voters(), members.stream().map(Member::getAddress)).toList());
    } else {
      askEach(unheard(members).map(Member::getAddress).toList());
    }
    List<String> silent = unheard(members).map(Member::getId).toList();
    boolean over = System.nanoTime() - hearingNanos > grace.toNanos();
    if ((silent.isEmpty() || over || replica.applier().rollback().isPresent())
        && term == replica.division().getInfo().getCurrentTerm()) {
      if (over && !silent.isEmpty()) {
        LOG.warn("The catalog goes on without having heard from {}", silent);
      }
      replica.gate().setHearing(false);
    }
  }

  private Stream<Member> unheard(List<Member> members) {
    return members.stream()
        .filter(member -> !MemberStates.isDead(member))
        .filter(member -> !heard.contains(member.getId()) && !heard.contains(member.getAddress()));
  }

  private void askEach(List<String> addresses) {
    Deadline deadline = after(ASK_PATIENCE);
    callEach(addresses, address -> hear(ask(address, deadline)));
  }

  private Testimony ask(String address, Deadline deadline) {
    return witness(address, deadline).tell(Notice.getDefaultInstance());
  }

  private void tell(String address, Mark next, Deadline deadline) {
    Notice.Builder notice = Notice.newBuilder().setNext(next).addAllUsed(used.get());
    Testimony testimony = witness(address, deadline).tell(notice.build());
    if (hear(testimony) && testimony.getMark().getIndex() < next.getIndex()) {
      var _ = witness(address, deadline).tell(notice.setChecked(testimony.getMark()).build());
    }
  }

  private void callEach(Collection<String> addresses, Consumer<String> call) {
    try (var calls = Executors.newVirtualThreadPerTaskExecutor()) {
      for (String address : addresses) {
        calls.execute(
            Context.ROOT.wrap(() -> {
              try {
                call.accept(address);
              } catch (StatusRuntimeException | IllegalArgumentException e) {
                // A node of a release without witnesses has nothing to say, however long we wait.
                if (Status.fromThrowable(e).getCode() == Status.Code.UNIMPLEMENTED) {
                  heard.add(address);
                }
                LOG.debug("No word from the witness at {}", address, e);
              }
            }));
      }
    }
  }

  /** The voters' nodes, and one live worker from each of a few machines. */
  private List<String> panel() {
    Set<String> machines = new HashSet<>();
    Stream<String> workers =
        members().stream()
            .filter(member -> member.getRole() == Member.Role.WORKER)
            .filter(member -> !MemberStates.isDead(member))
            .filter(member -> machines.add(member.getMachine()))
            .limit(PANEL_WORKERS)
            .map(Member::getAddress);
    return Stream.concat(voters(), workers).toList();
  }

  private List<Member> members() {
    return replica.applier().ask(CatalogState::members).orElse(List.of()).stream()
        .filter(member -> !member.getAddress().isEmpty())
        .toList();
  }

  private Stream<String> voters() {
    return replica.voters().stream().map(Peer::getAddress);
  }

  private CatalogWitnessGrpc.CatalogWitnessBlockingStub witness(String address, Deadline deadline) {
    return CatalogWitnessGrpc.newBlockingStub(channels.apply(address)).withDeadline(deadline);
  }

  private static Deadline after(Duration patience) {
    return Deadline.after(patience.toNanos(), TimeUnit.NANOSECONDS);
  }
}
