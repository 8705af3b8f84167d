package io.spinecut.query.engine;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.exchange.ByPartition;
import io.spinecut.query.exchange.ExchangeExecutor;
import io.spinecut.query.exchange.ExchangeSettings;
import io.spinecut.query.exchange.Partitioned;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.query.operator.sink.Grouping;
import io.spinecut.query.operator.sink.Listing;
import io.spinecut.query.operator.sink.Rankings;
import io.spinecut.query.operator.sink.Shortlist;
import io.spinecut.query.operator.sink.Spool;
import io.spinecut.query.operator.sink.Stretches;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Sink;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.Layout;
import io.spinecut.tree.Skeleton;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The driver's half of {@link Settling} one grouping. A sink over its groups is collected in two
 * parts: over the rest as for any grouping, and over the settled groups by the pass's tasks. For a
 * sink that needs another's result, they run again.
 */
final class SettledGroups {
  /** Runs the pass's tasks on some chunks once more. */
  @FunctionalInterface
  interface Repeat {
    void run(Settling settling, IntPredicate chunks, Claims into);
  }

  /** Of the groups that a worker may return to the driver, the share that is few, and a margin. */
  private static final int FEW = 4;

  private static final int MARGIN = 256;

  /** So many chunks are first asked for rows past their quotas, and next so many times more. */
  private static final int FIRST_RELISTED = 2;

  private static final int MORE_RELISTED = 8;

  private final Plan plan;
  private final Graph graph;
  private final Results results;
  private final int source;
  private final int few;
  private final int margin;
  private final Map<Integer, Object> partials = new HashMap<>();
  private final Quotas quotas;
  private @Nullable Claims first;
  private @Nullable Repeat repeat;

  private SettledGroups(Plan plan, Results results, int source, ExchangeSettings settings) {
    this.plan = plan;
    this.graph = plan.graph();
    this.results = results;
    this.source = source;
    this.few = few(settings);
    this.margin = margin(settings);
    this.quotas = new Quotas(graph);
  }

  /** Null unless the pass has a grouping that is worth settling. */
  static @Nullable SettledGroups of(
      Plan plan, Pass pass, Layout layout, Results results, SuperstepExecutor executor) {
    Graph graph = plan.graph();
    for (int id : pass.collected()) {
      if (graph.operator(id) instanceof Grouping grouping
          && suit(grouping, layout, executor)
          && isOnlyRows(plan, results.sources(), id)
          && IntStream.of(pass.results()).noneMatch(it -> isTable(graph, it))) {
        return new SettledGroups(plan, results, id, settingsOf(executor));
      }
    }
    return null;
  }

  /** Whether nearly each of a grouping's groups is likely to lie in one piece. */
  static boolean suit(Grouping grouping, Layout layout, SuperstepExecutor executor) {
    if (!Stretches.suit(grouping)) {
      return false;
    }
    ExchangeSettings settings = settingsOf(executor);
    return hasOneLongSpine(layout, few(settings), margin(settings));
  }

  private static ExchangeSettings settingsOf(SuperstepExecutor executor) {
    return executor instanceof ExchangeExecutor able
        ? able.settings()
        : ExchangeSettings.fromSystemProperties();
  }

  private static int few(ExchangeSettings settings) {
    return settings.inlineGroups() / FEW;
  }

  private static int margin(ExchangeSettings settings) {
    return 1 + settings.inlineGroups() / MARGIN;
  }

  /** Spines that run side by side have the same keys. */
  private static boolean hasOneLongSpine(Layout layout, int few, int margin) {
    Skeleton skeleton = layout.skeleton();
    long depth = Places.of(layout).greatestDepth();
    if (depth <= few) {
      return false;
    }
    long levels = 0;
    for (int piece = 0; piece < skeleton.size(); piece++) {
      levels += Math.max(0, skeleton.extent(piece).levels() - margin);
    }
    return levels <= depth;
  }

  /**
   * Whether nothing looks a key up in the groups, and the sinks over them may have small results.
   * Only a page that has been ranked may look its own keys up in other tables.
   */
  private static boolean isOnlyRows(Plan plan, GroupSources sources, int source) {
    Graph graph = plan.graph();
    boolean isRanked = sources.over(source).anyMatch(id -> plan.rankingOf(id) != null);
    // The page's groups are numbered anew when they are fetched.
    if (plan.ranksFirst() && (!isRanked || DriverFrame.usesRanks(graph))) {
      return false;
    }
    for (int id = 0; id < graph.size(); id++) {
      Operator<?> operator = graph.operator(id);
      boolean isOverRows =
          graph.inputs(id).size() == 1
              && (operator.scope() == Operator.Scope.GROUPS || operator instanceof ByPartition);
      boolean isAlongside =
          isRanked
              && operator instanceof ByPartition
              && !graph.isSink(id)
              && graph.inputs(id).lastIndexOf(source) == 0;
      if (graph.inputs(id).contains(source) && !isOverRows && !isAlongside) {
        return false;
      }
    }
    return sources
        .over(source)
        .filter(id -> plan.rankingOf(id) == null)
        .allMatch(id -> {
          GroupSources.Needs needs = requireNonNull(sources.of(id));
          return (!isTable(graph, id) || graph.operator(id) instanceof Grouping)
              && !(graph.operator(id) instanceof Spool)
              && needs.parted().cardinality() == 1
              && needs.whole().stream().noneMatch(it -> isTable(graph, it));
        });
  }

