package io.spinecut.tree.write;

import io.spinecut.tree.Limb;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.bits.PlaneWriter;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.format.v3.ClockForm;
import io.spinecut.tree.format.v3.MixedForms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;

/** Turns a column of timestamps into ticks of one form, or instants with {@link MixedForms}. */
final class TimeEncoder {
  private static final int TABLE_BITS = 10;

  private final PlaneWriter planes = new PlaneWriter();
  private final SortedCells cells;
  private final List<ClockForm> forms = new ArrayList<>();

  // By form.
  private final long[] keys = new long[MixedForms.MAX_COUNT];
  private final int[] firstSlots = new int[MixedForms.MAX_COUNT];

  /** A hash table of the forms' indexes plus one. */
  private final short[] table = new short[1 << TABLE_BITS];

  /** By slot, the index of its form. */
  private int[] choices = {};

  private int first;
  private int count;
  private int scale;

  TimeEncoder(SortedCells cells) {
    this.cells = cells;
  }

  /** Gives the limb the values of some cells, if all are timestamps that can share one. */
  boolean load(int firstCell, int cellCount, NumberEncoder limb) {
    first = firstCell;
    count = cellCount;
    forms.clear();
    ClockForm form = length(0) == 0 ? null : ClockForm.of(cells.text, start(0), end(0));
    if (form == null) {
      return false;
    }
    long[] ticks = limb.begin(count);
    if (parseAll(form, ticks)) {
      forms.add(form);
      scale = form.scale();
    } else if (!parseMixed(ticks) || !turnIntoInstants(ticks)) {
      return false;
    }
    limb.loadSingle(scale);
    return true;
  }

  int forms() {
    return forms.size();
  }

  /** A slot that has a form. */
  int slotWith(int form) {
    return firstSlots[form];
  }

  /** What the column's header has for a spelling. */
  long code() {
    if (forms.size() == 1) {
      return forms.getFirst().code();
    }
    IntSummaryStatistics offsets = forms.stream().mapToInt(ClockForm::offset).summaryStatistics();
    byte separator = forms.getFirst().separator();
    return new MixedForms(forms.size(), separator, offsets.getMin(), offsets.getMax()).code();
  }

  void write(ColumnOutput out) {
    if (forms.size() > 1) {
      int start = out.body().size();
      for (ClockForm form : forms) {
        out.body().writeLong(form.code());
        out.body().writeInt(form.scale());
      }
      int bits = Planes.bitsFor(forms.size() - 1);
      planes.write(choices, count, 0, PlaneWriter.lowest(bits), out.body());
      out.endPart(start);
    }
  }

  private boolean parseAll(ClockForm form, long[] ticks) {
    for (int slot = 0; slot < count; slot++) {
      ticks[slot] = form.parse(cells.text, start(slot), end(slot));
      if (ticks[slot] == ClockForm.NO_TICKS) {
        return false;
      }
    }
    return true;
  }

  private boolean parseMixed(long[] ticks) {
    if (choices.length < count + PlaneWriter.SPARE) {
      choices = new int[count + count / 2 + PlaneWriter.SPARE];
    }
    Arrays.fill(table, (short) 0);
    for (int slot = 0; slot < count; slot++) {
      int index = indexOfForm(slot);
      if (index < 0) {
        return false;
      }
      choices[slot] = index;
      ticks[slot] = forms.get(index).parse(cells.text, start(slot), end(slot));
      if (ticks[slot] == ClockForm.NO_TICKS) {
        return false;
      }
    }
    return true;
  }

  /** The only form that a slot's value can have, or -1 if that can't be among the others. */
  private int indexOfForm(int slot) {
    long key = ClockForm.keyOfTime(cells.text, start(slot), end(slot));
    int place = (int) (key * 0x9E3779B97F4A7C15L >>> -TABLE_BITS);
    for (; table[place] != 0; place = (place + 1) % table.length) {
      if (keys[table[place] - 1] == key) {
        return table[place] - 1;
      }
    }
    ClockForm form =
        key == ClockForm.NO_KEY ? null : ClockForm.of(cells.text, start(slot), end(slot));
    int index = forms.size();
    if (form == null
        || !form.isIso()
        || index == MixedForms.MAX_COUNT
        || (index > 0 && form.separator() != forms.getFirst().separator())) {
      return -1;
    }
    forms.add(form);
    keys[index] = key;
    firstSlots[index] = slot;
    table[place] = (short) (index + 1);
    return index;
  }

  /** Fails if one is too far from 1970 for the finest scale. */
  private boolean turnIntoInstants(long[] ticks) {
    scale = forms.stream().mapToInt(ClockForm::scale).max().orElseThrow();
    long minute = 60 * Numeral.powerOfTen(scale);
    for (int slot = 0; slot < count; slot++) {
      ClockForm form = forms.get(choices[slot]);
      long factor = Numeral.powerOfTen(scale - form.scale());
      if (!Limb.fits(ticks[slot], factor)) {
        return false;
      }
      ticks[slot] = ticks[slot] * factor - minute * form.offset();
      if (!Limb.fits(ticks[slot], 1)) {
        return false;
      }
    }
    return true;
  }

  private int length(int slot) {
    return Cells.textBytes(cells.values[first + slot]);
  }

  private int start(int slot) {
    return cells.textStarts[first + slot];
  }

  private int end(int slot) {
    return start(slot) + length(slot);
  }
}
