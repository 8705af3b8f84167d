package io.spinecut.query;

import io.spinecut.query.analyze.Advice;
import io.spinecut.query.analyze.ColumnTypes;
import io.spinecut.query.analyze.Misreading;
import io.spinecut.query.analyze.NameSearch;
import io.spinecut.query.engine.Attribution;
import io.spinecut.query.engine.Driver;
import io.spinecut.query.engine.Explanation;
import io.spinecut.query.engine.KeptOutputs;
import io.spinecut.query.engine.Outline;
import io.spinecut.query.engine.Plan;
import io.spinecut.query.engine.Trace;
import io.spinecut.query.engine.WantedRows;
import io.spinecut.query.group.CarefulPairs;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Lazier;
import io.spinecut.query.logical.Program;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.logical.Source;
import io.spinecut.query.lower.DeepStack;
import io.spinecut.query.lower.value.ExactChecks;
import io.spinecut.query.lower.value.Guarding;
import io.spinecut.query.lower.value.ItemSets;
import io.spinecut.query.lower.value.SetPlan;
import io.spinecut.query.lower.value.Text;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.Reading;
import io.spinecut.query.model.StoredCells;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.query.operator.sink.Vocabulary;
import io.spinecut.query.physical.Arguments;
import io.spinecut.query.physical.Assumptions;
import io.spinecut.query.physical.Output;
import io.spinecut.query.physical.Provenance;
import io.spinecut.query.projection.Definition;
import io.spinecut.query.projection.MovedPaths;
import io.spinecut.query.projection.Projection;
import io.spinecut.query.projection.ProjectionRewrite;
import io.spinecut.query.projection.Wishes;
import io.spinecut.query.rewrite.Rewrites;
import io.spinecut.query.syntax.Parameters;
import io.spinecut.query.syntax.Parser;
import io.spinecut.results.rows.CellKind;
import io.spinecut.results.rows.ColumnSurvey;
import io.spinecut.results.store.Shelf;
import io.spinecut.results.store.StoredTable;
import io.spinecut.tree.DocumentName;
import io.spinecut.tree.DocumentSet;
import io.spinecut.tree.Layout;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** An accepted query, which can run on any document. It is immutable. */
public final class Query {
  /**
   * An answer, what it took, advice for the user, and every row if the page had a shelf.
   *
   * @param stringKind whether a scalar that is a string is a date or a time as it prints
   */
  public record Result(
      Answer answer,
      int supersteps,
      Reading reading,
      List<String> hints,
      @Nullable StoredTable table,
      CellKind stringKind) {
    public Result(
        Answer answer,
        int supersteps,
        Reading reading,
        List<String> hints,
        @Nullable StoredTable table) {
      this(answer, supersteps, reading, hints, table, CellKind.STRING);
    }
  }

  private static final Planner PLANNER = new Planner();

  /**
   * The plan of this query on one version, bound to its arguments, and what workers are sent.
   *
   * @param unbound the same plan as all queries of its form have it
   */
  private record Prepared(
      Plan plan, Plan unbound, byte[] recipe, byte[] question, List<String> hints) {}

  /** How a run treats its groups. */
  private enum Tactic {
    SETTLING,
    PLAIN,
    SETTLING_AND_RANKING_FIRST,
    RANKING_FIRST,
    /** Once ranking first has met a limit, which the query need not meet. */
    NEVER_RANKING;

    boolean settles() {
      return this == SETTLING || this == SETTLING_AND_RANKING_FIRST;
    }

    boolean ranksFirst() {
      return this == RANKING_FIRST || this == SETTLING_AND_RANKING_FIRST;
    }
  }

