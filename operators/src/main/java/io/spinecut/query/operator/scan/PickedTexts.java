package io.spinecut.query.operator.scan;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.column.Coded;
import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Picks;
import io.spinecut.query.column.StoredTexts;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Pairing;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.physical.Frame;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringSink;
import io.spinecut.tree.bits.Bits;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The strings that picked nodes carry. They keep the dictionary of the column that they come from.
 */
final class PickedTexts extends Texts {
  private final Picks picks;
  private final boolean constant;
  private final int prefix;
  private @Nullable Sources sources;

  PickedTexts(Frame frame, Picks picks, boolean constant) {
    this(frame.scratch(), picks, constant, Integer.MAX_VALUE);
  }

  private PickedTexts(Scratch scratch, Picks picks, boolean constant, int prefix) {
    super(scratch);
    this.prefix = prefix;
    this.picks = picks;
    this.constant = constant;
  }

  @Override
  public void read(int row, Slice into) {
    if (!Bits.get(picks.valid(), row)) {
      into.clear();
      return;
    }
    Sources known = sources();
    int source = known == null ? -1 : known.rows.applyAsInt(row);
    if (known != null && source >= 0) {
      known.texts.read(source, into);
    } else {
      Slice text =
          (known == null ? picks.get(row) : picks.lookup().apply(known.visitors[~source])).text();
      into.set(text.bytes(), text.start(), text.end());
    }
  }

  @Override
  public void retain(Predicate<Slice> test, long[] rows) {
    Sources known =
        !scratch.isEmpty(rows) && scratch.isWithin(rows, picks.valid()) ? sources() : null;
    if (known != null && known.rows.equals(Picks.Provenance.OWN_ROW)) {
      known.texts.retain(test, rows);
    } else if (known != null && known.rows instanceof Pairing pairing) {
      long[] passing = scratch.copy(pairing.targetsOf(rows));
      known.texts.retain(test, passing);
      Bits.copy(pairing.startsOf(passing), rows, scratch.rows());
    } else if (known != null) {
      int[] picked = scratch.ints();
      long[] passing = findSources(known, rows, picked);
      if (!scratch.isEmpty(passing)) {
        known.texts.retain(test, passing);
      }
      List<Boolean> visitors =
          Arrays.stream(known.visitors)
              .mapToObj(at -> test.test(picks.lookup().apply(at).text()))
              .toList();
      scratch.retain(
          rows,
          row -> picked[row] < 0 ? visitors.get(~picked[row]) : Bits.get(passing, picked[row]));
    } else {
      super.retain(test, rows);
    }
  }

  @Override
  public boolean isConstant() {
    return constant;
  }

  @Override
  public Texts forPrefix(int characters) {
    return new PickedTexts(scratch, picks, constant, characters);
  }

  @Override
  public int codes(long[] rows, int[] into) {
    long[] valid = scratch.and(rows, picks.valid());
    Sources known = scratch.isEmpty(valid) ? null : sources();
    if (known == null) {
      return -1;
    }
    if (known.rows.equals(Picks.Provenance.OWN_ROW) && scratch.isSame(valid, rows)) {
      return known.texts.codes(rows, into);
    }
    int[] listed = scratch.ints();
    int count = Bits.list(valid, scratch.rows(), listed);
    long[] local = findSources(known, valid, into);
    int[] codes = scratch.ints();
    int bound = known.texts.codes(local, codes);
    if (bound < 0) {
      return -1;
    }
    for (int at = 0; at < count; at++) {
      int source = into[listed[at]];
      into[listed[at]] = source < 0 ? bound - source : codes[source];
    }
    count = Bits.list(scratch.andNot(rows, valid), scratch.rows(), listed);
    for (int at = 0; at < count; at++) {
      into[listed[at]] = bound;
    }
    return bound + 1 + known.visitors.length;
  }

  @Override
  public @Nullable Coded coded(long[] rows) {
    return sourcesInOrder(rows) instanceof long[] local
        ? requireNonNull(sources).texts.coded(local)
        : super.coded(rows);
  }

  @Override
  public void list(long[] rows, StringSink into) {
    if (sourcesInOrder(rows) instanceof long[] local) {
      requireNonNull(sources).texts.list(local, into);
    } else {
      super.list(rows, into);
    }
  }

