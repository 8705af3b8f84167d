package io.spinecut.cluster.ingest;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.ingest.proto.SavedFile;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Holdings;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.cluster.storage.Spread;
import io.spinecut.cluster.storage.Suspects;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Source;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * What a coordinator's uploads have learnt about the workers: which have just failed, and which are
 * busy. They go round a failed worker at once, without waiting for the catalog to call it dead.
 */
final class Roster {
  private final Peers peers;
  private final Suspects suspects;
  private final Map<Long, Integer> jobs = new ConcurrentHashMap<>();

  Roster(Peers peers) {
    this.peers = peers;
    suspects = peers.suspects();
  }

  Suspects suspects() {
    return suspects;
  }

  /** The workers that the catalog lets take copies. */
  List<Member> workers() {
    return peers.view().members().stream().filter(Spread::takesCopies).toList();
  }

  /** The same without the slow ones, if the rest are on as many racks and enough machines. */
  List<Member> quickWorkers() {
    List<Member> all = workers();
    List<Member> quick = all.stream().filter(it -> !suspects.isSlow(it)).toList();
    List<Member> sound = quick.stream().filter(it -> !suspects.contains(it)).toList();
    return Spread.machines(sound) >= Conventions.COPIES
            && Spread.labelledRacks(quick) == Spread.labelledRacks(all)
        ? quick
        : all;
  }

  /** The member with the fewest jobs for its cores; a suspect only if all are. */
  Member idlest(List<Member> team) {
    return team.stream()
        .min(
            Comparator.comparingLong(suspects::nanosLeft)
                .thenComparingDouble(w ->
                    (jobs.getOrDefault(w.getDiskId(), 0) + (suspects.isSlow(w) ? 3.0 : 1.0))
                        / Math.max(1, w.getCores())))
        .orElseThrow();
  }

  /** Counts the job against the worker while it runs. */
  <T> T occupy(Member worker, Supplier<T> job) {
    jobs.merge(worker.getDiskId(), 1, Integer::sum);
    try {
      return job.get();
    } finally {
      jobs.merge(worker.getDiskId(), -1, Integer::sum);
    }
  }

  /** The disks that a draft or a checkpoint was saved on, and those that it has been copied to. */
  Set<Long> holders(SavedFile file, Holding drafts) {
    Set<Long> disks = new LinkedHashSet<>(file.getDisksList());
    disks.addAll(peers.census().latest().disks(drafts, FileName.parse(file.getFile())));
    return disks;
  }

  /** Where these disks keep a holding, with the workers most likely to answer first. */
  List<Source> sources(Collection<Long> disks, Holding holding) {
    return sources(disks, _ -> holding);
  }

  /** The same for a folder of its own on each disk. */
  List<Source> sources(Map<Long, Holding> folders) {
    return sources(folders.keySet(), disk -> Objects.requireNonNull(folders.get(disk)));
  }

  private List<Source> sources(Collection<Long> disks, LongFunction<Holding> folders) {
    return disks.stream()
        .flatMap(disk -> peers.view().holder(disk).stream())
        .sorted(
            Comparator.comparing((Member w) -> MemberStates.isDead(w) || suspects.contains(w))
                .thenComparing(suspects::isSlow))
        .map(worker -> Holdings.source(worker.getAddress(), folders.apply(worker.getDiskId())))
        .toList();
  }

  static int cores(List<Member> workers) {
    return workers.stream().mapToInt(worker -> Math.max(1, worker.getCores())).sum();
  }

  static List<Long> disks(List<Member> workers) {
    return workers.stream().map(Member::getDiskId).toList();
  }
}
