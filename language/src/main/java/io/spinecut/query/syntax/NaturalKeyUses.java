package io.spinecut.query.syntax;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.FunctionDeclaration;
import io.spinecut.query.logical.Program;
import io.spinecut.query.logical.Source;
import java.util.List;
import java.util.Set;

/**
 * Gives the results of {@code natural-key} a static type of their own. They are strings to the
 * engine, 13.211 for 3.11, so they may be sorted, grouped and compared with each other, but never
 * shown, read as text or mixed with other values.
 */
final class NaturalKeyUses implements Flow.Rules {
  private static final String MIXED =
      "a natural key compares and sorts only with others: write natural-key on both sides, as in"
          + " natural-key(x) >= natural-key('3.9'), and around a default or each item of a list";
  private static final String READ =
      "a natural key only sorts, groups and compares, and is no text: use the value itself, as in"
          + " (for $v in x order by natural-key($v) descending return string($v))[1] for the latest";

  /** The functions that ask only whether there are items, or how many. */
  private static final Set<String> COUNTS =
      Set.of("count", "exists", "empty", "not", "boolean", Otherwise.IS_NULL);

  private final Source source;
  private final Program program;
  private final Flow keys;

  private NaturalKeyUses(Source source, Program program) {
    this.source = source;
    this.program = program;
    this.keys = new Flow(program, this);
  }

  static void check(Source source, Program program) {
    if (program.contains(NaturalKeyUses::makesKey)) {
      new NaturalKeyUses(source, program).checkAll();
    }
  }

  @Override
  public boolean isSource(Expr expr) {
    return makesKey(expr);
  }

  @Override
  public boolean passesOn(Expr expr) {
    return true;
  }

  @Override
  public boolean followsItems() {
    return true;
  }

  private static boolean makesKey(Expr expr) {
    return expr instanceof Expr.Call call && call.name().equals("natural-key");
  }

  private void checkAll() {
    for (FunctionDeclaration function : program.functions()) {
      check(function.body());
      if (function.resultType().cast() != null) {
        refuseKey(function.body());
      }
    }
    check(program.body());
    refuseKey(program.body());
  }

  private void check(Expr expr) {
    List<Expr> operands = Exprs.operands(expr);
    operands.forEach(this::check);
    switch (expr) {
      case Expr.Comparison _, Expr.Sequence _ -> requireAlike(expr, operands);
      case Expr.If choice -> requireAlike(expr, List.of(choice.then(), choice.otherwise()));
      case Expr.Call call -> checkArguments(call);
      case Expr.Path _, Expr.SimpleMap _, Expr.Filter _, Expr.Step _ -> {}
      case Expr.Flwor _, Expr.Quantified _, Expr.And _, Expr.Or _ -> {}
      default -> operands.forEach(this::refuseKey);
    }
  }

  private void checkArguments(Expr.Call call) {
    List<Expr> arguments = call.arguments();
    if (program.function(call.name(), arguments.size()).orElse(null)
        instanceof FunctionDeclaration function) {
      for (int at = 0; at < arguments.size(); at++) {
        if (function.parameterTypes().get(at).cast() != null) {
          refuseKey(arguments.get(at));
        } else if (keys.reaches(function, at) && isOther(arguments.get(at))) {
          throw source.error(arguments.get(at).position(), "TYPE_ERROR", MIXED);
        }
      }
    } else if (Flow.SELECTIONS.contains(call.name())) {
      arguments.stream().skip(1).forEach(this::refuseKey);
    } else if (!COUNTS.contains(call.name())) {
      (arguments.isEmpty() ? List.<Expr>of(call) : arguments).forEach(this::refuseKey);
    }
  }

  private void requireAlike(Expr whole, List<Expr> parts) {
    if (parts.stream().anyMatch(keys::reaches) && parts.stream().anyMatch(this::isOther)) {
      throw source.error(whole.position(), "TYPE_ERROR", MIXED);
    }
  }

  private boolean isOther(Expr expr) {
    return !keys.reaches(expr) && !(expr instanceof Expr.Sequence list && list.items().isEmpty());
  }

  private void refuseKey(Expr expr) {
    if (keys.reaches(expr)) {
      throw source.error(expr.position(), "TYPE_ERROR", READ);
    }
  }
}
