package io.spinecut.query.lower.value;

import static io.spinecut.tree.StringKind.AMOUNT;
import static io.spinecut.tree.StringKind.DATE;
import static io.spinecut.tree.StringKind.DURATION;
import static io.spinecut.tree.StringKind.IETF_DATE;
import static io.spinecut.tree.StringKind.INFINITY;
import static io.spinecut.tree.StringKind.LOCAL_DATE;
import static io.spinecut.tree.StringKind.LOOSE_TIMESTAMP;
import static io.spinecut.tree.StringKind.NAMED_DATE;
import static io.spinecut.tree.StringKind.NUMERAL;
import static io.spinecut.tree.StringKind.SIGNED_DATE;
import static io.spinecut.tree.StringKind.TIMESTAMP;
import static io.spinecut.tree.StringKind.TIME_OF_DAY;

import io.spinecut.query.operator.sink.Sightings;
import io.spinecut.query.operator.sink.Sightings.Sighting;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringKind;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Whether text order would mislead on the strings that one use met, and what to write instead. */
final class StringVerdicts {
  private static final String AS_TEXT = "; or string(%1$s) to take them as text";

  private StringVerdicts() {}

  static Optional<String> onKey(Sightings strings, Sightings numbers, boolean isSequence) {
    if (!strings.has(NUMERAL) || numbers.all().isEmpty()) {
      return Optional.empty();
    }
    Sighting quoted = strings.of(NUMERAL).findFirst().orElseThrow();
    String rewrite =
        isSequence
            ? "%1$s/number(.), or %1$s/xs:decimal(.) to leave out nulls; or %1$s/string() to take"
                + " them all as text"
            : "number(%1$s); or string(%1$s) to take them all as text";
    return Optional.of(
        "a key is a number in some records, such as %s, and a quoted number in others: write %s"
                .formatted(
                    Compilation.quoted(numbers.all().getFirst().text()),
                    rewrite.formatted(name(quoted)))
            + found(List.of(quoted)));
  }

  static Optional<String> onAmountKey(Sightings strings, Sightings numbers, boolean isSequence) {
    return strings
        .of(AMOUNT)
        .findFirst()
        .filter(_ -> !numbers.all().isEmpty())
        .map(amount ->
            ("a key is a number in some records, and in others has a unit, grouped digits or a"
                        + " decimal comma: write %1$snumber(replace(%2$s, '[^0-9.-]', '')), or for a decimal comma"
                        + " %1$snumber(translate(replace(%2$s, '[^0-9,-]', ''), ',', '.'));"
                        + " or %1$sstring(%2$s) to take them all as text")
                    .formatted(
                        isSequence ? name(amount) + "/" : "", isSequence ? "." : name(amount))
                + found(List.of(amount)));
  }

  static Optional<String> onTruthKey(Sightings strings, Sightings truths, boolean isSequence) {
    return strings.all().stream()
        .findFirst()
        .filter(_ -> !truths.all().isEmpty())
        .map(word ->
            "a key is a Boolean in some records, and a string that spells one in others: write "
                + (isSequence ? "%s/lower-case(.)" : "lower-case(%s)").formatted(name(word))
                + found(List.of(word)));
  }

  /** Where no value is a Boolean, the strings that spell one are what the test is about. */
  static Optional<String> onTruthTest(Sightings strings, Sightings truths) {
    return strings.all().stream()
        .findFirst()
        .filter(_ -> truths.all().isEmpty())
        .map(word ->
            "a string that spells a Boolean never equals one: write lower-case(%s) = 'true'"
                    .formatted(name(word))
                + found(List.of(word)));
  }

  static Optional<String> onSortKey(Sightings strings, Sightings numbers) {
    return onKey(strings, numbers, false).or(() -> onNodes(strings, strings));
  }

  /** Strings come after all numbers, whatever they mean. */
  static Optional<String> besideNumbers(Sightings strings, Sightings numbers) {
    if (numbers.all().isEmpty()) {
      return Optional.empty();
    }
    return strings
        .of(AMOUNT)
        .findFirst()
        .map(amount -> amounts(amount, "") + found(List.of(amount)))
        .or(() ->
            strings
                .of(INFINITY)
                .filter(it -> StringKind.isIrregular(it.form()))
                .findFirst()
                .map(StringVerdicts::infinity));
  }

  private static String namedDate(Sighting value) {
    return "dates with named months would be ordered as text: write "
        + parsed(value)
        + AS_TEXT.formatted(name(value))
        + found(List.of(value));
  }

