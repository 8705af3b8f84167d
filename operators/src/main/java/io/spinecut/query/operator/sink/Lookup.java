package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Texts;
import io.spinecut.query.exchange.Partitioned;
import io.spinecut.query.group.GroupObjects;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.operator.item.FieldReader;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Totals objects by key, for other rows to look up. It takes values between the rows of groups and
 * those of their members, in either direction.
 */
public final class Lookup<V> extends Partitioned {
  private static final byte[] NO_BYTES = {};

  private final Combiner<V> combiner;
  private final List<Field> keys;
  private final Operator<Cells<V>> input;

  public Lookup(Combiner<V> combiner, List<Field> keys, Operator<Cells<V>> input) {
    super(
        combiner.title() + " by key",
        List.of(combiner, FieldReader.forms(keys)),
        with(keys, input));
    this.combiner = combiner;
    this.keys = keys;
    this.input = input;
  }

  private static List<Operator<?>> with(List<Field> fields, Operator<?>... more) {
    List<Operator<?>> inputs = new ArrayList<>(FieldReader.inputs(fields));
    inputs.addAll(List.of(more));
    return inputs;
  }

  /**
   * On each row of a mask, the total for the keys that the fields give there.
   *
   * @param owner the grouping whose own keys those are, if any
   */
  public Operator<Cells<V>> at(
      Operator<long[]> mask, List<Field> fields, @Nullable Grouping owner) {
    if (owner != null) {
      owner.add(new Grouping.Detail(this, keys));
    }
    Operator<GroupTable> table = owner == null ? this : owner.alongside(this);
    return Operator.local(
        "look up",
        FieldReader.forms(fields),
        with(fields, mask, table),
        frame -> {
          long[] rows = Carrying.rows(frame, mask);
          RowKeys asked = new RowKeys(frame, fields, rows);
          GroupTable.Found found = frame.get(table).lookUp(asked.count(), asked);
          GroupObjects<V> objects = found.table().objects();
          int[] groupOf = frame.scratch().ints();
          for (int at = 0; at < asked.count(); at++) {
            groupOf[asked.rows()[at]] = found.groups()[at];
          }
          long[] valid = frame.scratch().copy(rows);
          frame.scratch().retain(valid, row -> objects.get(groupOf[row]) != null);
          return new Cells<V>(valid, row -> Objects.requireNonNull(objects.get(groupOf[row])));
        });
  }

  /** The same for strings, with "" where there is none. A small table's groups are their codes. */
  public static Operator<Texts> textsAt(
      Lookup<byte[]> table, Operator<long[]> mask, List<Field> fields) {
    return Operator.local(
        "look up",
        List.of("string", FieldReader.forms(fields)),
        with(fields, mask, table),
        frame -> {
          Scratch scratch = frame.scratch();
          RowKeys asked = new RowKeys(frame, fields, Carrying.rows(frame, mask));
          GroupTable.Found found = frame.get(table).lookUp(asked.count(), asked);
          int[] codes = scratch.ints();
          int[] rows = asked.rows();
          Arrays.fill(codes, 0, scratch.rows(), 0);
          for (int at = 0; at < asked.count(); at++) {
            codes[rows[at]] = found.groups()[at] - GroupTable.ABSENT;
          }
          GroupObjects<byte[]> strings = found.table().objects();
          Texts.Reader entries =
              (code, into) -> {
                byte[] text =
                    Objects.requireNonNullElse(strings.get(code + GroupTable.ABSENT), NO_BYTES);
                into.set(text, 0, text.length);
              };
          int bound = found.table().size() + 1;
          return bound <= scratch.rows()
              ? Texts.byCode(scratch, codes, bound, entries)
              : Texts.of(scratch, (row, into) -> entries.read(codes[row], into), false);
        });
  }

  @Override
  public Support support() {
    return Support.within(inputs().indexOf(input));
  }

  @Override
  public GroupTable start() {
    return GroupTable.of(
        keys.size(), new GroupObjects<>(combiner::combine, combiner, combiner::growth));
  }

  @Override
  public boolean grows() {
    return combiner.grows();
  }

  @Override
  public GroupTable collect(GroupTable totals, Frame frame) {
    Cells<V> cells = frame.get(input);
    RowKeys members =
        new RowKeys(frame, keys, taken(frame, frame.scratch().and(cells.valid(), frame.real())));
    int[] groups = totals.add(members.count(), members);
    GroupObjects<V> objects = totals.objects();
    var mayChange = combiner.mayChange(cells);
    int[] rows = members.rows();
    objects.add(
        groups,
        members.count(),
        at ->
            objects.get(groups[at]) instanceof V total && !mayChange.apply(rows[at], total)
                ? null
                : cells.values().apply(rows[at]));
    return totals;
  }
}
