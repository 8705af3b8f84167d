package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.proto.WorkerList;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.storage.proto.InventoryRequest;
import io.spinecut.cluster.storage.proto.KeptWorkerList;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's copy of the list of workers. See {@link WorkerListKeepers}. */
final class WorkerListFile {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerListFile.class);
  private static final String NAME = "workers";

  private record Copy(WorkerList list, long digest) {
    static Copy of(KeptWorkerList kept) throws IOException {
      return new Copy(WorkerList.parseFrom(kept.getList()), kept.getDigest());
    }
  }

  private final Disk disk;
  private final AtomicBoolean writing = new AtomicBoolean();
  private volatile Copy copy = new Copy(WorkerList.getDefaultInstance(), 0);

  WorkerListFile(Disk disk) {
    this.disk = disk;
    try (InputStream in = disk.read(NAME, 0)) {
      copy = Copy.of(Envelope.unwrap(in.readAllBytes(), KeptWorkerList.parser()));
    } catch (IOException | SpinecutException e) {
      LOG.debug("this worker has no list of workers", e);
    }
  }

  /** Keeps the request's list, if it has a newer one, and gives what the reply should say. */
  KeptWorkerList answer(InventoryRequest request) {
    if (request.hasWorkerList() && !writing.getAndSet(true)) {
      try {
        Copy next = Copy.of(request.getWorkerList());
        if (MemberStates.OLDEST_LIST_FIRST.compare(next.list, copy.list) >= 0) {
          disk.replace(NAME, Envelope.wrap(request.getWorkerList()));
          disk.syncFolder("");
          copy = next;
        }
      } catch (IOException e) {
        LOG.debug("cannot keep the list of workers yet", e);
      } finally {
        writing.set(false);
      }
    }
    Copy now = copy;
    var reply = KeptWorkerList.newBuilder().setDigest(now.digest);
    if (now.list.getEpoch() < request.getEpoch()) {
      reply.setList(now.list.toByteString());
    }
    return reply.build();
  }
}
