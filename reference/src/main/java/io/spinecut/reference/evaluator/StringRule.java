package io.spinecut.reference.evaluator;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.error.SpinecutException;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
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
import java.util.stream.Collectors;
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
              + "( ?(?:(?:Z|UTC|([+-])(\\d\\d)(?::?(\\d\\d))?)(?:\\[.*]| [A-Z]+|(?<=\\d{4}) [+-]\\d\\d(?:\\d\\d)?)?|GMT|([A-Z]{2,3}T|"
              + "(?:Africa|America|Antarctica|Arctic|Asia|Atlantic|Australia|Brazil|Canada|Chile|Etc|Europe|Indian|Mexico|Pacific|US)/[A-Z][\\w/+-]*|MS[KD]|WIB|WITA|ChST|MES?Z|(?:UTC|GMT)[+-]\\d\\d?(?::?\\d\\d)?)))?");
  private static final Pattern SIGNED_DATE = Pattern.compile("(?s)[+-]\\d{4,}-\\d\\d-\\d\\d.*");

  private static final Pattern LOCAL_DATE =
      Pattern.compile(
          "(?s)(\\d{4}([-/.])\\d\\d?\\2\\d\\d?|\\d\\d?([-/.])\\d\\d?\\3\\d{4}|\\d\\d?/\\d\\d?/\\d\\d)([ ,].*)?");
  private static final String UNIT =
      "([$€£¥₹₩₽₺₪%]|(R|US|A|C)\\$|kr|zł|USD|EUR|GBP|CHF|JPY|CAD|AUD|CNY|INR)";
  private static final Pattern AMOUNT =
      Pattern.compile(
          "SIGN?DIGITS(SPACE?UNIT)?|(SIGN?UNITSPACE?|UNITSPACE?SIGN)DIGITS"
              .replace(
                  "DIGITS",
                  "(\\d+([.,]\\d+)?|\\d{1,3}((,\\d{2,3})*,\\d{3}(\\.\\d+)?|(\\.\\d{3})+(,\\d+)?"
                      + "|((['’]|SPACE)\\d{3})+([.,]\\d+)?))")
              .replace("SIGN", "[-+−]")
              .replace("SPACE", "[ \u00a0\u202f]")
              .replace("UNIT", UNIT));
  private static final String LOOSE_TIME = "[T ](\\d:\\d\\d.*|\\d\\d:\\d\\d[0-9:.]* ?(?i:[ap]m))";
  private static final Pattern PLACEHOLDER =
      Pattern.compile(
          "(?i)#?n/a|nan?|null|none|unknown|\\\\n|--?|\\?|n\\.a\\.|n/d|<na>|nil|tb[ad]|missing|\\.{1,3}|[–—:*]|---|n\\.d\\.|#(div/0|value|ref|num|null)!|#name\\?");

  /** The very objects that literals gave, which variables pass on. */
  private final Set<Object> literals = Collections.newSetFromMap(new IdentityHashMap<>());

  /** The same for those that {@code string} gave. */
  private final Set<Object> askingForText = Collections.newSetFromMap(new IdentityHashMap<>());

  /** The same for those that {@code tokenize} gave. */
  private final Set<Object> words = Collections.newSetFromMap(new IdentityHashMap<>());

  private final IdentityHashMap<Object, Use> uses = new IdentityHashMap<>();

  /** The JSON strings on one side of an equality, and those with the strings that are no nodes. */
  private static final class Side {
    final Set<String> nodes = new HashSet<>();
    final Set<String> all = new HashSet<>();

    /** Whether it has a word that is neither a date nor a timestamp. */
    boolean isProse;

    void add(List<Object> atoms, Set<Object> words) {
      for (Object atom : atoms) {
        isProse |=
            words.contains(atom)
                && atom instanceof String word
                && !Values.trim(word).isEmpty()
                && !isIso(word);
        if (atom instanceof Untyped value
            && value.type() == JsonType.STRING
            && isIso(value.text())) {
          nodes.add(value.text());
          all.add(value.text());
        } else if (atom instanceof String text && isIso(text)) {
          all.add(text);
        } else if (atom instanceof Untyped value
            && value.type() == JsonType.NONE
            && isIso(value.text())) {
          all.add(value.text());
        }
      }
    }

    boolean misleadsBeside(Side other) {
      return hasTimeAndDate(nodes, other.all)
          || hasTimeAndDate(other.all, other.isProse ? timesAmong(nodes) : nodes)
          || zonesAreInDoubt(nodes, other.all)
          || differ(nodes, other.all, StringRule::isTimestamp, it -> "span " + mayBeSpan(it))
          || differ(nodes, other.nodes, StringRule::isTimestamp, it -> "local " + lacksZone(it));
    }

    private static Set<String> timesAmong(Set<String> values) {
      return values.stream()
          .filter(it -> isTimestamp(it) || isLoose(it))
          .collect(Collectors.toSet());
    }

    private static boolean hasTimeAndDate(Set<String> times, Set<String> dates) {
      return (times.stream().anyMatch(StringRule::isTimestamp)
              && !dates.stream().allMatch(StringRule::isTimestamp))
          || (times.stream().anyMatch(StringRule::isLoose)
              && !dates.stream().allMatch(StringRule::isLoose));
    }
  }

  private static final class Use {
    final List<Untyped> left = new ArrayList<>();
    final List<Untyped> right = new ArrayList<>();
    final Map<String, List<Untyped>> byLiteral = new HashMap<>();
    final Side equatedLeft = new Side();
    final Side equatedRight = new Side();
    final List<Untyped> keys = new ArrayList<>();
    final List<Untyped> besideTruths = new ArrayList<>();
    final List<Untyped> besideMissingWords = new ArrayList<>();
    boolean sorts;
  }

  String literal(Expr.StringLiteral literal) {
    literals.add(literal.value());
    return literal.value();
  }

  /** A copy of what {@code tokenize} gave. */
  Object word(Object text) {
    String copy = new String(((String) text).toCharArray());
    words.add(copy);
    return copy;
  }

  /** A copy of what {@code string} gave, which is equal to a timestamp only as text. */
  String askingForText(String text) {
    String copy = new String(text.toCharArray());
    askingForText.add(copy);
    if (literals.contains(text)) {
      literals.add(copy);
    }
    return copy;
  }

  /**
   * With the strings that ask for text last, so that an equal one of another kind stands for them.
   */
  List<Object> toBeMerged(List<Object> atoms) {
    return atoms.stream().sorted(Comparator.comparing(askingForText::contains)).toList();
  }

  /** Whether a JSON string is equal to a string that asks for text, if those are the two. */
  Optional<Integer> byText(Expr.Comparison comparison, Object atom, Object other) {
    return !isOrder(comparison)
            && atom instanceof Untyped value
            && value.type() == JsonType.STRING
            && askingForText.contains(other)
        ? Optional.of(value.text().equals(other) ? 0 : 1)
        : Optional.empty();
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
    if (sorts) {
      VersionRule.checkSortKeys(atoms);
    }
  }

  void noteComparison(Expr.Comparison comparison, List<Object> left, List<Object> right) {
    if (isOrder(comparison)) {
      VersionRule.checkOrder(left, right);
      VersionRule.checkOrder(right, left);
      Use use = uses.computeIfAbsent(comparison, _ -> new Use());
      use.left.addAll(nodes(left));
      use.right.addAll(nodes(right));
      noteLiterals(use, left, right);
      noteLiterals(use, right, left);
    } else {
      VersionRule.checkEquality(left, right);
      VersionRule.checkEquality(right, left);
      Use use = uses.computeIfAbsent(comparison, _ -> new Use());
      use.besideTruths.addAll(
          right.stream().anyMatch(Boolean.class::isInstance) ? nodes(left) : List.of());
      use.besideTruths.addAll(
          left.stream().anyMatch(Boolean.class::isInstance) ? nodes(right) : List.of());
      use.besideMissingWords.addAll(hasMissingWord(right) ? nodes(left) : List.of());
      use.besideMissingWords.addAll(hasMissingWord(left) ? nodes(right) : List.of());
      use.equatedLeft.add(left.stream().filter(it -> !askingForText.contains(it)).toList(), words);
      use.equatedRight.add(
          right.stream().filter(it -> !askingForText.contains(it)).toList(), words);
    }
  }

  private boolean hasMissingWord(List<Object> atoms) {
    return atoms.stream()
        .anyMatch(it -> literals.contains(it) && PLACEHOLDER.matcher((String) it).matches());
  }

  /** Whether one is a null under a name that has no string. */
  private static boolean areTypedOrNull(List<Untyped> values) {
    return values.stream()
        .filter(it -> it.type() == JsonType.NULL)
        .map(it -> typesOfItsName(it.node()))
        .anyMatch(types -> !types.contains(JsonType.STRING));
  }

  private static Set<JsonType> typesOfItsName(TreeNode node) {
    return node.root().along(Axis.DESCENDANT).stream()
        .filter(it -> it.name.equals(node.name))
        .map(it -> it.jsonType)
        .collect(Collectors.toSet());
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
        && (isIso((String) other) || ((String) other).matches("[0-9]{4}"));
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
    return value.type() == JsonType.STRING
        ? new Untyped(clock(value.text()), value.type(), value.node())
        : value;
  }

  /** The same for any text, which stays as it is unless it is a timestamp. */
  static String clock(String text) {
    return isTimestamp(text)
        ? text.substring(0, 16)
            + text.substring(16).replaceAll("[^0-9:.].*", "").replaceAll("[0:.]*$", "")
        : text;
  }

  /** What is equal for all timestamps of one instant. Any other text stays as it is. */
  static String instant(String text) {
    if (!isTimestamp(text) || mayBeSpan(text)) {
      return text;
    }
    String minute = text.substring(0, 16).replace(' ', 'T');
    String seconds = clock(text).substring(16);
    String zone = separatorAndZone(text).substring(1);
    try {
      ZoneOffset offset = ZoneOffset.ofTotalSeconds(60 * Integer.parseInt(zone));
      return "at " + LocalDateTime.parse(minute).toInstant(offset) + seconds;
    } catch (DateTimeException | NumberFormatException _) {
      return "at " + minute + seconds + " in " + zone;
    }
  }

  private static boolean mayBeSpan(String text) {
    return text.matches(".{10} \\d\\d:\\d\\d-\\d\\d:\\d\\d");
  }

  private static boolean lacksZone(String text) {
    return isTimestamp(text) && text.substring(16).matches("[0-9:.]*");
  }

  /** An atom as a key tells it from others. */
  static Object toTellApart(Object atom) {
    return atom instanceof Untyped value && value.type() == JsonType.STRING
        ? new Untyped(
            instant(value.text()) + (lacksZone(value.text()) ? " local" : ""),
            value.type(),
            value.node())
        : atom;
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
          || (keys.stream().anyMatch(StringRule::isAmount)
              && !use.sorts
              && !texts(use.keys, JsonType.NUMBER).isEmpty())
          || (keys.stream().anyMatch(Comparison::spellsTruth)
              && !use.sorts
              && !texts(use.keys, JsonType.BOOLEAN).isEmpty())
          || (use.sorts && misleadsEitherWay(keys, keys))
          || (use.sorts && !texts(use.keys, JsonType.NUMBER).isEmpty() && belongAmongNumbers(keys))
          || (texts(use.besideTruths, JsonType.STRING).stream().anyMatch(Comparison::spellsTruth)
              && texts(use.besideTruths, JsonType.BOOLEAN).isEmpty())
          || areTypedOrNull(use.besideMissingWords)
          || use.equatedLeft.misleadsBeside(use.equatedRight)
          || use.equatedRight.misleadsBeside(use.equatedLeft)
          || misleadsEitherWay(texts(use.left, JsonType.STRING), texts(use.right, JsonType.STRING))
          || zonesDiffer(texts(use.left, JsonType.STRING), texts(use.right, JsonType.NONE))
          || zonesDiffer(texts(use.left, JsonType.NONE), texts(use.right, JsonType.STRING))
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
    if (differ(strings, Set.of(literal), StringRule::isNumeral, StringRule::digits)) {
      return true;
    }
    if (!isIso(literal)) {
      return (isNumeral(literal)
              || isSigned(literal)
              || isIetf(literal)
              || isLocal(literal)
              || isAmount(literal)
              || isTime(literal)
              || isDuration(literal)
              || hasNamedMonth(literal))
          && misleads(strings, Set.of(literal));
    }
    if (!texts(values, JsonType.STRING, JsonType.BOOLEAN).stream().allMatch(StringRule::isIso)) {
      return true;
    }
    if (hasLooseTime(strings, Set.of(literal)) || hasLooseTime(Set.of(literal), strings)) {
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
    return misleads(left, right)
        || misleads(right, left)
        || zonesDiffer(left, right)
        || hasLooseTime(left, right)
        || hasLooseTime(right, left);
  }

  private static boolean hasLooseTime(Set<String> values, Set<String> others) {
    return values.stream().anyMatch(StringRule::isLoose)
        && others.stream().anyMatch(it -> isLoose(it) || isTimestamp(it));
  }

  /** Whether one may have to come before some number. */
  private static boolean belongAmongNumbers(Set<String> strings) {
    return strings.stream().anyMatch(it -> isAmount(it) || it.matches("-(inf|Inf|INF|Infinity)"));
  }

  private static boolean signedMeetsPlain(Set<String> signed, Set<String> plain) {
    return signed.stream().anyMatch(StringRule::isSigned)
        && plain.stream().anyMatch(StringRule::isIso);
  }

  private static boolean amountsDiffer(Set<String> values, Set<String> others) {
    Predicate<String> isNumber = it -> isAmount(it) || isNumeral(it);
    return values.stream().allMatch(isNumber)
        && Stream.concat(values.stream(), others.stream()).anyMatch(StringRule::isAmount)
        && differ(
            values,
            others,
            isNumber,
            it -> it.matches(".*[-−(].*") ? "" : it.replaceAll("\\d", "0"));
  }

  private static boolean misleads(Set<String> all, Set<String> others) {
    Set<String> values = new HashSet<>(all);
    values.removeIf(PLACEHOLDER.asMatchPredicate().or(StringRule::isAddress));
    return !values.isEmpty()
        && ((values.stream().allMatch(StringRule::isIetf) && !others.isEmpty())
            || (values.stream().allMatch(it -> isLocal(it) || isIso(it))
                && values.stream()
                    .anyMatch(it ->
                        isLocal(it)
                            && !it.matches("(?s)\\d{4}.\\d\\d.\\d\\d(?!" + LOOSE_TIME + "\\z).*"))
                && !others.isEmpty())
            || (values.stream().allMatch(StringRule::isNumeral)
                && differ(values, others, StringRule::isNumeral, StringRule::digits))
            || (values.stream().allMatch(StringRule::hasNamedMonth) && !others.isEmpty())
            || amountsDiffer(values, others)
            || (values.stream().allMatch(it -> isSigned(it) || isIso(it))
                && (signedMeetsPlain(values, others) || signedMeetsPlain(others, values)))
            || (values.stream().allMatch(StringRule::isTime)
                && differ(
                    values,
                    others,
                    StringRule::isTime,
                    it -> it.matches("(?i).*m") ? "" : "hour of " + it.indexOf(':')))
            || (values.stream().allMatch(StringRule::isTime) && someLackTheirHour(values, others))
            || (values.stream().allMatch(StringRule::isDuration)
                && differ(values, others, StringRule::isDuration, StringRule::shapeOfDuration))
            || (values.stream().allMatch(StringRule::isSigned)
                && differ(
                    values, others, StringRule::isSigned, it -> digits(it.split("(?<=.)-")[0]))));
  }

  /** A zone's name beside another zone, or no zone beside one that isn't UTC. */
  private static boolean zonesAreInDoubt(Set<String> left, Set<String> right) {
    List<Matcher> all =
        Stream.concat(left.stream(), right.stream())
            .map(TIMESTAMP::matcher)
            .filter(Matcher::matches)
            .toList();
    return differ(left, right, StringRule::isTimestamp, it -> separatorAndZone(it).substring(1))
        && all.stream().anyMatch(it -> it.group(2) == null || it.group(6) != null);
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

  private static boolean isAmount(String text) {
    return text.length() <= 40
        && !isNumeral(text)
        && !isAddress(text)
        && AMOUNT.matcher(text.replaceFirst("^\\((.*)\\)$", "$1")).matches();
  }

  /** Only one that could also be an amount. */
  private static boolean isAddress(String text) {
    return text.matches("(\\d\\d?|[12]\\d\\d)(\\.[12]\\d\\d){3}")
        && Stream.of(text.split("\\.")).allMatch(it -> Integer.parseInt(it) < 256);
  }

  private static boolean hasNamedMonth(String text) {
    String month =
        "(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|(nov|dec)(ember)?)";
    return text.matches(
        "(?i)\\d\\d?[ -]%1$s[ -](\\d\\d){1,2}|%1$s \\d\\d?,? \\d{4}".formatted(month));
  }

  private static boolean isTime(String text) {
    return text.matches("\\d\\d?:\\d\\d[0-9:.]*( ?(?i:[ap]m))?");
  }

  private static boolean someLackTheirHour(Set<String> times, Set<String> others) {
    List<String> all =
        Stream.concat(times.stream(), others.stream()).filter(StringRule::isTime).toList();
    return others.stream().anyMatch(StringRule::isTime)
        && all.stream().anyMatch(it -> it.matches("(2[5-9]|[3-9]\\d):\\d\\d(?!:).*"))
        && all.stream().anyMatch(it -> it.matches("\\d+:\\d\\d:.*"));
  }

  private static boolean isDuration(String text) {
    return text.length() <= 40
        && text.matches(
            "-?P(?!$)(\\d+Y)?(\\d+M)?(\\d+W)?(\\d+D)?(T(?!$)(\\d+H)?(\\d+M)?(\\d+(\\.\\d+)?S)?)?");
  }

  /**
   * Empty if it is negative, or if a part has too many digits or would carry into an earlier one.
   */
  private static String shapeOfDuration(String duration) {
    Map<String, Integer> limits = Map.of("M", 12, "W", 5, "D", 31, "TH", 24, "TM", 60, "TS", 60);
    Matcher part = Pattern.compile("(\\d+)[.\\d]*([A-Z])").matcher(duration);
    for (boolean isFirst = true; part.find(); isFirst = false) {
      String unit = (duration.lastIndexOf('T', part.start()) < 0 ? "" : "T") + part.group(2);
      if (part.group(1).length() > 7
          || (!isFirst && Integer.parseInt(part.group(1)) >= limits.getOrDefault(unit, 0))) {
        return "";
      }
    }
    return duration.startsWith("-") ? "" : duration.replaceAll("\\d", "0");
  }

  private static boolean isLoose(String text) {
    return text.matches("(?s)\\d{4}-\\d\\d-\\d\\d" + LOOSE_TIME);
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