  /** What reads a {@link StringKind#NAMED_DATE} that is written like this one. */
  private static String parsed(Sighting value) {
    String parts =
        Character.isLetter(value.text().charAt(0))
            ? "'(...)\\S* (\\d+),? (\\d+)', '$2 $1 $3 00:00'"
            : "'(\\d+).(...)\\D*(\\d+)', '$1 $2 %s$3 00:00'"
                .formatted(value.text().matches(".*\\d{4}") ? "" : "20");
    return "parse-ietf-date(replace(%s, %s))".formatted(name(value), parts);
  }

  private static String infinity(Sighting value) {
    return ("minus infinity would be ordered as text, after all numbers: write"
                + " number(replace(%1$s, 'inf(inity)?', '1e999', 'i'))")
            .formatted(name(value))
        + found(List.of(value));
  }

  private static String amounts(Sighting value, String also) {
    return ("numbers with a unit, grouped digits or a decimal comma would be ordered as text: write"
            + " number(replace(%1$s, '[^0-9.-]', '')), or for a decimal comma"
            + " number(translate(replace(%1$s, '[^0-9,-]', ''), ',', '.'))%2$s"
            + AS_TEXT)
        .formatted(name(value), also);
  }

  /**
   * If both sides have numbers: an amount that is irregular, or one and a number of another form.
   */
  private static Optional<List<Sighting>> disagreeingAmounts(Sightings left, Sightings right) {
    if (!Stream.of(left, right).allMatch(side -> side.has(AMOUNT) || side.has(NUMERAL))) {
      return Optional.empty();
    }
    Sightings both = new Sightings();
    Stream.concat(left.all().stream(), right.all().stream()).forEach(both::add);
    return disagreeing(both, both, AMOUNT).or(() -> pair(both, AMOUNT, both, NUMERAL));
  }

  private static Optional<List<Sighting>> pair(
      Sightings left, StringKind one, Sightings right, StringKind other) {
    return left.of(one)
        .findFirst()
        .flatMap(a -> right.of(other).findFirst().map(b -> List.of(a, b)));
  }

  /** A loose timestamp on one side, if the other has any timestamp. */
  private static Optional<List<Sighting>> loose(Sightings left, Sightings right) {
    return pair(left, LOOSE_TIMESTAMP, right, TIMESTAMP)
        .or(() -> pair(left, TIMESTAMP, right, LOOSE_TIMESTAMP))
        .or(() -> disagreeing(left, right, LOOSE_TIMESTAMP));
  }

  private static String hours(List<Sighting> values) {
    String name = name(values.getFirst());
    if (values.stream().anyMatch(it -> it.text().matches("(?is).*[ap]m"))) {
      return ("times with AM or PM would be ordered as text: for each, write"
                  + " replace(replace(replace(upper-case(%1$s), '(\\d+:[0-9:.]+) ?([AP]M)', '$2 $1'),"
                  + " 'M 12:', 'M 0:'), ' (\\d:)', ' 0$1')"
                  + AS_TEXT)
              .formatted(name)
          + found(values);
    }
    return ("times whose hour isn't padded would be compared as text: for each, write"
                + " replace(replace(%1$s, '(\\d+:.*)', '0$1'), '0(\\d\\d:)', '$1')"
                + AS_TEXT)
            .formatted(name)
        + found(values);
  }

  /** For an equality, where timestamps compare as instants if their zones tell those. */
  static Optional<String> onEquality(
      Sightings left, Sightings right, boolean ofNodes, boolean isProse) {
    // In prose, a timestamp is just one more word that isn't the date.
    return pair(left, TIMESTAMP, right, DATE)
        .or(() -> pair(left, DATE, right, TIMESTAMP).filter(_ -> !isProse))
        .or(() -> pair(left, LOOSE_TIMESTAMP, right, DATE))
        .or(() -> pair(left, DATE, right, LOOSE_TIMESTAMP).filter(_ -> !isProse))
        .map(StringVerdicts::timestampAndDate)
        .or(() ->
            pair(left, LOOSE_TIMESTAMP, right, TIMESTAMP)
                .or(() -> pair(left, TIMESTAMP, right, LOOSE_TIMESTAMP))
                .map(StringVerdicts::hours))
        .or(() -> inDoubtfulZones(left, right, ofNodes));
  }

