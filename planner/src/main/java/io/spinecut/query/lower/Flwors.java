package io.spinecut.query.lower;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.DistinctValues;
import io.spinecut.query.lower.value.Equijoin;
import io.spinecut.query.lower.value.Groups;
import io.spinecut.query.lower.value.Guarding;
import io.spinecut.query.lower.value.InstantKeys;
import io.spinecut.query.lower.value.KeyLookup;
import io.spinecut.query.lower.value.Keys;
import io.spinecut.query.lower.value.Lists;
import io.spinecut.query.lower.value.Mapping;
import io.spinecut.query.lower.value.Ordinal;
import io.spinecut.query.lower.value.OuterSequence;
import io.spinecut.query.lower.value.OwnOrder;
import io.spinecut.query.lower.value.Owned;
import io.spinecut.query.lower.value.PairedNodes;
import io.spinecut.query.lower.value.Singles;
import io.spinecut.query.lower.value.SortKey;
import io.spinecut.query.lower.value.Tables;
import io.spinecut.query.lower.value.Tables.Flat;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.lower.value.Value.Nodes;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Translates one FLWOR expression. {@code for}, {@code let} and {@code where} nest like a path's
 * steps. {@code order by}, {@code group by} and {@code count} need every tuple to have a row of its
 * own.
 */
final class Flwors {
  /** Stands for a tuple. Being an array, it can only be had on the tuple's own row. */
  private static final Value TUPLE = new Value.Row(Mask.ALL);

  /** The same, with a route to the row on which its variables were bound. */
  private static final Value PLACED_TUPLE =
      new Value.Row(List.of(new Nodes(Route.SELF, null)), List.of(), Set.of(), Mask.ALL);

  /** The lowest plan, which has to fit, joins no more inside a node by keys with several values. */
  private static final int MOST_INNER_LOOPS = 3;

  private final Translator translator;
  private final Expr.Flwor flwor;
  private final Set<String> used;
  private final Set<String> bound = new LinkedHashSet<>();
  private List<SortKey> order = List.of();

  /** Whether the clauses in hand give tuples to sort or group. */
  private boolean collecting;

  /** Null unless it sorts or groups for each of the rows around it. */
  private @Nullable Owned owned;

  Flwors(Translator translator, Expr.Flwor flwor) {
    this.flwor = flwor;
    this.used = Exprs.usedVariables(flwor);
    this.translator = translator;
  }

  Value translate(Context outer, Expr.Flwor flwor) {
    return outer.compilation().orElse(() -> asWritten(outer), () -> sortingBack(outer));
  }

  /** Null unless it is a join once its loops change places. */
  private @Nullable Value sortingBack(Context outer) {
    try {
      return LoopOrder.spelledOut(flwor) instanceof Expr.Flwor sorted
          ? new Flwors(translator, sorted).asWritten(outer)
          : null;
    } catch (Refusal | SpinecutException _) {
      return null;
    }
  }

  private Value asWritten(Context outer) {
    Value own = outer.focus().isSingle() ? null : sortOwn(outer, flwor.clauses(), flwor.result());
    Value listed = own == null ? sortListed(outer, flwor) : own;
    return listed != null
        ? listed
        : outer
            .compilation()
            .orElse(
                () -> PairedNodes.asTable(outer, overDocument(outer, flwor)),
                () -> new Flwors(translator, flwor).forEachOwner(outer));
  }

  /** Null unless it sorts or groups what depends on the rows in hand. */
  private @Nullable Value forEachOwner(Context outer) {
    if (outer.focus().isSingle()
        || loops(flwor.clauses()).stream().allMatch(Clause.For.class::isInstance)) {
      return null;
    }
    owned = Owned.start(outer);
    return overDocument(outer, flwor);
  }

  /** Null unless the clauses end by sorting what one {@code for} takes from a list of literals. */
  private @Nullable Value sortListed(Context outer, Expr.Flwor flwor) {
    List<Clause> loops = loops(flwor.clauses());
    if (loops.size() != 2
        || !(loops.getFirst() instanceof Clause.For each)
        || !(flwor.clauses().getLast() instanceof Clause.OrderBy sort)
        || !isListOfLiterals(each.source())) {
      return null;
    }
    Context context = outer.detach();
    List<Mask> present = new ArrayList<>();
    List<List<SortKey>> keys = new ArrayList<>();
    List<Value> results = new ArrayList<>();
    var _ =
        nest(
            context,
            flwor.clauses().subList(0, flwor.clauses().size() - 1),
            tuple -> {
              present.add(tuple.wanted());
              keys.add(keys(tuple, sort));
              results.add(translator.translate(tuple, flwor.result()));
              return TUPLE;
            });
    return results.isEmpty()
        ? new Value.Items(List.of(), false)
        : Lists.sorted(context, present, keys, results);
  }

