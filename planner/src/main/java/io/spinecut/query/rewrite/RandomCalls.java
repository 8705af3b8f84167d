package io.spinecut.query.rewrite;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Program;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.physical.Arguments;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * An answer never changes, so {@code random()} is a hash of the places of the nodes that the
 * nearest loop has in hand, and of which call it is. This gives it those as arguments.
 */
public final class RandomCalls {
  /** It takes the call's number, and one node or more. */
  public static final String FUNCTION = "random for";

  private final Arguments.Pointer pointer;

  /** The positions of the calls, in the order written. */
  private final List<Integer> calls = new ArrayList<>();

  /** How many of them are in declared functions. */
  private final int inFunctions;

  /** For a plan as it was written, so that no rewrite changes a call's number. */
  RandomCalls(Program written, Arguments.Pointer pointer) {
    this.pointer = pointer;
    written.functions().forEach(function -> find(function.body()));
    inFunctions = calls.size();
    find(written.body());
  }

  private void find(Expr expr) {
    if (isRandom(expr)) {
      calls.add(expr.position());
    }
    Exprs.operands(expr).forEach(this::find);
  }

  static boolean isRandom(Expr expr) {
    return expr instanceof Expr.Call call
        && call.name().equals("random")
        && call.arguments().isEmpty();
  }

  /** Whether a rewritten plan draws numbers, for which it needs its documents' names. */
  public static boolean areIn(Program plan) {
    return plan.contains(it -> it instanceof Expr.Call call && call.name().equals(FUNCTION));
  }

  Program bind(Program program) {
    return calls.isEmpty() ? program : program.map(body -> bind(body, List.of()));
  }

  private Expr bind(Expr expr, List<Expr> inHand) {
    int at = expr.position();
    List<Expr> item = List.of(new Expr.ContextItem(at));
    return switch (expr) {
      case Expr.Call _ when isRandom(expr) -> draw(at, inHand);
      case Expr.Step _ -> Exprs.map(expr, predicate -> bind(predicate, item));
      case Expr.Path(_, Expr left, Expr right) ->
          new Expr.Path(at, bind(left, inHand), bind(right, item));
      case Expr.SimpleMap(_, Expr left, Expr right) ->
          new Expr.SimpleMap(at, bind(left, inHand), bind(right, item));
      case Expr.Filter(_, Expr base, Expr predicate) ->
          new Expr.Filter(at, bind(base, inHand), bind(predicate, item));
      case Expr.Quantified(_, boolean every, String name, Expr items, Expr condition) ->
          new Expr.Quantified(
              at,
              every,
              name,
              bind(items, inHand),
              bind(condition, List.of(new Expr.Variable(at, name))));
      case Expr.Flwor flwor -> bindLoops(flwor, inHand);
      default -> Exprs.map(expr, operand -> bind(operand, inHand));
    };
  }

  private Expr bindLoops(Expr.Flwor flwor, List<Expr> around) {
    List<Expr> inHand = new ArrayList<>(around);
    List<Clause> clauses = new ArrayList<>();
    boolean loops = false;
    for (Clause clause : flwor.clauses()) {
      clauses.add(clause.map(expr -> bind(expr, List.copyOf(inHand))));
      boolean hides =
          inHand.stream()
              .anyMatch(it ->
                  it instanceof Expr.Variable(_, String name) && clause.binds().contains(name));
      if (hides || clause instanceof Clause.GroupBy || (clause instanceof Clause.For && !loops)) {
        inHand.clear();
      }
      if (clause instanceof Clause.For each) {
        inHand.add(new Expr.Variable(each.position(), each.variable()));
        loops = true;
      }
    }
    return new Expr.Flwor(flwor.position(), List.copyOf(clauses), bind(flwor.result(), inHand));
  }

  private Expr draw(int at, List<Expr> inHand) {
    if (inHand.isEmpty()) {
      throw Refusal.unsupported(
              "random() draws a number for each element of a loop, as in //a[random() < 0.01]. To sample groups, write hash($key) mod 100 = 0")
          .at(pointer.pointAt(at));
    }
    int own = calls.indexOf(at);
    Expr number = RandomCallers.number(at, own, own < inFunctions);
    return new Expr.Call(at, FUNCTION, Stream.concat(Stream.of(number), inHand.stream()).toList());
  }
}
