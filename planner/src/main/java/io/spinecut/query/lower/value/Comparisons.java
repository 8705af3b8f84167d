package io.spinecut.query.lower.value;

import io.spinecut.query.kernel.Relation;
import io.spinecut.query.kernel.Utf8;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.logical.LiteralSet;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Atom.Truth;
import io.spinecut.query.lower.value.Value.Arranged;
import io.spinecut.query.lower.value.Value.Each;
import io.spinecut.query.lower.value.Value.Items;
import io.spinecut.query.lower.value.Value.Nodes;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.operator.text.TextUse;
import io.spinecut.query.physical.Constant;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * Comparisons. A general one asks whether some pair of items compares so, and is linear when one
 * side can be taken to the other's rows, or when the least and greatest items decide it.
 */
public final class Comparisons {
  private Comparisons() {}

  /** A value comparison, which is empty if a side is. */
  public static Atom value(Context context, Relation relation, Value left, Value right) {
    Value ofLeft = Sequences.atomize(context, left);
    Value ofRight = Sequences.atomize(context, right);
    LocalDays.refuseBesideOffsets(context, ofLeft, ofRight);
    Value first = Dates.comparable(context, ofLeft);
    Value second = Dates.comparable(context, ofRight);
    Singles.requireOperands(context, first, second);
    Mask holds =
        ValueComparison.of(
            context,
            relation,
            first,
            second,
            (a, b) ->
                atoms(
                    context,
                    relation,
                    Singles.anyInPlace(context, a),
                    Singles.anyInPlace(context, b)));
    return new Truth(
        holds, Sequences.exists(context, first).and(Sequences.exists(context, second)));
  }

  /** {@code is}, {@code <<} or {@code >>}. */
  public static Atom order(Context context, Relation relation, Value left, Value right) {
    return value(context, relation, ranks(context, left), ranks(context, right));
  }

  /** The position of each node. */
  public static Value ranks(Context context, Value value) {
    return Mapping.map(
        context,
        value,
        (inner, item, _) -> {
          if (NodeSets.nodes(inner, item).attribute() != null) {
            context.compilation().requireExpandedView();
          }
          return Numeric.of(Amounts.RANK);
        });
  }

  public static Mask general(Context context, Relation relation, Value left, Value right) {
    Value ofLeft = pool(Sequences.atomize(context, left));
    Value ofRight = pool(Sequences.atomize(context, right));
    LocalDays.refuseBesideOffsets(context, ofLeft, ofRight);
    return ValueComparison.of(
        context,
        relation,
        Dates.comparable(context, ofLeft),
        Dates.comparable(context, ofRight),
        (first, second) -> sequences(context, relation, first, second));
  }

  /** {@code items = set}, under the rules for one literal of the set's type. */
  public static Mask anyIn(Context context, Value items, LiteralSet set) {
    Atom model = set.isNumeric() ? Numeric.of(Amounts.ZERO) : Textual.of(Text.of(""));
    Value atoms = Dates.comparable(context, pool(Sequences.atomize(context, items)));
    Value samples =
        !set.isNumeric() && TimeEquality.mayHaveDates(atoms) ? TimeEquality.samples(set) : model;
    return ValueComparison.of(
        context,
        Relation.EQUAL,
        atoms,
        samples,
        (values, converted) -> {
          boolean asClocks =
              !ItemTypes.leaves(converted).toList().equals(ItemTypes.leaves(samples).toList());
          LiteralSet sought = asClocks ? TimeEquality.clocks(set) : set;
          return values instanceof Atom one
              ? Literals.contain(context, sought, model, one)
              : any(context, values, (inner, atom) -> Literals.contain(inner, sought, model, atom));
        });
  }

  /** The same values, in any order and number, as paths that each end in values of one type. */
  private static Value pool(Value atoms) {
    return switch (atoms) {
      case Arranged arranged -> pool(arranged.items());
      case Items(List<Value> items, boolean exclusive) ->
          new Items(items.stream().map(Comparisons::pool).toList(), exclusive);
      case Each(Nodes over, Value body) -> pool(over, pool(body));
      default -> atoms;
    };
  }

  private static Value pool(Nodes over, Value body) {
    return switch (body) {
      case Items(List<Value> items, _) ->
          new Items(items.stream().map(item -> pool(over, item)).toList(), false);
      case Each each -> each.via(over.route());
      default -> new Each(over, body);
    };
  }

