package io.spinecut.query.engine;

import io.spinecut.query.exchange.Outboxes;
import io.spinecut.query.kernel.Lazy;
import io.spinecut.query.model.Reading;
import io.spinecut.query.physical.Boundary;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.Origin;
import io.spinecut.tree.Piece;
import io.spinecut.tree.Skeleton;
import io.spinecut.tree.Tile;
import io.spinecut.tree.error.SpinecutException;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * One pass over the tiles of one piece. A scan needs summaries of the tiles only if it crosses
 * their rim, and one that looks one way gets them on the way: see {@link Relay}.
 */
final class PieceSweep {
  private static final int[] NO_TARGETS = {};

  /** The last tile of a piece is one of so many, since the piece's hole may follow it. */
  private static final int LAST_PARTS = 2;

  private final Plan plan;
  private final Pass pass;
  private final Graph graph;
  private final Piece piece;
  private final Skeleton skeleton;
  private final Origin[] origins;
  private final Relevance.RimClasses rim;
  private final TileFrame frame;
  private final Map<Integer, Object[]> kept;
  private final BooleanSupplier cancelled;

  /** The guessed worlds that a part's children may be in: by part plus one, with the top at 0. */
  private final int[] worlds;

  /** Those that a part may be in, going by its children: by part plus one too. */
  private final int[] worldsByChildren;

  private Reading reading = Reading.NONE;

  /** The scans that the next visit of the tiles settles. They all go the same way. */
  private final List<Relay> relays = new ArrayList<>();

  /** {@code kept} has, by scan, the summaries of the tiles from earlier passes, and gets more. */
  PieceSweep(
      Plan plan,
      Pass pass,
      Piece piece,
      Origin origin,
      TileFrame frame,
      Map<Integer, Object[]> kept,
      BooleanSupplier cancelled) {
    this.plan = plan;
    this.pass = pass;
    this.graph = plan.graph();
    this.piece = piece;
    this.skeleton = piece.skeleton();
    this.origins = Solver.origins(skeleton, origin);
    this.rim = graph.relevance().classesOf(piece.rim());
    this.frame = frame;
    this.kept = kept;
    this.cancelled = cancelled;
    this.worlds = new int[skeleton.size() + 1];
    Arrays.fill(worlds, Guesses.ANY_WORLD);
    this.worldsByChildren = worlds.clone();
    Origin hole = skeleton.hole() < 0 ? origin : origins[skeleton.hole()];
    frame.begin(
        piece.rim(), origin.start(), hole.start() + (skeleton.hole() < 0 ? 0 : origin.skipped()));
  }

  /** Turns the piece's boundary for a scan into one for each tile. Inputs must come first. */
  void learn(int id, Boundary<Object> boundary) {
    Homomorphism<Object, ?> scan = graph.scan(id);
    boolean oneWay = scan.looksInside() != scan.looksOutside();
    boolean crosses = graph.relevance().crosses(id, rim);
    if (oneWay && skeleton.hole() < 0 && isFlat() || !crosses && boundary == graph.alone(id)) {
      frame.learnForAll(id, boundary);
      if (!oneWay) {
        frame.learnSummaries(id, blanks(scan));
      }
      return;
    }
    Object[] known = crosses ? kept.get(id) : blanks(scan);
    if (known == null && oneWay) {
      Relay relay = Relay.of(id, scan, skeleton, boundary);
      if (!relays.isEmpty() && relays.getFirst().rises() != relay.rises()) {
        forEachTile(NO_TARGETS, _ -> false, _ -> {});
      }
      relays.add(relay);
      frame.learn(id, relay::boundary);
      return;
    }
    Object[] summaries = known != null ? known : new Object[skeleton.size()];
    if (known == null) {
      forEachTile(new int[] {id}, _ -> true, part -> summaries[part] = scan.summarize(frame));
      kept.put(id, summaries);
    }
    frame.learnSummaries(id, summaries);
    var solved = new Lazy<>(() -> Solver.solve(skeleton, scan, summaries, boundary));
    frame.learn(id, part -> solved.get().get(part));
  }

  private boolean isFlat() {
    for (int part = 0; part < skeleton.size(); part++) {
      if (skeleton.parent(part) >= 0) {
        return false;
      }
    }
    return true;
  }

  private Object[] blanks(Homomorphism<Object, ?> scan) {
    Object[] blanks = new Object[skeleton.size()];
    Arrays.setAll(blanks, part -> Solver.blank(skeleton, scan, part));
    return blanks;
  }

