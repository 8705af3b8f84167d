package io.spinecut.query.compile;

import io.spinecut.query.syntax.Expr;
import io.spinecut.query.syntax.Exprs;
import io.spinecut.query.syntax.NodeTest;
import io.spinecut.query.syntax.Program;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Profile;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Tells the user of names in a query that occur nowhere in the document. */
final class Hints {
  private static final int MAX_HINTS = 5;

  private Hints() {}

  static List<String> of(Program program, Profile profile) {
    Set<NodeTest> tests = new LinkedHashSet<>();
    program.functions().forEach(function -> collect(function.body(), tests));
    collect(program.body(), tests);
    return tests.stream()
        .filter(test -> !profile.mayOccur(Labels.of(test).toTest()))
        .limit(MAX_HINTS)
        .map(test -> hint(test, profile))
        .toList();
  }

  private static void collect(Expr expr, Set<NodeTest> tests) {
    if (expr instanceof Expr.Step(_, _, NodeTest test, _)
        && test.name() != null
        && (test.kind() == NodeKind.ELEMENT || test.kind() == NodeKind.ATTRIBUTE)) {
      tests.add(test);
    }
    Exprs.operands(expr).forEach(operand -> collect(operand, tests));
  }

  private static String hint(NodeTest test, Profile profile) {
    boolean element = test.kind() == NodeKind.ELEMENT;
    NodeKind kind = element ? NodeKind.ELEMENT : NodeKind.ATTRIBUTE;
    String name = String.valueOf(test.name());
    String missing =
        "no " + (element ? "element" : "attribute") + " in this document is named " + name;
    String local = Text.Name.of(true, name);
    for (NodeTest other :
        List.of(
            new NodeTest(element ? NodeKind.ATTRIBUTE : NodeKind.ELEMENT, name),
            new NodeTest(kind, "*:" + local))) {
      if (!local.equals("*") && profile.mayOccur(Labels.of(other).toTest())) {
        return missing + "; did you mean " + Labels.of(other) + "?";
      }
    }
    LabelTest alike =
        new LabelTest(
            Set.of(kind),
            null,
            label -> Spelling.closest(name, List.of(label.name()).stream()).isPresent());
    return missing
        + (profile.mayOccur(alike) ? ", but one is spelled much like it: see 'describe'" : "");
  }
}
