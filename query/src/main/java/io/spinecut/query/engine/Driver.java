package io.spinecut.query.engine;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Reading;
import io.spinecut.query.model.Superstep;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.query.physical.Boundary;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.Output;
import io.spinecut.query.physical.RankRange;
import io.spinecut.query.wire.Wire;
import io.spinecut.results.store.StoredTable;
import io.spinecut.tree.Layout;
import io.spinecut.tree.Skeleton;
import java.io.DataInput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one plan on one version: sends out each pass, then solves the skeleton with what comes back.
 */
public final class Driver implements AutoCloseable {
  /** Some groups should not have been settled, so the query has to start again without that. */
  public static final class Mistaken extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** The page shows so few of the groups that the query had better start again, and rank first. */
  public static final class FewShown extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** That is so if it shows one in this many, and one task in the next number is enough to tell. */
  private static final int FEW_SHOWN = 32;

  private static final int EARLY = 4;

  private final Plan plan;
  private final Graph graph;
  private final Skeleton skeleton;
  private final Layout layout;
  private final Places places;
  private final Map<Integer, List<Boundary<Object>>> boundaries = new HashMap<>();

  /** The pieces that overlap each {@link RankRange} whose ranks are known. */
  private final Map<Integer, BitSet> ranges = new HashMap<>();

  private final SuperstepExecutor executor;
  private final Exchange exchange;
  private final Results results;
  private final DriverFrame constants;
  private final Pruning pruning;

  /** The sinks whose passes have ended. */
  private final BitSet finished = new BitSet();

  private final boolean settles;
  private final boolean mayRank;
  private @Nullable KeptOutputs kept;
  private byte[] question = {};
  private int supersteps;
  private Trace.@Nullable Run trace;
  private final Messages.Readings reading = new Messages.Readings();

  /**
   * Workers make the same plan from the recipe. Its supersteps follow so many others.
   *
   * @param settles whether tasks may settle groups. Any method may then throw {@link Mistaken}
   * @param mayRank whether it may throw {@link FewShown}
   */
  public Driver(
      Plan plan,
      byte[] recipe,
      Layout layout,
      SuperstepExecutor executor,
      int supersteps,
      boolean settles,
      boolean mayRank) {
    this.mayRank = mayRank;
    this.settles = settles;
    this.executor = executor;
    this.supersteps = supersteps;
    this.plan = plan;
    this.graph = plan.graph();
    this.skeleton = layout.skeleton();
    this.layout = layout;
    this.places = Places.of(layout);
    this.exchange = new Exchange(graph, recipe, executor, this::nextSuperstep);
    this.results = new Results(plan, exchange);
    this.constants = DriverFrame.ofConstants(graph, results::get);
    this.pruning =
        new Pruning(
            plan, layout, boundaries::get, new IndexFrame(graph, this::ifAtHand, constants.never));
  }

  /** A sink's result, unless it is still to come or may lie on the workers. */
  private @Nullable Object ifAtHand(int sink) {
    return graph.sink(sink).isSmall() && (finished.get(sink) || results.isConstantAtHand(sink))
        ? results.get(sink)
        : null;
  }

  /**
   * As {@link #run}, but without the tasks whose outputs are kept. It keeps its own.
   *
   * @param asked all of the recipe but its shortcuts
   */
  public void runReusing(KeptOutputs outputs, byte[] asked) {
    question = asked;
    kept = outputs.isFor(layout) ? outputs : null;
    run();
    if (hasFailed(_ -> true)) {
      outputs.spoil();
    }
  }

  public void run() {
    stopIfFewDepthsAreShown();
    for (int index = 0; index < plan.passes().size(); index++) {
      Pass pass = plan.passes().get(index);
      WorkMasks masks = new WorkMasks(plan, index, layout, this::isNever, ranges::get, pruning);
      List<Superstep.Task> tasks = tasks(pass, masks);
      if (trace != null) {
        trace.expectPass(
            index, tasks.size(), pruning.hasRuledOutSome() && tasks.size() < layout.chunkCount());
      }
      Solving solving = new Solving(pass, masks::concern, tasks);
      if (tasks.isEmpty()) {
        solving.finish();
      } else if (kept != null && ReusedPass.suits(graph, pass)) {
        sendMissing(kept, index, masks, tasks, solving);
      } else {
        send(index, masks, tasks, solving);
      }
      if (plan.early() instanceof EarlyPage early
          && early.pass() == index
          && plan.isListedEarly(constants)) {
        return;
      }
    }
  }