  /**
   * A time without a zone passes for UTC only where no other offset is about, and not between
   * nodes, whose keys it would contradict.
   */
  private static Optional<String> inDoubtfulZones(
      Sightings left, Sightings right, boolean ofNodes) {
    if (!left.has(TIMESTAMP) || !right.has(TIMESTAMP)) {
      return Optional.empty();
    }
    Sightings both = new Sightings();
    Stream.concat(left.of(TIMESTAMP), right.of(TIMESTAMP)).forEach(both::add);
    for (Sighting one : both.all()) {
      for (Sighting other : both.all()) {
        List<Sighting> pair = Stream.of(one, other).sorted(Sightings.EARLIEST_FIRST).toList();
        if ((StringKind.hasUnknownOffset(one.form()) || one.form() == StringKind.MAYBE_SPAN)
            && one.form() != other.form()) {
          return Optional.of(timestamps(pair, "xs:dateTime", " on both sides"));
        }
        if (one.form() == StringKind.WITHOUT_ZONE
            && (ofNodes ? other.form() != one.form() : other.form() == StringKind.WITH_OFFSET)) {
          return Optional.of(
              ("a timestamp without a zone may mean UTC or the other's zone: add its zone, or for UTC"
                          + " write xs:dateTime(%1$s) on both sides"
                          + AS_TEXT)
                      .formatted(name(pair.getFirst()))
                  + found(pair));
        }
      }
    }
    return Optional.empty();
  }

  private static String timestampAndDate(List<Sighting> pair) {
    return ("as text, a timestamp never equals a date: write substring(%1$s, 1, 10) for the day,"
                + " or compare xs:dateTime(%1$s) with another xs:dateTime"
                + AS_TEXT)
            .formatted(name(pair.getFirst().kind() == DATE ? pair.getLast() : pair.getFirst()))
        + found(pair);
  }

  static Optional<String> onNodes(Sightings left, Sightings right) {
    return onSides(left, right, List.of(left, right), "");
  }

  private static Sighting literal(String text) {
    return new Sighting(StringKind.looseFormOf(Slice.of(text)), Sightings.NOWHERE, "", text);
  }

  static Optional<String> onLiteral(Sightings values, String text) {
    Sighting literal = literal(text);
    Sightings other = new Sightings();
    other.add(literal);
    if (isOtherDate(text)
        && !values.all().isEmpty()
        && values.all().stream().allMatch(it -> it.kind().beginsAsIsoDate())) {
      Sighting value = values.all().getFirst();
      return Optional.of(
          "ISO dates would be ordered as text against '%s', which isn't one: write it as in '2018-01-31'"
                  .formatted(Compilation.quoted(text))
              + AS_TEXT.formatted(name(value))
              + found(List.of(value)));
    }
    if (isWord(literal.kind())) {
      return Optional.empty();
    }
    if (!literal.kind().beginsAsIsoDate()) {
      String also =
          literal.kind() == NUMERAL ? ", and the number without quotes" : ", on both sides";
      // A quoted number as a bound misleads on numerals whatever words are among them.
      return onSides(values, other, List.of(values), also)
          .or(() ->
              disagreeing(values, other, NUMERAL)
                  .map(pair ->
                      numbers(NUMERAL, List.of(firstName(values, NUMERAL)), also) + found(pair)));
    }
    return values.all().stream()
        .filter(it -> !it.kind().beginsAsIsoDate())
        .findFirst()
        .map(value -> noDate(value, text))
        .or(() -> loose(values, other).map(StringVerdicts::hours))
        .or(() -> literal.kind() == TIMESTAMP ? onTimestamp(values, literal) : Optional.empty());
  }

  /** Whether text order suits it among strings. */
  static boolean isWord(StringKind kind) {
    return switch (kind) {
      case OTHER, PLACEHOLDER, FALSE, INFINITY, BLANK -> true;
      default -> false;
    };
  }

  /** Whether a literal may mean a date, but no ISO date begins so. */
  static boolean isOtherDate(String literal) {
    StringKind kind = StringKind.of(StringKind.looseFormOf(Slice.of(literal)));
    return kind == IETF_DATE
        || (!kind.beginsAsIsoDate()
            && literal.matches("(?s)\\d.*")
            && !literal.matches("\\d{1,4}|\\d{4}-\\d?"));
  }

  /** One without a zone is a reading of the values' own clocks, if they have only one. */
  private static Optional<String> onTimestamp(Sightings values, Sighting literal) {
    boolean hasZone = StringKind.hasZone(literal.text());
    String also = ", and xs:dateTime('" + Compilation.quoted(literal.text()) + "')";
    return values
        .of(TIMESTAMP)
        .filter(it ->
            hasZone
                ? it.form() != literal.form()
                : StringKind.isSpaced(it.form()) != StringKind.isSpaced(literal.form()))
        .findFirst()
        .map(value -> List.of(value, literal))
        .or(() -> hasZone ? Optional.empty() : disagreeing(values, values, TIMESTAMP))
        .map(pair -> timestamps(pair, "xs:dateTime", also));
  }

