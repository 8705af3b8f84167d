package io.spinecut.reference.evaluator;

import io.spinecut.query.syntax.Expr.Relation;
import io.spinecut.tree.SpinecutException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Items and the conversions between them.
 *
 * <p>A value is a list of items. An item is a {@link TreeNode}, a {@link BigDecimal}, {@link
 * Special#NAN}, a {@link String}, a {@link Boolean}, a {@link Moment}, an {@link Untyped} or a
 * {@link Row}.
 */
final class Values {
  private static final Pattern NUMBER =
      Pattern.compile("[+-]?(?:[0-9]+(?:\\.[0-9]*)?|\\.[0-9]+)(?:[eE][+-]?0*([0-9]{1,4}))?");
  private static final int MAX_NUMBER_LENGTH = 1024;
  private static final int MAX_EXPONENT = 1000;

  /** The number that isn't one. */
  enum Special {
    NAN
  }

  /** A node's string value, a comment's too, which takes its type from its use. */
  record Untyped(String text, TreeNode node) {}

  /** An array. */
  record Row(List<List<Object>> members) {}

  private Values() {}

  static SpinecutException typeError(String message) {
    return SpinecutException.invalid("TYPE_ERROR", message);
  }

  static List<Object> atomize(List<Object> value) {
    List<Object> atoms = new ArrayList<>();
    for (Object item : value) {
      switch (item) {
        case TreeNode node -> atoms.add(new Untyped(node.stringValue(), node));
        case Row row -> row.members.forEach(member -> atoms.addAll(atomize(member)));
        default -> atoms.add(item);
      }
    }
    return atoms;
  }

  static Optional<Object> atMostOne(List<Object> value) {
    if (value.size() > 1) {
      throw SpinecutException.invalid("MORE_THAN_ONE", "expected one item, found " + value.size());
    }
    return value.stream().findFirst();
  }

  static Optional<Object> atom(List<Object> value) {
    return atMostOne(atomize(value));
  }

  static TreeNode node(Object item) {
    if (item instanceof TreeNode node) {
      return node;
    }
    throw typeError("expected a node, found " + item);
  }

  static List<Object> inDocumentOrder(List<Object> nodes) {
    Map<Integer, Object> byPosition = new TreeMap<>();
    nodes.forEach(item -> byPosition.put(node(item).position, item));
    return List.copyOf(byPosition.values());
  }

  /** The effective Boolean value. */
  static boolean truth(List<Object> value) {
    if (value.isEmpty() || value.getFirst() instanceof TreeNode) {
      return !value.isEmpty();
    }
    return switch (atMostOne(value).orElseThrow()) {
      case Boolean truth -> truth;
      case BigDecimal number -> number.signum() != 0;
      case Special _ -> false;
      case Row _ -> throw typeError("an array is neither true nor false");
      case Object text -> !string(text).isEmpty();
    };
  }

  static String string(Object item) {
    return switch (item) {
      case TreeNode node -> node.stringValue();
      case Untyped untyped -> untyped.text;
      case BigDecimal number -> number.stripTrailingZeros().toPlainString();
      case Special _ -> "NaN";
      case Row _ -> throw typeError("an array has no string value");
      default -> item.toString();
    };
  }

  static boolean isNumber(Object item) {
    return item instanceof BigDecimal || item instanceof Special;
  }

  static String trim(String text) {
    return text.replaceAll("\\A[ \t\r\n]+|[ \t\r\n]+\\z", "");
  }

  /** What {@code number()} makes of an atom. */
  static Object number(Object atom) {
    if (isNumber(atom)) {
      return atom;
    }
    if (atom instanceof Boolean truth) {
      return truth ? BigDecimal.ONE : BigDecimal.ZERO;
    }
    String text = string(atom);
    if (text.length() > MAX_NUMBER_LENGTH) {
      return Special.NAN;
    }
    Matcher match = NUMBER.matcher(trim(text));
    return match.matches()
            && (match.group(1) == null || Integer.parseInt(match.group(1)) <= MAX_EXPONENT)
        ? new BigDecimal(match.group())
        : Special.NAN;
  }

  /** An atom as an operand of arithmetic. */
  static Object operand(Object atom) {
    if (!isNumber(atom) && !(atom instanceof Untyped)) {
      throw typeError("expected a number, found " + atom);
    }
    return number(atom);
  }

  static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
    return dividend.divide(divisor, 18, RoundingMode.HALF_EVEN);
  }

  /** Compares two atoms. An untyped one takes the other's type, or is a string. */
  static boolean holds(Relation relation, Object left, Object right) {
    Object first = typedLike(left, right);
    Object second = typedLike(right, left);
    if (isNumber(first)
        && isNumber(second)
        && (first instanceof Special || second instanceof Special)) {
      return relation == Relation.NOT_EQUAL;
    }
    return holds(relation, order(first, second));
  }

  static boolean holds(Relation relation, int order) {
    return switch (relation) {
      case EQUAL -> order == 0;
      case NOT_EQUAL -> order != 0;
      case LESS -> order < 0;
      case LESS_OR_EQUAL -> order <= 0;
      case GREATER -> order > 0;
      case GREATER_OR_EQUAL -> order >= 0;
    };
  }

  private static Object typedLike(Object atom, Object other) {
    if (!(atom instanceof Untyped untyped)) {
      return atom;
    }
    if (other instanceof Moment moment) {
      return Moment.parse(untyped.text, moment.hasTime());
    }
    if (other instanceof Boolean) {
      return castToBoolean(untyped.text);
    }
    return isNumber(other) ? number(atom) : untyped.text;
  }

  static boolean castToBoolean(String text) {
    return switch (trim(text)) {
      case "true", "1" -> true;
      case "false", "0" -> false;
      default -> throw typeError("'" + text + "' is neither true nor false");
    };
  }

  /** The total order of atoms of one type. NaN is least, and strings go by code points. */
  static int order(Object left, Object right) {
    if (left instanceof BigDecimal first && right instanceof BigDecimal second) {
      return first.compareTo(second);
    }
    if (isNumber(left) && isNumber(right)) {
      return Boolean.compare(left instanceof BigDecimal, right instanceof BigDecimal);
    }
    if (left instanceof Boolean first && right instanceof Boolean second) {
      return first.compareTo(second);
    }
    if (left instanceof Moment first
        && right instanceof Moment second
        && first.hasTime() == second.hasTime()) {
      return first.start().compareTo(second.start());
    }
    if (isText(left) && isText(right)) {
      return Arrays.compare(
          string(left).codePoints().toArray(), string(right).codePoints().toArray());
    }
    throw typeError("can't compare " + left + " with " + right);
  }

  static boolean isText(Object atom) {
    return atom instanceof String || atom instanceof Untyped;
  }

  /** An object that equals another atom's exactly if {@code distinct-values} would merge them. */
  static Object identity(Object atom) {
    return atom instanceof BigDecimal number
        ? number.stripTrailingZeros()
        : isText(atom) ? string(atom) : atom;
  }
}
