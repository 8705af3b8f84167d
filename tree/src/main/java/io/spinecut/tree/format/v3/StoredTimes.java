package io.spinecut.tree.format.v3;

import io.spinecut.tree.Limb;
import io.spinecut.tree.ZonedTimes;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Planes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The forms of a column's timestamps: one, or {@link MixedForms}. It serves as {@link ZonedTimes}
 * only if the header {@linkplain ColumnHeader#holdsInstants says so}.
 */
final class StoredTimes implements ZonedTimes {
  private static final int MAX_LONE_READS = 16;

  private final ColumnHeader header;
  private final ColumnNumbers numbers;
  private final Slots slots;
  private final @Nullable ClockForm[] forms;
  private @Nullable Planes choices;
  private int @Nullable [] unpacked;
  private int loneReads;

  StoredTimes(ColumnHeader header, ColumnNumbers numbers, Slots slots) {
    this.header = header;
    this.numbers = numbers;
    this.slots = slots;
    forms = new ClockForm[header.mixedForms() instanceof MixedForms mixed ? mixed.count() : 1];
    forms[0] = header.clockForm();
  }

  @Override
  public Limb instants() {
    return numbers.limbs().getFirst();
  }

  @Override
  public byte separator() {
    return (byte) header.spelling();
  }

  @Override
  public List<Zone> zones() {
    List<Zone> zones = new ArrayList<>(forms.length);
    for (int index = 0; index < forms.length; index++) {
      zones.add(form(index).zone());
    }
    return zones;
  }

  @Override
  public void forms(int[] into) {
    if (forms.length > 1) {
      slots.spread(unpacked(), into);
      return;
    }
    int[] rows = slots.valueRows();
    for (int slot = 0; slot < slots.count; slot++) {
      into[rows[slot]] = 0;
    }
  }

  ClockForm formOf(int slot) {
    if (forms.length == 1) {
      return form(0);
    }
    boolean isLone = unpacked == null && ++loneReads <= MAX_LONE_READS;
    return form(isLone ? (int) choices().get(slot) : unpacked()[slot]);
  }

  /** The slots whose form passes a test. */
  IntPredicate slotsWith(Predicate<ClockForm> test) {
    BitSet passing = new BitSet();
    for (int index = 0; index < forms.length; index++) {
      passing.set(index, test.test(form(index)));
    }
    if (passing.cardinality() % forms.length == 0) {
      return _ -> passing.get(0);
    }
    int[] bySlot = unpacked();
    return slot -> passing.get(bySlot[slot]);
  }

  /** The ticks of a value in its form, given what the limb has for it. */
  long ticks(ClockForm form, long unscaled) {
    return forms.length == 1 ? unscaled : form.ticksAt(unscaled, header.scale());
  }

  private ClockForm form(int index) {
    ClockForm form = forms[index];
    if (form == null) {
      byte[] list = choices().bytes();
      int at = index * MixedForms.FORM_BYTES;
      form = new ClockForm(Bytes.getLong(list, at), Bytes.getInt(list, at + Long.BYTES));
      forms[index] = form;
    }
    return form;
  }

  private int[] unpacked() {
    if (unpacked == null) {
      unpacked = numbers.scratch().kept.ints(slots.count);
      choices().unpack(unpacked, numbers.scratch().temporary);
    }
    return unpacked;
  }

  private Planes choices() {
    if (choices == null) {
      choices = numbers.choices(forms.length, MixedForms.FORM_BYTES);
    }
    return choices;
  }
}
