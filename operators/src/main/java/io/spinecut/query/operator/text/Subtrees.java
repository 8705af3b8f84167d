package io.spinecut.query.operator.text;

import io.spinecut.query.kernel.Searches;
import io.spinecut.query.kernel.Utf8;
import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.Label;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Recording;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Tile;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.memory.Heap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Makes {@link Recording}s of a tile's nodes, each cut off at one length. */
final class Subtrees {
  static final LabelTest ROWS =
      LabelTest.of(EnumSet.complementOf(EnumSet.of(NodeKind.HOLE)).toArray(NodeKind[]::new));
  static final int SPARE_ROWS = 128;

  private final Tile tile;
  private final int mostBytes;
  private final UnaryOperator<Label> reading;
  private final Map<Integer, Map<String, String>> declarations;
  private final char[] depths;
  private final long[] ranks;
  private final int[] codes;
  private final List<Label> labels;
  private final @Nullable ValueColumn values;
  private final long[] valued;
  private final Slice value = new Slice();
  private final Recording recording = new Recording();

  /** By the codes of the labels, once they are met. */
  private final byte[][] openings;

  private final Label[] written;
  private final Deque<Label> open = new ArrayDeque<>();

  /** Where the last recording ended, and so near where the next most often starts. */
  private int afterLast;

  /** {@code reading} gives a stored label as it is to be written. */
  Subtrees(Tile view, int mostBytes, UnaryOperator<Label> reading, boolean declares) {
    this.declarations = declares ? view.namespacesByRow() : Map.of();
    this.reading = reading;
    this.tile = view.expanded();
    this.mostBytes = mostBytes;
    int room = tile.rows() + SPARE_ROWS;
    Heap.expect((long) (Character.BYTES + Long.BYTES + Integer.BYTES) * room);
    depths = depths(tile, room);
    ranks = new long[room];
    tile.ranks(ranks);
    codes = new int[room];
    labels = tile.labels(codes);
    openings = new byte[labels.size()][];
    written = new Label[labels.size()];
    values = tile.value(ROWS);
    valued = new long[Bits.words(room)];
    if (values != null) {
      values.present(valued);
    }
  }

  static char[] depths(Tile tile, int room) {
    long[] opens = new long[Bits.words(2 * room)];
    tile.parentheses(opens);
    char[] depths = new char[room];
    for (int word = 0, row = 0; row < tile.rows(); word++) {
      for (long bits = opens[word]; bits != 0; bits &= bits - 1, row++) {
        depths[row] = (char) (2 * row - (word << 6 | Long.numberOfTrailingZeros(bits)));
      }
    }
    return depths;
  }

  /** All, if there is no hole. */
  byte[] beforeHole() {
    return recording(0, tile.hole() < 0 ? tile.rows() : tile.hole(), -1, new byte[0], null);
  }

  byte[] afterHole() {
    return recording(tile.hole(), tile.rows(), -1, new byte[0], null);
  }

  /**
   * The subtree of the node with a {@linkplain Tile#rank rank}, which declares its {@code scope}.
   */
  byte[] below(long rank, byte[] inHole, Slice scope) {
    int row = rowOf(rank);
    return recording(row, tile.rows(), depths[row], inHole, scope);
  }

  private int rowOf(long rank) {
    return Searches.lastAtMost(ranks, tile.rows(), rank, Math.min(afterLast, tile.rows() - 1));
  }

  /**
   * What the player would make of {@link #below} for an element that declares nothing, without the
   * recording. Null unless each row of the subtree is a whole node.
   */
  byte @Nullable [] textBelow(long rank, Recording.Player player) {
    int first = rowOf(rank);
    int past = first;
    for (; past < tile.rows() && (past == first || depths[past] > depths[first]); past++) {
      NodeKind kind = labelOf(past).kind();
      if (!kind.isNode() || kind == NodeKind.DOCUMENT) {
        return null;
      }
    }
    DocumentVisitor writer = player.begin(labelOf(first));
    for (int row = first; row < past; row++) {
      Label label = labelOf(row);
      if (values != null && Bits.get(valued, row)) {
        values.read(row, value);
      } else {
        value.clear();
      }
      if (label.kind() == NodeKind.ATTRIBUTE) {
        writer.attribute(label.name(), value);
      } else {
        writer.open(label);
        writer.content(value);
      }
      open.push(label);
      int staying = row + 1 < past ? depths[row + 1] - depths[first] : 0;
      while (open.size() > staying) {
        Label closed = open.pop();
        if (closed.kind() != NodeKind.ATTRIBUTE) {
          writer.close(closed);
        }
      }
    }
    afterLast = past;
    return player.end();
  }

  private Label labelOf(int row) {
    if (written[codes[row]] == null) {
      written[codes[row]] = reading.apply(labels.get(codes[row]));
    }
    return written[codes[row]];
  }

  /** Some rows, each with the closes that follow it, until no node is open below a depth. */
  private byte[] recording(int from, int to, int depth, byte[] inHole, @Nullable Slice scope) {
    int row = from;
    for (;
        row < to && (row == from || depths[row] > depth) && recording.size() < mostBytes;
        row++) {
      Label label = labels.get(codes[row]);
      int levels = depths[row];
      if (label.kind().isNode()) {
        if (openings[codes[row]] == null) {
          openings[codes[row]] = Recording.opening(reading.apply(label));
        }
        recording.open(openings[codes[row]]);
        levels++;
      }
      if (row == from && scope != null && label.kind() == NodeKind.ELEMENT) {
        recording.add(scope);
      } else if (!declarations.isEmpty()) {
        declarations.getOrDefault(row, Map.of()).forEach(recording::declare);
      }
      if (label.kind() == NodeKind.HOLE) {
        recording.add(Utf8.view(inHole));
      } else if (values != null && Bits.get(valued, row)) {
        values.read(row, value);
        recording.add(value);
      }
      for (; levels > Math.max(depths[row + 1], depth); levels--) {
        recording.close();
      }
    }
    afterLast = row;
    Heap.expect(recording.size());
    return Recording.start(recording.take(), mostBytes);
  }
}
