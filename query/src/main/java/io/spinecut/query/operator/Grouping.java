package io.spinecut.query.operator;

import io.spinecut.query.Answer;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.NumberTotals;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.memory.Heap;
import io.spinecut.query.plan.Field;
import io.spinecut.query.plan.Filter;
import io.spinecut.query.plan.Frame;
import io.spinecut.query.plan.Operator;
import io.spinecut.query.plan.Sink;
import io.spinecut.query.plan.Wire;
import io.spinecut.tree.SpinecutException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Groups the rows of a mask by keys and totals numbers for each group. The groups then act as rows
 * of their own, in the order of their keys, for the operators that this class hands out and
 * anything local that is built on them.
 */
public final class Grouping extends Sink<Grouping.Groups> {
  /** The most groups or distinct values. */
  public static final int MAX_GROUPS = 250_000;

  /** The most characters in all the keys together. */
  public static final int MAX_KEY_CHARACTERS = 16_000_000;

  /** How the valid numbers of a group are totalled. */
  public enum Kind {
    MIN,
    SUM,
    MAX;

    int sign() {
      return ordinal() - 1;
    }
  }

  public record Aggregate(Kind kind, Operator<Numbers> numbers) {}

  /** Each group's totals by its keys. */
  public static final class Groups {
    private final Map<List<Datum>, @Nullable BigDecimal[]> totals = new HashMap<>();
    private @Nullable List<List<Datum>> sorted;
    private long characters;

    private List<Datum> keys(int row) {
      if (sorted == null) {
        sorted = new ArrayList<>(totals.keySet());
        sorted.sort(Grouping::compare);
      }
      return sorted.get(row);
    }
  }

  private final Operator<long[]> mask;
  private final List<Field> keys;
  private final List<Aggregate> aggregates;

  public Grouping(Operator<long[]> mask, List<Field> keys, List<Aggregate> aggregates) {
    super(
        "group",
        List.of(FieldReader.forms(keys), aggregates.stream().map(Aggregate::kind).toList()),
        inputs(mask, keys, aggregates));
    this.mask = mask;
    this.keys = keys;
    this.aggregates = aggregates;
  }

