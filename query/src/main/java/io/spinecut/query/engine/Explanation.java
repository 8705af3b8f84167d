package io.spinecut.query.engine;

import io.spinecut.query.plan.Operator;
import io.spinecut.tree.LabelTest;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A plan in words: its supersteps, then its operators. */
public final class Explanation {
  private Explanation() {}

  public static String of(Plan plan) {
    Graph graph = plan.graph();
    StringBuilder text = new StringBuilder();
    text.append(plan.passes().size()).append(plan.passes().size() == 1 ? " pass, " : " passes, ");
    text.append(plan.supersteps()).append(" supersteps");
    text.append(plan.isExpanded() ? ", with a row for every attribute and text node\n" : "\n");
    int superstep = 1;
    for (Pass pass : plan.passes()) {
      Guesses guesses = pass.guesses();
      int[] guessed = IntStream.range(0, graph.size()).filter(guesses::covers).toArray();
      text.append("superstep ").append(superstep++).append(", workers:\n");
      line(text, graph, "apply the boundaries of", pass.known());
      line(text, graph, "summarize", pass.summarized());
      line(text, graph, "reduce", pass.collected());
      line(text, graph, "for every possible boundary, summarize or reduce", guessed);
      text.append("superstep ").append(superstep++).append(", coordinator:\n");
      line(text, graph, "solve the skeleton for", pass.summarized());
      line(text, graph, "combine", pass.collected());
      line(text, graph, "solve the skeleton and combine", guessed);
    }
    text.append("operators:\n");
    for (int id = 0; id < graph.size(); id++) {
      text.append("  #").append(id).append(" = ").append(title(graph.operator(id)));
      graph.inputs(id).forEach(input -> text.append(" #").append(input));
      text.append('\n');
    }
    return text.toString();
  }

  private static void line(StringBuilder text, Graph graph, String verb, int[] ids) {
    if (ids.length > 0) {
      text.append("  ").append(verb).append(' ');
      text.append(
          IntStream.of(ids)
              .mapToObj(id -> "#" + id + " " + title(graph.operator(id)))
              .collect(Collectors.joining(", ")));
      text.append('\n');
    }
  }

  private static String title(Operator<?> operator) {
    String parameters =
        operator.parameters().stream()
            .filter(parameter -> !(parameter instanceof Iterable))
            .map(Explanation::parameter)
            .collect(Collectors.joining(", "));
    String name = operator.name().matches("[A-Z_]+") ? lower(operator.name()) : operator.name();
    return parameters.isEmpty() ? name : name + "(" + parameters + ")";
  }

  private static String parameter(Object parameter) {
    return switch (parameter) {
      case Enum<?> constant -> lower(constant.name());
      case LabelTest test ->
          test.kinds().stream()
                  .sorted()
                  .map(Explanation::parameter)
                  .collect(Collectors.joining("|"))
              + (test.name() == null ? "" : " " + test.name());
      default -> parameter.toString();
    };
  }

  private static String lower(String constant) {
    return constant.toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
