package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Version;
import java.util.Set;

/** What a coordinator can tell of a catalog that was restored from a backup. */
public final class Restores {
  private Restores() {}

  /** Whether it came from a backup. Later versions have numbers above the restore's epoch. */
  public static boolean isRestored(CatalogView view, Version version) {
    return version.getNumber() <= view.position().epoch();
  }

  /**
   * How many machines have a worker, be it dead, whose disk is not among these. Fewer than three
   * can't hide a file that the catalog has forgotten.
   */
  public static long unheardMachines(CatalogView view, Set<Long> heardDisks) {
    return Spread.machines(
        view.members().stream()
            .filter(
                it -> it.getRole() == Member.Role.WORKER && !heardDisks.contains(it.getDiskId()))
            .toList());
  }
}
