package io.spinecut.tree.format.v3;

import static java.util.Objects.requireNonNull;

import io.spinecut.tree.Limb;
import io.spinecut.tree.Slice;
import io.spinecut.tree.TextRange;
import io.spinecut.tree.TimeSpan;
import io.spinecut.tree.Timestamps;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.ZonedTimes;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Scratch;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Values of one or more stored columns, moved to other rows: a union of columns, an attribute out
 * of the pool, or any column of a view. It costs about a step for each value.
 */
final class GatheredColumn implements ValueColumn {
  /** With fewer than one value in this many chosen, reading each beats placing all. */
  private static final int SPARSE = 8;

  private final int rows;
  private final List<Part> parts;
  private final @Nullable Shortcut shortcut;
  private final Scratch.Pool kept;
  private final Scratch.Pool temporary;
  private @Nullable List<Limb> limbs;

  /** For each present row, its part and its row there. */
  private long @Nullable [] origins;

  /** Row {@code rows[i]} has the value of the column's row {@code sources[i]}. */
  sealed interface Part {
    StoredColumn column();

    int[] rows();

    int[] sources();

    int count();
  }

  /** Values in any order, of which one may go to many rows. They are placed when first needed. */
  static final class Moved implements Part {
    private final StoredColumn column;
    private final int count;
    private final Consumer<Moved> placer;
    private int @Nullable [] rows;
    private int @Nullable [] sources;

    /** The placer must call {@link #place}. */
    Moved(StoredColumn column, int count, Consumer<Moved> placer) {
      this.column = column;
      this.count = count;
      this.placer = placer;
    }

    void place(int[] newRows, int[] sourceRows) {
      rows = newRows;
      sources = sourceRows;
    }

    @Override
    public StoredColumn column() {
      return column;
    }

    @Override
    public int[] rows() {
      if (rows == null) {
        placer.accept(this);
      }
      return requireNonNull(rows);
    }

    @Override
    public int[] sources() {
      if (sources == null) {
        placer.accept(this);
      }
      return requireNonNull(sources);
    }

    @Override
    public int count() {
      return count;
    }
  }

  /** Every value, on its own row. Masks then move a word at a time. */
  record InPlace(StoredColumn column) implements Part {
    @Override
    public int[] rows() {
      return column.valueRows();
    }

    @Override
    public int[] sources() {
      return column.valueRows();
    }

    @Override
    public int count() {
      return column.valueCount();
    }
  }

  /** A way from rows to their values that doesn't place them all. */
  interface Shortcut {
    /** The mask of the rows that have a value, which must not be changed. */
    long[] present();

    void read(int row, Slice into);
  }

  GatheredColumn(int rows, List<Part> parts, Scratch scratch) {
    this(rows, parts, scratch, null);
  }

  GatheredColumn(int rows, List<Part> parts, Scratch scratch, @Nullable Shortcut shortcut) {
    this.rows = rows;
    this.parts = parts;
    this.shortcut = shortcut;
    kept = scratch.kept;
    temporary = scratch.temporary;
  }

  /** The same, or else the one column that is in its place, or null if there are no parts. */
  static @Nullable ValueColumn of(int rows, List<Part> parts, Scratch scratch) {
    if (parts.size() == 1 && parts.getFirst() instanceof InPlace(StoredColumn column)) {
      return column;
    }
    return parts.isEmpty() ? null : new GatheredColumn(rows, parts, scratch);
  }

  List<Part> parts() {
    return parts;
  }

  @Override
  public void present(long[] into) {
    if (shortcut != null) {
      Bits.copy(shortcut.present(), into, rows);
    } else {
      gather(StoredColumn::present, into);
    }
  }

  @Override
  public void numeric(long[] into) {
    gather(StoredColumn::numeric, into);
  }

  @Override
  public boolean mayHaveNumbers() {
    return columns().anyMatch(StoredColumn::mayHaveNumbers);
  }

  @Override
  public boolean mayHaveBlanks() {
    return columns().anyMatch(StoredColumn::mayHaveBlanks);
  }

  @Override
  public boolean mayHaveOtherText() {
    return columns().anyMatch(StoredColumn::mayHaveOtherText);
  }

