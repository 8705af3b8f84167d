package io.spinecut.query.lower;

import io.spinecut.query.kernel.Relation;
import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.lower.function.NumberFunctions;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.PositionRange;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Atoms;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.Mapping;
import io.spinecut.query.lower.value.OuterSequence;
import io.spinecut.query.lower.value.Singles;
import io.spinecut.query.lower.value.Value;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** Loops by index: {@code 2 to count($s)}, and {@code $s[$i - 1]} inside a loop over {@code $s}. */
final class Indexing {
  private final Translator translator;

  /** For the result of each {@code count}, its argument. */
  private final IdentityHashMap<Value, Context.Binding> counted = new IdentityHashMap<>();

  Indexing(Translator translator) {
    this.translator = translator;
  }

  void noteCount(Context context, Value items, Value count) {
    counted.put(count, new Context.Binding(items, context.focus(), false));
  }

  /** Returns the copy, which counts whatever the value does. */
  Value noteCopy(Value value, Value copy) {
    if (counted.get(value) instanceof Context.Binding items) {
      counted.put(copy, items);
    }
    return copy;
  }

  /** The positions of a sequence that lie in a range, or null unless its count bounds the range. */
  @Nullable Value range(Context context, Expr.Range range) {
    int first = NumberFunctions.wholeLiteral(translator.translate(context, range.from()), "'to'");
    if (first < 1 || !(bound(context, range.to()) instanceof Context.Binding items)) {
      return null;
    }
    Value last = translator.translate(context, range.to());
    return Mapping.map(
        context,
        context.adopt(items.value(), items.focus()),
        (rows, _, place) -> {
          Amounts position = place.apply(false);
          Amounts end =
              Atoms.operand(rows, Singles.single(rows, rows.adopt(last, context.focus())))
                  .amounts();
          return Atom.Numeric.of(position)
              .where(position.atLeast(first).and(position.compare(Relation.LESS_OR_EQUAL, end)));
        });
  }

  private Context.@Nullable Binding bound(Context context, Expr end) {
    if (end instanceof Expr.Arithmetic(_, Expr.Operator operator, Expr left, Expr right)) {
      return operator == Expr.Operator.SUBTRACT
              && NumberFunctions.wholeLiteral(translator.translate(context, right), "'to'") >= 0
          ? bound(context, left)
          : null;
    }
    return counted.get(
        end instanceof Expr.Variable(_, String name)
                && context.variables().get(name) instanceof Context.Binding known
            ? known.value()
            : translator.translate(context, end));
  }

  /** Null unless the predicate is one position, and the sequence belongs to an outer context. */
  @Nullable Value item(Context context, Expr sequence, Expr predicate) {
    Expr index =
        predicate instanceof Expr.Comparison(_, Expr.Relation relation, _, Expr left, Expr right)
                && relation == Expr.Relation.EQUAL
                && PositionRange.isCall(left, "position")
            ? right
            : predicate;
    if (Exprs.usesContextItem(index)
        || !(translator.translate(context, index) instanceof Atom atom)
        || !(atom.here() instanceof Atom.Numeric position)
        || position.unit() != Atom.Unit.NUMBER) {
      return null;
    }
    return OuterSequence.of(
            context, context.ownerOf(sequence), owner -> checked(owner, sequence, predicate))
        .at(
            context,
            position.amounts(),
            own -> new RangeEnds(translator, context, own).neighbour(index));
  }

  /** The same for {@code $p/revision[$i - 1]}, where {@code $p} is one node. */
  @Nullable Value child(Context context, Expr.Path path) {
    return path.right() instanceof Expr.Step step
            && step.axis() == Axis.CHILD
            && Exprs.withoutLastPredicate(path) instanceof Exprs.Filtered(Expr base, Expr predicate)
            && path.left() instanceof Expr.Variable(_, String name)
            && Singles.isAtMostOne(context.ownerOf(path.left()).variable(name))
        ? item(context, base, predicate)
        : null;
  }

  private Value checked(Context owner, Expr sequence, Expr predicate) {
    Value items = translator.translate(owner, sequence);
    translator.arrays.checkPredicate(owner, items, predicate);
    translator.arrays.checkNumber(owner, Mask.ALL, items, predicate);
    return items;
  }
}
