package io.spinecut.query.operator.sink;

import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.item.Ordering;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.SequencedCollection;
import java.util.TreeSet;

/**
 * The first entries in some order, up to a number and a total size. The entry that crosses the size
 * is the last one kept, so what remains doesn't depend on the order in which entries were added.
 */
public final class Shortlist {
  private static final int RANK_DIGITS = 19;

  /**
   * One row: its sort keys, its {@link Grouping#tieBreak}, its position in the document or among
   * the groups, and its values.
   */
  public record Entry(List<Datum> keys, List<Datum> tieBreak, long position, List<Datum> values) {
    /** The order of rows whose keys tie. */
    public static final Comparator<Entry> NATURAL_ORDER =
        Comparator.comparing(Entry::tieBreak, Ordering.ASCENDING)
            .thenComparingLong(Entry::position);

    long characters() {
      long characters = 0;
      for (Datum datum : keys) {
        // A short number takes no room of its own, and may be a rank that the query never named.
        boolean isShort = datum instanceof Datum.Decimal && datum.characters() <= RANK_DIGITS;
        characters += isShort ? 0 : datum.characters();
      }
      for (Datum datum : values) {
        characters += datum.characters();
      }
      return characters;
    }

    long footprint() {
      return 2 * characters()
          + Datum.OVERHEAD_BYTES * (1 + keys.size() + tieBreak.size() + values.size());
    }
  }

  private final Comparator<Entry> order;
  private final NavigableSet<Entry> entries;
  private final int maxEntries;
  private final long maxCharacters;
  private long characters;

  Shortlist(Comparator<Entry> order, int maxEntries, long maxCharacters) {
    this.order = order;
    this.entries = new TreeSet<>(order);
    this.maxEntries = maxEntries;
    this.maxCharacters = maxCharacters;
  }

  /**
   * The entries kept, which are fewer than were asked for if they are {@linkplain #isTooLarge
   * large}.
   */
  public SequencedCollection<Entry> entries() {
    return entries;
  }

  /** All the entries that were asked for, or an error if they are too large. */
  public SequencedCollection<Entry> whole() {
    if (isTooLarge()) {
      throw SpinecutException.invalid(
          "RESULT_TOO_LARGE",
          "the rows to be sorted, joined or skipped over hold more than "
              + maxCharacters
              + " characters; return shorter values, with substring, or fewer rows");
    }
    return entries;
  }

  public boolean isTooLarge() {
    return characters > maxCharacters;
  }

  public long characters() {
    return characters;
  }

  /** Takes out the entries that another list has too. */
  public void removeAll(Shortlist others) {
    for (Entry entry : others.entries) {
      characters -= entries.remove(entry) ? entry.characters() : 0;
    }
  }

  public Comparator<Entry> order() {
    return order;
  }

  /** A list of just the last entry. */
  public Shortlist onlyLast() {
    Shortlist last = new Shortlist(order, 1, maxCharacters);
    last.add(entries.last());
    return last;
  }

  int maxEntries() {
    return maxEntries;
  }

  public boolean isFull() {
    return entries.size() == maxEntries || isTooLarge();
  }

  public boolean admits(Entry entry) {
    return !isFull() || !entries.isEmpty() && order.compare(entry, entries.last()) < 0;
  }

  void add(Entry entry) {
    if (entries.add(entry)) {
      characters += entry.characters();
      Heap.expect(entry.footprint());
    }
    while (entries.size() > maxEntries
        || isTooLarge() && characters - entries.last().characters() > maxCharacters) {
      characters -= entries.removeLast().characters();
    }
  }
}
