package io.spinecut.query.lower;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.ItemTypes;
import io.spinecut.query.lower.value.Singles;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.lower.value.Value.Members;
import io.spinecut.query.rewrite.ArithmeticOnPairs;
import java.util.List;

/**
 * Translates {@linkplain ArithmeticOnPairs arithmetic on pairs} on the rows of a group's members.
 */
final class EachPair {
  private final Translator translator;
  private Context groups;

  private EachPair(Translator translator, Context groups) {
    this.translator = translator;
    this.groups = groups;
  }

  static Value of(Translator translator, Context groups, Expr.Call call) {
    EachPair pairs = new EachPair(translator, groups);
    Expr arithmetic = pairs.bindOperands(call.arguments().getFirst());
    List<String> names =
        call.arguments().stream().skip(1).flatMap(it -> Exprs.variables(it).stream()).toList();
    return pairs.onMembers(pairs.groups, names, arithmetic);
  }

  /** Gives each operand of the whole group a variable, by which the members can have its value. */
  private Expr bindOperands(Expr expr) {
    if (expr instanceof Expr.Call(int at, String function, List<Expr> operand)
        && function.equals(ArithmeticOnPairs.OF_GROUP)) {
      // No variable that a query can write has a space in its name.
      String name = "operand " + groups.variables().size();
      Value value = translator.translate(groups, operand.getFirst());
      groups = groups.with(name, groups.compilation().at(at, () -> single(value)));
      return new Expr.Variable(at, name);
    }
    boolean isPath =
        expr instanceof Expr.Path || expr instanceof Expr.SimpleMap || expr instanceof Expr.Filter;
    return isPath ? expr : Exprs.map(expr, this::bindOperands);
  }

  private Value single(Value value) {
    return Singles.single(groups, ItemTypes.convertible(groups, value));
  }

  /** After several {@code group by}s, the members are groups again. */
  private Value onMembers(Context context, List<String> names, Expr arithmetic) {
    if (!(context.variable(names.getFirst()) instanceof Members members)) {
      return translator.translate(context, arithmetic);
    }
    Context rows = members.enter(context);
    for (String name : names) {
      rows = rows.withOfRows(name, ((Members) context.variable(name)).body());
    }
    return members.with(onMembers(rows, names, arithmetic));
  }
}
