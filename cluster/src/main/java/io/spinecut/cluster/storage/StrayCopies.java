package io.spinecut.cluster.storage;

import com.google.common.base.Suppliers;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Inventory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Looks for needed chunks on the disk of a draining worker that no placement names. A catalog that
 * was restored from a backup may have forgotten that they moved there, or their very version.
 */
public final class StrayCopies {
  /** What a worker has of the stored versions. */
  public enum Verdict {
    /** It has not been looked at since its drain was ordered. */
    PENDING,
    /** It doesn't answer. */
    UNKNOWN,
    /** Part of a group that isn't complete on three machines that stay. */
    NEEDED,
    SPARE;

    /** Whether the cluster can do without the worker's disk. */
    public boolean allowsLeaving(Health storage) {
      return switch (this) {
        case SPARE -> true;
        // It might have any chunk.
        case UNKNOWN -> storage.underReplicated() == 0;
        case PENDING, NEEDED -> false;
      };
    }
  }

  /** One order to drain one disk. */
  private record Drain(long epoch, long disk, long order) {}

  /** The holdings are absent until the worker has answered. */
  private record Finding(@Nullable List<Holding> holdings, Verdict verdict) {}

  private final Peers peers;
  private final Map<Drain, Finding> findings = new ConcurrentHashMap<>();
  private final UnplacedFiles unplacedFiles;
  private long seenRevision = -1;
  private long lookedNanos;

  public StrayCopies(Peers peers) {
    this.peers = peers;
    unplacedFiles = new UnplacedFiles(peers);
    lookedNanos = peers.concurrency().nanoTime() - Census.LEAST_REST_NANOS;
  }

  /** What was last found. */
  public Verdict verdict(Member worker) {
    Finding found = findings.get(drain(worker));
    return found == null ? Verdict.PENDING : found.verdict;
  }

  /** Call it often, from one thread. */
  public void tick() {
    CatalogView view = peers.view();
    long revision = view.revision();
    List<Member> draining = view.members().stream().filter(MemberStates::isDraining).toList();
    findings.keySet().retainAll(draining.stream().map(this::drain).collect(Collectors.toSet()));
    boolean urgent =
        revision != seenRevision
            || draining.stream().anyMatch(it -> verdict(it) == Verdict.PENDING);
    long rest =
        urgent
            ? Math.max(
                Census.LEAST_REST_NANOS, Survey.REST_NANOS_PER_MEMBER * view.members().size())
            : peers.settings().healInterval().toNanos();
    if (!draining.isEmpty() && peers.concurrency().nanoTime() - lookedNanos >= rest) {
      lookedNanos = peers.concurrency().nanoTime();
      Set<Long> named = Health.of(view, _ -> true).disksInUse();
      var _ = look(draining.stream().filter(it -> !named.contains(it.getDiskId())).toList());
      seenRevision = revision;
    }
  }

  /** Asks the disks now, unless this drain is known to have ended. A silent one might have any. */
  public boolean areNeeded(Member worker) {
    Verdict found =
        verdict(worker) == Verdict.SPARE ? Verdict.SPARE : look(List.of(worker)).getFirst();
    return found == Verdict.UNKNOWN ? isAnyShort(everyGroup()) : found == Verdict.NEEDED;
  }

  private List<Holding> everyGroup() {
    return peers.view().placements().stream()
        .flatMap(placement ->
            IntStream.range(0, placement.getGroupsCount())
                .mapToObj(group -> Holdings.of(placement.getUploadId(), group, 0)))
        .toList();
  }

  /** Returns a verdict for each. One that falls silent is judged by what it last had. */
  private List<Verdict> look(List<Member> workers) {
    List<Drain> drains = workers.stream().map(this::drain).toList();
    Survey survey = Survey.take(workers, Map.of(), peers);
    var unplaced = Suppliers.memoize(this::lookAtUnplaced);
    List<Verdict> verdicts = new ArrayList<>();
    for (Drain drain : drains) {
      List<Holding> holdings =
          survey
              .report(drain.disk)
              .map(StrayCopies::holdings)
              .or(() -> Optional.ofNullable(findings.get(drain)).map(Finding::holdings))
              .orElse(null);
      Verdict verdict =
          holdings == null
              ? Verdict.UNKNOWN
              : isAnyShort(holdings)
                      || (mayBeForgotten(holdings) && unplaced.get().dependsOn(drain.disk))
                  ? Verdict.NEEDED
                  : Verdict.SPARE;
      findings.put(drain, new Finding(holdings, verdict));
      verdicts.add(verdict);
    }
    return verdicts;
  }

  private boolean mayBeForgotten(List<Holding> holdings) {
    return peers.view().position().epoch() > 0 && !holdings.isEmpty();
  }

  private synchronized UnplacedFiles.Sight lookAtUnplaced() {
    return unplacedFiles.lookEverywhere();
  }

  private static List<Holding> holdings(Survey.Report report) {
    return report.entries().values().stream()
        .filter(entry -> entry.getBytes() > 0)
        .map(Inventory.Entry::getHolding)
        .filter(holding -> !Holdings.isDrafts(holding))
        .toList();
  }

  /** A restored placement may also name copies that are gone, so only those in sight count. */
  private boolean isAnyShort(List<Holding> holdings) {
    Set<String> uploads = holdings.stream().map(Holding::getUpload).collect(Collectors.toSet());
    Map<String, Assignment> assignments = new HashMap<>();
    for (Placement placement : peers.view().placements()) {
      if (uploads.contains(placement.getUploadId())) {
        assignments.put(placement.getUploadId(), Assignment.of(placement));
      }
    }
    if (assignments.isEmpty()) {
      return false;
    }
    List<Member> staying =
        peers.view().members().stream().filter(it -> !MemberStates.isDraining(it)).toList();
    Survey survey = Survey.take(staying, assignments, peers);
    return holdings.stream()
        .anyMatch(holding -> {
          Assignment found = assignments.get(holding.getUpload());
          return found != null
              && holding.getGroup() < found.placement().getGroupsCount()
              && new GroupState(found.placement(), holding.getGroup(), survey).copies()
                  < Conventions.COPIES;
        });
  }

  private Drain drain(Member worker) {
    return new Drain(
        peers.view().position().epoch(), worker.getDiskId(), MemberStates.order(worker));
  }
}
