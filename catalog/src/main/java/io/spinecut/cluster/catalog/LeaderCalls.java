package io.spinecut.cluster.catalog;

import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.catalog.proto.CatalogVoterGrpc;
import io.spinecut.cluster.catalog.proto.CatalogVoterGrpc.CatalogVoterStub;
import io.spinecut.cluster.catalog.proto.LeaderReply;
import io.spinecut.cluster.catalog.proto.Peer;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gets a request to whichever voter leads. It asks the last known leader, and if that one declines
 * or is late it keeps asking all the others too. So a paused leader costs no timeout, only its
 * successor's election. Calls take turns at that search and share what it finds, so that a backlog
 * of them doesn't bury the voters just as they try to elect.
 */
final class LeaderCalls {
  private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A voter's reply, or why there was none. */
  private record Outcome(String address, LeaderReply reply, @Nullable Throwable failure) {}

  /** A voter that has answered as the leader, and how many answers have come before. */
  private record Sighting(String address, long number) {}

  private final Function<String, Channel> channels;
  private final VoterAddresses addresses;
  private final AtomicLong nextSearchNanos = new AtomicLong(System.nanoTime());
  private final AtomicLong sightings = new AtomicLong();
  private volatile Sighting leader;

  LeaderCalls(Function<String, Channel> channels, VoterAddresses addresses) {
    this.channels = channels;
    this.addresses = addresses;
    leader = new Sighting(addresses.likely().getFirst(), 0);
  }

  /** The voter that last answered as the leader. */
  String leader() {
    return leader.address;
  }

  /** The request may reach a leader more than once. */
  Result call(
      Duration patience, BiConsumer<CatalogVoterStub, StreamObserver<LeaderReply>> request) {
    return callAt(patience, (address, replies) -> request.accept(stub(address), replies));
  }

  CatalogVoterStub stub(String address) {
    return CatalogVoterGrpc.newStub(channels.apply(address)).withExecutor(Runnable::run);
  }

  /** The same, for a request that finds its own way to an address. */
  Result callAt(Duration patience, BiConsumer<String, StreamObserver<LeaderReply>> request) {
    // A context of its own: the caller's may be cancelled, and closing this one cancels the losers.
    Context.CancellableContext context = Context.ROOT.withCancellation();
    Context previous = context.attach();
    try {
      return race(
          CallerDeadline.patience().filter(it -> it.compareTo(patience) < 0).orElse(patience),
          request);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw unavailable("the call was interrupted");
    } finally {
      context.detachAndCancel(previous, null);
    }
  }

  private Result race(Duration patience, BiConsumer<String, StreamObserver<LeaderReply>> request)
      throws InterruptedException {
    long start = System.nanoTime();
    long nextRound = start;
    BlockingQueue<Outcome> outcomes = new LinkedBlockingQueue<>();
    Set<String> waiting = new HashSet<>();
    String lastFailure = "";
    Sighting followed = leader;
    for (int round = 0; System.nanoTime() - start < patience.toNanos(); ) {
      if (System.nanoTime() - nextRound >= 0) {
        Sighting latest = leader;
        Set<String> asked =
            round == 0 || !latest.equals(followed) ? Set.of(latest.address) : Set.of();
        followed = latest;
        for (String address : round > 0 && takeSearch() ? addresses.known() : asked) {
          if (waiting.add(address)) {
            request.accept(address, into(outcomes, address));
          }
        }
        nextRound = System.nanoTime() + (round++ == 0 ? LATE_NANOS : ROUND_NANOS);
      }
      Outcome outcome = outcomes.poll(nextRound - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (outcome == null) {
        continue;
      }
      List<String> named = outcome.reply.getVotersList().stream().map(Peer::getAddress).toList();
      if (outcome.reply.hasResult() && !isOwn(outcome, named)) {
        // It stays among those waited for, and so is not asked again.
        lastFailure =
            "; "
                + outcome.address
                + " leads a catalog that was restored on other machines. To follow it, name them in"
                + " the 'catalog' setting and restart";
        continue;
      }
      if (outcome.reply.hasResult()) {
        addresses.hearOfSeats(named);
        leader = new Sighting(outcome.address, sightings.incrementAndGet());
        return outcome.reply.getResult();
      }
      waiting.remove(outcome.address);
      addresses.hearOf(named);
      if (outcome.failure != null) {
        SpinecutException failure = RpcErrors.fromStatus(outcome.failure);
        if (failure.code().equals(RpcErrors.MESSAGE_TOO_LARGE)) {
          throw failure;
        }
        lastFailure = "; " + outcome.address + ": " + failure.getMessage();
      }
      if (round == 1) {
        nextRound = System.nanoTime();
      }
    }
    throw unavailable("no leader answered in " + patience.toMillis() + " ms" + lastFailure);
  }

  /** The leader of an older release names no voters. */
  private boolean isOwn(Outcome outcome, List<String> named) {
    long epoch = Math.max(outcome.reply.getEpoch(), outcome.reply.getResult().getMark().getEpoch());
    return addresses.isOwn(
        epoch, named.isEmpty() && addresses.seats().isEmpty() ? addresses.likely() : named);
  }

  /** Whether it is this call's turn to ask every voter. */
  private boolean takeSearch() {
    long now = System.nanoTime();
    long due = nextSearchNanos.get();
    return now - due >= 0 && nextSearchNanos.compareAndSet(due, now + ROUND_NANOS);
  }

  static SpinecutException unavailable(String why) {
    return SpinecutException.unavailable(
        "CATALOG_UNAVAILABLE", "The catalog is unavailable: " + why);
  }

  private static StreamObserver<LeaderReply> into(BlockingQueue<Outcome> outcomes, String address) {
    return new StreamObserver<>() {
      @Override
      public void onNext(LeaderReply reply) {
        this.reply = reply;
      }

      @Override
      public void onError(Throwable failure) {
        outcomes.add(new Outcome(address, LeaderReply.getDefaultInstance(), failure));
      }

      @Override
      public void onCompleted() {
        outcomes.add(new Outcome(address, reply, null));
      }

      private LeaderReply reply = LeaderReply.getDefaultInstance();
    };
  }
}
