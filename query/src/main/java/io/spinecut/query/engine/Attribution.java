package io.spinecut.query.engine;

import io.spinecut.query.exchange.Partitioned;
import io.spinecut.query.logical.Source;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Provenance;
import io.spinecut.query.syntax.Spans;
import io.spinecut.query.syntax.Spans.Span;
import io.spinecut.query.walk.WalkTotal;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Says what a plan's operators do in terms of the clauses of the query that they were made for. */
public final class Attribution {
  private static final String CHECKS = "checks for errors";
  private static final String EVALUATES = "evaluates";
  private static final String LISTS = "lists rows";

  /** By the names of sinks. Any other gets a word for its kind. */
  private static final Map<String, String> VERBS =
      Map.ofEntries(
          Map.entry("group", "groups"),
          Map.entry("count by key", "counts distinct values"),
          Map.entry("side of a join", "collects a side of the join"),
          Map.entry("pairs", "lists pairs"),
          Map.entry("count pairs", "counts pairs"),
          Map.entry("hashes", "finds the keys that can match"),
          Map.entry("filter of keys", "finds the keys that can match"),
          Map.entry("bits a key", "finds the keys that can match"),
          Map.entry("hot keys", "samples for hot keys"),
          Map.entry("slices of hot keys", "samples for hot keys"),
          Map.entry("common keys", "samples for hot keys"),
          Map.entry("digest", "narrows down the quantile"),
          Map.entry("histogram", "narrows down the quantile"),
          Map.entry("range of brackets", "narrows down the quantile"),
          Map.entry("position by key", "numbers items"),
          Map.entry("rows by class", "gathers the items of a sequence"),
          Map.entry("totals by range", "totals ranges of items"),
          Map.entry("positions", "ranks rows"),
          Map.entry("keys of the first", "ranks rows"),
          Map.entry("list", LISTS),
          Map.entry("store", "stores rows"));

  private final Plan plan;
  private final Graph graph;
  private final Source source;
  private final Spans spans;

  /** By operator: a place in the text, or {@link Provenance#NOWHERE}. */
  private final int[] positions;

  /** The operators that the answer needs. The others only look for errors. */
  private final BitSet forAnswer = new BitSet();

  /**
   * @param plan was made while the provenance was recorded, and isn't yet bound
   * @param places where in the text each of the logical plan's positions is
   */
  public Attribution(Plan plan, Provenance provenance, List<Integer> places, Source source) {
    this.plan = plan;
    this.graph = plan.graph();
    this.source = source;
    this.spans = new Spans(source);
    positions =
        IntStream.range(0, graph.size())
            .map(id -> provenance.positionOf(graph.operator(id)))
            .map(at -> at == Provenance.NOWHERE ? at : places.get(at))
            .toArray();
    BitSet used = new BitSet();
    for (int id = graph.size() - 1; id >= 0; id--) {
      graph.inputs(id).forEach(used::set);
      if (forAnswer.get(id) || (!used.get(id) && !plan.isCheck(id))) {
        forAnswer.set(id);
        graph.inputs(id).forEach(forAnswer::set);
      }
    }
  }

  Plan plan() {
    return plan;
  }

  /** What one clause has to do in a step. */
  private final class Share {
    final Set<String> verbs = new LinkedHashSet<>();
    @Nullable RowCount rows;
    boolean mayStayOnWorkers;

    Analysis.Clause at(Span span) {
      if (verbs.size() > 1) {
        verbs.remove(EVALUATES);
      }
      return new Analysis.Clause(
          source.lineOf(span.start()),
          source.columnOf(span.start()),
          spans.excerpt(span),
          String.join(", ", verbs),
          rows,
          mayStayOnWorkers);
    }
  }

  /**
   * The clauses that some scans and sinks work for, in the order of the text.
   *
   * @param evaluated those of them whose inputs are computed in this step
   * @param rows gives a sink's, or null if that is unknown
   */
  List<Analysis.Clause> clauses(
      Collection<Integer> targets, IntPredicate evaluated, IntFunction<@Nullable RowCount> rows) {
    Map<Span, Share> shares =
        new TreeMap<>(Comparator.comparingInt(Span::start).thenComparingInt(it -> -it.end()));
    BitSet seen = new BitSet();
    for (int id : targets) {
      Share share = shares.computeIfAbsent(spanOf(id), _ -> new Share());
      share.verbs.add(forAnswer.get(id) ? verb(id) : CHECKS);
      share.mayStayOnWorkers |= graph.operator(id) instanceof Partitioned kind && !kind.isSmall();
      if (forAnswer.get(id)
          && graph.isSink(id)
          && !(isCount(graph, id) && isOfSample(id))
          && rows.apply(id) instanceof RowCount own
          && (share.rows == null || own.count() > share.rows.count())) {
        share.rows = own;
      }
      if (forAnswer.get(id) && evaluated.test(id)) {
        graph.inputs(id).forEach(input -> addRowWork(input, seen, shares));
      }
    }
    return shares.entrySet().stream().map(it -> it.getValue().at(it.getKey())).toList();
  }

  private void addRowWork(int id, BitSet seen, Map<Span, Share> shares) {
    if (seen.get(id) || graph.isScan(id) || graph.isSink(id)) {
      return;
    }
    seen.set(id);
    if (positions[id] != Provenance.NOWHERE
        && graph.operator(id).scope() != Operator.Scope.CONSTANT) {
      shares
          .computeIfAbsent(spans.around(positions[id], /* calls= */ false), _ -> new Share())
          .verbs
          .add(graph.operator(id).isCostly() ? "reads whole strings" : EVALUATES);
    }
    graph.inputs(id).forEach(input -> addRowWork(input, seen, shares));
  }

  /** What is made for no expression serves the result, or else the check that it is a part of. */
  private Span spanOf(int id) {
    int at = id;
    while (positions[at] == Provenance.NOWHERE
        && !forAnswer.get(id)
        && !graph.inputs(at).isEmpty()) {
      at = graph.inputs(at).getFirst();
    }
    return positions[at] == Provenance.NOWHERE
        ? spans.result()
        : spans.around(positions[at], /* calls= */ true);
  }

  private String verb(int id) {
    Operator<?> operator = graph.operator(id);
    if (graph.isScan(id)) {
      return operator instanceof WalkTotal ? "walks a path, which is slow" : "follows a path";
    }
    if (isCount(graph, id)) {
      return isOfSample(id) ? "samples, to find the smaller side" : "counts";
    }
    return VERBS.getOrDefault(
        operator.name(), operator instanceof Partitioned ? "collects by key" : "aggregates");
  }

  private boolean isOfSample(int sink) {
    BitSet one = new BitSet();
    one.set(sink);
    return graph.below(one).stream()
        .anyMatch(id -> graph.operator(id).name().equals("a sample of the tiles"));
  }

  /** Whether a sink's result is a number of rows. */
  static boolean isCount(Graph graph, int id) {
    Operator<?> sink = graph.operator(id);
    return sink.name().equalsIgnoreCase("sum")
        && sink.inputs().getFirst().name().equals("where")
        && sink.inputs().getFirst().inputs().getLast() == Arithmetic.ONE;
  }
}
