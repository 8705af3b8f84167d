package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Texts;
import io.spinecut.query.exchange.ByPartition;
import io.spinecut.query.exchange.Partitioned;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.group.GroupTotals;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.model.Answer;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.item.FieldReader;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Filter;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.Bits;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Groups the rows of a mask by keys and totals numbers for each group. The groups then act as rows
 * of their own, in the order of their keys, for the operators that this class hands out and
 * anything local that is built on them.
 */
public final class Grouping extends Partitioned implements RowSource {
  /** How the valid numbers of a group are totalled. */
  public record Aggregate(NumberCombiner kind, Operator<Numbers> numbers) {}

  /**
   * Another table of the members, in which each group finds something of its own, and nothing else
   * looks.
   *
   * @param keys give, on that table's rows, the keys of their groups
   */
  public record Detail(Partitioned table, List<Field> keys) {}

  private final List<Detail> details = new ArrayList<>();
  private final Operator<long[]> mask;
  private final List<Field> keys;
  private final List<Aggregate> aggregates;
  private final int bucketKeys;

  public Grouping(Operator<long[]> mask, List<Field> keys, List<Aggregate> aggregates) {
    this(mask, keys, aggregates, keys.size());
  }

  /** Groups that share the first {@code bucketKeys} keys are in one partition. */
  Grouping(Operator<long[]> mask, List<Field> keys, List<Aggregate> aggregates, int bucketKeys) {
    super(
        bucketKeys == keys.size() ? "group" : "histogram",
        List.of(FieldReader.forms(keys), aggregates.stream().map(Aggregate::kind).toList()),
        inputs(mask, keys, aggregates));
    this.mask = mask;
    this.keys = keys;
    this.aggregates = new ArrayList<>(aggregates);
    this.bucketKeys = bucketKeys;
  }

  @Override
  public int bucketKeys(GroupTable table) {
    return bucketKeys;
  }

  private static List<Operator<?>> inputs(
      Operator<long[]> mask, List<Field> keys, List<Aggregate> aggregates) {
    List<Operator<?>> inputs = FieldReader.inputs(keys, mask);
    aggregates.forEach(aggregate -> inputs.add(aggregate.numbers));
    return inputs;
  }

  public List<Aggregate> aggregates() {
    return List.copyOf(aggregates);
  }

  /** Adds a total whose numbers don't depend on these groups, before a plan is made. */
  public void add(Aggregate aggregate) {
    alsoCollect(aggregate.kind, aggregate.numbers);
    aggregates.add(aggregate);
  }

  public void add(Detail detail) {
    details.add(detail);
  }

  public List<Detail> details() {
    return List.copyOf(details);
  }

  /** Makes this a {@link Detail} of a grouping by its first keys. */
  public void serve(Grouping owner) {
    owner.add(new Detail(this, keys.subList(0, owner.keys.size())));
  }

  /** The keys on the groups' rows, just as the table has them. */
  public List<Field> ownKeys() {
    return IntStream.range(0, keys.size()).mapToObj(this::ownKey).toList();
  }

  private Field ownKey(int key) {
    Operator<long[]> isTrue = Strings.startsWith(keyText(key), Strings.constant("true"));
    return new Field(
        List.of(
            new Field.StringCase(keyIs(key, Answer.Type.STRING), keyText(key)),
            new Field.NumberCase(keyIs(key, Answer.Type.NUMBER), keyNumber(key)),
            new Field.BooleanCase(keyIs(key, Answer.Type.BOOLEAN), isTrue)));
  }

  /** Every group. */
  public Operator<long[]> groups() {
    return perGroup("groups", List.of(), (frame, _) -> frame.scratch().all());
  }

  /** The groups whose key has a type. NaN is a number that isn't valid. */
  public Operator<long[]> keyIs(int key, Answer.Type type) {
    return perGroup(
        "key is",
        List.of(key, type),
        (frame, groups) -> groups.keyIs(key, type, order(frame), frame.scratch()));
  }

  /** The key as it prints, or for a number its {@linkplain Numbers#spell spelling}. */
  public Operator<Texts> keyText(int key) {
    return perGroup(
        "key text",
        List.of(key),
        (frame, groups) ->
            new Texts(frame.scratch()) {
              private final int[] order = order(frame);

              @Override
              public void read(int row, Slice into) {
                int id = groups.value(key, order[row]);
                groups.values(key).text(id, into);
                if (groups.values(key).type(id) == Answer.Type.NUMBER) {
                  Numbers.respell(into);
                }
              }

              @Override
              public Numbers numbers(long[] rows) {
                Numbers keys = groups.keyNumbers(key, order, scratch).where(rows);
                return scratch.isSame(keys.valid(), rows) ? keys : super.numbers(rows);
              }
            });
  }

  /** Valid where the key is a number. */
  public Operator<Numbers> keyNumber(int key) {
    return perGroup(
        "key number",
        List.of(key),
        (frame, groups) -> groups.keyNumbers(key, order(frame), frame.scratch()));
  }

  /** Valid where the group has a valid number, for sums too. */
  public Operator<Numbers> total(int aggregate) {
    return perGroup(
        "group total",
        List.of(aggregate),
        (frame, groups) ->
            frame.chosenGroups() instanceof int[] chosen
                ? groups.totals(aggregate).column(frame.scratch(), chosen)
                : groups.column(aggregate, frame.scratch()));
  }

  /** On the rows of a mask of any scope, a total of the group that has these keys. */
  public Operator<Numbers> totalAt(int aggregate, Operator<long[]> rows, List<Field> values) {
    return Operator.local(
        "total of key",
        List.of(aggregate, FieldReader.forms(values)),
        FieldReader.inputs(values, rows, this),
        frame ->
            new RowKeys(frame, values, frame.among(frame.real(), rows))
                .totalsIn(frame.get(this), aggregate));
  }

