package io.spinecut.query.engine;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A plan in the query's own words: what {@code explain} shows. {@link Explanation} has it all. */
public final class Outline {
  private Outline() {}

  public static String of(Attribution attribution) {
    Plan plan = attribution.plan();
    Graph graph = plan.graph();
    StringBuilder steps = new StringBuilder();
    boolean isMarked = false;
    List<Analysis.Clause> before = List.of();
    for (int index = 0; index < plan.passes().size(); index++) {
      List<Analysis.Clause> clauses = clauses(attribution, plan.passes().get(index).targets());
      steps.append("pass ").append(index + 1).append(" over the document:");
      steps.append(clauses.equals(before) ? " the same\n" : "\n" + describe(clauses));
      isMarked |= isMarked(clauses);
      before = clauses;
      if (plan.early() instanceof EarlyPage early && early.pass() == index) {
        steps.append("  (it stops here if the rows are few)\n");
      }
    }
    int[] overGroups =
        IntStream.range(0, graph.size())
            .filter(id -> graph.isSink(id) && GroupSources.sourceOf(graph, id) >= 0)
            .toArray();
    if (overGroups.length > 0) {
      List<Analysis.Clause> clauses = clauses(attribution, overGroups);
      steps.append("from what was collected by key:\n").append(describe(clauses));
      isMarked |= isMarked(clauses);
    }
    return Explanation.length(plan)
        + (!isMarked ? "\n" : " if the keys are few, and more for each * that has many\n")
        + Explanation.reads(graph)
        + (plan.isExpanded()
            ? "takes a row for every attribute and text node, which is slow\n"
            : "")
        + steps
        + (!isMarked
            ? ""
            : "* Workers merge or look up many keys among themselves, in 2 supersteps or more each"
                + " time.\n")
        + "The data may spare a pass or call for a second plan: explain --analyze shows what runs.\n";
  }

  private static List<Analysis.Clause> clauses(Attribution attribution, int[] targets) {
    return attribution.clauses(IntStream.of(targets).boxed().toList(), _ -> true, _ -> null);
  }

  private static boolean isMarked(List<Analysis.Clause> clauses) {
    return clauses.stream().anyMatch(Analysis.Clause::mayStayOnWorkers);
  }

  private static String describe(List<Analysis.Clause> clauses) {
    return clauses.stream()
        .map(it -> it.describe(it.mayStayOnWorkers() ? " *" : ""))
        .collect(Collectors.joining());
  }
}
