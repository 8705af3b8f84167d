package io.spinecut.query.engine;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Reading;
import io.spinecut.query.model.Superstep;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.query.physical.Boundary;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.Wire;
import io.spinecut.results.store.StoredTable;
import io.spinecut.tree.Crown;
import io.spinecut.tree.Layout;
import io.spinecut.tree.Skeleton;
import java.io.DataInput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one plan on one version: sends out each pass, then solves the skeleton with what comes back.
 */
public final class Driver implements AutoCloseable {
  @SuppressWarnings("UnnecessaryLambda") // It is recognized by its identity.
  private static final IntPredicate EVERY_PIECE = _ -> true;

  private final Plan plan;
  private final Graph graph;
  private final Skeleton skeleton;
  private final Crown crown;
  private final Places places;
  private final Map<Integer, List<Boundary<Object>>> boundaries = new HashMap<>();
  private final @Nullable Object[] results;
  private final SuperstepExecutor executor;
  private final Exchange exchange;
  private final Results whole;
  private final DriverFrame constants;
  private int supersteps;
  private final Messages.Readings reading = new Messages.Readings();

  /** Workers make the same plan from the recipe. Its supersteps follow so many others. */
  public Driver(
      Plan plan, byte[] recipe, Layout layout, SuperstepExecutor executor, int supersteps) {
    this.executor = executor;
    this.supersteps = supersteps;
    this.plan = plan;
    this.graph = plan.graph();
    this.skeleton = layout.skeleton();
    this.crown = layout.crown();
    this.places = Places.of(layout);
    this.results = new Object[graph.size()];
    this.exchange = new Exchange(graph, results, recipe, executor, this::nextSuperstep);
    this.whole = new Results(graph, exchange, results);
    this.constants = DriverFrame.ofConstants(graph, whole::get);
  }

  public void run() {
    for (int index = 0; index < plan.passes().size(); index++) {
      Pass pass = plan.passes().get(index);
      IntPredicate wanted = piecesFor(pass);
      List<Superstep.Task> tasks = tasks(pass, wanted);
      Solving solving = new Solving(pass, wanted, tasks);
      if (!tasks.isEmpty()) {
        SentPass sent = new SentPass(plan, index, tasks, exchange, whole);
        solving.stage = sent.hasReceipts() ? sent : null;
        sent.send(executor, solving.mergeable, solving);
      }
      solving.finish();
    }
  }

  private int nextSuperstep() {
    supersteps += 2;
    return supersteps - 1;
  }

  /** Lets the workers drop the groups that they hold. */
  @Override
  public void close() {
    exchange.close();
  }

  /** Once it has run, whether the answer is an error about a node. */
  public boolean hasFailed() {
    return plan.fails(constants);
  }

  /** Once it has run, returns the answer or throws the error. */
  public Answer answer() {
    return plan.answer(constants);
  }

  /** Once it has run with a shelf, puts the rows of a table in order, or throws the error. */
  public @Nullable StoredTable store() {
    return plan.store(constants);
  }

  /** How many supersteps have run. */
  public int supersteps() {
    return supersteps;
  }

  /** What their tasks read. */
  public Reading reading() {
    return reading.total();
  }

  /**
   * A pass that only summarizes goes to the pieces whose summaries some node may see. One whose
   * sinks earlier results have left without rows goes to none, and one that only reads the root, as
   * most folds end, to the pieces at the top.
   */
  private IntPredicate piecesFor(Pass pass) {
    if (pass.summarized().length == 0 && pass.guesses().sinks().allMatch(this::isNever)) {
      if (IntStream.of(pass.collected()).allMatch(this::isNever)) {
        return _ -> false;
      }
      if (IntStream.of(pass.collected()).allMatch(constants::isOnlyAtTop)) {
        return places::isAtTop;
      }
    }
    if (pass.summarized().length < pass.targets().length) {
      return EVERY_PIECE;
    }
    boolean[] seenFromAbove = new boolean[crown.lineages().size()];
    boolean seenFromBelow = false;
    for (int id : pass.summarized()) {
      Homomorphism<Object, ?> scan = graph.scan(id);
      if (scan.looksInside() && scan.looksOutside()) {
        return EVERY_PIECE;
      }
      seenFromBelow |= scan.looksOutside();
      for (int at = 0; scan.looksInside() && at < seenFromAbove.length; at++) {
        long ancestors = graph.relevance().classesOf(crown.lineages().get(at).labels());
        seenFromAbove[at] |= (ancestors & graph.relevance().wanted(id)) != 0;
      }
    }
    boolean holes = seenFromBelow;
    return piece -> seenFromAbove[crown.lineageOf(piece)] || holes && skeleton.hasChildren(piece);
  }

