package io.spinecut.reference.evaluator;

import io.spinecut.reference.evaluator.Mentions.Order;
import io.spinecut.tree.error.SpinecutException;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The focus and the variables. Inside a function's body there is no focus.
 *
 * @param inHand the items of the nearest predicate, step or loops
 */
record Scope(
    @Nullable Object focus,
    int position,
    int size,
    Map<String, Binding> variables,
    List<Object> inHand) {
  static final Scope EMPTY = new Scope(null, 0, 0, Map.of(), List.of());

  /** A variable's value, which may be computed only when it is read. */
  interface Binding {
    List<Object> read(Order order);

    static Binding onDemand(Binding computation) {
      Map<Order, List<Object>> known = new EnumMap<>(Order.class);
      return order -> {
        if (!known.containsKey(Order.SEEN) && !known.containsKey(order)) {
          known.put(order, computation.read(order));
        }
        return Objects.requireNonNull(known.getOrDefault(Order.SEEN, known.get(order)));
      };
    }
  }

  Object item() {
    if (focus == null) {
      throw SpinecutException.invalid("NO_CONTEXT", "there is no context item here");
    }
    return focus;
  }

  Scope at(List<?> items, int index) {
    return new Scope(
        items.get(index), index + 1, items.size(), variables, List.of(items.get(index)));
  }

  Scope with(String name, List<Object> value) {
    return with(name, _ -> value);
  }

  Scope with(String name, Binding value) {
    Map<String, Binding> extended = new HashMap<>(variables);
    extended.put(name, value);
    return new Scope(focus, position, size, extended, inHand);
  }

  List<Object> variable(String name) {
    return variable(name, Order.SEEN);
  }

  /** Reads some variables, for their errors. */
  void read(Map<String, Order> names) {
    names.forEach((name, order) -> {
      if (variables.get(name) instanceof Binding value) {
        var _ = value.read(order);
      }
    });
  }

  List<Object> variable(String name, Order order) {
    Binding value = variables.get(name);
    if (value == null) {
      throw SpinecutException.invalid("UNKNOWN_VARIABLE", "$" + name + " is not bound");
    }
    return value.read(order);
  }

  Scope holding(List<Object> items) {
    return new Scope(focus, position, size, variables, items);
  }
}
