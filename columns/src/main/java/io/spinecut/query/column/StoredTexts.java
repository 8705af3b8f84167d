package io.spinecut.query.column;

import io.spinecut.query.kernel.Integers;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringSink;
import io.spinecut.tree.TextRange;
import io.spinecut.tree.Timestamps;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.ZonedTimes;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.memory.Heap;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The strings of a stored column. Numbers and dictionaries are used without reading the text. */
public final class StoredTexts extends Texts {
  /** Room for a vector that starts in the last string. */
  private static final int SPARE_BYTES = 128;

  private final @Nullable ValueColumn column;
  private long @Nullable [] present;
  private @Nullable Numbers numbers;
  private @Nullable List<StoredTexts> parts;

  public StoredTexts(Scratch scratch, @Nullable ValueColumn column) {
    super(scratch);
    this.column = column;
  }

  /** Null if no row has a value. */
  public @Nullable ValueColumn column() {
    return column;
  }

  private List<StoredTexts> parts() {
    if (parts == null) {
      List<ValueColumn> stored = column == null ? List.of() : column.storedParts();
      parts =
          stored.isEmpty()
              ? List.of()
              : stored.stream().map(it -> new StoredTexts(scratch, it)).toList();
    }
    return parts;
  }

  /**
   * The same strings on some rows, from only the {@linkplain ValueColumn#storedParts parts} that
   * have them.
   */
  private Texts on(long[] rows) {
    return parts().isEmpty() ? this : union(partsOn(rows));
  }

  /** The same, unless that takes several parts. */
  public StoredTexts partOn(long[] rows) {
    List<StoredTexts> some = partsOn(rows);
    return some.size() == 1 ? some.getFirst() : this;
  }

  private List<StoredTexts> partsOn(long[] rows) {
    return parts().isEmpty()
        ? List.of()
        : parts().stream().filter(it -> scratch.overlap(it.present(), rows)).toList();
  }

  private Texts union(List<StoredTexts> some) {
    if (some.size() < 2) {
      return some.isEmpty() ? new StoredTexts(scratch, null) : some.getFirst();
    }
    List<StoredTexts> first = some.subList(0, some.size() / 2);
    long[] mask = first.stream().map(StoredTexts::present).reduce(scratch::or).orElseThrow();
    return new ChosenTexts(
        scratch, mask, union(first), union(some.subList(first.size(), some.size())));
  }

  /** The rows that have a value. */
  public long[] present() {
    if (column == null) {
      return scratch.none();
    }
    if (present == null) {
      present = scratch.mask();
      column.present(present);
    }
    return present;
  }

  @Override
  public void read(int row, Slice into) {
    if (column != null && Bits.get(present(), row)) {
      column.read(row, into);
    } else {
      into.clear();
    }
  }

  @Override
  public @Nullable Joined joinAtOnce(long[] rows, int gapRow, int gapBytes) {
    if (column == null) {
      return null;
    }
    int[] starts = scratch.ints();
    Arrays.fill(starts, 0, scratch.rows() + 1, 0);
    column.lengths(rows, starts);
    if (gapBytes > 0) {
      starts[gapRow] = gapBytes;
    }
    int total = 0;
    for (int row = 0; row <= scratch.rows(); row++) {
      int length = starts[row];
      starts[row] = total;
      total += length;
    }
    Heap.expect(total);
    byte[] bytes = new byte[total + SPARE_BYTES];
    column.copy(rows, starts, bytes);
    return new Joined(bytes, starts);
  }

  @Override
  public void retain(Predicate<Slice> test, long[] rows) {
    long[] absent = test.test(new Slice()) ? scratch.andNot(rows, present()) : scratch.none();
    Bits.and(rows, present(), rows, scratch.rows());
    if (column != null
        && test instanceof TextRange range
        && range.isOneString()
        && range.test(new Slice())) {
      retainEmpty(column, rows);
    } else if (column != null && !scratch.isEmpty(rows)) {
      column.retain(test, rows);
    }
    Bits.or(rows, absent, rows, scratch.rows());
  }

  private void retainEmpty(ValueColumn values, long[] rows) {
    if (values.mayHaveBlanks() && !scratch.isEmpty(rows)) {
      int[] lengths = scratch.ints();
      values.lengths(rows, lengths);
      scratch.retain(rows, row -> lengths[row] == 0);
    } else {
      Bits.clearAll(rows, scratch.rows());
    }
  }

