package io.spinecut.results.store;

import io.spinecut.results.rows.Buffer;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Blocks whose rows are in order from the first to the last. */
public record Run(List<Block> blocks) {
  /** The blocks of runs that follow one another. */
  static Run joining(List<Run> runs) {
    return new Run(runs.stream().flatMap(run -> run.blocks.stream()).toList());
  }

  /** Stores bytes that are not rows. */
  public static Run holding(byte[] content, Shelf shelf) {
    Packer packer = new Packer(shelf, true);
    for (int at = 0; at < content.length; at += RunWriter.BLOCK_BYTES) {
      int size = Math.min(content.length - at, RunWriter.BLOCK_BYTES);
      packer.add(Block.carrying(content, at, size, 0, Block.NOTHING, Block.NOTHING, Packing.TIGHT));
    }
    return new Run(packer.finish(0));
  }

  /** Reads back what {@link #holding} stored. */
  public byte[] content(Shelf shelf) {
    Buffer content = new Buffer(0);
    blocks.forEach(block -> content.put(block.read(shelf, 0).bytes()));
    return content.toArray();
  }

  byte[] low() {
    return blocks.getFirst().low();
  }

  byte[] high() {
    return blocks.getLast().high();
  }

  /** Of its rows, unpacked. */
  public long bytes() {
    return blocks.stream().mapToLong(Block::size).sum();
  }

  public long rows() {
    return blocks.stream().mapToLong(Block::rows).sum();
  }

  /** The files that its blocks are in. */
  public Stream<String> files() {
    return blocks.stream().filter(block -> !block.isCarried()).map(Block::file).distinct();
  }

  boolean isCarried() {
    return blocks.stream().allMatch(Block::isCarried);
  }

  public void write(DataOutput out) throws IOException {
    out.writeInt(blocks.size());
    Block before = Block.NONE;
    for (Block block : blocks) {
      block.write(out, before);
      before = block;
    }
  }

  public static Run read(DataInput in) throws IOException {
    List<Block> blocks = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      blocks.add(Block.read(in, blocks.isEmpty() ? Block.NONE : blocks.getLast()));
    }
    return new Run(blocks);
  }

  static void writeAll(List<Run> runs, DataOutput out) throws IOException {
    out.writeInt(runs.size());
    for (Run run : runs) {
      run.write(out);
    }
  }

  static List<Run> readAll(DataInput in) throws IOException {
    List<Run> runs = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      runs.add(read(in));
    }
    return runs;
  }
}
