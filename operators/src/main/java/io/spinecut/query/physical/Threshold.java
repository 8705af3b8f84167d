package io.spinecut.query.physical;

import java.util.Map;
import java.util.function.Supplier;

/**
 * The sizes at which the engine starts to take a shortcut, beside those of the exchange's settings.
 * None changes an answer. Tests lower them, so that small documents take the ways of large ones.
 */
public enum Threshold {
  /** Exchanging fewer rows of a join takes less time than the pass that makes a filter. */
  FILTERED_ROWS(20_000),
  /** A filter of so few keys costs little anywhere, and may skip tiles. */
  FEW_FILTER_KEYS(50_000),
  /** With more keys than this, a filter passes all. */
  MOST_FILTER_KEYS(4_000_000),
  /** Asking a tile's index about more values costs about as much as reading the tile. */
  VALUES_SOUGHT(500),
  /** The rows in a slice of a hot key: about a partition's worth. */
  SLICE_ROWS(16_000),
  /** The same where keys are counted. A partition has been crowded, so the rows may be wide. */
  COUNTED_SLICE_ROWS(4_000),
  /** A partition that takes less heap is not crowded. */
  CROWDED_BYTES(24 << 20),
  /** So many values are sorted by their slots before they go into a table that no cache holds. */
  STREAMED_VALUES(1 << 14),
  /** The values in such a table. */
  UNCACHED_VALUES(1 << 18),
  /** So few numbers around a quantile cost less to list than a further pass. */
  FEW_NUMBERS(100_000),
  /** The same for one group among many. */
  FEW_NUMBERS_OF_A_GROUP(20_000),
  /** A worker that has kept so many groups makes larger runs, since each is read in parts. */
  KEPT_GROUPS(40_000_000),
  /** With so many pieces, writing the tasks' inputs takes long enough to share among threads. */
  PARALLEL_PIECES(20_000),
  /** Each of a row's keys carries all of them along, if it has no more than this. */
  CARRIED_KEYS(32),
  /**
   * Combining several equalities' values may give a row so many keys for each of its most values.
   */
  KEYS_FOR_A_VALUE(32),
  /** A text of so many bytes is searched again for each value that is compared with its words. */
  SEARCHED_BYTES(4_096),

  /**
   * With so many tasks for each worker, a top ten gains more from a cutoff than its round costs.
   */
  TASKS_FOR_A_CUTOFF(40);

  private static final ScopedValue<Map<Threshold, Integer>> LOWERED = ScopedValue.newInstance();

  private final int usual;

  Threshold(int usual) {
    this.usual = usual;
  }

  public int get() {
    return LOWERED.isBound() ? LOWERED.get().getOrDefault(this, usual) : usual;
  }

  /** Does some work on the calling thread with other sizes, each of them at least 1. */
  public static <T> T lowered(Map<Threshold, Integer> sizes, Supplier<T> work) {
    return ScopedValue.where(LOWERED, sizes).call(work::get);
  }
}
