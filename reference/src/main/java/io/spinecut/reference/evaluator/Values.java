package io.spinecut.reference.evaluator;

import io.spinecut.tree.JsonType;
import io.spinecut.tree.error.SpinecutException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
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
 * Special#NAN}, a {@link String}, a {@link Boolean}, a {@link Moment}, a {@link Period}, an {@link
 * Untyped} or a {@link Row}.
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
        case TreeNode node -> atoms.add(Untyped.of(node));
        case Analyzed node -> atoms.add(node.value());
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
    Map<Long, Object> byPosition = new TreeMap<>();
    nodes.forEach(item -> byPosition.put(node(item).order(), item));
    return List.copyOf(byPosition.values());
  }

  /** The effective Boolean value. */
  static boolean truth(List<Object> value) {
    if (value.isEmpty()
        || value.getFirst() instanceof TreeNode
        || value.getFirst() instanceof Analyzed) {
      return !value.isEmpty();
    }
    return switch (atMostOne(value).orElseThrow()) {
      case Boolean truth -> truth;
      case BigDecimal number -> number.signum() != 0;
      case Special _ -> false;
      case Row _ -> throw typeError("an array is neither true nor false");
      case Untyped atom when atom.scalar().type() == JsonType.BOOLEAN -> castToBoolean(atom.text());
      case Untyped atom when atom.type() == JsonType.NUMBER ->
          !(number(atom) instanceof BigDecimal number && number.signum() == 0);
      case Object text -> !string(text).isEmpty();
    };
  }

  static String string(Object item) {
    return switch (item) {
      case TreeNode node -> node.stringValue();
      case Untyped untyped -> untyped.text();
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
    if (atom instanceof Untyped value && value.type() == JsonType.OBJECT) {
      return Special.NAN;
    }
    String text = atom instanceof Untyped value ? value.scalar().text() : string(atom);
    if (text.length() > MAX_NUMBER_LENGTH) {
      return Special.NAN;
    }
    Matcher match = NUMBER.matcher(trim(text));
    return match.matches()
            && (match.group(1) == null || Integer.parseInt(match.group(1)) <= MAX_EXPONENT)
        ? new BigDecimal(match.group())
        : Special.NAN;
  }

  /** An atom as an operand of arithmetic, or nothing if it is missing. */
  static Optional<Object> operand(Object atom) {
    if (atom instanceof Untyped value) {
      return value.asNumber();
    }
    if (!isNumber(atom)) {
      throw typeError("expected a number, found " + atom);
    }
    return Optional.of(atom);
  }

  /** The operands among a value's atoms. */
  static List<Object> operands(List<Object> value) {
    return atomize(value).stream().flatMap(atom -> operand(atom).stream()).toList();
  }

  static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
    BigDecimal significant = dividend.divide(divisor, new MathContext(15, RoundingMode.HALF_EVEN));
    return significant.scale() > 18
        ? significant
        : dividend.divide(divisor, 18, RoundingMode.HALF_EVEN);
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
    if (left instanceof Period first
        && right instanceof Period second
        && first.isMonths() == second.isMonths()) {
      return first.amount().compareTo(second.amount());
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

  /** What an atom sorts and groups as, which for a null is nothing. */
  static Optional<Object> key(Object atom) {
    return atom instanceof Untyped value ? value.typed() : Optional.of(atom);
  }

  /** The order of keys: numbers, then Booleans, then strings. */
  static int orderKeys(Object left, Object right) {
    return Comparator.comparing(Values::isText)
        .thenComparing(Boolean.class::isInstance)
        .thenComparing(Values::order)
        .compare(left, right);
  }

  /** One atom for each key among these, in the order of keys. */
  static List<Object> distinct(List<Object> atoms) {
    Map<Object, Object> byKey = new TreeMap<>(Values::orderKeys);
    for (Object atom : atoms) {
      key(StringRule.toTellApart(atom))
          .ifPresent(key ->
              byKey.merge(
                  key, atom instanceof Untyped value ? value.canonical() : atom, Values::shown));
    }
    return byKey.values().stream()
        .sorted(Comparator.comparing(it -> key(it).orElseThrow(), Values::orderKeys))
        .toList();
  }

  /** Of two equal timestamps, the least spelling. */
  private static Object shown(Object earlier, Object later) {
    return earlier instanceof Untyped one
            && later instanceof Untyped other
            && other.type() == JsonType.STRING
            && other.text().compareTo(one.text()) < 0
        ? later
        : Moment.shown(earlier, later);
  }
}