  private static boolean isTable(Graph graph, int sink) {
    return graph.operator(sink) instanceof Partitioned;
  }

  int source() {
    return source;
  }

  /** What the pass's tasks are told when they first run. */
  Settling firstSettling() {
    return settling(false, true, id -> results.needsOnlyFinished(id, source));
  }

  private Settling settling(boolean isRepeat, boolean hasQuotas, IntPredicate isWanted) {
    List<Integer> targets =
        results
            .sources()
            .over(source)
            .filter(id -> plan.rankingOf(id) == null && isWanted.test(id))
            .boxed()
            .toList();
    Map<Integer, Object> needed = new TreeMap<>();
    for (int id : targets) {
      requireNonNull(results.sources().of(id)).whole().stream()
          .forEach(input -> needed.put(input, results.get(input)));
    }
    return new Settling(source, few, margin, isRepeat, hasQuotas, targets, needed, List.of());
  }

  /** Takes the claims of all the pass's tasks, and returns whether any group was settled. */
  boolean accept(Claims claims, Repeat again) {
    if (!claims.hold(margin)) {
      throw new Driver.Mistaken();
    }
    first = claims;
    repeat = again;
    take(claims);
    return claims.hasSettledAny();
  }

  private void take(Claims claims) {
    partials.putAll(claims.partials());
    quotas.addAll(claims.quotas());
  }

  /** Adds the settled groups to a sink's result over the rest, once all it needs is finished. */
  Object addTo(int id, Object rest) {
    Sink<Object> sink = graph.sink(id);
    Object partial =
        plan.rankingOf(id) instanceof Listing ranking ? listRanked(id, ranking) : partial(id);
    byte[] written = Wire.encode(out -> sink.write(partial, out));
    Object result = Wire.decode(written, in -> sink.absorb(rest, in));
    if (result instanceof Shortlist list) {
      complete(id, list);
    }
    return result;
  }

  /** A page's other tables are here and not with the tasks, so its settled groups come here too. */
  private Object listRanked(int page, Listing ranking) {
    long[] numbers =
        ((Shortlist) results.get(graph.id(ranking)))
            .entries().stream()
                .mapToLong(Shortlist.Entry::position)
                .filter(Settling::isSettled)
                .sorted()
                .toArray();
    if (numbers.length == 0) {
      return graph.sink(page).start();
    }
    List<Long> wanted = Arrays.stream(numbers).boxed().toList();
    var fetching =
        new Settling(source, few, margin, true, false, List.of(source), Map.of(), wanted);
    IntPredicate chunks =
        requireNonNull(first).chunksWith((start, end) -> hasKey(Optional.of(numbers), start, end));
    Object groups = requireNonNull(runAgain(fetching, chunks).partials().get(source));
    return DriverFrame.collect(
        graph, page, id -> id == source ? groups : results.atHand(id), () -> numbers[0]);
  }

  /** Adds the rows that quotas kept out. The likeliest chunks often rule the others out. */
  private void complete(int sink, Shortlist list) {
    for (int most = FIRST_RELISTED; ; most *= MORE_RELISTED) {
      Set<Integer> chunks = quotas.inDoubt(sink, list, most);
      if (chunks.isEmpty()) {
        return;
      }
      Claims claims = runAgain(settling(true, false, id -> id == sink), Claims.among(chunks));
      var _ = graph.sink(sink).merge(list, requireNonNull(claims.partials().get(sink)));
      quotas.lift(sink, chunks);
    }
  }

  private Claims runAgain(Settling settling, IntPredicate chunks) {
    Claims claims = settling.newClaims(graph);
    requireNonNull(repeat).run(settling, chunks, claims);
    if (!claims.hold(margin) || !claims.repeat(requireNonNull(first), chunks)) {
      throw new Driver.Mistaken();
    }
    return claims;
  }

  private Object partial(int sink) {
    if (!partials.containsKey(sink)) {
      Settling settling =
          settling(
              true,
              true,
              id ->
                  id == sink
                      || (!partials.containsKey(id) && results.needsOnlyFinished(id, source)));
      List<Optional<long[]>> wanted = settling.targets().stream().map(this::confinedTo).toList();
      IntPredicate chunks =
          requireNonNull(first)
              .chunksWith((start, end) -> wanted.stream().anyMatch(it -> hasKey(it, start, end)));
      take(runAgain(settling, chunks));
    }
    return requireNonNull(partials.get(sink));
  }

  /** The ascending numbers of the only groups that a sink wants, such as a top ten, if known. */
  private Optional<long[]> confinedTo(int sink) {
    BitSet within = new BitSet();
    within.set(sink);
    for (int id = sink; id >= 0; id = within.previousSetBit(id - 1)) {
      if (Rankings.positionsOf(graph.operator(id)) instanceof Operator<?> positions
          && GroupSources.sourceOf(graph, id) == source) {
        return Optional.of((long[]) results.get(graph.id(positions)));
      }
      graph
          .relevance()
          .presence(id)
          .within()
          .filter(guard -> !graph.isSink(guard))
          .forEach(within::set);
    }
    return Optional.empty();
  }

  private static boolean hasKey(Optional<long[]> wanted, long start, long end) {
    if (wanted.isEmpty()) {
      return true;
    }
    long[] groups = wanted.get();
    int found = Arrays.binarySearch(groups, Settling.firstGroup(start));
    int next = found < 0 ? ~found : found;
    return next < groups.length && groups[next] < Settling.firstGroup(end);
  }
}
