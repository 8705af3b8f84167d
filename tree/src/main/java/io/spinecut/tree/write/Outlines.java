package io.spinecut.tree.write;

import io.spinecut.tree.Label;
import io.spinecut.tree.LabelSet;
import io.spinecut.tree.Lineage;
import io.spinecut.tree.Rim;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.spine.Outline;
import java.util.ArrayList;
import java.util.List;

/** Works out the {@link Outline} of a tile from its rows, and of a piece from its tiles. */
final class Outlines {
  private final LabelCodes seen = new LabelCodes();

  Outline ofRows(Forest tile, long[] rootRows) {
    Rows rows = tile.rows();
    LabelTable table = tile.table();
    int from = tile.from();
    int hole = tile.hole();
    int[] depths = rows.depths;
    int top = depths[from];
    seen.clear();
    for (int root = 0; root >= 0; root = Bits.next(rootRows, root + 1, tile.size())) {
      if (from + root != hole) {
        seen.codeOf(rows.labels[from + root]);
      }
    }
    LabelSet roots = seenLabels(table);
    seen.clear();
    int levels = hole < 0 ? 0 : depths[hole] - top;
    List<Label> upward = new ArrayList<>();
    for (int row = hole - 1, depth = top + levels - 1; depth >= top; row--) {
      if (depths[row] == depth) {
        seen.codeOf(rows.labels[row]);
        depth--;
        if (levels <= Lineage.MAX_LEVELS) {
          upward.add(table.label(rows.labels[row]));
        }
      }
    }
    return new Outline(
        new Rim(roots, seenLabels(table)),
        upward.size() == levels ? Lineage.of(upward.reversed()) : Lineage.UNKNOWN);
  }

  private LabelSet seenLabels(LabelTable table) {
    List<Label> labels = new ArrayList<>();
    for (int code = 0; code < Math.min(seen.size(), LabelSet.MAX_LABELS + 1); code++) {
      labels.add(table.label(seen.idOf(code)));
    }
    return LabelSet.of(labels);
  }

  static Outline ofPiece(List<TileForest.Part> tiles) {
    LabelSet roots = LabelSet.NONE;
    boolean[] atTop = new boolean[tiles.size()];
    int hole = -1;
    for (int tile = 0; tile < tiles.size(); tile++) {
      int parent = tiles.get(tile).parent();
      TileForest.Entry entry = tiles.get(tile).entry();
      atTop[tile] =
          parent < 0 || (atTop[parent] && tiles.get(parent).entry().extent().levels() == 0);
      roots = atTop[tile] ? roots.or(entry.outline().rim().roots()) : roots;
      hole = entry.isHole() ? tile : hole;
    }
    LabelSet spines = LabelSet.NONE;
    Lineage spine = Lineage.NONE;
    for (int tile = hole; tile >= 0; tile = tiles.get(tile).parent()) {
      Outline own = tiles.get(tile).entry().outline();
      spines = spines.or(own.rim().spines());
      spine = own.spine().then(spine);
    }
    return new Outline(new Rim(roots, spines), spine);
  }

  /** Where a piece's tiles touch each other, and the rest of the document. */
  static Rim betweenTiles(List<TileForest.Part> tiles) {
    return tiles.stream().map(tile -> tile.entry().outline().rim()).reduce(Rim.NONE, Rim::or);
  }
}
