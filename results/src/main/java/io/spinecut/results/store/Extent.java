package io.spinecut.results.store;

import io.spinecut.results.rows.Batch;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Blocks that lie side by side in one file, and are read with one call. */
public record Extent(List<Block> blocks) {
  /** A call costs as much as moving about this many bytes. */
  private static final int ENOUGH_BYTES = 48 << 10;

  /** The blocks of a run, in as few extents as are worth their memory. */
  static List<Extent> of(Run run) {
    return of(run, ENOUGH_BYTES);
  }

  static List<Extent> of(Run run, int enoughBytes) {
    List<Block> blocks = run.blocks();
    List<Extent> extents = new ArrayList<>();
    for (int from = 0, to = 1; from < blocks.size(); from = to++) {
      while (to < blocks.size()
          && new Extent(blocks.subList(from, to)).takes(blocks.get(to), enoughBytes)) {
        to++;
      }
      extents.add(new Extent(blocks.subList(from, to)));
    }
    return extents;
  }

  private boolean takes(Block next, int enoughBytes) {
    return length() < enoughBytes
        && !next.isCarried()
        && next.file().equals(file())
        && next.offset() == offset() + length();
  }

  public String file() {
    return blocks.getFirst().file();
  }

  public int offset() {
    return blocks.getFirst().offset();
  }

  public int length() {
    return blocks.getLast().offset() + blocks.getLast().length() - offset();
  }

  /** Whether these are its bytes. */
  public boolean matches(byte[] read) {
    return read.length == length()
        && blocks.stream().allMatch(block -> block.matches(read, block.offset() - offset()));
  }

  /** Reads it, and gives a way to unpack each block in turn. */
  Iterator<Batch> read(Shelf shelf, long firstRow) {
    byte[] bytes = blocks.getFirst().isCarried() ? blocks.getFirst().content() : shelf.read(this);
    return blocks.stream().map(it -> it.unpack(bytes, it.offset() - offset(), firstRow)).iterator();
  }
}
