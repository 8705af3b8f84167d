package io.spinecut.cluster.catalog.state;

import com.google.protobuf.Int64Value;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Counts that are kept as the records change, so that no command has to read a table to get one.
 * They begin with format 5, since voters of earlier releases would not keep them.
 */
final class Tallies {
  /** What is counted. The names are stored. */
  enum Of {
    /** By upload ID. */
    HOLDS,
    /** The groups that have a copy on a disk, by its ID. */
    GROUPS,
    /** By upload ID. */
    PROGRESS_BYTES,
    /** The other versions that name an upload's chunks, by its ID. */
    SHARERS,
    /** From format 6: removals by users, and conversions. It only rises. */
    RETIREMENTS,
    /** From format 6: the large options of the queries that have not expired, by user. */
    OPTION_BYTES,
    LIVE_ADMIN_TOKENS,
    SUSPENDED_RETENTIONS
  }

  /** The key of a count that is of the whole catalog. */
  static final String ALL = "";

  private final Timeline timeline;
  private final Table<Int64Value> counts;

  Tallies(Store store, Timeline timeline) {
    this.timeline = timeline;
    counts = new Table<>(store, "tally", Int64Value.parser());
  }

  /** The count, or in an earlier format what {@code counting} gives. */
  long get(Of subject, String key, LongSupplier counting) {
    return timeline.isTallied() ? get(subject, key) : counting.getAsLong();
  }

  long get(Of subject, String key) {
    return counts.get(subject.name(), key).map(Int64Value::getValue).orElse(0L);
  }

  void add(Of subject, String key, long change) {
    if (change == 0 || !timeline.isTallied()) {
      return;
    }
    long count = get(subject, key) + change;
    if (count == 0) {
      counts.delete(subject.name(), key);
    } else {
      counts.put(Int64Value.of(count), subject.name(), key);
    }
  }

  void addAll(Of subject, Map<String, Long> changes) {
    changes.forEach((key, change) -> add(subject, key, change));
  }
}
