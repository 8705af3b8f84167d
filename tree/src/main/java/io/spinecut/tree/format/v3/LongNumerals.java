package io.spinecut.tree.format.v3;

import io.spinecut.tree.Limb;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Spellings;
import io.spinecut.tree.bits.Scratch;
import java.util.Arrays;
import java.util.List;

/** Spells a number of any length from its limbs, which have one sign and share no decimal place. */
final class LongNumerals {
  private static final int TEXT_END = Numeral.MAX_BYTES;

  /** The digit of 10^n stands at {@code units - n}. All but those in use are zeros. */
  private final byte[] digits;

  private final int units;
  private final byte[] text;
  private final Slice spelled = new Slice();
  private int first;
  private int end;
  private boolean negative;

  LongNumerals(List<? extends Limb> limbs, Scratch.Pool pool) {
    int lowest = 0;
    int highest = 0;
    for (Limb limb : limbs) {
      lowest = Math.min(lowest, limb.scale());
      highest = Math.max(highest, limb.scale());
    }
    units = Numeral.MAX_PLAIN_BYTES - lowest;
    // A spelling may ask for zeros past the last limb.
    end = units + highest + Numeral.MAX_BYTES;
    digits = pool.bytes(end);
    text = pool.bytes(TEXT_END);
  }

  /** Starts on a number. */
  void clear() {
    Arrays.fill(digits, Math.min(first, end), end, (byte) '0');
    first = Integer.MAX_VALUE;
    end = 0;
    negative = false;
  }

  void add(long unscaled, int scale) {
    if (unscaled != 0) {
      negative = unscaled < 0;
      end = Math.max(end, units + scale + 1);
      first = Math.min(first, Numeral.format(Math.abs(unscaled), 0, digits, units + scale + 1));
    }
  }

  /** The text lasts until the next number. */
  Slice spell(int spelling) {
    int at = TEXT_END;
    int lastWhole = units;
    if (Spellings.isScientific(spelling)) {
      lastWhole = end == 0 ? units : first;
      at = Spellings.formatExponent(spelling, units - lastWhole, text, at);
    }
    int decimals = Spellings.decimals(spelling);
    if (decimals < 0) {
      decimals = Math.max(0, end - lastWhole - 1);
      while (decimals > 0 && digits[lastWhole + decimals] == '0') {
        decimals--;
      }
    }
    if (decimals > 0) {
      at -= decimals;
      System.arraycopy(digits, lastWhole + 1, text, at, decimals);
      text[--at] = '.';
    }
    int whole = lastWhole + 1 - Math.min(first, lastWhole);
    at -= whole;
    System.arraycopy(digits, lastWhole + 1 - whole, text, at, whole);
    if (negative) {
      text[--at] = '-';
    }
    return spelled.set(text, at, TEXT_END);
  }
}
