package io.spinecut.synthetic.dump;

import io.spinecut.synthetic.BlockText;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.SplitMix;
import io.spinecut.synthetic.TextBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * How the records of one schema are drawn and written. A block holds a fixed number of items, such
 * as comments, in any number of records, and depends on no other block.
 */
public abstract class Model<R> {
  public static final int BLOCK_ITEMS = 1 << 13;

  /**
   * The text around the records.
   *
   * @param between comes between two records
   * @param end comes after the last record, which in a chain is the innermost
   * @param tail comes after a chain's records have been closed, or else straight after {@code end}
   */
  record Frame(
      Notation notation, boolean chain, String head, String between, String end, String tail) {
    static final Frame LINES = list(Notation.JSONL, "", "\n", "\n");

    static Frame list(Notation notation, String head, String between, String end) {
      return new Frame(notation, false, head, between, end, "");
    }
  }

  final Frame frame;

  Model(Frame frame) {
    this.frame = frame;
  }

  /**
   * The record that starts at an item.
   *
   * @param room how many items the block has left, at least 1
   * @param progress how far through the document the item is, from 0 to 1
   */
  abstract R draw(Dice dice, long item, int room, double progress);

  /** How many items a record holds. */
  int items(R record) {
    return 1;
  }

  /** Writes a record, or in a chain the part before the next one. */
  abstract void write(R record, TextBuffer out);

  /** Writes the part of a chain's record that follows the records inside it. */
  void close(R record, TextBuffer out) {}

  /** The records of a block, in document order. */
  public final List<R> records(Dump dump, long block) {
    Dice dice = new Dice(SplitMix.at(SplitMix.at(dump.seed(), dump.schema().letter()), block));
    long end = Math.min(dump.items(), (block + 1) * BLOCK_ITEMS);
    List<R> records = new ArrayList<>();
    for (long item = block * BLOCK_ITEMS; item < end; item += items(records.getLast())) {
      records.add(draw(dice, item, (int) (end - item), (double) item / dump.items()));
    }
    return records;
  }

  /** A chain draws each block twice: to open its records, and much later to close them. */
  final BlockText text(Dump dump) {
    long blocks = dump.blocks();
    return new BlockText(
        frame.chain() ? 2 * blocks : blocks,
        (out, block) -> {
          if (block < blocks) {
            writeBlock(dump, block, out);
          } else {
            closeBlock(dump, 2 * blocks - 1 - block, out);
          }
        });
  }

  private void writeBlock(Dump dump, long block, TextBuffer out) {
    String before = block == 0 ? frame.head() : frame.between();
    for (R record : records(dump, block)) {
      write(record, out.reserve().ascii(before).reserve());
      before = frame.between();
    }
    out.reserve().ascii(block == dump.blocks() - 1 ? frame.end() : "");
  }

  private void closeBlock(Dump dump, long block, TextBuffer out) {
    for (R record : records(dump, block).reversed()) {
      close(record, out.reserve());
    }
    out.reserve().ascii(block == 0 ? frame.tail() : "");
  }

  /** A version 4 UUID, made from the bits. */
  static TextBuffer uuid(long bits, TextBuffer out) {
    long high = SplitMix.at(bits, 1);
    long low = SplitMix.at(bits, 2);
    out.hex(high >>> 32, 8).character('-').hex(high >>> 16, 4).ascii("-4").hex(high, 3);
    return out.character('-').hex(low >>> 50 | 0x8000, 4).character('-').hex(low, 12);
  }

  /** Forty hexadecimal digits, made from the bits. */
  static TextBuffer sha(long bits, TextBuffer out) {
    return out.hex(bits, 16).hex(SplitMix.at(bits, 1), 16).hex(SplitMix.at(bits, 2), 8);
  }

  /** The same as a string. */
  public static String sha(long bits) {
    return "%016x%016x%08x".formatted(bits, SplitMix.at(bits, 1), (int) SplitMix.at(bits, 2));
  }
}
