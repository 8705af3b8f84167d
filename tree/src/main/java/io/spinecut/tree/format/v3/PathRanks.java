package io.spinecut.tree.format.v3;

import io.spinecut.tree.LabelTest;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Scratch;
import java.util.Arrays;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Finds the nodes of a path among the rows and fields of their tile, which know their ranks. */
final class PathRanks {
  /** The stored rows that are a path's nodes, and those that have one in a lane. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Places(
      long[] mask, int[] rows, int rowCount, int lane, int[] owners, int fields) {}

  private final StoredPaths paths;
  private final StoredTile tile;
  private final Scratch scratch;
  private final @Nullable Places[] places;
  private int @Nullable [] parents;

  private final int limit;

  /** It knows only the nodes on so many of the first rows. */
  PathRanks(StoredPaths paths, int limit) {
    this.limit = limit;
    this.paths = paths;
    tile = paths.tile;
    scratch = tile.sections.scratch;
    places = new Places[paths.size()];
  }

  /** Writes the ranks of a path's nodes one after another, and returns how many they are. */
  int list(int path, long[] into) {
    Places found = placesOf(path);
    int[] ofRow = tile.ranks().all().ofRow;
    for (int nth = 0; nth < found.rowCount; nth++) {
      into[nth] = ofRow[found.rows[nth]];
    }
    if (found.fields > 0) {
      int mark = scratch.temporary.mark();
      long[] byOwner = scratch.temporary.longs(tile.rows());
      tile.field(found.lane).ranks(byOwner);
      for (int nth = 0; nth < found.fields; nth++) {
        into[found.rowCount + nth] = byOwner[found.owners[nth]];
      }
      scratch.temporary.release(mark);
    }
    if (found.fields > 0 && found.rowCount > 0) {
      Arrays.sort(into, 0, found.rowCount + found.fields);
    }
    return found.rowCount + found.fields;
  }

  /** The rank of a path's nth node, or -1 if that takes listing them all. */
  long alone(int path, int nth) {
    Places found = placesOf(path);
    if (nth >= found.rowCount + found.fields) {
      return -1;
    }
    if (found.fields == 0) {
      return tile.rank(found.rows[nth]);
    }
    return found.rowCount == 0 ? tile.field(found.lane).rank(found.owners[nth]) : -1;
  }

  /** The stored row of a path's nth node, given its rank, or a negative number for a field. */
  int storedRow(int path, int nth, LongSupplier rank) {
    Places found = placesOf(path);
    if (found.fields == 0) {
      return found.rows[nth];
    }
    long wanted = rank.getAsLong();
    int[] ofRow = tile.ranks().all().ofRow;
    return Arrays.stream(found.rows, 0, found.rowCount)
        .filter(row -> ofRow[row] == wanted)
        .findFirst()
        .orElse(-1);
  }

  private Places placesOf(int path) {
    Places found = places[path];
    if (found == null) {
      found = find(path);
      places[path] = found;
    }
    return found;
  }

  private Places find(int path) {
    int rows = tile.rows();
    LabelTest named = LabelTest.named(paths.kind(path), paths.label(path, 0).name());
    int parent = paths.parent(path);
    int lane = parent < 0 ? -1 : tile.findField(named);
    long[] mask = scratch.kept.mask(rows);
    long[] owners = scratch.kept.mask(rows);
    tile.select(named, mask);
    if (parent < 0) {
      tile.roots(owners);
      Bits.and(owners, mask, rows);
    }
    Bits.clearAll(owners, rows);
    if (lane >= 0) {
      tile.field(lane).select(named, owners);
    }
    boolean isShared = Bits.count(mask, rows) + Bits.count(owners, rows) > paths.count(path);
    Arrays.fill(mask, Bits.words(limit), Bits.words(rows), 0);
    Arrays.fill(owners, Bits.words(limit), Bits.words(rows), 0);
    if (isShared) {
      Bits.and(placesOf(parent).mask, owners, rows);
      retainChildren(placesOf(parent).mask, mask);
    }
    return new Places(
        mask, list(mask), Bits.count(mask, rows), lane, list(owners), Bits.count(owners, rows));
  }

  private int[] list(long[] mask) {
    int[] listed = scratch.kept.ints(Bits.count(mask, tile.rows()));
    var _ = Bits.list(mask, tile.rows(), listed);
    return listed;
  }

  private void retainChildren(long[] above, long[] mask) {
    for (int word = 0; word < Bits.words(tile.rows()); word++) {
      for (long bits = mask[word]; bits != 0; bits &= bits - 1) {
        int parent = parents()[word << 6 | Long.numberOfTrailingZeros(bits)];
        mask[word] ^= parent >= 0 && Bits.get(above, parent) ? 0 : Long.lowestOneBit(bits);
      }
    }
  }

  /** By row, or -1. What a close writes is written over later. */
  private int[] parents() {
    if (parents == null) {
      int[] found = scratch.kept.ints(tile.rows());
      long[] parentheses = tile.parentheses();
      int mark = scratch.temporary.mark();
      int[] openAt = scratch.temporary.ints(tile.rows() + 2);
      openAt[0] = -1;
      for (int position = 0, depth = 0, row = 0; row < limit; position++) {
        int opens = (int) (parentheses[position >>> 6] >>> position) & 1;
        found[row] = openAt[depth];
        openAt[depth + 1] = row;
        row += opens;
        depth += 2 * opens - 1;
      }
      scratch.temporary.release(mark);
      parents = found;
    }
    return parents;
  }
}
