package io.spinecut.tree.format.v3;

import io.spinecut.tree.Label;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Tags;
import io.spinecut.tree.Tile;
import io.spinecut.tree.TilePaths;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.format.v3.PathTable.Field;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The paths of a stored tile, as its {@link PathTable} has them. */
final class StoredPaths implements TilePaths {
  private static final LabelTest OTHER_ROWS =
      LabelTest.of(
          NodeKind.TEXT,
          NodeKind.COMMENT,
          NodeKind.PROCESSING_INSTRUCTION,
          NodeKind.TEXT_FRAGMENT,
          NodeKind.NOTE_FRAGMENT);

  /** A node among so many rows is found without a pass over the others. */
  private static final int FIRST_ROWS = 512;

  final StoredTile tile;
  final PathTable table;
  private final Slice name = new Slice();
  private @Nullable PathRanks ranks;
  private @Nullable PathRanks firstRanks;

  StoredPaths(StoredTile tile) {
    this.tile = tile;
    table = new PathTable(tile.sections);
  }

  @Override
  public int size() {
    return table.paths;
  }

  @Override
  public int parent(int path) {
    return table.get(path, Field.PARENT);
  }

  @Override
  public NodeKind kind(int path) {
    return table.kind(path);
  }

  @Override
  public int next(LabelTest named, int from) {
    int hash = named.nameHash();
    for (int path = table.nextWithHash(hash, from);
        path >= 0;
        path = table.nextWithHash(hash, path + 1)) {
      if (hasName(path, named) && (Tags.all(kind(path)) & named.tags()) != 0) {
        return path;
      }
    }
    return -1;
  }

  /** Whether a test is for a path's name, or for any. */
  boolean hasName(int path, LabelTest test) {
    if (!(test.nameBytes() instanceof byte[] wanted)) {
      return true;
    }
    if (table.get(path, Field.NAME_HASH) != test.nameHash()) {
      return false;
    }
    readName(path, name);
    return Arrays.equals(name.bytes(), name.start(), name.end(), wanted, 0, wanted.length);
  }

  void readName(int path, Slice into) {
    tile.labels.readName(table.get(path, Field.LABEL), into);
  }

  /** The label of the nodes with the nth of a path's tags. */
  Label label(int path, int nth) {
    readName(path, name);
    return Tags.label(table.tag(path, nth), name.bytes(), name.start(), name.end());
  }

  @Override
  public boolean repeats(int path) {
    return table.get(path, Field.FIRSTS) >= 0;
  }

  @Override
  public boolean isClosed(int path) {
    return table.get(path, Field.IS_CLOSED) != 0;
  }

  @Override
  public void runs(int path, long[] holders, long[] firsts) {
    int above = table.get(parent(path), Field.ROWS);
    int own = table.get(path, Field.ROWS);
    Bits.copy(table.set(table.get(path, Field.HOLDERS), above), holders, above);
    Bits.copy(table.set(table.get(path, Field.FIRSTS), own), firsts, own);
  }

  @Override
  public Tile nodes(int path) {
    return new PathView(this, path);
  }

  @Override
  public boolean hasOtherRows() {
    return tile.hasFoldedText() || tile.mayHave(OTHER_ROWS);
  }

  /** How many nodes a path has. */
  int count(int path) {
    return repeats(path)
        ? table.get(path, Field.ROWS)
        : table.members(table.get(path, Field.HOLDERS));
  }

  boolean hasAttributes(int path) {
    return IntStream.range(path + 1, size())
        .anyMatch(it -> parent(it) == path && kind(it) == NodeKind.ATTRIBUTE);
  }

  /** As {@link PathRanks#alone}. It is often the first node of some kind that is wanted. */
  long rankAlone(int path, int nth) {
    if (ranks == null && (long) nth * tile.rows() < (long) FIRST_ROWS * count(path)) {
      if (firstRanks == null) {
        firstRanks = new PathRanks(this, Math.min(FIRST_ROWS, tile.rows()));
      }
      long rank = firstRanks.alone(path, nth);
      if (rank >= 0) {
        return rank;
      }
    }
    return ranks().alone(path, nth);
  }

  PathRanks ranks() {
    if (ranks == null) {
      ranks = new PathRanks(this, tile.rows());
    }
    return ranks;
  }
}
