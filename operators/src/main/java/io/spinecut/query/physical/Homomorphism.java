package io.spinecut.query.physical;

import java.math.BigDecimal;
import java.util.List;

/**
 * An operator whose value on a row depends on other rows, which may be anywhere in the document. It
 * describes any forest with at most one hole by a summary {@code S} whose size depends on the query
 * alone. Summaries are immutable and compose just as the forests do:
 *
 * <ul>
 *   <li>{@link #beside} is associative with the unit {@link #empty};
 *   <li>{@link #nest} is associative with the unit {@link #hole};
 *   <li>{@code nest(beside(a, c), x) = beside(a, nest(c, x))} if {@code c} has the hole, and
 *       likewise with the sides swapped;
 *   <li>{@code nest(forest, empty) = forest} for a forest without a hole.
 * </ul>
 *
 * <p>{@link #evaluate} gives the column from the tile and its {@link Frame#boundary}.
 */
public abstract class Homomorphism<S, C> extends Operator<C> implements Codec<S>, FarSighted {
  /** The sides of a boundary that matter. */
  public enum Looks {
    OUTSIDE,
    INSIDE,
    BOTH_WAYS
  }

  private final Looks looks;

  protected Homomorphism(
      Looks looks, String name, List<?> parameters, List<? extends Operator<?>> inputs) {
    super(Scope.DOCUMENT, name, parameters, inputs);
    this.looks = looks;
  }

  /** Summarizes the frame's tile, without asking for this operator's own boundary. */
  public abstract S summarize(Frame frame);

  /** Whether {@link #summarize} is right on this tile with its fields folded. */
  public boolean summarizesFolded(Frame frame) {
    return evaluatesFolded(frame);
  }

  /** Whether the tile's summary is known at little cost to be {@link #blank}. */
  public boolean isBlank(Frame frame) {
    return false;
  }

  /** The summary of a forest with a hole so many levels down, if none of its nodes matters. */
  public S blank(long levels) {
    return hole();
  }

  /** Whether a part's boundary can matter. If not, {@link #blank} summaries are good enough. */
  public boolean crosses(Crossing rim) {
    return looksOutside() || rim.wantedOnSpines();
  }

  @Override
  public final Sight sight() {
    return looksInside() ? Sight.ANY_ROWS : Sight.ROWS_ABOVE;
  }

  /** The summary of no nodes. */
  public abstract S empty();

  /** The summary of a hole and nothing else. */
  public abstract S hole();

  /** The summary of one forest followed by another. At most one has a hole. */
  public abstract S beside(S left, S right);

  /** The summary of {@code outer} with {@code inner} in its hole. */
  public abstract S nest(S outer, S inner);

  /** If false, a boundary's outside is always {@link #hole}. */
  public final boolean looksOutside() {
    return looks != Looks.INSIDE;
  }

  /**
   * If false, a forest without a hole matters to no row beyond it: a boundary's inside is always
   * {@link #empty}, and its outside leaves out the forests beside the path to the root.
   */
  public final boolean looksInside() {
    return looks != Looks.OUTSIDE;
  }

  /** Whether a row sees only its parent, only its children or only siblings. */
  public boolean looksOneLevel() {
    return false;
  }

  /** Whether a forest's summary is {@link #blank} if its first input is empty there. */
  public boolean isBlankWithoutInput() {
    return false;
  }

  /** Whether a piece's summary needs only its topmost tiles. */
  public final boolean looksOnlyAtRoots() {
    return looksOneLevel() && !looksOutside();
  }

  /** Implemented by a homomorphism for which each side of a boundary comes down to one bit. */
  public interface TwoValued<S> {
    boolean outsideBit(S outside);

    boolean insideBit(S inside);

    /** Whether it has one bit, and a part for which that is set passes it on whatever its rows. */
    default boolean isSaturating() {
      return false;
    }

    /** A boundary that acts like any other with these bits. */
    Boundary<S> boundary(boolean outside, boolean inside);
  }

  /** Implemented by a homomorphism whose boundary may only add one number to every row. */
  public interface Shifting<S> {
    BigDecimal shift(S outside);

    /** A tile's summary, from the column that it has when nothing is around it. */
    S summarizeUnshifted(Frame frame);
  }
}