  @Override
  public BigDecimal minimum() {
    return range(StoredColumn::minimum, BigDecimal::min);
  }

  @Override
  public BigDecimal maximum() {
    return range(StoredColumn::maximum, BigDecimal::max);
  }

  private BigDecimal range(
      Function<StoredColumn, BigDecimal> end, BinaryOperator<BigDecimal> pick) {
    return columns()
        .filter(StoredColumn::mayHaveNumbers)
        .map(end)
        .reduce(pick)
        .orElse(BigDecimal.ZERO);
  }

  @Override
  public boolean mayHaveNumber(BigDecimal number) {
    return columns().anyMatch(column -> column.mayHaveNumber(number));
  }

  @Override
  public List<Limb> limbs() {
    if (limbs == null) {
      limbs = GatheredLimb.of(rows, parts, temporary);
    }
    return limbs;
  }

  @Override
  public @Nullable Timestamps timestamps() {
    return parts.size() == 1 && parts.getFirst().column().timestamps() instanceof Timestamps own
        ? new Timestamps(
            new GatheredLimb(rows, parts.getFirst(), own.ticks(), temporary),
            own.seconds(),
            own.earliest())
        : null;
  }

  @Override
  public @Nullable ZonedTimes zonedTimes() {
    return GatheredTimes.of(rows, parts, temporary);
  }

  @Override
  public @Nullable TimeSpan timeSpan() {
    TimeSpan span = parts.isEmpty() ? null : parts.getFirst().column().timeSpan();
    for (int at = 1; span != null && at < parts.size(); at++) {
      span = TimeSpan.union(span, parts.get(at).column().timeSpan());
    }
    return span;
  }

  private Stream<StoredColumn> columns() {
    return parts.stream().map(Part::column);
  }

  @Override
  public void read(int row, Slice into) {
    if (shortcut != null) {
      shortcut.read(row, into);
      return;
    }
    if (origins == null) {
      origins = kept.longs(rows);
      for (int number = 0; number < parts.size(); number++) {
        Part part = parts.get(number);
        for (int i = 0; i < part.count(); i++) {
          origins[part.rows()[i]] = (long) number << 32 | part.sources()[i];
        }
      }
    }
    parts.get((int) (origins[row] >>> 32)).column().read((int) origins[row], into);
  }

  @Override
  public void lengths(long[] chosen, int[] into) {
    if (!readFew(chosen, (value, row) -> into[row] = value.length())) {
      measure(StoredColumn::lengths, chosen, into);
    }
  }

  @Override
  public void characters(long[] chosen, int[] into) {
    if (!readFew(chosen, (value, row) -> into[row] = value.codePoints())) {
      measure(StoredColumn::characters, chosen, into);
    }
  }

  private interface Measure {
    void take(StoredColumn column, long[] chosen, int[] into);
  }

  private void measure(Measure measure, long[] chosen, int[] into) {
    for (Part part : parts) {
      if (part instanceof InPlace) {
        measure.take(part.column(), chosen, into);
        continue;
      }
      int mark = temporary.mark();
      long[] source = atSource(part, chosen);
      if (!Bits.isEmpty(source, part.column().rows())) {
        int[] bySource = temporary.ints(part.column().rows());
        measure.take(part.column(), source, bySource);
        int[] places = part.rows();
        int[] sources = part.sources();
        for (int i = 0, count = part.count(); i < count; i++) {
          into[places[i]] = Bits.get(chosen, places[i]) ? bySource[sources[i]] : into[places[i]];
        }
      }
      temporary.release(mark);
    }
  }

  @Override
  public boolean mayHave(TextRange range) {
    return parts.stream().anyMatch(part -> part.column().mayHave(range));
  }

  @Override
  public List<ValueColumn> storedParts() {
    return parts.stream().allMatch(InPlace.class::isInstance)
        ? parts.stream().<ValueColumn>map(Part::column).toList()
        : List.of();
  }

  @Override
  public boolean mayBeLongerThan(int bytes) {
    return parts.stream().anyMatch(part -> part.column().mayBeLongerThan(bytes));
  }

