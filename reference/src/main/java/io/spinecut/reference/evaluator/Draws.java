package io.spinecut.reference.evaluator;

import io.spinecut.query.analyze.CallGraph;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.FunctionDeclaration;
import io.spinecut.query.logical.Program;
import io.spinecut.tree.NodeKind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * {@code random()} follows from which call it is, from the calls of declared functions that led to
 * it, and from the documents and positions of the elements in hand.
 */
final class Draws {
  /** The variable, which no query can name, that holds a function's {@link Inside}. */
  private static final String INSIDE = " inside";

  private record Inside(FunctionDeclaration function, long callers) {}

  private final Program program;
  private final CallGraph graph;

  /** The calls of functions that draw, those of the query first. */
  private final List<Integer> calls;

  Draws(Program program) {
    this.program = program;
    graph = new CallGraph(program);
    calls =
        Stream.concat(
                Stream.of(program.body()),
                program.functions().stream().map(FunctionDeclaration::body))
            .flatMap(Draws::callsIn)
            .filter(call ->
                program.functions().stream()
                    .anyMatch(it -> it.name().equals(call.name()) && draws(it)))
            .map(Expr::position)
            .toList();
  }

  private static Stream<Expr.Call> callsIn(Expr expr) {
    List<Expr.Call> found = new ArrayList<>();
    var _ = Exprs.contains(expr, it -> it instanceof Expr.Call call && !found.add(call));
    return found.stream();
  }

  private boolean draws(FunctionDeclaration function) {
    return program.functions().stream()
        .filter(it -> it.equals(function) || graph.reaches(function, it))
        .flatMap(it -> callsIn(it.body()))
        .anyMatch(it -> it.name().equals("random"));
  }

  static Scope inside(FunctionDeclaration function, long callers) {
    return Scope.EMPTY.with(INSIDE, List.of(new Inside(function, callers)));
  }

  /** A number for the calls that lead into a function, which a recursion leaves as it is. */
  long callers(Expr.Call call, FunctionDeclaration called, Scope scope) {
    if (!calls.contains(call.position())) {
      return 0;
    }
    return around(scope)
        .filter(it -> graph.reaches(called, it.function))
        .map(Inside::callers)
        .orElseGet(() -> start(scope) + calls.indexOf(call.position()));
  }

  private static Optional<Inside> around(Scope scope) {
    return Optional.ofNullable(scope.variables().get(INSIDE))
        .map(it -> (Inside) it.read(Mentions.Order.SEEN).getFirst());
  }

  private static long start(Scope scope) {
    return around(scope).map(Inside::callers).filter(it -> it != 0).map(Draws::next).orElse(0L);
  }

  BigDecimal draw(Expr.Call call, Scope scope) {
    long earlier =
        Stream.concat(
                program.functions().stream().map(FunctionDeclaration::body),
                Stream.of(program.body()))
            .mapToLong(body -> callsBefore(call, body))
            .sum();
    long state = next(start(scope) + earlier);
    for (Object item : scope.inHand()) {
      if (!(item instanceof TreeNode node && node.kind == NodeKind.ELEMENT)) {
        throw Values.typeError("random() takes elements");
      }
      state = next(state + offset(node) + node.position);
    }
    return BigDecimal.valueOf(state, 15);
  }

  private static long offset(TreeNode node) {
    long offset = 0;
    for (char letter : node.documentName().toCharArray()) {
      offset = next(offset + letter);
    }
    return offset;
  }

  private static long callsBefore(Expr.Call call, Expr expr) {
    return expr instanceof Expr.Call other
            && other.name().equals(call.name())
            && other.position() < call.position()
        ? 1
        : Exprs.operands(expr).stream().mapToLong(it -> callsBefore(call, it)).sum();
  }

  /** The JDK's generator is SplitMix64. */
  private static long next(long state) {
    return Long.remainderUnsigned(
        new SplittableRandom(state * 0x9e3779b97f4a7c15L).nextLong(), 1_000_000_000_000_000L);
  }
}