  static Mask any(Context context, Value atoms, BiFunction<Context, Atom, Mask> test) {
    return Sequences.total(
        context, atoms, Gathers.ANY, (inner, item) -> test.apply(inner, (Atom) item));
  }

  private static Mask sequences(Context context, Relation relation, Value left, Value right) {
    if (left instanceof Atom first && right instanceof Atom second) {
      return atoms(context, relation, first, second);
    }
    if (left instanceof Words words) {
      return words.compare(context, relation, right);
    }
    if (right instanceof Words words) {
      return words.compare(context, relation.swapped(), left);
    }
    if (right.isConstant() && !(left instanceof Atom)) {
      return any(context, left, (inner, atom) -> sequences(inner, relation, atom, right));
    }
    if (left instanceof Atom atom && relation == Relation.EQUAL && Literals.isLongList(right)) {
      return Literals.contain(context, (Items) right, atom);
    }
    if (right instanceof Items items) {
      return items.items().stream()
          .map(item -> sequences(context, relation, left, item))
          .reduce(Mask.NONE, Mask::or);
    }
    if (right.isConstant() && !Singles.isAtMostOne(right) && !left.isConstant()) {
      return againstSet(context, relation, (Atom) left, right);
    }
    if (left.isConstant() || left instanceof Items) {
      return sequences(context, relation.swapped(), right, left);
    }
    return PathComparisons.compare(context, relation, left, right);
  }

  static boolean isNumeric(Value left, Value right) {
    return ItemTypes.sample(left) instanceof Numeric || ItemTypes.sample(right) instanceof Numeric;
  }

  private static Numeric asNumeric(Atom atom, Value left, Value right) {
    Atom model = ItemTypes.sample(ItemTypes.sample(left) instanceof Numeric ? left : right);
    Atom typed = typedLike(atom.here(), model);
    requireSameType(typed, model);
    return (Numeric) typed;
  }

  static Amounts extreme(Context context, Value atoms, boolean greatest, Value left, Value right) {
    return Sequences.total(
        context,
        atoms,
        greatest ? Gathers.MAXIMUM : Gathers.MINIMUM,
        (_, item) -> asNumeric((Atom) item, left, right).amounts());
  }

  /** One number against many, by any relation but equality. */
  static Mask byExtremes(Context context, Relation relation, Atom one, Value many) {
    Numeric number = asNumeric(one.here(), one, many);
    if (relation != Relation.NOT_EQUAL) {
      return number
          .amounts()
          .compare(relation, extreme(context, many, relation.holds(-1), one, many));
    }
    Mask allEqual =
        number
            .amounts()
            .equalTo(extreme(context, many, false, one, many))
            .and(number.amounts().equalTo(extreme(context, many, true, one, many)))
            .and(any(context, many, (_, atom) -> asNumeric(atom, one, many).nan()).not());
    return number.present().and(Sequences.exists(context, many)).and(allEqual.not());
  }

  /** A value against a document-wide sequence. */
  private static Mask againstSet(Context context, Relation relation, Atom one, Value set) {
    if (relation != Relation.EQUAL && isNumeric(one, set)) {
      return byExtremes(context, relation, one, set);
    }
    Atom here = one.here();
    Context detached = context.detach();
    Mask holds = Mask.NONE;
    for (Tables.Flat part : DistinctValues.distinctRows(detached, set)) {
      Atom item = typedLike(((Atom) part.item()).here(), here);
      Atom value = typedLike(here, item);
      requireSameType(value, item);
      Context rows = part.rows().where(item.present());
      if (relation == Relation.EQUAL) {
        holds = holds.or(SemiJoin.of(context, value, rows, item));
      } else {
        for (boolean greatest : List.of(false, true)) {
          if (relation.holds(greatest ? -1 : 1)) {
            holds =
                holds.or(atoms(context, relation, value, Extremes.extreme(rows, item, greatest)));
          }
        }
      }
    }
    return holds;
  }

  /** The rows where both atoms are present and the relation holds. */
  static Mask atoms(Context context, Relation relation, Atom left, Atom right) {
    Atom result =
        Atoms.apply(
            context,
            List.of(left, right),
            (there, both) -> Truth.of(atomsHere(there, relation, both.getFirst(), both.getLast())));
    return ((Truth) result.here()).value();
  }

