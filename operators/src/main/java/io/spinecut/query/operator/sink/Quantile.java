package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.exchange.ByPartition;
import io.spinecut.query.exchange.Partitioned;
import io.spinecut.query.group.Brackets;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.group.Magnitudes;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.item.FieldReader;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.query.operator.scalar.Logic;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.bits.Bits;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The search for an exact quantile. The first round takes {@link Digests}, and each later one a
 * histogram of the numbers within the {@link Brackets} that are still open, which are seldom too
 * many to list. The rounds after the one that settles all groups have no rows, and so take no pass.
 */
public final class Quantile {
  /** Numbers on some rows, and the keys of each row's group. Sources may differ in scope. */
  public record Source(Operator<long[]> rows, List<Field> keys, Operator<Numbers> numbers) {}

  private Quantile() {}

  /**
   * On the rows of some groups, whose keys some fields give, each one's quantile of the numbers of
   * one or more sources. With no groups and no keys it is a constant.
   */
  public static Operator<Numbers> of(
      Brackets.Target target, List<Source> sources, List<Field> keys, @Nullable Grouping owner) {
    List<Operator<GroupTable>> settled = new ArrayList<>();
    Narrowing open = null;
    for (int round = 0; round < Brackets.ROUNDS; round++) {
      List<Partitioned> tables = new ArrayList<>();
      for (Source source : sources) {
        tables.add(open == null ? new Digests(source) : histogram(source, open));
        if (owner != null) {
          owner.add(new Grouping.Detail(tables.getLast(), source.keys()));
        }
      }
      if (open != null) {
        tables.add(open);
      }
      Narrowing quantiles = new Narrowing(target, keys.size(), round, tables, false);
      settled.add(owner == null ? quantiles : owner.alongside(quantiles));
      open = new Narrowing(target, keys.size(), round, tables, true);
    }
    return Operator.local(
        "quantile",
        FieldReader.forms(keys),
        FieldReader.inputs(keys, settled.toArray(Operator<?>[]::new)),
        frame -> keys.isEmpty() ? constant(frame, settled) : byGroup(frame, keys, settled));
  }

  private static Numbers constant(Frame frame, List<Operator<GroupTable>> settled) {
    for (Operator<GroupTable> round : settled) {
      GroupTable table = frame.get(round);
      if (table.size() > 0 && table.totals(0).get(0) instanceof BigDecimal quantile) {
        return Numbers.constant(frame.scratch(), quantile);
      }
    }
    return Numbers.none(frame.scratch());
  }

  private static Numbers byGroup(
      Frame frame, List<Field> keys, List<Operator<GroupTable>> settled) {
    Scratch scratch = frame.scratch();
    Numbers all = Numbers.none(scratch);
    for (Operator<GroupTable> round : settled) {
      GroupTable table = frame.get(round);
      if (table.size() > 0) {
        int[] groups = table.find(scratch.rows(), new RowKeys(frame, keys, scratch.all()));
        Numbers own = table.totals(0).column(scratch, groups);
        all = NumberMath.choose(own.valid(), own, all);
      }
    }
    return all;
  }

  private static Grouping histogram(Source source, Narrowing open) {
    Operator<long[]> near = new OpenRange(open).among(source.rows, source.numbers);
    Operator<Numbers> numbers = Arithmetic.where(near, source.numbers);
    Operator<Numbers> magnitudes =
        Operator.local(
            "magnitude",
            List.of(),
            List.of(numbers),
            Support.within(0),
            frame -> magnitudes(frame.get(numbers), frame.scratch()));
    Operator<Numbers> buckets =
        Operator.local(
            "bucket",
            FieldReader.forms(source.keys),
            FieldReader.inputs(source.keys, magnitudes, numbers, open),
            Support.within(0),
            frame ->
                within(
                    frame.get(open),
                    frame,
                    source.keys,
                    (Narrow) frame.get(magnitudes),
                    frame.get(numbers)));
    List<Field> keys = new ArrayList<>(source.keys);
    keys.add(Field.of(new Field.NumberCase(Logic.TRUE, buckets)));
    return new Grouping(
        Logic.and(near, Arithmetic.valid(buckets)),
        keys,
        List.of(
            new Grouping.Aggregate(NumberCombiner.SUM, Arithmetic.ONE),
            new Grouping.Aggregate(NumberCombiner.MIN, magnitudes),
            new Grouping.Aggregate(NumberCombiner.MAX, magnitudes)),
        source.keys.size());
  }

