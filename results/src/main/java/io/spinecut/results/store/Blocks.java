package io.spinecut.results.store;

import io.spinecut.results.rows.Batch;
import java.util.ArrayList;
import java.util.List;

/** Moves blocks to and from a shelf, for work that does its waiting apart from its computing. */
public final class Blocks {
  private static final int READS_AT_ONCE = 16;

  private Blocks() {}

  /** A block that carries so many records of any kind. */
  public static Block pack(byte[] records, int size, int count) {
    return Block.carrying(records, 0, size, count, Block.NOTHING, Block.NOTHING);
  }

  /** The content of a block that carries it. */
  public static Batch unpack(Block carried) {
    return carried.unpack(carried.content(), 0, 0);
  }

  /** Stores blocks that carry their content. */
  public static Run store(List<Block> carried, Shelf shelf) {
    Packer packer = new Packer(shelf, false);
    carried.forEach(packer::add);
    return new Run(packer.finish(0));
  }

  /** The run's blocks, each carrying its content. */
  public static List<Block> fetch(Run run, Shelf shelf) {
    List<Block> fetched = new ArrayList<>();
    new Ahead<>(run.blocks().iterator(), READS_AT_ONCE, block -> fetch(block, shelf))
        .forEachRemaining(fetched::add);
    return fetched;
  }

  private static Block fetch(Block block, Shelf shelf) {
    if (block.isCarried()) {
      return block;
    }
    byte[] content = shelf.read(new Extent(List.of(block)));
    return new Block(
        "",
        0,
        block.length(),
        block.checksum(),
        block.size(),
        block.rows(),
        block.low(),
        block.high(),
        content);
  }
}
