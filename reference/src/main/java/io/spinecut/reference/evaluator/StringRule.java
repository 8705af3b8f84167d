package io.spinecut.reference.evaluator;

import io.spinecut.query.logical.Expr;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.error.SpinecutException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * JSON strings aren't ordered as text where they plainly mean something else. This keeps every
 * value that reaches each use, and judges them once the query has its answer.
 */
final class StringRule {
  private static final Pattern ISO_START = Pattern.compile("(?s)\\d{4}-\\d\\d(\\D.*)?");
  private static final Pattern TIMESTAMP =
      Pattern.compile(
          "\\d{4}-\\d\\d-\\d\\d([T ])\\d\\d:\\d\\d[0-9:.]*"
              + "( ?(?:(?:Z|UTC|([+-])(\\d\\d)(?::?(\\d\\d))?)(?:\\[.*]| [A-Z]+)?|GMT|([A-Z]{2,3}T)))?");
  private static final Pattern SIGNED_DATE = Pattern.compile("(?s)[+-]\\d{4,}-\\d\\d-\\d\\d.*");

  private static final Pattern LOCAL_DATE =
      Pattern.compile(
          "(?s)(\\d{4}([-/.])\\d\\d?\\2\\d\\d?|\\d\\d?([-/.])\\d\\d?\\3\\d{4}|\\d\\d?/\\d\\d?/\\d\\d)([ ,].*)?");
  private static final Pattern PLACEHOLDER =
      Pattern.compile("(?i)#?n/a|nan?|null|none|unknown|\\\\n|--?|\\?");

  /** The very objects that literals gave, which variables pass on. */
  private final Set<Object> literals = Collections.newSetFromMap(new IdentityHashMap<>());

  private final IdentityHashMap<Object, Use> uses = new IdentityHashMap<>();

  private static final class Use {
    final List<Untyped> left = new ArrayList<>();
    final List<Untyped> right = new ArrayList<>();
    final Map<String, List<Untyped>> byLiteral = new HashMap<>();
    final List<Untyped> keys = new ArrayList<>();
    boolean sorts;
  }

  String literal(Expr.StringLiteral literal) {
    literals.add(literal.value());
    return literal.value();
  }

  /** Literals that are joined are a literal. */
  void noteJoined(List<List<Object>> parts, Object whole) {
    if (parts.stream().allMatch(part -> !part.isEmpty() && literals.containsAll(part))) {
      literals.add(whole);
    }
  }

  /** Of a sort, a grouping or {@code distinct-values}, which some one object stands for. */
  void noteKeys(Object place, List<Object> atoms, boolean sorts) {
    Use use = uses.computeIfAbsent(place, _ -> new Use());
    use.keys.addAll(nodes(atoms));
    use.sorts = sorts;
  }

  void noteComparison(Expr.Comparison comparison, List<Object> left, List<Object> right) {
    if (isOrder(comparison)) {
      Use use = uses.computeIfAbsent(comparison, _ -> new Use());
      use.left.addAll(nodes(left));
      use.right.addAll(nodes(right));
      noteLiterals(use, left, right);
      noteLiterals(use, right, left);
    }
  }

  private void noteLiterals(Use use, List<Object> atoms, List<Object> others) {
    for (Object other : others) {
      if (literals.contains(other)) {
        use.byLiteral.computeIfAbsent((String) other, _ -> new ArrayList<>()).addAll(nodes(atoms));
      }
    }
  }

  /** Null and blank values are missing where they are ordered against a literal that is a date. */
  boolean isMissing(Expr.Comparison comparison, Object atom, Object other) {
    return isOrder(comparison)
        && atom instanceof Untyped value
        && value.type() != JsonType.NONE
        && value.isBlank()
        && literals.contains(other)
        && isIso((String) other);
  }

  /** The order of a JSON string and a literal by their clocks, if both have one. */
  Optional<Integer> byClocks(Expr.Comparison comparison, Object atom, Object other) {
    if (isOrder(comparison)
        && atom instanceof Untyped value
        && value.type() == JsonType.STRING
        && (isTimestamp(value.text()) || (isIso(value.text()) && value.text().length() == 10))
        && literals.contains(other)
        && other instanceof String literal
        && isTimestamp(literal)) {
      int days = value.text().substring(0, 10).compareTo(literal.substring(0, 10));
      return Optional.of(days != 0 ? days : time(value.text()).compareTo(time(literal)));
    }
    return Optional.empty();
  }

  /** A JSON timestamp is ordered by its clock alone, however many zeros end that. */
  static Untyped toOrder(Untyped value) {
    if (value.type() != JsonType.STRING || !isTimestamp(value.text())) {
      return value;
    }
    String seconds =
        value.text().substring(16).replaceAll("[^0-9:.].*", "").replaceAll("[0:.]*$", "");
    return new Untyped(value.text().substring(0, 16) + seconds, value.type(), value.node());
  }

  /** Its digits, as a fraction. */
  private static BigDecimal time(String date) {
    String clock = date.length() == 10 ? "" : date.substring(11).replaceAll("[^0-9:.].*", "");
    return new BigDecimal("0." + clock.replaceAll("\\D", "") + "0");
  }

  private static boolean isOrder(Expr.Comparison comparison) {
    return comparison.relation() != Expr.Relation.EQUAL
        && comparison.relation() != Expr.Relation.NOT_EQUAL;
  }