  private static Narrow magnitudes(Numbers numbers, Scratch scratch) {
    long[] packed = Magnitudes.packed(numbers, scratch);
    long[] byRow = scratch.longs();
    int[] rows = scratch.ints();
    for (int at = 0, end = Bits.list(numbers.valid(), scratch.rows(), rows); at < end; at++) {
      byRow[rows[at]] = packed[at];
    }
    return Narrow.of(scratch, numbers.valid(), byRow, 0, Magnitudes.HUGE);
  }

  /** The buckets of the numbers within open brackets. */
  private static Numbers within(
      GroupTable open, Frame frame, List<Field> keys, Narrow magnitudes, Numbers numbers) {
    Scratch scratch = frame.scratch();
    RowKeys listed = new RowKeys(frame, keys, scratch.and(magnitudes.valid(), frame.real()));
    GroupTable.Found found =
        open.lookUp(listed.count(), keys.isEmpty() ? Brackets.noKeys(listed.count()) : listed);
    long[] values = magnitudes.values();
    long[] buckets = scratch.longs();
    long[] exact = scratch.emptyMask();
    long[] coarse = scratch.emptyMask();
    for (int at = 0; at < listed.count(); at++) {
      int row = listed.rows()[at];
      int group = found.groups()[at];
      if (group != GroupTable.ABSENT
          && Brackets.low(found.table(), group) <= values[row]
          && values[row] <= Brackets.high(found.table(), group)) {
        int shift = Brackets.nextShift(found.table(), group);
        Bits.set(shift == Brackets.LISTED ? exact : coarse, row);
        buckets[row] = values[row] >> Math.max(shift, 0);
      }
    }
    return NumberMath.choose(
        exact, numbers.where(exact), Narrow.of(scratch, coarse, buckets, 0, Magnitudes.HUGE));
  }

  /** One round's open brackets or its quantiles, from its histograms and the brackets before. */
  private static final class Narrowing extends Partitioned implements ByPartition {
    private final Brackets.Target target;
    private final int keyCount;
    private final int round;
    private final List<Partitioned> tables;
    private final boolean open;

    Narrowing(
        Brackets.Target target, int keyCount, int round, List<Partitioned> tables, boolean open) {
      super(open ? "open brackets" : "quantiles", List.of(target), tables);
      this.target = target;
      this.keyCount = keyCount;
      this.round = round;
      this.tables = tables;
      this.open = open;
    }

    @Override
    public List<Partitioned> tables() {
      return tables;
    }

    @Override
    public int bucketKeys(GroupTable table) {
      return keyCount;
    }

    @Override
    public boolean isSmall() {
      return keyCount == 0;
    }

    @Override
    public GroupTable start() {
      return open ? Brackets.noneOpen(keyCount) : Brackets.noQuantiles(keyCount);
    }

    @Override
    public GroupTable collect(GroupTable none, Frame frame) {
      List<Partitioned> histograms = tables.subList(0, tables.size() - Math.min(round, 1));
      GroupTable histogram = frame.get(histograms.getFirst());
      if (histograms.size() > 1) {
        histogram = histograms.getFirst().start();
        for (Partitioned each : histograms) {
          byte[] written = Wire.encode(frame.get(each)::write);
          GroupTable all = histogram;
          var _ = Wire.decode(written, in -> each.absorb(all, in));
        }
      }
      if (histogram.size() == 0) {
        return none;
      }
      Brackets brackets =
          round == 0
              ? Brackets.ofDigests(histogram, keyCount, target)
              : Brackets.ofHistogram(histogram, round, frame.get(tables.getLast()));
      return open ? brackets.open() : brackets.quantiles();
    }
  }
}
