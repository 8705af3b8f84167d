package io.spinecut.query.lower.function;

import io.spinecut.query.column.Texts;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Carried;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Atoms;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.Dates;
import io.spinecut.query.lower.value.DerivedTexts;
import io.spinecut.query.lower.value.DistinctValues;
import io.spinecut.query.lower.value.Fields;
import io.spinecut.query.lower.value.Flattening;
import io.spinecut.query.lower.value.Groups;
import io.spinecut.query.lower.value.InstantKeys;
import io.spinecut.query.lower.value.ItemSets;
import io.spinecut.query.lower.value.ItemTypes;
import io.spinecut.query.lower.value.OwnGroups;
import io.spinecut.query.lower.value.Sequences;
import io.spinecut.query.lower.value.Singles;
import io.spinecut.query.lower.value.SortKey;
import io.spinecut.query.lower.value.StringArguments;
import io.spinecut.query.lower.value.Tables;
import io.spinecut.query.lower.value.Tables.Flat;
import io.spinecut.query.lower.value.Text;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.lower.value.Value.Arranged;
import io.spinecut.query.lower.value.Value.Each;
import io.spinecut.query.lower.value.Value.Items;
import io.spinecut.query.lower.value.Value.Members;
import io.spinecut.query.lower.value.Value.Parted;
import io.spinecut.query.lower.value.Words;
import io.spinecut.query.operator.order.ItemSet;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.operator.sink.Listing;
import io.spinecut.query.operator.text.JoinsWithinTile;
import io.spinecut.query.physical.Constant;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Output;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code string-join}. A document-wide sequence is listed in its order. A row's own is gathered as
 * a set of strings with their places, so that any path will do.
 */
final class Joins {
  private static final String ADVICE =
      "take fewer, with [position() <= 10], or give each item a row";

  /** Each item of a set starts with the separator, if that is written, and no longer than this. */
  private static final int LONGEST_COPIED = 256;

  private final Text separator;

  /** The most items of each set. */
  private final int most;

  private Joins(Text separator, int most) {
    this.separator = separator;
    this.most = most;
  }

  static Value join(Context context, List<Value> arguments) {
    Text separator =
        arguments.size() == 1 ? Text.of("") : StringArguments.text(context, arguments.getLast());
    Value atoms = StringArguments.checked(context, arguments.getFirst());
    return Textual.of(
        Atoms.text(new Joins(separator, ItemSet.MAX_ITEMS).join(context, atoms, false)));
  }

  /** Absent where the sequence is empty. */
  private Atom join(Context context, Value atoms, boolean backward) {
    if (Singles.isAtMostOne(atoms)) {
      return Atoms.string(Singles.anyOne(context, ItemTypes.convertible(context, atoms)).here());
    }
    if (atoms instanceof Arranged(Value items, Arranged.Kind kind, _)
        && kind == Arranged.Kind.REVERSED) {
      return join(context, items, !backward);
    }
    if (atoms instanceof Words words) {
      return join(context, words.onRows(context), backward);
    }
    if (atoms instanceof Items(List<Value> items, _)) {
      List<Atom> parts = items.stream().map(item -> join(context, item, backward)).toList();
      return new Textual(
          DerivedTexts.join(context, backward ? parts.reversed() : parts, separator),
          parts.stream().map(Atom::present).reduce(Mask.NONE, Mask::or),
          false);
    }
    if (!separator.isConstant()) {
      throw Refusal.join("string-join of a path takes one separator for the whole document");
    }
    return atoms.isConstant() && !(atoms instanceof Arranged)
        ? listed(context, backward ? Tables.reverse(atoms) : atoms)
        : gathered(context, atoms, backward);
  }

