package io.spinecut.tree;

import io.spinecut.tree.bits.Bits;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A part of a piece small enough for a core's cache: a forest with at most one hole, as columns
 * over its rows in preorder. A piece is cut into tiles just as a document is cut into pieces.
 *
 * <p>Rows are the document node, elements, text nodes, comments, processing instructions, fragments
 * and the hole, which is a leaf. Two kinds of node have no row until the tile is {@linkplain
 * #expanded expanded}: attributes, and a text node that is its element's only child, which may be
 * stored as that element's own value.
 *
 * <p>Two more kinds may be <i>folded</i> into the row of their parent, an element, and have no row
 * until the tile is {@linkplain #unfolded unfolded}: whitespace between that element's children,
 * and <i>fields</i>. A field is an element without attributes or child rows. A row has at most one
 * folded field of a name, and any node that could be folded may be a row all the same. The fields
 * of one name make a {@linkplain #field lane}.
 *
 * <p>A <i>mask</i> holds row {@code r} in bit {@code r & 63} of word {@code r >> 6}. A method that
 * fills one overwrites its first {@code (rows() + 63) / 64} words and leaves no bit set past the
 * last row. Arrays passed in have room for {@code rows() + 128} rows, and a method may write
 * anything into the spare room. A tile and its columns belong to the thread that opened them.
 */
public interface Tile {
  /** The most rows that a stored tile has, folded or not. An expanded one may have more. */
  int MAX_ROWS = TileLimits.MAX_AIM * TileLimits.MOST_GROWTH * 3 / 2;

  /** No view has so many levels, so a depth fits in 16 bits. */
  int MAX_HEIGHT = 65_000;

  int rows();

  /** The hole's row, or -1. */
  int hole();

  /** Writes the {@code 2 * rows()} parentheses as a mask: 1 opens a row and 0 closes one. */
  void parentheses(long[] into);

  /** Writes the mask of the rows that have no parent here, which the hole may be one of. */
  void roots(long[] into);

  /**
   * Writes the mask of the rows that have a child row, if only the hole, and returns true. If that
   * would have to be worked out from the parentheses, it only returns false.
   */
  default boolean parents(long[] into) {
    return false;
  }

  /** The same for the rows that have a next sibling. Each root but the last has one. */
  default boolean followed(long[] into) {
    return false;
  }

  /** Writes the mask of the rows whose label passes. */
  void select(LabelTest test, long[] into);

  /** False only if no row of this view passes. The hole never counts. It reads no row. */
  default boolean mayHave(LabelTest test) {
    return true;
  }

  /**
   * The same for the rows that have children: rows, the hole or folded nodes. An own value is no
   * child, and neither is an attribute that has no row.
   */
  default boolean mayHaveParents(LabelTest test) {
    return mayHave(test);
  }

  /** Writes each row's index into the returned list. */
  Labels labels(int[] into);

  /** A tile's labels by code. */
  interface Labels extends List<Label> {
    /** Makes no label. The bytes stay valid while the tile is in use. */
    void readName(int code, Slice into);
  }

  /**
   * Visits the labels here that pass, those of attributes and folded nodes too, without reading a
   * row.
   */
  void forEachLabel(LabelTest test, Consumer<Label> visitor);

  /** Visits each namespace declaration: its name, such as {@code xmlns:p}, and its value. */
  void forEachNamespace(BiConsumer<String, String> visitor);

  /** The same declarations, by the row that their element has in the expanded view. */
  default Map<Integer, Map<String, String>> namespacesByRow() {
    return expanded().namespacesByRow();
  }

  /** The values of one attribute, on the rows of its elements, or null if no row here has it. */
  @Nullable ValueColumn attribute(String name);

  /** The same by a test for that attribute, which has its name's hash ready. */
  default @Nullable ValueColumn attribute(LabelTest named) {
    return attribute(Objects.requireNonNull(named.name()));
  }

  /** Visits the names and values of a row's attributes, in the order written. */
  default void forEachAttribute(int row, BiConsumer<String, Slice> visitor) {}

  /**
   * The own values of the rows that pass, and perhaps of others, or null if none has one. A row
   * with children has no own value. A childless row without one has the string value "".
   */
  @Nullable ValueColumn value(LabelTest test);

  /**
   * Writes for each row how many nodes of this tile come before it in document order. Attributes,
   * fields and text nodes count whether or not they have rows; fragments and the hole don't.
   */
  void ranks(long[] into);

  /** What {@link #ranks} gives for one row, at less cost. */
  long rank(int row);

  /**
   * The bytes of sections that the stored tile has read so far, for itself, its views and lanes.
   */
  default long bytesRead() {
    return 0;
  }

  /** How many lanes there are: none in a lane, or in the unfolded or the expanded view. */
  default int fields() {
    return 0;
  }

  /** The lane whose fields have the test's exact name, or -1. */
  default int findField(LabelTest named) {
    return -1;
  }

  /**
   * A lane: a view with the same rows and hole, in which a row stands for its field of one name.
   * There {@link #select} gives only rows that have the field, and for any other row {@link
   * #labels} and {@link #ranks} give any valid code or any number. It has no attributes, shape or
   * views.
   */
  default Tile field(int index) {
    throw new IndexOutOfBoundsException(index);
  }

  /** For a lane of a tile with a hole: how many of its fields come before the hole. */
  default int fieldsBeforeHole() {
    return 0;
  }

  /** False for a lane in which a later row's field may come earlier in the document. */
  default boolean isInDocumentOrder() {
    return true;
  }

  /** Whether any text node is folded. */
  default boolean hasFoldedText() {
    return false;
  }

  /** Writes the mask of the rows that have folded children. */
  default void holders(long[] into) {
    Bits.clearAll(into, rows());
  }

  /**
   * For a tile with folded nodes: joins the text of the subtrees of some elements, which is the own
   * values of elements, texts and their fragments, folded or not. The bytes stay valid while the
   * tile is in use.
   *
   * @param starts gets where the text of each row of those subtrees starts, as {@code ends} does
   *     where it ends
   */
  default byte[] joinText(long[] tops, byte[] inHole, int[] starts, int[] ends) {
    throw new UnsupportedOperationException("this view has no folded nodes");
  }

  /** For a lane: true only if all of its fields are those of roots. It may read its set. */
  default boolean isOnRoots() {
    return false;
  }

  /** Whether it has no hole, and few enough roots for {@link #onlyRoots} to be of use. */
  default boolean hasFewRoots() {
    return false;
  }

  /**
   * For a tile that {@link #hasFewRoots}: a view of the roots and their fields, whose masks are
   * that much shorter. Their ranks stay as they are, and those with child rows are {@link
   * #holders}. Its synopsis and its further views are the whole tile's. It is null if a column that
   * has been asked for has values below the roots, since such a one is slow to read there.
   */
  default @Nullable Tile onlyRoots() {
    return null;
  }

  /** Whether it is stored with its {@link #paths}, which one with a hole never is. */
  default boolean hasPaths() {
    return false;
  }

  /** Whether the values of a lane are in several columns, for different paths. */
  default boolean hasColumnsByPath(LabelTest named) {
    return false;
  }

  /** For a tile that has them. It reads their table. */
  default TilePaths paths() {
    throw new UnsupportedOperationException("this tile has no paths");
  }

  /** The same forest with a row for every folded node. It decodes nothing until it is asked to. */
  default Tile unfolded() {
    return this;
  }

  /**
   * The same forest with a row for every node. An element's attributes are its first child rows, in
   * the order written, and no element has an own value. {@link #attribute} works as before.
   */
  Tile expanded();
}
