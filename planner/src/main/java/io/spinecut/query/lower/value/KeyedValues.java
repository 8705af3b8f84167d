package io.spinecut.query.lower.value;

import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.GroupMembers.Flat;
import io.spinecut.query.lower.value.Value.Arranged;
import io.spinecut.query.lower.value.Value.Each;
import io.spinecut.query.lower.value.Value.Items;
import io.spinecut.query.lower.value.Value.Members;
import io.spinecut.query.lower.value.Value.Nodes;
import io.spinecut.query.lower.value.Value.Parted;
import io.spinecut.query.operator.sink.Grouping;
import io.spinecut.query.physical.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A node's or a group's own values, {@linkplain SetPlan#BY_KEY gathered by key} from any number of
 * paths and from words. Each is on a row that only one owner leads to, and is grouped with that
 * owner's keys. A field that owners share is first listed for each of them.
 */
final class KeyedValues {
  private static final Atom RANK = Atom.Numeric.of(Amounts.RANK);

  private final Context owners;
  private final List<Flat> flats = new ArrayList<>();

  private KeyedValues(Context owners) {
    this.owners = owners;
  }

  /** Null unless the plan gathers by key, and each of the values has one owner. */
  static @Nullable KeyedValues of(Context owners, Value atoms) {
    KeyedValues values = new KeyedValues(owners);
    return owners.compilation().mayGatherByKey()
            && (owners.isInDocument()
                ? values.add(owners, List.of(RANK), atoms)
                : values.addMembers(atoms))
            && owners.compilation().choosesToGatherByKey()
        ? values
        : null;
  }

  private boolean addMembers(Value atoms) {
    return switch (atoms) {
      case Arranged arranged -> addMembers(arranged.items());
      case Items items -> items.items().stream().allMatch(this::addMembers);
      case Members members -> {
        Groups groups = members.grouping();
        Context rows = members.enter(owners).where(groups.membersOf(members.groups()));
        yield groups.equals(owners.grouping()) && add(rows, groups.memberKeys(), members.body());
      }
      case Value one when Singles.isAtMostOne(one) && owners.grouping() instanceof Groups groups ->
          add(owners, groups.keys(), one);
      default -> false;
    };
  }

  private boolean add(Context rows, List<Atom> keys, Value atoms) {
    rows.compilation().spend();
    return switch (atoms) {
      case Value one when Singles.isAtMostOne(one) -> {
        Atom value = Singles.anyOne(rows, one).here();
        yield flats.add(new Flat(rows.where(value.present()), keys, value));
      }
      case Arranged arranged -> add(rows, keys, arranged.items());
      case Items items -> items.items().stream().allMatch(item -> add(rows, keys, item));
      case Each each when rows.focus().leadsBack(each.over().route()) ->
          addBelow(rows, rows.enter(each.over()), keys, each.body());
      case Each(Nodes over, Value body) when over.route().branches().size() > 1 ->
          over.route().branches().stream()
              .allMatch(branch -> add(rows, keys, new Each(over.along(branch), body)));
      case Each each when rows.isInDocument() && each.over().route().isField() ->
          add(rows, keys, DistinctValues.asParts(rows, Dates.comparable(rows, each)));
      case Words words when rows.isInDocument() -> add(rows, keys, words.onRows(rows));
      case Parted parted -> addBelow(rows, parted.enter(rows), keys, parted.body());
      default -> false;
    };
  }

  private boolean addBelow(Context rows, Context below, List<Atom> keys, Value atoms) {
    return add(below, GroupMembers.adopted(below, keys, rows), atoms);
  }

  /**
   * How many distinct values each owner has. A path's count unless an earlier path has them too.
   */
  Amounts countDistinct() {
    return count(at -> isIn(flats.get(at), flats.subList(0, at)).not());
  }

  /** The owners that have a value in both. */
  Mask meets(KeyedValues others) {
    return count(at -> isIn(flats.get(at), others.flats)).atLeast(1);
  }

  /** The sum, over the paths, of the distinct values on some of each one's rows. */
  private Amounts count(IntFunction<Mask> counted) {
    Groups groups = owners.grouping();
    List<Field> keys =
        GroupMembers.fields(
            owners, groups == null ? List.of(RANK.where(owners.wanted())) : groups.keys());
    Grouping sink = groups == null ? null : groups.sink();
    Amounts total = Amounts.ZERO;
    for (int at = 0; at < flats.size(); at++) {
      Flat flat = flats.get(at);
      Flat kept = new Flat(flat.rows().where(counted.apply(at)), flat.keys(), flat.item());
      total = total.plus(DistinctValues.countByKeys(kept, keys, sink).orZero());
    }
    return total;
  }

  private static Mask isIn(Flat flat, List<Flat> others) {
    return others.stream()
        .map(other -> new Groups(other.rows(), pair(other)).contain(flat.rows(), pair(flat)))
        .reduce(Mask.NONE, Mask::or);
  }

  private static List<Atom> pair(Flat flat) {
    List<Atom> pair = new ArrayList<>(flat.keys());
    pair.add((Atom) flat.item());
    return pair.stream().map(Dates::comparable).toList();
  }
}
