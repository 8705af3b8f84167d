package io.spinecut.query.kernel;

import io.spinecut.tree.bits.Bits;
import org.jspecify.annotations.Nullable;

/**
 * Ties the rows of a path that repeats, its <i>items</i>, to those of its parent. Each parent's
 * items are one run, and the runs are in the order of the parents. So a mask goes from one side to
 * the other a word at a time, and no step looks at the tile's shape.
 */
public final class Runs {
  /** The scratch of the parents' rows. */
  public final Scratch parents;

  public final Scratch items;
  private final long[] holders;
  private final long[] firsts;
  private int @Nullable [] parentOfItem;

  /** Takes the masks of the parents that have a run, and of each run's first item. */
  public Runs(Scratch parents, long[] holders, Scratch items, long[] firsts) {
    this.parents = parents;
    this.holders = holders;
    this.items = items;
    this.firsts = firsts;
  }

  /** The parents of some items, as a new array. */
  public long[] parentsOf(long[] marks) {
    long[] byRun = items.mask();
    long[] found = parents.mask();
    Bits.extract(items.or(marks, later(marks)), lasts(firsts, items.rows()), items.rows(), byRun);
    Bits.deposit(byRun, holders, parents.rows(), found);
    return found;
  }

  /** The items of some parents, as a new array. */
  public long[] itemsOf(long[] marks) {
    if (parents.isWithin(holders, marks)) {
      return items.copy(items.all());
    }
    long[] byRun = parents.mask();
    long[] starts = items.mask();
    Bits.extract(marks, holders, parents.rows(), byRun);
    Bits.deposit(byRun, firsts, items.rows(), starts);
    return Bits.or(starts, later(starts), starts, items.rows());
  }

  /** The items that see a marked one of their run, on an axis of siblings. */
  public long[] seeing(Axis axis, long[] marks) {
    if (axis == Axis.PRECEDING_SIBLING) {
      return later(marks);
    }
    long[] last = lastOf(marks);
    return items.andNot(itemsOf(parentsOf(marks)), items.or(last, later(last)));
  }

  /** The same, with none of the stops between the item and the mark. */
  public long[] seeingUpTo(Axis axis, long[] marks, long[] stops) {
    int rows = items.rows();
    if (axis == Axis.PRECEDING_SIBLING) {
      long[] reached = Ripples.forward(marks, items.or(firsts, stops), items.mask(), rows);
      return Bits.andNot(reached, firsts, reached, rows);
    }
    // A stretch runs up to the next mark, stop or run, and all its items see that one.
    long[] starts = items.or(firsts, items.or(marks, stops));
    long[] lastsBeforeMarks = lasts(items.andNot(marks, firsts), rows);
    Bits.clear(lastsBeforeMarks, rows - 1);
    long[] byStretch = items.mask();
    long[] seeing = items.mask();
    Bits.extract(lastsBeforeMarks, lasts(starts, rows), rows, byStretch);
    Bits.deposit(byStretch, starts, rows, seeing);
    long[] reached = Ripples.forward(seeing, starts, items.mask(), rows);
    return Bits.or(seeing, Bits.andNot(reached, starts, reached, rows), seeing, rows);
  }

  /** The first marked item of each run. */
  public long[] firstOf(long[] marks) {
    return items.andNot(marks, later(marks));
  }

  public long[] lastOf(long[] marks) {
    Selection marked = items.exactly(marks);
    return marked.count() == 0
        ? marks
        : marked.unpack(lasts(marked.pack(firstOf(marks)), marked.count()));
  }

  /**
   * From numbers that are packed for some items, the sums (sign 0), maxima (1) or minima (-1) of
   * their runs, packed for their parents. The bound is on those.
   */
  public Integers totals(Integers values, Selection packing, int sign, long bound) {
    long[] starts = packing.pack(firstOf(packing.mask()));
    int runs = Bits.count(starts, packing.count());
    if (runs == packing.count()) {
      return values.copyTo(parents);
    }
    Integers totals =
        sign == 0
            ? values.runSums(lasts(starts, packing.count()), runs, bound)
            : values.runExtremes(starts, runs, sign);
    return totals.copyTo(parents);
  }

  /** From numbers that are packed for the parents of some items, the same packed for those. */
  public Integers handDown(Integers values, Selection packing) {
    return values.repeat(packing.pack(firstOf(packing.mask())), packing.count(), items);
  }

  /** By item. */
  public int[] parentOfItem() {
    if (parentOfItem == null) {
      int[] listed = parents.ints();
      int[] found = items.ints();
      var _ = Bits.list(holders, parents.rows(), listed);
      for (int item = 0, run = -1, count = items.rows(); item < count; item++) {
        run += (int) (firsts[item >>> 6] >>> item) & 1;
        found[item] = listed[run];
      }
      parentOfItem = found;
    }
    return parentOfItem;
  }

  /** On the row of each parent of some items, the first of those. */
  public int[] itemOfParent(long[] marks) {
    int[] above = parents.ints();
    int[] below = items.ints();
    int[] found = parents.ints();
    var _ = Bits.list(parentsOf(marks), parents.rows(), above);
    for (int at = 0, count = Bits.list(firstOf(marks), items.rows(), below); at < count; at++) {
      found[above[at]] = below[at];
    }
    return found;
  }

  /** The items that follow a marked one in their run. */
  private long[] later(long[] marks) {
    long[] reached = Ripples.forward(marks, firsts, items.mask(), items.rows());
    return Bits.andNot(reached, firsts, reached, items.rows());
  }

  /** The last places of runs, given their first among so many. */
  private long[] lasts(long[] starts, int places) {
    long[] ends = items.mask();
    int last = Bits.words(places) - 1;
    for (int word = 0; word < last; word++) {
      ends[word] = starts[word] >>> 1 | starts[word + 1] << 63;
    }
    ends[last] = starts[last] >>> 1;
    Bits.set(ends, places - 1);
    return ends;
  }
}
