package io.spinecut.cluster.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.exchange.proto.Done;
import io.spinecut.cluster.exchange.proto.ExchangeGrpc;
import io.spinecut.cluster.exchange.proto.Exchanges;
import io.spinecut.cluster.exchange.proto.FetchRequest;
import io.spinecut.cluster.exchange.proto.Portion;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.Replies;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.security.ClusterSecrets;
import io.spinecut.cluster.security.NodeIdentity;
import io.spinecut.query.exchange.LostInput;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A holder that is slow is waited for, and one that is paused is not. */
class SentFetchTest {
  private static final int PINGS = 6;

  @TempDir Path dir;

  /** Replies to the fetch only after some pings. */
  private static final class Holder extends ExchangeGrpc.ExchangeImplBase {
    final CompletableFuture<StreamObserver<Portion>> fetch = new CompletableFuture<>();
    final AtomicInteger pings = new AtomicInteger();
    final boolean paused;

    Holder(boolean paused) {
      this.paused = paused;
    }

    @Override
    public void fetch(FetchRequest request, StreamObserver<Portion> reply) {
      fetch.complete(reply);
    }

    @Override
    public void keep(Exchanges none, StreamObserver<Done> reply) {
      if (paused) {
        return;
      }
      Replies.unary(reply, Done::getDefaultInstance);
      if (pings.incrementAndGet() == PINGS) {
        for (String part : List.of("gro", "ups")) {
          fetch.join().onNext(Portion.newBuilder().setBytes(ByteString.copyFromUtf8(part)).build());
        }
        fetch.join().onCompleted();
      }
    }
  }

  @Test
  void aBusyHolderIsWaitedFor() {
    assertThat(fetchFrom(new Holder(false), Duration.ofMinutes(1))).asString().isEqualTo("groups");
  }

  @Test
  void aHolderWhosePingsTakeOverHalfOfThePatienceIsWaitedFor() {
    Executor late = CompletableFuture.delayedExecutor(2_100, TimeUnit.MILLISECONDS);
    var holder =
        new ExchangeGrpc.ExchangeImplBase() {
          @Override
          public void fetch(FetchRequest request, StreamObserver<Portion> reply) {
            CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS).execute(reply::onCompleted);
          }

          @Override
          public void keep(Exchanges none, StreamObserver<Done> reply) {
            late.execute(() -> Replies.unary(reply, Done::getDefaultInstance));
          }
        };
    assertThat(fetchFrom(holder, Duration.ofSeconds(4))).isEmpty();
  }

  @Test
  void aPausedHolderIsLost() {
    assertThatThrownBy(() -> fetchFrom(new Holder(true), Duration.ofMillis(100)))
        .cause()
        .isInstanceOfSatisfying(
            SpinecutException.class, it -> assertThat(it.code()).isEqualTo(LostInput.CODE));
  }

  @Test
  void aCallThatBreaksOffIsMadeAgainFromItsStart() {
    AtomicInteger calls = new AtomicInteger();
    var holder =
        new ExchangeGrpc.ExchangeImplBase() {
          @Override
          public void fetch(FetchRequest request, StreamObserver<Portion> reply) {
            reply.onNext(Portion.newBuilder().setBytes(ByteString.copyFromUtf8("groups")).build());
            if (calls.incrementAndGet() == 1) {
              reply.onError(Status.UNAVAILABLE.asRuntimeException());
            } else {
              reply.onCompleted();
            }
          }

          @Override
          public void keep(Exchanges none, StreamObserver<Done> reply) {
            Replies.unary(reply, Done::getDefaultInstance);
          }
        };
    assertThat(fetchFrom(holder, Duration.ofMinutes(1))).asString().isEqualTo("groups");
  }

  /** A socket that nobody reads is how a busy or paused worker looks to a new connection. */
  @Test
  void aConnectionThatIsBeingMadeIsWaitedForButNotForEver() throws IOException {
    var _ = ClusterSecrets.create(dir, List.of());
    try (var unread = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
        Channels channels = Channels.forExchanges(NodeIdentity.load(dir))) {
      String address = "127.0.0.1:" + unread.getLocalPort();
      long start = System.nanoTime();
      var fetch = SentFetch.start(channels, address, new byte[1], Duration.ofMillis(20));
      assertThatThrownBy(fetch::join).hasMessageContaining("silent");
      assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofSeconds(1));
    }
  }

  private byte[] fetchFrom(ExchangeGrpc.ExchangeImplBase holder, Duration patience) {
    var _ = ClusterSecrets.create(dir, List.of());
    NodeIdentity identity = NodeIdentity.load(dir);
    try (RpcServer server = RpcServer.start("127.0.0.1", 0, identity, List.of(holder));
        Channels channels = Channels.forExchanges(identity)) {
      return SentFetch.start(channels, server.address(), new byte[1], patience).join();
    }
  }
}