  /**
   * @param nodes the sides that aren't literals
   * @param also what else the rewrite takes
   */
  private static Optional<String> onSides(
      Sightings left, Sightings right, List<Sightings> nodes, String also) {
    for (Sightings side : nodes) {
      if (side.areAll(IETF_DATE) && !left.all().isEmpty() && !right.all().isEmpty()) {
        Sighting value = side.all().getFirst();
        return Optional.of(
            ("dates with named months would be ordered as text: write parse-ietf-date(%1$s), which"
                        + " compares with xs:dateTime('2018-01-31T00:00:00Z')"
                        + AS_TEXT)
                    .formatted(name(value))
                + found(List.of(value)));
      }
      if (side.areAll(NAMED_DATE) && !left.all().isEmpty() && !right.all().isEmpty()) {
        return side.of(NAMED_DATE).findFirst().map(StringVerdicts::namedDate);
      }
      Optional<Sighting> local =
          side.of(LOCAL_DATE).filter(it -> StringKind.isIrregular(it.form())).findFirst();
      if (local.isPresent()
          && side.areAll(kind -> kind == LOCAL_DATE || kind.beginsAsIsoDate())
          && !left.all().isEmpty()
          && !right.all().isEmpty()) {
        if (local.orElseThrow().text().matches("(?s)\\d{4}.\\d\\d.\\d\\d.*")) {
          return local.map(date -> hours(List.of(date)));
        }
        return local.map(date ->
            "dates whose year isn't first, or whose parts aren't padded, would be ordered as text: write "
                + byParts(date, ", which is")
                + AS_TEXT.formatted(name(date))
                + found(List.of(date)));
      }
      Optional<List<Sighting>> signed =
          signedAndPlain(left, right).or(() -> signedAndPlain(right, left));
      if (signed.isPresent()
          && side.areAll(kind -> kind == SIGNED_DATE || kind.beginsAsIsoDate())) {
        return signed.map(StringVerdicts::signedAmongPlain);
      }
      Optional<List<Sighting>> amounts = disagreeingAmounts(left, right);
      if (amounts.isPresent() && side.areAll(kind -> kind == AMOUNT || kind == NUMERAL)) {
        return Optional.of(amounts(side.all().getFirst(), also) + found(amounts.get()));
      }
      Optional<String> times = onTimes(left, right);
      if (times.isPresent() && side.areAll(TIME_OF_DAY)) {
        return times;
      }
      Optional<List<Sighting>> durations = disagreeing(left, right, DURATION);
      if (durations.isPresent() && side.areAll(DURATION)) {
        return durations.map(it -> durations(it, left.equals(right) ? "" : " on both sides"));
      }
      for (StringKind kind : List.of(NUMERAL, SIGNED_DATE)) {
        Optional<List<Sighting>> pair = disagreeing(left, right, kind);
        if (side.areAll(kind) && pair.isPresent()) {
          List<String> names = nodes.stream().map(it -> firstName(it, kind)).distinct().toList();
          return Optional.of(numbers(kind, names, also) + found(pair.get()));
        }
      }
    }
    String function = left.has(DATE) || right.has(DATE) ? "to-unix-time" : "xs:dateTime";
    String both = left.equals(right) ? "" : " on both sides";
    return loose(left, right)
        .map(StringVerdicts::hours)
        .or(() ->
            disagreeing(left, right, TIMESTAMP).map(pair -> timestamps(pair, function, both)));
  }

  /** Beside times of three parts, those of two may lack their seconds or their hour. */
  private static Optional<String> onTimes(Sightings left, Sightings right) {
    if (!left.has(TIME_OF_DAY) || !right.has(TIME_OF_DAY)) {
      return Optional.empty();
    }
    Sightings both = new Sightings();
    Stream.concat(left.of(TIME_OF_DAY), right.of(TIME_OF_DAY)).forEach(both::add);
    List<Sighting> all = both.all();
    if (all.stream().anyMatch(it -> StringKind.isIrregular(it.form()))) {
      return Optional.of(
          hours(all.stream().filter(it -> StringKind.isIrregular(it.form())).toList()));
    }
    Sighting first = all.getFirst();
    Optional<Sighting> otherWidth =
        all.stream()
            .filter(it -> StringKind.widthOfHour(it.form()) != StringKind.widthOfHour(first.form()))
            .findFirst();
    Optional<Sighting> otherParts =
        all.stream()
            .filter(it -> StringKind.hasSeconds(it.form()) != StringKind.hasSeconds(first.form()))
            .findFirst();
    if (otherParts.isPresent()
        && (otherWidth.isPresent()
            || all.stream().anyMatch(it -> StringKind.lacksHour(it.form())))) {
      return otherParts.map(other -> timesOfTwoLengths(List.of(first, other)));
    }
    return otherWidth.map(other -> hours(List.of(first, other)));
  }

