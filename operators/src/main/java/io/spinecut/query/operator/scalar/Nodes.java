package io.spinecut.query.operator.scalar;

import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.StoredTexts;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Searches;
import io.spinecut.query.physical.FarSighted;
import io.spinecut.query.physical.FollowsPaths;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Located;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Origin;
import io.spinecut.query.physical.PathFrame;
import io.spinecut.query.physical.Support;
import io.spinecut.tree.Label;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Tile;
import io.spinecut.tree.bits.Bits;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What is stored about each row. None of these needs a pass of its own. */
public final class Nodes {
  /**
   * Each node's place in document order, the same in both views and however the document is cut.
   */
  public static final Operator<Numbers> POSITION = stored("position", List.of(), Nodes::positions);

  public static final Operator<long[]> DOCUMENT = new Labelled(LabelTest.of(NodeKind.DOCUMENT));

  /** The document node's children, which a tile knows by its depth. */
  public static final Operator<long[]> TOP_LEVEL = new TopLevel();

  private static final Set<NodeKind> NAMED_KINDS = Set.of(NodeKind.ELEMENT, NodeKind.ATTRIBUTE);

  private Nodes() {}

  public static Operator<long[]> labelled(LabelTest test) {
    return test.equals(LabelTest.of(NodeKind.DOCUMENT)) ? DOCUMENT : new Labelled(test);
  }

  /** The rows that pass and have children, if only the hole or folded ones. */
  public static Operator<long[]> parents(LabelTest test) {
    return Logic.and(labelled(test), new Parents(test));
  }

  private static final class Labelled extends Operator<long[]> implements Located {
    private final LabelTest test;

    Labelled(LabelTest test) {
      super(Scope.DOCUMENT, "label", List.of(test), List.of());
      this.test = test;
    }

    @Override
    public long[] evaluate(Frame frame) {
      if (frame.isRuledOut(this)) {
        return frame.scratch().none();
      }
      long[] mask = frame.scratch().mask();
      frame.tile().select(test, mask);
      return mask;
    }

    @Override
    public Support support() {
      return new Support.Labelled(test);
    }

    @Override
    public boolean isRuledOut(Frame frame) {
      return !frame.tile().mayHave(test);
    }

    @Override
    public int deepest(int ofFirstInput) {
      return equals(DOCUMENT) ? 0 : ANY_DEPTH;
    }

    @Override
    public @Nullable LabelTest needsNode() {
      return NAMED_KINDS.containsAll(test.kinds()) ? test : null;
    }

    @Override
    public boolean goesByLineage() {
      return true;
    }
  }

  /** A mask that no folded node is in. */
  private abstract static class OfStoredRows extends Operator<long[]> implements Located {
    OfStoredRows(String name, List<?> parameters, List<Operator<?>> inputs) {
      super(Scope.DOCUMENT, name, parameters, inputs);
    }

    abstract long[] find(Frame frame);

    @Override
    public final long[] evaluate(Frame frame) {
      return frame.isRuledOut(this) ? frame.scratch().none() : find(frame);
    }

    @Override
    public final Support support() {
      return Support.STORED_ROWS;
    }
  }

  private static final class TopLevel extends OfStoredRows implements FarSighted, FollowsPaths {
    TopLevel() {
      super("child of the document", List.of(), List.of(DOCUMENT));
    }

    @Override
    long[] find(Frame frame) {
      return frame.origin().depth() == 0
          ? frame.shape().seeing(Axis.PARENT, frame.get(DOCUMENT))
          : frame.shape().seeingBeyond(Axis.PARENT, true, false);
    }

    @Override
    public boolean isRuledOut(Frame frame) {
      return frame.origin().depth() > 1;
    }

    @Override
    public List<PathFrame> sources(PathFrame path) {
      return List.of();
    }

    @Override
    public boolean keepsToRoots(Frame frame) {
      return frame.origin().depth() == 1;
    }

    @Override
    public int deepest(int ofFirstInput) {
      return 1;
    }

    @Override
    public Sight sight() {
      return Sight.ROWS_ABOVE;
    }

    @Override
    public boolean evaluatesFolded(Frame frame) {
      return true;
    }

    @Override
    public boolean goesByLineage() {
      return true;
    }
  }

  /** It is right on the rows that pass the test, which lets the synopsis rule it out. */
  private static final class Parents extends OfStoredRows {
    private final LabelTest test;

    Parents(LabelTest test) {
      super("has children", List.of(test), List.of());
      this.test = test;
    }

    @Override
    long[] find(Frame frame) {
      long[] holders = frame.scratch().mask();
      frame.tile().holders(holders);
      return Bits.or(holders, frame.shape().parents(), holders, frame.scratch().rows());
    }

    @Override
    public boolean isRuledOut(Frame frame) {
      return !frame.tile().mayHaveParents(test);
    }
  }

  /** Each row's name, as it is written. */
  public static Operator<Texts> name() {
    return stored(
        "name",
        List.of("label"),
        frame -> {
          int[] codes = frame.scratch().ints();
          Tile.Labels labels = frame.tile().labels(codes);
          return Texts.byCode(frame.scratch(), codes, labels.size(), labels::readName);
        });
  }

