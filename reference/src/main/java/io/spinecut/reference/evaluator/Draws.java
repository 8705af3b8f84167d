package io.spinecut.reference.evaluator;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.FunctionDeclaration;
import io.spinecut.query.logical.Program;
import io.spinecut.tree.NodeKind;
import java.math.BigDecimal;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * {@code random()} follows from which call it is, and from the positions of the elements in hand.
 */
record Draws(Program program) {
  BigDecimal draw(Expr.Call call, List<Object> inHand) {
    long earlier =
        Stream.concat(
                program.functions().stream().map(FunctionDeclaration::body),
                Stream.of(program.body()))
            .mapToLong(body -> callsBefore(call, body))
            .sum();
    long state = next(earlier);
    for (Object item : inHand) {
      if (!(item instanceof TreeNode node && node.kind == NodeKind.ELEMENT)) {
        throw Values.typeError("random() takes elements");
      }
      state = next(state + node.position);
    }
    return BigDecimal.valueOf(state, 15);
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
