package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Source;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Where a {@link Census} found the files that no placement names: drafts, checkpoints, stored
 * results, and the chunks of a conversion before its switch. A file's name says what it holds, so
 * it is a copy on whichever disk it is.
 *
 * @param draining the disks that were known to be draining before they were asked, each with its
 *     {@linkplain MemberStates#order order}
 * @param answered the disks whose files are all here
 * @param unseen those files that the catalog names, and that none of these disks has
 */
public record OpenFiles(
    Map<File, Sighting> files, Map<Long, Long> draining, Set<Long> answered, Set<File> unseen) {
  static final OpenFiles UNKNOWN = new OpenFiles(Map.of(), Map.of(), Set.of(), Set.of());

  /** A batch ends after the file that takes it past one of these. */
  private static final long BATCH_BYTES = 64 << 20;

  private static final int BATCH_FILES = 64;

  /** A file, in a folder that has the same name on every disk. */
  public record File(Holding holding, FileName name) {
    String upload() {
      return holding.getUpload();
    }
  }

  /** Files of one folder on the same workers, which are repaired together as a group's are. */
  record Batch(Holding holding, Sighting seen, List<FileName> files) {
    long space() {
      return Receivers.space(files.stream().mapToLong(FileName::length).sum(), files.size());
    }

    Repair repair(Member worker) {
      List<Source> sources =
          seen.holders.stream().map(it -> Holdings.source(it.getAddress(), holding)).toList();
      long copies = Spread.machines(seen.holders);
      return new Repair(worker, holding, files, sources, copies, OptionalLong.empty());
    }
  }

  /**
   * The workers that have a file.
   *
   * @param absent the silent ones that had it when they last answered, or may have it
   * @param sinceNanos since when it has had three copies that stay, or since when it has not
   * @param settled false while its first copies may still be on their way
   * @param promised false for a conversion's, whose loss costs only time. It is repaired, but is no
   *     risk and holds no drain up
   */
  public record Sighting(
      List<Member> holders,
      List<Member> absent,
      long sinceNanos,
      boolean settled,
      boolean promised) {
    List<Member> staying() {
      return holders.stream().filter(worker -> !MemberStates.isDraining(worker)).toList();
    }

    boolean isShort() {
      return Spread.machines(staying()) < Conventions.COPIES;
    }
  }

  /** The disks that were seen to have a file. */
  public List<Long> disks(Holding holding, FileName name) {
    Sighting found = files.get(new File(holding, name));
    return found == null ? List.of() : found.holders.stream().map(Member::getDiskId).toList();
  }

  List<Batch> batches(Predicate<Sighting> wanted) {
    record Origin(Holding holding, List<Member> holders) {}
    List<Batch> batches = new ArrayList<>();
    Map<Origin, Batch> unfinished = new LinkedHashMap<>();
    files.forEach((file, seen) -> {
      if (wanted.test(seen)) {
        var origin = new Origin(file.holding, seen.holders);
        Batch batch =
            unfinished.computeIfAbsent(
                origin, _ -> new Batch(file.holding, seen, new ArrayList<>()));
        batch.files.add(file.name);
        if (batch.files.size() == BATCH_FILES || batch.space() >= BATCH_BYTES) {
          unfinished.remove(origin);
          batches.add(batch);
        }
      }
    });
    batches.addAll(unfinished.values());
    return batches;
  }

  private Stream<Sighting> promised() {
    return files.values().stream().filter(Sighting::promised);
  }

  /** How many files are on fewer than three machines that are up. */
  public long underReplicated(Predicate<Member> up) {
    return promised()
        .filter(Sighting::settled)
        .filter(it -> Spread.machines(it.holders.stream().filter(up).toList()) < Conventions.COPIES)
        .count();
  }

  /** Whether the worker has been seen to have any. */
  public boolean areOn(Member worker) {
    return promised().anyMatch(file -> includes(file.holders, worker));
  }

  /**
   * Whether the worker has a file that three machines that stay lack, or had one of which no copy
   * is in sight.
   */
  public boolean dependsOn(Member worker) {
    return promised()
        .filter(Sighting::isShort)
        .anyMatch(file -> includes(file.holders.isEmpty() ? file.absent : file.holders, worker));
  }

  private static boolean includes(List<Member> workers, Member worker) {
    return workers.stream().anyMatch(each -> each.getDiskId() == worker.getDiskId());
  }

  /** Whether some file has had its time, and is short. */
  boolean lackCopies() {
    return promised().anyMatch(file -> file.settled && file.isShort());
  }

  /** Whether a draining worker is known to have no such file. A silent one might have any. */
  public boolean canSpare(Member worker) {
    return draining.getOrDefault(worker.getDiskId(), -1L) == MemberStates.order(worker)
        && (answered.contains(worker.getDiskId()) ? !dependsOn(worker) : !lackCopies());
  }
}