  /** A string made from each row's label, such as its type. The name tells functions apart. */
  public static Operator<Texts> labelText(String name, Function<Label, String> body) {
    return stored(
        name,
        List.of("label"),
        frame -> {
          int[] codes = frame.scratch().ints();
          List<Label> labels = frame.tile().labels(codes);
          return Texts.coded(
              frame.scratch(),
              codes,
              labels.size(),
              code -> body.apply(labels.get(code)).getBytes(StandardCharsets.UTF_8));
        });
  }

  /** The value of an attribute on its element's row, and "" on other rows. */
  public static Operator<Texts> attribute(String name) {
    LabelTest named = LabelTest.named(NodeKind.ATTRIBUTE, name);
    return SummarizedTexts.stored("attribute", List.of(name), tile -> tile.attribute(named));
  }

  public static Operator<long[]> hasAttribute(String name) {
    Operator<Texts> values = attribute(name);
    return new OfStoredRows("present", List.of(), List.of(values)) {
      @Override
      long[] find(Frame frame) {
        return ((StoredTexts) frame.get(values)).present();
      }

      @Override
      public boolean isRuledOut(Frame frame) {
        return ((StoredTexts) frame.get(values)).column() == null;
      }

      @Override
      public LabelTest needsNode() {
        return LabelTest.named(NodeKind.ATTRIBUTE, name);
      }
    };
  }

  /** The rows on which a stored column has a value. */
  public static Operator<long[]> present(Operator<Texts> values) {
    return Operator.local(
        "present",
        List.of(),
        List.of(values),
        frame -> ((StoredTexts) frame.get(values)).present());
  }

  /**
   * The own value of the rows that pass; other rows hold anything. It is the string value only of a
   * row without child rows: see {@link StringValues}.
   */
  public static Operator<Texts> ownValue(LabelTest test) {
    return SummarizedTexts.stored("value", List.of(test), tile -> tile.value(test));
  }

  private static Numbers positions(Frame frame) {
    Scratch scratch = frame.scratch();
    Origin origin = frame.origin();
    long end = origin.start() + origin.skipped() + frame.extent().before() + frame.extent().after();
    if (frame.owner() != null) {
      return Narrow.deferred(scratch, frame.real(), end, () -> positionsOfFields(frame));
    }
    Tile tile = frame.tile();
    return Narrow.ascending(
        scratch,
        scratch.all(),
        end,
        () -> positionsOfRows(frame),
        row -> origin.start() + tile.rank(row) + (row > tile.hole() ? origin.skipped() : 0));
  }

  private static long[] positionsOfFields(Frame frame) {
    Origin origin = frame.origin();
    long[] positions = frame.scratch().longs();
    frame.tile().ranks(positions);
    long before = frame.extent().before();
    for (int row = 0, rows = frame.scratch().rows(); row < rows; row++) {
      positions[row] += origin.start() + (before - 1 - positions[row] >> 63 & origin.skipped());
    }
    return positions;
  }

  private static long[] positionsOfRows(Frame frame) {
    Origin origin = frame.origin();
    long[] positions = frame.scratch().longs();
    frame.tile().ranks(positions);
    int afterHole = frame.tile().hole() + 1;
    for (int row = 0; row < afterHole; row++) {
      positions[row] += origin.start();
    }
    for (int row = afterHole, rows = frame.scratch().rows(); row < rows; row++) {
      positions[row] += origin.start() + origin.skipped();
    }
    return positions;
  }

  /** The position of a row's node, for an operator that has {@link #POSITION} as an input. */
  public static long positionOf(Frame frame, int row) {
    return positionsOf(frame)[row];
  }

  /** The same for every row. */
  public static long[] positionsOf(Frame frame) {
    return ((Narrow) frame.get(POSITION)).values();
  }

  /** The same for one of a tile's few rows of interest, without working out all the others. */
  public static long lonePosition(Frame frame, int row) {
    Origin origin = frame.origin();
    long rank = frame.tile().rank(row);
    return origin.start() + rank + (rank < frame.extent().before() ? 0 : origin.skipped());
  }

  /** The row of the node at a position within the tile, or -1 if this frame has none for it. */
  public static int rowAt(Frame frame, long position) {
    return rowAt(frame, position, 0);
  }

  /** The same, which is quicker the nearer the row is to one given. */
  public static int rowAt(Frame frame, long position, int near) {
    if (frame.owner() != null) {
      return frame.fieldAt(position);
    }
    long[] positions = ((Narrow) frame.get(POSITION)).values();
    int row =
        position < positions[0]
            ? 0
            : Searches.lastAtMost(positions, frame.scratch().rows(), position, near);
    return positions[row] == position && Bits.get(frame.real(), row) ? row : -1;
  }

  static <C> Operator<C> stored(String name, List<?> parameters, Function<Frame, C> body) {
    return Operator.of(Operator.Scope.DOCUMENT, name, parameters, List.of(), body);
  }
}