  /** A long spine shows that groups by depth are many before any task does. */
  private void stopIfFewDepthsAreShown() {
    if (mayRank
        && !plan.passes().isEmpty()
        && plan.lateColumns(plan.passes().getFirst()) instanceof LateColumns late
        && places.greatestDepth() > (long) FEW_SHOWN * late.keep()
        && SettledGroups.suit(late.groups(), layout, executor)) {
      throw new FewShown();
    }
  }

  private void send(int index, WorkMasks masks, List<Superstep.Task> tasks, Solving solving) {
    SettledGroups groups =
        settles ? SettledGroups.of(plan, solving.pass, layout, results, executor) : null;
    Settling settling = groups == null ? null : groups.firstSettling();
    SentPass sent = new SentPass(plan, index, masks, tasks, exchange, results, settling);
    Claims claims = settling == null ? null : settling.newClaims(graph);
    solving.stage = sent.hasReceipts() ? sent : null;
    solving.claims = claims;
    if (groups == null
        && !sent.hasReceipts()
        && Cutoffs.pay(plan, solving.pass, tasks.size(), executor)) {
      sendInWaves(sent, tasks.size(), solving);
    } else {
      sent.send(executor, solving.mergeable, solving);
    }
    solving.finish();
    SettledGroups.Repeat repeat =
        (again, chunks, into) -> {
          List<Superstep.Task> some = tasks.stream().filter(it -> chunks.test(it.chunk())).toList();
          if (!some.isEmpty()) {
            repeat(new SentPass(plan, index, masks, some, exchange, results, again), into);
          }
        };
    if (groups != null && groups.accept(requireNonNull(claims), repeat)) {
      results.add(groups);
    }
  }

  private void sendInWaves(SentPass sent, int tasks, Solving solving) {
    for (boolean isFirst : new boolean[] {true, false}) {
      int[] wave =
          IntStream.range(0, tasks)
              .filter(task -> Cutoffs.isInFirstWave(task, tasks) == isFirst)
              .toArray();
      if (trace != null) {
        trace.expectWave(wave.length, isFirst);
      }
      Cutoffs best = isFirst ? Cutoffs.NONE : solving.cutoffs();
      sent.sendWave(wave, best, executor, solving.mergeable, solving);
    }
  }

  private void sendMissing(
      KeptOutputs outputs,
      int index,
      WorkMasks masks,
      List<Superstep.Task> tasks,
      Solving solving) {
    Pass pass = solving.pass;
    var keys = new TaskKeys(plan, pass, layout, masks, boundaries::get);
    ReusedPass reused =
        new ReusedPass(outputs, tasks, keys.of(tasks, outputs, question, results::get));
    List<Superstep.Task> missing = reused.replay(solving::acceptKept);
    if (!missing.isEmpty()) {
      new SentPass(plan, index, masks, missing, exchange, results, null)
          .send(executor, /* mergeable= */ false, reused.keeping(solving));
    }
    solving.finish();
  }

  private void repeat(SentPass sent, Claims claims) {
    sent.send(
        executor,
        true,
        (_, output) -> {
          if (output.length > 0) {
            var _ =
                Wire.decode(
                    output,
                    in -> {
                      claims.absorb(in);
                      reading.add(in);
                      return claims;
                    });
          }
        });
  }

  private int nextSuperstep(Purpose purpose) {
    supersteps += 2;
    if (trace != null) {
      trace.begin(supersteps - 1, purpose);
    }
    return supersteps - 1;
  }

  void reportTo(Trace.Run run) {
    trace = run;
  }

  boolean isFinished(int sink) {
    return exchange.isFinished(sink);
  }

  @Nullable RowCount rows(int sink) {
    return results.rows(sink);
  }

  /** Lets the workers drop the groups that they hold. */
  @Override
  public void close() {
    exchange.close();
    if (trace != null) {
      trace.end();
    }
  }

  /** Once it has run, whether some node has an error with such a code. */
  public boolean hasFailed(Predicate<String> codes) {
    return plan.fails(constants, codes);
  }

