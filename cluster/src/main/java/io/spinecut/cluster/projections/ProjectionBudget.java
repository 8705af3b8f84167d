package io.spinecut.cluster.projections;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.storage.VersionInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Keeps a document's projections within a share of its stored size. Those that users have asked for
 * count towards that, but only automatic ones are given up.
 */
public final class ProjectionBudget {
  /** The catalog takes a few more, so that a new one can be built and weighed against these. */
  private static final int MOST_AUTOMATIC = 8;

  private static final Duration SHELVED = Duration.ofDays(1);

  /** A new one counts as this old, since one query says little of how often it will be read. */
  private static final Duration LEAST_AGE = Duration.ofHours(1);

  private final Catalog catalog;
  private final CatalogView view;
  private final long percent;

  public ProjectionBudget(Catalog catalog, CatalogView view, ProjectionSettings settings) {
    this.catalog = catalog;
    this.view = view;
    percent = settings.budgetPercent();
  }

  /** It calls the catalog only for a document that is past its budget. */
  public void enforce() {
    view.projections().stream().map(ProjectionEntry::getDocument).distinct().forEach(this::enforce);
  }

  /** Returns whether it was past its budget. */
  public synchronized boolean enforce(String document) {
    long now = System.currentTimeMillis();
    if (excess(view.projections(document), percent, now).isEmpty()) {
      return false;
    }
    // The view's counts of uses are old.
    for (ProjectionEntry entry : excess(catalog.projections(document), percent, now)) {
      catalog.shelveProjection(
          document,
          entry.getId(),
          SHELVED,
          "its %d bytes found no room in the document's budget".formatted(bytesOf(entry)));
    }
    view.refresh();
    return true;
  }

  /** The automatic ones that don't fit beside those which save more a byte. */
  static List<ProjectionEntry> excess(List<ProjectionEntry> all, long percent, long now) {
    List<ProjectionEntry> built =
        all.stream()
            .filter(ProjectionEntry::hasSource)
            .sorted(
                Comparator.comparing(ProjectionEntry::getAutomatic)
                    .thenComparingDouble(it -> -worth(it, now)))
            .toList();
    long stored =
        built.stream()
            .mapToLong(it -> VersionInfo.of(it.getSource()).storedBytes())
            .max()
            .orElse(0);
    double room = (double) stored * (double) percent / 100;
    int places = MOST_AUTOMATIC;
    List<ProjectionEntry> excess = new ArrayList<>();
    for (ProjectionEntry entry : built) {
      double bytes = (double) bytesOf(entry);
      if (entry.getAutomatic() && (bytes > room || places == 0)) {
        excess.add(entry);
      } else {
        room -= bytes;
        places -= entry.getAutomatic() ? 1 : 0;
      }
    }
    return excess;
  }

  /** The task time that it saves, for each byte and for the time that it has been there. */
  private static double worth(ProjectionEntry entry, long now) {
    long age = Math.max(0, now - entry.getAddedAt()) + LEAST_AGE.toMillis();
    double saved = (double) entry.getQueryNanos() * (double) (entry.getUses() + 1);
    return saved / (double) age / (double) bytesOf(entry);
  }

  /** Of one copy of its build, or 0. */
  public static long bytesOf(ProjectionEntry entry) {
    return entry.hasBuild() ? VersionInfo.of(entry.getBuild()).storedBytes() : 0;
  }
}
