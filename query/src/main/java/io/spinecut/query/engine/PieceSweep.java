package io.spinecut.query.engine;

import io.spinecut.query.kernel.Cancellation;
import io.spinecut.query.kernel.Lazy;
import io.spinecut.query.model.Reading;
import io.spinecut.query.physical.Boundary;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.Origin;
import io.spinecut.tree.Piece;
import io.spinecut.tree.Skeleton;
import io.spinecut.tree.Tile;
import io.spinecut.tree.disk.DiskUse;
import io.spinecut.tree.disk.ReadPlan;
import io.spinecut.tree.format.v3.Footprint;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the tiles of one piece. A scan needs summaries of the tiles only if it crosses
 * their rim, and only of those that {@link TileWork} lists. One that looks one way gets them on the
 * way: see {@link Relay}.
 */
final class PieceSweep {
  private static final int[] NO_TARGETS = {};

  /** Adds the tile in the frame to a sink's partial result. */
  @FunctionalInterface
  interface Collector {
    Object collect(int sink, Object partial);
  }

  private final Plan plan;
  private final Pass pass;
  private final Graph graph;
  private final Piece piece;
  private final Skeleton skeleton;
  private final Origin[] origins;
  private final Relevance.RimClasses rim;
  private final TileFrame frame;
  private TileWork work;
  private final Map<Integer, Summaries> kept;
  private final Footprint footprint;

  /** The guessed worlds that a part's children may be in: by part plus one, with the top at 0. */
  private final int[] worlds;

  /** Those that a part may be in, going by its children: by part plus one too. */
  private final int[] worldsByChildren;

  private Reading reading = Reading.NONE;

  /** For an {@link EarlyPage}: the tiles that have rows, and how many the task has so far. */
  private final BitSet countedTiles = new BitSet();

  private long counted;

  /** Null unless the footprint is to learn from the open tile. */
  private @Nullable DiskUse learning;

  /** A scan that may need more summaries than it has, and the piece's boundary for it. */
  private record Unsettled(Summaries had, Boundary<Object> boundary) {}

  private final Map<Integer, Unsettled> unsettled = new LinkedHashMap<>();

  /** The scans that the next visit of the tiles settles. They all go the same way. */
  private final List<Relay> relays = new ArrayList<>();

  /** {@code kept} has, by scan, the summaries of the tiles from earlier passes, and gets more. */
  PieceSweep(
      Plan plan,
      Pass pass,
      Piece piece,
      Origin origin,
      byte[] masks,
      TileFrame frame,
      Map<Integer, Summaries> kept,
      Footprint footprint) {
    this.plan = plan;
    this.pass = pass;
    this.graph = plan.graph();
    this.piece = piece;
    this.skeleton = piece.skeleton();
    this.origins = Solver.origins(skeleton, origin);
    this.rim = graph.relevance().classesOf(piece.rim(), plan.shortcuts().spines());
    this.frame = frame;
    this.work = new TileWork(graph, pass, skeleton, origins, masks);
    this.kept = kept;
    this.footprint = footprint;
    this.worlds = new int[skeleton.size() + 1];
    Arrays.fill(worlds, Guesses.ANY_WORLD);
    this.worldsByChildren = worlds.clone();
    Origin hole = skeleton.hole() < 0 ? origin : origins[skeleton.hole()];
    frame.begin(
        piece.rim(), origin.start(), hole.start() + (skeleton.hole() < 0 ? 0 : origin.skipped()));
  }

  /** Takes the piece's boundary for a scan. Inputs must come first. */
  void learn(int id, Boundary<Object> boundary) {
    Homomorphism<Object, ?> scan = graph.scan(id);
    boolean oneWay = scan.looksInside() != scan.looksOutside();
    boolean crosses = graph.relevance().crosses(id, rim);
    if (oneWay && skeleton.hole() < 0 && isFlat() || !crosses && boundary == graph.alone(id)) {
      frame.learnForAll(id, boundary);
      if (!oneWay) {
        frame.learnSummaries(id, Summaries.blank(skeleton, scan).byPart());
      }
      return;
    }
    Summaries had =
        crosses && kept.get(id) instanceof Summaries some ? some : Summaries.blank(skeleton, scan);
    if (!crosses || had.cover(work.seenByAll(id))) {
      solve(id, had.byPart(), boundary);
    } else {
      unsettled.put(id, new Unsettled(had, boundary));
    }
  }

