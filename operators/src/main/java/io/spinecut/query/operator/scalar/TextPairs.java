package io.spinecut.query.operator.scalar;

import io.spinecut.query.column.Coded;
import io.spinecut.query.column.CopiedTexts;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Surrogates;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Cancellation;
import io.spinecut.query.kernel.Integers;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Selection;
import io.spinecut.query.kernel.Utf8;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringSink;
import io.spinecut.tree.bits.Bits;
import java.util.function.BiPredicate;

/** Tests of two strings that both vary. Each clears from a mask the rows that fail. */
final class TextPairs {
  private TextPairs() {}

  static BiPredicate<Slice, Slice> test(Relation relation) {
    return isEquality(relation)
        ? (a, b) -> Utf8.areEqual(a, b) == relation.holds(0)
        : (a, b) -> relation.holds(Utf8.compare(a, b));
  }

  private static boolean isEquality(Relation relation) {
    return relation == Relation.EQUAL || relation == Relation.NOT_EQUAL;
  }

  /** A few values from beyond the tile don't keep the others from being compared as stored. */
  static void retain(Scratch scratch, Texts first, Relation relation, Texts second, long[] rows) {
    long[] passed = scratch.emptyMask();
    first.forEachSource(
        rows,
        (left, ofLeft) ->
            second.forEachSource(
                ofLeft,
                (right, ofBoth) -> {
                  if (!scratch.isEmpty(ofBoth)) {
                    long[] own = scratch.copy(ofBoth);
                    retainRelated(scratch, left, relation, right, own);
                    Bits.or(own, passed, scratch.rows());
                  }
                }));
    Bits.copy(passed, rows, scratch.rows());
  }

  private static void retainRelated(
      Scratch scratch, Texts first, Relation relation, Texts second, long[] rows) {
    Surrogates lefts = first.surrogates(rows);
    Surrogates rights = lefts == null ? null : second.surrogates(rows);
    if (lefts != null && rights != null && lefts.decide(relation, rights)) {
      NumberMath.retain(lefts.numbers(), relation, rights.numbers(), rows);
    } else if (isEquality(relation)) {
      long[] possible = scratch.copy(rows);
      if (lefts != null && rights != null && lefts.form().equals(rights.form())) {
        NumberMath.retain(lefts.numbers(), Relation.EQUAL, rights.numbers(), possible);
      }
      long[] equal = scratch.isEmpty(possible) ? possible : equal(scratch, first, second, possible);
      var _ =
          relation.holds(0)
              ? Bits.and(rows, equal, rows, scratch.rows())
              : Bits.andNot(rows, equal, rows, scratch.rows());
    } else {
      retain(scratch, first, second, test(relation), rows);
    }
  }

  private static long[] equal(Scratch scratch, Texts first, Texts second, long[] rows) {
    Selection asked = scratch.exactly(rows);
    Coded ofFirst = first.coded(rows);
    Coded ofSecond = second.coded(rows);
    if (ofFirst != null && ofSecond != null && ofFirst.sharesDictionaryWith(ofSecond)) {
      Integers left = Integers.of(scratch, ofFirst.codes(), asked.count());
      Integers right = Integers.of(scratch, ofSecond.codes(), asked.count());
      return asked.unpack(left.plus(-1, right, Integer.MAX_VALUE).between(0, 0));
    }
    if (CopiedTexts.of(first, rows, ofFirst) instanceof CopiedTexts lefts
        && CopiedTexts.of(second, rows, ofSecond) instanceof CopiedTexts rights) {
      long[] equal = lefts.equalTo(rights, scratch.mask());
      rights.release(scratch);
      lefts.release(scratch);
      return asked.unpack(equal);
    }
    long[] equal = scratch.copy(rows);
    retainOneByOne(scratch, first, second, Utf8::areEqual, equal);
    return equal;
  }

  /** The first strings are often the longer, so they are tested as they are decoded. */
  static void retain(
      Scratch scratch, Texts first, Texts second, BiPredicate<Slice, Slice> test, long[] rows) {
    if (!(CopiedTexts.of(second, rows) instanceof CopiedTexts rights)) {
      retainOneByOne(scratch, first, second, test, rows);
      return;
    }
    long[] passed = scratch.emptyMask();
    StringSink lefts =
        new StringSink() {
          private final Slice right = new Slice();
          private int at;

          @Override
          public void add(Slice left) {
            passed[at >>> 6] |= (test.test(left, rights.read(at, right)) ? 1L : 0) << at;
            at++;
            Cancellation.pollIfLong(Math.max(left.length(), right.length()));
          }
        };
    if (first.coded(rows) instanceof Coded coded
        && CopiedTexts.of(first, rows, coded) instanceof CopiedTexts copied) {
      copied.list(lefts);
      copied.release(scratch);
    } else {
      first.list(rows, lefts);
    }
    rights.release(scratch);
    Bits.deposit(passed, scratch.copy(rows), scratch.rows(), rows);
  }

  private static void retainOneByOne(
      Scratch scratch, Texts first, Texts second, BiPredicate<Slice, Slice> test, long[] rows) {
    Slice a = new Slice();
    Slice b = new Slice();
    scratch.retain(
        rows,
        row -> {
          first.read(row, a);
          second.read(row, b);
          Cancellation.pollIfLong(Math.max(a.length(), b.length()));
          return test.test(a, b);
        });
  }
}
