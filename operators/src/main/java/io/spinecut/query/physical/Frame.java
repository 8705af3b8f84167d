package io.spinecut.query.physical;

import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.tree.DocumentList;
import io.spinecut.tree.Extent;
import io.spinecut.tree.Tile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows in hand: a tile or its rows' parts on a worker, or in the driver the groups or the
 * single row of the final expression. Only operators of the document's scope may ask for the tile,
 * shape, origin or a boundary.
 */
public interface Frame {
  Scratch scratch();

  Arguments arguments();

  /** An operator's column, evaluated at most once. The caller must not change it. */
  <C> C get(Operator<C> operator);

  /** Clears from {@code rows} those that aren't in the mask, evaluating as little as it can. */
  void retain(Operator<long[]> mask, long[] rows);

  /** Whether a column is known at little cost to be empty on these rows. */
  boolean isRuledOut(Operator<?> operator);

  /** The same, on the folded nodes of these rows too. */
  default boolean isAbsent(Operator<?> operator) {
    return isRuledOut(operator);
  }

  /**
   * If row r here stands for a field of row r of another frame, that frame. A field has no {@link
   * #shape}, and its rows need not be {@linkplain Tile#isInDocumentOrder in document order}.
   */
  default @Nullable Frame owner() {
    return null;
  }

  /** In the frame of a field: the row whose field is at a position in the document, or -1. */
  default int fieldAt(long position) {
    return -1;
  }

  /** The frames of those fields of these rows on which a column isn't ruled out. */
  default List<Frame> fieldsWith(Operator<?> operator) {
    return List.of();
  }

  /** The most children in this tile that a row has with a column, or -1 if that takes reading. */
  default int mostChildrenWith(Operator<?> operator) {
    return isRuledOut(operator) && !mayBeOnFoldedText(operator) ? fieldsWith(operator).size() : -1;
  }

  /** Whether the plan may use an operator's value on a field of these rows. */
  default boolean isWantedOnFields(Operator<?> operator) {
    return false;
  }

  /** The real rows on which the plan may use an operator's value, as far as their names tell. */
  default long[] wanting(Operator<?> operator) {
    return real();
  }

  /** Whether a column may be present on white space that is folded into these rows. */
  default boolean mayBeOnFoldedText(Operator<?> operator) {
    return false;
  }

  /** Whether a column is known to be empty on all folded nodes of these rows. */
  default boolean isOnlyOnRows(Operator<?> operator) {
    return !mayBeOnFoldedText(operator) && fieldsWith(operator).isEmpty();
  }

  /**
   * Whether a scan's input and its result concern only one name, and all that have it here are
   * fields. Then none of them has a sibling that matters.
   */
  default boolean keepsToOneField(Operator<?> scan, Operator<?> input) {
    return false;
  }

  /**
   * Whether they concern only one name, and no field of that name has a row of that name as a
   * sibling, nor the hole if that counts. So it is with arrays of one item among longer ones. It
   * reads the labels.
   */
  default boolean fieldsLackSiblings(Operator<?> scan, Operator<?> input, boolean holeCounts) {
    return false;
  }

  /** Whether no folded node gives a scan its input, or wants its result. */
  default boolean keepsToRows(Operator<?> scan, Operator<?> input) {
    return !isWantedOnFields(scan) && isOnlyOnRows(input);
  }

  /** Whether a column is known to be empty on all nodes but a tile's roots and their fields. */
  default boolean isOnlyOnRoots(Operator<?> operator) {
    return false;
  }

  /** Whether it is known to be empty everywhere. */
  boolean isNever(Operator<?> operator);

  /** Those of {@code rows} that are in the mask, as a new array. */
  default long[] among(long[] rows, Operator<long[]> mask) {
    long[] kept = scratch().copy(rows);
    retain(mask, kept);
    return kept;
  }

  /** The frame of an operator's rows: this one, unless they are the {@link Parts} of its rows. */
  Frame rowsOf(Operator<?> operator);

  /** The rows that stand for something: all but the hole, or those that have the field. */
  long[] real();

  /**
   * In a frame of groups, what a row adds to be a number that no other group has. It is 0 unless
   * the rows are only one partition of the groups, and then numbers don't follow the keys' order.
   */
  default long firstGroup() {
    return 0;
  }

  /** For a sink that the driver makes of constants: how many workers would be sent its result. */
  default int workers() {
    return 1;
  }

  /**
   * In a sink of constants: keeps another's table from being sent to the workers if it takes over
   * so many bytes. Returns whether it is kept from them, for this reason or another.
   */
  default boolean withholdIfOver(Sink<?> table, long bytes) {
    return false;
  }

  /**
   * Each row's group, or null if the rows are all of a table's groups in the order of their keys.
   */
  default int @Nullable [] chosenGroups() {
    return null;
  }

  /** A frame that has just these rows, in this order, or null if it can't give the same columns. */
  default @Nullable Frame only(int[] rows) {
    return null;
  }

  Tile tile();

  Shape shape();

  Origin origin();

  /** Which of the query's documents the rows are in. */
  default int document() {
    return DocumentList.documentAt(origin().start());
  }

  /** For a tile: the positions at which its piece starts, and goes on after its hole. */
  default long[] runStarts() {
    return new long[0];
  }

  /** How many nodes the tile has on each side of its hole. */
  Extent extent();

  <S> Boundary<S> boundary(Homomorphism<S, ?> homomorphism);

  /** The tile's own summary, for a homomorphism that looks both ways and isn't guessed. */
  default <S> S summary(Homomorphism<S, ?> homomorphism) {
    throw new IllegalStateException("only a tile has a summary");
  }

  /** What a sink made of the whole document in an earlier pass. */
  <R> R result(Sink<R> sink);
}