  private static boolean isListOfLiterals(Expr expr) {
    return (expr instanceof Expr.Range || expr instanceof Expr.Sequence)
        && Exprs.operands(expr).stream().allMatch(Flwors::isLiteral);
  }

  private static boolean isLiteral(Expr expr) {
    return switch (expr) {
      case Expr.NumberLiteral _, Expr.StringLiteral _, Expr.Parameter _ -> true;
      case Expr.Negation(_, Expr operand) -> isLiteral(operand);
      case Expr.Call(_, String name, List<Expr> arguments) ->
          name.equals("true")
              || name.equals("false")
              || (name.startsWith("xs:") && arguments.stream().allMatch(Flwors::isLiteral));
      default -> isListOfLiterals(expr);
    };
  }

  private static List<Clause> loops(List<Clause> clauses) {
    return clauses.stream()
        .filter(it -> !(it instanceof Clause.Let || it instanceof Clause.Where))
        .toList();
  }

  /**
   * Null unless the clauses sort a sequence that depends on the row in hand, with one {@code for}.
   */
  private @Nullable Value sortOwn(Context outer, List<Clause> clauses, Expr result) {
    List<Clause> loops = loops(clauses);
    if (loops.size() != 2
        || !(clauses.getFirst() instanceof Clause.For each)
        || !(loops.getLast() instanceof Clause.OrderBy sort)) {
      return null;
    }
    int checks = outer.compilation().checkCount();
    Value source = translator.translate(outer, each.source());
    if (source.isConstant()
        && !source.leadsNowhere()
        && !(source instanceof Nodes nodes && nodes.route().isFunctional())) {
      var _ = outer.compilation().withdrawChecks(checks);
      return mayJoin(outer, source)
          ? sortMatches(outer, each, clauses, clauses.indexOf(sort), result)
          : null;
    }
    if (source instanceof Value.Arranged distinct
        && distinct.kind() == Value.Arranged.Kind.DISTINCT
        && sortsByItem(each, clauses.get(1))
        && (!source.isConstant() || Keys.sortAsSpelled(source))) {
      Value sorted = DistinctValues.sorted(outer, distinct, sort.keys().getFirst().descending());
      List<Clause> rest = clauses.subList(2, clauses.size());
      return rest.isEmpty() && isItem(each, result)
          ? sorted
          : Mapping.bind(
              outer,
              sorted,
              (context, item, place) ->
                  nest(
                      bind(context, each, item, place),
                      rest,
                      inner -> translator.translate(inner, result)));
    }
    int at = clauses.indexOf(sort);
    return OwnOrder.sort(
        outer,
        source,
        (context, item, place, keys) ->
            nest(
                bind(context, each, item, place),
                clauses.subList(1, at),
                tuple -> {
                  keys.addAll(keys(tuple, sort));
                  return nest(
                      tuple,
                      clauses.subList(at + 1, clauses.size()),
                      inner -> translator.translate(inner, result));
                }));
  }

  /** The same for a {@code for} that a {@code where} makes a join: it goes through the matches. */
  private @Nullable Value sortMatches(
      Context outer, Clause.For each, List<Clause> clauses, int sort, Expr result) {
    List<Clause> between = clauses.subList(1, sort);
    if (each.counter() != null
        || each.source() instanceof Expr.Flwor
        || between.stream().anyMatch(it -> !Collections.disjoint(it.binds(), each.binds()))
        || JoinClauses.of(each, between, outer.variablesOfRows()) == null) {
      return null;
    }
    int at = each.position();
    Expr matches =
        new Expr.Flwor(at, clauses.subList(0, sort), new Expr.Variable(at, each.variable()));
    List<Clause> own = new ArrayList<>(List.of(new Clause.For(at, each.variable(), null, matches)));
    between.stream().filter(Clause.Let.class::isInstance).forEach(own::add);
    own.addAll(clauses.subList(sort, clauses.size()));
    return sortOwn(outer, own, result);
  }

