package io.spinecut.cluster.queries;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.grpc.Channel;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.queries.proto.AnswerClaim;
import io.spinecut.cluster.queries.proto.ClaimReply;
import io.spinecut.cluster.queries.proto.RecentAnswersGrpc;
import io.spinecut.cluster.queries.proto.RecentAnswersGrpc.RecentAnswersStub;
import io.spinecut.cluster.queries.proto.Settlement;
import io.spinecut.cluster.rpc.Trunk;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The nodes that keep {@link RecentAnswers}. All coordinators take the same one for a key, among
 * those that answer them. No call fails, and only a claim is waited for.
 */
public final class AnswerHomes {
  /** How long a node that has just fallen silent can hold up a query. */
  private static final Duration PATIENCE = Duration.ofMillis(250);

  private static final Duration DEADLINE = Duration.ofSeconds(5);
  private static final Duration PING = Duration.ofSeconds(1);

  private final Supplier<List<String>> addresses;
  private final Function<String, Channel> channels;
  private final Duration patience;
  private final Set<String> answering = ConcurrentHashMap.newKeySet();
  private List<String> pinged = List.of();
  private long pingedNanos;

  public AnswerHomes(Supplier<List<String>> addresses, Function<String, Channel> channels) {
    this(addresses, channels, PATIENCE);
  }

  AnswerHomes(
      Supplier<List<String>> addresses, Function<String, Channel> channels, Duration patience) {
    this.addresses = addresses;
    this.channels = channels;
    this.patience = patience;
  }

  /** Pings them now and then, so that few queries are the first to find one silent. One thread. */
  void check() {
    List<String> all = addresses.get();
    if (!all.equals(pinged) || System.nanoTime() - pingedNanos >= PING.toNanos()) {
      pinged = all;
      pingedNanos = System.nanoTime();
      answering.retainAll(all);
      for (String home : all) {
        var _ =
            call(home, Settlement.getDefaultInstance(), RecentAnswersStub::settle)
                .completeOnTimeout(Optional.empty(), PING.toNanos(), TimeUnit.NANOSECONDS)
                .thenApply(
                    reply -> reply.isPresent() ? answering.add(home) : answering.remove(home));
      }
    }
  }

  /** By rendezvous hashing, so that the loss of a node moves only its own keys. */
  Optional<String> of(ByteString key) {
    long bits = key.asReadOnlyByteBuffer().getLong();
    return answering.stream()
        .max(
            Comparator.comparingLong(
                home -> new SplittableRandom(bits ^ home.hashCode()).nextLong()));
  }

  /** Empty if the node doesn't answer, and it then gets no more until it answers a ping. */
  Optional<ClaimReply> claim(String home, AnswerClaim claim) {
    Duration limit = claim.getWait() ? patience.plus(RecentAnswers.LONGEST_WAIT) : patience;
    Optional<ClaimReply> reply =
        call(home, claim, RecentAnswersStub::claim)
            .completeOnTimeout(Optional.empty(), limit.toNanos(), TimeUnit.NANOSECONDS)
            .join();
    if (reply.isEmpty()) {
      answering.remove(home);
    }
    return reply;
  }

  CompletableFuture<Optional<ClaimReply>> renew(String home, AnswerClaim claim) {
    return answering.contains(home)
        ? call(home, claim, RecentAnswersStub::claim)
        : CompletableFuture.completedFuture(Optional.empty());
  }

  void settle(String home, Settlement settlement) {
    var _ = call(home, settlement, RecentAnswersStub::settle);
  }

  private interface Method<Q> {
    void call(RecentAnswersStub stub, Q request, StreamObserver<ClaimReply> replies);
  }

  private <Q extends Message> CompletableFuture<Optional<ClaimReply>> call(
      String home, Q request, Method<Q> method) {
    CompletableFuture<Optional<ClaimReply>> reply = new CompletableFuture<>();
    RecentAnswersStub stub =
        RecentAnswersGrpc.newStub(channels.apply(home))
            .withExecutor(Runnable::run)
            .withDeadlineAfter(DEADLINE.toNanos(), TimeUnit.NANOSECONDS);
    method.call(
        Trunk.ifShort(stub, request.getSerializedSize()),
        request,
        new StreamObserver<>() {
          @Override
          public void onNext(ClaimReply value) {
            reply.complete(Optional.of(value));
          }

          @Override
          public void onError(Throwable failure) {
            reply.complete(Optional.empty());
          }

          @Override
          public void onCompleted() {}
        });
    return reply;
  }
}
