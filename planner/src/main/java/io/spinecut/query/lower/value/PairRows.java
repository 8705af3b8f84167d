package io.spinecut.query.lower.value;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Texts;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Matching;
import io.spinecut.query.lower.path.Operators;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.operator.order.KeyLists;
import io.spinecut.query.operator.scan.AsBytes;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.operator.sink.JoinTable;
import io.spinecut.query.operator.sink.KeySlices;
import io.spinecut.query.operator.sink.Meetings;
import io.spinecut.query.operator.sink.Pairs;
import io.spinecut.query.physical.Constant;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Operator;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A row for each pair of a join, and the ways between those rows and either side's. */
final class PairRows {
  final Side left;
  final Side right;
  private final KeySlices slices;
  private final Pairs pairs;
  private final Mask all;

  PairRows(KeyedRows lefts, KeyedRows rights) {
    slices = lefts.slices(rights);
    JoinTable leftTable = lefts.listed(true, slices);
    JoinTable rightTable = rights.listed(false, slices);
    pairs = new Pairs(leftTable, rightTable);
    left = new Side(lefts, leftTable, true);
    right = new Side(rights, rightTable, false);
    all =
        lefts.lists() instanceof KeyedRows.Several keys
            ? oneMeetingEach(keys.parts())
            : Mask.of(pairs.all());
  }

  /** Where two rows' keys are too many to carry along, their meetings are grouped. */
  private Mask oneMeetingEach(int parts) {
    Context rows = left.rows.rows();
    var lefts = left.carriedKeys();
    var rights = right.carriedKeys();
    boolean isCareful = rows.compilation().hasCarefulPairs();
    Mask first = Mask.of(Meetings.first(pairs, lefts, rights, isCareful));
    if (!isCareful) {
      return first;
    }
    Mask unclear = Mask.of(Meetings.unclear(pairs, lefts, rights));
    Context meetings = rows.enter(this, unclear);
    Groups same = new Groups(meetings, KeyedRows.byIdentity(meetings).atoms());
    Mask kept = unclear.and(same.onMembers(NumberCombiner.MIN, numbers()).equalTo(numbers()));
    for (int part : IntStream.range(0, parts).toArray()) {
      Mask covers =
          Mask.of(Carrying.test("covers " + part, pairs.keys(), key -> KeyLists.covers(key, part)));
      kept = kept.and(same.onMembers(NumberCombiner.MAX, covers.indicator()).valid());
    }
    return first.or(kept);
  }

  /**
   * Whether the rows are in their {@link #order} as they come. Otherwise it has to be spelled out.
   */
  boolean isInOrder() {
    return left.rows.lists() == null
        && Stream.of(left, right)
            .flatMap(side -> side.rows.wholeOrder().stream())
            .noneMatch(key -> key.descending() || key.emptyGreatest());
  }

  List<SortKey> order() {
    return SortKey.then(left.order(), right.order());
  }

  /** A number that no other pair has. */
  Amounts numbers() {
    return Amounts.everywhere(pairs.numbers());
  }

  /** From each pair to its row on one side. */
  final class Side implements Crossing {
    private final KeyedRows rows;
    private final JoinTable table;
    private final boolean isLeft;
    private final Operator<GroupTable.Found> found;
    private final Crossing reversed = new ToPairs();
    private @Nullable KeyLookup byIdentity;

    private Side(KeyedRows rows, JoinTable table, boolean isLeft) {
      this.rows = rows;
      this.table = table;
      this.isLeft = isLeft;
      this.found = pairs.side(isLeft);
    }

    /** From the side's rows to their pairs, in a further exchange. */
    private KeyLookup byIdentity() {
      if (byIdentity == null) {
        KeyedRows own = KeyedRows.byIdentity(rows.rows());
        byIdentity = new KeyLookup(own, own.from(reversed.targets(), route()));
      }
      return byIdentity;
    }

    private List<SortKey> order() {
      return rows.wholeOrder().stream().map(key -> key.via(route())).toList();
    }

    private Operator<Cells<List<String>>> carriedKeys() {
      return carry(AsBytes.STRINGS, Meetings.carried(Objects.requireNonNull(rows.lists()).keys()));
    }

    /** Pairs whose row on this side is in no other. It may leave some out. */
    Mask alone() {
      return rows.lists() == null ? Mask.of(pairs.alone(isLeft)) : Mask.NONE;
    }

    @Override
    public Context targets() {
      return rows.rows();
    }

    @Override
    public boolean isFunctional() {
      return true;
    }

    @Override
    public boolean leadsBack() {
      return false;
    }

    @Override
    public Crossing reversed() {
      return reversed;
    }

    @Override
    public Amounts total(NumberCombiner kind, Amounts values) {
      if (values.valid().isNone()) {
        return values;
      }
      if (values.constant() instanceof Constant<BigDecimal> same
          && candidates().implies(values.valid())) {
        return Amounts.of(same);
      }
      return KeyedRows.total(table, found, NumberCombiner.MAX, values) instanceof Amounts carried
          ? carried
          : byIdentity().reversed().total(kind, values);
    }

    @Override
    public Operator<Texts> text(Mask targets, Operator<Texts> text) {
      Operator<long[]> when = (candidates().implies(targets) ? Mask.ALL : targets).operator();
      if (Operators.needs(text, table) || Operators.needs(when, table)) {
        return byIdentity().reversed().text(targets, text);
      }
      Field own =
          table.texts().stream()
              .filter(
                  it -> Operators.alike(it.cases().getFirst().when(), when, Groups.LIKENESS_DEPTH))
              .filter(it ->
                  Operators.alike(it.cases().getFirst().column(), text, Groups.LIKENESS_DEPTH))
              .findFirst()
              .orElse(Field.of(new Field.StringCase(when, text)));
      if (rows.rows().compilation().hasCarefulPairs()
          && own.operators().stream().noneMatch(it -> Operators.needs(it, slices))) {
        slices.weigh(isLeft, (Field.StringCase) own.cases().getFirst());
      }
      return table.text(own, found);
    }

    @Override
    public <V> Operator<Cells<V>> carry(Combiner<V> combiner, Operator<Cells<V>> values) {
      Mask valid = Mask.of(Carrying.valid(values));
      return AsBytes.unpack(combiner, text(valid, AsBytes.pack(combiner, values)));
    }

    /** From a row of the side to its pairs. */
    private final class ToPairs implements Crossing {
      @Override
      public Context targets() {
        return rows.rows().enter(PairRows.this, all);
      }

      @Override
      public boolean isFunctional() {
        return false;
      }

      @Override
      public boolean leadsBack() {
        return true;
      }

      @Override
      public Matching reversed() {
        return Side.this;
      }

      @Override
      public Amounts total(NumberCombiner kind, Amounts values) {
        return byIdentity().total(kind, values);
      }

      @Override
      public <V> Operator<Cells<V>> carry(Combiner<V> combiner, Operator<Cells<V>> values) {
        return byIdentity().carry(combiner, values);
      }
    }
  }
}
