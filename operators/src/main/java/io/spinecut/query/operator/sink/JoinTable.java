package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Texts;
import io.spinecut.query.exchange.Partitioned;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.group.KeyList;
import io.spinecut.query.group.Matches;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.item.FieldReader;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Filter;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Operator.Scope;
import io.spinecut.query.physical.Output;
import io.spinecut.query.physical.Sink;
import io.spinecut.query.physical.Support;
import io.spinecut.tree.bits.Bits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One side of a join, partitioned by the join's key. If some fields tell its rows apart, each row
 * is a group and can carry strings, which are further keys. Otherwise a key's rows are totalled.
 *
 * <p>It takes on columns as they are asked for, and at the end {@linkplain #dropUnread drops} those
 * that nothing reads, and its rows' identity if nothing sees the order of their pairs.
 */
public final class JoinTable extends Partitioned {
  private final int number;
  private final Operator<long[]> mask;
  private JoinKey key;
  private List<Field> identity;
  private final boolean isTotalled;

  private final List<Grouping.Aggregate> totals = new ArrayList<>();
  private final List<Field> texts = new ArrayList<>();
  private final List<Object> slots = new ArrayList<>();

  /** No other table of the query has its number. The identity's fields also order the rows. */
  public JoinTable(int number, Operator<long[]> mask, JoinKey key, List<Field> identity) {
    super("side of a join", List.of(number), inputs(mask, key, identity));
    this.number = number;
    this.mask = mask;
    this.key = key;
    this.identity = identity;
    this.isTotalled = identity.isEmpty();
  }

  private static List<Operator<?>> inputs(Operator<long[]> mask, JoinKey key, List<Field> fields) {
    List<Operator<?>> inputs = FieldReader.inputs(fields, mask);
    inputs.addAll(key.inputs());
    return inputs;
  }

  /** On each row of a mask, the group with the key that some fields give. It has no identity. */
  public Operator<GroupTable.Found> lookUp(Operator<long[]> rows, List<Field> keys) {
    return Operator.local(
        "look up",
        List.of("group", FieldReader.forms(keys)),
        FieldReader.inputs(keys, rows, this),
        Support.within(0),
        frame -> new RowKeys(frame, keys, Carrying.rows(frame, rows)).foundIn(frame.get(this)));
  }

  /**
   * The rows of a mask with a key, or one among several, that the table has. It has no identity.
   */
  public Operator<long[]> hasKeyOf(Operator<long[]> rows, JoinKey sought) {
    List<Operator<?>> inputs = inputs(rows, sought, List.of());
    inputs.add(this);
    return Operator.local(
        "look up",
        List.of("any key"),
        inputs,
        Support.within(0),
        frame -> {
          JoinKey.Entries asked = sought.read(frame, Carrying.rows(frame, rows), List.of());
          int[] groups = frame.get(this).lookUp(asked.count(), asked.keys()).groups();
          long[] found = frame.scratch().emptyMask();
          for (int at = 0; at < asked.count(); at++) {
            if (groups[at] != GroupTable.ABSENT) {
              Bits.set(found, asked.rows()[at]);
            }
          }
          return found;
        });
  }

  /** The rows that have found a group. */
  public static Operator<long[]> present(Operator<GroupTable.Found> found) {
    return Filter.of(
        "found",
        List.of(),
        List.of(found),
        Support.within(0),
        _ -> false,
        (frame, rows) -> {
          int[] groups = frame.get(found).groups();
          frame.scratch().retain(rows, row -> groups[row] != GroupTable.ABSENT);
        });
  }

  public List<Grouping.Aggregate> totals() {
    return List.copyOf(totals);
  }

  public List<Field> texts() {
    return List.copyOf(texts);
  }

  /** A total of the group that each row has found. Its numbers don't depend on this table. */
  public Operator<Numbers> total(Grouping.Aggregate total, Operator<GroupTable.Found> found) {
    take(total);
    return new Column<>(
        total,
        found,
        (scratch, own) -> own.table().totals(totals.indexOf(total)).column(scratch, own.groups()));
  }

  /** The same for a field of strings, if every row has found one of the table's rows. */
  public Operator<Texts> text(Field text, Operator<GroupTable.Found> found) {
    take(text);
    return new Column<>(
        text,
        found,
        (scratch, own) -> {
          int at = key.width() + identity.size() + texts.indexOf(text);
          KeyList values = own.table().values(at);
          return Texts.of(
              scratch,
              (row, into) -> values.text(own.table().value(at, own.groups()[row]), into),
              false);
        });
  }

  private void take(Object column) {
    if (column instanceof Field text && !texts.contains(text)) {
      texts.add(text);
      take(text, text.operators());
    } else if (column instanceof Grouping.Aggregate total && !totals.contains(total)) {
      totals.add(total);
      take(total, List.of(total.numbers()));
    }
  }

  private void take(Object column, List<Operator<?>> inputs) {
    slots.add(column);
    inputs.forEach(input -> alsoCollect(slots.size(), input));
  }

  /** A column of the table, on the rows that have found its groups. */
  private final class Column<C> extends Operator<C> {
    private final Object source;
    private final Operator<GroupTable.Found> found;
    private final BiFunction<Scratch, GroupTable.Found, C> body;

    Column(
        Object source,
        Operator<GroupTable.Found> found,
        BiFunction<Scratch, GroupTable.Found, C> body) {
      super(Scope.CONSTANT, "match's", List.of(slots.indexOf(source)), List.of(found));
      this.source = source;
      this.found = found;
      this.body = body;
    }

    @Override
    public Support support() {
      return source instanceof Field ? Support.ANYWHERE : Support.within(0);
    }

    @Override
    public C evaluate(Frame frame) {
      return body.apply(frame.scratch(), frame.get(found));
    }

    JoinTable table() {
      return JoinTable.this;
    }

    List<Operator<?>> sources() {
      return source instanceof Field text
          ? text.operators()
          : List.of(((Grouping.Aggregate) source).numbers());
    }
  }

  /** Has the joins whose order a plan doesn't see list their pairs in any. */
  public static void dropUnseenOrders(Output plan) {
    Set<Operator<?>> read = reach(plan.roots(), new HashMap<>());
    // A plan that speculates leaves it to another to say where a check fails.
    List<Operator<?>> shown = plan.speculative() ? plan.resultRoots() : plan.roots();
    Set<RowSource> ordered = new HashSet<>();
    Stream.concat(
            shown.stream().filter(it -> !(it instanceof Sink)),
            read.stream().filter(Pairs::seesOrder))
        .filter(it -> it.scope() == Scope.GROUPS)
        .forEach(it -> ordered.add(RowSource.under(it)));
    for (Operator<?> operator : read) {
      if (operator instanceof Pairs pairs && !ordered.contains(pairs)) {
        pairs.dropOrder();
        pairs.tables().forEach(side -> ((JoinTable) side).dropIdentity());
      }
    }
  }

  /**
   * Leaves the tables below some operators with only the columns that those read, and any others
   * with none. A page may yet come to use one of those.
   */
  public static void dropUnread(List<Operator<?>> roots, List<JoinTable> others) {
    Map<JoinTable, Set<Object>> columns = new HashMap<>();
    others.forEach(table -> columns.put(table, new HashSet<>()));
    var _ = reach(roots, columns);
    columns.forEach(JoinTable::keepOnly);
  }

  /** Gives tables back the dropped columns that an operator reads which was made later. */
  public static void takeBack(Operator<?> late) {
    Map<JoinTable, Set<Object>> columns = new LinkedHashMap<>();
    var _ = reach(List.of(late), columns);
    columns.forEach((table, read) ->
        List.copyOf(table.slots).stream().filter(read::contains).forEach(table::take));
  }

  /** The operators that some read, directly or not. It notes the columns among them. */
  private static Set<Operator<?>> reach(List<Operator<?>> roots, Map<JoinTable, Set<Object>> read) {
    Set<Operator<?>> seen = new HashSet<>();
    Deque<Operator<?>> open = new ArrayDeque<>(roots);
    while (open.poll() instanceof Operator<?> next) {
      if (!seen.add(next)) {
        continue;
      }
      if (next instanceof JoinTable table) {
        read.putIfAbsent(table, new HashSet<>());
        open.addAll(inputs(table.mask, table.key, table.identity));
        continue;
      }
      if (next instanceof Column<?> column) {
        read.computeIfAbsent(column.table(), _ -> new HashSet<>()).add(column.source);
        open.addAll(column.sources());
      }
      open.addAll(next.inputs());
    }
    return seen;
  }

  private void keepOnly(Set<Object> columns) {
    totals.removeIf(it -> !columns.contains(it));
    texts.removeIf(it -> !columns.contains(it));
    List<Operator<?>> inputs = inputs(mask, key, carried());
    totals.forEach(total -> inputs.add(total.numbers()));
    collectOnly(List.of(number), inputs);
  }

  private List<Field> carried() {
    return Stream.concat(identity.stream(), texts.stream()).toList();
  }

  int width() {
    return key.width();
  }

  boolean isTotalled() {
    return isTotalled;
  }

  /** Only a document's rows can be dealt into slices without it. */
  private void dropIdentity() {
    if (key instanceof JoinKey.Sliced sliced && mask.scope() == Scope.DOCUMENT) {
      key = new JoinKey.Sliced(sliced.whole(), sliced.slices(), sliced.isLeft(), 0);
      identity = List.of();
    }
  }

  @Override
  public boolean hasRows() {
    return !isTotalled;
  }

  @Override
  public void watch(GroupTable partition, int expected) {
    if (key instanceof JoinKey.Sliced sliced) {
      sliced.slices().requireRoom(partition, expected);
    }
  }

  @Override
  public boolean takesAnyOrder() {
    return true;
  }

  /** The keys that put the rows in order. */
  IntStream identityKeys() {
    return IntStream.range(key.width(), key.width() + identity.size());
  }

  /** The keys that put the groups of one row in order, if it may have several. */
  IntStream otherKeys() {
    JoinKey whole = key instanceof JoinKey.Sliced sliced ? sliced.whole() : key;
    return whole instanceof JoinKey.Several ? IntStream.of(key.width() - 1) : IntStream.empty();
  }

  /** A table of this side, or one partition of it, as it is matched. */
  Matches.Side side(GroupTable table) {
    if (!(key instanceof JoinKey.Sliced sliced)) {
      return new Matches.Side(table, 0, key.width(), _ -> false);
    }
    return new Matches.Side(
        table, 1, key.width(), slice -> KeySlices.isCopy(sliced.isLeft(), slice));
  }

  @Override
  public int bucketKeys(GroupTable table) {
    return key.width();
  }

  @Override
  public Support support() {
    return Support.within(0);
  }

  @Override
  public GroupTable start() {
    int keys = key.width() + identity.size() + texts.size();
    int[] signs = totals.stream().mapToInt(it -> it.kind().sign()).toArray();
    return isTotalled()
        ? new GroupTable(keys, signs)
        : GroupTable.ofRows(keys, this::isNumberOfIdentity, signs);
  }

  private boolean isNumberOfIdentity(int at) {
    int field = at - key.width();
    return field >= 0
        && field < identity.size()
        && identity.get(field).cases().stream().allMatch(Field.NumberCase.class::isInstance);
  }

  @Override
  public GroupTable collect(GroupTable table, Frame frame) {
    long[] rows = frame.among(frame.real(), mask);
    if (frame.scratch().isEmpty(rows)) {
      return table;
    }
    JoinKey.Entries own = key.read(frame, rows, carried());
    int[] groups = table.add(own.count(), own.keys());
    boolean oneEach = own.count() == frame.scratch().count(rows);
    for (int at = 0; at < totals.size(); at++) {
      if (frame.isRuledOut(totals.get(at).numbers())) {
        continue;
      }
      Numbers numbers = frame.get(totals.get(at).numbers()).where(rows);
      if (!oneEach
          || !frame.scratch().isSame(numbers.valid(), rows)
          || !table.totals(at).addPacked(numbers, frame.scratch().exactly(rows), groups)) {
        table.totals(at).add(numbers, own.rows(), groups, own.count());
      }
    }
    return table;
  }

  /** Whether a group's row is in other slices of a hot key too. */
  boolean isCopy(GroupTable table, int group) {
    return key instanceof JoinKey.Sliced sliced
        && KeySlices.isCopy(
            sliced.isLeft(), Objects.requireNonNull(table.number(0, group)).intValue());
  }
}
