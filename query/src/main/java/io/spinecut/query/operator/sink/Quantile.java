package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.group.Brackets;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.group.Magnitudes;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.item.FieldReader;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.query.operator.scalar.Logic;
import io.spinecut.query.plan.Field;
import io.spinecut.query.plan.Frame;
import io.spinecut.query.plan.Operator;
import io.spinecut.query.plan.Sink;
import io.spinecut.query.plan.Support;
import io.spinecut.tree.bits.Bits;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One round of the search for an exact quantile: it takes a histogram of the numbers within the
 * last round's {@link Brackets}, and narrows them. The rounds after the one that finds it have no
 * rows, and so take no pass.
 */
public final class Quantile extends Sink<Brackets> {
  /** Numbers on some rows, and the keys of each row's group. Sources may differ in scope. */
  public record Source(Operator<long[]> rows, List<Field> keys, Operator<Numbers> numbers) {}

  private final Brackets.Target target;
  private final int keyCount;
  private final @Nullable Quantile before;
  private final List<Grouping> histograms;

  private Quantile(
      Brackets.Target target, int keyCount, @Nullable Quantile before, List<Grouping> histograms) {
    super(
        "brackets",
        List.of(target),
        Stream.concat(histograms.stream(), Stream.ofNullable(before)).toList());
    this.target = target;
    this.keyCount = keyCount;
    this.before = before;
    this.histograms = histograms;
  }

  /**
   * On the rows where some fields give a group's keys, that group's quantile of the numbers of one
   * or more sources. With no keys it is a constant.
   */
  public static Operator<Numbers> of(
      Brackets.Target target, List<Source> sources, List<Field> keys) {
    Quantile last = null;
    for (int round = 0; last == null || round < Brackets.ROUNDS; round++) {
      Quantile before = last;
      List<Grouping> histograms = sources.stream().map(it -> histogram(it, before)).toList();
      last = new Quantile(target, keys.size(), before, histograms);
    }
    return last.at(keys);
  }

  private Operator<Numbers> at(List<Field> keys) {
    return Operator.local(
        "quantile",
        FieldReader.forms(keys),
        FieldReader.inputs(keys, this),
        frame -> {
          Brackets brackets = frame.get(this);
          Scratch scratch = frame.scratch();
          if (keys.isEmpty()) {
            var quantile = brackets.quantile(brackets.find(1, (_, _) -> new int[0])[0]);
            return quantile == null ? Numbers.none(scratch) : Numbers.constant(scratch, quantile);
          }
          int[] groups = brackets.find(scratch.rows(), new RowKeys(frame, keys, scratch.all()));
          return NumberMath.compute(scratch, scratch.all(), row -> brackets.quantile(groups[row]));
        });
  }

  private static Grouping histogram(Source source, @Nullable Quantile before) {
    Operator<Numbers> numbers = Arithmetic.where(source.rows, source.numbers);
    Operator<Numbers> magnitudes =
        Operator.local(
            "magnitude",
            List.of(),
            List.of(numbers),
            Support.within(0),
            frame -> Magnitudes.of(frame.get(numbers), frame.scratch()));
    List<Operator<?>> inputs = FieldReader.inputs(source.keys, magnitudes, numbers);
    inputs.addAll(Stream.ofNullable(before).toList());
    Operator<Numbers> buckets =
        Operator.local(
            "bucket",
            FieldReader.forms(source.keys),
            inputs,
            Support.within(0),
            frame -> {
              Narrow own = (Narrow) frame.get(magnitudes);
              if (before == null) {
                return shifted(own, new Brackets(0).shift(), frame.scratch());
              }
              Brackets brackets = frame.get(before);
              long[] rows = within(brackets, frame, source.keys, own);
              return brackets.shift() == Brackets.EXACT
                  ? frame.get(numbers).where(rows)
                  : shifted(own.where(rows), brackets.shift(), frame.scratch());
            });
    Operator<long[]> counted = Logic.and(source.rows, Arithmetic.valid(buckets));
    List<Field> keys = new ArrayList<>(source.keys);
    keys.add(Field.of(new Field.NumberCase(Logic.TRUE, buckets)));
    return new Grouping(
        before == null ? counted : Logic.and(before.isOpen(), counted),
        keys,
        List.of(
            new Grouping.Aggregate(NumberCombiner.SUM, Arithmetic.ONE),
            new Grouping.Aggregate(NumberCombiner.MIN, magnitudes),
            new Grouping.Aggregate(NumberCombiner.MAX, magnitudes)));
  }

  private Operator<long[]> isOpen() {
    return Operator.cheap(
        Scope.CONSTANT,
        "still open",
        List.of(),
        List.of(this),
        frame -> frame.get(this).isDone() ? frame.scratch().none() : frame.scratch().all());
  }

  private static long[] within(
      Brackets brackets, Frame frame, List<Field> keys, Narrow magnitudes) {
    long[] rows = frame.scratch().emptyMask();
    RowKeys listed =
        new RowKeys(frame, keys, frame.scratch().and(magnitudes.valid(), frame.real()));
    int[] groups = brackets.find(listed.count(), listed);
    long[] values = magnitudes.values();
    for (int at = 0; at < listed.count(); at++) {
      if (brackets.holds(groups[at], values[listed.rows()[at]])) {
        Bits.set(rows, listed.rows()[at]);
      }
    }
    return rows;
  }

  private static Numbers shifted(Narrow magnitudes, int shift, Scratch scratch) {
    long[] values = magnitudes.values();
    long[] buckets = scratch.longs();
    for (int row = 0; row < scratch.rows(); row++) {
      buckets[row] = values[row] >> shift;
    }
    return Narrow.of(scratch, magnitudes.valid(), buckets, 0, (magnitudes.bound() >> shift) + 1);
  }

  @Override
  public Brackets start() {
    return new Brackets(keyCount);
  }

  @Override
  public Brackets collect(Brackets first, Frame frame) {
    Brackets known = before == null ? first : frame.get(before);
    if (known.isDone()) {
      return known;
    }
    return known.narrowed(
        histograms.size() == 1 ? frame.get(histograms.getFirst()) : merged(frame), target);
  }

  private GroupTable merged(Frame frame) {
    GroupTable all = histograms.getFirst().start();
    histograms.forEach(histogram -> all.addAll(frame.get(histogram)));
    return all;
  }

  @Override
  public void write(Brackets brackets, DataOutput out) throws IOException {
    brackets.write(out);
  }

  @Override
  public Brackets read(DataInput in) throws IOException {
    return Brackets.read(keyCount, in);
  }
}