  private static Mask atomsHere(Context context, Relation relation, Atom left, Atom right) {
    Atom first = typedLike(left, right);
    Atom second = typedLike(right, left);
    requireSameType(first, second);
    Mask present = first.present().and(second.present());
    return switch (first) {
      case Textual a ->
          present.and(texts(context.where(present), relation, a.text(), ((Textual) second).text()));
      case Truth a -> present.and(truths(relation, a.value(), ((Truth) second).value()));
      default -> numbers(relation, (Numeric) first, (Numeric) second);
    };
  }

  private static Mask truths(Relation relation, Mask left, Mask right) {
    Mask holds = Mask.NONE;
    for (boolean a : List.of(false, true)) {
      for (boolean b : List.of(false, true)) {
        if (relation.holds(Boolean.compare(a, b))) {
          holds = holds.or((a ? left : left.not()).and(b ? right : right.not()));
        }
      }
    }
    return holds;
  }

  /** NaN differs from every number. */
  private static Mask numbers(Relation relation, Numeric left, Numeric right) {
    Mask holds = left.amounts().compare(relation, right.amounts());
    return relation == Relation.NOT_EQUAL
        ? holds.or(left.nan().and(right.present())).or(right.nan().and(left.present()))
        : holds;
  }

  /** Nodes' values have been converted, so an untyped atom is absent, and fits any type. */
  static Atom typedLike(Atom atom, Atom other) {
    return atom instanceof Textual text && text.untyped() ? other.where(Mask.NONE) : atom;
  }

  static void requireSameType(Atom left, Atom right) {
    Dates.requireSameUnit(left, right);
    if (left.getClass() != right.getClass() || Atoms.isNumber(left) != Atoms.isNumber(right)) {
      throw Refusal.type(
          "can't compare "
              + left.type()
              + " with "
              + right.type()
              + ": use number() or string() on one");
    }
  }

  static Mask texts(Context context, Relation relation, Text left, Text right) {
    Constant<String> constant = right.constant();
    if (constant == null) {
      return left.constant() != null
          ? texts(context, relation.swapped(), right, left)
          : Mask.of(Strings.compare(left.whole(context), relation, right.whole(context)));
    }
    if (left.constant() instanceof Constant<String> first) {
      return Mask.of(
          first
              .combine(
                  "holds " + relation,
                  constant,
                  (a, b) -> relation.holds(Utf8.compare(Slice.of(a), Slice.of(b))))
              .decide());
    }
    if (left instanceof Text.Name(boolean local)
        && !local
        && !right.isEmptyLiteral()
        && relation == Relation.EQUAL) {
      String literal = constant.decide();
      return Mask.of(
          Labels.named(NodeKind.ELEMENT, literal)
              .or(Labels.named(NodeKind.ATTRIBUTE, literal))
              .or(Labels.named(NodeKind.PROCESSING_INSTRUCTION, literal)));
    }
    if (left instanceof Text.Normalized(Text.StringValue source)
        && (relation == Relation.EQUAL || relation == Relation.NOT_EQUAL)
        && right.isEmptyLiteral()) {
      return relation == Relation.EQUAL ? source.blank(context) : source.blank(context).not();
    }
    if (left instanceof Text.TypeName) {
      String literal = constant.decide();
      boolean ifNone = relation.holds(Utf8.compare(Slice.of(""), Slice.of(literal)));
      Mask differing =
          Stream.of(JsonType.values())
              .filter(type ->
                  ifNone
                      != relation.holds(
                          Utf8.compare(Slice.of(Text.TypeName.of(type)), Slice.of(literal))))
              .map(type -> JsonTypes.labelled(null, type))
              .reduce(Mask.NONE, Mask::or);
      return ifNone ? differing.not() : differing;
    }
    boolean isBelow = relation == Relation.LESS || relation == Relation.LESS_OR_EQUAL;
    return Mask.of(
        left.use(
            context,
            isBelow && isNeverMissing(context, left)
                ? TextUse.belowUnlessMissing(relation, constant)
                : TextUse.compare(relation, constant)));
  }

  /** Whether no wanted row has the empty string for lack of a stored value. */
  private static boolean isNeverMissing(Context context, Text text) {
    return text instanceof Text.Attribute(String name, _)
        ? context.wanted().implies(Mask.hasAttribute(name))
        : text instanceof Text.StringValue && context.wanted().implies(text.blank(context).not());
  }
}
