package io.spinecut.query.column;

import io.spinecut.query.kernel.Integers;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringSink;
import io.spinecut.tree.bits.Bits;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The strings that a {@link Transfer} gives its targets. It may be asked about no other row. */
final class TransferredTexts extends Texts {
  private final Transfer transfer;
  private final Texts source;

  TransferredTexts(Transfer transfer, Texts source) {
    super(transfer.to);
    this.transfer = transfer;
    this.source = source;
  }

  @Override
  public void read(int row, Slice into) {
    source.read(transfer.sourceOf(row), into);
  }

  @Override
  public Texts forPrefix(int characters) {
    return new TransferredTexts(transfer, source.forPrefix(characters));
  }

  @Override
  public void retain(Predicate<Slice> test, long[] rows) {
    retainSources(sources -> source.retain(test, sources), rows);
  }

  @Override
  public void retainLongerThan(int bytes, long[] rows) {
    retainSources(sources -> source.retainLongerThan(bytes, sources), rows);
  }

  private void retainSources(Consumer<long[]> filter, long[] rows) {
    long[] passing = transfer.from.copy(transfer.sourcesOf(rows));
    filter.accept(passing);
    Bits.and(transfer.targetsOf(passing), rows, scratch.rows());
  }

  @Override
  public Numbers lengths(long[] rows) {
    return transfer.of(source.lengths(transfer.sourcesOf(rows)), rows);
  }

  @Override
  public Numbers count(ToIntFunction<Slice> counter, long[] rows) {
    return transfer.of(source.count(counter, transfer.sourcesOf(rows)), rows);
  }

  @Override
  public Numbers numbers(long[] rows) {
    return transfer.of(source.numbers(transfer.sourcesOf(rows)), rows);
  }

  @Override
  public int codes(long[] rows, int[] into) {
    int[] codes = transfer.from.ints();
    int bound = source.codes(transfer.sourcesOf(rows), codes);
    if (bound >= 0) {
      var _ = transfer.of(codes, rows, into);
    }
    return bound;
  }

  /** Targets that share a source share a code, even if the strings have no dictionary. */
  @Override
  public @Nullable Coded coded(long[] rows) {
    if (scratch.isEmpty(rows)) {
      return null;
    }
    long[] sources = transfer.sourcesOf(rows);
    Coded own = transfer.pairsOff(sources, rows) ? source.coded(sources) : source.numbered(sources);
    if (own == null) {
      return null;
    }
    Integers codes = Integers.of(transfer.from, own.codes(), transfer.from.count(sources));
    return new Coded(
        transfer.carry(codes, sources, rows).toInts(),
        own.bound(),
        own.entries(),
        own.dictionary());
  }

  @Override
  public @Nullable Surrogates surrogates(long[] rows) {
    return source.surrogates(transfer.sourcesOf(rows)) instanceof Surrogates own
        ? new Surrogates(own.form(), transfer.of(own.numbers(), rows))
        : null;
  }

  @Override
  public void list(long[] rows, StringSink into) {
    long[] sources = transfer.sourcesOf(rows);
    if (transfer.pairsOff(sources, rows)) {
      source.list(sources, into);
    } else if (CopiedTexts.of(this, rows) instanceof CopiedTexts copied) {
      copied.list(into);
      copied.release(scratch);
    } else {
      super.list(rows, into);
    }
  }
}
