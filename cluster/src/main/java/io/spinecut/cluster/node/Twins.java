package io.spinecut.cluster.node;

import io.grpc.StatusRuntimeException;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.scheduler.proto.HeartbeatsGrpc;
import io.spinecut.cluster.scheduler.proto.PingRequest;
import io.spinecut.tree.error.SpinecutException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Keeps a worker from taking the place of a running one with its name, as a copy of that one's
 * folder or machine would. The two would take turns, and each would lack what the other had stored.
 * Workers and coordinators share one list, so neither may take the other's name.
 */
final class Twins {
  /** A first call also pays for this process's first handshake. */
  private static final long PATIENCE_SECONDS = 5;

  private final Channels channels;
  private final EpochFence fence;
  private final Consumer<String> onStop;

  Twins(Channels channels, EpochFence fence, Consumer<String> onStop) {
    this.fence = fence;
    this.channels = channels;
    this.onStop = onStop;
  }

  /** Stops the node, and throws, if its registration would displace another node. */
  void requireNone(Member self, long boot, List<Member> members) {
    for (Member listed : members) {
      if (!listed.getId().equals(self.getId())) {
        continue;
      }
      if (self.getRole() != Member.Role.WORKER && listed.getRole() == Member.Role.WORKER) {
        throw stop(
            "ID_IN_USE",
            "'%s' is a worker's name. Give this coordinator another 'id', or retire and forget that worker first."
                .formatted(self.getId()));
      }
      if (self.getRole() == Member.Role.WORKER
          && !listed.getAddress().equals(self.getAddress())
          && isAnother(listed, boot, true)) {
        throw stop(
            "WORKER_RUNS_TWICE",
            "Node '%s' already runs at %s. Stop that one first, or give this one another 'id' and an empty folder."
                .formatted(self.getId(), listed.getAddress()));
      }
    }
  }

  /** The same for a stopped coordinator, unless its own machine now runs this worker. */
  void requireNoCoordinator(Member self, List<Member> members) {
    for (Member listed : members) {
      if (listed.getId().equals(self.getId())
          && listed.getRole() != self.getRole()
          && !listed.getMachine().equals(self.getMachine())) {
        throw stop(
            "ID_IN_USE",
            "'%s' is a coordinator's name. Give this worker another 'id', or forget that coordinator first."
                .formatted(self.getId()));
      }
    }
  }

  private SpinecutException stop(String code, String why) {
    onStop.accept(why);
    return SpinecutException.invalid(code, why);
  }

  /**
   * The same process may have a second address. One that serves another catalog is no twin, but
   * just after a restore it needs a moment to learn that it serves this one.
   */
  private boolean isAnother(Member listed, long boot, boolean mayBeLearning) {
    var ping = PingRequest.newBuilder().setNode(listed.getId()).setDiskId(listed.getDiskId());
    try {
      return HeartbeatsGrpc.newBlockingStub(channels.get(listed.getAddress()))
              .withInterceptors(fence)
              .withDeadlineAfter(PATIENCE_SECONDS, TimeUnit.SECONDS)
              .ping(ping.build())
              .getBoot()
          != boot;
    } catch (StatusRuntimeException refusal) {
      if (!mayBeLearning || !RpcErrors.fromStatus(refusal).code().equals("ANOTHER_CATALOG")) {
        return false;
      }
      LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(2));
      return isAnother(listed, boot, false);
    }
  }
}
