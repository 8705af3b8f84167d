package io.spinecut.query.column;

import io.spinecut.tree.Slice;
import io.spinecut.tree.StringSink;
import io.spinecut.tree.bits.Bits;
import java.util.function.Predicate;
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
    long[] passing = transfer.sourcesOf(rows);
    source.retain(test, passing);
    Bits.and(transfer.targetsOf(passing), rows, scratch.rows());
  }

  @Override
  public Numbers lengths(long[] rows) {
    return transfer.of(source.lengths(transfer.sourcesOf(rows))).where(rows);
  }

  @Override
  public Numbers numbers(long[] rows) {
    return transfer.of(source.numbers(transfer.sourcesOf(rows))).where(rows);
  }

  @Override
  public int codes(long[] rows, int[] into) {
    int[] codes = source.scratch.ints();
    int bound = source.codes(transfer.sourcesOf(rows), codes);
    if (bound >= 0) {
      var _ = transfer.of(codes, rows, into);
    }
    return bound;
  }

  @Override
  public @Nullable Coded coded(long[] rows) {
    if (!transfer.isOneToOne()) {
      return super.coded(rows);
    }
    if (!(source.coded(transfer.sourcesOf(rows)) instanceof Coded own)) {
      return null;
    }
    int[] codes = scratch.ints();
    System.arraycopy(own.codes(), 0, codes, 0, scratch.count(rows));
    return new Coded(codes, own.bound(), own.entries());
  }

  @Override
  public void list(long[] rows, StringSink into) {
    if (transfer.isOneToOne()) {
      source.list(transfer.sourcesOf(rows), into);
    } else {
      super.list(rows, into);
    }
  }
}
