package io.spinecut.query.rewrite;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.tree.NodeKind;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * {@code analyze-string} gives a tree in the standard, and here no query makes one. So a call and
 * the steps to its matches or groups become one call, which gives their values.
 */
public final class AnalyzedStrings {
  /**
   * It takes a group's number, 0 for matches or -1 for all groups, and then the written arguments.
   */
  public static final String FUNCTION = "captured by";

  /** The same for the children of matches, which are the groups that lie in no other. */
  public static final String OUTERMOST = "captured outermost by";

  private AnalyzedStrings() {}

  static Expr apply(Expr expr) {
    Expr inner = Exprs.map(expr, AnalyzedStrings::apply);
    return inner instanceof Expr.Path path ? fuse(path) : inner;
  }

  static boolean isFused(Expr expr) {
    return expr instanceof Expr.Call(_, String name, _)
        && (name.equals(FUNCTION) || name.equals(OUTERMOST));
  }

  /** Any other path is given back. */
  private static Expr fuse(Expr.Path path) {
    Expr start = Exprs.beforeDoubleSlash(path);
    Expr left = start == null ? path.left() : start;
    Expr last = left instanceof Expr.Path(_, _, Expr right) ? right : left;
    if (!(last instanceof Expr.Call call
        && after(call, path.right(), start != null) instanceof Expr fused)) {
      return path;
    }
    return left instanceof Expr.Path(int at, Expr before, _)
        ? new Expr.Path(at, before, fused)
        : fused;
  }

  private static @Nullable Expr after(Expr.Call call, Expr next, boolean descends) {
    List<Expr> arguments = call.arguments();
    boolean isTree =
        call.name().equals("analyze-string") && (arguments.size() == 2 || arguments.size() == 3);
    if (isTree && isStep(next, "match")) {
      return Exprs.operands(next).stream()
          .reduce(
              captures(call, FUNCTION, 0, arguments),
              (base, test) -> new Expr.Filter(test.position(), base, test));
    }
    if (!(group(next) instanceof Integer number)) {
      return null;
    }
    if (isTree) {
      return descends ? captures(call, FUNCTION, number, arguments) : null;
    }
    return call.name().equals(FUNCTION)
            && ((Expr.NumberLiteral) arguments.getFirst()).value().signum() == 0
        ? captures(
            call, descends ? FUNCTION : OUTERMOST, number, arguments.subList(1, arguments.size()))
        : null;
  }

  private static boolean isStep(Expr expr, String name) {
    return expr instanceof Expr.Step step
        && step.axis() == Axis.CHILD
        && step.test().kind() == NodeKind.ELEMENT
        && List.of(name, "*:" + name, "fn:" + name).contains(String.valueOf(step.test().name()));
  }

  /** What {@code group} or {@code group[@nr = 2]} asks for, or null. */
  private static @Nullable Integer group(Expr step) {
    List<Expr> tests = Exprs.operands(step);
    if (!isStep(step, "group") || tests.size() > 1) {
      return null;
    }
    if (tests.isEmpty()) {
      return -1;
    }
    if (!(tests.getFirst()
            instanceof Expr.Comparison(_, var relation, _, Expr.Step left, Expr right)
        && relation == Expr.Relation.EQUAL
        && left.axis() == Axis.ATTRIBUTE
        && left.predicates().isEmpty()
        && "nr".equals(left.test().name()))) {
      return null;
    }
    String number =
        right instanceof Expr.StringLiteral(_, String text)
            ? text
            : right instanceof Expr.NumberLiteral(_, BigDecimal value) ? value.toString() : "";
    return number.matches("[1-9][0-9]{0,2}") ? Integer.valueOf(number) : null;
  }

  private static Expr captures(Expr.Call call, String function, int group, List<Expr> written) {
    Expr number = new Expr.NumberLiteral(call.position(), BigDecimal.valueOf(group));
    return new Expr.Call(
        call.position(), function, Stream.concat(Stream.of(number), written.stream()).toList());
  }
}
