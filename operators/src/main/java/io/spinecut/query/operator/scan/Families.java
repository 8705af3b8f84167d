package io.spinecut.query.operator.scan;

import io.spinecut.query.column.Cells;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.scan.ByPosition.Entry;
import io.spinecut.query.operator.scan.ByPosition.Union;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Parts;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@link LocalPairs} of one tile. Rows that share their partners are a family, and each of its
 * partners has a slot. So a partner's value is found once, however many pairs it is in.
 */
final class Families implements Parts.Values<Datum> {
  private static final int MOST_PAIRS = 1 << 20;
  private static final int BYTES_PER_PAIR = 32;

  /** Its first row, and the slots from that of its first partner to the next family's. */
  private record Family(int row, int firstSlot, int endSlot) {}

  private final Frame owners;
  private final List<Family> families = new ArrayList<>();
  private final IdentityHashMap<Operator<?>, Object> made = new IdentityHashMap<>();
  private final int[] starts;
  private int[] slots = {};
  private long[] positions = {};
  private int slotCount;

  /** Throws {@code TOO_MANY_PAIRS}. */
  Families(Frame owners, Cells<ByPosition<BigDecimal>> partners) {
    this.owners = owners;
    Scratch scratch = owners.scratch();
    long[] rows = scratch.and(partners.valid(), owners.real());
    starts = new int[scratch.rows() + 1];
    ByPosition<BigDecimal> last = null;
    int pairs = 0;
    int filled = 0;
    for (int row = scratch.next(rows, 0); row >= 0; row = scratch.next(rows, row + 1)) {
      ByPosition<BigDecimal> own = partners.values().apply(row);
      // Equal partners that aren't the same object only take more slots.
      if (own != last) {
        addFamily(row, LocalPairs.NUMBERS.entries(own));
        last = own;
      }
      Arrays.fill(starts, filled, row + 1, pairs);
      filled = row + 1;
      pairs = addPairs(pairs, families.getLast());
    }
    Arrays.fill(starts, filled, starts.length, pairs);
  }

  private void addFamily(int row, List<Entry<BigDecimal>> partners) {
    families.add(new Family(row, slotCount, slotCount + partners.size()));
    if (slotCount + partners.size() > positions.length) {
      positions = Arrays.copyOf(positions, 2 * (slotCount + partners.size()));
    }
    for (Entry<BigDecimal> partner : partners) {
      positions[slotCount++] = partner.position();
    }
  }

  private int addPairs(int before, Family family) {
    int after = before + family.endSlot - family.firstSlot;
    if (after > MOST_PAIRS) {
      throw SpinecutException.invalid("TOO_MANY_PAIRS", "a few keys have too many pairs");
    }
    if (after > slots.length) {
      Heap.expect((long) BYTES_PER_PAIR * after);
      slots = Arrays.copyOf(slots, 2 * after);
    }
    for (int pair = before; pair < after; pair++) {
      slots[pair] = family.firstSlot + pair - before;
    }
    return after;
  }

  Parts.Split<Datum> split() {
    return new Parts.Split<>(owners, starts, this);
  }

  @Override
  public Datum of(int owner, int part) {
    return Datum.Plain.EMPTY;
  }

  /** Each pair's partner. */
  int[] slots() {
    return slots;
  }

  long positionOf(int pair) {
    return positions[slots[pair]];
  }

  /** What is made of a column of the owners. It outlasts each frame of the pairs. */
  @SuppressWarnings("unchecked") // One column is always made into the same thing.
  <T> T once(Operator<?> column, Supplier<T> maker) {
    return (T) made.computeIfAbsent(column, _ -> maker.get());
  }

  /** Each partner's value, from those that the owners have of all their partners. */
  <V> List<@Nullable V> bySlot(Union<V> union, Operator<Cells<ByPosition<V>>> column) {
    return once(
        column,
        () -> {
          List<@Nullable V> values = Cells.slots(slotCount);
          Cells<ByPosition<V>> cells = slotCount == 0 ? Cells.none() : owners.get(column);
          for (Family family : families) {
            if (cells.get(family.row) instanceof ByPosition<V> own) {
              align(family, union.entries(own), values);
            }
          }
          return values;
        });
  }

  private <V> void align(Family family, List<Entry<V>> entries, List<@Nullable V> values) {
    int slot = family.firstSlot;
    for (Entry<V> entry : entries) {
      while (slot < family.endSlot && positions[slot] < entry.position()) {
        slot++;
      }
      if (slot < family.endSlot && positions[slot] == entry.position()) {
        values.set(slot, entry.value());
      }
    }
  }

  /** The pairs whose partner has a value. */
  long[] having(Frame pairs, List<? extends @Nullable Object> values) {
    if (!values.contains(null)) {
      return pairs.real();
    }
    long[] valid = pairs.scratch().emptyMask();
    for (int pair = 0; pair < starts[starts.length - 1]; pair++) {
      if (values.get(slots[pair]) != null) {
        Bits.set(valid, pair);
      }
    }
    return valid;
  }
}
