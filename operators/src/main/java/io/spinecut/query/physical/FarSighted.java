package io.spinecut.query.physical;

import io.spinecut.query.kernel.Axis;
import org.jspecify.annotations.Nullable;

/**
 * Implemented by an operator whose value on a row depends on its inputs on other rows. It says
 * which those are, and in which views of a tile it is right.
 */
public interface FarSighted {
  /** Whose inputs a row's value depends on. */
  enum Sight {
    /** That of any other operator. */
    OWN_ROW,
    /** Only rows that have children, and so no folded node. */
    ROWS_ABOVE,
    ANY_ROWS;

    public static Sight of(Operator<?> operator) {
      return operator instanceof FarSighted far ? far.sight() : OWN_ROW;
    }
  }

  Sight sight();

  /** The axis on which all the rows lie that it sees, if there is one. */
  default @Nullable Axis axis() {
    return null;
  }

  /**
   * Whether it is empty on a tile that has nothing around it or in it, if its first input is empty
   * on all nodes there.
   */
  default boolean needsInputInTile() {
    return false;
  }

  /**
   * Whether it is right on this tile with its fields folded. If so it may also be evaluated on a
   * {@linkplain Frame#owner field}, where it can give anything unless it is {@linkplain
   * Frame#isWantedOnFields wanted}. If not, the tile is unfolded.
   */
  default boolean evaluatesFolded(Frame frame) {
    return false;
  }

  /** The input, if any, that it evaluates on each of the {@link Frame#fieldsWith} that input. */
  default @Nullable Operator<?> inputOnFields() {
    return null;
  }

  /**
   * For an operator that {@link #evaluatesFolded} here: whether it is still right on the tile's
   * roots and their fields once all other nodes are left out.
   */
  default boolean evaluatesOnRoots(Frame frame) {
    return sight() != Sight.ANY_ROWS;
  }

  /**
   * Whether, on a tile without a hole, it is empty on all rows but the roots whatever its inputs.
   */
  default boolean keepsToRoots(Frame frame) {
    return false;
  }
}
