package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Coded;
import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.StoredTexts;
import io.spinecut.query.column.Surrogates;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.kernel.Integers;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.item.FieldMembers;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Frame;
import org.jspecify.annotations.Nullable;

/**
 * Numbers that are equal just where the values of some rows are.
 *
 * @param codes the n-th is that of the n-th row, and below the bound
 */
@SuppressWarnings("ArrayRecordComponent")
record ValueCodes(int[] codes, int bound) {
  /** With a larger bound for each row, an array by code costs more than hashing does. */
  private static final int CODES_PER_ROW = 32;

  /** The keys are those of the source's field on the rows, of which there is one at least. */
  static ValueCodes of(FieldMembers source, long[] rows, RowKeys keys) {
    if (stored(source, rows) instanceof ValueCodes stored) {
      return stored;
    }
    GroupTable table = new GroupTable(1, new int[0]);
    int[] codes = table.add(keys.count(), keys);
    return new ValueCodes(codes, table.size());
  }

  /**
   * The codes of a dictionary, or integers and times that lie near together, so that no string is
   * spelled or hashed. Null unless all rows have a string of one such column.
   */
  private static @Nullable ValueCodes stored(FieldMembers source, long[] rows) {
    Frame frame = source.frame();
    for (Field.Case each : source.fields().getFirst().cases()) {
      long[] chosen = frame.among(rows, each.when());
      if (!frame.scratch().isEmpty(chosen)) {
        return frame.scratch().isSame(chosen, rows)
                && each instanceof Field.StringCase string
                && frame.get(string.column()) instanceof StoredTexts texts
            ? stored(frame.scratch(), texts, rows)
            : null;
      }
    }
    return null;
  }

  private static @Nullable ValueCodes stored(Scratch scratch, StoredTexts texts, long[] rows) {
    if (texts.coded(rows) instanceof Coded coded) {
      return coded.dictionary() == null ? null : new ValueCodes(coded.codes(), coded.bound());
    }
    if (!(texts.surrogates(rows) instanceof Surrogates stored
        && stored.decide(Relation.EQUAL, stored)
        && stored.numbers() instanceof Narrow numbers)) {
      return null;
    }
    int count = scratch.count(rows);
    Integers packed = numbers.values(scratch.exactly(rows));
    long[] every = scratch.range(0, count);
    long least = packed.minimum(every);
    long span = packed.maximum(every) - least;
    if (span >= (long) CODES_PER_ROW * count) {
      return null;
    }
    long[] values = packed.longs();
    int[] codes = scratch.ints();
    for (int at = 0; at < count; at++) {
      codes[at] = (int) (values[at] - least);
    }
    return new ValueCodes(codes, (int) span + 1);
  }
}