  private boolean isNever(int sink) {
    return constants.isNever(graph.sink(sink));
  }

  private List<Superstep.Task> tasks(Pass pass, IntPredicate wanted) {
    int[] sent = IntStream.of(pass.known()).filter(id -> !plan.shortcuts().covers(id)).toArray();
    if (sent.length == 0 && wanted == EVERY_PIECE) {
      return places.plainTasks();
    }
    var solved = IntStream.of(sent).mapToObj(id -> requireNonNull(boundaries.get(id))).toList();
    return places.tasks(
        wanted,
        (piece, out) -> {
          for (int at = 0; at < sent.length; at++) {
            Messages.writeBoundary(graph.scan(sent[at]), solved.get(at).get(piece), out);
          }
        });
  }

  /** The driver's half of a pass. Large partial results are merged as they come. */
  private final class Solving implements SuperstepExecutor.Receiver {
    private final Pass pass;
    private final IntPredicate wanted;
    private final int[] chunks;
    private final boolean mergeable;
    private final BitSet received = new BitSet();
    private final SmallOutputs small;
    private final Object[][] summaries;
    private final Object[][][] outcomes;

    /** Null unless its tasks return receipts. */
    @Nullable SentPass stage;

    Solving(Pass pass, IntPredicate wanted, List<Superstep.Task> tasks) {
      this.pass = pass;
      this.wanted = wanted;
      chunks = places.chunksOf(tasks);
      mergeable = pass.isMergeable(graph);
      summaries = new Object[pass.summarized().length][skeleton.size()];
      outcomes = pass.guesses().newOutcomes(skeleton);
      small = new SmallOutputs(tasks.size());
      for (int id : pass.collected()) {
        results[id] = graph.sink(id).start();
      }
    }

    @Override
    public void accept(int task, byte[] output) {
      accept(task, output, 0, output.length);
    }

    @Override
    public void accept(int task, byte[] outputs, int offset, int length) {
      if (received.get(task)) {
        throw new IllegalStateException("task " + task + " has two results");
      }
      received.set(task);
      boolean mergedIntoAnother = mergeable && length == 0;
      if (!mergedIntoAnother && (stage != null || !small.keep(task, outputs, offset, length))) {
        readOutput(task, Wire.reader(outputs, offset, length));
      }
    }

    private void readOutput(int task, DataInput output) {
      try {
        read(chunks[task], output);
      } catch (IOException e) {
        throw new UncheckedIOException("a task's output is malformed", e);
      }
    }

    private void read(int chunk, DataInput in) throws IOException {
      for (int place = places.first(chunk); place < places.first(chunk + 1); place++) {
        int piece = places.piece(place);
        if (!wanted.test(piece)) {
          continue;
        }
        for (int at = 0; at < summaries.length; at++) {
          summaries[at][piece] = graph.scan(pass.summarized()[at]).read(in);
        }
        pass.guesses().read(in, outcomes, piece);
      }
      for (int id : pass.collected()) {
        results[id] = graph.sink(id).absorb(requireNonNull(results[id]), in);
      }
      reading.add(in);
      if (stage != null) {
        exchange.count(in, stage);
      }
    }

    void finish() {
      if (received.cardinality() != chunks.length) {
        throw new IllegalStateException("task " + received.nextClearBit(0) + " has no result");
      }
      small.forEach(this::readOutput);
      IntStream.of(pass.collected()).forEach(exchange::finish);
      for (int at = 0; at < summaries.length; at++) {
        Homomorphism<Object, ?> scan = graph.scan(pass.summarized()[at]);
        for (int piece = 0; piece < skeleton.size(); piece++) {
          if (!wanted.test(piece)) {
            summaries[at][piece] = Solver.blank(skeleton, scan, piece);
          }
        }
        int id = pass.summarized()[at];
        // Most scans that look for errors have nothing to carry, and solving a walk is dear.
        boundaries.put(
            id,
            constants.isNever(scan)
                ? Collections.nCopies(skeleton.size(), graph.alone(id))
                : Solver.solve(skeleton, scan, summaries[at], graph.alone(id)));
      }
      if (wanted == EVERY_PIECE) {
        pass.guesses().storeResults(skeleton, outcomes, results);
      } else {
        pass.guesses().sinks().forEach(id -> results[id] = graph.sink(id).start());
      }
    }
  }
}