  @Override
  public Numbers lengths(long[] rows) {
    int[] lengths = scratch.ints();
    Arrays.fill(lengths, 0, scratch.rows(), 0);
    if (column != null) {
      column.characters(rows, lengths);
    }
    int bound = 0;
    for (int row = 0, end = scratch.rows(); row < end; row++) {
      bound |= lengths[row];
    }
    return Narrow.of(scratch, rows, Integers.of(scratch, lengths, scratch.rows()), 0, bound);
  }

  @Override
  public void retainLongerThan(int bytes, long[] rows) {
    if (column != null
        && column.mayBeLongerThan(bytes)
        && !(bytes >= Numeral.WHOLE_BYTES && column.areAllLongs())) {
      super.retainLongerThan(bytes, rows);
    } else {
      Bits.clearAll(rows, scratch.rows());
    }
  }

  @Override
  public void retainBlank(long[] rows) {
    if (column != null && !column.mayHaveBlanks()) {
      Bits.andNot(rows, present(), rows, scratch.rows());
    } else if (column != null) {
      long[] numeric = scratch.mask();
      column.numeric(numeric);
      super.retainBlank(Bits.andNot(rows, numeric, rows, scratch.rows()));
    }
  }

  @Nullable Timestamps timestamps() {
    return column == null ? null : column.timestamps();
  }

  @Nullable ZonedTimes zonedTimes() {
    return column == null ? null : column.zonedTimes();
  }

  @Override
  public Texts forPrefix(int characters) {
    return parts().isEmpty()
        ? TimestampStarts.of(this, characters)
        : union(parts()).forPrefix(characters);
  }

  @Override
  public Numbers numbers(long[] rows) {
    if (column == null) {
      return Numbers.none(scratch);
    }
    if (numbers == null && partOn(rows) != this) {
      return partOn(rows).numbers(rows);
    }
    if (numbers == null) {
      long[] numeric = scratch.mask();
      column.numeric(numeric);
      if (scratch.isEmpty(numeric) || column.limbs().isEmpty()) {
        return super.numbers(scratch.and(numeric, rows));
      }
      numbers = Limbs.stored(scratch, numeric, column.limbs());
    }
    return numbers.where(rows);
  }

  @Override
  public int codes(long[] rows, int[] into) {
    if (!parts().isEmpty()) {
      return on(rows).codes(rows, into);
    }
    int bound = column == null ? 0 : column.codes(into);
    if (bound < 0) {
      return -1;
    }
    long[] absent = scratch.andNot(rows, present());
    for (int row = scratch.next(absent, 0); row >= 0; row = scratch.next(absent, row + 1)) {
      into[row] = bound;
    }
    return bound + 1;
  }

  @Override
  public @Nullable Coded coded(long[] rows) {
    if (!parts().isEmpty()) {
      return on(rows).coded(rows);
    }
    if (column != null
        && column.dictionary() instanceof ValueColumn.Dictionary dictionary
        && scratch.isWithin(rows, present())) {
      int[] codes = scratch.ints();
      dictionary.pack(rows, codes);
      return new Coded(codes, dictionary.size(), dictionary::list, column);
    }
    return super.coded(rows);
  }

  @Override
  public @Nullable Surrogates surrogates(long[] rows) {
    if (!parts().isEmpty()) {
      return on(rows).surrogates(rows);
    }
    if (column == null || !scratch.isWithin(rows, present())) {
      return null;
    }
    if (column.timestamps() instanceof Timestamps stored) {
      Narrow ticks = Narrow.stored(scratch, present(), stored.ticks(), this::present);
      return new Surrogates(Surrogates.Form.of(stored), ticks.where(rows));
    }
    if (column.areAllLongs()) {
      return new Surrogates(Surrogates.Form.INTEGERS, numbers(rows));
    }
    return column.hasStoredLengths()
        ? new Surrogates(Surrogates.Form.LENGTHS, lengths(rows))
        : null;
  }

  @Override
  public void forEachSource(long[] rows, BiConsumer<Texts, long[]> reader) {
    if (!parts().isEmpty()) {
      on(rows).forEachSource(rows, reader);
    } else if (scratch.isWithin(rows, present())) {
      super.forEachSource(rows, reader);
    } else {
      // Only rows that have a value can be listed in bulk.
      Texts.constant(scratch, new byte[0]).forEachSource(scratch.andNot(rows, present()), reader);
      long[] own = scratch.and(rows, present());
      if (!scratch.isEmpty(own)) {
        super.forEachSource(own, reader);
      }
    }
  }

  @Override
  public void list(long[] rows, StringSink into) {
    if (!parts().isEmpty()) {
      on(rows).list(rows, into);
    } else if (column != null && scratch.isWithin(rows, present())) {
      column.list(rows, scratch.rows(), into);
    } else {
      super.list(rows, into);
    }
  }
}
