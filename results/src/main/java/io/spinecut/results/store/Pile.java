package io.spinecut.results.store;

import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.Cells;
import io.spinecut.results.rows.ColumnSurvey;
import io.spinecut.results.rows.KeyCopies;
import io.spinecut.tree.error.SpinecutException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Any number of rows, which come in any order, as sorted runs. It holds a few megabytes of them,
 * and puts the rest on a shelf. Piles are written, and added to one another in any order.
 */
public final class Pile {
  /** A block holds whole rows, and a merge has several blocks in memory. */
  private static final int MOST_ROW_BYTES = 4 << 20;

  /** The rows that are sorted at once. */
  private static final int RUN_BYTES = 7 << 20;

  /** Up to here a pile takes its rows along when it is written, which costs less than a file. */
  private static final int CARRIED_BYTES = 64 << 10;

  /** A merge reads a part of many runs, and wastes about a block of each. */
  private static final int BLOCKS_PER_MERGED_RUN = 64;

  /** Wider rows would crowd the disk if they were packed quickly. */
  private static final int NARROW_ROW_BYTES = 160;

  static final int LEAST_BLOCK_BYTES = 16 << 10;

  /** All that it keeps, if its shelf is a sieve. */
  final @Nullable Excerpt excerpt;

  private final Shelf shelf;
  private final boolean lasting;
  private final Runnable pause;
  private final ColumnSurvey[] columns;
  private final @Nullable KeyCopies copies;
  private final Cells cells = new Cells();
  private final NavigableSet<byte[]> cuts = new TreeSet<>(Arrays::compareUnsigned);
  private final List<Run> stored = new ArrayList<>();
  private final List<Run> carried = new ArrayList<>();
  private long carriedBytes;
  private RowSorter sorter = new RowSorter();
  private @Nullable RunWriter writer;
  private byte @Nullable [] nextCut;

  /**
   * @param lasting whether its runs are likely to be parts of the table as they are, because those
   *     of other piles lie wholly before or after them
   */
  public Pile(Shelf shelf, int columns, boolean lasting) {
    this(shelf, columns, lasting, () -> {});
  }

  /** {@code pause} is called about once a millisecond while it sorts. It may wait or throw. */
  public Pile(Shelf shelf, int columns, boolean lasting, Runnable pause) {
    this.pause = pause;
    this.shelf = shelf;
    this.lasting = lasting;
    excerpt = shelf instanceof Sieve sieve ? new Excerpt(sieve) : null;
    copies = shelf instanceof RunShelf ? new KeyCopies() : null;
    this.columns = Stream.generate(ColumnSurvey::new).limit(columns).toArray(ColumnSurvey[]::new);
  }

  /** Adds a row. No key starts with the byte 255, or is the start of a longer one. */
  public void add(Buffer key, Buffer row) {
    if (row.size() > MOST_ROW_BYTES || key.size() > MOST_ROW_BYTES) {
      throw SpinecutException.invalid(
          "ANSWER_TOO_LARGE",
          "one row, and its sort keys, have at most " + MOST_ROW_BYTES + " bytes");
    }
    cells.open(row);
    for (ColumnSurvey column : columns) {
      column.add(cells.next());
    }
    if (excerpt != null) {
      excerpt.add(key, row);
      return;
    }
    sorter.add(key, copies != null ? copies.remove(key, row) : row);
    if (sorter.bytes() >= RUN_BYTES) {
      sort();
    }
  }

  /** Says that the rows of other piles may lie just before this key, so no run is to span it. */
  public void cutAt(byte[] key) {
    cuts.add(key);
  }

  /** Says that rows to come are unlikely to lie among those so far. */
  public void mayEndRun() {
    if (lasting && sorter.bytes() >= RUN_BYTES / 4) {
      sort();
    }
  }

  private void sort() {
    RunWriter runs = writer != null ? writer : new RunWriter(new Packer(shelf, lasting), true);
    writer = runs;
    boolean isNarrow = sorter.bytes() <= (long) NARROW_ROW_BYTES * sorter.rows();
    runs.setPacking(shelf instanceof RunShelf && isNarrow ? Packing.QUICK : Packing.TIGHT);
    if (!lasting) {
      runs.setBlockBytes(Math.max(LEAST_BLOCK_BYTES, sorter.bytes() / BLOCKS_PER_MERGED_RUN));
    }
    nextCut = cuts.isEmpty() ? null : cuts.first();
    sorter.drainTo(
        pause,
        row -> {
          while (nextCut != null && row.compareKeyTo(nextCut) >= 0) {
            runs.endRun();
            nextCut = cuts.higher(nextCut);
          }
          runs.add(row);
        });
    runs.endRun();
  }

  /** Ends the adding of single rows, and returns the runs. */
  List<Run> runs() {
    if (sorter.bytes() > 0) {
      sort();
    }
    sorter = new RowSorter();
    RunWriter written = writer;
    writer = null;
    if (written != null) {
      written.finish(CARRIED_BYTES).forEach(this::add);
    }
    return Stream.concat(stored.stream(), carried.stream()).toList();
  }

  private void add(Run run) {
    if (!run.isCarried()) {
      stored.add(run);
      return;
    }
    carried.add(run);
    carriedBytes += run.blocks().stream().mapToLong(Block::length).sum();
    if (carriedBytes >= Packer.FILE_BYTES) {
      storeCarried();
    }
  }

  void storeCarried() {
    Packer packer = new Packer(shelf, lasting);
    carried.forEach(run -> run.blocks().forEach(packer::add));
    List<Block> blocks = packer.finish(0);
    int from = 0;
    for (Run run : carried) {
      stored.add(new Run(blocks.subList(from, from + run.blocks().size())));
      from += run.blocks().size();
    }
    carried.clear();
    carriedBytes = 0;
  }

  boolean isLasting() {
    return lasting;
  }

  ColumnSurvey column(int index) {
    return columns[index];
  }

  public void write(DataOutput out) throws IOException {
    Run.writeAll(runs(), out);
    if (excerpt != null) {
      excerpt.write(out);
    }
    for (ColumnSurvey column : columns) {
      column.write(out);
    }
  }

  /** Adds a pile that was written. */
  public void absorb(DataInput in) throws IOException {
    Run.readAll(in).forEach(this::add);
    if (excerpt != null) {
      excerpt.absorb(in);
    }
    for (ColumnSurvey column : columns) {
      column.add(ColumnSurvey.read(in));
    }
  }
}
