package io.spinecut.query.lower;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.PeriodicPositions;
import io.spinecut.query.lower.path.PositionRange;
import io.spinecut.query.lower.path.Positions;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.path.SetOperations;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.Mapping;
import io.spinecut.query.lower.value.PairedNodes;
import io.spinecut.query.lower.value.Selection;
import io.spinecut.query.lower.value.Truths;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.lower.value.Value.Nodes;
import io.spinecut.query.physical.Constant;
import io.spinecut.tree.error.SpinecutException;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Filters one sequence by a series of predicates, each by position or by truth. */
final class Predicates {
  private final Translator translator;
  private final Context context;
  private final boolean reverse;

  /** The context of the last predicate that was tested on the rows of the nodes. */
  private @Nullable Context earlier;

  /** If {@code reverse}, positions count against document order. */
  Predicates(Translator translator, Context context, boolean reverse) {
    this.translator = translator;
    this.context = context;
    this.reverse = reverse;
  }

  /** Those that pass a predicate, of the items that passed the ones before it. */
  Value filter(Value items, Expr predicate) {
    translator.arrays.checkPredicate(context, items, predicate);
    try {
      return filterAsWritten(items, predicate);
    } catch (Refusal | SpinecutException refusal) {
      // Some paths take only constant positions, and a variable may hold one.
      if (PositionRange.of(withNumbers(predicate)) instanceof PositionRange range) {
        translator.arrays.checkNumber(context, Mask.ALL, items, predicate);
        return Selection.select(context, items, range, reverse);
      }
      throw refusal;
    }
  }

  /**
   * With a literal for each variable, negation, sum or difference that is a number from the query's
   * text.
   */
  private Expr withNumbers(Expr expr) {
    if (expr instanceof Expr.Variable(int position, String name)
        && context.variables().get(name) instanceof Context.Binding(Numeric number, _, _)
        && number.unit() == Atom.Unit.NUMBER
        && number.amounts().valid().isAll()
        && number.amounts().literal() instanceof BigDecimal literal) {
      return new Expr.NumberLiteral(position, literal);
    }
    Expr mapped = Exprs.map(expr, this::withNumbers);
    if (mapped instanceof Expr.Negation(int position, Expr operand)
        && number(operand) instanceof BigDecimal value) {
      return new Expr.NumberLiteral(position, value.negate());
    }
    if (mapped instanceof Expr.Arithmetic(int position, var operator, Expr left, Expr right)
        && (operator == Expr.Operator.ADD || operator == Expr.Operator.SUBTRACT)
        && number(left) instanceof BigDecimal first
        && number(right) instanceof BigDecimal second) {
      return new Expr.NumberLiteral(
          position, operator == Expr.Operator.ADD ? first.add(second) : first.subtract(second));
    }
    return mapped;
  }

  private static @Nullable BigDecimal number(Expr expr) {
    return switch (expr) {
      case Expr.NumberLiteral literal -> literal.value();
      case Expr.Parameter parameter when parameter.type() == Expr.Parameter.Type.NUMBER ->
          Constant.argument(parameter.index(), BigDecimal.class).decide();
      default -> null;
    };
  }

  private Value filterAsWritten(Value items, Expr predicate) {
    PositionRange range = PositionRange.of(predicate);
    if (range != null) {
      return Selection.select(context, items, range, reverse);
    }
    if (items instanceof Nodes nodes
        && context.isUsedBy(predicate)
        && joined(nodes, predicate) instanceof Nodes kept) {
      return kept;
    }
    if (items instanceof Nodes nodes) {
      Route selected =
          Positions.dependOnStart(nodes.route())
              ? byForm(context, nodes, predicate, reverse)
              : null;
      if (selected != null) {
        return nodes.along(selected);
      }
      if (Mapping.isOutOfReach(nodes) && context.isUsedBy(predicate)) {
        Context inner = context.where(nodes.route().exists()).withItem(nodes, _ -> Amounts.ONE);
        return nodes.where(verdict(inner, nodes, predicate));
      }
      earlier = earlier == null ? context.enter(nodes) : context.enter(nodes).after(earlier);
      Context inner = earlier.withItem(nodes.each(), Selection.place(nodes.route(), reverse));
      return nodes.along(nodes.route().keep(verdict(inner, nodes.each(), predicate)));
    }
    return Mapping.map(
        context,
        items,
        (each, item, place) -> item.where(verdict(each.withItem(item, place), item, predicate)));
  }

  /** Null unless the predicate, which uses the row in hand, makes a join or filters one's pairs. */
  private @Nullable Nodes joined(Nodes nodes, Expr predicate) {
    if (PairedNodes.of(context, nodes) instanceof PairedNodes pairs) {
      Context rows = pairs.enter(context).withItem(pairs.node(), Mapping.UNKNOWN_PLACE);
      return pairs.where(verdict(rows, pairs.node(), predicate)).nodes();
    }
    return nodes.isConstant()
            && !nodes.route().isFunctional()
            && !reverse
            && !context.focus().isSingle()
        ? Joiner.lookUp(translator, context, nodes, predicate)
        : null;
  }

  /** The rows whose context item passes. */
  private Mask verdict(Context rows, Value item, Expr predicate) {
    return Truths.verdict(
        rows,
        translator.condition(rows, predicate),
        (inner, numbers) -> translator.arrays.checkNumber(inner, numbers, item, predicate));
  }

  /** The targets that pass a test of position that is no range, or null if it has no known form. */
  private static @Nullable Route byForm(
      Context context, Nodes nodes, Expr predicate, boolean reverse) {
    PeriodicPositions periodic = PeriodicPositions.of(predicate);
    if (periodic != null) {
      return periodic.select(nodes.route(), reverse);
    }
    PositionRange unwanted = PositionRange.excludedBy(predicate);
    if (unwanted == null) {
      return null;
    }
    boolean fromLast = unwanted.fromEnd() ^ reverse;
    Route near =
        Selection.targets(context, nodes, new PositionRange(fromLast, 1, unwanted.low() - 1));
    Route far =
        Selection.targets(
            context,
            nodes,
            new PositionRange(fromLast, unwanted.high() + 1, PositionRange.UNBOUNDED));
    return near == null || far == null ? null : SetOperations.fork(List.of(near, far), true);
  }
}
