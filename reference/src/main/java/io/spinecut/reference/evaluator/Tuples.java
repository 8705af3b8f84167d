package io.spinecut.reference.evaluator;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.reference.evaluator.Mentions.Order;
import io.spinecut.reference.evaluator.Scope.Binding;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The stream of variable bindings that passes through the clauses of a FLWOR expression. */
final class Tuples {
  private final Evaluator evaluator;
  private final Set<String> bound = new HashSet<>();
  private List<Scope> tuples;
  private boolean hasLooped;

  private record Keyed(List<Optional<Object>> keys, Scope tuple) {}

  Tuples(Evaluator evaluator, Scope outer) {
    this.evaluator = evaluator;
    this.tuples = List.of(outer);
  }

  List<Object> evaluate(Expr.Flwor flwor, Order order) {
    for (List<Clause> rest = flwor.clauses();
        !rest.isEmpty();
        rest = rest.subList(1, rest.size())) {
      Clause clause = rest.getFirst();
      Order ofTuples = order.ofTuples(rest);
      if (clause instanceof Clause.OrderBy && ofTuples == Order.UNSEEN) {
        continue;
      }
      if (haveGrouping(rest) && !(clause instanceof Clause.Let || clause instanceof Clause.Where)) {
        Map<String, Order> needed = evaluator.mentions.of(rest, flwor.result(), order);
        tuples.forEach(tuple -> tuple.read(needed));
      }
      tuples =
          switch (clause) {
            case Clause.For each ->
                tuples.stream().flatMap(tuple -> expand(each, tuple, ofTuples)).toList();
            case Clause.Let let when !Exprs.usedVariables(flwor).contains(let.variable()) -> tuples;
            case Clause.Let let -> tuples.stream().map(tuple -> bind(tuple, let)).toList();
            case Clause.Where where ->
                tuples.stream().filter(tuple -> evaluator.test(where.condition(), tuple)).toList();
            case Clause.GroupBy group -> group(group.variables());
            case Clause.Count count -> numbered(count.variable());
            case Clause.OrderBy sort -> sorted(sort.keys());
          };
      hasLooped |= clause instanceof Clause.For;
    }
    return tuples.stream()
        .flatMap(tuple -> evaluator.value(flwor.result(), tuple, order).stream())
        .toList();
  }

  static boolean haveGrouping(List<Clause> clauses) {
    return clauses.stream().anyMatch(Clause.GroupBy.class::isInstance);
  }

  private Scope bind(Scope tuple, Clause.Let let) {
    bound.add(let.variable());
    Binding value = Binding.onDemand(order -> evaluator.value(let.value(), tuple, order));
    if (evaluator.isStrict) {
      var _ = value.read(Order.SEEN);
    }
    return tuple.with(let.variable(), value);
  }

  private Stream<Scope> expand(Clause.For each, Scope tuple, Order order) {
    List<Object> items = evaluator.value(each.source(), tuple, order.ofSource(each));
    return IntStream.range(0, items.size())
        .mapToObj(at -> {
          List<Object> inHand = new ArrayList<>(hasLooped ? tuple.inHand() : List.of());
          inHand.add(items.get(at));
          Scope next = bind(tuple, each.variable(), List.of(items.get(at))).holding(inHand);
          return each.counter() == null
              ? next
              : bind(next, each.counter(), List.of(BigDecimal.valueOf(at + 1L)));
        });
  }

  private Scope bind(Scope tuple, String name, List<Object> value) {
    bound.add(name);
    return tuple.with(name, value);
  }

  private List<Scope> numbered(String name) {
    return IntStream.range(0, tuples.size())
        .mapToObj(at -> bind(tuples.get(at), name, List.of(BigDecimal.valueOf(at + 1L))))
        .toList();
  }

  /** Groups come in the order of their keys. */
  private List<Scope> group(List<String> keyNames) {
    List<Clause.OrderKey> keys =
        keyNames.stream()
            .map(name -> new Clause.OrderKey(new Expr.Variable(0, name), false, false))
            .toList();
    for (String name : keyNames) {
      tuples.forEach(
          it -> evaluator.strings.noteKeys(name, Values.atomize(it.variable(name)), false));
    }
    Map<Keyed, List<Scope>> groups = new TreeMap<>(order(keys));
    tuples.forEach(tuple ->
        groups
            .computeIfAbsent(keyed(tuple, keys, StringRule::toTellApart), _ -> new ArrayList<>())
            .add(tuple));
    List<Scope> merged = new ArrayList<>();
    for (List<Scope> members : groups.values()) {
      Scope tuple = members.getFirst().holding(List.of());
      for (String name : bound) {
        Binding all =
            Binding.onDemand(order ->
                members.stream().flatMap(each -> each.variable(name, order).stream()).toList());
        tuple =
            keyNames.contains(name)
                ? tuple.with(
                    name,
                    Values.distinct(
                        evaluator.strings.toBeMerged(Values.atomize(all.read(Order.SEEN)))))
                : tuple.with(name, all);
      }
      merged.add(tuple);
    }
    merged.sort(Comparator.comparing(tuple -> keyed(tuple, keys, atom -> atom), order(keys)));
    return merged;
  }

  private List<Scope> sorted(List<Clause.OrderKey> keys) {
    for (Clause.OrderKey key : keys) {
      tuples.forEach(it ->
          evaluator.strings.noteKeys(key, Values.atomize(evaluator.value(key.value(), it)), true));
    }
    return tuples.stream()
        .map(tuple ->
            keyed(tuple, keys, atom -> atom instanceof Untyped it ? StringRule.toOrder(it) : atom))
        .sorted(order(keys))
        .map(Keyed::tuple)
        .toList();
  }

  private Keyed keyed(Scope tuple, List<Clause.OrderKey> keys, UnaryOperator<Object> change) {
    return new Keyed(
        keys.stream()
            .map(key ->
                Values.atom(evaluator.value(key.value(), tuple)).map(change).flatMap(Values::key))
            .toList(),
        tuple);
  }

  private static Comparator<Keyed> order(List<Clause.OrderKey> keys) {
    Comparator<Keyed> order = (_, _) -> 0;
    for (int i = 0; i < keys.size(); i++) {
      int index = i;
      order = order.thenComparing(keyed -> keyed.keys.get(index), comparator(keys.get(i)));
    }
    return order;
  }

  private static Comparator<Optional<Object>> comparator(Clause.OrderKey key) {
    int direction = key.emptyGreatest() ? 1 : -1;
    Comparator<Optional<Object>> ascending =
        Comparator.<Optional<Object>>comparingInt(atom -> direction * remoteness(atom))
            .thenComparing((a, b) -> remoteness(a) > 0 ? 0 : Values.orderKeys(a.get(), b.get()));
    return key.descending() ? ascending.reversed() : ascending;
  }

  /** The empty key lies at one end, with NaN next to it. */
  private static int remoteness(Optional<Object> atom) {
    return atom.isEmpty() ? 2 : atom.get() instanceof Values.Special ? 1 : 0;
  }
}