  @Override
  public void copy(long[] chosen, int[] starts, byte[] into) {
    ObjIntConsumer<Slice> copier =
        (value, row) ->
            System.arraycopy(
                value.bytes(),
                value.start(),
                into,
                starts[row + 1] - value.length(),
                value.length());
    if (readFew(chosen, copier)) {
      return;
    }
    Slice value = new Slice();
    for (Part part : parts) {
      if (part instanceof InPlace) {
        part.column().copy(chosen, starts, into);
        continue;
      }
      int[] places = part.rows();
      int[] sources = part.sources();
      for (int i = 0, count = part.count(); i < count; i++) {
        if (Bits.get(chosen, places[i])) {
          part.column().read(sources[i], value);
          copier.accept(value, places[i]);
        }
      }
    }
  }

  /** Visits the chosen values if they are few and there is a shortcut, and says whether it has. */
  private boolean readFew(long[] chosen, ObjIntConsumer<Slice> reader) {
    if (shortcut == null
        || SPARSE * Bits.count(chosen, rows) >= parts.stream().mapToInt(Part::count).sum()) {
      return false;
    }
    long[] present = shortcut.present();
    Slice value = new Slice();
    for (int word = 0; word < Bits.words(rows); word++) {
      for (long bits = present[word] & chosen[word]; bits != 0; bits &= bits - 1) {
        int row = word << 6 | Long.numberOfTrailingZeros(bits);
        shortcut.read(row, value);
        reader.accept(value, row);
      }
    }
    return true;
  }

  @Override
  public void retain(Predicate<Slice> test, long[] chosen) {
    int mark = temporary.mark();
    long[] passing = temporary.mask(rows);
    Bits.clearAll(passing, rows);
    if (!readFew(
        chosen, (value, row) -> passing[row >>> 6] |= (test.test(value) ? 1L : 0) << row)) {
      for (Part part : parts) {
        int partMark = temporary.mark();
        long[] source = atSource(part, chosen);
        if (!Bits.isEmpty(source, part.column().rows())) {
          part.column().retain(test, source);
          fromSource(part, source, passing, rows);
        }
        temporary.release(partMark);
      }
    }
    Bits.and(passing, chosen, rows);
    temporary.release(mark);
  }

  @Override
  public int codes(int[] into) {
    if (!parts.stream().allMatch(part -> part.column().hasCodes())) {
      return -1;
    }
    int bound = 0;
    for (Part part : parts) {
      int mark = temporary.mark();
      int[] codes = temporary.ints(part.column().rows());
      int partBound = part.column().codes(codes);
      for (int i = 0; i < part.count(); i++) {
        into[part.rows()[i]] = bound + codes[part.sources()[i]];
      }
      bound += partBound;
      temporary.release(mark);
    }
    return bound;
  }

  private void gather(BiConsumer<StoredColumn, long[]> operation, long[] into) {
    Bits.clearAll(into, rows);
    for (Part part : parts) {
      int mark = temporary.mark();
      long[] source = temporary.mask(part.column().rows());
      operation.accept(part.column(), source);
      fromSource(part, source, into, rows);
      temporary.release(mark);
    }
  }

  /** A temporary mask of the part's source rows that are chosen here. */
  private long[] atSource(Part part, long[] chosen) {
    long[] source = temporary.mask(part.column().rows());
    if (part instanceof InPlace) {
      part.column().present(source);
      return Bits.and(source, chosen, source, rows);
    }
    Bits.clearAll(source, part.column().rows());
    transfer(chosen, part.rows(), source, part.sources(), part.count());
    return source;
  }

  /** Adds to a mask here the rows of a mask of the part's values. */
  static void fromSource(Part part, long[] source, long[] into, int rows) {
    if (part instanceof InPlace) {
      Bits.or(source, into, rows);
    } else {
      transfer(source, part.sources(), into, part.rows(), part.count());
    }
  }

  private static void transfer(long[] from, int[] fromRows, long[] to, int[] toRows, int count) {
    for (int i = 0; i < count; i++) {
      to[toRows[i] >>> 6] |= (from[fromRows[i] >>> 6] >>> fromRows[i] & 1) << toRows[i];
    }
  }
}
