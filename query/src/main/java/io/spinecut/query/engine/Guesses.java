package io.spinecut.query.engine;

import io.spinecut.query.column.NumberTotals;
import io.spinecut.query.physical.Boundary;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.Homomorphism.Shifting;
import io.spinecut.query.physical.Homomorphism.TwoValued;
import io.spinecut.query.physical.Parts;
import io.spinecut.query.physical.Shifts;
import io.spinecut.query.physical.Sink;
import io.spinecut.tree.Skeleton;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets the last pass do without boundaries that are a few bits, or that only shift the answer. A
 * <i>world</i> is one value of those bits. A part reports an outcome for every world: the summaries
 * of the guessed scans, then the partial results of the sinks that depend on them. Once a
 * skeleton's outcomes are in, solving it says which world each part is really in.
 *
 * <p>Trying every world costs little: only the operators that depend on a bit run again, and those
 * are mostly operations on masks.
 *
 * <p>For a shifted maximum or minimum a tile first gives only a {@link Limit}, if its synopsis has
 * one. Once the shifts within a piece are known, its tiles are visited again from the most
 * promising, for as long as one may win.
 */
final class Guesses {
  static final int MAX_BITS = 3;

  /** A mask of worlds. */
  static final int ANY_WORLD = -1;

  /** The outcome of a sink that was given nothing, as most checks for errors are. */
  private static final Object NOTHING = new Object();

  /** An outcome that is yet to be computed, and will be no better than this. */
  private record Limit(Object best) {}

  private final Graph graph;
  private final int[] scans;
  private final int[] sinks;

  /** By operator: the bit for each side of its boundary, or 0. */
  private final int[] outsideBit;

  private final int[] insideBit;

  /** By operator: the bits that its value depends on. */
  private final int[] dependence;

  /** By shifted operator: how many times it takes the shift of each scan. */
  private final Map<Integer, Map<Integer, BigDecimal>> multiples = new HashMap<>();

  private final BitSet covered = new BitSet();
  private int bits;
  private int insideBits;
  private boolean sound = true;

  private Guesses(Graph graph, BitSet targets) {
    this.graph = graph;
    outsideBit = new int[graph.size()];
    insideBit = new int[graph.size()];
    dependence = new int[graph.size()];
    // What follows from a sink of this very pass can't be had until the pass is over.
    BitSet late = new BitSet();
    BitSet needed = graph.below(targets);
    for (int id = 0; id < graph.size(); id++) {
      for (int input : graph.inputs(id)) {
        late.set(id, late.get(id) || late.get(input) || graph.isSink(input) && targets.get(input));
      }
      if (targets.get(id) || needed.get(id) && !graph.isSink(id)) {
        sound &= !late.get(id);
        inherit(id);
      }
      // A scan that takes no pass has to be guessed too, if its input is.
      boolean follows =
          needed.get(id) && graph.isScan(id) && (dependence[id] != 0 || isShifted(id));
      if (targets.get(id) || follows) {
        cover(id);
      }
    }
    scans = covered.stream().filter(graph::isScan).toArray();
    sinks = covered.stream().filter(graph::isSink).toArray();
  }

  static Guesses none(Graph graph) {
    Guesses none = graph.withoutGuesses;
    if (none == null) {
      none = new Guesses(graph, new BitSet());
      graph.withoutGuesses = none;
    }
    return none;
  }

  /** The guesses that settle all these scans and sinks in one pass, or null if there are none. */
  static @Nullable Guesses covering(Graph graph, BitSet targets) {
    Guesses guesses = new Guesses(graph, targets);
    return guesses.sound && guesses.bits <= MAX_BITS ? guesses : null;
  }

  private void inherit(int id) {
    List<Integer> inputs = graph.inputs(id);
    for (int at = 0; at < inputs.size(); at++) {
      int input = inputs.get(at);
      if (!graph.isSink(input)) {
        dependence[id] |= dependence[input];
        if (isShifted(input)) {
          BigDecimal sign = BigDecimal.valueOf(Shifts.with(graph.operator(id), at));
          sound &= sign.signum() != 0;
          var own = multiples.computeIfAbsent(id, _ -> new HashMap<>());
          multiplesOf(input)
              .forEach((scan, times) -> own.merge(scan, sign.multiply(times), BigDecimal::add));
        }
      }
    }
    // Parts take an object each, which is too dear to make again for each world.
    sound &= !(graph.operator(id) instanceof Parts) || dependence[id] == 0;
  }

