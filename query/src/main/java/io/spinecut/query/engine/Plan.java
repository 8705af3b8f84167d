package io.spinecut.query.engine;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.lower.value.StringChecks;
import io.spinecut.query.model.Answer;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.query.operator.scalar.Logic;
import io.spinecut.query.operator.scan.Scans;
import io.spinecut.query.operator.scan.Totals;
import io.spinecut.query.operator.sink.FirstRows;
import io.spinecut.query.operator.sink.KeySlices;
import io.spinecut.query.operator.sink.Listing;
import io.spinecut.query.operator.sink.Rankings;
import io.spinecut.query.operator.sink.Shortlist;
import io.spinecut.query.operator.sink.Spool;
import io.spinecut.query.physical.Arguments;
import io.spinecut.query.physical.Boundary;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Output;
import io.spinecut.results.rows.CellKind;
import io.spinecut.results.store.Shelf;
import io.spinecut.results.store.StoredTable;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.Layout;
import io.spinecut.tree.Profile;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A compiled query and a page of its answer, as sinks and the passes that fill them. Immutable. */
public final class Plan {
  /**
   * A run's first rows, how many it has in all, and how many before the first were left out.
   *
   * @param unranked the same rows for an {@link EarlyPage}
   */
  private record Listed(
      Operator<Shortlist> listing,
      Operator<Numbers> total,
      long omitted,
      @Nullable Listing unranked) {}

  private final Output output;
  private final WantedRows page;
  private final List<Listing> checks;
  private final List<Listed> parts;
  private final List<List<Spool>> spools;
  private final Graph graph;
  private final Shortcuts shortcuts;
  private final List<Pass> passes;
  private final @Nullable EarlyPage early;

  /** What a plan that ranks first would spare. */
  private final @Nullable LateColumns late;

  /** In such a plan, the listing of the page's keys. */
  private final @Nullable Listing ranking;

  private final Map<Integer, List<@Nullable Boundary<Object>>> byLineage;

  /** The plan for a document of any layout. */
  public Plan(Output output, WantedRows page) {
    this(output, page, _ -> true, _ -> Shortcuts.none());
  }

  public Plan(Output output, WantedRows page, Profile profile, Layout layout) {
    this(output, page, profile::mayOccur, graph -> Shortcuts.of(graph, layout));
  }

  /** The same plan again, given its {@link #shortcuts}. */
  public Plan(Output output, WantedRows page, Profile profile, Shortcuts shortcuts) {
    this(output, page, profile::mayOccur, _ -> shortcuts);
  }

  private Plan(
      Output output,
      WantedRows page,
      Predicate<LabelTest> mayOccur,
      Function<Graph, Shortcuts> findShortcuts) {
    this.output = output;
    this.page = page;
    checks = new ArrayList<>();
    parts = new ArrayList<>();
    spools = new ArrayList<>();
    byLineage = new ConcurrentHashMap<>();
    for (Output.Check check : output.checks()) {
      checks.add(
          new Listing(new Output.Part(check.failing(), List.of(check.subject()), List.of()), 1));
    }
    switch (output.result()) {
      case Output.Scalar scalar ->
          list(List.of(new Output.Part(Logic.TRUE, List.of(scalar.value()), List.of())), 1);
      case Output.Table table when page.stored() ->
          table.runs().forEach(run -> spools.add(run.stream().map(Spool::new).toList()));
      case Output.Table table ->
          table.runs().forEach(run -> listPage(run, table.runs().size() == 1));
    }
    List<Operator<?>> roots = new ArrayList<>(checks);
    for (Listed part : parts) {
      roots.add(part.listing);
      roots.add(part.total);
    }
    spools.forEach(roots::addAll);
    Listing unranked = parts.size() == 1 && page.offset() == 0 ? parts.getFirst().unranked : null;
    Graph direct = new Graph(roots, unranked, mayOccur);
    LateColumns columns = findLateColumns(direct);
    late = page.ranksFirst() ? null : columns;
    ranking = page.ranksFirst() && columns != null ? columns.narrow() : null;
    graph = ranking == null ? direct : new Graph(roots, unranked, mayOccur);
    shortcuts = findShortcuts.apply(graph);
    BitSet needed = graph.neededFor(roots);
    List<Pass> ranked = Schedule.without(graph, id -> shortcuts.covers(id) || !needed.get(id));
    early =
        unranked == null
            ? null
            : EarlyPage.of(
                graph,
                shortcuts,
                roots,
                parts.getFirst().listing,
                unranked,
                parts.getFirst().total,
                ranked.size(),
                page.limit());
    passes = early == null ? ranked : early.passes();
  }

