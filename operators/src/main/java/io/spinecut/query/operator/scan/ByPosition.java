package io.spinecut.query.operator.scan;

import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values of some nodes, by their positions in the document. Joining two takes constant time,
 * and they are sorted when they are first read.
 */
public sealed interface ByPosition<V> {
  /** About what one takes of the heap. */
  int BYTES_PER_ENTRY = 64;

  /** How many values it has. */
  long size();

  /** One node's value. */
  record Entry<V>(long position, V value) implements ByPosition<V> {
    @Override
    public long size() {
      return 1;
    }
  }

  /** The positions ascend. */
  record Sorted<V>(List<Entry<V>> entries) implements ByPosition<V> {
    @Override
    public long size() {
      return entries.size();
    }
  }

  /** The values of two others. */
  final class Both<V> implements ByPosition<V> {
    private final ByPosition<V> left;
    private final ByPosition<V> right;
    private final long size;
    private volatile @Nullable List<Entry<V>> sorted;

    private Both(ByPosition<V> left, ByPosition<V> right) {
      this.left = left;
      this.right = right;
      size = left.size() + right.size();
    }

    @Override
    public long size() {
      return size;
    }

    private List<Entry<V>> leaves() {
      Heap.expect(BYTES_PER_ENTRY * size);
      List<Entry<V>> entries = new ArrayList<>(Math.toIntExact(size));
      Deque<ByPosition<V>> pending = new ArrayDeque<>(2);
      for (ByPosition<V> next = this; next != null; next = pending.poll()) {
        switch (next) {
          case Entry<V> entry -> entries.add(entry);
          case Sorted<V> all -> entries.addAll(all.entries);
          case Both<V> both -> {
            pending.push(both.left);
            pending.push(both.right);
          }
        }
      }
      return entries;
    }
  }

  /** Where a node has several values, it has their total. */
  record Union<V>(Combiner<V> values) implements Combiner<ByPosition<V>> {
    @Override
    public ByPosition<V> combine(ByPosition<V> left, ByPosition<V> right) {
      return new Both<>(left, right);
    }

    /** One for each node, in document order. */
    List<Entry<V>> entries(ByPosition<V> all) {
      return switch (all) {
        case Entry<V> entry -> List.of(entry);
        case Sorted<V> sorted -> sorted.entries;
        case Both<V> both -> {
          List<Entry<V>> known = both.sorted;
          if (known == null) {
            known = merged(both.leaves());
            both.sorted = known;
          }
          yield known;
        }
      };
    }

    private List<Entry<V>> merged(List<Entry<V>> entries) {
      entries.sort(Comparator.comparingLong(Entry::position));
      int last = 0;
      for (int at = 1; at < entries.size(); at++) {
        Entry<V> kept = entries.get(last);
        Entry<V> next = entries.get(at);
        if (next.position == kept.position) {
          entries.set(last, new Entry<>(kept.position, values.combine(kept.value, next.value)));
        } else {
          entries.set(++last, next);
        }
      }
      entries.subList(last + 1, entries.size()).clear();
      return entries;
    }

    @Override
    public ByPosition<V> detach(ByPosition<V> all) {
      return new Sorted<>(
          entries(all).stream()
              .map(it -> new Entry<>(it.position, values.detach(it.value)))
              .toList());
    }

    @Override
    public boolean grows() {
      return true;
    }

    @Override
    public long growth(ByPosition<V> all) {
      return BYTES_PER_ENTRY * all.size();
    }

    @Override
    public String title() {
      return values.title() + " by node";
    }

    @Override
    public void write(ByPosition<V> all, DataOutput out) throws IOException {
      List<Entry<V>> entries = entries(all);
      Wire.writeLong(out, entries.size());
      for (Entry<V> entry : entries) {
        Wire.writeLong(out, entry.position);
        values.write(entry.value, out);
      }
    }

    @Override
    public ByPosition<V> read(DataInput in) throws IOException {
      List<Entry<V>> entries = new ArrayList<>();
      for (int left = Wire.readInt(in); left > 0; left--) {
        entries.add(new Entry<>(Wire.readLong(in), values.read(in)));
      }
      return new Sorted<>(entries);
    }
  }
}
