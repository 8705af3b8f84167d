package io.spinecut.query.engine;

import io.spinecut.query.plan.Frame;
import io.spinecut.query.plan.Homomorphism;
import io.spinecut.query.plan.Operator;
import io.spinecut.query.plan.Sink;
import io.spinecut.tree.SpinecutException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** The distinct operators that some roots need, numbered so that inputs come first. */
final class Graph {
  static final int MAX_OPERATORS = 2_000;

  /** Evaluation recurses along inputs, so this bounds the stack. */
  static final int MAX_HEIGHT = 300;

  private record Key(
      Class<?> type,
      Operator.Scope scope,
      String name,
      List<Object> parameters,
      List<Integer> inputs) {}

  private final IdentityHashMap<Operator<?>, Integer> ids = new IdentityHashMap<>();
  private final Map<Key, Integer> idsByKey = new HashMap<>();
  private final List<Operator<?>> operators = new ArrayList<>();
  private final List<List<Integer>> inputs = new ArrayList<>();
  private final List<Integer> heights = new ArrayList<>();

  Graph(List<? extends Operator<?>> roots) {
    roots.forEach(root -> add(root, 0));
  }

  private int add(Operator<?> operator, int depth) {
    Integer known = ids.get(operator);
    if (known != null) {
      return known;
    }
    checkSize(depth);
    List<Integer> inputIds = new ArrayList<>();
    int height = 0;
    for (Operator<?> input : operator.inputs()) {
      inputIds.add(add(input, depth + 1));
      height = Math.max(height, heights.get(inputIds.getLast()) + 1);
    }
    checkSize(height);
    Key key =
        new Key(
            operator.getClass(),
            operator.scope(),
            operator.name(),
            operator.parameters(),
            inputIds);
    int id = idsByKey.computeIfAbsent(key, _ -> operators.size());
    if (id == operators.size()) {
      operators.add(operator);
      inputs.add(inputIds);
      heights.add(height);
    }
    ids.put(operator, id);
    return id;
  }

  private void checkSize(int height) {
    if (height > MAX_HEIGHT || operators.size() > MAX_OPERATORS) {
      throw SpinecutException.invalid(
          "QUERY_TOO_COMPLEX",
          ("the query needs more than " + MAX_OPERATORS + " operators, or a chain of more than ")
              + (MAX_HEIGHT + "; split it into several queries"));
    }
  }

  int size() {
    return operators.size();
  }

  int id(Operator<?> operator) {
    Integer id = ids.get(operator);
    if (id == null) {
      throw new IllegalStateException(operator.name() + " is used without being declared an input");
    }
    return id;
  }

  Operator<?> operator(int id) {
    return operators.get(id);
  }

  List<Integer> inputs(int id) {
    return inputs.get(id);
  }

  boolean isScan(int id) {
    return operators.get(id) instanceof Homomorphism;
  }

  boolean isSink(int id) {
    return operators.get(id) instanceof Sink;
  }

  /** Whether workers collect this sink, and not the driver. */
  boolean isDocumentSink(int id) {
    return isSink(id) && operators.get(id).scope().isSpread();
  }

  /** Adds what a worker's frame has for a sink. */
  Object collect(int id, Object partial, Frame frame) {
    return sink(id).collect(partial, frame.rowsOf(sink(id)));
  }

  /** The engine only hands summaries and results back to the operator that made them. */
  @SuppressWarnings("unchecked")
  Homomorphism<Object, ?> scan(int id) {
    return (Homomorphism<Object, ?>) operators.get(id);
  }

  @SuppressWarnings("unchecked")
  Sink<Object> sink(int id) {
    return (Sink<Object>) operators.get(id);
  }

  /** All that the inputs of the targets are computed from, going no further than a sink. */
  BitSet below(BitSet targets) {
    BitSet needed = new BitSet();
    for (int id = size() - 1; id >= 0; id--) {
      if (targets.get(id) || needed.get(id) && !isSink(id)) {
        inputs(id).forEach(needed::set);
      }
    }
    return needed;
  }
}