  /** Whether a clause asks for the order that distinct values have already, or for its reverse. */
  private static boolean sortsByItem(Clause.For each, Clause next) {
    return each.counter() == null
        && next instanceof Clause.OrderBy(_, List<Clause.OrderKey> keys)
        && keys.size() == 1
        && !keys.getFirst().emptyGreatest()
        && isItem(each, keys.getFirst().value());
  }

  private static boolean isItem(Clause.For each, Expr expr) {
    return expr instanceof Expr.Variable(_, String name) && name.equals(each.variable());
  }

  private Value overDocument(Context outer, Expr.Flwor flwor) {
    List<Clause> clauses = flwor.clauses();
    Context context = outer;
    int start = 0;
    for (int i = 0; i < clauses.size(); i++) {
      Clause clause = clauses.get(i);
      if (clause.takesAllTuples()) {
        Context before = start == 0 && owned == null ? outer.detach() : context;
        List<Clause> pending = clauses.subList(start, i);
        List<SortKey> earlier = order;
        context =
            outer
                .compilation()
                .at(clause.position(), () -> reorder(tuples(before, pending), clause));
        if (LoopOrder.isSort(clause) && start > 0 && !before.focus().isSingle()) {
          order =
              SortKey.then(
                  SortKey.adopted(
                      context, SortKey.then(earlier, before.naturalOrder()), before.focus()),
                  order);
        }
        start = i + 1;
      }
    }
    Value rest =
        nest(
            context,
            clauses.subList(start, clauses.size()),
            inner -> translator.translate(inner, flwor.result()));
    if (owned != null) {
      return owned.each(order, rest);
    }
    return start == 0 || context.focus().isSingle()
        ? rest.where(start == 0 ? Mask.ALL : context.wanted())
        : new Value.Table(context, order, rest);
  }

  Value nest(Context context, List<Clause> clauses, Function<Context, Value> result) {
    if (clauses.isEmpty()) {
      return result.apply(context);
    }
    List<Clause> rest = clauses.subList(1, clauses.size());
    Clause clause = clauses.getFirst();
    return context
        .compilation()
        .at(
            clause.position(),
            () ->
                switch (clause) {
                  case Clause.For each -> loop(context, each, rest, result);
                  case Clause.Let let -> nest(bind(context, let), rest, result);
                  case Clause.Where(_, Expr condition) -> {
                    Mask kept = translator.test(context, condition);
                    yield nest(context.guardedBy(kept), rest, result).where(kept);
                  }
                  case Clause.OrderBy _, Clause.GroupBy _, Clause.Count _ ->
                      throw new IllegalStateException("not nested");
                });
  }

  private Value loop(
      Context context, Clause.For each, List<Clause> rest, Function<Context, Value> result) {
    Mapping.Mapper body =
        (inner, item, place) -> nest(bind(inner, each, item, place), rest, result);
    if (outerSequence(context, each, rest) instanceof OuterSequence outer) {
      if (joinInside(context, outer, each, rest, result) instanceof Value matched) {
        return matched;
      }
      if (outer.map(context, body) instanceof Value pairs) {
        return pairs;
      }
    }
    int checks = context.compilation().checkCount();
    Value source = source(context, each);
    if (mayJoin(context, source)
        && JoinClauses.of(each, rest, context.variablesOfRows(), LoopOrder.isSpelledOut(flwor))
            instanceof JoinClauses join
        && Collections.disjoint(JoinClauses.uses(each), context.variablesOfRows())) {
      var _ = context.compilation().withdrawChecks(checks);
      return join(context, join, result);
    }
    return collecting
        ? PairedNodes.bind(context, source, LoopOrder.placing(each, source, body))
        : each(context, source, usedAfter(rest), body);
  }

  /** Null unless equalities narrow the pairs of the rows in hand and an owner's items. */
  private @Nullable Value joinInside(
      Context context,
      OuterSequence outer,
      Clause.For each,
      List<Clause> rest,
      Function<Context, Value> result) {
    long loops =
        flwor.clauses().stream()
            .filter(it ->
                it instanceof Clause.For own
                    && !outer.owner().variables().containsKey(own.variable()))
            .count();
    if (loops > MOST_INNER_LOOPS
        && !context.compilation().speculates()
        && context.compilation().guarding() == Guarding.SHORT_GUARDS) {
      return null;
    }
    // No variable that a query can write has a space in its name.
    var items = new Expr.Variable(each.position(), "items at " + each.position());
    var loop = new Clause.For(each.position(), each.variable(), each.counter(), items);
    Context owner = outer.owner().with(items.name(), outer.items());
    if (!(JoinClauses.within(owner, loop, rest, context.variablesInside(owner))
        instanceof JoinClauses join)) {
      return null;
    }
    // The result may be translated only once, so the join alone is tried first.
    return context
            .compilation()
            .accepts(() -> new Flwors(translator, flwor).join(context, join.alone(), _ -> TUPLE))
        ? join(context, join, result)
        : null;
  }

