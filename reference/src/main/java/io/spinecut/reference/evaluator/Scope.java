package io.spinecut.reference.evaluator;

import io.spinecut.tree.error.SpinecutException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The focus and the variables. Inside a function's body there is no focus. */
record Scope(@Nullable Object focus, int position, int size, Map<String, List<Object>> variables) {
  static final Scope EMPTY = new Scope(null, 0, 0, Map.of());

  Object item() {
    if (focus == null) {
      throw SpinecutException.invalid("NO_CONTEXT", "there is no context item here");
    }
    return focus;
  }

  Scope at(List<?> items, int index) {
    return new Scope(items.get(index), index + 1, items.size(), variables);
  }

  Scope with(String name, List<Object> value) {
    Map<String, List<Object>> extended = new HashMap<>(variables);
    extended.put(name, value);
    return new Scope(focus, position, size, extended);
  }

  List<Object> variable(String name) {
    List<Object> value = variables.get(name);
    if (value == null) {
      throw SpinecutException.invalid("UNKNOWN_VARIABLE", "$" + name + " is not bound");
    }
    return value;
  }
}
