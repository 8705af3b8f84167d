package io.spinecut.query.logical;

import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A clause of a FLWOR expression. Variables' names have no dollar sign. */
public sealed interface Clause {
  int position();

  /** The variables to which it gives one tuple's value. */
  default List<String> binds() {
    return switch (this) {
      case For(_, String variable, var counter, _) ->
          counter == null ? List.of(variable) : List.of(variable, counter);
      case Let let -> List.of(let.variable);
      case GroupBy group -> group.variables;
      case Count count -> List.of(count.variable);
      case Where _, OrderBy _ -> List.of();
    };
  }

  /** Whether it works on all of the tuples together, so that no other clause may pass it. */
  default boolean takesAllTuples() {
    return this instanceof OrderBy || this instanceof GroupBy || this instanceof Count;
  }

  /** The same clause, with each of its expressions replaced. */
  default Clause map(UnaryOperator<Expr> change) {
    return switch (this) {
      case For each -> new For(position(), each.variable, each.counter, change.apply(each.source));
      case Let let -> new Let(position(), let.variable, change.apply(let.value));
      case Where where -> new Where(position(), change.apply(where.condition));
      case GroupBy _, Count _ -> this;
      case OrderBy order ->
          new OrderBy(
              position(),
              order.keys.stream()
                  .map(key ->
                      new OrderKey(change.apply(key.value), key.descending, key.emptyGreatest))
                  .toList());
    };
  }

  /** The counter is the variable after {@code at}, if there is one. */
  record For(int position, String variable, @Nullable String counter, Expr source)
      implements Clause {}

  record Let(int position, String variable, Expr value) implements Clause {}

  record Where(int position, Expr condition) implements Clause {}

  /** {@code group by $k := e} is parsed as {@code let $k := e group by $k}. */
  record GroupBy(int position, List<String> variables) implements Clause {}

  record OrderBy(int position, List<OrderKey> keys) implements Clause {}

  /** Numbers the tuples from 1. */
  record Count(int position, String variable) implements Clause {}

  /** One key of an {@code order by}. An empty key is least unless the query says otherwise. */
  record OrderKey(Expr value, boolean descending, boolean emptyGreatest) {}
}