  private void cover(int id) {
    switch (graph.operator(id)) {
      case Homomorphism<?, ?> scan when scan instanceof TwoValued<?> -> {
        outsideBit[id] = scan.looksOutside() ? 1 << bits++ : 0;
        insideBit[id] = scan.looksInside() ? 1 << bits++ : 0;
        insideBits |= insideBit[id];
        dependence[id] |= outsideBit[id] | insideBit[id];
        covered.set(id);
      }
      case Shifting<?> _ -> {
        // A numeric scan is too dear to run once for each world.
        sound &= dependence[id] == 0;
        multiples.put(id, Map.of(id, BigDecimal.ONE));
        covered.set(id);
      }
      case Sink<?> sink -> {
        covered.set(id, dependence[id] != 0 || isShifted(id));
        sound &= !covered.get(id) || sink.isSmall();
      }
      default -> sound = false;
    }
  }

  private boolean isShifted(int id) {
    return multiples.containsKey(id);
  }

  private Map<Integer, BigDecimal> multiplesOf(int id) {
    return multiples.getOrDefault(id, Map.of());
  }

  boolean covers(int id) {
    return covered.get(id);
  }

  boolean isEmpty() {
    return covered.isEmpty();
  }

  /** The sinks that depend on a guess. */
  IntStream sinks() {
    return IntStream.of(sinks);
  }

  int worlds() {
    return 1 << bits;
  }

  int dependence(int id) {
    return dependence[id];
  }

  /** The boundary that a guessed scan has in a world. */
  Boundary<Object> boundary(int id, int world) {
    Homomorphism<Object, ?> scan = graph.scan(id);
    return scan instanceof TwoValued<?>
        ? twoValued(id).boundary((world & outsideBit[id]) != 0, (world & insideBit[id]) != 0)
        : graph.alone(id);
  }

  /**
   * Room for the outcomes of a skeleton's parts: by world, then by scan or sink, then by part. A
   * part thus costs no array of its own, and worlds that a scan or sink can't tell apart share
   * theirs.
   */
  Object[][][] newOutcomes(Skeleton skeleton) {
    Object[][][] outcomes = new Object[worlds()][scans.length + sinks.length][];
    for (int world = 0; world < outcomes.length; world++) {
      for (int at = 0; at < outcomes[world].length; at++) {
        int same = world & tellingBits(at < scans.length ? scans[at] : sinks[at - scans.length]);
        outcomes[world][at] = same == world ? new Object[skeleton.size()] : outcomes[same][at];
      }
    }
    return outcomes;
  }

  /**
   * The worlds that the parts in a tile's hole may be in, as a mask, given those that the tile may
   * be in. What lies above them is known by then, so down a long path few are left.
   */
  int worldsBelow(Object[][][] outcomes, int part, int possible) {
    int below = 0;
    for (int world = 0; world < worlds(); world++) {
      if ((possible >>> world & 1) == 0) {
        continue;
      }
      int settled = 0;
      int values = 0;
      for (int at = 0; at < scans.length; at++) {
        int id = scans[at];
        if (outsideBit[id] != 0 && insideBit[id] == 0) {
          Object above =
              graph.scan(id).nest(boundary(id, world).outside(), outcomes[world][at][part]);
          settled |= outsideBit[id];
          values |= twoValued(id).outsideBit(above) ? outsideBit[id] : 0;
        }
      }
      for (int other = 0; other < worlds(); other++) {
        below |= (other & settled) == values ? 1 << other : 0;
      }
    }
    return below;
  }

  /** Whether more is learned from the tiles below a tile than from those above it. */
  boolean rises() {
    return insideBits == worlds() - 1 && Arrays.stream(scans).anyMatch(this::saturatesFromBelow);
  }

  /** The mirror of {@link #worldsBelow}: those of the tile that has this one in its hole. */
  int worldsAbove(Object[][][] outcomes, int part, int possible) {
    int set = 0;
    for (int at = 0; at < scans.length; at++) {
      int id = scans[at];
      boolean isSet = saturatesFromBelow(id);
      for (int world = 0; isSet && world < worlds(); world++) {
        isSet =
            (possible >>> world & 1) == 0
                || (world & insideBit[id]) != 0
                || twoValued(id).insideBit(outcomes[world][at][part]);
      }
      set |= isSet ? insideBit[id] : 0;
    }
    int above = 0;
    for (int world = 0; world < worlds(); world++) {
      above |= (world & set) == set ? 1 << world : 0;
    }
    return above;
  }

  private boolean saturatesFromBelow(int id) {
    return insideBit[id] != 0 && twoValued(id).isSaturating();
  }