  private Atom listed(Context context, Value atoms) {
    List<List<Flat>> runs = Flattening.runs(context.detach().ifAsked(), atoms);
    if (runs.isEmpty()) {
      return Atoms.ABSENT;
    }
    List<Output.Part> parts =
        Tables.parts(
            runs.getFirst(),
            flat -> {
              Atom item =
                  Atoms.string(
                      Singles.anyOne(flat.rows(), ItemTypes.convertible(flat.rows(), flat.item()))
                          .here());
              return List.of(Fields.key(flat.rows(), item));
            });
    return new Textual(
        Text.of(Listing.joined(parts, separator.whole(context))),
        Sequences.exists(context, atoms),
        false);
  }

  private Atom gathered(Context context, Value atoms, boolean backward) {
    ItemSets sets =
        switch (atoms) {
          case Value own
              when isOfSmallMembers(own) && context.compilation().choosesToGatherByKey() ->
              byKey().ofGroups(context, own, backward);
          case Each each ->
              inOrder(context, each, context.enter(each.over()).naturalOrder(), backward);
          case Members members -> ofMembers(context, members, backward);
          case Arranged(Each each, Arranged.Kind kind, List<SortKey> keys)
              when kind == Arranged.Kind.SORTED ->
              inOrder(context, each, keys, backward);
          case Arranged arranged -> distinct(context, arranged.items(), backward);
          case Parted parted -> ofParts(context, parted, backward);
          default -> throw new IllegalArgumentException("not a row's own sequence");
        };
    if (!isCopied()) {
      return new Textual(separatedAtTheEnd(context, sets), sets.present(), false);
    }
    Mask done = Mask.NONE;
    Operator<Texts> known = Strings.EMPTY;
    if (!backward
        && context.isInDocument()
        && keysWithinTile(atoms) instanceof JoinsWithinTile.Keys keys) {
      var quick =
          new JoinsWithinTile(Carrying.where(context.wanted().operator(), sets.cells()), keys);
      done = Mask.of(quick.rows());
      known = quick.texts();
    }
    ItemSets rest =
        new ItemSets(sets.union(), Carrying.where(done.not().operator(), sets.cells()))
            .checked(context, "string-join", ADVICE);
    var joined = Strings.choose(done.operator(), known, rest.concatenated().whole(context));
    return new Textual(
        Text.of(Strings.withoutStart(joined, separator.whole(context))), sets.present(), false);
  }

  private Text separatedAtTheEnd(Context context, ItemSets sets) {
    var joined = sets.union().joined(sets.cells(), separator.whole(context));
    return new ItemSets(sets.union(), joined)
        .checked(context, "string-join", ADVICE)
        .concatenated();
  }

  private boolean isCopied() {
    return separator.constant() != null && writtenLength() <= LONGEST_COPIED;
  }

  /** The separator's characters if it stands in the query, and otherwise 0. */
  private int writtenLength() {
    return separator.constant() instanceof Constant<String> known
        ? known.map("characters", it -> it.codePointCount(0, it.length())).decide()
        : 0;
  }

  /** Null unless the items come from within their node, in an order that a tile can give them. */
  private static JoinsWithinTile.@Nullable Keys keysWithinTile(Value atoms) {
    if (!(atoms instanceof Arranged(Value items, Arranged.Kind kind, List<SortKey> keys))) {
      return atoms instanceof Each && DistinctValues.areWithinNode(atoms)
          ? JoinsWithinTile.Keys.POSITION
          : null;
    }
    if (!DistinctValues.areWithinNode(items)) {
      return null;
    }
    if (kind == Arranged.Kind.DISTINCT) {
      return InstantKeys.areNeeded(items) ? null : JoinsWithinTile.Keys.VALUE;
    }
    return keys.size() == 2
            && !keys.getFirst().descending()
            && keys.getLast().equals(SortKey.DOCUMENT_ORDER)
        ? JoinsWithinTile.Keys.VALUE_AND_POSITION
        : null;
  }

  private ItemSets inOrder(Context context, Each each, List<SortKey> order, boolean backward) {
    if (!(OwnGroups.of(context, each) instanceof OwnGroups groups)) {
      return alongPath(context, each, order, backward);
    }
    Atom string = join(groups.rows(), each.body(), backward);
    return groups.joined(
        byKey().placed(groups.rows(), order, string, backward),
        isCopied() ? Strings.EMPTY : separator.whole(context));
  }

