package io.spinecut.results.store;

import io.spinecut.results.rows.Rows;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * The work of making one run of the rows that some runs have in a range of keys. It is a pure
 * function, bar the names of the files that it writes.
 *
 * @param runs in the order of their lower bounds
 * @param from the least key
 * @param to the key that all are less than, or empty for none
 * @param last whether the rows then have their final order
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record Merge(List<Run> runs, byte[] from, byte[] to, boolean last) {
  /** How many runs are read before any of their rows is due. */
  private static final int RUNS_AHEAD = 16;

  /** With these, a {@link KeyRange} can read a hundred runs, which saves merging them again. */
  private static final int SMALL_BLOCK_BYTES = 64 << 10;

  /** How many it reads. */
  public long bytes() {
    return runs.stream().mapToLong(Run::bytes).sum();
  }

  /** Merges here and now. The run may have no blocks. */
  public Run run(Shelf shelf) {
    return run(shelf, 0);
  }

  /** The same. If the run has so few bytes, its blocks carry them. */
  Run run(Shelf shelf, int carriedBytes) {
    return write(new RunWriter(new Packer(shelf, last), !last), shelf, carriedBytes, () -> {});
  }

  /** The same with its blocks in memory. */
  public Merge fetchedFrom(Shelf shelf) {
    List<Block> blocks = Blocks.fetch(Run.joining(runs), shelf);
    List<Run> fetched = new ArrayList<>();
    int at = 0;
    for (Run run : runs) {
      fetched.add(new Run(blocks.subList(at, at + run.blocks().size())));
      at += run.blocks().size();
    }
    return new Merge(fetched, from, to, last);
  }

  /**
   * Once it is fetched, merges on this thread into blocks that carry their rows.
   *
   * @param pause is called for each row, and may wait
   */
  public Run runInMemory(Runnable pause) {
    RunWriter out = new RunWriter(new Packer(NoShelf.INSTANCE, last), !last);
    out.setBlockBytes(SMALL_BLOCK_BYTES);
    return write(out, NoShelf.INSTANCE, 0, pause);
  }

  private Run write(RunWriter out, Shelf shelf, int carriedBytes, Runnable pause) {
    forEachRow(
        shelf,
        row -> {
          pause.run();
          out.add(row);
        });
    return Run.joining(out.finish(carriedBytes));
  }

  void forEachRow(Shelf shelf, Consumer<Rows> reader) {
    Iterator<Cursor> due =
        runs.stream().allMatch(Run::isCarried)
            ? runs.stream().map(run -> new Cursor(run, shelf)).iterator()
            : new Ahead<>(runs.iterator(), RUNS_AHEAD, run -> new Cursor(run, shelf));
    Tournament open = new Tournament(runs.size());
    int opened = 0;
    while (opened < runs.size() || !open.isEmpty()) {
      // A run is opened only when it is due, so runs that follow one another take no memory.
      if (opened < runs.size()
          && (open.isEmpty() || open.least().compareKeyTo(runs.get(opened).low()) >= 0)) {
        Cursor cursor = due.next();
        opened++;
        if (cursor.skipTo(from)) {
          open.add(cursor);
        }
        continue;
      }
      Rows row = open.least();
      if (to.length > 0 && row.compareKeyTo(to) >= 0) {
        break;
      }
      reader.accept(row);
      open.advance();
    }
  }

  public void write(DataOutput out) throws IOException {
    Run.writeAll(runs, out);
    Block.writeBytes(out, from);
    Block.writeBytes(out, to);
    out.writeBoolean(last);
  }

  public static Merge read(DataInput in) throws IOException {
    return new Merge(Run.readAll(in), Block.readBytes(in), Block.readBytes(in), in.readBoolean());
  }
}
