package io.spinecut.query.engine;

import io.spinecut.query.physical.Arguments;
import io.spinecut.query.physical.Boundary;
import io.spinecut.query.physical.FarSighted.Sight;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.RankRange;
import io.spinecut.query.physical.Sink;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The distinct operators that some roots need, numbered so that inputs come first. */
final class Graph {
  static final int MAX_OPERATORS = 40_000;

  /** Evaluation recurses along inputs, so this bounds the stack. */
  static final int MAX_HEIGHT = 300;

  private record Key(
      Class<?> type,
      Operator.Scope scope,
      String name,
      List<Object> parameters,
      List<Integer> inputs) {}

  private final IdentityHashMap<Operator<?>, Integer> ids;
  private final Map<Key, Integer> idsByKey;
  private final List<Operator<?>> operators;
  private final List<List<Integer>> inputs;
  private final List<Integer> heights;

  private final Operator<?>[] byId;
  private final OperatorIds index;
  private final Relevance relevance;
  private final Confines confines;
  private final Guards guards;
  private final Prerequisites prerequisites;
  private final List<@Nullable Boundary<Object>> alone;
  private final AtomicReferenceArray<int @Nullable []> farSighted;

  private final Arguments arguments;

  /** Kept by {@link Guesses#none}, which every frame without a tile asks for. */
  volatile @Nullable Guesses withoutGuesses;

  /** {@code mayOccur} tells whether the document may have a node that passes a test. */
  Graph(List<? extends Operator<?>> roots, Predicate<LabelTest> mayOccur) {
    this(roots, null, mayOccur);
  }

  /** The same with the sink of an {@link EarlyPage}, for which no pass summarizes anything. */
  Graph(
      List<? extends Operator<?>> roots,
      @Nullable Operator<?> early,
      Predicate<LabelTest> mayOccur) {
    ids = new IdentityHashMap<>();
    idsByKey = new HashMap<>();
    operators = new ArrayList<>();
    inputs = new ArrayList<>();
    heights = new ArrayList<>();
    alone = new ArrayList<>();
    arguments = Arguments.NONE;
    roots.forEach(root -> add(root, 0));
    int scheduled = operators.size();
    if (early != null) {
      add(early, 0);
    }
    byId = operators.toArray(Operator<?>[]::new);
    Scopes.check(this);
    for (int id = 0; id < size(); id++) {
      alone.add(isScan(id) ? new Boundary<>(scan(id).hole(), scan(id).empty()) : null);
    }
    farSighted = new AtomicReferenceArray<>(size());
    index = new OperatorIds(ids);
    relevance = new Relevance(this, mayOccur);
    confines = new Confines(this, scheduled);
    guards = new Guards(this);
    prerequisites = new Prerequisites(this);
  }

  /** The same operators, for one query's arguments. */
  Graph(Graph unbound, Arguments arguments) {
    ids = unbound.ids;
    idsByKey = unbound.idsByKey;
    operators = unbound.operators;
    inputs = unbound.inputs;
    heights = unbound.heights;
    alone = unbound.alone;
    byId = new Operator<?>[unbound.size()];
    Arrays.setAll(byId, id -> unbound.byId[id].boundTo(arguments));
    index = unbound.index;
    relevance = unbound.relevance;
    confines = unbound.confines;
    guards = unbound.guards;
    prerequisites = unbound.prerequisites;
    farSighted = unbound.farSighted;
    this.arguments = arguments;
  }

  Arguments arguments() {
    return arguments;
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
      checkSize(height);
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

  /** Whether one so many times as large and as high would be within the limits. */
  boolean mayGrow(int times) {
    return times * size() <= MAX_OPERATORS && times * Collections.max(heights) <= MAX_HEIGHT;
  }

  int size() {
    return operators.size();
  }

  int id(Operator<?> operator) {
    int id = index.of(operator);
    return id >= 0 ? id : idOfBound(operator);
  }

  private int idOfBound(Operator<?> operator) {
    int id = Arrays.asList(byId).lastIndexOf(operator);
    if (id < 0) {
      throw new IllegalStateException(operator.name() + " is used without being declared an input");
    }
    return id;
  }

  Operator<?> operator(int id) {
    return byId[id];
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

  Relevance relevance() {
    return relevance;
  }

  Confines confines() {
    return confines;
  }

  Guards guards() {
    return guards;
  }

  Prerequisites prerequisites() {
    return prerequisites;
  }

  /** A scan's boundary for a part that has nothing around it or in it. */
  Boundary<Object> alone(int scan) {
    return Objects.requireNonNull(alone.get(scan));
  }

  /** Of the operators that a scan or a sink is computed from, those that see other rows. */
  int[] farSightedBelow(int target) {
    int[] found = farSighted.get(target);
    if (found == null) {
      BitSet one = new BitSet();
      one.set(target);
      found = below(one).stream().filter(id -> Sight.of(byId[id]) != Sight.OWN_ROW).toArray();
      farSighted.set(target, found);
    }
    return found;
  }

  /** The engine only hands summaries and results back to the operator that made them. */
  @SuppressWarnings("unchecked")
  Homomorphism<Object, ?> scan(int id) {
    return (Homomorphism<Object, ?>) byId[id];
  }

  @SuppressWarnings("unchecked")
  Sink<Object> sink(int id) {
    return (Sink<Object>) byId[id];
  }

  @SuppressWarnings("unchecked")
  RankRange<Object> range(int id) {
    return (RankRange<Object>) byId[id];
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

  /** Some operators, and all that they are computed from, through sinks too. */
  BitSet neededFor(List<? extends Operator<?>> roots) {
    BitSet needed = new BitSet();
    roots.forEach(root -> needed.set(id(root)));
    for (int id = needed.length() - 1; id >= 0; id = needed.previousSetBit(id - 1)) {
      inputs(id).forEach(needed::set);
    }
    return needed;
  }
}
