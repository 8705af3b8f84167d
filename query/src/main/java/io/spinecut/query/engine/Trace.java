package io.spinecut.query.engine;

import io.spinecut.query.engine.Analysis.Cost;
import io.spinecut.query.engine.Analysis.Step;
import io.spinecut.query.model.Reading;
import io.spinecut.tree.Layout;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Records an {@link Analysis} of the queries that one thread runs. It reads the coordinator's
 * counters between supersteps, so workers do just what they do for any query.
 */
public final class Trace {
  private static final ScopedValue<Trace> CURRENT = ScopedValue.newInstance();

  /** The analysis is recorded in the catalog, beside the answer. */
  private static final int MOST_STEPS = 100;

  private static final int MOST_CLAUSES = 200;

  private final Supplier<Cost> meter;
  private final List<Step> steps = new ArrayList<>();
  private final long startNanos = System.nanoTime();
  private int clausesLeft = MOST_CLAUSES;

  // The step in hand.
  private int superstep;
  private String work = "plan";
  private final List<String> notes = new ArrayList<>();
  private long sinceNanos = startNanos;
  private Cost costBefore;

  /** {@code meter} gives what the executor has spent so far. */
  public Trace(Supplier<Cost> meter) {
    this.meter = meter;
    this.costBefore = meter.get();
  }

  public <T> T during(Supplier<T> queries) {
    return ScopedValue.where(CURRENT, this).call(queries::get);
  }

  /** Null unless this thread's query is being analyzed. */
  public static @Nullable Trace current() {
    return CURRENT.isBound() ? CURRENT.get() : null;
  }

  /** The query has given up its plan, and makes another. */
  public void startAgain(String reason) {
    work = "plan again";
    notes.add(reason);
  }

  public Analysis analysis() {
    return new Analysis(List.copyOf(steps), System.nanoTime() - startNanos);
  }

  private void endStep(Reading reading, List<Analysis.Clause> clauses) {
    long now = System.nanoTime();
    Cost cost = meter.get();
    List<Analysis.Clause> shown = clauses.stream().limit(clausesLeft).toList();
    clausesLeft -= shown.size();
    if (shown.size() < clauses.size()) {
      notes.add("and " + (clauses.size() - shown.size()) + " more clauses");
    }
    if (steps.size() == MOST_STEPS - 1) {
      notes.add("no later step is shown or counted here");
    }
    if (steps.size() < MOST_STEPS) {
      steps.add(
          new Step(
              superstep,
              work,
              now - sinceNanos,
              cost.minus(costBefore),
              reading,
              List.copyOf(notes),
              shown));
    }
    superstep = 0;
    work = "plan again";
    notes.clear();
    sinceNanos = now;
    costBefore = cost;
  }

  /** Follows one plan's run, until the driver is closed. */
  public void follow(Driver driver, Attribution attribution, Layout layout) {
    driver.reportTo(new Run(driver, attribution, layout));
  }

  /** The steps of one {@link Driver}. */
  final class Run {
    private final Driver driver;
    private final Attribution attribution;
    private final Layout layout;
    private final BitSet told = new BitSet();
    private @Nullable Purpose purpose;
    private Reading readBefore = Reading.NONE;
    private int lastPass = -1;
    private int chunks;
    private boolean isPruned;
    private @Nullable String wave;

    private Run(Driver driver, Attribution attribution, Layout layout) {
      this.driver = driver;
      this.attribution = attribution;
      this.layout = layout;
    }

    /** The next pass has tasks for so many chunks. */
    void expectPass(int index, int tasks, boolean pruned) {
      chunks = tasks;
      isPruned = pruned;
      if (tasks == 0) {
        notes.add("pass " + (index + 1) + " needs no chunk, and is left out");
      }
    }

    /** Its next superstep goes to only so many of them, for the sake of {@link Cutoffs}. */
    void expectWave(int tasks, boolean isFirst) {
      wave =
          isFirst
              ? "first only %d chunks, whose best rows are a cutoff for the rest".formatted(tasks)
              : "the other %d chunks".formatted(tasks);
    }

    void begin(int number, Purpose next) {
      end();
      superstep = number;
      purpose = next;
      work = next.work();
      if (next.pass() >= 0) {
        boolean isRepeat = next.pass() == lastPass;
        work = "pass " + (next.pass() + 1) + (isRepeat ? " again" : " over the document");
        if (!isRepeat || wave == null) {
          notes.add(
              isRepeat
                  ? "with keys that were looked up, or for groups that span tasks"
                  : indexUse());
        }
        if (wave != null) {
          notes.add(wave);
          wave = null;
        }
        lastPass = next.pass();
      }
    }

    private String indexUse() {
      String read = "%d of %d chunks".formatted(chunks, layout.chunkCount());
      if (isPruned) {
        return read + ", by the version's index of names and ranges";
      }
      return read
          + (Pruning.hasIndex(layout)
              ? "; no condition lets the version's index of names and ranges rule one out"
              : "; the version has no index that tells them apart");
    }

    void end() {
      Graph graph = attribution.plan().graph();
      BitSet evaluated = new BitSet();
      BitSet targets = new BitSet();
      if (purpose != null) {
        purpose.operators().forEach(targets::set);
        if (purpose.pass() >= 0) {
          IntStream.of(attribution.plan().passes().get(purpose.pass()).targets())
              .forEach(evaluated::set);
        }
      }
      for (int id = 0; id < graph.size(); id++) {
        if (!told.get(id) && graph.isSink(id) && driver.isFinished(id)) {
          told.set(id);
          // A sink of constants only hands a result on.
          if (GroupSources.sourceOf(graph, id) >= 0) {
            evaluated.set(id);
          }
        }
      }
      targets.or(evaluated);
      Reading read = driver.reading().minus(readBefore);
      readBefore = driver.reading();
      if (read.tiles() > 0) {
        notes.add(
            read.skippedTiles() == 0
                ? "no tile's own index of names, ranges and words ruled it out"
                : "%d of %d tiles had no value read, by their own indexes or for a sample"
                    .formatted(read.skippedTiles(), read.tiles()));
      }
      endStep(
          read,
          attribution.clauses(targets.stream().boxed().toList(), evaluated::get, driver::rows));
    }
  }
}