  private static List<Operator<?>> inputs(
      Operator<long[]> mask, List<Field> keys, List<Aggregate> aggregates) {
    List<Operator<?>> inputs = new ArrayList<>(List.of(mask));
    inputs.addAll(FieldReader.inputs(keys));
    aggregates.forEach(aggregate -> inputs.add(aggregate.numbers));
    return inputs;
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
        (frame, groups) -> {
          long[] rows = frame.scratch().copy(frame.scratch().all());
          frame
              .scratch()
              .retain(
                  rows,
                  row ->
                      groups.keys(row).get(key).cell() instanceof Answer.Atom atom
                          && atom.type() == type);
          return rows;
        });
  }

  /** The key as it prints. */
  public Operator<Texts> keyText(int key) {
    return perGroup(
        "key text",
        List.of(key),
        (frame, groups) ->
            Texts.computed(
                frame.scratch(),
                row -> groups.keys(row).get(key).text().getBytes(StandardCharsets.UTF_8)));
  }

  /** Valid where the key is a number. */
  public Operator<Numbers> keyNumber(int key) {
    return perGroup(
        "key number",
        List.of(key),
        (frame, groups) ->
            NumberMath.compute(
                frame.scratch(), frame.scratch().all(), row -> groups.keys(row).get(key).number()));
  }

  /** Valid where the group has a valid number, for sums too. */
  public Operator<Numbers> total(int aggregate) {
    return perGroup(
        "group total",
        List.of(aggregate),
        (frame, groups) ->
            NumberMath.compute(
                frame.scratch(),
                frame.scratch().all(),
                row -> group(groups, groups.keys(row))[aggregate]));
  }

  /** On the rows of any scope, whether some group has these keys. */
  public Operator<long[]> contains(List<Field> values) {
    List<Operator<?>> inputs = FieldReader.inputs(values);
    inputs.add(this);
    return new Filter(
        "is a key",
        FieldReader.forms(values),
        inputs,
        (frame, rows) -> {
          Groups groups = frame.get(this);
          List<FieldReader> readers = FieldReader.all(frame, values, rows);
          frame
              .scratch()
              .retain(rows, row -> groups.totals.containsKey(FieldReader.readAll(readers, row)));
        });
  }

  private <C> Operator<C> perGroup(
      String name, List<?> parameters, BiFunction<Frame, Groups, C> body) {
    return Operator.of(
        Scope.GROUPS, name, parameters, List.of(this), frame -> body.apply(frame, frame.get(this)));
  }

  @Override
  public int rowCount(Groups groups) {
    return groups.totals.size();
  }

  @Override
  public Groups start() {
    return new Groups();
  }

  @Override
  public Groups collect(Groups groups, Frame frame) {
    Scratch scratch = frame.scratch();
    long[] rows = frame.among(frame.real(), mask);
    if (scratch.isEmpty(rows)) {
      return groups;
    }
    List<FieldReader> readers = FieldReader.all(frame, keys, rows);
    int[] groupOf = scratch.ints();
    int bound = readers.size() == 1 ? readers.getFirst().codes(groupOf) : -1;
    int[] byCode = new int[Math.max(bound, 0)];
    Arrays.fill(byCode, -1);
    Map<List<Datum>, Integer> byKeys = new HashMap<>();
    List<@Nullable BigDecimal[]> local = new ArrayList<>();
    for (int row = scratch.next(rows, 0); row >= 0; row = scratch.next(rows, row + 1)) {
      int group = bound < 0 ? -1 : byCode[groupOf[row]];
      if (group < 0) {
        List<Datum> key = FieldReader.readAll(readers, row);
        Integer known = bound < 0 ? byKeys.putIfAbsent(key, local.size()) : null;
        group = known == null ? local.size() : known;
        if (known == null) {
          local.add(group(groups, key));
        }
        if (bound >= 0) {
          byCode[groupOf[row]] = group;
        }
      }
      groupOf[row] = group;
    }
    for (int at = 0; at < aggregates.size(); at++) {
      int sign = aggregates.get(at).kind.sign();
      Numbers numbers = frame.get(aggregates.get(at).numbers).where(rows);
      @Nullable BigDecimal[] totals = NumberTotals.byGroup(numbers, sign, groupOf, local.size());
      for (int group = 0; group < totals.length; group++) {
        local.get(group)[at] = NumberTotals.combine(sign, local.get(group)[at], totals[group]);
      }
    }
    return groups;
  }

  private @Nullable BigDecimal[] group(Groups groups, List<Datum> key) {
    @Nullable BigDecimal[] totals = groups.totals.get(key);
    if (totals == null) {
      for (Datum datum : key) {
        groups.characters += datum.characters();
        Heap.expect(datum.footprint());
      }
      Heap.expect(Datum.OVERHEAD_BYTES * aggregates.size());
      if (groups.totals.size() == MAX_GROUPS || groups.characters > MAX_KEY_CHARACTERS) {
        throw SpinecutException.invalid(
            "TOO_MANY_GROUPS",
            ("a query may have " + MAX_GROUPS + " groups or distinct values, with ")
                + (MAX_KEY_CHARACTERS
                    + " characters in all their keys; filter first, or use a coarser key"));
      }
      totals = new BigDecimal[aggregates.size()];
      groups.totals.put(key, totals);
    }
    return totals;
  }

  @Override
  public Groups merge(Groups groups, Groups other) {
    other.totals.forEach((key, added) -> {
      @Nullable BigDecimal[] totals = group(groups, key);
      for (int at = 0; at < totals.length; at++) {
        totals[at] = NumberTotals.combine(aggregates.get(at).kind.sign(), totals[at], added[at]);
      }
    });
    return groups;
  }

  private static int compare(List<Datum> left, List<Datum> right) {
    int sign = 0;
    for (int at = 0; at < left.size() && sign == 0; at++) {
      sign = left.get(at).compareTo(right.get(at));
    }
    return sign;
  }

  @Override
  public void write(Groups groups, DataOutput out) throws IOException {
    Wire.writeLong(out, groups.totals.size());
    for (var group : groups.totals.entrySet()) {
      Datum.writeAll(group.getKey(), out);
      for (BigDecimal total : group.getValue()) {
        Wire.writeOptionalNumber(out, total);
      }
    }
  }

  @Override
  public Groups read(DataInput in) throws IOException {
    Groups groups = start();
    for (int left = Wire.readInt(in); left > 0; left--) {
      @Nullable BigDecimal[] totals = group(groups, Datum.readAll(keys.size(), in));
      for (int at = 0; at < totals.length; at++) {
        totals[at] = Wire.readOptionalNumber(in);
      }
    }
    return groups;
  }
}
