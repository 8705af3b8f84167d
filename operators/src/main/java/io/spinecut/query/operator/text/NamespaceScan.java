package io.spinecut.query.operator.text;

import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Searches;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.query.physical.FollowsPaths;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.PathFrame;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Recording;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Tile;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * For each element, a {@link Recording} of the namespace declarations that are in scope there. A
 * summary has those above the hole.
 */
final class NamespaceScan extends Homomorphism<NamespaceScan.Summary, Texts>
    implements FollowsPaths {
  record Summary(boolean hasHole, Bindings above) {}

  private final int mostChars;

  /** A scope of over {@code mostChars} is right only in being that long. */
  NamespaceScan(int mostChars) {
    super(
        Looks.OUTSIDE,
        "namespaces in scope",
        List.of(mostChars),
        List.of(Nodes.labelled(LabelTest.of(NodeKind.ELEMENT))));
    this.mostChars = mostChars;
  }

  /** By the rows of an expanded tile, the nearest at or above each. */
  private @Nullable Declarer[] declarers(Tile tile, Map<Integer, Map<String, String>> own) {
    Heap.expect((long) (Character.BYTES + 2 * Long.BYTES) * tile.rows());
    char[] depths = Subtrees.depths(tile, tile.rows() + Subtrees.SPARE_ROWS);
    @Nullable Declarer[] nearest = new Declarer[tile.rows()];
    @Nullable Declarer[] byDepth = new Declarer[tile.rows() + 1];
    for (int row = 0; row < nearest.length; row++) {
      Declarer outer = byDepth[depths[row]];
      nearest[row] =
          own.get(row) instanceof Map<String, String> declared
              ? Declarer.below(outer, Bindings.of(declared), mostChars)
              : outer;
      byDepth[depths[row] + 1] = nearest[row];
    }
    return nearest;
  }

  private Bindings scope(Bindings outside, @Nullable Declarer innermost) {
    return innermost == null ? outside : innermost.scope(outside, mostChars);
  }

  @Override
  public Texts evaluate(Frame frame) {
    if (frame instanceof PathFrame) {
      return Texts.constant(frame.scratch(), new byte[0]);
    }
    Bindings outside = frame.boundary(this).outside().above;
    Tile tile = (frame.owner() instanceof Frame owner ? owner : frame).tile().expanded();
    Map<Integer, Map<String, String>> own = tile.namespacesByRow();
    return own.isEmpty()
        ? Texts.constant(frame.scratch(), outside.recorded(mostChars))
        : Texts.of(frame.scratch(), new Scopes(frame, tile, declarers(tile, own), outside), false);
  }

  /** Neighbours mostly have one scope, so it keeps the last. */
  private final class Scopes implements Texts.Reader {
    private final long[] ranks;
    private final long[] expandedRanks;
    private final @Nullable Declarer[] declarers;
    private final Bindings outside;
    private @Nullable Declarer last;
    private byte[] recorded;

    Scopes(Frame frame, Tile expanded, @Nullable Declarer[] declarers, Bindings outside) {
      this.declarers = declarers;
      this.outside = outside;
      ranks = frame.scratch().longs();
      frame.tile().ranks(ranks);
      expandedRanks = new long[declarers.length + Subtrees.SPARE_ROWS];
      expanded.ranks(expandedRanks);
      recorded = outside.recorded(mostChars);
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Comparing their chains would take as long.
    public void read(int row, Slice into) {
      Declarer nearest =
          declarers[Searches.lastAtMost(expandedRanks, declarers.length, ranks[row])];
      if (nearest != last) {
        last = nearest;
        recorded = scope(outside, nearest).recorded(mostChars);
      }
      into.set(recorded, 0, recorded.length);
    }
  }

  @Override
  public boolean evaluatesFolded(Frame frame) {
    return true;
  }

  @Override
  public @Nullable List<PathFrame> sources(PathFrame path) {
    return null;
  }

  @Override
  public Summary summarize(Frame frame) {
    if (frame.tile().hole() < 0) {
      return empty();
    }
    Tile tile = frame.tile().expanded();
    Map<Integer, Map<String, String>> own = tile.namespacesByRow();
    return own.isEmpty()
        ? hole()
        : new Summary(true, scope(Bindings.NONE, declarers(tile, own)[tile.hole()]));
  }

  @Override
  public Summary empty() {
    return new Summary(false, Bindings.NONE);
  }

  @Override
  public Summary hole() {
    return new Summary(true, Bindings.NONE);
  }

  @Override
  public Summary beside(Summary left, Summary right) {
    return left.hasHole ? left : right;
  }

  @Override
  public Summary nest(Summary outer, Summary inner) {
    if (!outer.hasHole || !inner.hasHole) {
      return empty();
    }
    return inner.above.equals(Bindings.NONE)
        ? outer
        : new Summary(true, Bindings.nested(List.of(outer.above, inner.above), mostChars));
  }

  @Override
  public void write(Summary summary, DataOutput out) throws IOException {
    out.writeBoolean(summary.hasHole);
    summary.above.write(out);
  }

  @Override
  public Summary read(DataInput in) throws IOException {
    return new Summary(in.readBoolean(), Bindings.read(in));
  }
}