  private ItemSets alongPath(Context context, Each each, List<SortKey> order, boolean backward) {
    Context inner = context.enter(each.over());
    return placed(inner, order, join(inner, each.body(), backward), backward)
        .along(each.over().route());
  }

  /** For sets that no scan carries far. */
  private Joins byKey() {
    return new Joins(separator, ItemSet.MAX_ITEMS_BY_KEY);
  }

  /** Whether it is a group's sequence, to which each member gives a value or its children's. */
  private static boolean isOfSmallMembers(Value atoms) {
    Value items = atoms instanceof Arranged arranged ? arranged.items() : atoms;
    return items instanceof Members members
        && (Singles.isAtMostOne(members.body())
            || (members.body() instanceof Each each
                && (each.leadsNowhere() || each.over().route().levels() >= 0)
                && Singles.isAtMostOne(each.body())));
  }

  private ItemSets ofGroups(Context context, Value atoms, boolean backward) {
    return atoms instanceof Arranged arranged
        ? distinct(context, arranged.items(), backward)
        : ofMembers(context, (Members) atoms, backward);
  }

  private ItemSets ofParts(Context context, Parted parted, boolean backward) {
    Context inner = parted.enter(context);
    ItemSets sets =
        placed(
            inner, List.of(parted.rows().order()), join(inner, parted.body(), backward), backward);
    return new ItemSets(sets.union(), parted.total(new Carried<>(sets.union()), sets.cells()));
  }

  private ItemSets ofMembers(Context context, Members members, boolean backward) {
    if (!members.followsMembers() && !(members.body() instanceof Each)) {
      throw Refusal.unsupported(
          "string-join takes a path from the members of one 'group by', and not of two in a row");
    }
    Groups groups = members.grouping();
    Context inner = members.enter(context);
    ItemSets sets =
        !members.followsMembers() && members.body() instanceof Each each
            ? alongPath(inner, each, members.nodeOrder(), backward)
            : placed(inner, members.order(), join(inner, members.body(), backward), backward);
    Carried<ItemSet> gather = new Carried<>(sets.union());
    return new ItemSets(
        sets.union(), gather.keep(members.groups(), gather.grouped(groups, sets.cells())));
  }

  private ItemSets distinct(Context context, Value atoms, boolean backward) {
    var _ = ItemTypes.oneType(context, atoms);
    Dates.requireOneZoneEach(context, atoms);
    ItemSet.Union union = union(List.of(SortKey.DOCUMENT_ORDER), backward);
    ItemSets sets =
        new ItemSets(
            union,
            Sequences.total(
                context,
                atoms,
                new Carried<>(union),
                (inner, item) -> {
                  Atom atom = ((Atom) item).here();
                  return placed(inner, List.of(SortKey.ascending(atom)), atom, backward).cells();
                }));
    return InstantKeys.areNeeded(atoms) ? InstantKeys.onceEach(sets, backward) : sets;
  }

  /** On each row that has a string, the set of it after its keys. */
  private ItemSets placed(Context context, List<SortKey> order, Atom string, boolean backward) {
    Context present = context.where(string.present());
    List<Atom> values = new ArrayList<>(order.stream().map(SortKey::value).toList());
    List<Atom> parts = List.of(Textual.of(isCopied() ? separator : Text.of("")), string);
    values.add(Textual.of(DerivedTexts.join(present, parts, Text.of(""))));
    return ItemSets.singletons(present, union(order, backward), values);
  }

  private ItemSet.Union union(List<SortKey> order, boolean backward) {
    // Every item starts with the separator, and the first one's is no part of the result.
    int spare = isCopied() ? writtenLength() : 0;
    return new ItemSet.Union(
        SortKey.ordering(backward ? SortKey.reversed(order) : order),
        order.size() + 1,
        0,
        most,
        spare);
  }
}
