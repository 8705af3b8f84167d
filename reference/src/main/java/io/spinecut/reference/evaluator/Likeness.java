package io.spinecut.reference.evaluator;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.NodeKind;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** {@code deep-equal} and {@code edit-distance}, from their definitions. */
final class Likeness {
  private Likeness() {}

  static boolean areDeepEqual(List<Object> left, List<Object> right) {
    if (left.size() == 1 && right.size() == 1) {
      Moment.refuseDayBesideOffset(left.getFirst(), right.getFirst());
    }
    return shapes(left).equals(shapes(right));
  }

  private static List<Object> shapes(List<?> items) {
    return items.stream().map(Likeness::shape).toList();
  }

  /** A value that equals that of another item just if the two are deep-equal. */
  private static Object shape(Object item) {
    return switch (item) {
      case TreeNode node -> shapeOfNode(node);
      case Untyped value -> value.typed().map(Likeness::shape).orElse(JsonType.NULL);
      case BigDecimal number -> number.stripTrailingZeros();
      case Moment date -> List.of(date.hasTime(), date.start());
      case Period period -> List.of(period.isMonths(), shape(period.amount()));
      default -> item;
    };
  }

  private static Object shapeOfNode(TreeNode node) {
    if (node.kind == NodeKind.DOCUMENT) {
      return node.children.getLast().jsonType == JsonType.NONE
          ? List.of(node.kind, content(node))
          : shapeOfNode(node.children.getLast());
    }
    if (node.kind != NodeKind.ELEMENT) {
      return List.of(node.kind, node.name, node.content);
    }
    return switch (node.jsonType) {
      case NONE -> List.of(expanded(node.name, node), attributes(node), content(node));
      case ARRAY -> List.of(node.jsonType, shapes(node.children));
      case OBJECT ->
          List.of(
              node.jsonType,
              node.children.stream()
                  .sorted(Comparator.comparing(TreeNode::name))
                  .map(member -> List.of(member.name, shapeOfNode(member)))
                  .toList());
      default -> shape(Untyped.of(node));
    };
  }

  private static Map<String, String> attributes(TreeNode element) {
    return element.attributes.stream()
        .collect(
            Collectors.toMap(
                it -> it.name.contains(":") ? expanded(it.name, element) : it.name,
                it -> it.content));
  }

  private static List<Object> content(TreeNode parent) {
    return shapes(
        parent.children.stream()
            .filter(it -> it.kind == NodeKind.ELEMENT || it.kind == NodeKind.TEXT)
            .toList());
  }

  private static String expanded(String name, TreeNode element) {
    int colon = name.indexOf(':');
    String declaration = colon < 0 ? "xmlns" : "xmlns:" + name.substring(0, colon);
    return element.along(Axis.ANCESTOR_OR_SELF).stream()
        .filter(it -> it.declarations.containsKey(declaration))
        .findFirst()
        .map(it -> it.declarations.getOrDefault(declaration, ""))
        .filter(uri -> !uri.isEmpty())
        .map(uri -> "{" + uri + "}" + name.substring(colon + 1))
        .orElse(name);
  }

  /** Whether an argument is empty, null or blank, and not a literal. */
  static boolean lacksAText(List<Expr> written, List<List<Object>> arguments) {
    return IntStream.range(0, written.size())
        .filter(at -> !(written.get(at) instanceof Expr.StringLiteral))
        .mapToObj(at -> Values.atom(arguments.get(at)).map(Functions::scalarText).orElse(""))
        .anyMatch(text -> Values.trim(text).isEmpty());
  }

  static int editDistance(List<String> from, List<String> to) {
    int[][] costs = new int[from.size() + 1][to.size() + 1];
    for (int i = 0; i <= from.size(); i++) {
      for (int j = 0; j <= to.size(); j++) {
        costs[i][j] =
            i == 0 || j == 0
                ? i + j
                : Math.min(
                    costs[i - 1][j - 1] + (from.get(i - 1).equals(to.get(j - 1)) ? 0 : 1),
                    1 + Math.min(costs[i - 1][j], costs[i][j - 1]));
      }
    }
    return costs[from.size()][to.size()];
  }
}
