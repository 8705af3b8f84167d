package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.storage.proto.InventoryRequest;
import java.time.Duration;

/**
 * Tells a worker's store whether it is draining. A worker is called drained on the strength of an
 * inventory, so no draft or result may arrive after that, from a writer that chose it earlier.
 */
public final class DrainFence {
  /** An older record is believed once nobody repeats the newer, as after a restore. */
  private static final long MEMORY_NANOS = Duration.ofSeconds(30).toNanos();

  private final WorkerStore store;
  private final Concurrency clock;
  private long revision;
  private long heardNanos;

  DrainFence(WorkerStore store, Concurrency clock) {
    this.store = store;
    this.clock = clock;
  }

  /** What every request for an inventory must say. */
  public static InventoryRequest.Builder requestTo(Member worker) {
    return InventoryRequest.newBuilder()
        .setDraining(MemberStates.isDraining(worker))
        .setMemberRevision(worker.getRevision());
  }

  /** Call it before anything is listed. */
  synchronized void hear(InventoryRequest request) {
    long now = clock.nanoTime();
    if (request.getMemberRevision() >= revision || now - heardNanos > MEMORY_NANOS) {
      revision = request.getMemberRevision();
      heardNanos = now;
      store.setDraining(request.getDraining());
    }
  }
}