  private static String timesOfTwoLengths(List<Sighting> pair) {
    return ("times of two parts and of three would be compared as text. If the shorter are minutes"
                + " and seconds, make each a duration: xs:dayTimeDuration(replace(replace(%1$s,"
                + " '^\\d+:[\\d.]+$', '0:$0'), '(.*):(.*):(.*)', 'PT$1H$2M$3S')). If they are hours and"
                + " minutes, write '$0:00' for the '0:$0'"
                + AS_TEXT)
            .formatted(name(pair.getFirst()))
        + found(pair);
  }

  private static String durations(List<Sighting> values, String also) {
    boolean hasMonths = values.stream().anyMatch(it -> it.text().matches("[^T]*[YM].*"));
    boolean hasDays = values.stream().anyMatch(it -> it.text().matches(".*[DT].*"));
    boolean hasWeeks = values.stream().anyMatch(it -> it.text().contains("W"));
    String rewrite =
        hasWeeks || (hasMonths && hasDays)
            ? "no cast takes weeks, or months beside days, so give each its length, as in"
                + " if (%1$s = 'P2W') then 14 else ..."
            : "write "
                + (hasMonths ? "xs:yearMonthDuration" : "xs:dayTimeDuration")
                + "(%1$s)"
                + also;
    return ("durations would be ordered as text, where 'PT9M' comes after 'PT1H': "
                + rewrite
                + AS_TEXT)
            .formatted(name(values.getFirst()))
        + found(values);
  }

  /** Where no value is a string, a table has stored such a word as null. */
  static Optional<String> onMissingWord(Sightings nulls, String word) {
    return nulls.all().stream()
        .findFirst()
        .map(value ->
            "no value is a string, so none is '%s', and a missing one is null: write json-type(%s) = 'null', or exists(%2$s otherwise ()) for the others"
                .formatted(Compilation.quoted(word), name(value)));
  }

  private static Optional<List<Sighting>> signedAndPlain(Sightings signed, Sightings plain) {
    return Stream.of(DATE, TIMESTAMP, LOOSE_TIMESTAMP)
        .flatMap(kind -> pair(signed, SIGNED_DATE, plain, kind).stream())
        .findFirst();
  }

  private static String signedAmongPlain(List<Sighting> pair) {
    String name = name(pair.getFirst());
    return ("as text, a date with a signed year comes before all others: for years past 9999 write"
                + " replace(%1$s, '^\\+\\d{5,}', '9999'), or for the year alone %2$s"
                + AS_TEXT)
            .formatted(name, year(name))
        + found(pair);
  }

  /** If both sides have a kind: a value of it that is irregular, or two that differ in form. */
  private static Optional<List<Sighting>> disagreeing(
      Sightings left, Sightings right, StringKind kind) {
    if (!left.has(kind) || !right.has(kind)) {
      return Optional.empty();
    }
    Sightings both = new Sightings();
    Stream.concat(left.of(kind), right.of(kind)).forEach(both::add);
    return Optional.of(both.all().stream().limit(2).toList())
        .filter(it -> it.size() > 1 || StringKind.isIrregular(it.getFirst().form()));
  }

  private static String numbers(StringKind kind, List<String> names, String also) {
    String rewrites =
        names.stream()
            .map(name -> kind == NUMERAL ? "number(" + name + ")" : year(name))
            .collect(Collectors.joining(" and "));
    return (kind == NUMERAL
            ? "quoted numbers would be ordered as text, where '9' comes after '10': write "
            : "dates with signed years would be ordered as text: for the year write ")
        + rewrites
        + also
        + AS_TEXT.formatted(names.getFirst());
  }

