package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.MemberStates;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Where a {@link Census} found the files of open uploads: drafts, checkpoints and stored results.
 * No placement names them. A file's name says what it holds, so it is a copy on whichever disk it
 * is.
 *
 * @param draining the disks that were known to be draining before they were asked, each with its
 *     {@linkplain MemberStates#order order}
 * @param answered the disks whose files are all here
 * @param unseen those files that the catalog names, and that none of these disks has
 */
public record OpenFiles(
    Map<File, Sighting> files, Map<Long, Long> draining, Set<Long> answered, Set<File> unseen) {
  static final OpenFiles UNKNOWN = new OpenFiles(Map.of(), Map.of(), Set.of(), Set.of());

  /** A file of an upload. */
  public record File(String upload, FileName name) {}

  /**
   * The workers that have a file.
   *
   * @param absent the silent ones that had it when they last answered, or may have it
   * @param sinceNanos since when it has had three copies that stay, or since when it has not
   * @param settled false while its first copies may still be on their way
   */
  public record Sighting(
      List<Member> holders, List<Member> absent, long sinceNanos, boolean settled) {
    List<Member> staying() {
      return holders.stream().filter(worker -> !MemberStates.isDraining(worker)).toList();
    }

    boolean isShort() {
      return Spread.machines(staying()) < Conventions.COPIES;
    }
  }

  /** The disks that were seen to have a file. */
  public List<Long> disks(String upload, FileName name) {
    Sighting found = files.get(new File(upload, name));
    return found == null ? List.of() : found.holders.stream().map(Member::getDiskId).toList();
  }

  /** How many files are on fewer than three machines that are up. */
  public long underReplicated(Predicate<Member> up) {
    return files.values().stream()
        .filter(Sighting::settled)
        .filter(it -> Spread.machines(it.holders.stream().filter(up).toList()) < Conventions.COPIES)
        .count();
  }

  /** Whether the worker has been seen to have any. */
  public boolean areOn(Member worker) {
    return files.values().stream().anyMatch(file -> includes(file.holders, worker));
  }

  /**
   * Whether the worker has a file that three machines that stay lack, or had one of which no copy
   * is in sight.
   */
  public boolean dependsOn(Member worker) {
    return files.values().stream()
        .filter(Sighting::isShort)
        .anyMatch(file -> includes(file.holders.isEmpty() ? file.absent : file.holders, worker));
  }

  private static boolean includes(List<Member> workers, Member worker) {
    return workers.stream().anyMatch(each -> each.getDiskId() == worker.getDiskId());
  }

  /** Whether some file has had its time, and is short. */
  boolean lackCopies() {
    return files.values().stream().anyMatch(file -> file.settled && file.isShort());
  }

  /** Whether a draining worker is known to have no such file. A silent one might have any. */
  public boolean canSpare(Member worker) {
    return draining.getOrDefault(worker.getDiskId(), -1L) == MemberStates.order(worker)
        && (answered.contains(worker.getDiskId()) ? !dependsOn(worker) : !lackCopies());
  }
}
