package io.spinecut.query.lower.value;

import io.spinecut.query.group.WindowFrame;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Operators;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.operator.item.Ordering;
import io.spinecut.query.operator.sink.ClassRows;
import io.spinecut.query.operator.sink.ClassWindows;
import io.spinecut.query.physical.Field;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Numbers rows within classes, such as the members of each group, and totals the rows around each.
 * All uses of one order share a sort, unless one needs what another gives.
 */
public final class Ordinal {
  /** Enough to reach, from a sort key's field, the operators that two uses of a sequence share. */
  private static final int LIKENESS_DEPTH = 12;

  private final Supplier<ClassWindows> newSort;

  /** One that takes on no frames, by which to know the same order again. */
  private final ClassWindows model;

  private final List<ClassWindows> sorts = new ArrayList<>();
  private final Amounts position;

  /**
   * An end of each row's range of positions, which is a whole number.
   *
   * @param isRelative whether the row's own position is added to the amounts
   */
  public record End(boolean isRelative, Amounts amounts) {
    /** The end itself, given each row's own position. */
    public Amounts position(Amounts own) {
      return isRelative ? own.plus(amounts) : amounts;
    }
  }

  private Ordinal(Supplier<ClassWindows> newSort) {
    this.newSort = newSort;
    this.model = newSort.get();
    sorts.add(newSort.get());
    this.position = Amounts.of(sorts.getFirst().total(WindowFrame.POSITION));
  }

  /** Each wanted row's position among those with its keys. Rows that tie are in natural order. */
  public static Amounts of(Context rows, List<Atom> given, List<SortKey> order, boolean fromLast) {
    if (rows.wanted().isNone()) {
      return Amounts.NONE;
    }
    List<Atom> keys = orOneClass(given);
    List<SortKey> whole = new ArrayList<>(order);
    List<Integer> identity = new ArrayList<>();
    for (SortKey key : rows.naturalOrder()) {
      if (!whole.contains(key)) {
        whole.add(key);
      }
      identity.add(keys.size() + whole.indexOf(key));
    }
    List<Field> fields =
        GroupMembers.fields(
            rows, Stream.concat(keys.stream(), whole.stream().map(SortKey::value)).toList());
    Ordering ordering = SortKey.ordering(fromLast ? SortKey.reversed(whole) : whole);
    var mask = rows.wanted().operator();
    Ordinal own =
        new Ordinal(() ->
            new ClassWindows(
                new ClassRows(mask, keys.size(), fields), ordering, List.copyOf(identity)));
    List<Ordinal> known = rows.compilation().ordinals();
    for (Ordinal other : known) {
      if (Operators.alike(own.model, other.model, LIKENESS_DEPTH)) {
        return other.position;
      }
    }
    known.add(own);
    return own.position;
  }

  /** Null unless some positions are those of rows that are numbered here, and are in hand. */
  static @Nullable Ordinal inHand(Context context, Amounts positions) {
    boolean isInHand =
        context.variables().values().stream()
            .anyMatch(it -> context.focus().isOnRowsOf(it.focus()) && are(it.value(), positions));
    return context.compilation().ordinals().stream()
        .filter(it -> isInHand && it.position.operator().equals(positions.operator()))
        .findFirst()
        .orElse(null);
  }

  public static boolean isInHand(Context context, Amounts positions) {
    return inHand(context, positions) != null;
  }

  /** Whether a value is just these positions. */
  public static boolean are(Value value, Amounts positions) {
    return value instanceof Atom.Numeric number
        && number.amounts().operator().equals(positions.operator());
  }

  /** For each row, the total of some numbers over a range of positions in its class. */
  Amounts total(NumberCombiner kind, Amounts numbers, End first, End last) {
    if (Stream.of(numbers, first.amounts, last.amounts).anyMatch(it -> it.valid().isNone())) {
      return Amounts.NONE;
    }
    ClassWindows sort = sortAfter(List.of(numbers, first.amounts, last.amounts));
    var frame = new WindowFrame(kind, column(sort, numbers), end(sort, first), end(sort, last));
    return Amounts.of(sort.total(frame));
  }

  /** The first sort that can wait for some numbers, since none of them waits for it. */
  private ClassWindows sortAfter(List<Amounts> inputs) {
    for (ClassWindows sort : sorts) {
      if (inputs.stream().noneMatch(it -> Operators.needs(it.operator(), sort))) {
        return sort;
      }
    }
    sorts.add(newSort.get());
    return sorts.getLast();
  }

  private static int column(ClassWindows sort, Amounts numbers) {
    var known = sort.rows().numbers();
    for (int at = 0; at < known.size(); at++) {
      if (Operators.alike(known.get(at), numbers.operator(), Groups.LIKENESS_DEPTH)) {
        return at;
      }
    }
    return sort.rows().add(numbers.operator());
  }

  private static WindowFrame.End end(ClassWindows sort, End end) {
    return end.amounts.valid().isAll()
            && end.amounts.literal() instanceof BigDecimal literal
            && literal.abs().compareTo(BigDecimal.valueOf(Integer.MAX_VALUE)) <= 0
        ? new WindowFrame.End(end.isRelative, literal.intValueExact(), WindowFrame.NO_COLUMN)
        : new WindowFrame.End(end.isRelative, 0, column(sort, end.amounts));
  }

  /** A table needs a key, so without any all rows get the same. */
  static List<Atom> orOneClass(List<Atom> keys) {
    return keys.isEmpty() ? List.of(Atom.Numeric.of(Amounts.ZERO)) : keys;
  }

  /** Of the wanted rows with the same keys, the first. */
  static Mask isFirst(Context rows, List<Atom> keys) {
    return rows.isInDocument()
        ? new Groups(rows, keys).onMembers(NumberCombiner.MIN, Amounts.RANK).equalTo(Amounts.RANK)
        : of(rows, keys, List.of(), false).equalTo(Amounts.ONE);
  }
}
