package io.spinecut.query.column;

import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Selection;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringSink;
import io.spinecut.tree.bits.Bits;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** One column's strings on the rows of a mask, and another's elsewhere. */
public final class ChosenTexts extends Texts {
  private final long[] mask;
  private final Texts chosen;
  private final Texts others;

  public ChosenTexts(Scratch scratch, long[] mask, Texts chosen, Texts others) {
    super(scratch);
    this.mask = mask;
    this.chosen = chosen;
    this.others = others;
  }

  @Override
  public void read(int row, Slice into) {
    (Bits.get(mask, row) ? chosen : others).read(row, into);
  }

  @Override
  public Texts forPrefix(int characters) {
    return new ChosenTexts(
        scratch, mask, chosen.forPrefix(characters), others.forPrefix(characters));
  }

  @Override
  public void retain(Predicate<Slice> test, long[] rows) {
    retainEach((source, own) -> source.retain(test, own), rows);
  }

  @Override
  public void retainLongerThan(int bytes, long[] rows) {
    retainEach((source, own) -> source.retainLongerThan(bytes, own), rows);
  }

  private void retainEach(BiConsumer<Texts, long[]> filter, long[] rows) {
    long[] rest = scratch.andNot(rows, mask);
    Bits.and(rows, mask, rows, scratch.rows());
    if (!scratch.isEmpty(rows)) {
      filter.accept(chosen, rows);
    }
    if (!scratch.isEmpty(rest)) {
      filter.accept(others, rest);
      Bits.or(rows, rest, rows, scratch.rows());
    }
  }

  @Override
  public int codes(long[] rows, int[] into) {
    long[] first = scratch.and(rows, mask);
    long[] rest = scratch.andNot(rows, mask);
    if (scratch.isEmpty(first) || scratch.isEmpty(rest)) {
      return (scratch.isEmpty(first) ? others : chosen).codes(rows, into);
    }
    int[] codes = scratch.ints();
    int offset = chosen.codes(first, into);
    int bound = offset < 0 ? -1 : others.codes(rest, codes);
    for (int row = scratch.next(rest, 0);
        bound >= 0 && row >= 0;
        row = scratch.next(rest, row + 1)) {
      into[row] = offset + codes[row];
    }
    return bound < 0 ? -1 : offset + bound;
  }

  @Override
  public @Nullable Coded coded(long[] rows) {
    if (soleSource(rows) instanceof Texts source) {
      return source.coded(rows);
    }
    long[] first = scratch.and(rows, mask);
    long[] rest = scratch.andNot(rows, mask);
    Coded ofFirst = chosen.coded(first);
    Coded ofRest = others.coded(rest);
    return ofFirst == null && ofRest == null
        ? null
        : merged(
            scratch.exactly(rows),
            ofFirst != null ? ofFirst : chosen.oneByOne(first),
            ofRest != null ? ofRest : others.oneByOne(rest));
  }

  @Override
  public @Nullable Surrogates surrogates(long[] rows) {
    return soleSource(rows) instanceof Texts source ? source.surrogates(rows) : null;
  }

  private Coded merged(Selection rows, Coded first, Coded rest) {
    long[] areFirst = rows.pack(mask);
    int[] codes = scratch.ints();
    for (int at = 0, firsts = 0; at < rows.count(); at++) {
      codes[at] =
          Bits.get(areFirst, at)
              ? first.codes()[firsts++]
              : first.bound() + rest.codes()[at - firsts];
    }
    return new Coded(
        codes,
        first.bound() + rest.bound(),
        (wanted, into) -> {
          first.listFrom(0, wanted, into);
          rest.listFrom(first.bound(), wanted, into);
        });
  }

  @Override
  public void list(long[] rows, StringSink into) {
    if (soleSource(rows) instanceof Texts source) {
      source.list(rows, into);
    } else {
      super.list(rows, into);
    }
  }

  @Override
  public void forEachSource(long[] rows, BiConsumer<Texts, long[]> reader) {
    if (soleSource(rows) instanceof Texts source) {
      source.forEachSource(rows, reader);
    } else {
      chosen.forEachSource(scratch.and(rows, mask), reader);
      others.forEachSource(scratch.andNot(rows, mask), reader);
    }
  }

  /** The column that all of some rows take, if there is one. */
  private @Nullable Texts soleSource(long[] rows) {
    return scratch.isWithin(rows, mask) ? chosen : scratch.overlap(rows, mask) ? null : others;
  }

  @Override
  public Numbers numbers(long[] rows) {
    return measureEach(Texts::numbers, rows);
  }

  @Override
  public Numbers lengths(long[] rows) {
    return measureEach(Texts::lengths, rows);
  }

  @Override
  public Numbers count(ToIntFunction<Slice> counter, long[] rows) {
    return measureEach((source, own) -> source.count(counter, own), rows);
  }

  private Numbers measureEach(BiFunction<Texts, long[], Numbers> measure, long[] rows) {
    return NumberMath.choose(
        mask,
        measure.apply(chosen, scratch.and(rows, mask)),
        measure.apply(others, scratch.andNot(rows, mask)));
  }
}
