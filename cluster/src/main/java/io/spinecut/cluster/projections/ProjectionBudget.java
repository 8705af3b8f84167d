package io.spinecut.cluster.projections;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.queries.ProjectionChooser;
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
  private static final int MOST_AUTOMATIC = 12;

  /** With less of the budget left, a new one is likely to push another out. */
  private static final double LEAST_ROOM = 0.15;

  private static final Duration SHELVED = Duration.ofDays(1);

  /** A new one counts as this old, since one query says little of how often it will be read. */
  private static final Duration LEAST_AGE = Duration.ofHours(1);

  private static final Duration UNUSED = Duration.ofDays(7);
  private static final Duration UNUSED_WHILE_CHANGING = Duration.ofHours(1);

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

  /** Returns whether it gave any up. */
  public synchronized boolean enforce(String document) {
    long now = System.currentTimeMillis();
    List<ProjectionEntry> seen = view.projections(document);
    if (excess(seen, percent, now).isEmpty() && replaced(seen).isEmpty()) {
      return false;
    }
    // The view's counts of uses are old.
    List<ProjectionEntry> all = catalog.projections(document);
    dropReplaced(all);
    for (ProjectionEntry entry : excess(all, percent, now)) {
      catalog.shelveProjection(
          document,
          entry.getId(),
          SHELVED,
          "its %d bytes found no room in the document's budget".formatted(bytesOf(entry)));
    }
    view.refresh();
    return true;
  }

  /** They can be chosen again at once, should the wider one fail. */
  void dropReplaced(List<ProjectionEntry> all) {
    replaced(all)
        .forEach(it -> catalog.shelveProjection(it.getDocument(), it.getId(), Duration.ZERO, ""));
  }

  /**
   * The automatic ones that a wider one stands for. One that was begun stays till that is ready. A
   * guess that has a successor is not built again.
   */
  static List<ProjectionEntry> replaced(List<ProjectionEntry> all) {
    List<ProjectionEntry> automatic =
        all.stream()
            .filter(it -> NextProjection.isForQueries(it) && it.getShelvedUntil() == 0)
            .toList();
    return all.stream()
        .filter(it ->
            ProjectionChooser.isGuess(it)
                ? ProjectionState.of(it) == ProjectionState.PENDING && hasSuccessor(it, all)
                : automatic.contains(it)
                    && automatic.stream().anyMatch(wider -> replaces(wider, it)))
        .toList();
  }

  private static boolean replaces(ProjectionEntry wider, ProjectionEntry entry) {
    return !wider.getId().equals(entry.getId())
        && ((entry.getBegunAt() == 0 && entry.getSourceVersion() == 0)
            || ProjectionState.of(wider) == ProjectionState.READY)
        && NextProjection.definitionOf(wider).includes(NextProjection.definitionOf(entry));
  }

  /** Whether one for a query of so much task time is worth its build, beside those there are. */
  boolean admits(List<ProjectionEntry> all, long queryNanos, long now) {
    return admits(all, percent, queryNanos, now);
  }

  /** If the budget is full, it has to save more than one of those. */
  static boolean admits(List<ProjectionEntry> all, long percent, long queryNanos, long now) {
    List<ProjectionEntry> automatic =
        all.stream().filter(it -> it.getAutomatic() && it.getShelvedUntil() == 0).toList();
    double used = (double) all.stream().mapToLong(ProjectionBudget::bytesOf).sum();
    var wanted = ProjectionEntry.newBuilder().setQueryNanos(queryNanos).setAddedAt(now).build();
    return (automatic.size() < MOST_AUTOMATIC && used <= (1 - LEAST_ROOM) * budgetOf(all, percent))
        || automatic.stream().anyMatch(it -> saving(it, now) < saving(wanted, now));
  }

  private static double budgetOf(List<ProjectionEntry> all, long percent) {
    long stored =
        all.stream()
            .filter(ProjectionEntry::hasSource)
            .mapToLong(it -> VersionInfo.of(it.getSource()).storedBytes())
            .max()
            .orElse(0);
    return (double) stored * (double) percent / 100;
  }

  /** The automatic ones that don't fit beside those which save more a byte. */
  static List<ProjectionEntry> excess(List<ProjectionEntry> all, long percent, long now) {
    List<ProjectionEntry> replaced = replaced(all);
    List<ProjectionEntry> built =
        all.stream()
            .filter(it -> it.hasSource() && !replaced.contains(it))
            .sorted(
                Comparator.comparing(ProjectionEntry::getAutomatic)
                    .thenComparingDouble(it -> -saving(it, now) / (double) bytesOf(it))
                    .thenComparing(it -> hasSuccessor(it, all))
                    .thenComparingLong(it -> -bytesOf(it)))
            .toList();
    double room = budgetOf(all, percent);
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

  /** No guess is known to save anything. One stays rather if its queries have no other copy. */
  private static boolean hasSuccessor(ProjectionEntry guess, List<ProjectionEntry> all) {
    return all.stream()
        .filter(it -> NextProjection.isForQueries(it) && it.hasSource())
        .anyMatch(it -> NextProjection.definitionOf(it).isLike(NextProjection.definitionOf(guess)));
  }

  /** The task time that it saves, for the time that it has been there. */
  static double saving(ProjectionEntry entry, long now) {
    long age = Math.max(0, now - entry.getAddedAt()) + LEAST_AGE.toMillis();
    double saved = (double) entry.getQueryNanos() * (double) (entry.getUses() + 1);
    return saved / (double) age;
  }

  /**
   * Whether an automatic one, whose build has just begun, has gone unread for too long to be worth
   * that. Where versions follow quickly, so do the builds.
   */
  static boolean isIdle(ProjectionEntry entry, long lastBegunAt) {
    long now = entry.getBegunAt();
    boolean isChanging = now - lastBegunAt < UNUSED_WHILE_CHANGING.toMillis();
    return entry.getAutomatic()
        && now - entry.getUsedAt() > (isChanging ? UNUSED_WHILE_CHANGING : UNUSED).toMillis();
  }

  /** Of one copy of its build, or 0. */
  public static long bytesOf(ProjectionEntry entry) {
    return entry.hasBuild() ? VersionInfo.of(entry.getBuild()).storedBytes() : 0;
  }
}
