package io.spinecut.query.compile;

import io.spinecut.query.plan.Operator;
import io.spinecut.query.plan.Output;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/** Bounds the graph of operators, so that the engine may recurse on it. */
final class PlanLimits {
  static final int MAX_OPERATORS = 20_000;
  static final int MAX_DEPTH = 400;

  private final IdentityHashMap<Operator<?>, Integer> heights = new IdentityHashMap<>();

  private PlanLimits() {}

  static void check(Output output) {
    List<Operator<?>> roots = new ArrayList<>();
    output.checks().forEach(check -> roots.addAll(check.subject().operators()));
    switch (output.result()) {
      case Output.Scalar scalar -> roots.addAll(scalar.value().operators());
      case Output.Table table -> {
        for (Output.Part part : table.parts()) {
          roots.add(part.rows());
          part.fields().forEach(field -> roots.addAll(field.operators()));
          part.order().forEach(order -> roots.addAll(order.key().operators()));
        }
      }
    }
    PlanLimits limits = new PlanLimits();
    roots.forEach(root -> limits.height(root, 0));
  }

  private int height(Operator<?> operator, int depth) {
    int height = heights.getOrDefault(operator, 0);
    if (depth + height > MAX_DEPTH) {
      throw Refusal.tooComplex("more than " + MAX_DEPTH + " operations depend on one another");
    }
    if (height == 0) {
      for (Operator<?> input : operator.inputs()) {
        height = Math.max(height, height(input, depth + 1));
      }
      heights.put(operator, ++height);
      if (heights.size() > MAX_OPERATORS) {
        throw Refusal.tooComplex("the plan has more than " + MAX_OPERATORS + " operations");
      }
    }
    return height;
  }
}
