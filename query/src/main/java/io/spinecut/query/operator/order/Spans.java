package io.spinecut.query.operator.order;

import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.item.Ledger;
import java.util.Arrays;

/** Totals a ledger's entries over runs of a stack's slots. */
abstract class Spans {
  final Slots slots;

  private Spans(Slots slots) {
    this.slots = slots;
  }

  static Spans of(Slots slots, Ledger<?> ledger, int width, boolean idempotent, Scratch scratch) {
    return ledger instanceof Ledger.Integers<?> integers && integers.sign() == 0
        ? new Sums(slots, scratch)
        : new Doubled(slots, ledger, width, idempotent, scratch);
  }

  /** Puts an entry in a slot, and lets go of those above it. */
  abstract void push(int slot, long entry);

  /** Visits the rows of some steps, replacing the entry of each by the total over its window. */
  abstract void visit(int firstStep, int endStep, long[] entries);

  /** A sum is the difference of two running sums, whatever its width. */
  private static final class Sums extends Spans {
    private final long[] below;

    Sums(Slots slots, Scratch scratch) {
      super(slots);
      below = scratch.stack(slots.size());
      below[0] = 0;
    }

    @Override
    void push(int slot, long entry) {
      below[slot + 1] = below[slot] + entry;
    }

    @Override
    void visit(int firstStep, int endStep, long[] entries) {
      for (int step = firstStep; step < endStep; step++) {
        int row = slots.row(step);
        // A row that isn't counted leaves its slot above the top, where it does no harm.
        push(slots.slot(row), entries[row]);
        int floor = slots.floor(row);
        int top = slots.top(row);
        entries[row] = below[slots.to(floor, top)] - below[slots.from(floor, top)];
      }
    }
  }

  /** Each slot has the totals of the 1, 2, 4 and so on slots that end with it. */
  static final class Doubled extends Spans {
    private final Ledger<?> ledger;
    private final long nothing;
    private final boolean idempotent;
    private final int levels;
    private final long[] table;

    Doubled(Slots slots, Ledger<?> ledger, int width, boolean idempotent, Scratch scratch) {
      super(slots);
      this.ledger = ledger;
      this.nothing = ledger.nothing();
      this.idempotent = idempotent;
      this.levels = level(width) + 1;
      this.table = scratch.stack(levels * slots.size());
    }

    private static int level(int length) {
      return 31 - Integer.numberOfLeadingZeros(length);
    }

    /** Where the total of the 2^level slots before an end is. */
    private int cell(int end, int level) {
      return (end - 1) * levels + level;
    }

    @Override
    void push(int slot, long entry) {
      long total = entry;
      table[cell(slot + 1, 0)] = total;
      for (int level = 1; level < levels && 1 << level <= slot + 1; level++) {
        total = ledger.combine(total, table[cell(slot + 1 - (1 << (level - 1)), level - 1)]);
        table[cell(slot + 1, level)] = total;
      }
    }

    @Override
    void visit(int firstStep, int endStep, long[] entries) {
      for (int step = firstStep; step < endStep; step++) {
        int row = slots.row(step);
        if (levels == 1 || slots.pushes(row) != 0) {
          push(slots.slot(row), entries[row]);
        }
        int floor = slots.floor(row);
        int top = slots.top(row);
        entries[row] = total(slots.from(floor, top), slots.to(floor, top));
      }
    }

    private long total(int from, int to) {
      if (from == to) {
        return nothing;
      }
      int level = level(to - from);
      long total = table[cell(to, level)];
      int end = to - (1 << level);
      if (idempotent && end > from) {
        return ledger.combine(total, table[cell(from + (1 << level), level)]);
      }
      for (; end > from; end -= 1 << level) {
        level = level(end - from);
        total = ledger.combine(total, table[cell(end, level)]);
      }
      return total;
    }

    /** Prepares for the methods below, which are those above with every flow turned round. */
    void clear() {
      Arrays.fill(table, 0, levels * slots.size(), nothing);
    }

    /** Gives an entry to each slot of a run. */
    void give(int from, int to, long entry) {
      for (int end = to; end > from; ) {
        int level = level(end - from);
        add(cell(end, level), entry);
        end -= 1 << level;
      }
    }

    /** Takes all that the top slot has been given. */
    private long pop(int slot) {
      long total = nothing;
      for (int level = Math.min(levels - 1, level(slot + 1)); level >= 0; level--) {
        total = ledger.combine(total, table[cell(slot + 1, level)]);
        table[cell(slot + 1, level)] = nothing;
        if (level > 0) {
          add(cell(slot + 1 - (1 << (level - 1)), level - 1), total);
        }
      }
      return total;
    }

    /** Drops some slots at the top, and leaves to the others what they share with them. */
    void pop(int from, int to) {
      for (int slot = to - 1; slot >= from; slot--) {
        var _ = pop(slot);
      }
    }

    private void add(int cell, long entry) {
      table[cell] = ledger.combine(table[cell], entry);
    }

    /** Goes back over some steps, replacing each row's entry by the total of those that see it. */
    void visitBack(int firstStep, int endStep, long[] entries) {
      for (int step = endStep - 1; step >= firstStep; step--) {
        int row = slots.row(step);
        if (entries[row] != nothing) {
          int floor = slots.floor(row);
          int top = slots.top(row);
          give(slots.from(floor, top), slots.to(floor, top), entries[row]);
        }
        entries[row] = slots.pushes(row) != 0 ? pop(slots.slot(row)) : nothing;
      }
    }
  }
}
