package io.spinecut.query;

import io.spinecut.query.compile.Compiler;
import io.spinecut.query.engine.Driver;
import io.spinecut.query.engine.Explanation;
import io.spinecut.query.engine.Plan;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.Reading;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.tree.Layout;
import io.spinecut.tree.Profile;
import io.spinecut.tree.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.util.List;

/** An accepted query, which can run on any document. It is immutable. */
public final class Query {
  /** An answer, what it took, and advice for the user. */
  public record Result(Answer answer, int supersteps, Reading reading, List<String> hints) {}

  private final String text;
  private final Compiler compiler;

  private Query(String text) {
    this.text = text;
    this.compiler = Compiler.of(text);
  }

  /** Throws if the query is malformed, past a limit, or can't run in linear time. */
  public static Query parse(String text) {
    Query query = new Query(text);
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
    Recipe recipe = Recipe.write(this, layout, page);
    try {
      return Heap.within(() -> {
        Driver driver = new Driver(recipe.plan(), layout);
        Answer answer = driver.run(recipe.bytes(), executor);
        return new Result(answer, driver.supersteps(), driver.reading(), recipe.plan().hints());
      });
    } catch (SpinecutException e) {
      throw Heap.isFull(e) ? executor.explainFullHeap(e) : e;
    }
  }

  boolean givesScalar() {
    return compiler.givesScalar();
  }

  Plan plan(Profile profile, Layout layout, Page page) {
    return new Plan(compiler.compile(profile, page.whole()), page, layout);
  }
}