  /**
   * Adds a tile's outcome in those of some worlds that it may be in, with limits if the tile can be
   * visited again.
   */
  void add(
      TileFrame frame,
      Object[][][] outcomes,
      int part,
      IntPredicate hasWork,
      IntPredicate worlds,
      boolean mayPutOff) {
    int relevant = frame.tile().hole() < 0 ? ~insideBits : -1;
    // Sinks first: they evaluate on all rows at once what a summary would on some of them.
    for (int at = scans.length + sinks.length - 1; at >= 0; at--) {
      int id = at < scans.length ? scans[at] : sinks[at - scans.length];
      if (!hasWork.test(id)) {
        continue;
      }
      int telling = relevant & tellingBits(id);
      for (int world = 0, done = 0; world < outcomes.length; world++) {
        if (!worlds.test(world) || !frame.mayBeIn(world) || (done >>> world & 1) != 0) {
          continue;
        }
        frame.enter(world & relevant);
        Object outcome;
        if (at >= scans.length) {
          outcome =
              frame.lacksPrerequisite(id) || frame.isAbsent(id)
                  ? NOTHING
                  : outcome(frame, id, mayPutOff);
        } else if (isSaturated(frame, id)) {
          outcome = frame.tile().hole() < 0 ? graph.scan(id).empty() : graph.scan(id).hole();
        } else {
          outcome = isShifted(id) ? shifting(id).summarizeUnshifted(frame) : frame.summarize(id);
        }
        for (int alike = 0; alike < outcomes.length; alike++) {
          if (((alike ^ world) & telling) == 0) {
            outcomes[alike][at][part] = outcome;
            done |= 1 << alike;
          }
        }
      }
    }
    frame.enter(0);
  }

  /** Adds a part's outcomes for those scans and sinks that have no work on it. */
  void addIdle(Skeleton skeleton, Object[][][] outcomes, int part, IntPredicate isIdle) {
    for (int at = 0; at < scans.length + sinks.length; at++) {
      int id = at < scans.length ? scans[at] : sinks[at - scans.length];
      if (isIdle.test(id)) {
        Object outcome = at < scans.length ? Solver.blank(skeleton, graph.scan(id), part) : NOTHING;
        for (Object[][] world : outcomes) {
          world[at][part] = outcome;
        }
      }
    }
  }

  /** The bits that an outcome depends on. A scan's summary doesn't on its own boundary. */
  private int tellingBits(int id) {
    return dependence[id] & ~outsideBit[id] & ~insideBit[id];
  }

  /** Whether another tile on its path has settled a scan for this one, in every world. */
  private boolean isSaturated(TileFrame frame, int id) {
    int bit = outsideBit[id] | insideBit[id];
    boolean isSet = bit != 0 && twoValued(id).isSaturating();
    for (int world = 0; isSet && world < worlds(); world++) {
      isSet = !frame.mayBeIn(world) || (world & bit) != 0;
    }
    return isSet;
  }

  private Object outcome(TileFrame frame, int sink, boolean mayPutOff) {
    return mayPutOff && isShifted(sink) && frame.limit(sink, extreme(sink)) instanceof Object best
        ? new Limit(best)
        : frame.collect(sink, graph.sink(sink).start());
  }

  /** Adds a part's outcome in one world again, with no limits. */
  interface Revisit {
    void visit(int part, int world);
  }

  /**
   * Writes the outcome of a whole skeleton in every world, from those of its parts. What a world
   * shares with an earlier one is left out.
   */
  void write(Skeleton skeleton, Object[][][] parts, Revisit revisit, DataOutput out)
      throws IOException {
    for (int world = 0; world < worlds(); world++) {
      Object[][] summaries = new Object[scans.length][skeleton.size()];
      Object[] totals = resolve(skeleton, parts, world, summaries, revisit);
      for (int at = 0; at < scans.length; at++) {
        Homomorphism<Object, ?> scan = graph.scan(scans[at]);
        if ((world & ~tellingBits(scans[at])) == 0) {
          scan.write(Solver.compose(skeleton, scan, summaries[at]), out);
        }
      }
      for (int at = 0; at < sinks.length; at++) {
        if ((world & ~tellingBits(sinks[at])) != 0) {
          continue;
        }
        out.writeBoolean(totals[at] != NOTHING);
        if (totals[at] != NOTHING) {
          graph.sink(sinks[at]).write(totals[at], out);
        }
      }
    }
  }

  /** Adds a piece's outcome in every world, as {@link #write} wrote it. */
  void read(DataInput in, Object[][][] outcomes, int part) throws IOException {
    for (int world = 0; world < outcomes.length; world++) {
      for (int at = 0; at < scans.length + sinks.length; at++) {
        int id = at < scans.length ? scans[at] : sinks[at - scans.length];
        if ((world & ~tellingBits(id)) != 0) {
          continue;
        }
        if (at < scans.length) {
          outcomes[world][at][part] = graph.scan(id).read(in);
        } else {
          outcomes[world][at][part] = in.readBoolean() ? graph.sink(id).read(in) : NOTHING;
        }
      }
    }
  }

