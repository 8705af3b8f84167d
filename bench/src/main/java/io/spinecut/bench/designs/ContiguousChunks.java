package io.spinecut.bench.designs;

import io.spinecut.synthetic.Fields;
import io.spinecut.synthetic.ItemVisitor;
import io.spinecut.synthetic.SyntheticDocument;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Cuts a document into chunks of about equal XML text, and finds which runs meet. Every {@link
 * Exchange} is given the matching for nothing, though only pairing at ingest would store it.
 */
final class ContiguousChunks implements ItemVisitor {
  private static final int OPEN_BYTES = 11;
  private static final int LEAF_BYTES = 12;
  private static final int CLOSE_BYTES = 4;

  /**
   * An open run and its close run, or with no levels a chunk's middle.
   *
   * @param chunk the chunk of the opens
   * @param depth how many items enclose it
   */
  record Match(int chunk, int depth, int levels, Rows opens, Rows closes) {}

  /** What is still unmatched of a chunk's opens, and the row at which each level starts. */
  private record Unclosed(int chunk, int depth, int levels, Rows rows, int[] starts) {}

  private final Fields fields;
  private final int chunkBytes;
  private final List<Match> matches = new ArrayList<>();
  private final ArrayDeque<Unclosed> unclosed = new ArrayDeque<>();
  private final int[] depths;
  private final byte[] labels;
  private final short[] weights;
  private int chunk;
  private int rows;
  private int bytes;
  private int startDepth;
  private int floor;
  private int endDepth;

  private ContiguousChunks(Fields fields, int chunkBytes) {
    this.fields = fields;
    this.chunkBytes = chunkBytes;
    depths = new int[chunkBytes / OPEN_BYTES + 1];
    labels = new byte[depths.length];
    weights = new short[depths.length];
  }

  /** The matches, in preorder. */
  static List<Match> of(SyntheticDocument document, int chunkBytes) {
    ContiguousChunks chunks = new ContiguousChunks(document.fields(), chunkBytes);
    document.walk(chunks);
    chunks.cut();
    chunks.matches.sort(
        Comparator.comparingInt(Match::chunk)
            .thenComparingInt(Match::depth)
            .thenComparingInt(Match::levels));
    return chunks.matches;
  }

  @Override
  public void open(long id, long parent, long depth, boolean first, boolean leaf) {
    depths[rows] = Math.toIntExact(depth);
    labels[rows] = (byte) (fields.name(id) + (leaf ? Rows.LEAF : 0));
    weights[rows++] = (short) fields.weight(id);
    if (!leaf) {
      advance(OPEN_BYTES, (int) depth + 1);
    }
  }

  @Override
  public void close(long id, long depth, boolean leaf) {
    advance(leaf ? LEAF_BYTES : CLOSE_BYTES, (int) depth);
  }

  private void advance(int tagBytes, int depth) {
    endDepth = depth;
    floor = Math.min(floor, depth);
    bytes += tagBytes;
    if (bytes >= chunkBytes) {
      cut();
    }
  }

  private void cut() {
    Rows all =
        new Rows(
            Arrays.copyOf(depths, rows),
            Arrays.copyOf(labels, rows),
            Arrays.copyOf(weights, rows),
            0,
            rows);
    int middle = matchCloses(all);
    int levels = endDepth - floor;
    int[] starts = new int[levels + 1];
    starts[levels] = rows;
    for (int row = rows - 1, level = levels - 1; level >= 0; row--) {
      if (depths[row] == floor + level) {
        starts[level--] = row;
      }
    }
    matches.add(new Match(chunk, floor, 0, all.slice(middle, starts[0]), all.slice(0, 0)));
    if (levels > 0) {
      unclosed.push(new Unclosed(chunk, floor, levels, all, starts));
    }
    chunk++;
    rows = 0;
    bytes = 0;
    startDepth = endDepth;
    floor = endDepth;
  }

  /** Returns the first row after the close run. */
  private int matchCloses(Rows all) {
    int row = 0;
    for (int depth = startDepth; depth > floor; ) {
      Unclosed top = unclosed.pop();
      int levels = Math.min(top.levels, depth - floor);
      int left = top.levels - levels;
      depth -= levels;
      int from = row;
      while (row < rows && depths[row] > depth) {
        row++;
      }
      Rows opens = top.rows.slice(top.starts[left], top.starts[top.levels]);
      matches.add(new Match(top.chunk, depth, levels, opens, all.slice(from, row)));
      if (left > 0) {
        unclosed.push(new Unclosed(top.chunk, top.depth, left, top.rows, top.starts));
      }
    }
    return row;
  }
}