  /**
   * One way to run. Each of its parts only moves on, so a query has few of them.
   *
   * @param doubted the joins that are still to be checked exactly
   */
  private record Attempt(
      SetPlan sets,
      boolean general,
      Tactic tactic,
      @Nullable Query lazier,
      ExactChecks exactChecks,
      List<Integer> doubted) {
    Attempt(SetPlan sets, boolean general, Tactic tactic, @Nullable Query lazier) {
      this(sets, general, tactic, lazier, ExactChecks.NONE, List.of());
    }

    /** Why the query gave up an earlier attempt for this one. */
    String reasonAfter(Attempt earlier) {
      if (tactic.ranksFirst() != earlier.tactic.ranksFirst()) {
        return tactic.ranksFirst()
            ? "the page shows few of the groups, so it ranks them before it computes the rest"
            : "ranking the groups first has met a limit";
      }
      if (tactic != earlier.tactic) {
        return "the groups could not be finished within each task";
      }
      return sets != earlier.sets
          ? "a key is hot or has several values, or a set or a string is too large for that plan"
          : "a value has failed a check, and only a more careful plan tells if that is an error";
    }

    Attempt with(SetPlan other) {
      return new Attempt(other, general, tactic, lazier);
    }

    Attempt with(Tactic other) {
      return new Attempt(sets, general, other, lazier, exactChecks, doubted);
    }

    Attempt withTests(List<Integer> tests) {
      return new Attempt(sets, general, tactic, lazier, exactChecks.withTests(tests), List.of());
    }

    Attempt withJoins(List<Integer> joins) {
      return new Attempt(
          sets,
          general,
          tactic,
          lazier,
          exactChecks.ofJoin(joins.getFirst()),
          joins.subList(1, joins.size()));
    }
  }

  private final Source source;
  private final Program written;
  private final boolean isDeep;
  private final Form form;
  private final Planner.Accepted accepted;
  private final SetPlan sets;
  private final @Nullable KeptOutputs kept;
  private final List<Misreading> inquiries;

  private Query(Source source, Program written) {
    this.source = source;
    this.written = written;
    this.isDeep = DeepStack.isNeededFor(written);
    this.form = DeepStack.run(isDeep, () -> Form.of(written, source));
    this.accepted = DeepStack.run(isDeep, () -> PLANNER.accept(form));
    this.sets = SetPlan.IN_PLACE;
    this.kept = null;
    this.inquiries = List.of();
  }

  private Query(Query same, SetPlan sets, @Nullable KeptOutputs kept) {
    this(same, sets, kept, same.inquiries);
  }

  private Query(Query same, SetPlan sets, @Nullable KeptOutputs kept, List<Misreading> inquiries) {
    this.inquiries = inquiries;
    this.source = same.source;
    this.written = same.written;
    this.isDeep = same.isDeep;
    this.form = same.form;
    this.accepted = same.accepted;
    this.sets = sets;
    this.kept = kept;
  }

  /** Throws if the query is malformed, past a limit, or can't run in linear time. */
  public static Query parse(String text) {
    return parse(text, Parameters.NONE);
  }

  /** The same, with values for its external variables. */
  public static Query parse(String text, Parameters parameters) {
    return of(new Source(text), Parser.parse(text, parameters));
  }

  static Query of(Source source, Program parsed) {
    return new Query(
        source,
        DeepStack.run(
            DeepStack.isNeededFor(parsed), () -> Rewrites.withoutNewNodes(source, parsed)));
  }

  /** A query about this one's items, whose errors still point at the text as written. */
  Query within(UnaryOperator<Expr> around) {
    return new Query(source, new Program(written.functions(), around.apply(written.body())));
  }

  /** The same for a change to the whole of it, as it was parsed. */
  Query changedTo(Program parsed) {
    return of(source, parsed);
  }

  /** The same query as it runs once a set has overflowed, or null if it has no other way to run. */
  public @Nullable Query gatheringByKey() {
    return sets.isInPlace()
            && DeepStack.run(isDeep, () -> Planner.canGatherByKey(accepted.plan(), form))
        ? new Query(this, SetPlan.BY_KEY, kept)
        : null;
  }

  /**
   * The same query for one run, which takes tasks' outputs from an earlier one and leaves its own.
   */
  public Query reusing(KeptOutputs outputs) {
    return new Query(this, sets, outputs);
  }

  /** The same query, which also reads every tile's namespace declarations, and hands those over. */
  public Query findingNamespaces(Consumer<Vocabulary.Found> receiver) {
    return new Query(this, sets, kept, List.of(Misreading.findingNamespaces(receiver)));
  }

  /**
   * Throws {@code UNKNOWN_NAME} if it selects a name that occurs nowhere in the documents where it
   * looks for that.
   *
   * @param listsTargets whether fewer items mean fewer changes, so that they are no loss
   * @param isKnown tells the names that need no search, and is asked once for each
   * @param runner answers a query on the same versions as this one
   */
  public void requireNames(
      boolean listsTargets, Predicate<UsedName> isKnown, Function<Query, Result> runner) {
    DeepStack.run(
            isDeep || !written.functions().isEmpty(),
            () ->
                NameFinder.namesIn(
                    written,
                    documentNames(),
                    listsTargets ? OptionalNames.in(written.body()) : Set.of()))
        .forEach((name, step) -> {
          if (!isKnown.test(name)) {
            name.requirePresent(this, step, runner);
          }
        });
  }

