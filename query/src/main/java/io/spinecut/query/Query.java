package io.spinecut.query;

import io.spinecut.query.engine.Driver;
import io.spinecut.query.engine.Explanation;
import io.spinecut.query.engine.Plan;
import io.spinecut.query.lower.Compiler;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.Reading;
import io.spinecut.query.model.StoredCells;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.query.syntax.Parameters;
import io.spinecut.results.store.Shelf;
import io.spinecut.results.store.StoredTable;
import io.spinecut.tree.Layout;
import io.spinecut.tree.Profile;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An accepted query, which can run on any document. It is immutable. */
public final class Query {
  /** An answer, what it took, advice for the user, and every row if the page had a shelf. */
  public record Result(
      Answer answer,
      int supersteps,
      Reading reading,
      List<String> hints,
      @Nullable StoredTable table) {}

  private final String text;
  private final Parameters parameters;
  private final Compiler compiler;

  private Query(String text, Parameters parameters) {
    this.parameters = parameters;
    this.text = text;
    this.compiler = Compiler.of(text, parameters);
  }

  /** Throws if the query is malformed, past a limit, or can't run in linear time. */
  public static Query parse(String text) {
    return parse(text, Parameters.NONE);
  }

  /** The same, with values for its external variables. */
  public static Query parse(String text, Parameters parameters) {
    Query query = new Query(text, parameters);
    var _ = new Plan(query.compiler.forAnyDocument(), Page.FIRST);
    return query;
  }

  public String text() {
    return text;
  }

  public boolean searchesText() {
    return compiler.searchesText();
  }

  /** The most that the query takes, on any document. */
  public String explain() {
    return Explanation.of(new Plan(compiler.forAnyDocument(), Page.FIRST));
  }

  /** What the query takes on one document, whose layout may let it leave out checks and passes. */
  public String explain(Layout layout) {
    return Explanation.of(plan(layout.profile(), layout, Page.FIRST));
  }

  /** Throws the query's error, if it has one, or whatever the executor throws. */
  public Result run(Layout layout, Page page, SuperstepExecutor executor) {
    try {
      return Heap.within(() -> run(layout, layout.profile(), page, executor, 0));
    } catch (SpinecutException e) {
      throw Heap.isFull(e) ? executor.explainFullHeap(e) : e;
    }
  }

  private Result run(
      Layout layout, Profile profile, Page page, SuperstepExecutor executor, int done) {
    Recipe recipe = Recipe.write(this, profile, layout, page);
    try (Driver driver = new Driver(recipe.plan(), recipe.bytes(), layout, executor, done)) {
      driver.run();
      // An error about a text node without a row would name its element, and whether it has a row
      // can depend on the cut.
      if (driver.hasFailed()
          && done == 0
          && driver.supersteps() > 0
          && compiler.forAnyDocument().expanded()
          && !recipe.plan().isExpanded()) {
        return run(layout, Compiler.anyOfSameFormat(profile), page, executor, driver.supersteps());
      }
      StoredTable table = driver.store();
      Answer answer =
          table != null && page.shelf() instanceof Shelf shelf
              ? StoredCells.page(table, shelf, page.offset(), page.limit())
              : driver.answer();
      return new Result(
          answer, driver.supersteps(), driver.reading(), recipe.plan().hints(), table);
    }
  }

  Parameters parameters() {
    return parameters;
  }

  public boolean givesScalar() {
    return compiler.givesScalar();
  }

  Plan plan(Profile profile, Layout layout, Page page) {
    return new Plan(compiler.compile(profile, page.whole()), page, layout);
  }
}