  /** Null unless a loop pairs the rows in hand with the items of the node or group around them. */
  private @Nullable OuterSequence outerSequence(
      Context context, Clause.For each, List<Clause> rest) {
    Context owner = context.ownerOf(each.source());
    if (owner.focus().isSingle() || context.isOnRowsOf(owner)) {
      return null;
    }
    boolean usesBoth =
        collecting
            || !owner.isInDocument()
            || usedAfter(rest).stream()
                .anyMatch(name -> context.variables().get(name) != owner.variables().get(name));
    int checks = context.compilation().checkCount();
    boolean pairs =
        usesBoth
            && OuterSequence.takesPairs(context, owner, translator.translate(owner, each.source()));
    var _ = context.compilation().withdrawChecks(checks);
    return pairs
        ? OuterSequence.of(context, owner, rows -> translator.translate(rows, each.source()))
        : null;
  }

  /**
   * The two sides of the join that the last {@code for} makes, in a context of one row. Null if it
   * makes none, or a side's tuples have no rows of their own.
   */
  @Nullable Joiner lastJoin(Context context) {
    List<Clause> loops = loops(flwor.clauses());
    if (loops.size() < 2 || !loops.stream().allMatch(Clause.For.class::isInstance)) {
      return null;
    }
    Clause.For last = (Clause.For) loops.getLast();
    int at = flwor.clauses().lastIndexOf(last);
    List<Clause> before = new ArrayList<>(flwor.clauses().subList(0, at));
    Set<String> inHand = new HashSet<>();
    for (Clause clause : before) {
      if (clause instanceof Clause.For || !Collections.disjoint(JoinClauses.uses(clause), inHand)) {
        inHand.addAll(clause.binds());
      }
    }
    if (!(FlatLoops.withoutUseOf(inHand, last) instanceof List<Clause> loop)) {
      return null;
    }
    List<Clause> rest =
        Stream.concat(loop.stream().skip(1), flwor.clauses().stream().skip(at + 1L)).toList();
    if (!(JoinClauses.of((Clause.For) loop.getFirst(), rest, inHand) instanceof JoinClauses join)) {
      return null;
    }
    before.addAll(join.left());
    try {
      Context left = tuples(context, before);
      Context right = new Flwors(translator, flwor).tuples(left.detach(), join.right());
      return left.focus().isSingle() || right.focus().isSingle()
          ? null
          : new Joiner(translator, left, right, join);
    } catch (Refusal | SpinecutException _) {
      return null;
    }
  }

  /** Whether going through a sequence for each row in hand takes a join. */
  static boolean mayJoin(Context context, Value source) {
    return !context.focus().isSingle()
        && source.isConstant()
        && (source instanceof Nodes
            || source instanceof Value.Each
            || source instanceof Value.Table)
        && (!Singles.isAtMostOne(source) || source.leadsNowhere());
  }

  /** The results of a body that uses some variables. A join's pairs are listed only if need be. */
  static Value each(Context context, Value items, Set<String> uses, Mapping.Mapper body) {
    return Collections.disjoint(uses, context.variablesOfRows())
        ? Mapping.bind(context, items, body)
        : PairedNodes.bind(context, items, body);
  }

  /** The variables that some clauses, any sort and the result use. */
  private Set<String> usedAfter(List<Clause> clauses) {
    Set<String> names = JoinClauses.uses(flwor.result());
    Stream.concat(
            clauses.stream(), flwor.clauses().stream().filter(Clause.OrderBy.class::isInstance))
        .forEach(clause -> names.addAll(JoinClauses.uses(clause)));
    return names;
  }

  private Value join(Context context, JoinClauses clauses, Function<Context, Value> result) {
    int checks = context.compilation().checkCount();
    return nest(
        context,
        clauses.left(),
        left -> pair(left, clauses, () -> checkAsWritten(context, clauses, checks), result));
  }