  private static List<Untyped> nodes(List<Object> atoms) {
    return atoms.stream().filter(Untyped.class::isInstance).map(Untyped.class::cast).toList();
  }

  /** Throws if any use has met strings that would mislead it. */
  void judge() {
    for (Use use : uses.values()) {
      Set<String> keys = texts(use.keys, JsonType.STRING);
      if ((texts(use.keys, JsonType.STRING, JsonType.NONE).stream().anyMatch(StringRule::isNumeral)
              && !texts(use.keys, JsonType.NUMBER).isEmpty())
          || (use.sorts && misleadsEitherWay(keys, keys))
          || misleadsEitherWay(texts(use.left, JsonType.STRING), texts(use.right, JsonType.STRING))
          || use.byLiteral.entrySet().stream()
              .anyMatch(it -> misleadsAgainst(it.getValue(), it.getKey()))) {
        throw SpinecutException.invalid("MISLEADING_STRING", "strings that mean something else");
      }
    }
  }

  private static Set<String> texts(List<Untyped> values, JsonType... types) {
    Set<String> texts = new HashSet<>();
    values.stream()
        .filter(value -> List.of(types).contains(value.type()) && !value.isBlank())
        .forEach(value -> texts.add(value.text()));
    return texts;
  }

  private static boolean misleadsAgainst(List<Untyped> values, String literal) {
    Set<String> strings = texts(values, JsonType.STRING);
    boolean otherDate =
        isIetf(literal) || literal.matches("(?s)(?!(\\d{1,4}|\\d{4}-\\d?)\\z)\\d.*");
    if (!isIso(literal)
        && otherDate
        && !strings.isEmpty()
        && strings.stream().allMatch(StringRule::isIso)) {
      return true;
    }
    if (!isIso(literal)) {
      return (isNumeral(literal) || isSigned(literal) || isIetf(literal) || isLocal(literal))
          && misleads(strings, Set.of(literal));
    }
    if (!texts(values, JsonType.STRING, JsonType.BOOLEAN).stream().allMatch(StringRule::isIso)) {
      return true;
    }
    Matcher parts = TIMESTAMP.matcher(literal);
    if (!parts.matches()) {
      return false;
    }
    return parts.group(2) != null
        ? zonesDiffer(strings, Set.of(literal))
        : zonesDiffer(strings, strings)
            || strings.stream()
                .anyMatch(it -> isTimestamp(it) && !it.startsWith(parts.group(1), 10));
  }

  private static boolean misleadsEitherWay(Set<String> left, Set<String> right) {
    return misleads(left, right) || misleads(right, left) || zonesDiffer(left, right);
  }

  private static boolean misleads(Set<String> all, Set<String> others) {
    Set<String> values = new HashSet<>(all);
    values.removeIf(PLACEHOLDER.asMatchPredicate());
    return !values.isEmpty()
        && ((values.stream().allMatch(StringRule::isIetf) && !others.isEmpty())
            || (values.stream().allMatch(it -> isLocal(it) || isIso(it))
                && values.stream()
                    .anyMatch(it -> isLocal(it) && !it.matches("(?s)\\d{4}.\\d\\d.\\d\\d.*"))
                && !others.isEmpty())
            || (values.stream().allMatch(StringRule::isNumeral)
                && differ(values, others, StringRule::isNumeral, StringRule::digits))
            || (values.stream().allMatch(StringRule::isSigned)
                && differ(
                    values, others, StringRule::isSigned, it -> digits(it.split("(?<=.)-")[0]))));
  }

  private static boolean zonesDiffer(Set<String> left, Set<String> right) {
    return differ(left, right, StringRule::isTimestamp, StringRule::separatorAndZone);
  }

  /** Whether both sides have some of a kind, and those aren't all of one form. "" is like none. */
  private static boolean differ(
      Set<String> left, Set<String> right, Predicate<String> kind, Function<String, String> form) {
    List<String> forms =
        Stream.concat(left.stream(), right.stream()).filter(kind).map(form).distinct().toList();
    return left.stream().anyMatch(kind)
        && right.stream().anyMatch(kind)
        && (forms.size() > 1 || forms.contains(""));
  }

  private static String digits(String numeral) {
    return numeral.matches("\\+?\\d+(\\.\\d*)?") ? numeral.replaceAll("\\d", "0") : "";
  }

  private static String separatorAndZone(String timestamp) {
    Matcher parts = TIMESTAMP.matcher(timestamp);
    if (!parts.matches() || parts.group(3) == null) {
      return timestamp.charAt(10) + Objects.toString(parts.group(6), "0");
    }
    int minutes =
        60 * Integer.parseInt(parts.group(4))
            + (parts.group(5) == null ? 0 : Integer.parseInt(parts.group(5)));
    return parts.group(1) + (parts.group(3).equals("-") ? -minutes : minutes);
  }

  private static boolean isNumeral(String text) {
    return Values.number(text) instanceof BigDecimal;
  }

  private static boolean isIso(String text) {
    return ISO_START.matcher(text).matches();
  }

  private static boolean isTimestamp(String text) {
    return TIMESTAMP.matcher(text).matches();
  }

  private static boolean isLocal(String text) {
    return !isIso(text) && LOCAL_DATE.matcher(text).matches();
  }

  private static boolean isSigned(String text) {
    return SIGNED_DATE.matcher(text).matches();
  }

  private static boolean isIetf(String text) {
    return text.length() <= 80 && IetfDate.read(text).isPresent();
  }
}