  /** Stores the sinks' results for the whole document, by operator. */
  void storeResults(Skeleton skeleton, Object[][][] parts, BiConsumer<Integer, Object> results) {
    Object[] totals =
        resolve(skeleton, parts, 0, new Object[scans.length][skeleton.size()], (_, _) -> {});
    for (int at = 0; at < sinks.length; at++) {
      results.accept(sinks[at], totals[at] == NOTHING ? graph.sink(sinks[at]).start() : totals[at]);
    }
  }

  /** Each sink's result if the whole is in this world. It fills in the parts' true summaries. */
  private Object[] resolve(
      Skeleton skeleton, Object[][][] parts, int world, Object[][] summaries, Revisit revisit) {
    int size = skeleton.size();
    int[] worlds = new int[size];
    BigDecimal[][] shifts = new BigDecimal[sinks.length][];
    for (int at = 0; at < sinks.length; at++) {
      shifts[at] = new BigDecimal[isShifted(sinks[at]) ? size : 0];
      Arrays.fill(shifts[at], BigDecimal.ZERO);
    }
    for (int at = 0; at < scans.length; at++) {
      int id = scans[at];
      for (int part = 0; part < size; part++) {
        summaries[at][part] = parts[worlds[part]][at][part];
      }
      Solver.Sides sides = isShifted(id) ? addingShifts(id, shifts) : addingBits(id, worlds);
      Solver.solve(skeleton, graph.scan(id), summaries[at], boundary(id, world), sides);
    }
    Object[] totals = new Object[sinks.length];
    for (int at = 0; at < sinks.length; at++) {
      int index = scans.length + at;
      totals[at] =
          total(
              sinks[at],
              size,
              part -> part == skeleton.hole() ? NOTHING : parts[worlds[part]][index][part],
              shifts[at],
              part -> revisit.visit(part, worlds[part]));
    }
    return totals;
  }

  private Solver.Sides addingBits(int id, int[] worlds) {
    TwoValued<Object> scan = twoValued(id);
    return (part, outside, inside) ->
        worlds[part] |=
            (scan.outsideBit(outside) ? outsideBit[id] : 0)
                | (scan.insideBit(inside) ? insideBit[id] : 0);
  }

  private Solver.Sides addingShifts(int id, BigDecimal[][] bySink) {
    Shifting<Object> scan = shifting(id);
    @Nullable BigDecimal[] times = new BigDecimal[sinks.length];
    Arrays.setAll(times, at -> multiplesOf(sinks[at]).get(id));
    return (part, outside, _) -> {
      BigDecimal shift = scan.shift(outside);
      for (int at = 0; at < sinks.length; at++) {
        if (times[at] instanceof BigDecimal factor) {
          BigDecimal own = factor.compareTo(BigDecimal.ONE) == 0 ? shift : shift.multiply(factor);
          bySink[at][part] = NumberTotals.plus(bySink[at][part], own);
        }
      }
    };
  }

  private Object total(
      int id, int parts, IntFunction<Object> outcomes, BigDecimal[] shifts, IntConsumer revisit) {
    record Hope(int part, Object best) {}
    Sink<Object> sink = graph.sink(id);
    List<Hope> hopes = new ArrayList<>();
    Object total = NOTHING;
    boolean shifted = isShifted(id);
    for (int part = 0; part < parts; part++) {
      Object partial = outcomes.apply(part);
      if (partial instanceof Limit(Object best)) {
        hopes.add(new Hope(part, sink.shift(best, shifts[part])));
      } else if (partial != NOTHING) {
        total =
            sink.merge(
                total == NOTHING ? sink.start() : total,
                shifted ? sink.shift(partial, shifts[part]) : partial);
      }
    }
    if (hopes.isEmpty()) {
      return total;
    }
    hopes.sort(Comparator.comparing(Hope::best, extreme(id).reversed()));
    total = total == NOTHING ? sink.start() : total;
    for (Hope hope : hopes) {
      if (extreme(id).compare(hope.best, total) > 0) {
        revisit.accept(hope.part);
        total = sink.merge(total, sink.shift(outcomes.apply(hope.part), shifts[hope.part]));
      }
    }
    return total;
  }

  /** Only such a sink shifts. */
  @SuppressWarnings("unchecked")
  private Sink.Extreme<Object> extreme(int id) {
    return (Sink.Extreme<Object>) graph.operator(id);
  }

  @SuppressWarnings("unchecked")
  private TwoValued<Object> twoValued(int id) {
    return (TwoValued<Object>) graph.operator(id);
  }

  @SuppressWarnings("unchecked")
  private Shifting<Object> shifting(int id) {
    return (Shifting<Object>) graph.operator(id);
  }
}
