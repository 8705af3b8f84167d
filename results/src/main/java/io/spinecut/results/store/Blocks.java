package io.spinecut.results.store;

import io.spinecut.results.rows.Batch;
import java.util.ArrayList;
import java.util.List;

/** Moves blocks to and from a shelf, for work that does its waiting apart from its computing. */
public final class Blocks {
  private static final int READS_AT_ONCE = 16;

  /** All of the blocks will be in memory together, so a larger read costs no more of it. */
  private static final int READ_BYTES = 256 << 10;

  private Blocks() {}

  /** A block that carries so many records of any kind. */
  public static Block pack(byte[] records, int size, int count) {
    return Block.carrying(records, 0, size, count, Block.NOTHING, Block.NOTHING, Packing.TIGHT);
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
    new Ahead<>(
            Extent.of(run, READ_BYTES).iterator(), READS_AT_ONCE, extent -> fetch(extent, shelf))
        .forEachRemaining(fetched::addAll);
    return fetched;
  }

  private static List<Block> fetch(Extent extent, Shelf shelf) {
    if (extent.blocks().getFirst().isCarried()) {
      return extent.blocks();
    }
    byte[] read = shelf.read(extent);
    return extent.blocks().stream()
        .map(block -> block.carryingPartOf(read, block.offset() - extent.offset()))
        .toList();
  }
}