  /** Once it has run, that of each check that has failed. */
  public List<Output.Doubt> doubts() {
    return plan.doubts(constants);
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

  private boolean isNever(int sink) {
    return constants.isNever(graph.sink(sink));
  }

  private List<Superstep.Task> tasks(Pass pass, WorkMasks masks) {
    int[] sent = IntStream.of(pass.known()).filter(id -> !plan.shortcuts().covers(id)).toArray();
    if (sent.length == 0 && masks.areAlike()) {
      return places.plainTasks();
    }
    var solved = IntStream.of(sent).mapToObj(id -> requireNonNull(boundaries.get(id))).toList();
    return places.tasks(
        masks::concern,
        (piece, out) -> {
          masks.write(piece, out);
          for (int at = 0; at < sent.length; at++) {
            Messages.writeBoundary(graph.scan(sent[at]), solved.get(at).get(piece), out);
          }
        });
  }

  /** Notes which pieces overlap the ranges that a scan ranks, now that it is solved. */
  private void findRanges(int scan, Object[] summaries) {
    for (int id = scan + 1; id < graph.size(); id++) {
      if (graph.operator(id) instanceof RankRange<?> range && graph.id(range.ranks()) == scan) {
        List<Boundary<Object>> solved = requireNonNull(boundaries.get(scan));
        BitSet pieces = new BitSet();
        for (int piece = 0; piece < summaries.length; piece++) {
          pieces.set(piece, graph.range(id).overlaps(solved.get(piece), summaries[piece]));
        }
        ranges.put(id, pieces);
      }
    }
  }

  /** The driver's half of a pass. Large partial results are merged as they come. */
  private final class Solving implements SuperstepExecutor.Receiver {
    private final Pass pass;
    private final IntPredicate wanted;
    private final int[] chunks;
    private final boolean mergeable;
    private final BitSet received = new BitSet();
    private final BitSet reused = new BitSet();
    private SmallOutputs small;
    private final Object[][] summaries;
    private final Object[][][] outcomes;

    /** Of the sinks that it collects. Nothing else sees them until the pass ends. */
    private final Object[] partials;

    /** Null unless its tasks return receipts. */
    @Nullable SentPass stage;

    /** Null unless they settle groups. */
    @Nullable Claims claims;

    Solving(Pass pass, IntPredicate wanted, List<Superstep.Task> tasks) {
      this.pass = pass;
      this.wanted = wanted;
      chunks = places.chunksOf(tasks);
      mergeable = pass.isMergeable(graph);
      summaries = new Object[pass.summarized().length][skeleton.size()];
      outcomes = pass.guesses().newOutcomes(skeleton);
      small = new SmallOutputs(tasks.size());
      partials = IntStream.of(pass.collected()).mapToObj(id -> graph.sink(id).start()).toArray();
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

    void acceptKept(int task, byte[] output) {
      reused.set(task);
      accept(task, output);
    }

    private void readOutput(int task, DataInput output) {
      try {
        read(chunks[task], output, reused.get(task) ? new Messages.Readings() : reading);
      } catch (IOException e) {
        throw new UncheckedIOException("a task's output is malformed", e);
      }
    }

    private void read(int chunk, DataInput in, Messages.Readings counted) throws IOException {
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
      for (int at = 0; at < partials.length; at++) {
        partials[at] = graph.sink(pass.collected()[at]).absorb(partials[at], in);
      }
      if (claims != null) {
        claims.absorb(in);
      }
      counted.add(in);
      if (stage != null) {
        exchange.count(in, stage);
        stopIfFewAreShown();
      }
    }

    private void stopIfFewAreShown() {
      if (mayRank
          && plan.lateColumns(pass) instanceof LateColumns late
          && received.cardinality() <= Math.ceilDiv(chunks.length, EARLY)
          && exchange.hasManyGroups(graph.id(late.groups()), (long) FEW_SHOWN * late.keep())) {
        throw new FewShown();
      }
    }

    /** From all outputs so far. */
    Cutoffs cutoffs() {
      small.forEach(this::readOutput);
      small = new SmallOutputs(chunks.length);
      return Cutoffs.of(plan, pass, id -> partials[Arrays.binarySearch(pass.collected(), id)]);
    }

    void finish() {
      if (received.cardinality() != chunks.length) {
        throw new IllegalStateException("task " + received.nextClearBit(0) + " has no result");
      }
      small.forEach(this::readOutput);
      IntStream.of(pass.targets()).filter(graph::isSink).forEach(finished::set);
      for (int at = 0; at < partials.length; at++) {
        exchange.finish(pass.collected()[at], partials[at]);
      }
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
        findRanges(id, summaries[at]);
      }
      if (chunks.length == 0) {
        pass.guesses().sinks().forEach(id -> exchange.finish(id, graph.sink(id).start()));
        return;
      }
      for (int piece = 0; !pass.guesses().isEmpty() && piece < skeleton.size(); piece++) {
        if (!wanted.test(piece)) {
          pass.guesses().addIdle(skeleton, outcomes, piece, _ -> true);
        }
      }
      pass.guesses().storeResults(skeleton, outcomes, exchange::finish);
    }
  }
}