  void run(Object[] partials, Outboxes.Outbox outbox, DataOutput out) throws IOException {
    int[] summarized = pass.summarized();
    Guesses guesses = pass.guesses();
    Object[][] summaries = new Object[summarized.length][];
    Arrays.setAll(summaries, at -> blanks(graph.scan(summarized[at])));
    Object[][][] outcomes = guesses.newOutcomes(skeleton);
    IntPredicate wanted = pass.looksOnlyAtRoots(graph) ? this::isTopmost : _ -> true;
    forEachTile(
        pass.targets(),
        wanted,
        part -> {
          for (int at = 0; at < partials.length; at++) {
            int id = pass.collected()[at];
            partials[at] = outbox.trim(id, graph.sink(id), frame.collect(id, partials[at]));
          }
          for (int at = 0; at < summarized.length; at++) {
            summaries[at][part] = graph.scan(summarized[at]).summarize(frame);
          }
          guesses.add(frame, outcomes, part, /* mayPutOff= */ skeleton.size() > 1);
          if (skeleton.hasChildren(part) && guesses.worlds() > 1) {
            worlds[part + 1] = guesses.worldsBelow(outcomes, part, worldsOf(part));
          }
          if (skeleton.parent(part) >= 0 && guesses.worlds() > 1) {
            worldsByChildren[skeleton.parent(part) + 1] &=
                guesses.worldsAbove(outcomes, part, worldsOf(part));
          }
        });
    for (int at = 0; at < summarized.length; at++) {
      Homomorphism<Object, ?> scan = graph.scan(summarized[at]);
      scan.write(Solver.compose(skeleton, scan, summaries[at]), out);
      if (!pass.looksOnlyAtRoots(graph)) {
        kept.put(summarized[at], summaries[at]);
      }
    }
    guesses.write(
        skeleton,
        outcomes,
        part -> {
          Tile tile = open(part, pass.targets());
          guesses.add(frame, outcomes, part, /* mayPutOff= */ false);
          reading = reading.plus(Reading.ofTile(tile.bytesRead()));
        },
        out);
  }

  /** Whether the tiles had best be visited from the piece's end, and can be in any order. */
  private boolean seeksBest() {
    return pass.guesses().isEmpty()
        && Arrays.stream(pass.collected()).anyMatch(id -> graph.sink(id).keepsBest());
  }

  private int worldsOf(int part) {
    return worlds[skeleton.parent(part) + 1] & worldsByChildren[part + 1];
  }

  /** Whether a tile's roots are the piece's. */
  private boolean isTopmost(int part) {
    return origins[part].depth() == origins[0].depth();
  }

  /** Does some work, for those targets, on the tiles that want it, and settles the relays. */
  private void forEachTile(int[] targets, IntPredicate wanted, IntConsumer work) {
    boolean rising = relays.isEmpty() ? pass.guesses().rises() : relays.getFirst().rises();
    int[] relayed = relays.isEmpty() ? NO_TARGETS : relays.stream().mapToInt(Relay::id).toArray();
    int[] both = Arrays.copyOf(relayed, relayed.length + targets.length);
    System.arraycopy(targets, 0, both, relayed.length, targets.length);
    // Down a long path a key often only rises, so that each tile would beat all before it.
    int size = skeleton.size();
    int first = relays.isEmpty() && seeksBest() ? Math.max(0, size - LAST_PARTS) : 0;
    for (int done = 0; done < size; done++) {
      int part = rising ? size - 1 - done : (first + done) % size;
      boolean isTile = part != skeleton.hole();
      boolean works = isTile && wanted.test(part);
      boolean passesOn = isTile && !relays.isEmpty() && relays.getFirst().needsSummary(part);
      Tile tile =
          works || passesOn ? open(part, !passesOn ? targets : works ? both : relayed) : null;
      if (works) {
        work.accept(part);
      }
      for (Relay relay : relays) {
        Homomorphism<Object, ?> scan = graph.scan(relay.id());
        boolean matters = passesOn && !relay.isSaturated(part);
        relay.add(part, matters ? scan.summarize(frame) : Solver.blank(skeleton, scan, part));
      }
      reading = tile == null ? reading : reading.plus(Reading.ofTile(tile.bytesRead()));
    }
    relays.forEach(relay -> kept.put(relay.id(), relay.summaries()));
    relays.clear();
  }

  private Tile open(int part, int[] targets) {
    if (cancelled.getAsBoolean()) {
      throw new SpinecutException(
          SpinecutException.Kind.CANCELLED, "CANCELLED", "the task was cancelled");
    }
    Tile tile = piece.tile(part);
    frame.open(
        part, plan.isExpanded() ? tile.expanded() : tile, origins[part], skeleton.extent(part));
    frame.restrict(worldsOf(part));
    frame.chooseView(targets);
    return tile;
  }

  Reading reading() {
    return reading;
  }
}
