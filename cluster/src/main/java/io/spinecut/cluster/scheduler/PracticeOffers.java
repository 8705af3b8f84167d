package io.spinecut.cluster.scheduler;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Channel;
import io.spinecut.cluster.scheduler.proto.PracticeGrpc;
import io.spinecut.cluster.scheduler.proto.TaskRequest;
import io.spinecut.query.model.Superstep;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/**
 * Sends each worker that is warming up one task of a superstep, for its {@link Practice}. Only a
 * superstep that has ended well is offered, so no task is spread that may end a worker.
 */
final class PracticeOffers {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** After one superstep's offers. It bounds their cost under a flood of queries. */
  private static final Duration REST = Duration.ofMillis(100);

  private final Function<String, Channel> channels;
  private final AtomicBoolean sending = new AtomicBoolean();

  PracticeOffers(Function<String, Channel> channels) {
    this.channels = channels;
  }

  /** Returns at once. */
  void offer(SuperstepRun ended) {
    // A partition's inputs go when its query ends.
    if (!ended.fetches()
        && ended.shares.values().stream().anyMatch(share -> share.worker.isWarming())
        && sending.compareAndSet(false, true)) {
      Thread.ofVirtual().name("practice-offers").start(() -> sendAll(ended));
    }
  }

  private void sendAll(SuperstepRun run) {
    try {
      Set<Share> served = new HashSet<>();
      int first = ThreadLocalRandom.current().nextInt(run.slots.length);
      for (int passed = 0; passed < run.slots.length; passed++) {
        Slot slot = run.slots[(first + passed) % run.slots.length];
        for (Share share : slot.copies) {
          if (share.worker.isWarming() && !slot.isSuspect() && served.add(share)) {
            send(run, slot, share.worker.id);
          }
        }
      }
      Thread.sleep(REST);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      sending.set(false);
    }
  }

  private void send(SuperstepRun run, Slot slot, String worker) {
    Superstep.Task task =
        run.superstep.tasks().get(run.bundles.taskAt(run.bundles.firstPlace(slot.index)));
    byte[] shared = run.superstep.shared();
    if ((long) shared.length + task.input().length > Practice.LARGEST_REQUEST_BYTES) {
      return;
    }
    Locations locations = run.job.locations();
    var request =
        TaskRequest.newBuilder()
            .setUpload(locations.upload())
            .setShared(UnsafeByteOperations.unsafeWrap(shared));
    request
        .addTasksBuilder()
        .setChunk(task.chunk())
        .setSegment(locations.segment(task.chunk()))
        .setFileShift(locations.fileShift(task.chunk()))
        .setChecksum(locations.checksum(task.chunk()))
        .setInput(UnsafeByteOperations.unsafeWrap(task.input()));
    try {
      var _ =
          PracticeGrpc.newFutureStub(channels.apply(worker))
              .withDeadlineAfter(PATIENCE)
              .offer(request.build());
    } catch (SpinecutException workerHasLeft) {
      // An offer may be lost.
    }
  }
}
