package io.spinecut.reference.differential;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Random records with keys that repeat, flat or in threads, for {@code keyed.grammar}. */
final class KeyedRecords {
  private static final int DEEPEST = 4;
  private static final List<String> WORDS =
      List.of("\"a\"", "\"b\"", "\"B\"", "\"\"", "\" \"", "\"é<&'\"", "\"😀\"", "\"ｱ\"", "null");
  private static final List<String> TIMES =
      List.of("\"2024-01-01T10:00:00Z\"", "\"2024-01-02T10:00:00.5Z\"", "\"2024-01-02T10:00:00Z\"");
  private static final List<List<String>> KEYS =
      List.of(
          WORDS,
          WORDS,
          WORDS,
          TIMES,
          List.of("\"9\"", "\"10\"", "\"3.10\"", "\"3.9\"", "null"),
          List.of("9", "10", "-1", "2.5", "12345678901234567890123", "null"),
          List.of("9.50", "20.0", "1e2", "-0", "0.5"),
          List.of("true", "false", "null"),
          List.of("7", "7.0", "8"),
          List.of("7", "\"7\"", "\"a\""),
          List.of("\"2024-01-01T10:00:00Z\"", "\"2024-01-01T11:00:00+01:00\"", "\"a\""));

  /** What an irregular document has in a few of its records. */
  private enum Quirk {
    ARRAY_FOR_OBJECT,
    OBJECT_FOR_ARRAY,
    ARRAY_FOR_ITEM,
    WORDS_AMONG_NUMERALS,
    WORD_FOR_NUMBER
  }

  private final RandomGenerator random;
  private final boolean isXml;
  private final boolean isNested;
  private final boolean isOdd;
  private final boolean isIrregular;

  /** Few, so that some queries get past them. */
  private final Set<Quirk> quirks = EnumSet.noneOf(Quirk.class);

  private final List<String> keys;
  private final String idForm;
  private int ids;

  KeyedRecords(RandomGenerator random, boolean isXml) {
    this(random, isXml, false);
  }

  /**
   * @param isIrregular whether it is a short one with {@link Quirk}s, empty lists, and the members
   *     of {@code keyed-irregular.grammar}
   */
  KeyedRecords(RandomGenerator random, boolean isXml, boolean isIrregular) {
    this.isIrregular = isIrregular;
    this.random = random;
    this.isXml = isXml;
    isNested = random.nextBoolean();
    isOdd = random.nextInt(3) == 0;
    keys = KEYS.get(random.nextInt(KEYS.size()));
    for (int left = isIrregular ? 2 : 0; left > 0; left--) {
      quirks.add(Quirk.values()[random.nextInt(Quirk.values().length)]);
    }
    idForm = pick(List.of("%d", "\"%d\"", "\"k%d\"", "\"2024-01-%02d\""));
  }

  String rows() {
    if (isXml) {
      return isNested ? "//p" : "/all/p";
    }
    return isNested ? "//kids/_" : "/json/kids/_";
  }

  /** The path to some more records, in which none is nested. */
  String others() {
    return isXml ? "/all/more/q" : "/json/more/_";
  }

  String text() {
    String records = records(5 + random.nextInt(isIrregular ? 5 : 40), 0);
    ids = 0;
    String more = records(1 + random.nextInt(8), DEEPEST);
    return isXml
        ? "<all xmlns='urn:all'>%s<more>%s</more></all>"
            .formatted(records, more.replaceAll("(</?)p\\b", "$1q"))
        : "{\"kids\":[%s],\"more\":[%s]}".formatted(records, more);
  }

  private String records(int count, int depth) {
    return IntStream.range(0, count)
        .mapToObj(_ -> record(depth))
        .collect(Collectors.joining(isXml ? "\n" : ","));
  }

