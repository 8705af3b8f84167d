package io.spinecut.query;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.spinecut.query.analyze.Advice;
import io.spinecut.query.analyze.NameSearch;
import io.spinecut.query.engine.Plan;
import io.spinecut.query.engine.WantedRows;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.PlanWriter;
import io.spinecut.query.logical.Program;
import io.spinecut.query.lower.AnyDocument;
import io.spinecut.query.lower.Compiler;
import io.spinecut.query.lower.value.AnswerForm;
import io.spinecut.query.lower.value.ExactChecks;
import io.spinecut.query.lower.value.Guarding;
import io.spinecut.query.lower.value.SetPlan;
import io.spinecut.query.physical.Assumptions;
import io.spinecut.query.physical.Output;
import io.spinecut.query.rewrite.RandomCalls;
import io.spinecut.query.rewrite.Rewrites;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.DocumentName;
import io.spinecut.tree.Layout;
import io.spinecut.tree.Profile;
import io.spinecut.tree.error.SpinecutException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's steps from a {@link Form} to a {@link Recipe}. Each is taken once for a form of
 * query, and not for each query. Whether a query is accepted, and what columns its answer has,
 * never depends on the document.
 */
final class Planner {
  private static final int BYTES_PER_NODE = 4;

  /**
   * What is known of a query that can run on any document.
   *
   * @param bytes of the rewritten plan, which may depend on the arguments
   * @param columns null for a scalar
   * @param expanded whether some document needs a row for every attribute and text node
   */
  record Accepted(
      Program plan,
      ByteBuffer bytes,
      @Nullable List<String> columns,
      boolean expanded,
      boolean searchesText,
      List<DocumentName> documentNames,
      boolean namesDocuments,
      int weight) {}

  private record OnVersion(ByteBuffer form, long version) {}

  private record Variant(
      OnVersion query,
      ByteBuffer rewritten,
      WantedRows rows,
      @Nullable NameSearch search,
      SetPlan sets,
      ExactChecks exactChecks,
      boolean general) {}

  /** Stands for a layout in keys, which must not keep it in memory, and on workers. */
  private final LoadingCache<Layout, Long> versions =
      Caffeine.newBuilder()
          .weakKeys()
          .executor(Runnable::run)
          .build(_ -> ThreadLocalRandom.current().nextLong());

  private final KeptPlans<ByteBuffer, Accepted> accepted = new KeptPlans<>(Accepted::weight);
  private final KeptPlans<OnVersion, Weighed<Advice>> advice = new KeptPlans<>(Weighed::weight);
  private final KeptPlans<Variant, Recipe> recipes =
      new KeptPlans<>(it -> it.plan().size() + weight(it.shared().length));

  private record Weighed<T>(T value, int weight) {}

  private static int weight(int bytes) {
    return Math.ceilDiv(bytes, BYTES_PER_NODE);
  }

  /** Throws if the query is past a limit, or can't run in linear time. */
  Accepted accept(Form form) {
    return accepted.get(
        form.bytes(),
        form.arguments(),
        () -> {
          Program plan = Rewrites.apply(form.plan(), form.arguments()::pointAt);
          Output output = forAnyDocument(plan, form, Guarding.SHORT_GUARDS);
          var _ = new Plan(output, WantedRows.FIRST);
          return new Accepted(
              plan,
              ByteBuffer.wrap(Wire.encode(out -> PlanWriter.write(plan, out, _ -> {}))),
              output.result() instanceof Output.Table table ? table.columns() : null,
              output.expanded(),
              plan.contains(it ->
                  it instanceof Expr.Call call && call.name().matches("contains|matches|replace")),
              plan.documentNames(),
              plan.namesDocuments() || RandomCalls.areIn(plan),
              weight(form.bytes().capacity()));
        });
  }

  /** The operators for a document about which nothing is known: the most that the query needs. */
  static Output forAnyDocument(Program plan, Form form, Guarding guarding) {
    return Compiler.lower(
        plan,
        AnswerForm.EITHER,
        SetPlan.IN_PLACE,
        guarding,
        ExactChecks.NONE,
        AnyDocument.AT_ALL,
        form.arguments());
  }

  /** Whether gathering sets by key gives an accepted query another plan, on any document. */
  static boolean canGatherByKey(Program plan, Form form) {
    try {
      Output output =
          new Assumptions()
              .during(form.arguments(), () -> Compiler.lowerByKey(plan, form.arguments()));
      return output != null && new Plan(output, WantedRows.FIRST).size() > 0;
    } catch (SpinecutException _) {
      return false;
    }
  }

  long numberOf(Layout layout) {
    return versions.get(layout);
  }

  Advice advise(Form form, Layout layout) {
    return advice
        .get(
            new OnVersion(form.bytes(), versions.get(layout)),
            form.arguments(),
            () ->
                new Weighed<>(
                    Advice.of(form.plan(), layout.profile()), weight(form.bytes().capacity())))
        .value();
  }

  /**
   * @param general whether to plan as for any document of the version's format
   */
  Recipe plan(
      Form form,
      Accepted query,
      Layout layout,
      WantedRows rows,
      @Nullable NameSearch search,
      SetPlan sets,
      ExactChecks exactChecks,
      boolean general) {
    List<String> columns = query.columns();
    WantedRows wanted = columns == null ? WantedRows.FIRST : rows;
    return recipes.get(
        new Variant(
            new OnVersion(form.bytes(), versions.get(layout)),
            query.bytes(),
            wanted,
            search,
            sets,
            exactChecks,
            general),
        form.arguments(),
        () -> {
          AnswerForm answer = AnswerForm.of(columns == null, wanted.whole());
          Profile profile = general ? AnyDocument.like(layout.profile()) : layout.profile();
          Function<Guarding, Recipe> planner =
              guarding ->
                  Recipe.of(
                      new Request(query.plan(), answer, sets, guarding, exactChecks, search),
                      columns == null ? List.of() : columns,
                      profile,
                      layout,
                      wanted,
                      form.arguments());
          // A join's number holds only for the guards of the plan that gave it.
          return exactChecks.join() == 0
              ? Guarding.closest(planner)
              : planner.apply(
                  plan(form, query, layout, rows, search, sets, exactChecks.ofJoin(0), general)
                      .guarding());
        });
  }
}