  private static String timestamps(List<Sighting> pair, String function, String also) {
    String name = name(pair.getFirst());
    String difference =
        StringKind.isSpaced(pair.getFirst().form()) == StringKind.isSpaced(pair.getLast().form())
            ? "in different time zones"
            : "with a T and with a space";
    String each =
        pair.stream().anyMatch(StringVerdicts::hasOnlyZoneName)
            ? ", with a replace for each zone's name"
            : "";
    return "timestamps %s would be compared as text: write %s(%s)%s"
            .formatted(difference, function, readable(name, pair), each + also)
        + AS_TEXT.formatted(name)
        + found(pair);
  }

  /** What makes a timestamp fit for a cast, which takes no name of a zone. */
  private static String readable(String name, List<Sighting> pair) {
    if (pair.stream().anyMatch(StringVerdicts::hasOnlyZoneName)) {
      return "replace(" + name + ", ' ?EST', '-05:00')";
    }
    if (pair.stream().anyMatch(it -> it.text().matches(".*[+-]\\d{4} [+-]\\d+"))) {
      return "replace(" + name + ", '\\[.*| [A-Z]+$|( \\S+) [+-]\\d+$', '$1')";
    }
    return pair.stream().anyMatch(it -> it.text().matches(".*(]|[+-][0-9:]+ [A-Z]+)"))
        ? "replace(" + name + ", '\\[.*| [A-Z]+$', '')"
        : name;
  }

  private static boolean hasOnlyZoneName(Sighting timestamp) {
    return timestamp
        .text()
        .matches(
            ".{11}[0-9:.]+ ?([A-Z]+T|MS[KD]|WIB|WITA|ChST|MES?Z|[A-Z]\\w*/.*|(UTC|GMT)[+-].*)");
  }

  private static String noDate(Sighting value, String literal) {
    String name = name(value);
    String time = "xs:dateTime('" + withTime(literal) + "')";
    String rewrite =
        switch (value.kind()) {
          case IETF_DATE -> "compare parse-ietf-date(" + name + ") with " + time;
          case NAMED_DATE -> "compare " + parsed(value) + " with " + time;
          case SIGNED_DATE -> "compare the year, " + year(name) + ", with a number";
          case NUMERAL ->
              "compare number(%1$s) with a number, or for seconds since 1970 from-unix-time(%1$s) with "
                      .formatted(name)
                  + time;
          case LOCAL_DATE -> "compare " + byParts(value, " with");
          default -> "to leave such values out, first test matches(" + name + ", '^\\d{4}-\\d\\d')";
        };
    return "a value that doesn't begin as an ISO date would be ordered against one as text: "
        + rewrite
        + "; or write string("
        + name
        + ") to take it as text"
        + found(List.of(value));
  }

  /** For a date whose parts are in another order, or aren't padded. */
  private static String byParts(Sighting date, String link) {
    boolean yearFirst = date.text().matches("(?s)\\d{4}.*");
    String part = "number(tokenize(" + name(date) + ", '\\D')[%d])";
    return (part + " * 10000 + " + part + " * 100 + " + part)
            .formatted(yearFirst ? 1 : 3, yearFirst ? 2 : 1, yearFirst ? 3 : 2)
        + link
        + " a number such as 20180131"
        + (yearFirst ? "" : ", and swap [1] and [2] if the day comes first");
  }

  /** The first moment of a date that may stop anywhere after its month. */
  private static String withTime(String date) {
    if (StringKind.of(StringKind.looseFormOf(Slice.of(date))) == TIMESTAMP) {
      return Compilation.quoted(date);
    }
    return date.matches("(?s).{7}-\\d\\d.*")
        ? date.substring(0, "2018-01-31".length()) + "T00:00:00Z"
        : date.substring(0, "2018-01".length()) + "-01T00:00:00Z";
  }

  private static String year(String name) {
    return "number(replace(" + name + ", '(\\d)-.*', '$1'))";
  }

  private static String firstName(Sightings side, StringKind kind) {
    return name(side.of(kind).findFirst().orElseThrow());
  }

  /** What stands for the value in a rewrite. */
  private static String name(Sighting value) {
    return value.name().matches("\\p{L}[\\p{L}\\p{N}_.-]{0,39}|_[\\p{L}\\p{N}_.-]{1,39}")
        ? value.name()
        : "x";
  }

  private static String found(List<Sighting> values) {
    return values.stream()
        .map(it ->
            "'"
                + Compilation.quoted(it.text())
                + "'"
                + (it.position() == Sightings.NOWHERE
                    ? ""
                    : Compilation.place(it.name(), it.position())))
        .collect(Collectors.joining(" and ", "; found ", ""));
  }
}