  /** Turns the piece's boundary for a scan into one for each tile. */
  private void solve(int id, Object[] summaries, Boundary<Object> boundary) {
    frame.learnSummaries(id, summaries);
    var solved = new Lazy<>(() -> Solver.solve(skeleton, graph.scan(id), summaries, boundary));
    frame.learn(id, part -> solved.get().get(part));
  }

  /**
   * Finds out which tiles have work.
   *
   * @param mayAsk whether the frame has all that it takes to ask a tile's synopsis
   */
  private void findWork(boolean mayAsk) {
    if (unsettled.isEmpty() && pass.collected().length == pass.targets().length) {
      return;
    }
    if (mayAsk && isDeep() && (!unsettled.isEmpty() || !pass.guesses().isEmpty())) {
      spareIdleTiles();
    }
    work.findScans(id -> unsettled.get(id) instanceof Unsettled scan ? scan.had.made() : null);
  }

  /**
   * Instead of running, adds to a plan what a run would read: the synopses of the tiles that have
   * work, and the footprint on those that they don't rule out. That may still be unknown.
   */
  void planReads(ReadPlan reads, boolean mayAsk) {
    readSynopses(pass.targets(), reads);
    findWork(mayAsk);
    int[] targets =
        IntStream.concat(
                IntStream.of(pass.targets()), unsettled.keySet().stream().mapToInt(id -> id))
            .toArray();
    readSynopses(targets, reads);
    // A tile's own boundary would take a visit to its neighbours, so the piece's stands in.
    unsettled.forEach((id, scan) -> {
      frame.learn(id, _ -> scan.boundary);
      frame.learnSummaries(id, scan.had.byPart());
    });
    for (int part = 0; part < skeleton.size(); part++) {
      int[] busy = work.on(part, targets);
      if (busy.length == 0) {
        continue;
      }
      boolean asks = mayAsk && !plan.isExpanded();
      Tile tile = asks ? show(part) : piece.tile(part);
      if ((!asks || !frame.isIdle(busy)) && footprint.isKnown()) {
        footprint.plan(tile, reads);
      }
    }
  }

  private void readSynopses(int[] targets, ReadPlan reads) {
    for (int part = 0; part < skeleton.size(); part++) {
      if (work.hasAny(part, targets)) {
        piece.planOpening(part, reads);
      }
    }
    reads.read();
  }

  /** A look-up has work on few tiles, and the others need no boundary. */
  private void spareIdleTiles() {
    int[] sinks = Arrays.stream(pass.targets()).filter(graph::isSink).toArray();
    // What is kept differs from run to run, and must not change a guessed scan's summary.
    long askable =
        graph
            .prerequisites()
            .askable(
                id -> pass.guesses().isEmpty() ? !unsettled.containsKey(id) : frame.isAlone(id));
    work.spare(
        sinks,
        part -> {
          Tile tile = show(part);
          for (int sink : sinks) {
            if (work.of(sink).get(part)
                && !frame.isNever(graph.sink(sink))
                && !frame.lacksPrerequisite(sink, askable)) {
              return false;
            }
          }
          reading = reading.plus(Reading.ofTile(tile.bytesRead()));
          return true;
        });
  }

  private void settle(int id, Summaries had, Boundary<Object> boundary) {
    Homomorphism<Object, ?> scan = graph.scan(id);
    if (work.of(id).isEmpty()) {
      solve(id, had.byPart(), boundary);
    } else if (scan.looksInside() != scan.looksOutside()) {
      Relay relay = Relay.of(id, scan, skeleton, boundary, had);
      if (!relays.isEmpty() && relays.getFirst().rises() != relay.rises()) {
        forEachTile(NO_TARGETS, _ -> {});
      }
      relays.add(relay);
      frame.learn(id, relay::boundary);
    } else {
      Object[] summaries = had.byPart().clone();
      forEachTile(new int[] {id}, part -> summaries[part] = frame.summarize(id));
      kept.put(id, had.with(work.of(id), summaries));
      solve(id, summaries, boundary);
    }
  }

