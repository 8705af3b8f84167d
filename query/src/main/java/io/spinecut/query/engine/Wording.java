package io.spinecut.query.engine;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.physical.Constant;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.walk.WalkTotal;
import io.spinecut.tree.LabelTest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Writes the operators that workers evaluate as formulas. Scans, sinks and long formulas get a
 * number and a line of their own, and the rest are written out where they are used.
 */
final class Wording {
  private static final int LONGEST_INLINE = 70;
  private static final Set<String> INFIX = Set.of("or", "+", "-", "*", "div", "idiv", "mod");

  /** Operators that only change how their last input is held. */
  private static final Set<String> SILENT = Set.of("result", "to number", "abridged", "present");

  /** Inputs that only say that an operator has no use for them. */
  private static final Set<String> FILLERS = Set.of("true", "none", "''", "position");

  private final Graph graph;
  private final Map<Integer, String> names = new HashMap<>();
  private final List<String> definitions = new ArrayList<>();

  Wording(Graph graph) {
    this.graph = graph;
    BitSet sinks = new BitSet();
    for (int id = 0; id < graph.size(); id++) {
      sinks.set(id, graph.isDocumentSink(id));
    }
    sinks.stream().forEach(this::name);
  }

  /** The lines that define the numbered operators, each before its first use. */
  List<String> definitions() {
    return definitions;
  }

  /** An operator's number, or its formula if it has none. */
  String name(int id) {
    String name = names.get(id);
    if (name == null) {
      Operator<?> operator = graph.operator(id);
      name = operator instanceof WalkTotal ? walk(id) : formula(operator, inputs(id));
      if (graph.isScan(id) || graph.isSink(id) || name.length() > LONGEST_INLINE) {
        definitions.add("#" + (definitions.size() + 1) + " = " + name);
        name = "#" + definitions.size();
      }
      names.put(id, name);
    }
    return name;
  }

  /**
   * A Boolean scan is the "or" of what a tile holds and what its boundary brings: it reads as one.
   */
  private List<String> inputs(int id) {
    return graph.inputs(id).stream()
        .filter(input -> !graph.operator(input).name().equals("within tile"))
        .map(this::name)
        .toList();
  }

  /** A walk's name has its path. Of the masks that guard its moves, only the totals are told. */
  private String walk(int id) {
    List<Integer> inputs = graph.inputs(id);
    Set<String> totals = new LinkedHashSet<>();
    BitSet seen = new BitSet();
    inputs.stream().skip(1).forEach(guard -> addTotals(guard, seen, totals));
    return graph.operator(id).name()
        + (" of " + name(inputs.getFirst()))
        + (totals.isEmpty() ? "" : ", guided by " + String.join(", ", totals));
  }

  private void addTotals(int id, BitSet seen, Set<String> totals) {
    if (graph.isScan(id) || graph.isSink(id)) {
      totals.add(name(id));
    } else if (!seen.get(id)) {
      seen.set(id);
      graph.inputs(id).forEach(input -> addTotals(input, seen, totals));
    }
  }

  private String formula(Operator<?> operator, List<String> inputs) {
    String name = operator.name();
    Object first = operator.parameters().isEmpty() ? "" : operator.parameters().getFirst();
    first = first instanceof Constant<?> constant ? constant.in(graph.arguments()) : first;
    if (SILENT.contains(name) || (INFIX.contains(name) && inputs.size() == 1)) {
      return inputs.getLast();
    }
    if (INFIX.contains(name)) {
      return "(" + String.join(" " + name + " ", inputs) + ")";
    }
    for (Relation relation : Relation.values()) {
      if (relation.equals(first) || relation.name().equals(name)) {
        String symbol = io.spinecut.query.logical.Expr.Relation.valueOf(relation.name()).symbol();
        return String.join(" " + symbol + " ", inputs);
      }
    }
    return switch (name) {
      case "and" -> String.join(" and ", inputs);
      case "where" -> "(" + inputs.getLast() + " where " + inputs.getFirst() + ")";
      case "choose number", "choose string" ->
          inputs.getFirst().equals(call("valid", "", inputs.subList(1, 2)))
              ? "(" + inputs.get(1) + " or else " + inputs.getLast() + ")"
              : "(if %s then %s else %s)".formatted(inputs.toArray());
      case "attribute" -> "@" + first;
      case "label", "number" -> parameter(first);
      case "value" -> "value(" + parameter(first) + ")";
      case "string" -> "'" + first.toString().replaceAll("\\p{Cc}", " ") + "'";
      default -> call(name, first, inputs);
    };
  }

  /** The name of the stored column that an operator reads, if it reads one. */
  static Optional<String> column(Operator<?> operator) {
    if (!operator.inputs().isEmpty() || operator.parameters().isEmpty()) {
      return Optional.empty();
    }
    Object first = operator.parameters().getFirst();
    return switch (operator.name()) {
      case "attribute" -> Optional.of("@" + first);
      case "value" ->
          Optional.of(
              first instanceof LabelTest test && test.name() != null
                  ? test.name()
                  : "any " + parameter(first));
      default -> Optional.empty();
    };
  }

  private static String call(String name, Object first, List<String> inputs) {
    String verb = name.matches("[A-Z]+") ? name.toLowerCase(Locale.ROOT) : name;
    String title = first instanceof Axis axis ? verb + " over " + parameter(axis) : verb;
    String arguments =
        inputs.stream()
            .filter(input -> !FILLERS.contains(input))
            .distinct()
            .collect(Collectors.joining(", "));
    boolean bracketed = inputs.size() == 1 && arguments.startsWith("(") && isOneBracket(arguments);
    return title.replaceAll("\\p{Cc}", " ")
        + (arguments.isEmpty() || bracketed ? arguments : "(" + arguments + ")");
  }

  /** Whether the bracket that opens the text is closed only by its last character. */
  private static boolean isOneBracket(String text) {
    int depth = 0;
    for (int at = 0; at < text.length() - 1; at++) {
      depth += text.charAt(at) == '(' ? 1 : text.charAt(at) == ')' ? -1 : 0;
      if (depth == 0) {
        return false;
      }
    }
    return true;
  }

  private static String alternatives(Set<? extends Enum<?>> constants) {
    return constants.stream().sorted().map(Wording::parameter).collect(Collectors.joining("|"));
  }

  private static String parameter(Object parameter) {
    return switch (parameter) {
      case Enum<?> constant -> constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
      case LabelTest test when test.refinement() instanceof Record names -> "(" + names + ")";
      case LabelTest test ->
          alternatives(test.kinds())
              + (test.name() == null ? "" : " " + test.name())
              + (test.passesEveryType() ? "" : " of JSON " + alternatives(test.types()));
      default -> parameter.toString();
    };
  }
}
