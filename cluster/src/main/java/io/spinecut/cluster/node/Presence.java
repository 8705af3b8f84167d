package io.spinecut.cluster.node;

import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.rpc.Replies;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.scheduler.proto.Heartbeat;
import io.spinecut.cluster.scheduler.proto.HeartbeatsGrpc;
import io.spinecut.cluster.scheduler.proto.PingRequest;
import io.spinecut.cluster.storage.Backlog;
import io.spinecut.cluster.storage.Chore;
import io.spinecut.tree.error.SpinecutException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a node known: it registers in the catalog and answers coordinators' pings. If the pings
 * stop, the catalog may have forgotten it, so it registers again. So it does after a restore, which
 * brings back an old record.
 */
final class Presence extends HeartbeatsGrpc.HeartbeatsImplBase implements RpcServer.NonBlocking {
  private static final Duration FORGOTTEN_AFTER = Duration.ofSeconds(30);
  private static final Logger LOG = LoggerFactory.getLogger(Presence.class);

  private final Member member;
  private final long boot = new SecureRandom().nextLong();
  private final CatalogLink link;
  private final Supplier<Heartbeat> heartbeat;

  /** Reads of a slow disk may hold every carrier of virtual threads. */
  private final Executor pings =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("pings").factory());

  private volatile long pingedNanos;
  private volatile boolean registered;
  private volatile long registeredEpoch;

  Presence(
      NodeConfig config,
      Member.Role role,
      long diskId,
      CatalogLink link,
      Supplier<Heartbeat> heartbeat) {
    this.link = link;
    this.heartbeat = heartbeat;
    this.member =
        Member.newBuilder()
            .setId(config.id())
            .setRole(role)
            .setMachine(config.machine())
            .setRack(config.rack())
            .setDiskId(diskId)
            .setChunkFormat(Backlog.CHUNK_FORMAT)
            .setCores(config.workerThreads())
            .build();
  }

  /** Keeps the node registered at this address until the chore is closed. */
  Chore announce(String address, Twins twins) {
    Runnable register =
        () -> {
          if (!registered
              || epoch() != registeredEpoch
              || System.nanoTime() - pingedNanos > FORGOTTEN_AFTER.toNanos()) {
            Member self =
                member.toBuilder()
                    .setAddress(address)
                    .setCapacityBytes(heartbeat.get().getFreeBytes())
                    .build();
            List<Member> members = link.catalog().members();
            long epoch = epoch();
            // A backup may list a node of the other role that has since given up its name.
            boolean isRestored = registered && epoch != registeredEpoch;
            if (self.getRole() == Member.Role.WORKER || !isRestored) {
              twins.requireNone(self, boot, members);
            }
            if (self.getRole() == Member.Role.WORKER && !isRestored) {
              twins.requireNoCoordinator(self, members);
            }
            link.catalog().register(self);
            registered = true;
            registeredEpoch = epoch;
            pingedNanos = System.nanoTime();
            LOG.atInfo().addKeyValue("address", address).log("registered");
          }
        };
    return new Chore("registration", Duration.ZERO, Duration.ofSeconds(1), register);
  }

  private long epoch() {
    return link.witness().testimony().getMark().getEpoch();
  }

  @Override
  public void ping(PingRequest request, StreamObserver<Heartbeat> observer) {
    pings.execute(() -> answer(request, observer));
  }

  private void answer(PingRequest request, StreamObserver<Heartbeat> observer) {
    Replies.unary(
        observer,
        () -> {
          if (!request.getNode().equals(member.getId())
              || request.getDiskId() != member.getDiskId()) {
            throw SpinecutException.unavailable("WRONG_NODE", "another node has this address now");
          }
          pingedNanos = System.nanoTime();
          if (request.getTakenForOlder()) {
            registered = false;
          }
          link.voters().hearOfSeats(request.getVotersList());
          return heartbeat.get().toBuilder().setBoot(boot).build();
        });
  }
}
