package io.spinecut.query.logical;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the variables that an expression takes from outside itself. */
public final class FreeVariables {
  private FreeVariables() {}

  public static Set<String> of(Expr expr) {
    Set<String> names = new HashSet<>();
    switch (expr) {
      case Expr.Variable(_, String name) -> names.add(name);
      case Expr.Quantified(_, _, String name, Expr source, Expr condition) -> {
        names.addAll(of(condition));
        names.remove(name);
        names.addAll(of(source));
      }
      case Expr.Flwor(_, List<Clause> clauses, Expr result) -> {
        names.addAll(of(result));
        for (Clause clause : clauses.reversed()) {
          if (clause instanceof Clause.GroupBy group) {
            names.addAll(group.variables());
          } else {
            clause.binds().forEach(names::remove);
          }
          var _ =
              clause.map(part -> {
                names.addAll(of(part));
                return part;
              });
        }
      }
      default -> Exprs.operands(expr).forEach(operand -> names.addAll(of(operand)));
    }
    return names;
  }
}
