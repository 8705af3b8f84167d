package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Coded;
import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Texts;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.group.KeyList;
import io.spinecut.query.kernel.Integers;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Selection;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Frame;
import io.spinecut.tree.StringSink;
import io.spinecut.tree.bits.Bits;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists the keys of some rows. Where a column has codes, each code that occurs is read once. */
final class RowKeys implements GroupTable.KeyReader {
  /** To spell and read an entry of a dictionary costs as much as the numbers of so many rows. */
  private static final int WORTH_SPELLING = 8;

  private final Frame frame;
  private final Scratch scratch;
  private final List<Field> fields;
  private final long[] mask;
  private final int count;
  private int @Nullable [] rows;

  RowKeys(Frame frame, List<Field> fields, long[] mask) {
    this.frame = frame;
    this.scratch = frame.scratch();
    this.fields = fields;
    this.mask = mask;
    this.count = scratch.count(mask);
  }

  /** The rows of the mask, in order. */
  int[] rows() {
    if (rows == null) {
      rows = scratch.ints();
      var _ = Bits.list(mask, scratch.rows(), rows);
    }
    return rows;
  }

  int count() {
    return count;
  }

  @Override
  public int[] read(int key, KeyList into) {
    Placing placing = new Placing(into);
    placing.read(fields.get(key));
    return placing.places;
  }

  /** On each row, a total of the table's group with its keys. Not valid where there is none. */
  Numbers totalsIn(GroupTable table, int aggregate) {
    GroupTable.Found found = foundIn(table);
    return found.table().totals(aggregate).column(scratch, found.groups());
  }

  /** The group with its keys for each row of the frame, and none for those outside the mask. */
  GroupTable.Found foundIn(GroupTable table) {
    GroupTable.Found found = table.lookUp(count, this);
    int[] groups = scratch.ints();
    Arrays.fill(groups, 0, scratch.rows(), GroupTable.ABSENT);
    int[] listed = rows();
    for (int at = 0; at < count; at++) {
      groups[listed[at]] = found.groups()[at];
    }
    return new GroupTable.Found(found.table(), groups);
  }

  /** Lists values of the only key, and writes for each how many rows it stands for. */
  void tally(KeyList into, int[] counts) {
    new Counting(into, counts).read(fields.getFirst());
  }

  /**
   * Adds one key's values to a list, some rows at a time, and first tells which rows have which.
   */
  private abstract class Reading {
    final KeyList values;

    Reading(KeyList values) {
      this.values = values;
    }

    /** The rows have the next value. */
    abstract void noteAlike(long[] chosen, int chosenCount);

    /** The n-th row has the n-th of the next values. */
    abstract void noteEach(long[] chosen, int chosenCount);

    /** Makes positive the counts of the codes that occur. */
    abstract void tally(int[] codes, int chosenCount, int[] counts);

    /** The next values are those of the codes that occur. It may change both arrays. */
    abstract void noteCoded(long[] chosen, int chosenCount, int[] codes, int[] counts, int bound);

    final void read(Field key) {
      long[] rest = mask;
      for (Field.Case alternative : key.cases()) {
        long[] chosen = frame.among(rest, alternative.when());
        if (!scratch.isEmpty(chosen)) {
          rest = scratch.andNot(rest, chosen);
          read(alternative, chosen);
        }
      }
      fill(rest, values::addEmpty);
    }

    private void read(Field.Case alternative, long[] chosen) {
      switch (alternative) {
        case Field.StringCase it -> frame.get(it.column()).forEachSource(chosen, this::readStrings);
        case Field.NumeralCase it -> readNumerals(frame.get(it.column()), chosen);
        case Field.NumberCase it -> readNumbers(frame.get(it.column()).where(chosen), chosen);
        case Field.BooleanCase it -> {
          long[] holds = frame.among(chosen, it.column());
          fill(holds, () -> values.addBoolean(true));
          fill(scratch.andNot(chosen, holds), () -> values.addBoolean(false));
        }
        case Field.NodeCase _, Field.ReferenceCase _ ->
            throw new IllegalArgumentException("a node is not a key");
      }
    }

    private void readStrings(Texts texts, long[] chosen) {
      if (texts.isConstant()) {
        fill(chosen, () -> texts.list(scratch.only(scratch.next(chosen, 0)), values));
      } else {
        readTexts(texts, texts.coded(chosen), chosen, values);
      }
    }

    private void readTexts(Texts texts, @Nullable Coded coded, long[] chosen, StringSink into) {
      int chosenCount = scratch.count(chosen);
      if (coded == null) {
        noteEach(chosen, chosenCount);
        texts.list(chosen, into);
      } else {
        coded.entries().accept(occurring(chosen, chosenCount, coded.codes(), coded.bound()), into);
      }
    }

    /** A long number is kept as it prints, so its spelling is the shorter way there. */
    private void readNumerals(Texts texts, long[] chosen) {
      Coded coded = texts.coded(chosen);
      if ((coded == null || coded.bound() > scratch.count(chosen) / WORTH_SPELLING)
          && texts.numbers(chosen).narrow() instanceof Narrow numbers) {
        readNumbers(numbers, chosen);
      } else {
        readTexts(texts, coded, chosen, values.numerals());
      }
    }

