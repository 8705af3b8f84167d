package io.spinecut.query.plan;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;

/** What sets one query apart from the others that share its plan. It is thread-safe. */
public final class Arguments {
  public static final Arguments NONE = new Arguments(List.of());

  private final List<?> values;
  private final IntFunction<String> pointer;
  private final Map<Constant<?>, Object> derived = new ConcurrentHashMap<>();

  /** Those of a worker, which raises no error about a place in the query. */
  public Arguments(List<?> values) {
    this(values, _ -> "");
  }

  /**
   * @param pointer shows, in the query's text, a position of its logical plan
   */
  public Arguments(List<?> values, IntFunction<String> pointer) {
    this.values = values;
    this.pointer = pointer;
  }

  public List<?> values() {
    return values;
  }

  public String pointAt(int position) {
    return pointer.apply(position);
  }

  /** One derivation may need another, so two threads may both do the work. */
  Object derive(Constant<?> constant, Function<Arguments, ?> derivation) {
    Object value = derived.get(constant);
    if (value == null) {
      value = derivation.apply(this);
      derived.put(constant, value);
    }
    return value;
  }
}