  /** On the rows of any scope, whether some group has these keys. */
  public Operator<long[]> contains(List<Field> values) {
    return contains(this, values);
  }

  static Operator<long[]> contains(Operator<GroupTable> table, List<Field> values) {
    List<Operator<?>> inputs = FieldReader.inputs(values);
    inputs.add(table);
    return Filter.of(
        "is a key",
        FieldReader.forms(values),
        inputs,
        (frame, rows) -> {
          RowKeys found = new RowKeys(frame, values, rows);
          int[] groups = frame.get(table).lookUp(found.count(), found).groups();
          for (int at = 0; at < found.count(); at++) {
            if (groups[at] == GroupTable.ABSENT) {
              Bits.clear(rows, found.rows()[at]);
            }
          }
        });
  }

  /**
   * Another table, for these groups to look up their own keys in. Where they are partitioned it is
   * too, and no worker needs all of it.
   */
  public Operator<GroupTable> alongside(Partitioned table) {
    return new Alongside(this, table);
  }

  private static final class Alongside extends Operator<GroupTable> implements ByPartition {
    private final List<Partitioned> tables;

    Alongside(Grouping rows, Partitioned table) {
      super(Scope.GROUPS, "alongside", List.of(), List.of(rows, table));
      this.tables = List.of(rows, table);
    }

    @Override
    public List<Partitioned> tables() {
      return tables;
    }

    @Override
    public GroupTable evaluate(Frame frame) {
      return frame.get(tables.getLast());
    }
  }

  /**
   * What orders a row among the groups of other partitions: its keys. There are none where the
   * frame has all the groups, whose rows are in that order.
   */
  @Override
  public List<Datum> tieBreak(Frame frame, int row) {
    if (frame.firstGroup() == 0) {
      return List.of();
    }
    GroupTable groups = frame.get(this);
    int group = frame.chosenGroups() instanceof int[] chosen ? chosen[row] : groups.groupAt(row);
    Datum[] data = new Datum[keys.size()];
    for (int key = 0; key < data.length; key++) {
      data[key] = RowSource.key(groups, key, group);
    }
    return List.of(data);
  }

  /** The group of each of a frame's rows. */
  private int[] order(Frame frame) {
    return frame.chosenGroups() instanceof int[] chosen ? chosen : frame.get(this).sorted();
  }

  private <C> Operator<C> perGroup(
      String name, List<?> parameters, BiFunction<Frame, GroupTable, C> body) {
    return Operator.of(
        Scope.GROUPS, name, parameters, List.of(this), frame -> body.apply(frame, frame.get(this)));
  }

  @Override
  public Support support() {
    return Support.within(0);
  }

  @Override
  public boolean takesAnyOrder() {
    return true;
  }

  @Override
  public GroupTable start() {
    return new GroupTable(keys.size(), signs());
  }

  int[] signs() {
    return aggregates.stream().mapToInt(it -> it.kind.sign()).toArray();
  }

  List<Field> keys() {
    return keys;
  }

  /** Whether any group may be in any partition. */
  boolean isPartedByAllKeys() {
    return bucketKeys == keys.size();
  }

  long[] members(Frame frame) {
    return taken(frame, frame.among(frame.real(), mask));
  }

  @Override
  public GroupTable collect(GroupTable groups, Frame frame) {
    collect(groups, frame, members(frame));
    return groups;
  }

  /** Adds some of the frame's {@link #members}. */
  void collect(GroupTable groups, Frame frame, long[] rows) {
    if (frame.scratch().isEmpty(rows)) {
      return;
    }
    boolean onlyCounted = keys.size() == 1;
    for (Aggregate aggregate : aggregates) {
      onlyCounted =
          onlyCounted
              && aggregate.kind.sign() == 0
              && isOne(frame.get(aggregate.numbers).where(rows), rows, frame.scratch());
    }
    RowKeys members = new RowKeys(frame, keys, rows);
    if (onlyCounted) {
      int[] counts = frame.scratch().ints();
      int[] groupOf = groups.addValues(into -> members.tally(into, counts));
      for (int at = 0; at < aggregates.size(); at++) {
        groups.totals(at).addCounts(counts, groupOf);
      }
      return;
    }
    addTotals(groups::totals, frame, members, rows, groups.add(members.count(), members));
  }

  /** Adds the numbers of the n-th of some rows to the totals of the n-th of the groups. */
  void addTotals(IntFunction<GroupTotals> totals, Frame frame, long[] rows, int[] groupOf) {
    addTotals(totals, frame, new RowKeys(frame, keys, rows), rows, groupOf);
  }

  private void addTotals(
      IntFunction<GroupTotals> totals, Frame frame, RowKeys members, long[] rows, int[] groupOf) {
    for (int at = 0; at < aggregates.size(); at++) {
      Numbers numbers = frame.get(aggregates.get(at).numbers).where(rows);
      if (!frame.scratch().isSame(numbers.valid(), rows)
          || !totals.apply(at).addPacked(numbers, frame.scratch().exactly(rows), groupOf)) {
        totals.apply(at).add(numbers, members.rows(), groupOf, members.count());
      }
    }
  }

  private static boolean isOne(Numbers numbers, long[] rows, Scratch scratch) {
    return numbers.isConstant()
        && scratch.isSame(numbers.valid(), rows)
        && numbers.get(scratch.next(rows, 0)).compareTo(BigDecimal.ONE) == 0;
  }
}