  SpinecutException errorAt(int position, String code, String message) {
    return source.error(position, code, message);
  }

  public String text() {
    return source.text();
  }

  /** The same for all queries that differ only in their literals. */
  public int formHash() {
    return form.bytes().hashCode();
  }

  /** What its {@code doc} and {@code collection} ask for. */
  public List<DocumentName> documentNames() {
    return accepted.documentNames();
  }

  /** Whether it needs a {@link DocumentSet}, for those or for its own document's name. */
  public boolean namesDocuments() {
    return accepted.namesDocuments();
  }

  public boolean searchesText() {
    return accepted.searchesText();
  }

  /** The operators of the longest first plan that any document gets. */
  public String explain() {
    return describeForAnyDocument(plan -> Explanation.of(plan.bind(form.arguments())));
  }

  /** The same plan by the clauses of the text. */
  public String outline() {
    Provenance provenance = new Provenance();
    return provenance.during(
        () -> describeForAnyDocument(plan -> Outline.of(attribution(plan, provenance))));
  }

  public String outline(Layout layout) {
    Provenance provenance = new Provenance();
    Prepared prepared =
        provenance.during(() -> prepare(layout, Page.FIRST, ExactChecks.NONE, false, false));
    return Outline.of(attribution(prepared.unbound, provenance));
  }

  private Attribution attribution(Plan unbound, Provenance provenance) {
    return new Attribution(unbound, provenance, form.places(), source);
  }

  private String describeForAnyDocument(Function<Plan, String> describe) {
    return Guarding.closest(guarding -> {
      String text = describe.apply(forAnyDocument(guarding));
      return guarding == Guarding.EXACT ? text : Explanation.loosened(text);
    });
  }

  private Plan forAnyDocument(Guarding guarding) {
    Output output =
        new Assumptions()
            .during(
                form.arguments(), () -> Planner.forAnyDocument(accepted.plan(), form, guarding));
    return new Plan(output, WantedRows.FIRST);
  }

  /** What the query takes on one document, whose layout may let it leave out checks and passes. */
  public String explain(Layout layout) {
    return Explanation.of(prepare(layout, Page.FIRST, ExactChecks.NONE, false, false).plan);
  }

  /** Throws the query's error, if it has one, or whatever the executor throws. */
  public Result run(Layout layout, Page page, SuperstepExecutor executor) {
    return run(layout, page, executor, () -> columnTypes(layout));
  }

  /** The same, where a stored table's columns have at least some types. */
  Result run(
      Layout layout, Page page, SuperstepExecutor executor, Supplier<List<ColumnSurvey>> types) {
    try {
      return Heap.within(() -> runAttempts(layout, page, executor, types, 0));
    } catch (SpinecutException e) {
      throw Heap.isFull(e) ? executor.explainFullHeap(e) : e;
    }
  }

  private List<ColumnSurvey> columnTypes(Layout layout) {
    return DeepStack.run(isDeep, () -> ColumnTypes.of(written, layout.profile()));
  }