  private String record(int depth) {
    List<String> members = new ArrayList<>();
    if (isNested && depth < DEEPEST && random.nextInt(3) == 0) {
      String kids = records(1 + random.nextInt(2), depth + 1);
      members.add(isXml ? kids : "\"kids\":[" + kids + "]");
    }
    add(members, "id", pick(List.of("1", "2", "3", "10")));
    add(members, "pk", id(++ids));
    add(members, "fk", id(1 + random.nextInt(12)));
    add(members, "ref", pick(keys));
    add(
        members,
        "n",
        (isOdd && rarely()) || has(Quirk.WORD_FOR_NUMBER)
            ? "\"n/a\""
            : pick(List.of("0", "1", "2.50", "5", "null")));
    add(members, "t", isOdd && rarely() ? "\"2024-01-01T11:00:00+01:00\"" : pick(TIMES));
    add(members, "ok", pick(List.of("true", isOdd ? "false" : "true")));
    add(members, "app_version", pick(List.of("\"3.10\"", "\"3.9\"")));
    add(members, "twice", "1");
    add(members, "twice", "4");
    if (isIrregular) {
      addStrings(members);
    }
    members.add(tags());
    members.add(lines());
    if (!rarely()) {
      members.add(!isXml && rarely() ? "\"o\":null" : wideMember());
    }
    String key = pick(keys);
    if (isXml) {
      String attribute = rarely() ? "" : " u=\"" + asXml(key) + "\"";
      return "<p" + attribute + ">" + String.join("", members) + "</p>";
    }
    add(members, "u", key);
    return "{" + String.join(",", members) + "}";
  }

  /** Quoted numbers, and a spelling of one of the {@link #TIMES}. */
  private void addStrings(List<String> members) {
    List<String> strings =
        has(Quirk.WORDS_AMONG_NUMERALS)
            ? List.of("\"w\"", "\"z\"")
            : List.of("\"8\"", "\"9\"", "\"10\"");
    add(members, "a", pick(strings));
    add(members, "b", pick(strings));
    add(members, "at", pick(List.of("\"2024-01-01T10:00:00.000Z\"", "\"2024-01-02T10:00:00Z\"")));
  }

  private boolean has(Quirk quirk) {
    return quirks.contains(quirk) && rarely();
  }

  private String id(int number) {
    if (isOdd && random.nextInt(20) == 0) {
      return pick(List.of("1.0", "\"1\"", "\"\"", "\" \"", "\"k1\""));
    }
    return rarely() ? "null" : idForm.formatted(number);
  }

  private String lines() {
    List<String> lines = new ArrayList<>();
    for (int left = random.nextInt(3); left > 0; left--) {
      List<String> members = new ArrayList<>();
      add(members, "sku", pick(keys));
      add(members, "n", has(Quirk.WORD_FOR_NUMBER) ? "\"n/a\"" : pick(List.of("0", "2", "7")));
      if (isIrregular) {
        addStrings(members);
        members.add(tags());
      }
      add(members, "fk", id(1 + random.nextInt(12)));
      lines.add(
          isXml
              ? "<line>" + String.join("", members) + "</line>"
              : (has(Quirk.ARRAY_FOR_ITEM) ? "[{%s}]" : "{%s}")
                  .formatted(String.join(",", members)));
    }
    if (!isXml && lines.size() == 1 && quirks.contains(Quirk.OBJECT_FOR_ARRAY) && rarely()) {
      return "\"lines\":" + lines.getFirst();
    }
    return isXml ? String.join("", lines) : "\"lines\":[" + String.join(",", lines) + "]";
  }

  private String tags() {
    List<String> tags = List.of("p", "q", "r").subList(random.nextInt(isIrregular ? 4 : 3), 3);
    return isXml
        ? tags.stream().map(it -> "<tags>" + it + "</tags>").collect(Collectors.joining())
        : tags.stream()
            .map(it -> '"' + it + '"')
            .collect(Collectors.joining(",", "\"tags\":[", "]"));
  }

  private String wideMember() {
    List<String> members = new ArrayList<>();
    add(members, "c", pick(List.of("\"x\"", "\"y\"", "null")));
    add(members, "prose", "\"" + "word ".repeat(80) + "\"");
    add(members, "z", pick(List.of("1", "3")));
    return isXml
        ? "<o>" + String.join("", members) + "</o>"
        : (has(Quirk.ARRAY_FOR_OBJECT) ? "\"o\":[{%s}]" : "\"o\":{%s}")
            .formatted(String.join(",", members));
  }

  /** Now and then it leaves the member out. */
  private void add(List<String> members, String name, String json) {
    if (!rarely() && !(isXml && name.equals("pk") && json.equals("null"))) {
      members.add(
          isXml ? "<%s>%s</%s>".formatted(name, asXml(json), name) : "\"" + name + "\":" + json);
    }
  }

  private static String asXml(String json) {
    return json.equals("null")
        ? ""
        : json.replace("\"", "").replace("&", "&amp;").replace("<", "&lt;");
  }

  private boolean rarely() {
    return random.nextInt(8) == 0;
  }

  private String pick(List<String> values) {
    return values.get(random.nextInt(values.size()));
  }
}
