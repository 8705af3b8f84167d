package io.spinecut.query.engine;

import io.spinecut.query.exchange.Partitioned;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A plan's operators, for {@code explain --verbose}: what each superstep does, and then what it
 * computes.
 */
public final class Explanation {
  private final Wording wording;
  private final StringBuilder text = new StringBuilder();

  private Explanation(Graph graph) {
    this.wording = new Wording(graph);
  }

  public static String of(Plan plan) {
    Explanation explanation = new Explanation(plan.graph());
    explanation.write(plan);
    return explanation.text.toString();
  }

  /** For a plan that had to leave out guards, which the plan for some document may keep. */
  public static String loosened(String explanation) {
    return Schedule.MAX_PASSES
        + " passes at most, on a document where more tests can wait for earlier ones. On others:\n"
        + explanation;
  }

  static String length(Plan plan) {
    int passes = plan.passes().size();
    return passes + (passes == 1 ? " pass, " : " passes, ") + plan.supersteps() + " supersteps";
  }

  private void write(Plan plan) {
    int passes = plan.passes().size();
    text.append(length(plan));
    text.append(plan.isExpanded() ? ", with a row for every attribute and text node\n" : "\n");
    text.append(reads(plan.graph()));
    int superstep = 1;
    for (Pass pass : plan.passes()) {
      int[] guessed =
          IntStream.range(0, plan.graph().size()).filter(pass.guesses()::covers).toArray();
      text.append("superstep ").append(superstep++).append(", workers:\n");
      Shortcuts shortcuts = plan.shortcuts();
      line("apply the boundaries of", those(pass.known(), id -> !shortcuts.covers(id)));
      line(
          "settle from the names of each piece's ancestors",
          those(pass.known(), shortcuts.crowned()::get));
      line("settle within each piece", those(pass.known(), shortcuts.confined()::get));
      line("summarize each piece for", pass.summarized());
      line("reduce each piece for", pass.collected());
      line("for every possible boundary, summarize and reduce", guessed);
      text.append("superstep ").append(superstep++).append(", coordinator:\n");
      line("solve the skeleton for", pass.summarized());
      line("combine", pass.collected());
      line("solve the skeleton and combine", guessed);
      if (plan.early() instanceof EarlyPage early && superstep / 2 == early.pass() + 1) {
        line("stop here if the rows are few, and all in", new int[] {early.sink()});
      }
    }
    if (IntStream.range(0, plan.graph().size())
        .anyMatch(id -> plan.graph().operator(id) instanceof Partitioned)) {
      text.append("if there are many groups, workers merge them by key, in further supersteps\n");
    }
    if (passes > 0) {
      text.append("where\n");
      wording
          .definitions()
          .forEach(definition -> text.append("  ").append(definition).append('\n'));
    }
  }

  /** The values that it reads, by name. It reads no others, and none of a tile that it skips. */
  static String reads(Graph graph) {
    List<String> columns =
        IntStream.range(0, graph.size())
            .mapToObj(graph::operator)
            .flatMap(operator -> Wording.column(operator).stream())
            .distinct()
            .toList();
    return columns.isEmpty()
        ? "reads no values\n"
        : "reads the values of " + String.join(", ", columns) + "\n";
  }

  private static int[] those(int[] ids, IntPredicate test) {
    return IntStream.of(ids).filter(test).toArray();
  }

  private void line(String verb, int[] ids) {
    if (ids.length > 0) {
      String names = IntStream.of(ids).mapToObj(wording::name).collect(Collectors.joining(", "));
      text.append("  ").append(verb).append(' ').append(names).append('\n');
    }
  }
}
