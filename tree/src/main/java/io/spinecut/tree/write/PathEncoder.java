package io.spinecut.tree.write;

import io.spinecut.tree.LabelTest;
import io.spinecut.tree.Tags;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.format.v3.PathTable;
import io.spinecut.tree.format.v3.RowSets;
import io.spinecut.tree.format.v3.TileHeader;
import io.spinecut.tree.write.NodePath.Branch;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Writes the {@link PathTable} of a tile whose columns are written, and the sets that it lists. */
final class PathEncoder {
  private record SetKey(int rows, int members, int checksum) {}

  private final PathSorter found;
  private final CodedRows tile;
  private final LabelEncoder labels;
  private final TileColumns columns;
  private final ByteWriter entries = new ByteWriter();
  private final ByteWriter sets = new ByteWriter();
  private final ByteWriter details = new ByteWriter();
  private final Map<SetKey, Integer> setsByKey = new HashMap<>();
  private ByteWriter body = new ByteWriter();
  private int[] hashOfColumn = {};

  PathEncoder(PathSorter found, CodedRows tile, LabelEncoder labels, TileColumns columns) {
    this.found = found;
    this.tile = tile;
    this.labels = labels;
    this.columns = columns;
  }

  void write(TileOutput out) {
    List.of(entries, sets, details).forEach(ByteWriter::clear);
    setsByKey.clear();
    body = out.body();
    hashOfColumn = new int[out.header.get(TileHeader.Count.COLUMNS)];
    entries.writeInt(found.paths.size());
    entries.writeInt(0);
    found.paths.forEach(this::add);
    Bytes.setInt(entries.array(), Integer.BYTES, sets.size() / TileHeader.REFERENCE_BYTES);
    entries.write(sets.array(), 0, sets.size());
    entries.write(details.array(), 0, details.size());
    out.endPaths(entries);
    Arrays.stream(hashOfColumn).forEach(out.appendix::writeInt);
  }

  private void add(NodePath path) {
    LabelTable table = tile.table;
    int label = path.branches.getFirst().label;
    Function<Branch, long[]> rowsOf =
        table.tag(label) == Tags.ATTRIBUTE ? it -> it.rowsWithValues : it -> it.rows;
    for (PathTable.Field field : PathTable.Field.values()) {
      int value =
          switch (field) {
            case NAME_HASH -> LabelTest.hash(table.bytes(), table.start(label), table.end(label));
            case LABEL -> labels.storedCodes[tile.codeOf(label, 0)];
            case PARENT -> path.parent.number;
            case ROWS -> path.rows();
            case HOLDERS ->
                path.repeats
                    ? addSet(path.holders, path.parent.rows())
                    : addUnion(path.branches, rowsOf, path.rows());
            case FIRSTS -> path.repeats ? addSet(path.firsts, path.rows()) : -1;
            case PARENTS -> addSet(path.parents, path.rows());
            case DETAILS -> details.size() / Short.BYTES;
            case KIND -> Tags.kind(table.tag(label)).ordinal();
            case IS_CLOSED -> path.isClosed ? 1 : 0;
          };
      field.write(value, entries);
    }
    details.writeShort(path.branches.size());
    for (Branch branch : path.branches) {
      details.writeShort(table.tag(branch.label));
      details.writeShort(addSet(rowsOf.apply(branch), path.rows()));
    }
    addValues(path);
  }

  private void addValues(NodePath path) {
    Map<Integer, long[]> byColumn = new TreeMap<>();
    for (Branch branch : path.branches) {
      if (branch.values > 0) {
        sortValues(
            branch,
            column -> byColumn.computeIfAbsent(column, _ -> new long[Bits.words(path.rows())]));
      }
    }
    details.writeShort(byColumn.size());
    byColumn.forEach((column, rows) -> {
      boolean isWhole = Bits.count(rows, path.rows()) == columns.count(column);
      hashOfColumn[column] = isWhole ? hashOf(column, path) : 0;
      details.writeShort(column);
      details.writeShort(addSet(rows, path.rows()));
      details.writeShort(isWhole ? -1 : addSources(path.branches, column));
    });
  }

  /** Adds the rows of a branch's values to the mask of their column: a lane's, or that of rows. */
  private void sortValues(Branch branch, IntFunction<long[]> masks) {
    int rows = branch.path.rows();
    if (!branch.isSplit && tile.codeOf(branch.label, tile.codeOf(branch.label, 0) + 1) < 0) {
      Bits.or(branch.rowsWithValues, masks.apply(columnOf(branch.lastCell)), rows);
      return;
    }
    for (int row = rows - 1, cell = branch.lastCell; cell >= 0; row--) {
      if (Bits.get(branch.rowsWithValues, row)) {
        Bits.set(masks.apply(columnOf(cell)), row);
        cell = found.earlierCells[cell];
      }
    }
  }

  /** That of a key's column differs from its path's. */
  private int hashOf(int column, NodePath path) {
    if (path.branches.stream().anyMatch(branch -> branch.isSplit)) {
      for (int code = 0; code < tile.labels; code++) {
        if (tile.columnOf[code] == column
            && tile.cellCounts[code] > 0
            && tile.table.pathOf(tile.ids[code]) != 0) {
          return tile.table.pathOf(tile.ids[code]);
        }
      }
    }
    return path.hash;
  }

  private int columnOf(int cell) {
    return tile.columnOf[tile.cellCodes[cell]];
  }

  private int addSources(List<Branch> branches, int column) {
    long[] mask = new long[Bits.words(tile.rows)];
    int[] cellRows = tile.shape.rows().cellRows;
    for (Branch branch : branches) {
      for (int cell = branch.lastCell; cell >= 0; cell = found.earlierCells[cell]) {
        if (columnOf(cell) == column) {
          Bits.set(mask, cellRows[tile.firstCell + cell] - tile.shape.from());
        }
      }
    }
    return addSet(mask, tile.rows);
  }

  private int addUnion(List<Branch> branches, Function<Branch, long[]> masks, int rows) {
    long[] union = new long[Bits.words(rows)];
    branches.forEach(branch -> Bits.or(masks.apply(branch), union, rows));
    return addSet(union, rows);
  }

  /** Stores a set among so many rows unless an equal one is stored, and returns its number. */
  private int addSet(long[] mask, int rows) {
    int members = Bits.count(mask, rows);
    int start = body.size();
    RowSets.write(mask, members, rows, body);
    byte[] bytes = body.array();
    int checksum = Bytes.checksum(bytes, start, body.size());
    int next = sets.size() / TileHeader.REFERENCE_BYTES;
    if (setsByKey.putIfAbsent(new SetKey(rows, members, checksum), next) instanceof Integer known) {
      int other = Bytes.getInt(sets.array(), known * TileHeader.REFERENCE_BYTES);
      if (Arrays.equals(bytes, start, body.size(), bytes, other, other + body.size() - start)) {
        body.resize(start);
        return known;
      }
    }
    sets.writeInt(start);
    sets.writeInt(members);
    sets.writeInt(checksum);
    return next;
  }
}
