package io.spinecut.query.lower.value;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Membership;
import io.spinecut.query.lower.path.Operators;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Atom.Truth;
import io.spinecut.query.model.Answer;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.operator.sink.Grouping;
import io.spinecut.query.operator.sink.KeyCounts;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Operator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The live rows of a context, grouped by some keys. Their sink takes on totals as they are asked
 * for.
 */
public final class Groups implements Membership {
  static final int LIKENESS_DEPTH = 8;

  private final Context members;
  private final List<Atom> keys;
  private final List<Field> fields;
  private final Grouping sink;

  public Groups(Context members, List<Atom> keys) {
    this.members = members;
    this.keys = keys.stream().map(Atom::here).toList();
    this.fields =
        this.keys.stream().map(key -> Fields.key(members, Dates.comparable(key))).toList();
    this.sink = new Grouping(members.wanted().operator(), fields, List.of());
  }

  Context members() {
    return members;
  }

  public Grouping sink() {
    return sink;
  }

  /** The keys on the members' rows. */
  List<Atom> memberKeys() {
    return keys;
  }

  /** The keys on the groups' rows. */
  public List<Atom> keys() {
    return IntStream.range(0, keys.size()).mapToObj(this::key).toList();
  }

  Mask all() {
    return Mask.of(sink.groups());
  }

  Atom key(int index) {
    return switch (keys.get(index)) {
      case Numeric date when Dates.isDate(date) ->
          new Numeric(total(NumberCombiner.MIN, date.amounts()), Mask.NONE, date.unit());
      case Numeric number -> {
        Amounts amounts = Amounts.of(sink.keyNumber(index));
        Mask nan = has(index, Answer.Type.NUMBER).and(amounts.valid().not());
        yield new Numeric(amounts, number.nan().isNone() ? Mask.NONE : nan, number.unit());
      }
      case Textual text -> {
        Textual key =
            new Textual(
                text.text().derived(sink.keyText(index)),
                has(index, Answer.Type.EMPTY).not(),
                text.untyped(),
                Fields.typesOfKeys(text.types(), type -> has(index, type)));
        yield Origins.areMixed(text)
            ? Origins.ofKey(key, Gathers.ANY.grouped(this, text.types().origins().ofString().not()))
            : key;
      }
      default -> {
        Mask present = has(index, Answer.Type.BOOLEAN);
        var isTrue = Strings.startsWith(sink.keyText(index), Strings.constant("true"));
        yield new Truth(present.and(Mask.of(isTrue)), present);
      }
    };
  }

  private Mask has(int index, Answer.Type type) {
    return Mask.of(sink.keyIs(index, type));
  }

  @Override
  public <V> Operator<Cells<V>> carry(Combiner<V> combiner, Operator<Cells<V>> values) {
    return GroupMembers.total(this, combiner, values);
  }

  @Override
  public Amounts total(NumberCombiner kind, Amounts values) {
    if (values.valid().isNone()) {
      return values;
    }
    if (Operators.needs(values.operator(), sink)) {
      // The members used their group's values, so the sink has run before these are known.
      return Amounts.of(Carrying.toNumbers(carry(kind, Carrying.ofNumbers(values.operator()))));
    }
    List<Grouping.Aggregate> known = sink.aggregates();
    for (int at = 0; at < known.size(); at++) {
      if (known.get(at).kind() == kind
          && Operators.alike(known.get(at).numbers(), values.operator(), LIKENESS_DEPTH)) {
        return Amounts.of(sink.total(at));
      }
    }
    sink.add(new Grouping.Aggregate(kind, values.operator()));
    return Amounts.of(sink.total(known.size()));
  }

  /** On any rows, how many groups have first keys that some fields give. Not valid for none. */
  Operator<Numbers> countByFirstKeys(List<Field> firstKeys, @Nullable Grouping owner) {
    return new KeyCounts(sink, firstKeys.size()).countAt(firstKeys, owner);
  }

  /** The rows that are members of some of the groups. */
  Mask membersOf(Mask groups) {
    if (all().implies(groups) || groups.isNone()) {
      return Mask.of(!groups.isNone());
    }
    List<Field> kept = GroupMembers.fields(members, keys());
    return Mask.of(new Grouping(groups.operator(), kept, List.of()).contains(fields));
  }

  /** On the members' rows, their group's total of some numbers that don't depend on the groups. */
  Amounts onMembers(NumberCombiner kind, Amounts values) {
    return totalAt(members, keys, kind, values);
  }

  /** The same on the rows of any context, for the group that has some keys. */
  Amounts totalAt(Context context, List<Atom> sought, NumberCombiner kind, Amounts values) {
    sink.add(new Grouping.Aggregate(kind, values.operator()));
    return Amounts.of(
        sink.totalAt(
            sink.aggregates().size() - 1,
            context.wanted().operator(),
            GroupMembers.fields(context, sought)));
  }

  /**
   * The rows of another context on which some values, of the keys' types, are some group's keys.
   */
  Mask contain(Context context, List<Atom> values) {
    List<Field> sought = values.stream().map(value -> Fields.key(context, value)).toList();
    return values.getLast().present().and(Mask.of(sink.contains(sought)));
  }
}
