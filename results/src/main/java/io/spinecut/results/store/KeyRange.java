package io.spinecut.results.store;

import io.spinecut.results.rows.Cells;
import io.spinecut.results.rows.KeyCopies;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * The rows that some sorted runs have in a range of keys. There is at least one.
 *
 * @param merge gives them, after some earlier rows unless it is the first range
 * @param start the least key
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record KeyRange(Merge merge, byte[] start) {
  /**
   * Cuts all rows of some runs into ranges of about so many bytes, in order.
   *
   * @param home names the place where a run is stored
   * @param merger merges some of the runs first, if so many overlap that a range would mostly read
   *     the rows of others. If it can, it is given merges whose runs have one home
   */
  public static List<KeyRange> of(
      List<Run> runs,
      long bytes,
      ToLongFunction<Run> home,
      Function<List<Merge>, List<Run>> merger) {
    return new MergePlan(merger).keyRanges(runs, bytes, home);
  }

  /** The same with its blocks in memory. */
  public KeyRange fetchedFrom(Shelf shelf) {
    return new KeyRange(merge.fetchedFrom(shelf), start);
  }

  /**
   * Once it is fetched, hands over the rows' cells in order on this thread.
   *
   * @param earlier takes those just before the range
   */
  public void forEachRow(Consumer<Cells> earlier, Consumer<Cells> reader) {
    var copies = new KeyCopies();
    merge.forEachRow(
        NoShelf.INSTANCE,
        row -> (row.compareKeyTo(start) < 0 ? earlier : reader).accept(copies.restore(row)));
  }

  public void write(DataOutput out) throws IOException {
    merge.write(out);
    Block.writeBytes(out, start);
  }

  public static KeyRange read(DataInput in) throws IOException {
    return new KeyRange(Merge.read(in), Block.readBytes(in));
  }
}
