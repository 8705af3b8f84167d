package io.spinecut.cluster.ingest;

import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Channel;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.ingest.proto.AppendedVersion;
import io.spinecut.cluster.ingest.proto.AppendsGrpc;
import io.spinecut.cluster.ingest.proto.SmallAppend;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Sends a document's small appends to one node, its home, so that they share {@link AppendBatches}
 * wherever they came in. An upload commits once, so no harm comes of two homes, or of one that acts
 * late.
 */
public final class AppendHomes {
  /** A batch may wait long for its turn, so a home has no deadline while it answers pings. */
  private static final Duration PING_INTERVAL = Duration.ofSeconds(1);

  private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);

  /** For how long a home that has failed is passed over. */
  private static final Duration AVOIDANCE = Duration.ofSeconds(15);

  private final Supplier<List<String>> addresses;
  private final Function<String, Channel> channels;
  private final Map<String, Long> failedNanos = new ConcurrentHashMap<>();

  public AppendHomes(Supplier<List<String>> addresses, Function<String, Channel> channels) {
    this.addresses = addresses;
    this.channels = channels;
  }

  /** Empty if the caller should commit it by itself. The home may then have done so too. */
  Optional<Version> send(WaitingAppend append) {
    long document = append.upload().getDocument().hashCode();
    // Rendezvous hashing: the loss of a node moves only its own documents.
    return addresses.get().stream()
        .filter(home -> !hasJustFailed(home))
        .max(
            Comparator.comparingLong(
                home -> new SplittableRandom((document << 32) ^ home.hashCode()).nextLong()))
        .flatMap(home -> send(home, append.toMessage()));
  }

  private boolean hasJustFailed(String home) {
    return failedNanos.get(home) instanceof Long at && System.nanoTime() - at < AVOIDANCE.toNanos();
  }

  private Optional<Version> send(String home, SmallAppend append) {
    var stub = AppendsGrpc.newFutureStub(channels.apply(home));
    Future<AppendedVersion> reply = stub.append(append);
    try {
      while (true) {
        try {
          var appended = reply.get(PING_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
          return Optional.of(Version.parseFrom(appended.getVersion()));
        } catch (TimeoutException e) {
          stub.withDeadlineAfter(PING_TIMEOUT).append(SmallAppend.getDefaultInstance()).get();
        }
      }
    } catch (ExecutionException | InvalidProtocolBufferException e) {
      SpinecutException failure = RpcErrors.fromStatus(e);
      if (!failure.retryable()) {
        throw failure;
      }
      failedNanos.put(home, System.nanoTime());
      return Optional.empty();
    } catch (InterruptedException e) {
      throw Concurrency.interrupted();
    } finally {
      reply.cancel(true);
    }
  }
}