  /** The query as it runs on a projection of a version, if that can answer it. */
  public Optional<ProjectedQuery> on(Projection projection, Layout version) {
    if (isDeep || namesDocuments() || !inquiries.isEmpty()) {
      return Optional.empty();
    }
    try {
      return ProjectionRewrite.apply(written, projection)
          .filter(_ -> !MovedPaths.mayFail(written, projection, version.profile()))
          .map(program -> new Query(source, program))
          .filter(other -> Objects.equals(other.accepted.columns(), accepted.columns()))
          .map(other ->
              new ProjectedQuery(
                  other,
                  prepare(version, Page.FIRST, ExactChecks.NONE, false, false).hints,
                  () -> columnTypes(version),
                  nameCheck(version)));
    } catch (SpinecutException e) {
      if (e.kind() != SpinecutException.Kind.INVALID) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Null if planning alone shows that the version's names give no reason to refuse it. */
  private ProjectedQuery.@Nullable NameCheck nameCheck(Layout version) {
    List<Misreading> possible = misreadings(PLANNER.advise(form, version), version);
    if (possible.isEmpty()) {
      return null;
    }
    var any = new Query(source, Parser.parse("count(/*)"));
    List<List<String>> names =
        possible.stream()
            .map(it -> it.tests().stream().map(test -> String.valueOf(test.name())).toList())
            .toList();
    return new ProjectedQuery.NameCheck(
        new Query(any, any.sets, null, possible), List.of(form.bytes(), names));
  }

  /**
   * The projections of which any one would serve it, the best first. This goes by the query alone,
   * so one may fail to be built, or lack a column that turns out to be wide.
   */
  public List<Definition> wantedProjections() {
    return isDeep || namesDocuments() ? List.of() : Wishes.of(written, this::canRunAs);
  }

  private boolean canRunAs(Program rewritten) {
    try {
      return Objects.equals(new Query(source, rewritten).accepted.columns(), accepted.columns());
    } catch (SpinecutException _) {
      return false;
    }
  }

  private Result runAttempts(
      Layout layout,
      Page page,
      SuperstepExecutor executor,
      Supplier<List<ColumnSurvey>> types,
      int earlierSupersteps) {
    Set<Attempt> tried = new HashSet<>();
    int supersteps = earlierSupersteps;
    Trace trace = Trace.current();
    Attempt earlier = null;
    for (Attempt attempt = new Attempt(sets, false, Tactic.SETTLING, null); tried.add(attempt); ) {
      Query query = new Query(attempt.lazier == null ? this : attempt.lazier, attempt.sets, kept);
      if (trace != null && earlier != null) {
        trace.startAgain(attempt.reasonAfter(earlier));
      }
      earlier = attempt;
      try {
        Provenance provenance = trace == null ? null : new Provenance();
        Prepared prepared = query.prepare(layout, page, attempt, provenance);
        Driver driver =
            new Driver(
                prepared.plan,
                prepared.recipe,
                layout,
                executor,
                supersteps,
                attempt.tactic.settles(),
                attempt.tactic != Tactic.NEVER_RANKING);
        if (trace != null && provenance != null) {
          trace.follow(driver, query.attribution(prepared.unbound, provenance), layout);
        }
        try (driver) {
          if (kept == null) {
            driver.run();
          } else {
            driver.runReusing(kept, prepared.question);
          }
          if (!(query.afterChecks(attempt, driver, prepared.plan, layout, page)
              instanceof Attempt next)) {
            return result(driver, prepared, page, types);
          }
          attempt = next;
        } finally {
          supersteps = driver.supersteps();
        }
      } catch (Driver.Mistaken _) {
        attempt = attempt.with(attempt.tactic.ranksFirst() ? Tactic.RANKING_FIRST : Tactic.PLAIN);
      } catch (Driver.FewShown _) {
        attempt =
            attempt.with(
                attempt.tactic.settles()
                    ? Tactic.SETTLING_AND_RANKING_FIRST
                    : Tactic.RANKING_FIRST);
      } catch (SpinecutException e) {
        attempt =
            query.afterError(attempt, explained(e, layout, executor, supersteps), layout, page);
      }
    }
    throw new IllegalStateException("a query came back to a plan that it had given up: " + tried);
  }

  private SpinecutException explained(
      SpinecutException error, Layout layout, SuperstepExecutor executor, int supersteps) {
    Function<Expr, Answer> runner =
        body ->
            within(_ -> body)
                .runAttempts(layout, Page.FIRST, executor, List::of, supersteps)
                .answer();
    return isDeep ? error : StrayNumbers.explain(error, source, written.body(), runner);
  }

  /** Null unless a check has failed that another plan may pass, or fail with a better error. */
  private @Nullable Attempt afterChecks(
      Attempt attempt, Driver driver, Plan plan, Layout layout, Page page) {
    if (!driver.hasFailed(_ -> true)) {
      return attempt.doubted.isEmpty() ? null : attempt.withJoins(attempt.doubted);
    }
    if (driver.hasFailed(SetPlan.REPEATED_KEY::equals)) {
      return attempt.with(SetPlan.IN_PLACE_WITH_PAIRS);
    }
    if (driver.hasFailed(SetPlan.MIXED_KEY::equals)
        && with(sets.withCarefulPairs(), layout, page, attempt.general) instanceof Query other) {
      return attempt.with(other.sets);
    }
    if ((plan.isSpeculative() || driver.hasFailed(ItemSets.OVERFLOW::equals))
        && gatheringByKey() instanceof Query other) {
      return attempt.with(other.sets);
    }
    // This document may leave room for a plan that doesn't fit on every one.
    if (plan.isSpeculative()
        && with(SetPlan.BY_KEY, layout, page, attempt.general) instanceof Query other) {
      return attempt.with(other.sets);
    }
    if (plan.isSpeculative()
        && with(sets.withCarefulPairs(), layout, page, attempt.general) instanceof Query other) {
      return attempt.with(other.sets);
    }
    if (driver.hasFailed(Text.TOO_LONG::equals)
        && with(SetPlan.BY_KEY_WITH_LONG_STRINGS, layout, page, attempt.general)
            instanceof Query other) {
      return attempt.with(other.sets);
    }
    Attempt closer = withExactChecks(attempt, driver.doubts());
    if (closer != null && fits(closer, layout, page)) {
      return closer;
    }
    if (attempt.lazier == null && lazier(layout, page, attempt.general) instanceof Query other) {
      return new Attempt(sets, attempt.general, attempt.tactic, other);
    }
    if (plan.isSpeculative() || driver.doubts().stream().allMatch(it -> it.join() != 0)) {
      throw inDoubt(driver);
    }
    // An error about a text node without a row would name its element, and whether it has a row
    // can depend on the cut.
    return !attempt.general && driver.supersteps() > 0 && accepted.expanded() && !plan.isExpanded()
        ? new Attempt(sets, true, attempt.tactic, attempt.lazier)
        : null;
  }

  /** For an error that may be only that of a join's plan, where no other is within the limits. */
  private static SpinecutException inDoubt(Driver driver) {
    try {
      var _ = driver.answer();
    } catch (SpinecutException e) {
      return SpinecutException.invalid(
          "QUERY_TOO_COMPLEX",
          "these joins leave a plan no room for keys with several values, or to tell if an item that fails"
              + " has a match: split the query in two. It met this: "
              + e.getMessage());
    }
    throw new IllegalStateException("no check has failed");
  }

  /** Null unless the checks that have failed may pass in a plan that takes more care over them. */
  private static @Nullable Attempt withExactChecks(Attempt attempt, List<Output.Doubt> failed) {
    List<Integer> tests = failed.stream().map(Output.Doubt::test).filter(it -> it != 0).toList();
    if (!attempt.exactChecks.tests().containsAll(tests)) {
      return attempt.withTests(tests);
    }
    List<Integer> joins = failed.stream().map(Output.Doubt::join).distinct().toList();
    return attempt.exactChecks.join() != 0 || joins.contains(0) ? null : attempt.withJoins(joins);
  }

  /** Whether its plan is within the limits, and so are those for the joins that follow. */
  private boolean fits(Attempt attempt, Layout layout, Page page) {
    try {
      var _ = prepare(layout, page, attempt.exactChecks, attempt.general, false);
      return attempt.doubted.isEmpty() || fits(attempt.withJoins(attempt.doubted), layout, page);
    } catch (SpinecutException _) {
      return false;
    }
  }

  /** The {@link Lazier} query, or null unless that is another, and within the limits. */
  private @Nullable Query lazier(Layout layout, Page page, boolean general) {
    for (Lazier.Reach reach : Lazier.Reach.values()) {
      try {
        Program lazier = DeepStack.run(isDeep, () -> Lazier.of(written, reach));
        if (lazier == written) {
          return null;
        }
        Query other = new Query(new Query(source, lazier), sets, kept, inquiries);
        var _ = other.prepare(layout, page, ExactChecks.NONE, general, false);
        return other;
      } catch (Refusal | SpinecutException _) {
        // With less reach it may fit.
      }
    }
    return null;
  }

  /** Throws the error, unless it may be only that of a plan which the query can do without. */
  private Attempt afterError(Attempt attempt, SpinecutException error, Layout layout, Page page) {
    // A hot key's rows may fill a holder's heap before their partition sees them.
    if (error.code().equals(CarefulPairs.NEEDED)
        || (Heap.isTooLarge(error)
            && sets != sets.withCarefulPairs()
            && prepare(layout, page, attempt.exactChecks, attempt.general, false)
                .plan
                .listsPairs())) {
      return attempt.with(sets.withCarefulPairs());
    }
    if (attempt.tactic.ranksFirst()
        && (Heap.isTooLarge(error) || error.code().matches("RESULT_TOO_LARGE|QUERY_TOO_COMPLEX"))) {
      return attempt.with(Tactic.NEVER_RANKING);
    }
    throw error;
  }

  private static Result result(
      Driver driver, Prepared prepared, Page page, Supplier<List<ColumnSurvey>> types) {
    StoredTable table = driver.store();
    if (table != null) {
      table.widenColumns(types.get());
    }
    Answer answer =
        table != null && page.shelf() instanceof Shelf shelf
            ? StoredCells.page(table, shelf, page.offset(), page.limit())
            : driver.answer();
    return new Result(
        answer,
        driver.supersteps(),
        driver.reading(),
        prepared.hints,
        table,
        prepared.plan.stringKind());
  }

  /** Null if it has that plan already, or that would be past the limits. */
  private @Nullable Query with(SetPlan plan, Layout layout, Page page, boolean general) {
    if (sets == plan) {
      return null;
    }
    try {
      Query other = new Query(this, plan, kept);
      var _ = other.prepare(layout, page, ExactChecks.NONE, general, false);
      return other;
    } catch (SpinecutException _) {
      return null;
    }
  }

  /** The same query as it runs once a string has been too long. */
  public Query withLongStrings() {
    return new Query(this, SetPlan.BY_KEY_WITH_LONG_STRINGS, kept);
  }

  /** The same query as it runs once a join's sample has missed a hot key. */
  public Query withCarefulPairs() {
    return new Query(this, sets.withCarefulPairs(), kept);
  }

  public boolean givesScalar() {
    return accepted.columns() == null;
  }

  private Prepared prepare(
      Layout layout, Page page, ExactChecks exactChecks, boolean general, boolean ranksFirst) {
    return DeepStack.run(isDeep, () -> plan(layout, page, exactChecks, general, ranksFirst));
  }

  private Prepared prepare(
      Layout layout, Page page, Attempt attempt, @Nullable Provenance provenance) {
    Supplier<Prepared> planner =
        () ->
            prepare(
                layout, page, attempt.exactChecks, attempt.general, attempt.tactic.ranksFirst());
    return provenance == null ? planner.get() : provenance.during(planner);
  }

  private void requireDocuments(Layout layout) {
    // Without a set, random() takes the document's name to be empty.
    if (layout instanceof DocumentSet ? !namesDocuments() : accepted.plan().namesDocuments()) {
      throw SpinecutException.invalid(
          "UNSUPPORTED",
          "this takes nodes of one document, so it can't use doc, collection, document-uri or base-uri");
    }
    for (DocumentName name : documentNames()) {
      if (layout.profile().documents().find(name).isEmpty()) {
        throw SpinecutException.invalid("NO_SUCH_DOCUMENT", "no document was given for " + name);
      }
    }
  }

  private List<Misreading> misreadings(Advice advice, Layout layout) {
    return advice.misreadings(written, source, form.places(), layout.profile());
  }

  private Prepared plan(
      Layout layout, Page page, ExactChecks exactChecks, boolean general, boolean ranksFirst) {
    requireDocuments(layout);
    Advice advice = PLANNER.advise(form, layout);
    List<Misreading> misreadings = new ArrayList<>(misreadings(advice, layout));
    misreadings.addAll(inquiries);
    NameSearch search = misreadings.isEmpty() ? null : NameSearch.of(misreadings);
    // A plan that is kept doesn't know which expressions its operators were made for.
    Planner planner = Provenance.isRecording() ? new Planner() : PLANNER;
    Recipe recipe =
        planner.plan(
            form,
            accepted,
            layout,
            WantedRows.of(page).rankingFirst(ranksFirst),
            search,
            sets,
            exactChecks,
            general);
    Arguments arguments = form.arguments().with(Advice.verdict(misreadings, source));
    Shelf shelf = givesScalar() ? null : page.shelf();
    return new Prepared(
        recipe.plan().bind(shelf == null ? arguments : arguments.with(shelf)),
        recipe.plan(),
        recipe.bytes(
            PLANNER.numberOf(layout), arguments, shelf == null ? new byte[0] : shelf.address()),
        kept == null ? new byte[0] : recipe.question(arguments),
        advice.hints());
  }
}
