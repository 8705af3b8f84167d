package io.spinecut.query;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What has been made of the messages that were used last. Caffeine's bound goes by frequency: it
 * would keep finished queries, each used once a task, and drop the one that has just begun.
 */
final class RecentlyUsed<V> {
  static final int MAX_ENTRIES = 128;
  static final int MAX_KEY_BYTES = 4 << 20;
  private static final long LIFETIME_NANOS = Duration.ofSeconds(30).toNanos();

  private final SequencedSet<Entry> entries = new LinkedHashSet<>();
  private long weight;

  /** A table takes about so many times the bytes of the message that it was read from. */
  private static final int TABLE_GROWTH = 4;

  /** Its value is made once, by the first thread to ask, while others wait. */
  private final class Entry {
    final byte[] message;

    /** The arrays, by identity, that were found to equal the message. */
    private final Set<Object> copies = Collections.newSetFromMap(new WeakHashMap<>(2));

    long usedAt;
    long bytes;
    private @Nullable V value;

    Entry(byte[] message) {
      this.message = message;
      bytes = message.length;
    }

    boolean isFor(byte[] other) {
      return other.length == message.length
          && (other == message
              || copies.contains(other)
              || (Arrays.equals(message, other) && copies.add(other)));
    }

    int weight() {
      return Math.clamp(bytes, MAX_KEY_BYTES / MAX_ENTRIES, MAX_KEY_BYTES / 2);
    }

    synchronized V value(Supplier<V> make) {
      if (value == null) {
        value = make.get();
      }
      return value;
    }
  }

  /** The caller must not change the message afterwards. */
  V get(byte[] message, Supplier<V> make) {
    return entry(message).value(make);
  }

  /** The same for a value with tables, which may have come from elsewhere than its message. */
  V get(byte[] message, Supplier<V> make, ToLongFunction<V> tableBytes) {
    Entry entry = entry(message);
    return entry.value(() -> {
      V value = make.get();
      weigh(entry, tableBytes.applyAsLong(value) / TABLE_GROWTH);
      return value;
    });
  }

  /** The next use makes room. */
  private synchronized void weigh(Entry entry, long bytes) {
    if (bytes > entry.bytes && entries.contains(entry)) {
      weight -= entry.weight();
      entry.bytes = bytes;
      weight += entry.weight();
    }
  }

  /** Every task asks, and a message may hold a table of megabytes, so none is ever hashed. */
  private Entry find(byte[] message) {
    for (Entry known : entries.reversed()) {
      if (known.isFor(message)) {
        return known;
      }
    }
    Entry fresh = new Entry(message);
    weight += fresh.weight();
    return fresh;
  }

  private synchronized Entry entry(byte[] message) {
    Entry entry = find(message);
    entries.addLast(entry);
    entry.usedAt = System.nanoTime();
    while (weight > MAX_KEY_BYTES || entry.usedAt - entries.getFirst().usedAt > LIFETIME_NANOS) {
      weight -= entries.removeFirst().weight();
    }
    return entry;
  }

  synchronized void clear() {
    entries.clear();
    weight = 0;
  }
}
