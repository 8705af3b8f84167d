package io.spinecut.query.operator.scalar;

import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.StoredTexts;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Searches;
import io.spinecut.query.plan.Frame;
import io.spinecut.query.plan.Operator;
import io.spinecut.query.plan.Origin;
import io.spinecut.tree.Label;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Function;

/** What is stored about each row. None of these needs a pass of its own. */
public final class Nodes {
  /**
   * Each node's place in document order, the same in both views and however the document is cut.
   */
  public static final Operator<Numbers> POSITION = stored("position", List.of(), Nodes::positions);

  /** The rows that have child rows, if only the hole. */
  public static final Operator<long[]> PARENTS =
      stored("has child rows", List.of(), frame -> frame.shape().parents());

  public static final Operator<long[]> DOCUMENT = selecting(LabelTest.of(NodeKind.DOCUMENT));

  /** The document node's children, which a tile knows by its depth. */
  public static final Operator<long[]> TOP_LEVEL =
      Operator.cheap(
          Operator.Scope.DOCUMENT,
          "child of the document",
          List.of(),
          List.of(DOCUMENT),
          frame -> {
            long depth = frame.origin().depth();
            return depth == 0
                ? frame.shape().seeing(Axis.PARENT, frame.get(DOCUMENT))
                : frame.shape().seeingBeyond(Axis.PARENT, depth == 1, false);
          });

  private Nodes() {}

  public static Operator<long[]> labelled(LabelTest test) {
    return test.equals(LabelTest.of(NodeKind.DOCUMENT)) ? DOCUMENT : selecting(test);
  }

  private static Operator<long[]> selecting(LabelTest test) {
    return Operator.cheap(
        Operator.Scope.DOCUMENT,
        "label",
        List.of(test),
        List.of(),
        frame -> {
          long[] mask = frame.scratch().mask();
          frame.tile().select(test, mask);
          return mask;
        });
  }

  /** A string made from each row's label, such as its name. The name tells functions apart. */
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
    return stored(
        "attribute",
        List.of(name),
        frame -> new StoredTexts(frame.scratch(), frame.tile().attribute(name)));
  }

  public static Operator<long[]> hasAttribute(String name) {
    return present(attribute(name));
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
    return stored(
        "value",
        List.of(test),
        frame -> new StoredTexts(frame.scratch(), frame.tile().value(test)));
  }

  private static Numbers positions(Frame frame) {
    Scratch scratch = frame.scratch();
    Origin origin = frame.origin();
    int rows = scratch.rows();
    long[] positions = scratch.longs();
    frame.tile().ranks(positions);
    int afterHole = frame.tile().hole() + 1;
    for (int row = 0; row < afterHole; row++) {
      positions[row] += origin.start();
    }
    for (int row = afterHole; row < rows; row++) {
      positions[row] += origin.start() + origin.skipped();
    }
    return Narrow.of(scratch, scratch.all(), positions, 0, positions[rows - 1]);
  }

  /** The position of a row's node, for an operator that has {@link #POSITION} as an input. */
  public static long positionOf(Frame frame, int row) {
    return ((Narrow) frame.get(POSITION)).values()[row];
  }

  /** The same for one of a tile's few rows of interest, without working out all the others. */
  public static long lonePosition(Frame frame, int row) {
    Origin origin = frame.origin();
    return origin.start()
        + frame.tile().rank(row)
        + (row > frame.tile().hole() ? origin.skipped() : 0);
  }

  /** The row of the node at a position within the tile. */
  public static int rowAt(Frame frame, long position) {
    return Searches.lastAtMost(
        ((Narrow) frame.get(POSITION)).values(), frame.scratch().rows(), position);
  }

  static <C> Operator<C> stored(String name, List<?> parameters, Function<Frame, C> body) {
    return Operator.of(Operator.Scope.DOCUMENT, name, parameters, List.of(), body);
  }
}