  /** Whether many of its tiles lie above others. If few do, few are summarized anyway. */
  private boolean isDeep() {
    int above = 0;
    for (int part = 0; part < skeleton.size(); part++) {
      above += skeleton.hasChildren(part) ? 1 : 0;
    }
    return 3 * above >= skeleton.size();
  }

  private boolean isFlat() {
    for (int part = 0; part < skeleton.size(); part++) {
      if (skeleton.parent(part) >= 0) {
        return false;
      }
    }
    return true;
  }

  void run(Object[] partials, Collector collector, DataOutput out) throws IOException {
    findWork(/* mayAsk= */ true);
    unsettled.forEach((id, scan) -> settle(id, scan.had, scan.boundary));
    int[] summarized = pass.summarized();
    Guesses guesses = pass.guesses();
    Object[][] summaries = new Object[summarized.length][skeleton.size()];
    Object[][][] outcomes = guesses.newOutcomes(skeleton);
    forEachTile(
        pass.targets(),
        part -> {
          for (int at = 0; at < partials.length; at++) {
            int id = pass.collected()[at];
            if (work.of(id).get(part)) {
              Object before = partials[at];
              partials[at] = collector.collect(id, partials[at]);
              if (plan.early() instanceof EarlyPage early && id == early.count()) {
                counted = ((BigDecimal) partials[at]).longValue();
                countedTiles.set(part, counted > ((BigDecimal) before).longValue());
              }
            }
          }
          for (int at = 0; at < summarized.length; at++) {
            if (work.of(summarized[at]).get(part)) {
              summaries[at][part] = frame.summarize(summarized[at]);
              work.noteSummary(summarized[at], part, summaries[at][part]);
            }
          }
          guess(outcomes, part);
        });
    for (int at = 0; at < summarized.length; at++) {
      write(summarized[at], summaries[at], out);
    }
    for (int part = 0; !guesses.isEmpty() && part < skeleton.size(); part++) {
      if (!work.hasAny(part, pass.targets())) {
        guesses.addIdle(skeleton, outcomes, part, _ -> true);
      }
    }
    guesses.write(
        skeleton,
        outcomes,
        (part, world) -> {
          Tile tile = open(part, work.on(part, pass.targets()));
          guesses.add(
              frame,
              outcomes,
              part,
              id -> work.of(id).get(part),
              it -> it == world,
              /* mayPutOff= */ false);
          close(tile);
        },
        out);
  }

  /** Once it has run, adds the piece's rows to an early page's partial result, if they are few. */
  Object listEarly(EarlyPage early, Object partial) {
    if (countedTiles.isEmpty() || counted > early.few()) {
      return partial;
    }
    int sink = early.sink();
    work = new TileWork(graph, pass, skeleton, origins, new byte[pass.targets().length]);
    work.collect(sink, countedTiles);
    unsettled.replaceAll(
        (id, scan) -> new Unsettled(kept.getOrDefault(id, scan.had), scan.boundary));
    findWork(/* mayAsk= */ false);
    unsettled.forEach((id, scan) -> settle(id, scan.had, scan.boundary));
    Object[] listed = {partial};
    forEachTile(new int[] {sink}, _ -> listed[0] = frame.collect(sink, listed[0]));
    return listed[0];
  }

  private void guess(Object[][][] outcomes, int part) {
    Guesses guesses = pass.guesses();
    if (guesses.isEmpty()) {
      return;
    }
    IntPredicate hasWork = id -> work.of(id).get(part);
    guesses.add(frame, outcomes, part, hasWork, _ -> true, /* mayPutOff= */ skeleton.size() > 1);
    guesses.addIdle(skeleton, outcomes, part, hasWork.negate());
    if (skeleton.hasChildren(part) && guesses.worlds() > 1) {
      worlds[part + 1] = guesses.worldsBelow(outcomes, part, worldsOf(part));
    }
    if (skeleton.parent(part) >= 0 && guesses.worlds() > 1) {
      worldsByChildren[skeleton.parent(part) + 1] &=
          guesses.worldsAbove(outcomes, part, worldsOf(part));
    }
  }

