package io.spinecut.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.catalog.proto.CatalogVoterGrpc;
import io.spinecut.cluster.catalog.proto.RaftCall;
import io.spinecut.cluster.catalog.proto.RaftReply;
import io.spinecut.cluster.security.TestIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A hosts file stands for DNS, which takes a JVM of its own, and 127/8 for machines. */
@EnabledOnOs(OS.LINUX)
class MovedNameTest {
  @Test
  void callsFollowANameThoughAnotherNodeAnswersAtItsOldAddress(@TempDir Path dir) throws Exception {
    Path log = dir.resolve("log");
    Process caller =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.net.hosts.file=" + dir.resolve("hosts"),
                "-Dsun.net.inetaddr.ttl=0",
                "-cp",
                System.getProperty("java.class.path"),
                Caller.class.getName())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(caller.waitFor(Duration.ofMinutes(1))).as(Files.readString(log)).isTrue();
      assertThat(caller.exitValue()).as(Files.readString(log)).isZero();
    } finally {
      caller.destroyForcibly();
    }
  }

  private static final class Numbered extends CatalogVoterGrpc.CatalogVoterImplBase
      implements RpcServer.NonBlocking {
    private final int number;

    Numbered(int number) {
      this.number = number;
    }

    @Override
    public void raft(RaftCall call, StreamObserver<RaftReply> replies) {
      Replies.unary(replies, RaftReply.newBuilder().setBoot(number)::build);
    }
  }

  /** Ends once its calls have reached each node in turn. */
  static final class Caller {
    private Caller() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      Path hosts = Path.of(System.getProperty("jdk.net.hosts.file"));
      Files.writeString(hosts, "127.0.0.1 localhost\n");
      try (RpcServer first = start(1, 0);
          RpcServer second = start(2, first.port());
          Channels channels = new Channels(TestIdentity.NODE)) {
        for (int number : List.of(1, 2, 1)) {
          Files.writeString(hosts, "127.0.0." + number + " node.test\n");
          while (!reaches(channels, "node.test:" + second.port(), number)) {
            Thread.sleep(20);
          }
        }
      }
      System.exit(0);
    }

    private static RpcServer start(int number, int port) {
      return RpcServer.start(
          "127.0.0." + number, port, TestIdentity.NODE, List.of(new Numbered(number)));
    }

    private static boolean reaches(Channels channels, String address, int number)
        throws InterruptedException {
      try {
        var stub = Trunk.ifShort(CatalogVoterGrpc.newFutureStub(channels.get(address)), 0);
        return stub.raft(RaftCall.getDefaultInstance()).get().getBoot() == number;
      } catch (ExecutionException connectionReplaced) {
        return false;
      }
    }
  }
}
