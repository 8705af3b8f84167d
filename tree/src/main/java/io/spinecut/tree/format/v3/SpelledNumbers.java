package io.spinecut.tree.format.v3;

import io.spinecut.tree.Needle;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Spellings;
import io.spinecut.tree.TextRange;
import io.spinecut.tree.WordTest;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.bits.Scratch;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The values of a column that have no stored text, because their numbers spell them. By slot. */
final class SpelledNumbers {
  /** A page of results reads a few values, which isn't worth unpacking all for. */
  private static final int MAX_LONE_READS = 16;

  /** Each slot's room in {@link #texts}. */
  private static final int ROOM = 26;

  /** The same for a timestamp, without its decimals. */
  private static final int TIME_ROOM = "2015-01-31T18:30:00.+01:00".length();

  private static final String ALPHABET = "0123456789+-.eE";

  private final ColumnHeader header;
  private final ColumnNumbers numbers;
  private final Slots slots;
  private final Scratch scratch;
  private final @Nullable StoredTimes times;
  private final boolean any;
  private @Nullable Planes choices;
  private int @Nullable [] unpackedChoices;
  private int loneChoices;
  private @Nullable RankedMask holders;
  private long reads;
  private byte @Nullable [] texts;
  private @Nullable LongNumerals numerals;

  SpelledNumbers(
      ColumnHeader header, ColumnNumbers numbers, Slots slots, @Nullable StoredTimes times) {
    this.header = header;
    this.numbers = numbers;
    this.slots = slots;
    scratch = numbers.scratch();
    this.times = times;
    any = header.spellings() > 1 || header.spelling() != Spellings.NONE;
  }

  /**
   * By slot: false if a test wants the empty string, or only words that the value can't have in it.
   */
  IntPredicate mayPass(Predicate<Slice> test) {
    List<Needle> words = WordTest.wordsOf(test);
    if (times != null && !words.isEmpty()) {
      return times.slotsWith(form -> words.stream().anyMatch(word -> form.maySpell(word.bytes())));
    }
    boolean may =
        words.isEmpty()
            ? !(test instanceof TextRange range && range.isOneString())
            : words.stream().anyMatch(SpelledNumbers::isOfNumerals);
    return _ -> may;
  }

  private static boolean isOfNumerals(Needle word) {
    for (byte next : word.bytes()) {
      if (ALPHABET.indexOf(next) < 0) {
        return false;
      }
    }
    return true;
  }

  boolean has(int slot) {
    return times != null || any && (header.spellings() == 1 || spelling(slot) != Spellings.NONE);
  }

  void read(int slot, Slice into) {
    int room = times == null ? ROOM : TIME_ROOM + header.scale();
    if (texts == null) {
      texts = scratch.kept.bytes(header.values() * room);
    }
    int end = (slot + 1) * room;
    if (times != null || isShort(slot)) {
      into.set(texts, format(slot, texts, end), end);
      return;
    }
    Slice text = spellLong(slot);
    if (text.length() > room) {
      into.set(Arrays.copyOfRange(text.bytes(), text.start(), text.end() + 16), 0, text.length());
    } else {
      System.arraycopy(text.bytes(), text.start(), texts, end - text.length(), text.length());
      into.set(texts, end - text.length(), end);
    }
  }

  int length(int slot, boolean codePoints) {
    if (times != null) {
      ClockForm clock = times.formOf(slot);
      return codePoints ? clock.codePoints() : clock.length();
    }
    if (!isShort(slot)) {
      return spellLong(slot).length();
    }
    long unscaled = unscaled(0, slot);
    int decimals = decimals(slot, unscaled);
    return Numeral.formattedLength(rescaled(unscaled, decimals), decimals);
  }

  /** Writes a value so that it ends at {@code end}. */
  void copy(int slot, byte[] into, int end) {
    if (times != null || isShort(slot)) {
      var _ = format(slot, into, end);
    } else {
      Slice text = spellLong(slot);
      System.arraycopy(text.bytes(), text.start(), into, end - text.length(), text.length());
    }
  }

  /** Whether a number is one limb, and spelled without an exponent or further zeros. */
  private boolean isShort(int slot) {
    int spelling = spelling(slot);
    return header.limbs() == 1
        && !Spellings.isScientific(spelling)
        && Spellings.decimals(spelling) <= header.scale()
        && header.scale() >= 0
        && header.scale() <= Numeral.MAX_DIGITS;
  }

  /** Writes a timestamp or a short number, and returns where it starts. */
  private int format(int slot, byte[] into, int end) {
    long unscaled = unscaled(0, slot);
    if (times != null) {
      ClockForm clock = times.formOf(slot);
      clock.format(times.ticks(clock, unscaled), into, end);
      return end - clock.length();
    }
    int decimals = decimals(slot, unscaled);
    return Numeral.format(rescaled(unscaled, decimals), decimals, into, end);
  }

  private int decimals(int slot, long unscaled) {
    int decimals = Spellings.decimals(spelling(slot));
    if (decimals < 0) {
      decimals = header.scale();
      for (long rest = unscaled; decimals > 0 && rest % 10 == 0; rest /= 10) {
        decimals--;
      }
    }
    return decimals;
  }

  private long rescaled(long unscaled, int decimals) {
    int spare = header.scale() - decimals;
    return spare == 0 ? unscaled : unscaled / Numeral.powerOfTen(spare);
  }

  /** The text lasts until the next call. */
  private Slice spellLong(int slot) {
    List<StoredLimb> limbs = numbers.limbs();
    if (numerals == null) {
      numerals = new LongNumerals(limbs, scratch.kept);
    }
    numerals.clear();
    for (int limb = 0; limb < limbs.size(); limb++) {
      numerals.add(unscaled(limb, slot), limbs.get(limb).scale());
    }
    return numerals.spell(spelling(slot));
  }

  private long unscaled(int limb, int slot) {
    List<StoredLimb> limbs = numbers.limbs();
    int row = header.values() == numbers.rows() ? slot : slots.valueRows()[slot];
    int nth = numbers.count() == header.values() ? slot : numbersBefore(row);
    return limbs.get(limb).get(row, nth, ++reads > (long) MAX_LONE_READS * limbs.size());
  }

  private int numbersBefore(int row) {
    if (holders == null) {
      holders = new RankedMask(numbers.holders(), numbers.rows(), scratch.kept);
    }
    return holders.before(row);
  }

  private int spelling(int slot) {
    if (header.spellings() == 1) {
      return (int) header.spelling();
    }
    if (choices == null) {
      choices = numbers.choices(header.spellings(), Integer.BYTES);
    }
    if (unpackedChoices == null && ++loneChoices > MAX_LONE_READS) {
      unpackedChoices = scratch.kept.ints(header.values());
      choices.unpack(unpackedChoices, scratch.temporary);
    }
    int choice = unpackedChoices == null ? (int) choices.get(slot) : unpackedChoices[slot];
    return Bytes.getInt(choices.bytes(), Integer.BYTES * choice);
  }
}