  /** The rows that some rows have picked, or null unless the n-th has picked the n-th of them. */
  private long @Nullable [] sourcesInOrder(long[] rows) {
    if (scratch.isEmpty(rows)
        || !scratch.isWithin(rows, picks.valid())
        || !(sources() instanceof Sources known)) {
      return null;
    }
    if (known.rows.equals(Picks.Provenance.OWN_ROW)) {
      return rows;
    }
    if (known.rows instanceof Pairing pairing) {
      return pairing.targetsOf(rows);
    }
    int[] listed = scratch.ints();
    long[] local = scratch.emptyMask();
    for (int at = 0, last = -1, count = Bits.list(rows, scratch.rows(), listed); at < count; at++) {
      int source = known.rows.applyAsInt(listed[at]);
      if (source <= last) {
        return null;
      }
      Bits.set(local, source);
      last = source;
    }
    return local;
  }

  @Override
  public Numbers lengths(long[] rows) {
    return measure(Texts::lengths, Slice::codePoints, rows);
  }

  @Override
  public Numbers count(ToIntFunction<Slice> counter, long[] rows) {
    return measure((texts, own) -> texts.count(counter, own), counter, rows);
  }

  /** Measures each picked string once, in its column. */
  private Numbers measure(
      BiFunction<Texts, long[], Numbers> ofColumn, ToIntFunction<Slice> ofOne, long[] rows) {
    if (scratch.isEmpty(rows)
        || !scratch.isWithin(rows, picks.valid())
        || !(sources() instanceof Sources known)) {
      return super.count(ofOne, rows);
    }
    if (known.rows.equals(Picks.Provenance.OWN_ROW)) {
      return ofColumn.apply(known.texts, rows);
    }
    int[] picked = scratch.ints();
    Numbers own = ofColumn.apply(known.texts, findSources(known, rows, picked));
    List<@Nullable BigDecimal> visitors = new ArrayList<>();
    for (long position : known.visitors) {
      visitors.add(BigDecimal.valueOf(ofOne.applyAsInt(picks.lookup().apply(position).text())));
    }
    Numbers gathered = NumberMath.gather(own, visitors, rows, row -> picked[row]);
    return gathered == null ? super.count(ofOne, rows) : gathered;
  }

  /** Writes the sources of some valid rows, and returns those that are rows too. */
  private long[] findSources(Sources known, long[] rows, int[] into) {
    int[] listed = scratch.ints();
    long[] local = scratch.emptyMask();
    for (int at = 0, count = Bits.list(rows, scratch.rows(), listed); at < count; at++) {
      int source = known.rows.applyAsInt(listed[at]);
      into[listed[at]] = source;
      if (source >= 0) {
        Bits.set(local, source);
      }
    }
    return local;
  }

  @Override
  public Numbers numbers(long[] rows) {
    long[] valid = scratch.and(rows, picks.valid());
    Sources known = scratch.isEmpty(valid) ? null : sources();
    if (known != null
        && known.rows instanceof Pairing pairing
        && known.texts.numbers(pairing.targetsOf(valid)) instanceof Narrow numbers) {
      return numbers.toStarts(pairing);
    }
    if (known != null && known.rows.equals(Picks.Provenance.OWN_ROW)) {
      return known.texts.numbers(valid);
    }
    if (known == null || !(known.texts instanceof StoredTexts)) {
      return super.numbers(rows);
    }

    List<@Nullable BigDecimal> visitors = new ArrayList<>();
    for (long position : known.visitors) {
      visitors.add(Numeral.parse(picks.lookup().apply(position).text()));
    }
    Numbers gathered =
        NumberMath.gather(known.texts.numbers(scratch.all()), visitors, valid, known.rows);
    return gathered == null ? super.numbers(rows) : gathered;
  }

  /** Null unless the strings are known to be in one column. Some row is valid. */
  private @Nullable Sources sources() {
    Picks.Provenance provenance = picks.provenance();
    if (sources == null && !constant && provenance != null) {
      IntUnaryOperator rows = Picking.sources(picks, provenance);
      sources =
          rows == null
              ? null
              : new Sources(
                  provenance.texts().get().forPrefix(prefix), rows, provenance.visitors());
    }
    return sources;
  }

  /** As in {@link Picks.Provenance}. */
  private record Sources(Texts texts, IntUnaryOperator rows, long[] visitors) {}
}