  /**
   * Lets the clauses that have left their place fail only where they stand. That lists the pairs of
   * the equalities before them, so it waits for a constant that says that one fails at all.
   */
  private void checkAsWritten(Context context, JoinClauses clauses, int checks) {
    if (!context.compilation().speculates()
        && clauses.asWritten() instanceof JoinClauses written
        && loops(clauses.left()).isEmpty()) {
      context
          .compilation()
          .recheck(
              checks,
              fails -> {
                var _ =
                    new Flwors(translator, flwor).join(context.where(fails), written, _ -> TUPLE);
              });
    }
  }

  private Value pair(
      Context left, JoinClauses clauses, Runnable afterSteps, Function<Context, Value> result) {
    Flwors side = new Flwors(translator, flwor);
    Context owner = clauses.owner();
    Context right =
        side.tuples(owner == null ? left.detach() : left.outTo(owner), clauses.right()).onRows();
    bound.addAll(side.bound);
    Joiner joiner = new Joiner(translator, left, right, clauses);
    Equijoin equalities = joiner.equalities();
    afterSteps.run();
    Joiner.Matched matched = joiner.match(equalities, side.order);
    List<Clause> rest = matched.rest();
    if (!collecting
        && owner == null
        && right.isInDocument()
        && side.order.isEmpty()
        && !joiner.usesLeft(usedAfter(rest))) {
      Value body = nest(joiner.onMatches(matched.matches()), rest, result);
      return body instanceof Nodes own && own.route().moves().isEmpty()
          ? own.via(matched.matches().route())
          : new Value.Each(matched.matches(), body);
    }
    if (owner == null
        && side.order.isEmpty()
        && KeyLookup.assumedOne(matched.matches()) instanceof Nodes(Route toMatch, _)) {
      Mask found = toMatch.exists();
      return nest(joiner.bind(left.where(found), toMatch), rest, result).where(found);
    }
    PairedNodes pairs = Objects.requireNonNull(PairedNodes.of(left, matched.matches()));
    Value body = nest(joiner.bind(pairs.enter(left), pairs.node().route()), rest, result);
    return owner == null
            && right.isInDocument()
            && side.order.isEmpty()
            && body instanceof Nodes own
            && own.route().moves().equals(pairs.node().route().moves())
        ? own.along(pairs.where(own.route().exists()).nodes().route())
        : pairs.each(body);
  }

  private Value source(Context context, Clause.For each) {
    Value source = translator.translate(context, each.source());
    return collecting
        ? Lists.ofPaths(context, Singles.withSharedValuesFetched(context, source))
        : source;
  }

  private Context bind(
      Context context, Clause.For each, Value item, Function<Boolean, Amounts> place) {
    Context inner = bind(context, each.variable(), item);
    return each.counter() == null
        ? inner
        : bind(inner, each.counter(), Numeric.of(place.apply(false)));
  }

  /** A variable that nothing mentions raises no error of the document's. */
  private Context bind(Context context, Clause.Let let) {
    int checks = context.compilation().checkCount();
    Value value = translator.translate(context, let.value());
    if (!used.contains(let.variable())) {
      var _ = context.compilation().withdrawChecks(checks);
    }
    bound.add(let.variable());
    return Collections.disjoint(JoinClauses.uses(let), context.variablesOfRows())
        ? context.with(let.variable(), value)
        : context.withOfRows(let.variable(), value);
  }

  private Context bind(Context context, String name, Value value) {
    bound.add(name);
    return context.with(name, value);
  }

  /** The context whose live rows are the tuples that come out of the clauses. */
  private Context tuples(Context context, List<Clause> clauses) {
    List<Context> innermost = new ArrayList<>();
    collecting = true;
    Value tuples =
        nest(
            context,
            clauses,
            inner -> {
              innermost.add(inner);
              return inner.focus().isSingle() ? TUPLE : PLACED_TUPLE;
            });
    collecting = false;
    if (innermost.size() != 1) {
      throw Refusal.unsupported(
          "to sort or group, 'for' has to range over one path: join several with '|'");
    }
    Value sequence = context.focus().isSingle() ? tuples : new Value.Table(context, order, tuples);
    Flat flat = Tables.onePart(context, sequence, "sorting or grouping");
    if (flat.item() instanceof Value.Row tuple
        && tuple.members().stream().anyMatch(it -> ((Nodes) it).route().hasJoin())) {
      throw Refusal.unsupported(
          "to sort or group these, go through the join's matches in the same FLWOR, as in for $a in //a, $b in //b[@ref = $a/@id] order by $b/@n");
    }
    order = flat.order();
    // The body may have been translated for more rows than the sequence has.
    return innermost.getFirst().where(flat.rows().wanted());
  }

