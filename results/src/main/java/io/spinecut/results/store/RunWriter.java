package io.spinecut.results.store;

import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Cuts rows that come in order into blocks, and those into runs. */
final class RunWriter {
  /** The usual size of a block: one call reads it, and one thread formats it. */
  static final int BLOCK_BYTES = 256 << 10;

  /** A longer key is cut short in a block's bounds. */
  private static final int BOUND_BYTES = 256;

  /** Otherwise bounds end so far after the first byte in which the block's keys differ. */
  private static final int SPARE_BOUND_BYTES = 10;

  private final Packer packer;
  private final boolean keyed;
  private final Buffer block = new Buffer(1 << 10);
  private final Rows reader = new Rows();
  private final List<Integer> runEnds = new ArrayList<>(List.of(0));
  private int blockBytes = BLOCK_BYTES;
  private Packing packing = Packing.TIGHT;
  private int blocks;
  private int rows;
  private int lastRow;

  /** Unless {@code keyed}, the rows have their final order, and lose their keys. */
  RunWriter(Packer packer, boolean keyed) {
    this.packer = packer;
    this.keyed = keyed;
  }

  void setBlockBytes(int bytes) {
    blockBytes = bytes;
  }

  void setPacking(Packing how) {
    packing = how;
  }

  /** Adds the row that a reader stands on. */
  void add(Rows row) {
    lastRow = block.size();
    if (keyed) {
      block.put(row.bytes(), row.start(), row.end());
    } else {
      Rows.write(block, row.bytes(), row.keyEnd(), row.end());
    }
    rows++;
    if (block.size() >= blockBytes) {
      endBlock();
    }
  }

  private void endBlock() {
    if (rows > 0) {
      int most = Math.min(BOUND_BYTES, sharedBytes() + SPARE_BOUND_BYTES);
      packer.add(
          Block.carrying(
              block.bytes(),
              0,
              block.size(),
              rows,
              bound(0, most, false),
              bound(lastRow, most, true),
              packing));
      block.clear();
      rows = 0;
      blocks++;
    }
  }

  /** How many bytes all keys of the block begin with. */
  private int sharedBytes() {
    byte[] bytes = block.bytes();
    int start = reader.open(bytes, 0, block.size()).next().keyStart();
    int end = reader.keyEnd();
    reader.open(bytes, lastRow, block.size()).next();
    int differs = Arrays.mismatch(bytes, start, end, bytes, reader.keyStart(), reader.keyEnd());
    return differs < 0 ? end - start : differs;
  }

  private byte[] bound(int row, int most, boolean upper) {
    reader.open(block.bytes(), row, block.size()).next();
    int end = Math.min(reader.keyEnd(), reader.keyStart() + most);
    if (!upper || end == reader.keyEnd()) {
      return Arrays.copyOfRange(block.bytes(), reader.keyStart(), end);
    }
    // No key starts with the byte 255.
    while (block.bytes()[end - 1] == -1) {
      end--;
    }
    byte[] bound = Arrays.copyOfRange(block.bytes(), reader.keyStart(), end);
    bound[bound.length - 1]++;
    return bound;
  }

  /** The rows that follow need not come after those so far. */
  void endRun() {
    endBlock();
    if (blocks > runEnds.getLast()) {
      runEnds.add(blocks);
    }
  }

  /** The runs, none of them empty. If they have so few bytes, their blocks carry them. */
  List<Run> finish(int carriedBytes) {
    endRun();
    List<Block> all = packer.finish(carriedBytes);
    List<Run> runs = new ArrayList<>();
    for (int at = 1; at < runEnds.size(); at++) {
      runs.add(new Run(List.copyOf(all.subList(runEnds.get(at - 1), runEnds.get(at)))));
    }
    return runs;
  }
}