  private Plan(Plan shared, Arguments arguments) {
    output = shared.output;
    page = shared.page;
    checks = shared.checks;
    parts = shared.parts;
    spools = shared.spools;
    shortcuts = shared.shortcuts;
    passes = shared.passes;
    early = shared.early;
    late = shared.late;
    ranking = shared.ranking;
    byLineage = shared.byLineage;
    graph = new Graph(shared.graph, arguments);
  }

  /** The plan of one query, which can run. */
  public Plan bind(Arguments arguments) {
    return new Plan(this, arguments);
  }

  /** How many operators it has. */
  public int size() {
    return graph.size();
  }

  private @Nullable LateColumns findLateColumns(Graph direct) {
    if (page.stored()
        || !(output.result() instanceof Output.Table table)
        || table.runs().size() != 1
        || table.runs().getFirst().size() != 1) {
      return null;
    }
    int keep = Math.clamp(page.offset() + page.limit(), 0, Listing.MAX_ROWS);
    return LateColumns.of(table.runs().getFirst().getFirst(), keep, direct, checks);
  }

  /** Null if it has none, or if to start again during a pass would repeat much. */
  @Nullable LateColumns lateColumns(Pass pass) {
    boolean mayStartAgain =
        late != null
            && LateColumns.mayFollow(passes)
            && passes.subList(0, passes.indexOf(pass)).stream()
                .allMatch(it -> it.looksOnlyAtRoots(graph));
    return mayStartAgain ? late : null;
  }

  boolean ranksFirst() {
    return ranking != null;
  }

  /**
   * If a sink lists the page, and the plan ranks first, the listing that has found the same rows.
   */
  @Nullable Listing rankingOf(int sink) {
    return ranking != null && graph.id(parts.getFirst().listing) == sink ? ranking : null;
  }

  private void listPage(List<Output.Part> run, boolean alone) {
    Output.Part part = run.getFirst();
    long end = page.offset() + Math.min(page.limit(), Long.MAX_VALUE - page.offset());
    Operator.Scope scope = part.rows().scope();
    if (scope == Operator.Scope.CONSTANT) {
      list(run, Math.clamp(end, 0, Integer.MAX_VALUE));
    } else if (scope.isSpread() && alone && part.order().isEmpty()) {
      Operator<long[]> window = Scans.window(part.rows(), page.offset(), end);
      Listing listing = new Listing(onlyOn(window, part), page.limit());
      parts.add(
          new Listed(
              listing, Totals.count(part.rows()), page.offset(), new Listing(part, page.limit())));
    } else if (end <= Listing.MAX_ROWS) {
      list(run, (int) end);
    } else {
      throw SpinecutException.invalid(
          "PAGE_TOO_FAR",
          "only the first "
              + Listing.MAX_ROWS
              + " rows of a sorted, grouped or concatenated result can be"
              + " listed; filter on the sort key to see later ones");
    }
  }

  private void list(List<Output.Part> run, int keep) {
    Operator<Numbers> total =
        run.stream().map(part -> Totals.count(part.rows())).reduce(Arithmetic::add).orElseThrow();
    // A node costs far more to read than a key, and each task would read its own best.
    List<Output.Part> narrowed =
        run.stream()
            .map(part ->
                part.rows().scope() == Operator.Scope.DOCUMENT
                        && part.fields().stream().anyMatch(Field::showsNode)
                    ? onlyOn(Rankings.kept(part, keep), part)
                    : part)
            .toList();
    boolean isNarrowed = run.size() == 1 && !narrowed.equals(run);
    parts.add(
        new Listed(
            isNarrowed ? new Listing(narrowed.getFirst(), keep) : FirstRows.of(narrowed, keep),
            total,
            0,
            run.size() == 1 && run.getFirst().rows().scope().isSpread()
                ? new Listing(run.getFirst(), keep)
                : null));
  }

  private static Output.Part onlyOn(Operator<long[]> rows, Output.Part part) {
    return new Output.Part(
        rows, part.fields().stream().map(field -> field.onlyOn(rows)).toList(), part.order());
  }

  Graph graph() {
    return graph;
  }

  public Shortcuts shortcuts() {
    return shortcuts;
  }

  /**
   * The boundary, for a scan that has a shortcut, of the pieces with one of the crown's lineages.
   */
  Boundary<Object> boundary(int scan, int lineage) {
    if (shortcuts.confined().get(scan)) {
      return graph.alone(scan);
    }
    return requireNonNull(
        byLineage
            .computeIfAbsent(
                lineage,
                _ ->
                    new LineageTile(requireNonNull(shortcuts.lineages().get(lineage).labels()))
                        .boundaries(graph, shortcuts.crowned()))
            .get(scan));
  }

  List<Pass> passes() {
    return passes;
  }

  /** Whether an operator lists the first node that fails a check, which is its first input. */
  boolean isCheck(int id) {
    return checks.stream().anyMatch(check -> graph.id(check) == id);
  }

  /** Whether an error may be none in a plan that gathers by key. */
  public boolean isSpeculative() {
    return output.speculative();
  }

