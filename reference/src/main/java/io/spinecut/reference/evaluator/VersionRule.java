package io.spinecut.reference.evaluator;

import io.spinecut.query.logical.Axis;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.VersionNames;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Dotted numerals under a name such as {@code version} are ordered only by {@code natural-key}. */
final class VersionRule {
  private static final String NUMBERED =
      "(?s)(?!\\d\\d?\\.\\d\\d?\\.(19|20)\\d\\d\\b)[^:]*\\d\\.\\d.*|[A-Za-z][A-Za-z _-]*[1-9]\\d+";
  private static final String LONG_FRACTION = "(?s)\\d+\\.\\d\\.?\\d.*";

  private VersionRule() {}

  static void checkSortKeys(List<Object> atoms) {
    for (Untyped version : versions(atoms)) {
      refuse(version, version.type() == JsonType.NUMBER ? LONG_FRACTION : NUMBERED);
    }
  }

  static void checkExtremes(List<Object> atoms) {
    versions(atoms).forEach(it -> refuse(it, LONG_FRACTION));
  }

  /** For one side of {@code <} and the like. */
  static void checkOrder(List<Object> atoms, List<Object> others) {
    boolean isWhole =
        others.size() == 1
            && others.getFirst() instanceof BigDecimal bound
            && bound.stripTrailingZeros().scale() <= 0;
    if (!isWhole && !others.stream().allMatch(Moment.class::isInstance)) {
      versions(atoms).forEach(it -> refuse(it, NUMBERED));
    }
  }

  /** For one side of {@code =} and {@code !=}. */
  static void checkEquality(List<Object> atoms, List<Object> others) {
    for (Untyped version : versions(atoms)) {
      if (version.type() == JsonType.STRING
          && Values.number(version.text()) instanceof BigDecimal number
          && others.stream()
              .anyMatch(it -> it instanceof BigDecimal n && n.compareTo(number) == 0)) {
        refuse(version, "\\d+\\.[1-9]\\d*0");
      }
    }
  }

  static Optional<Object> naturalKey(Object atom) {
    return switch (atom) {
      case Untyped value -> value.scalar().isBlank() ? Optional.empty() : naturalKey(value.text());
      case String text ->
          Optional.of(Pattern.compile("\\d+").matcher(text).replaceAll(it -> key(it.group())));
      default -> throw Values.typeError("natural-key takes a string or a node");
    };
  }

  private static String key(String run) {
    String digits = new BigInteger(run).toString();
    StringBuilder key = new StringBuilder();
    int left = digits.length();
    for (; left >= 9; left -= 9) {
      key.append(9);
    }
    return key.append(left).append(digits).toString();
  }

  private static List<Untyped> versions(List<Object> atoms) {
    return atoms.stream()
        .filter(Untyped.class::isInstance)
        .map(Untyped.class::cast)
        .filter(it -> !it.isContainer() && VersionNames.matches(nameOf(it.node())))
        .toList();
  }

  private static String nameOf(TreeNode node) {
    return node.kind == NodeKind.TEXT && node.parent != null
        ? node.along(Axis.PARENT).getFirst().name
        : node.name;
  }

  private static void refuse(Untyped version, String pattern) {
    if (version.text().matches(pattern)) {
      throw version.fault("MISLEADING_STRING", "a version, which natural-key orders");
    }
  }
}
