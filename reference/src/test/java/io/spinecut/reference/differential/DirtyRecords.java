package io.spinecut.reference.differential;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Two short lists of records for {@code dirty.grammar}. Each member has one usual kind of value in
 * a document. Either a few members have an odd one now and then, or many do in one outlier. That is
 * a row which a rewrite might skip: it often has empty lists, and a key of its own.
 */
final class DirtyRecords {
  private static final String LETTERS = "'B' 'a' 'a' 'b'";
  private static final String NUMERALS = "'8' '9' '10'";
  private static final String DATES = "'2024-01-01' '2025-01-01'";
  private static final String TIMES = "'2024-01-01T10:00:00Z' '2024-01-02T10:00:00Z'";

  /** The kinds of a member's values, as JSON with single quotes and spaces between. */
  private static final Map<String, List<String>> USUAL =
      Map.of(
          "k", List.of(LETTERS, LETTERS, NUMERALS, "9 10 100", "9 10 100", "9.50 1e1", TIMES),
          "n", List.of("0 1 2 2.50"),
          "s", List.of(NUMERALS, NUMERALS, LETTERS, TIMES),
          "t", List.of(NUMERALS, NUMERALS, LETTERS, TIMES),
          "d", List.of(DATES, TIMES),
          "w",
              List.of(
                  "'a,b' 'b,a,a' 'b,'", "'2024-01-01,,2025-01-01' '2024-03-01,'", "'1,10,' '9'"),
          "ok", List.of("true"),
          "version", List.of("'3.10' '3.9'", "3.10 3.9"),
          "twice", List.of("1 2", LETTERS),
          "tags", List.of(LETTERS, LETTERS, "3.10 3.9 1"));

  private static final List<String> ODD =
      List.of(
          "null",
          "null",
          "'n/a'",
          "''",
          "false",
          "10.0",
          "'2024-01-01T11:00:00+01:00'",
          "{'n':1}",
          "['a']");

  private static final List<String> SCALARS =
      List.of("k", "n", "s", "t", "d", "w", "ok", "version");

  /** An odd {@code o} is an array, an odd {@code l} an object, and an odd {@code row} repeats. */
  private static final List<String> MAY_BE_ODD =
      List.of("k", "n", "n", "n", "s", "d", "w", "ok", "tags", "o", "o", "o", "l", "row");

  private final RandomGenerator random;
  private final boolean isXml;
  private final boolean isNested;
  private final int mostTags;
  private final boolean hasOutlier;
  private boolean isOutlier;
  private final Map<String, List<String>> usual = new HashMap<>();
  private final List<String> odd = new ArrayList<>();

  DirtyRecords(RandomGenerator random, boolean isXml) {
    this.random = random;
    this.isXml = isXml;
    isNested = isXml && random.nextBoolean();
    mostTags = random.nextInt(4) == 0 ? 1 : 3;
    hasOutlier = random.nextInt(3) > 0;
    USUAL.keySet().stream()
        .sorted()
        .forEach(it -> usual.put(it, List.of(pick(USUAL.getOrDefault(it, List.of())).split(" "))));
    IntStream.range(0, hasOutlier ? 6 : 3).forEach(_ -> odd.add(pick(MAY_BE_ODD)));
  }

  String rows() {
    return !isXml ? "/json/p/_" : isNested ? "//p" : "/all/p";
  }

  String others() {
    return isXml ? "/all/q" : "/json/q/_";
  }

  /** The step to what a list has. */
  String itemsOf(String list) {
    return isXml ? list : list + "/_";
  }

  String text() {
    String rows = records("p", 3 + random.nextInt(4), 0);
    if (random.nextInt(3) == 0) {
      // The other side then spells the same numbers otherwise.
      usual.computeIfPresent(
          "k", (_, all) -> all.stream().map(it -> it.matches("\\d+") ? it + ".0" : it).toList());
    }
    String others = records("q", 2 + random.nextInt(3), 0);
    return isXml
        ? "<all>" + rows + others + "</all>"
        : "{'p':[%s],'q':[%s]}".formatted(rows, others).replace('\'', '"');
  }

  private String records(String name, int count, int depth) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(id -> record(name, id, depth))
        .collect(Collectors.joining(isXml ? "" : ","));
  }

  private String record(String name, int id, int depth) {
    isOutlier = hasOutlier && depth == 0 && id == 2 && (name.equals("p") || random.nextBoolean());
    boolean isBare = isOutlier && random.nextInt(4) > 0;
    List<String> members = new ArrayList<>(List.of(member("id", String.valueOf(id))));
    SCALARS.stream()
        .filter(_ -> random.nextInt(10) > 0)
        .forEach(it -> members.add(member(it, value(it))));
    if (isOdd("row")) {
      members.add(member("k", pick(List.of("null", value("k")))));
    }
    members.add(member("twice", value("twice")));
    members.add(member("twice", value("twice")));
    members.add(tags(isBare ? 0 : random.nextInt(mostTags + 1)));
    if (depth == 0) {
      String inner =
          String.join(isXml ? "" : ",", member("k", value("k")), member("n", value("n")));
      members.add(
          isXml ? member("o", inner) : (isOdd("o") ? "'o':[{%s}]" : "'o':{%s}").formatted(inner));
      int count = isBare ? 0 : random.nextInt(3);
      boolean isObject = count == 1 && isOdd("l");
      String list = records("l", count, 1);
      members.add(isXml ? list : (isObject ? "'l':%s" : "'l':[%s]").formatted(list));
      if (isNested && name.equals("p") && random.nextInt(3) == 0) {
        members.add(random.nextInt(members.size()), record(name, id, 0));
      }
    }
    return isXml ? member(name, String.join("", members)) : "{" + String.join(",", members) + "}";
  }

  private String tags(int count) {
    List<String> tags = new ArrayList<>();
    for (int left = count; left > 0; left--) {
      tags.add(value("tags"));
    }
    if (count > 0 && isOdd("tags")) {
      tags.add("null");
    }
    return isXml
        ? tags.stream().map(it -> member("tags", it)).collect(Collectors.joining())
        : "'tags':[" + String.join(",", tags) + "]";
  }

  private String member(String name, String value) {
    return isXml
        ? "<%1$s>%2$s</%1$s>".formatted(name, value.equals("null") ? "" : value.replace("'", ""))
        : "'" + name + "':" + value;
  }

  private String value(String name) {
    List<String> values = usual.getOrDefault(name, ODD);
    if (isOdd(name)) {
      return pick(random.nextBoolean() ? ODD : List.of(name.equals("ok") ? "false" : "'n/a'"));
    }
    // No other row has the first key.
    int first = hasOutlier && name.equals("k") ? 1 : 0;
    return isOutlier && first > 0 ? values.getFirst() : pick(values.subList(first, values.size()));
  }

  private boolean isOdd(String name) {
    return odd.contains(name) && (hasOutlier ? isOutlier : random.nextInt(6) == 0);
  }

  private String pick(List<String> values) {
    return values.get(random.nextInt(values.size()));
  }
}