  /** Writes the piece's summary, and keeps its tiles'. Those that it can do without are blank. */
  private void write(int id, Object[] summaries, DataOutput out) throws IOException {
    Homomorphism<Object, ?> scan = graph.scan(id);
    for (int part = 0; part < summaries.length; part++) {
      if (!work.of(id).get(part)) {
        summaries[part] = Solver.blank(skeleton, scan, part);
      }
    }
    scan.write(Solver.compose(skeleton, scan, summaries), out);
    kept.put(id, new Summaries(summaries, work.of(id)));
  }

  /** Whether the tiles had best be visited from the piece's bottom, and can be in any order. */
  private boolean seeksBest() {
    return pass.guesses().isEmpty()
        && Arrays.stream(pass.collected()).anyMatch(id -> graph.sink(id).keepsBest());
  }

  /**
   * Down a long path a key often only rises, and the nodes that follow a nested child only get
   * earlier, so each tile would beat all before it. The deepest part may be the hole, or small.
   */
  private int aboveDeepest() {
    int deepest = 0;
    for (int part = 0; part < origins.length; part++) {
      deepest = origins[part].depth() >= origins[deepest].depth() ? part : deepest;
    }
    return skeleton.parent(deepest) >= 0 ? skeleton.parent(deepest) : Math.max(0, deepest - 1);
  }

  private int worldsOf(int part) {
    return worlds[skeleton.parent(part) + 1] & worldsByChildren[part + 1];
  }

  /** Visits the tiles on which some of the targets have work, and settles the relays. */
  private void forEachTile(int[] targets, IntConsumer visit) {
    boolean rising = relays.isEmpty() ? pass.guesses().rises() : relays.getFirst().rises();
    int[] relayed = relays.isEmpty() ? NO_TARGETS : relays.stream().mapToInt(Relay::id).toArray();
    int[] both = Arrays.copyOf(relayed, relayed.length + targets.length);
    System.arraycopy(targets, 0, both, relayed.length, targets.length);
    int size = skeleton.size();
    int first = relays.isEmpty() && seeksBest() ? aboveDeepest() : 0;
    for (int done = 0; done < size; done++) {
      int part = rising ? size - 1 - done : (first + done) % size;
      int[] busy = work.on(part, both);
      Tile tile = busy.length > 0 ? open(part, busy) : null;
      if (tile != null && (relays.isEmpty() || work.hasAny(part, targets))) {
        visit.accept(part);
      }
      for (Relay relay : relays) {
        boolean matters = work.of(relay.id()).get(part) && !relay.isSaturated(part);
        relay.add(part, matters ? frame.summarize(relay.id()) : relay.had(part));
      }
      if (tile != null) {
        close(tile);
      }
    }
    relays.forEach(relay -> kept.put(relay.id(), relay.summaries(work.of(relay.id()))));
    relays.clear();
  }

  private Tile open(int part, int[] targets) {
    Tile tile = show(part);
    frame.restrict(worldsOf(part));
    learning = DiskUse.ifCold() instanceof DiskUse disk && !frame.isIdle(targets) ? disk : null;
    frame.chooseView(targets);
    return tile;
  }

  private void close(Tile tile) {
    reading = reading.plus(Reading.ofTile(tile.bytesRead()));
    if (learning != null) {
      footprint.learn(tile);
      if (footprint.isKnown()) {
        learning.learned();
      }
    }
  }

  private Tile show(int part) {
    Cancellation.poll();
    Tile tile = piece.tile(part);
    frame.open(
        part, plan.isExpanded() ? tile.expanded() : tile, origins[part], skeleton.extent(part));
    return tile;
  }

  Reading reading() {
    return reading;
  }
}
