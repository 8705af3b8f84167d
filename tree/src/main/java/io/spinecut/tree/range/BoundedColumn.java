package io.spinecut.tree.range;

import io.spinecut.tree.Limb;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.Slice;
import io.spinecut.tree.TextRange;
import io.spinecut.tree.TimeSpan;
import io.spinecut.tree.Timestamps;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.ZonedTimes;
import io.spinecut.tree.range.Bounds.Fact;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A column of an {@link IndexedTile}. */
record BoundedColumn(Bounds bounds) implements ValueColumn {
  @Override
  public boolean mayHaveNumbers() {
    return bounds.mayHaveNumbers();
  }

  @Override
  public boolean mayHaveBlanks() {
    return bounds.mayHave(Fact.BLANK);
  }

  @Override
  public boolean mayHaveOtherText() {
    return bounds.mayHave(Fact.OTHER_TEXT);
  }

  @Override
  public BigDecimal minimum() {
    return number(-1);
  }

  @Override
  public BigDecimal maximum() {
    return number(1);
  }

  private BigDecimal number(int sign) {
    if (bounds.number(sign) instanceof BigDecimal bound) {
      return bound;
    }
    throw new NotIndexed();
  }

  @Override
  public boolean mayHaveNumber(BigDecimal number) {
    return mayHaveNumbers() && !isBeyond(number, -1) && !isBeyond(number, 1);
  }

  private boolean isBeyond(BigDecimal number, int sign) {
    return bounds.number(sign) instanceof BigDecimal bound
        && sign * Integer.signum(number.compareTo(bound)) > 0;
  }

  @Override
  public @Nullable TimeSpan timeSpan() {
    return bounds.timeSpan();
  }

  @Override
  public boolean mayHave(TextRange range) {
    return bounds.mayHaveText(range)
        || (bounds.mayHave(Fact.SPELLED_NUMBER) && range.maySpell(this::mayHaveNumber));
  }

  @Override
  public boolean mayBeLongerThan(int bytes) {
    return bytes < Numeral.MAX_BYTES || bounds.mayHave(Fact.LONG_TEXT);
  }

  @Override
  public @Nullable Timestamps timestamps() {
    return null;
  }

  @Override
  public @Nullable ZonedTimes zonedTimes() {
    return null;
  }

  @Override
  public void present(long[] into) {
    throw new NotIndexed();
  }

  @Override
  public void numeric(long[] into) {
    throw new NotIndexed();
  }

  @Override
  public List<Limb> limbs() {
    throw new NotIndexed();
  }

  @Override
  public void read(int row, Slice into) {
    throw new NotIndexed();
  }

  @Override
  public void lengths(long[] rows, int[] into) {
    throw new NotIndexed();
  }

  @Override
  public void characters(long[] rows, int[] into) {
    throw new NotIndexed();
  }

  @Override
  public void copy(long[] rows, int[] starts, byte[] into) {
    throw new NotIndexed();
  }

  @Override
  public void retain(Predicate<Slice> test, long[] rows) {
    throw new NotIndexed();
  }

  @Override
  public int codes(int[] into) {
    throw new NotIndexed();
  }
}
