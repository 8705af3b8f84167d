package io.spinecut.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.scheduler.proto.Part;
import io.spinecut.cluster.scheduler.proto.TasksGrpc;
import io.spinecut.cluster.security.ClusterSecrets;
import io.spinecut.cluster.security.KeyFiles;
import io.spinecut.cluster.security.NodeIdentity;
import io.spinecut.cluster.security.TestIdentity;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RpcServerTest {
  private final AtomicInteger served = new AtomicInteger();

  private RpcServer server(NodeIdentity identity) {
    return RpcServer.start(
        "127.0.0.1",
        0,
        identity,
        List.of(
            new TasksGrpc.TasksImplBase() {
              @Override
              public void fetch(Part request, StreamObserver<Part> observer) {
                served.incrementAndGet();
                Replies.unary(
                    observer,
                    () -> {
                      throw SpinecutException.invalid("BAD_THING", "naïve\nmessage");
                    });
              }
            }));
  }

  private static SpinecutException call(ManagedChannel channel) {
    return RpcErrors.fromStatus(
        catchThrowable(() ->
            TasksGrpc.newBlockingStub(channel)
                .withDeadlineAfter(60, TimeUnit.SECONDS)
                .fetch(Part.getDefaultInstance())));
  }

  @Test
  void anErrorKeepsItsKindCodeAndMessage() {
    try (RpcServer server = server(TestIdentity.NODE);
        Channels channels = new Channels(TestIdentity.NODE)) {
      SpinecutException error = call(channels.get(server.address()));
      assertThat(error).hasMessage("naïve\nmessage");
      assertThat(error.code()).isEqualTo("BAD_THING");
      assertThat(error.kind()).isEqualTo(SpinecutException.Kind.INVALID);
    }
  }

  @Test
  void aReplyOverTheLimitIsNotWorthAnotherTry() {
    int limit = 1 << 10;
    var service =
        new TasksGrpc.TasksImplBase() {
          @Override
          public void fetch(Part request, StreamObserver<Part> observer) {
            ByteString bytes = ByteString.copyFrom(new byte[2 * limit]);
            Replies.unary(observer, () -> Part.newBuilder().setBytes(bytes).build());
          }
        };
    try (RpcServer server = RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of(service));
        Channels channels = new Channels(TestIdentity.NODE)) {
      var caller =
          TasksGrpc.newBlockingStub(channels.get(server.address()))
              .withMaxInboundMessageSize(limit);

      SpinecutException error =
          RpcErrors.fromStatus(catchThrowable(() -> caller.fetch(Part.getDefaultInstance())));

      assertThat(error.retryable()).as(error.getMessage()).isFalse();
    }
  }

  @Test
  void norIsARequest() {
    // One block many times over, which takes no heap.
    ByteString bytes = ByteString.copyFrom(new byte[1 << 20]);
    while (bytes.size() <= RpcServer.MAX_MESSAGE_BYTES) {
      bytes = bytes.concat(bytes.substring(0, Math.min(bytes.size(), 8 << 20)));
    }
    Part request = Part.newBuilder().setBytes(bytes).build();
    try (RpcServer server = server(TestIdentity.NODE);
        Channels channels = new Channels(TestIdentity.NODE)) {
      var caller = TasksGrpc.newBlockingStub(channels.get(server.address()));

      SpinecutException error = RpcErrors.fromStatus(catchThrowable(() -> caller.fetch(request)));

      assertThat(error.code()).as(error.getMessage()).isEqualTo(RpcErrors.MESSAGE_TOO_LARGE);
    }
  }

  @Test
  void onlyTheClustersNodeCertificateGetsIn(@TempDir Path secrets) {
    ClusterSecrets.create(secrets, List.of());
    NodeIdentity member = NodeIdentity.load(secrets);
    NodeIdentity stranger = new NodeIdentity(TestIdentity.NODE.keyManager(), member.trustManager());
    NodeIdentity api =
        new NodeIdentity(
            KeyFiles.keyManager(
                secrets.resolve(ClusterSecrets.API_CERTIFICATE),
                secrets.resolve(ClusterSecrets.API_KEY)),
            member.trustManager());
    try (RpcServer server = server(member)) {
      for (NodeIdentity identity : List.of(stranger, api)) {
        try (Channels channels = new Channels(identity)) {
          assertThat(call(channels.get(server.address())).code()).isEqualTo("NODE_UNREACHABLE");
        }
      }
      for (var credentials :
          List.of(
              InsecureChannelCredentials.create(),
              TlsChannelCredentials.newBuilder().trustManager(member.trustManager()).build())) {
        ManagedChannel channel =
            Grpc.newChannelBuilder(server.address(), credentials).proxyDetector(_ -> null).build();
        assertThat(call(channel).code()).isEqualTo("NODE_UNREACHABLE");
        channel.shutdownNow();
      }
      assertThat(served).hasValue(0);

      ClusterSecrets.renew(secrets, List.of());
      try (Channels channels = new Channels(NodeIdentity.load(secrets))) {
        assertThat(call(channels.get(server.address())).code()).isEqualTo("BAD_THING");
      }
    }
  }

  @Test
  void aConnectionThatGetsNoAnswerIsSoonGivenUp() throws IOException {
    // With its queue full, this socket ignores a connection as a cut link would.
    try (var deaf = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var _ = new Socket(deaf.getInetAddress(), deaf.getLocalPort());
        var _ = new Socket(deaf.getInetAddress(), deaf.getLocalPort());
        Channels channels = new Channels(TestIdentity.NODE)) {
      assertThat(call(channels.get("127.0.0.1:" + deaf.getLocalPort())))
          .hasMessageContaining("timed out after 5000 ms");
    }
  }

  @Test
  void aNodeDoesNotTalkToAnotherClustersServer() {
    NodeIdentity impostor =
        new NodeIdentity(
            TestIdentity.ofNewCluster().keyManager(), TestIdentity.NODE.trustManager());
    try (RpcServer server = server(impostor);
        Channels channels = new Channels(TestIdentity.NODE)) {
      assertThat(call(channels.get(server.address())).code()).isEqualTo("NODE_UNREACHABLE");
      assertThat(served).hasValue(0);
    }
  }
}
