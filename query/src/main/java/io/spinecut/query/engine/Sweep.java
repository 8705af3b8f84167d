package io.spinecut.query.engine;

import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.plan.Boundary;
import io.spinecut.query.plan.Homomorphism;
import io.spinecut.query.plan.Wire;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.Piece;
import io.spinecut.tree.Skeleton;
import io.spinecut.tree.SpinecutException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One pass of a plan as a worker runs it, chunk by chunk. It is safe to share between threads. */
public final class Sweep {
  /**
   * The summaries of one chunk's tiles, kept from the pass that made them for the passes that apply
   * them. A task that doesn't find them makes them again.
   */
  public static final class TileSummaries {
    private record Key(int slot, int scan) {}

    private final Map<Key, Object[]> byScan = new ConcurrentHashMap<>();
  }

  private final Plan plan;
  private final Graph graph;
  private final Pass pass;
  private final @Nullable Object[] results;

  /** Reads what follows the recipe in a superstep's shared bytes. */
  public Sweep(Plan plan, DataInput shared) throws IOException {
    this.plan = plan;
    this.graph = plan.graph();
    this.pass = plan.passes().get(Wire.readInt(shared));
    this.results = new Object[graph.size()];
    for (int id : pass.results()) {
      results[id] = graph.sink(id).read(shared);
    }
  }

  /** Whether no later pass will want this one's tile summaries. */
  public boolean isLast() {
    return pass.equals(plan.passes().getLast());
  }

  /** Runs one task. */
  public void run(
      Chunk chunk,
      TileSummaries kept,
      Scratch scratch,
      BooleanSupplier cancelled,
      DataInput in,
      DataOutput out)
      throws IOException {
    Object[] partials = new Object[pass.collected().length];
    for (int at = 0; at < partials.length; at++) {
      partials[at] = graph.sink(pass.collected()[at]).start();
    }
    for (int left = Wire.readInt(in); left > 0; left--) {
      int slot = Wire.readInt(in);
      Piece piece = chunk.piece(slot);
      TileFrame frame = new TileFrame(plan, pass, results, scratch, piece, Messages.readOrigin(in));
      PieceSweep sweep = new PieceSweep(slot, piece.skeleton(), frame, kept, cancelled);
      for (int id : pass.known()) {
        sweep.learn(id, Messages.readBoundary(graph.scan(id), in));
      }
      sweep.run(partials, out);
    }
    for (int at = 0; at < partials.length; at++) {
      graph.sink(pass.collected()[at]).write(partials[at], out);
    }
  }

  private final class PieceSweep {
    private final int slot;
    private final Skeleton skeleton;
    private final TileFrame frame;
    private final TileSummaries kept;
    private final BooleanSupplier cancelled;

    PieceSweep(
        int slot,
        Skeleton skeleton,
        TileFrame frame,
        TileSummaries kept,
        BooleanSupplier cancelled) {
      this.slot = slot;
      this.skeleton = skeleton;
      this.frame = frame;
      this.kept = kept;
      this.cancelled = cancelled;
    }

    /** Turns the piece's boundary for a scan into one for each tile. */
    void learn(int id, Boundary<Object> boundary) {
      Homomorphism<Object, ?> scan = graph.scan(id);
      TileSummaries.Key key = new TileSummaries.Key(slot, id);
      Object[] summaries = kept.byScan.get(key);
      if (summaries == null) {
        Object[] made = new Object[skeleton.size()];
        forEachTile(part -> made[part] = scan.summarize(frame));
        kept.byScan.put(key, made);
        summaries = made;
      }
      Object[] all = summaries;
      frame.learn(id, () -> Solver.solve(skeleton, scan, all, boundary));
    }

    void run(Object[] partials, DataOutput out) throws IOException {
      int[] summarized = pass.summarized();
      Guesses guesses = pass.guesses();
      Object[][] summaries = new Object[summarized.length][skeleton.size()];
      Object[][][] outcomes = guesses.newOutcomes(skeleton);
      forEachTile(part -> {
        for (int at = 0; at < summarized.length; at++) {
          summaries[at][part] = graph.scan(summarized[at]).summarize(frame);
        }
        for (int at = 0; at < partials.length; at++) {
          partials[at] = graph.collect(pass.collected()[at], partials[at], frame);
        }
        guesses.add(frame, outcomes, part);
      });
      for (int at = 0; at < summarized.length; at++) {
        Homomorphism<Object, ?> scan = graph.scan(summarized[at]);
        scan.write(Solver.compose(skeleton, scan, summaries[at]), out);
        kept.byScan.put(new TileSummaries.Key(slot, summarized[at]), summaries[at]);
      }
      guesses.write(skeleton, outcomes, out);
    }

    private void forEachTile(IntConsumer work) {
      for (int part = 0; part < skeleton.size(); part++) {
        if (cancelled.getAsBoolean()) {
          throw new SpinecutException(
              SpinecutException.Kind.CANCELLED, "CANCELLED", "the task was cancelled");
        }
        if (part != skeleton.hole()) {
          frame.open(part);
          work.accept(part);
        }
      }
    }
  }
}
