package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Texts;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.group.KeyValues.Numbering;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.plan.Field;
import io.spinecut.query.plan.Frame;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.Bits;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;

/**
 * Numbers the keys of some rows. Where a column has codes, only the first row with each code is
 * read and hashed.
 */
final class RowKeys implements GroupTable.KeyReader {
  private final Frame frame;
  private final Scratch scratch;
  private final List<Field> fields;
  private final long[] mask;
  private final int[] rows;
  private final int count;

  RowKeys(Frame frame, List<Field> fields, long[] mask) {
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
  public int[] read(int key, Numbering numbering) {
    int[] ids = scratch.ints();
    long[] rest = mask;
    for (Field.Case alternative : fields.get(key).cases()) {
      long[] chosen = frame.among(rest, alternative.when());
      if (!scratch.isEmpty(chosen)) {
        rest = scratch.andNot(rest, chosen);
        read(alternative, chosen, numbering, ids);
      }
    }
    fill(rest, numbering::ofEmpty, ids);
    return ids;
  }

  private void read(Field.Case alternative, long[] chosen, Numbering numbering, int[] ids) {
    switch (alternative) {
      case Field.StringCase it ->
          readTexts(frame.get(it.column()), chosen, numbering::ofString, ids);
      case Field.NumeralCase it ->
          readTexts(frame.get(it.column()), chosen, numbering::ofNumeral, ids);
      case Field.NumberCase it -> {
        Numbers numbers = frame.get(it.column()).where(chosen);
        readNumbers(numbers, numbering, ids);
        fill(scratch.andNot(chosen, numbers.valid()), numbering::ofNan, ids);
      }
      case Field.BooleanCase it -> {
        long[] holds = frame.among(chosen, it.column());
        fill(holds, () -> numbering.ofBoolean(true), ids);
        fill(scratch.andNot(chosen, holds), () -> numbering.ofBoolean(false), ids);
      }
      case Field.NodeCase _, Field.ReferenceCase _ ->
          throw new IllegalArgumentException("a node is not a key");
    }
  }

  private void readTexts(Texts texts, long[] chosen, ToIntFunction<Slice> idOf, int[] ids) {
    Slice value = new Slice();
    int[] codes = scratch.ints();
    int bound = texts.codes(chosen, codes);
    IntUnaryOperator idOfRow =
        row -> {
          texts.read(row, value);
          return idOf.applyAsInt(value);
        };
    read(chosen, codes, bound, idOfRow, ids);
  }

  private void readNumbers(Numbers numbers, Numbering numbering, int[] ids) {
    if (scratch.isEmpty(numbers.valid())) {
      return;
    }
    int[] codes = scratch.ints();
    int bound = numbers.codes(numbers.valid(), codes);
    IntUnaryOperator idOfRow = row -> numbering.ofNumber(numbers.get(row));
    if (numbers.narrow() instanceof Narrow narrow) {
      long[] values = narrow.values();
      idOfRow = row -> numbering.ofNumber(values[row], narrow.scale());
    }
    read(numbers.valid(), codes, bound, idOfRow, ids);
  }

  private void read(long[] chosen, int[] codes, int bound, IntUnaryOperator idOfRow, int[] ids) {
    if (bound < 0) {
      for (int at = 0; at < count; at++) {
        if (Bits.get(chosen, rows[at])) {
          ids[at] = idOfRow.applyAsInt(rows[at]);
        }
      }
      return;
    }
    int[] byCode = bound <= scratch.rows() ? scratch.ints() : new int[bound];
    Arrays.fill(byCode, 0, bound, -1);
    // Whether a code is new can't be predicted, so those rows are listed without a branch.
    int[] firsts = scratch.ints();
    int distinct = 0;
    boolean all = scratch.isSame(chosen, mask);
    for (int at = 0; at < count; at++) {
      int row = rows[at];
      if (all || Bits.get(chosen, row)) {
        firsts[distinct] = row;
        distinct += byCode[codes[row]] >>> 31;
        byCode[codes[row]] = 0;
      }
    }
    for (int at = 0; at < distinct; at++) {
      byCode[codes[firsts[at]]] = idOfRow.applyAsInt(firsts[at]);
    }
    for (int at = 0; at < count; at++) {
      if (all || Bits.get(chosen, rows[at])) {
        ids[at] = byCode[codes[rows[at]]];
      }
    }
  }

  /** Gives the chosen rows one value, which isn't numbered unless there are some. */
  private void fill(long[] chosen, IntSupplier value, int[] ids) {
    if (!scratch.isEmpty(chosen)) {
      int id = value.getAsInt();
      for (int at = 0; at < count; at++) {
        ids[at] = Bits.get(chosen, rows[at]) ? id : ids[at];
      }
    }
  }
}
