package io.spinecut.tree.write;

import io.spinecut.tree.Spellings;
import io.spinecut.tree.bits.PlaneWriter;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.format.v3.ColumnHeader;

/** Encodes which of the {@link Spellings} each slot of a column has. */
final class SpellingEncoder {
  private final PlaneWriter planes = new PlaneWriter();
  private final int[] listed = new int[ColumnHeader.MAX_SPELLINGS];
  private int distinct;

  /** By slot: its spelling, and after {@link #settle} its index in the list, if that is longer. */
  private int[] choices = {};

  private int slots;

  /** Gives every slot one spelling. */
  void setAll(int spelling) {
    listed[0] = spelling;
    distinct = 1;
  }

  /** Returns the array to put each slot's spelling in. */
  int[] begin(int count) {
    slots = count;
    if (choices.length < count + PlaneWriter.SPARE) {
      choices = new int[count + count / 2 + PlaneWriter.SPARE];
    }
    return choices;
  }

  /** Lists the spellings. Those that there is no room for count as none. */
  void settle() {
    int differences = 0;
    for (int slot = 0; slot < slots; slot++) {
      differences |= choices[slot] ^ choices[0];
    }
    if (Spellings.fixed(differences) == 0) {
      setAll(Spellings.fixed(choices[0]));
      return;
    }
    distinct = 0;
    for (int slot = 0; slot < slots; slot++) {
      choices[slot] = indexOf(Spellings.shortest(choices[slot]));
    }
  }

  int distinct() {
    return distinct;
  }

  int first() {
    return listed[0];
  }

  boolean areAllSpelled() {
    for (int index = 0; index < distinct; index++) {
      if (listed[index] == Spellings.NONE) {
        return false;
      }
    }
    return true;
  }

  boolean isSpelled(int slot) {
    return listed[distinct == 1 ? 0 : choices[slot]] != Spellings.NONE;
  }

  void write(ColumnOutput out) {
    if (distinct > 1) {
      int start = out.body().size();
      for (int index = 0; index < distinct; index++) {
        out.body().writeInt(listed[index]);
      }
      planes.write(choices, slots, 0, PlaneWriter.lowest(Planes.bitsFor(distinct - 1)), out.body());
      out.endPart(start);
    }
  }

  private int indexOf(int spelling) {
    for (int index = 0; index < distinct; index++) {
      if (listed[index] == spelling) {
        return index;
      }
    }
    if (distinct >= listed.length - 1 && spelling != Spellings.NONE) {
      return indexOf(Spellings.NONE);
    }
    listed[distinct] = spelling;
    return distinct++;
  }
}
