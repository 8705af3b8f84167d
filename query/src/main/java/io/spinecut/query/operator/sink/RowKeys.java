package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Texts;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.group.KeyList;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.plan.Field;
import io.spinecut.query.plan.Frame;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.Bits;
import java.util.Arrays;
import java.util.List;

/**
 * Lists the keys of some rows. Where a column has codes, only the first row with each code is read.
 */
final class RowKeys implements GroupTable.KeyReader {
  /** With more codes than this for each row, few rows share one. */
  private static final int MAX_CODES_A_ROW = 8;

  private final Frame frame;
  private final Scratch scratch;
  private final List<Field> fields;
  private final long[] mask;
  private final int[] rows;
  private final int count;
  private final boolean repeats;

  RowKeys(Frame frame, List<Field> fields, long[] mask) {
    this(frame, fields, mask, true);
  }

  /** Unless a code may be on several rows, which is to say it {@code repeats}, none is read. */
  RowKeys(Frame frame, List<Field> fields, long[] mask, boolean repeats) {
    this.repeats = repeats;
    this.frame = frame;
    this.scratch = frame.scratch();
    this.fields = fields;
    this.mask = mask;
    this.rows = scratch.ints();
    this.count = Bits.list(mask, scratch.rows(), rows);
  }

  /** The rows of the mask, in order. */
  int[] rows() {
    return rows;
  }

  int count() {
    return count;
  }

  @Override
  public int[] read(int key, KeyList into) {
    Reading reading = new Reading(into);
    long[] rest = mask;
    for (Field.Case alternative : fields.get(key).cases()) {
      long[] chosen = frame.among(rest, alternative.when());
      if (!scratch.isEmpty(chosen)) {
        rest = scratch.andNot(rest, chosen);
        reading.read(alternative, chosen);
      }
    }
    reading.fill(rest, into::addEmpty);
    return reading.places;
  }

  /** One key's values, and each row's place among them. */
  private final class Reading {
    private final KeyList values;
    private final int[] places = scratch.ints();

    /** The rows whose values are to be added next. */
    private int[] wanted = rows;

    private int wantedCount;

    Reading(KeyList values) {
      this.values = values;
    }

    void read(Field.Case alternative, long[] chosen) {
      switch (alternative) {
        case Field.StringCase it -> readStrings(frame.get(it.column()), chosen);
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
      int[] codes = scratch.ints();
      place(chosen, codes, repeats ? texts.codes(chosen, codes) : -1);
      Slice value = new Slice();
      for (int at = 0; at < wantedCount; at++) {
        texts.read(wanted[at], value);
        values.addString(value);
      }
    }

    /** A long number is kept as it prints, so its spelling is the shorter way there. */
    private void readNumerals(Texts texts, long[] chosen) {
      int[] codes = scratch.ints();
      int bound = repeats ? texts.codes(chosen, codes) : -1;
      if (repeats && bound < 0 && texts.numbers(chosen) instanceof Narrow numbers) {
        readNumbers(numbers, chosen);
        return;
      }
      place(chosen, codes, bound);
      Slice value = new Slice();
      for (int at = 0; at < wantedCount; at++) {
        texts.read(wanted[at], value);
        values.addNumeral(value);
      }
    }

    private void readNumbers(Numbers numbers, long[] chosen) {
      fill(scratch.andNot(chosen, numbers.valid()), values::addNan);
      if (scratch.isEmpty(numbers.valid())) {
        return;
      }
      int[] codes = scratch.ints();
      if (numbers.narrow() instanceof Narrow narrow) {
        long[] unscaled = narrow.values();
        place(numbers.valid(), codes, repeats ? narrow.offsets(codes) : -1);
        for (int at = 0; at < wantedCount; at++) {
          values.addNumber(unscaled[wanted[at]], narrow.scale());
        }
        return;
      }
      place(numbers.valid(), codes, -1);
      for (int at = 0; at < wantedCount; at++) {
        values.addNumber(numbers.get(wanted[at]));
      }
    }

    /** Gives the chosen rows their places, and says which rows' values are to fill them. */
    private void place(long[] chosen, int[] codes, int bound) {
      boolean all = scratch.isSame(chosen, mask);
      wanted = all ? rows : scratch.ints();
      wantedCount = all ? count : Bits.list(chosen, scratch.rows(), wanted);
      int[] own = all ? places : scratch.ints();
      if (bound < 0 || bound > (long) MAX_CODES_A_ROW * wantedCount) {
        int first = values.size();
        for (int at = 0; at < wantedCount; at++) {
          own[at] = first + at;
        }
      } else {
        placeByCode(codes, bound, own);
      }
      for (int at = 0, next = 0; !all && at < count; at++) {
        if (Bits.get(chosen, rows[at])) {
          places[at] = own[next++];
        }
      }
    }

    private void placeByCode(int[] codes, int bound, int[] own) {
      int[] byCode = bound <= scratch.rows() ? scratch.ints() : new int[bound];
      Arrays.fill(byCode, 0, bound, -1);
      for (int at = 0; at < wantedCount; at++) {
        own[at] = codes[wanted[at]];
        byCode[own[at]] = wanted[at];
      }
      // Whether a code occurs can't be predicted, so those that do are listed without a branch.
      int[] firsts = scratch.ints();
      int distinct = 0;
      for (int code = 0, first = values.size(); code < bound; code++) {
        int row = byCode[code];
        firsts[distinct] = row;
        byCode[code] = first + distinct;
        distinct += ~row >>> 31;
      }
      for (int at = 0; at < wantedCount; at++) {
        own[at] = byCode[own[at]];
      }
      wanted = firsts;
      wantedCount = distinct;
    }

    /** Gives the chosen rows one value, which isn't added unless there are some. */
    void fill(long[] chosen, Runnable add) {
      if (!scratch.isEmpty(chosen)) {
        int place = values.size();
        add.run();
        for (int at = 0; at < count; at++) {
          places[at] = Bits.get(chosen, rows[at]) ? place : places[at];
        }
      }
    }
  }
}