  /** Whether some join lists its pairs. */
  public boolean listsPairs() {
    return IntStream.range(0, graph.size()).anyMatch(id -> graph.operator(id) instanceof KeySlices);
  }

  @Nullable EarlyPage early() {
    return early;
  }

  /** Once the pass of an {@link EarlyPage} has run, whether that has every row of the result. */
  boolean isListedEarly(Frame frame) {
    return early != null
        && frame.get(requireNonNull(parts.getFirst().unranked)).entries().size()
            == frame.get(parts.getFirst().total).get(0).longValueExact();
  }

  public boolean isExpanded() {
    return output.expanded();
  }

  /** The most that it takes. A pass that no piece needs is left out. */
  public int supersteps() {
    return 2 * passes.size();
  }

  /** Once every pass has run, the whole table if the page has a shelf, or the error. */
  @Nullable StoredTable store(Frame frame) {
    if (!(output.result() instanceof Output.Table table && page.stored())) {
      return null;
    }
    raiseEarliestError(frame);
    return StoredTable.of(
        table.columns(),
        spools.stream().map(run -> run.stream().map(spool -> frame.get(spool)).toList()).toList(),
        frame.arguments().attached(Shelf.class));
  }

  /** The kind that every string has which the query can give as its scalar. */
  public CellKind stringKind() {
    Set<CellKind> kinds = EnumSet.noneOf(CellKind.class);
    if (output.result() instanceof Output.Scalar(Field value)) {
      for (Field.Case each : value.cases()) {
        if (each instanceof Field.StringCase strings) {
          kinds.add(strings.kind());
        }
      }
    }
    return kinds.size() == 1 ? kinds.iterator().next() : CellKind.STRING;
  }

  /** The answer or the error, once every pass has run, unless the rows are stored. */
  Answer answer(Frame frame) {
    raiseEarliestError(frame);
    if (!(output.result() instanceof Output.Table table)) {
      Datum value = frame.get(parts.getFirst().listing).entries().getFirst().values().getFirst();
      return new Answer.Scalar((Answer.Atom) value.cell());
    }
    List<List<Answer.Cell>> rows = new ArrayList<>();
    long total = 0;
    for (Listed part : parts) {
      long index = total + part.omitted;
      Shortlist listed =
          frame.get(isListedEarly(frame) ? requireNonNull(part.unranked) : part.listing);
      // A page may end early if its rows are large, but it can't have a gap or fail to start.
      boolean reachesPage = index + listed.entries().size() > page.offset();
      for (Shortlist.Entry entry : reachesPage ? listed.entries() : listed.whole()) {
        if (index++ == page.offset() + rows.size() && rows.size() < page.limit()) {
          rows.add(entry.values().stream().map(Datum::cell).toList());
        }
      }
      total += frame.get(part.total).get(0).longValueExact();
    }
    return new Answer.Table(table.columns(), rows, page.offset(), total);
  }

  boolean fails(Frame frame, Predicate<String> codes) {
    for (int at = 0; at < checks.size(); at++) {
      if (codes.test(output.checks().get(at).code())
          && !frame.get(checks.get(at)).entries().isEmpty()) {
        return true;
      }
    }
    return false;
  }

  List<Output.Doubt> doubts(Frame frame) {
    return IntStream.range(0, checks.size())
        .filter(at -> !frame.get(checks.get(at)).entries().isEmpty())
        .mapToObj(at -> output.checks().get(at).doubt())
        .toList();
  }

  private void raiseEarliestError(Frame frame) {
    boolean isSure = doubts(frame).stream().anyMatch(it -> it.join() == 0);
    Shortlist.Entry earliest = null;
    Output.Check failed = null;
    int earliestSource = 0;
    for (int at = 0; at < checks.size(); at++) {
      if (isSure && output.checks().get(at).doubt().join() != 0) {
        continue;
      }
      // Nodes come before groups, and a grouping's before those of any that is made of them.
      // What is wrong only with many strings together comes last.
      int source =
          output.checks().get(at).code().equals(StringChecks.CODE)
                  && output.checks().get(at).failing().scope() == Operator.Scope.CONSTANT
              ? Integer.MAX_VALUE
              : GroupSources.sourceOf(graph, graph.id(checks.get(at)));
      for (Shortlist.Entry entry : frame.get(checks.get(at)).entries()) {
        if (earliest == null
            || (source != earliestSource
                ? source < earliestSource
                : Shortlist.Entry.NATURAL_ORDER.compare(entry, earliest) < 0)) {
          earliest = entry;
          earliestSource = source;
          failed = output.checks().get(at);
        }
      }
    }
    if (earliest != null && failed != null) {
      throw SpinecutException.invalid(
          failed.code(),
          failed.message().apply(earliest.values().getFirst().cell(), frame.arguments()));
    }
  }
}
