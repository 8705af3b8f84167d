package io.spinecut.query.engine;

import io.spinecut.query.kernel.Lazy;
import io.spinecut.query.plan.Boundary;
import io.spinecut.query.plan.Homomorphism;
import io.spinecut.tree.Skeleton;
import io.spinecut.tree.SpinecutException;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;

/** One pass over the tiles of one piece. */
final class PieceSweep {
  /**
   * A scan that looks only inward, and whose tiles have no summaries yet. Visiting them from the
   * bottom up gives each its boundary in time, with no visit of its own.
   */
  private record Rising(int id, Ascent ascent, Object[] summaries) {}

  private final Pass pass;
  private final Graph graph;
  private final Skeleton skeleton;
  private final TileFrame frame;
  private final Map<Integer, Object[]> kept;
  private final BooleanSupplier cancelled;
  private final List<Rising> rising = new ArrayList<>();

  /** {@code kept} has, by scan, the summaries of the tiles from earlier passes, and gets more. */
  PieceSweep(
      Pass pass,
      Skeleton skeleton,
      TileFrame frame,
      Map<Integer, Object[]> kept,
      BooleanSupplier cancelled) {
    this.pass = pass;
    this.graph = frame.graph;
    this.skeleton = skeleton;
    this.frame = frame;
    this.kept = kept;
    this.cancelled = cancelled;
  }

  /** Turns the piece's boundary for a scan into one for each tile. Inputs must come first. */
  void learn(int id, Boundary<Object> boundary) {
    Homomorphism<Object, ?> scan = graph.scan(id);
    Object[] known = kept.get(id);
    Object[] summaries = known != null ? known : new Object[skeleton.size()];
    if (known == null && !scan.looksOutside()) {
      Ascent ascent = new Ascent(skeleton, scan, boundary.inside());
      rising.add(new Rising(id, ascent, summaries));
      frame.learn(id, part -> new Boundary<>(scan.hole(), ascent.inside(part)));
      return;
    }
    if (known == null) {
      forEachTile(part -> summaries[part] = scan.summarize(frame));
      kept.put(id, summaries);
    }
    var solved = new Lazy<>(() -> Solver.solve(skeleton, scan, summaries, boundary));
    frame.learn(id, part -> solved.get().get(part));
  }

  void run(Object[] partials, DataOutput out) throws IOException {
    int[] summarized = pass.summarized();
    Guesses guesses = pass.guesses();
    Object[][] summaries = new Object[summarized.length][skeleton.size()];
    Object[][][] outcomes = guesses.newOutcomes(skeleton);
    IntConsumer work =
        part -> {
          for (int at = 0; at < summarized.length; at++) {
            summaries[at][part] = graph.scan(summarized[at]).summarize(frame);
          }
          for (int at = 0; at < partials.length; at++) {
            partials[at] = graph.collect(pass.collected()[at], partials[at], frame);
          }
          guesses.add(frame, outcomes, part);
        };
    BitSet hidden = new BitSet();
    if (rising.isEmpty() && pass.looksOnlyAtRoots(graph)) {
      hidden = forTopmostTiles(work);
    } else {
      forEachTile(work);
    }
    for (int at = 0; at < summarized.length; at++) {
      Homomorphism<Object, ?> scan = graph.scan(summarized[at]);
      for (int part = hidden.nextSetBit(0); part >= 0; part = hidden.nextSetBit(part + 1)) {
        summaries[at][part] = scan.hole();
      }
      scan.write(Solver.compose(skeleton, scan, summaries[at]), out);
      if (hidden.isEmpty()) {
        kept.put(summarized[at], summaries[at]);
      }
    }
    guesses.write(skeleton, outcomes, out);
  }

  /** Visits the tiles whose roots are the piece's, and returns the others. */
  private BitSet forTopmostTiles(IntConsumer work) {
    BitSet hidden = new BitSet();
    for (int part = 0; part < skeleton.size(); part++) {
      int parent = skeleton.parent(part);
      if (part == skeleton.hole()) {
        continue;
      }
      if (parent >= 0 && (hidden.get(parent) || skeleton.extent(parent).levels() > 0)) {
        hidden.set(part);
      } else {
        visit(part, work);
      }
    }
    return hidden;
  }

  private void forEachTile(IntConsumer work) {
    for (int done = 0; done < skeleton.size(); done++) {
      int part = rising.isEmpty() ? done : skeleton.size() - 1 - done;
      if (part != skeleton.hole()) {
        visit(part, work);
      }
      for (Rising scan : rising) {
        if (part != skeleton.hole()) {
          scan.summaries[part] = graph.scan(scan.id).summarize(frame);
        }
        var _ = scan.ascent.add(part, scan.summaries);
      }
    }
    rising.forEach(scan -> kept.put(scan.id, scan.summaries));
    rising.clear();
  }

  private void visit(int part, IntConsumer work) {
    if (cancelled.getAsBoolean()) {
      throw new SpinecutException(
          SpinecutException.Kind.CANCELLED, "CANCELLED", "the task was cancelled");
    }
    frame.open(part);
    work.accept(part);
  }
}