    private void readNumbers(Numbers numbers, long[] chosen) {
      long[] valid = numbers.valid();
      fill(scratch.andNot(chosen, valid), values::addNan);
      if (scratch.isEmpty(valid)) {
        return;
      }
      if (numbers.narrow() instanceof Narrow narrow) {
        Selection selection = scratch.exactly(valid);
        readNarrow(narrow.values(selection), narrow.scale(), selection);
        return;
      }
      noteEach(valid, scratch.count(valid));
      for (int row = scratch.next(valid, 0); row >= 0; row = scratch.next(valid, row + 1)) {
        values.addNumber(numbers.get(row));
      }
    }

    /** Numbers that span no more than there are of them are their own codes. */
    private void readNarrow(Integers packed, int scale, Selection chosen) {
      long[] every = scratch.range(0, chosen.count());
      long least = packed.minimum(every);
      long span = packed.maximum(every) - least;
      long[] unscaled = packed.longs();
      if (span >= chosen.count()) {
        noteEach(chosen.mask(), chosen.count());
        values.addNumbers(unscaled, chosen.count(), scale);
        return;
      }
      int bound = (int) span + 1;
      int[] codes = scratch.ints();
      for (int at = 0, end = chosen.count(); at < end; at++) {
        codes[at] = (int) (unscaled[at] - least);
      }
      long[] used = occurring(chosen.mask(), chosen.count(), codes, bound);
      for (int code = Bits.next(used, 0, bound);
          code >= 0;
          code = Bits.next(used, code + 1, bound)) {
        values.addNumber(least + code, scale);
      }
    }

    /** Notes some rows' codes, and gives the mask of those that occur. */
    private long[] occurring(long[] chosen, int chosenCount, int[] codes, int bound) {
      boolean fits = bound <= scratch.rows();
      int[] counts = fits ? scratch.ints() : new int[bound];
      long[] used = fits ? scratch.mask() : new long[Bits.words(bound) + 2];
      Arrays.fill(counts, 0, bound, 0);
      tally(codes, chosenCount, counts);
      markPositive(counts, bound, used);
      noteCoded(chosen, chosenCount, codes, counts, bound);
      return used;
    }

    /** Gives the chosen rows one value, which isn't added unless there are some. */
    private void fill(long[] chosen, Runnable add) {
      if (!scratch.isEmpty(chosen)) {
        noteAlike(chosen, scratch.count(chosen));
        add.run();
      }
    }
  }

  /** Whether a code occurs can't be predicted, so nothing branches on it. */
  private static void markPositive(int[] counts, int bound, long[] into) {
    for (int first = 0; first < bound; first += Long.SIZE) {
      long bits = 0;
      for (int code = Math.min(bound, first + Long.SIZE) - 1; code >= first; code--) {
        bits = bits << 1 | -counts[code] >>> 31;
      }
      into[first >>> 6] = bits;
    }
  }

  /** Keeps how many rows each value stands for. */
  private final class Counting extends Reading {
    private final int[] weights;

    Counting(KeyList values, int[] weights) {
      super(values);
      this.weights = weights;
    }

    @Override
    void tally(int[] codes, int chosenCount, int[] counts) {
      for (int at = 0; at < chosenCount; at++) {
        counts[codes[at]]++;
      }
    }

    @Override
    void noteAlike(long[] chosen, int chosenCount) {
      weights[values.size()] = chosenCount;
    }

    @Override
    void noteEach(long[] chosen, int chosenCount) {
      Arrays.fill(weights, values.size(), values.size() + chosenCount, 1);
    }

    @Override
    void noteCoded(long[] chosen, int chosenCount, int[] codes, int[] counts, int bound) {
      for (int code = 0, place = values.size(); code < bound; code++) {
        weights[place] = counts[code];
        place += -counts[code] >>> 31;
      }
    }
  }

  /** Keeps each row's place among the values. */
  private final class Placing extends Reading {
    private final int[] places = scratch.ints();

    Placing(KeyList values) {
      super(values);
    }

    @Override
    void tally(int[] codes, int chosenCount, int[] counts) {
      for (int at = 0; at < chosenCount; at++) {
        counts[codes[at]] = 1;
      }
    }

    @Override
    void noteAlike(long[] chosen, int chosenCount) {
      int[] own = roomFor(chosenCount);
      Arrays.fill(own, 0, chosenCount, values.size());
      merge(chosen, own);
    }

    @Override
    void noteEach(long[] chosen, int chosenCount) {
      int[] own = roomFor(chosenCount);
      for (int at = 0, first = values.size(); at < chosenCount; at++) {
        own[at] = first + at;
      }
      merge(chosen, own);
    }

    @Override
    void noteCoded(long[] chosen, int chosenCount, int[] codes, int[] counts, int bound) {
      for (int code = 0, place = values.size(); code < bound; code++) {
        int occurs = -counts[code] >>> 31;
        counts[code] = place;
        place += occurs;
      }
      int[] own = roomFor(chosenCount);
      for (int at = 0; at < chosenCount; at++) {
        own[at] = counts[codes[at]];
      }
      merge(chosen, own);
    }

    private int[] roomFor(int chosenCount) {
      return chosenCount == count ? places : scratch.ints();
    }

    /** Puts the places of some of the rows among those of all. */
    private void merge(long[] chosen, int[] own) {
      if (own != places) {
        long[] among = scratch.mask();
        Bits.extract(chosen, mask, scratch.rows(), among);
        int[] listed = scratch.ints();
        for (int at = 0, end = Bits.list(among, count, listed); at < end; at++) {
          places[listed[at]] = own[at];
        }
      }
    }
  }
}
