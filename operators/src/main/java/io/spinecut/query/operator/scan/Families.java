package io.spinecut.query.operator.scan;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Transfer;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.query.operator.scan.ByPosition.Entry;
import io.spinecut.query.operator.scan.LocalPairs.OfPartners;
import io.spinecut.query.physical.Frame;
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
 *
 * <p>The first slots are those of the {@link NearPartners}. The others, the <i>far</i> ones, get
 * their values from objects that have been carried to the family's first row.
 */
final class Families implements Parts.Values<Datum> {
  private static final int MOST_PAIRS = 1 << 20;
  private static final int BYTES_PER_PAIR = 32;

  /**
   * A far one: its first row, and the slots from that of its first partner to the next family's.
   */
  private record Family(int row, int firstSlot, int endSlot) {}

  private final Frame owners;
  private final List<Family> families = new ArrayList<>();
  private final IdentityHashMap<Object, Object> made = new IdentityHashMap<>();
  private final int[] starts;
  private int[] slots = {};
  private long[] positions = {};
  private int slotCount;
  private final @Nullable NearPartners near;
  private final int nearSlots;
  private int @Nullable [] partnerRows;

  /** Throws {@code TOO_MANY_PAIRS}. */
  Families(Frame owners, Cells<ByPosition<BigDecimal>> partners) {
    this.owners = owners;
    Scratch scratch = owners.scratch();
    long[] rows = scratch.and(partners.valid(), owners.real());
    starts = new int[scratch.rows() + 1];
    near = NearPartners.of(scratch, partners, rows);
    nearSlots = near == null ? 0 : near.slotCount;
    slotCount = nearSlots;
    ByPosition<BigDecimal> last = null;
    int pairs = 0;
    int filled = 0;
    for (int row = scratch.next(rows, 0); row >= 0; row = scratch.next(rows, row + 1)) {
      Arrays.fill(starts, filled, row + 1, pairs);
      filled = row + 1;
      if (near != null && near.serve(row)) {
        pairs = addPairs(pairs, near.firstSlot(row), near.endSlot(row));
        continue;
      }
      ByPosition<BigDecimal> own = partners.values().apply(row);
      // Equal partners that aren't the same object only take more slots.
      if (own != last) {
        addFamily(row, LocalPairs.NUMBERS.entries(own));
        last = own;
      }
      pairs = addPairs(pairs, families.getLast().firstSlot, families.getLast().endSlot);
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

  private int addPairs(int before, int firstSlot, int endSlot) {
    int after = before + endSlot - firstSlot;
    if (after > MOST_PAIRS) {
      throw SpinecutException.invalid("TOO_MANY_PAIRS", "a few keys have too many pairs");
    }
    if (after > slots.length) {
      Heap.expect((long) BYTES_PER_PAIR * after);
      slots = Arrays.copyOf(slots, 2 * after);
    }
    for (int pair = before; pair < after; pair++) {
      slots[pair] = firstSlot + pair - before;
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
    int slot = slots[pair];
    return near != null && slot < nearSlots
        ? Nodes.positionOf(near.frame, near.rowBySlot[slot])
        : positions[slot];
  }

  boolean hasFarPartners() {
    return !families.isEmpty();
  }

  /** The frame of the near partners, unless there are none or none has a value. */
  @Nullable Frame nearFrame(OfPartners<?> values) {
    return near == null || near.frame.isRuledOut(values.own()) ? null : near.frame;
  }

  /** From the rows of that frame to the pairs whose partner is near. */
  Transfer fromNearPartners(Frame pairs) {
    NearPartners known = requireNonNull(near);
    Scratch scratch = pairs.scratch();
    long[] targets = pairs.real();
    if (hasFarPartners()) {
      targets = scratch.copy(targets);
      scratch.retain(targets, pair -> slots[pair] < nearSlots);
    }
    return Transfer.byRow(
        known.frame.scratch(), known.mask, scratch, targets, () -> partnerRows(known));
  }

  private int[] partnerRows(NearPartners known) {
    if (partnerRows == null) {
      partnerRows = new int[starts[starts.length - 1]];
      for (int pair = 0; pair < partnerRows.length; pair++) {
        partnerRows[pair] = slots[pair] < nearSlots ? known.rowBySlot[slots[pair]] : 0;
      }
    }
    return partnerRows;
  }

  /** Each partner's value. */
  <V> List<@Nullable V> bySlot(OfPartners<V> column) {
    return this.<List<@Nullable V>>once(
        column,
        () -> {
          List<@Nullable V> values = farValues(column);
          if (near != null && nearFrame(column) instanceof Frame frame) {
            Cells<V> cells = frame.get(column.own());
            for (int slot = 0; slot < nearSlots; slot++) {
              values.set(slot, cells.get(near.rowBySlot[slot]));
            }
          }
          return values;
        });
  }

  /** The same with null for the near partners. */
  <V> List<@Nullable V> byFarSlot(OfPartners<V> column) {
    return this.<List<@Nullable V>>once(column.carried(), () -> farValues(column));
  }

  /** What is made of a column outlasts each frame of the pairs. */
  @SuppressWarnings("unchecked") // One key is always made into the same thing.
  private <T> T once(Object key, Supplier<T> maker) {
    return (T) made.computeIfAbsent(key, _ -> maker.get());
  }

  private <V> List<@Nullable V> farValues(OfPartners<V> column) {
    List<@Nullable V> values = Cells.slots(slotCount);
    for (Family family : families) {
      if (owners.get(column.carried()).get(family.row) instanceof ByPosition<V> own) {
        align(family, column.union().entries(own), values);
      }
    }
    return values;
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
