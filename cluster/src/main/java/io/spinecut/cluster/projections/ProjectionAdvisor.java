package io.spinecut.cluster.projections;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.queries.ProjectionChooser;
import io.spinecut.cluster.queries.UnservedQuery;
import io.spinecut.cluster.scheduler.proto.SuperstepStats;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.query.projection.Definition;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds a projection after a query that had to move many rows between workers, or scanned slowly.
 */
public final class ProjectionAdvisor {
  private static final Logger LOG = LoggerFactory.getLogger(ProjectionAdvisor.class);

  /** A projection's own scan takes up to this much, so a cheaper query has little to gain. */
  private static final double LEAST_NANOS_A_BYTE = 0.05;

  /** A query that moves no rows gains only if its scan is slow, as one of a deep tree is. */
  private static final double SLOW_NANOS_A_BYTE = 0.1;

  /** Without an exchange, many keys show as large outputs, and a join as several passes. */
  private static final long MANY_SUMMARY_BYTES = 1 << 20;

  /** Up to so many times dearer than a guess the source may be. */
  private static final int MOST_GAIN_OF_GUESS = 10;

  private static final int USUAL_GAIN_OF_GUESS = 4;

  private static final int MANY_PASSES = 3;
  private static final int MOST_WAITING = 256;
  private static final Duration CONSIDERED = Duration.ofMinutes(1);

  private record Case(String upload, String text, List<ProjectionEntry> known) {}

  private record Form(String upload, int hash) {}

  private final Catalog catalog;
  private final CatalogView view;
  private final ProjectionSettings settings;
  private final ProjectionBudget budget;
  private final Queue<UnservedQuery> waiting = new ArrayBlockingQueue<>(MOST_WAITING);

  /** The hashes of cases. One that is repeated would lead to the same choice. */
  private final Cache<Integer, Boolean> considered =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(10_000)
          .expireAfterWrite(CONSIDERED)
          .build();

  private final Cache<Form, Boolean> wereSlow =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(10_000).build();

  public ProjectionAdvisor(Catalog catalog, CatalogView view, ProjectionSettings settings) {
    budget = new ProjectionBudget(catalog, view, settings);
    this.catalog = catalog;
    this.view = view;
    this.settings = settings;
  }

  /** It never waits. A run that finds no room is forgotten. */
  public void note(UnservedQuery run) {
    if (settings.budgetPercent() > 0 && view.hasProjections() && isDear(run)) {
      var _ = waiting.offer(run);
    }
  }

  private boolean isDear(UnservedQuery run) {
    long leastNanos = settings.leastTaskTime().toNanos();
    long nanos = nanosOnSource(run, MOST_GAIN_OF_GUESS);
    if (nanos < leastNanos) {
      return false;
    }
    long bytes = VersionInfo.of(run.version()).sourceBytes();
    return bytes >= settings.leastBytes()
        && (leastNanos == 0 || isDear(run, (double) nanos / (double) bytes));
  }

  /** A scan has to be slow twice in a row, since the first may have met cold code or disks. */
  private boolean isDear(UnservedQuery run, double nanosAByte) {
    if (movedRows(run) || run.readGuess()) {
      return nanosAByte >= LEAST_NANOS_A_BYTE;
    }
    boolean isSlow = nanosAByte >= SLOW_NANOS_A_BYTE;
    var form = new Form(run.version().getUploadId(), run.query().formHash());
    return Boolean.TRUE.equals(wereSlow.asMap().put(form, isSlow)) && isSlow;
  }

  /** A query that has read a guess gets a narrow copy too, which a new version has sooner. */
  private static long nanosOnSource(UnservedQuery run, int gainOfGuess) {
    return run.taskNanos() * (run.readGuess() ? gainOfGuess : 1);
  }

  private static boolean movedRows(UnservedQuery run) {
    return run.exchanged()
        || run.timeline().size() >= MANY_PASSES
        || run.timeline().stream().mapToLong(SuperstepStats::getSummaryBytes).sum()
            >= MANY_SUMMARY_BYTES;
  }

  /** Acts on the runs that have been noted. */
  public synchronized void advise() {
    for (UnservedQuery run = waiting.poll(); run != null; run = waiting.poll()) {
      int hash = new Case(run.version().getUploadId(), run.query().text(), run.known()).hashCode();
      if (considered.asMap().putIfAbsent(hash, true) == null) {
        try {
          addFor(run);
        } catch (SpinecutException e) {
          LOG.info("no projection was added to {}: {}", run.version().getDocument(), e.code());
        }
      }
    }
  }

  private void addFor(UnservedQuery run) {
    List<Definition> wanted =
        ProjectionChooser.wantedBy(run.query()).stream()
            .filter(it -> KeyLiterals.areHarmless(it, run.query()))
            .toList();
    if (wanted.isEmpty()) {
      return;
    }
    String document = run.version().getDocument();
    List<String> tried =
        run.known().stream()
            .filter(it -> ProjectionChooser.isReadyFor(it, run.version()))
            .map(ProjectionEntry::getId)
            .toList();
    // The view may lack what the query before this one has led to.
    List<ProjectionEntry> known = catalog.projections(document);
    long now = System.currentTimeMillis();
    if (new NextProjection(known, tried, now).among(wanted).orElse(null)
        instanceof NextProjection.Choice(Definition definition, List<ProjectionEntry> replaced)) {
      long nanos =
          Math.max(1, nanosOnSource(run, USUAL_GAIN_OF_GUESS))
              + replaced.stream().mapToLong(it -> it.getQueryNanos()).sum();
      if (!replaced.isEmpty() || budget.admits(known, nanos, now)) {
        var _ =
            catalog.addProjection(
                entryOf(document, definition).setAutomatic(true).setQueryNanos(nanos).build());
        budget.dropReplaced(catalog.projections(document));
      }
    }
  }

  /** What the catalog is asked to add. */
  public static ProjectionEntry.Builder entryOf(String document, Definition definition) {
    return ProjectionEntry.newBuilder()
        .setDocument(document)
        .setId(definition.id())
        .setRows(definition.rowsText())
        .setKey(definition.keyText());
  }
}