  private Context reorder(Context tuples, Clause clause) {
    owned = owned == null ? null : owned.on(tuples);
    if (clause instanceof Clause.GroupBy(_, List<String> names)) {
      return group(tuples.onRows(), names, usedPast(clause));
    }
    if (clause instanceof Clause.Count(_, String name)) {
      Amounts number =
          tuples.focus().isSingle()
              ? Amounts.ONE
              : Ordinal.of(tuples, owned == null ? List.of() : owned.keys(), order, false);
      bound.add(name);
      return tuples.withOfRows(name, Numeric.of(number));
    }
    order = SortKey.then(keys(tuples, (Clause.OrderBy) clause), order);
    return tuples;
  }

  private List<SortKey> keys(Context tuples, Clause.OrderBy clause) {
    List<SortKey> keys = new ArrayList<>();
    for (Clause.OrderKey key : clause.keys()) {
      Atom value = Keys.toSortBy(tuples, translator.translate(tuples, key.value()));
      keys.add(new SortKey(value, key.descending(), key.emptyGreatest()));
    }
    return keys;
  }

  /** The variables that the clauses after one and the result use. */
  private Set<String> usedPast(Clause clause) {
    List<Clause> later =
        flwor.clauses().subList(flwor.clauses().indexOf(clause) + 1, flwor.clauses().size());
    var rest = new Expr.Flwor(flwor.position(), later, flwor.result());
    Set<String> names = JoinClauses.uses(rest);
    names.addAll(Exprs.usedVariables(rest));
    return names;
  }

  private Context group(Context tuples, List<String> names, Set<String> needed) {
    // A key that may be of several types is one key for each.
    Map<String, List<Atom>> typed = new LinkedHashMap<>();
    names.forEach(name ->
        typed.put(
            name, Keys.toGroupBy(tuples, Singles.singleOfEachType(tuples, tuples.variable(name)))));
    List<Atom> keys = new ArrayList<>(owned == null ? List.of() : owned.keys());
    int first = keys.size();
    typed.values().forEach(keys::addAll);
    if (!bound.containsAll(names)) {
      throw Refusal.unsupported("'group by' takes variables of its own FLWOR: write $key := ...");
    }
    Groups groups = new Groups(tuples, InstantKeys.spelledAlike(tuples, keys));
    List<SortKey> memberOrder = SortKey.then(order, tuples.naturalOrder());
    owned = owned == null ? null : owned.grouped(groups);
    Context grouped = owned == null ? tuples.enter(groups) : withOwnersVariables(owned, needed);
    Map<String, Value> values = new HashMap<>();
    for (var key : typed.entrySet()) {
      List<Value> own = List.copyOf(groups.keys().subList(first, first + key.getValue().size()));
      values.put(key.getKey(), own.size() == 1 ? own.getFirst() : new Value.Items(own, true));
      first += own.size();
    }
    for (String name : bound.stream().filter(needed::contains).toList()) {
      grouped =
          grouped.with(
              name,
              values.get(name) instanceof Value key
                  ? key
                  : new Value.Members(
                      groups,
                      tuples.variable(name),
                      Mask.ALL,
                      memberOrder,
                      false,
                      List.of(),
                      false));
    }
    order = List.of();
    return grouped;
  }

  /** The context of an owner's groups, with those of its variables that are still to be used. */
  private Context withOwnersVariables(Owned groups, Set<String> needed) {
    Set<String> names = new HashSet<>(needed);
    names.retainAll(groups.owner().variablesOfRows());
    names.removeAll(bound);
    Context rows = groups.rows();
    Route back = groups.toOwner();
    for (String name : names.stream().sorted().toList()) {
      rows =
          name.equals(Context.ITEM)
              ? rows.withItem(groups.owner().contextItem().via(back), Mapping.UNKNOWN_PLACE)
              : rows.withOfRows(name, groups.owner().variable(name).via(back));
    }
    return rows;
  }
}
