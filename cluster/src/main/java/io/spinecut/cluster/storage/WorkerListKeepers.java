package io.spinecut.cluster.storage;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.InvalidProtocolBufferException;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.WorkerList;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.storage.proto.KeptWorkerList;
import io.spinecut.tree.error.SpinecutException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has some workers keep the list of all, and hands it back to a catalog that was restored from an
 * older backup. They are those that have served longest, which any backup is likeliest to know.
 */
final class WorkerListKeepers {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerListKeepers.class);
  private static final int MACHINES = 8;

  private final Peers peers;

  WorkerListKeepers(Peers peers) {
    this.peers = peers;
  }

  /** Call it before anything is deleted on the strength of the survey. */
  void tend(Survey survey) {
    if (!peers.view().isFormat6()) {
      return;
    }
    long digest = digest();
    List<Survey.Report> behind =
        keepers(survey).stream().filter(it -> it.workerList().getDigest() != digest).toList();
    if (behind.isEmpty()) {
      return;
    }
    WorkerList present =
        peers
            .catalog()
            .recall(
                behind.stream()
                    .map(WorkerListKeepers::earlierList)
                    .max(MemberStates.OLDEST_LIST_FIRST)
                    .orElseThrow());
    peers.view().refresh();
    WorkerList whole = present.toBuilder().addAllWorkers(workers().toList()).build();
    // After a restore that came in between, the workers have yet to show their lists.
    if (peers.view().position().epoch() == survey.epoch) {
      var kept =
          KeptWorkerList.newBuilder().setList(whole.toByteString()).setDigest(digest).build();
      peers.concurrency().map(behind, Survey.WIDTH, it -> send(it.member(), kept));
    }
  }

  /** One that has a list goes on keeping it, so that none is left with a stale one. */
  private static List<Survey.Report> keepers(Survey survey) {
    Set<String> machines = new HashSet<>();
    return survey.reports().stream()
        .filter(it -> it.member().getCatalogFormat() > 0)
        .sorted(Comparator.comparingLong(it -> it.member().getOrderedRevision()))
        .filter(it ->
            (machines.size() < MACHINES && machines.add(it.member().getMachine()))
                || it.workerList().getDigest() != 0)
        .toList();
  }

  private Stream<Member> workers() {
    return peers.view().members().stream().filter(it -> it.getRole() == Member.Role.WORKER);
  }

  private long digest() {
    Hasher hasher = Hashing.murmur3_128().newHasher().putLong(peers.view().position().epoch());
    workers()
        .sorted(Comparator.comparing(Member::getId))
        .forEachOrdered(it ->
            hasher
                .putLong(it.getDiskId())
                .putLong(it.getOrderedRevision())
                .putUnencodedChars(it.getMachine()));
    return hasher.hash().asLong();
  }

  private static WorkerList earlierList(Survey.Report report) {
    try {
      return WorkerList.parseFrom(report.workerList().getList());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a worker sends only a list that it has parsed", e);
    }
  }

  private boolean send(Member worker, KeptWorkerList list) {
    try {
      var _ =
          peers
              .storage(worker)
              .inventory(
                  DrainFence.requestTo(worker).setDraftsOnly(true).setWorkerList(list).build());
      return true;
    } catch (SpinecutException e) {
      LOG.debug("{} didn't take the list of workers", worker.getId(), e);
      return false;
    }
  }
}
