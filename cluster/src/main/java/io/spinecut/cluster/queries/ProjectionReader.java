package io.spinecut.cluster.queries;

import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.exchange.Pin;
import io.spinecut.cluster.queries.ProjectionChooser.Choice;
import io.spinecut.cluster.scheduler.proto.SuperstepStats;
import io.spinecut.query.Query;
import io.spinecut.query.logical.Walks;
import io.spinecut.query.model.Page;
import io.spinecut.tree.Layout;
import io.spinecut.tree.error.SpinecutException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One evaluation's use of a projection. After any error there, the source has to answer. */
final class ProjectionReader {
  private static final Logger LOG = LoggerFactory.getLogger(ProjectionReader.class);

  /** A trial of the source is stopped once it has taken this many times as long. */
  private static final int TRIAL_PATIENCE = 2;

  private final @Nullable ProjectionChooser chooser;
  private final Query query;
  private final Version version;
  private final List<ProjectionEntry> known;
  private final @Nullable Choice match;
  private final Function<Version, Evaluator.Opened> opener;
  private final BooleanSupplier isStopped;
  private final long startNanos = System.nanoTime();
  private @Nullable Choice choice;
  private boolean hasFallenBack;
  private Evaluator.@Nullable Opened opened;

  /** Without a chooser it reads nothing. */
  ProjectionReader(
      @Nullable ProjectionChooser chooser,
      Query query,
      Version version,
      Layout layout,
      Function<Version, Evaluator.Opened> opener,
      BooleanSupplier isStopped) {
    this.chooser = chooser;
    this.query = query;
    this.version = version;
    this.opener = opener;
    this.isStopped = isStopped;
    known = chooser == null ? List.of() : chooser.known(version);
    match =
        chooser == null
            ? null
            : Walks.until(isStopped, () -> chooser.match(known, query, version, layout))
                .orElse(null);
    if (chooser != null && match != null && chooser.isBest(match, query, version)) {
      choice = match;
    }
  }

  Optional<Query.Result> run(Page page, Pin pin) {
    if (chooser == null || !(choice instanceof Choice chosen)) {
      return Optional.empty();
    }
    try {
      if (opened == null) {
        chooser.checkNames(chosen, check -> opener.apply(version).run(check, Page.FIRST, pin));
        opened = opener.apply(chosen.build());
        chooser.noteUse(chosen);
      }
      return Optional.of(opened.run(chosen.query(), page, pin));
    } catch (RuntimeException | StackOverflowError e) {
      if (isStopped.getAsBoolean()) {
        throw e;
      }
      choice = null;
      hasFallenBack = true;
      boolean isFault =
          !(e instanceof SpinecutException it && it.kind() == SpinecutException.Kind.INVALID);
      if (isFault) {
        LOG.warn("projection {} failed, so its source is read: {}", chosen.name(), e.toString());
      }
      chooser.noteFallback(chosen, isFault);
      return Optional.empty();
    }
  }

  /**
   * Tells the chooser what the answer took.
   *
   * @param source opens the version anew
   */
  void noteAnswer(
      Page page,
      List<SuperstepStats> timeline,
      boolean exchanged,
      Supplier<Evaluator.Opened> source) {
    if (chooser == null || query.namesDocuments()) {
      return;
    }
    long taskNanos = Work.taskNanos(timeline);
    if (choice == null) {
      chooser.noteSourceRun(query, version, taskNanos);
    } else if (page.shelf() == null) {
      long patience = TRIAL_PATIENCE * (System.nanoTime() - startNanos);
      chooser.noteProjectedRun(query, version, taskNanos, () -> trial(source, page, patience));
    }
    boolean readGuess =
        known.stream().anyMatch(it -> ProjectionChooser.isGuess(it) && read().contains(it.getId()));
    if (match == null || readGuess) {
      chooser.noteUnserved(
          new UnservedQuery(query, version, known, timeline, exchanged, readGuess));
    }
  }

  private OptionalLong trial(Supplier<Evaluator.Opened> opener, Page page, long patienceNanos) {
    try {
      Evaluator.Opened source = opener.get();
      source.chargeTo(QueryService.PROJECTING_USER);
      var late = SpinecutException.unavailable("QUERY_STOPPED", "the projection is faster");
      CompletableFuture.delayedExecutor(patienceNanos, TimeUnit.NANOSECONDS)
          .execute(() -> source.executor().stop(late));
      var _ = source.run(query, page, Pin.NOT_NEEDED);
      return OptionalLong.of(Work.of(source.executor()).taskNanos());
    } catch (RuntimeException e) {
      LOG.debug("a trial of {} ended early: {}", version.getDocument(), e.toString());
      return OptionalLong.empty();
    }
  }

  /** Which projection has answered, or why none. */
  String describe() {
    if (chooser == null) {
      return "no projection: they are turned off for this query";
    }
    if (match == null) {
      return ProjectionChooser.whyNoneMatches(known, query, version);
    }
    if (hasFallenBack) {
      return "no projection: it began on %s, met an error there, and started again on the document"
          .formatted(match.name().id());
    }
    return choice != null ? choice.describe() : chooser.whyPassedOver(match);
  }

  /** The IDs of those that have answered. */
  List<String> read() {
    return choice == null ? List.of() : List.of(choice.name().id());
  }
}
