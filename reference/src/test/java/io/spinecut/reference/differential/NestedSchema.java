package io.spinecut.reference.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.random.RandomGenerator;

/**
 * A member of records with nested objects and lists, drawn at random. Few names serve many paths. A
 * member may be missing, null, empty, repeated, or of another type than usual, and some objects
 * have keys that are data.
 *
 * @param percent how many of a hundred parents have it
 * @param oddity about how many of a hundred are not as usual
 */
record NestedSchema(
    String name,
    int percent,
    int oddity,
    boolean isList,
    Values values,
    List<NestedSchema> members) {
  /** What the leaves hold. */
  enum Values {
    SMALL,
    LONG,
    DOUBLE,
    WORD,
    ID,
    DAY;

    boolean areNumbers() {
      return compareTo(WORD) < 0;
    }

    String draw(RandomGenerator random) {
      return switch (this) {
        case SMALL -> Integer.toString(random.nextInt(-2, 9));
        case LONG -> Long.toString(random.nextLong(-1L << 61, Long.MAX_VALUE));
        case DOUBLE -> Double.toString(9 * Math.pow(random.nextDouble(), 3));
        case WORD -> List.of("x", "y", "xy", "").get(random.nextInt(4));
        case ID -> "x" + random.nextInt(100_000);
        case DAY -> "2024-03-1" + random.nextInt(10);
      };
    }
  }

  static NestedSchema draw(RandomGenerator random) {
    return draw("e", 0, random.nextInt(3) * 5, random);
  }

  private static NestedSchema draw(String name, int depth, int oddity, RandomGenerator random) {
    List<NestedSchema> members = new ArrayList<>();
    for (String other :
        random.nextInt(4) >= depth ? List.of("a", "b", "c", "d") : List.<String>of()) {
      if (depth == 0 || random.nextInt(5) < 3) {
        members.add(draw(other, depth + 1, oddity, random));
      }
    }
    return new NestedSchema(
        name,
        List.of(100, 100, 100, 80, 50, 4).get(random.nextInt(6)),
        random.nextBoolean() ? 0 : oddity,
        depth > 0 && random.nextInt(3) == 0,
        Values.values()[Math.max(0, random.nextInt(-2, Values.values().length))],
        members);
  }

  /** A JSON value for this member. */
  String json(RandomGenerator random) {
    return isList && !isOdd(random) ? array(random) : item(random);
  }

  private String array(RandomGenerator random) {
    StringJoiner items = new StringJoiner(",", "[", "]");
    for (int left = length(random); left > 0; left--) {
      items.add(item(random));
    }
    return items.toString();
  }

  private String item(RandomGenerator random) {
    if (isOdd(random)) {
      return List.of("null", "{}", "[]", "7", "\"y\"", "true", "[[1,2],[3]]", "{\"a\":1}")
          .get(random.nextInt(8));
    }
    if (members.isEmpty()) {
      return values.areNumbers() ? values.draw(random) : '"' + values.draw(random) + '"';
    }
    StringJoiner object = new StringJoiner(",", "{", "}");
    present(random).forEach(it -> object.add('"' + it.name + "\":" + it.json(random)));
    return object.toString();
  }

  /** Its elements, of which a list has any number. */
  String xml(String space, RandomGenerator random) {
    StringBuilder text = new StringBuilder();
    for (int left = isList ? length(random) : 1; left > 0; left--) {
      text.append('<').append(name);
      text.append(percent == 80 && random.nextBoolean() ? " k='" + random.nextInt(4) + "'>" : ">");
      text.append(members.isEmpty() ? values.draw(random) : space);
      text.append(isOdd(random) ? List.of("<!--1-->", "2", "<a/>").get(random.nextInt(3)) : "");
      present(random).forEach(it -> text.append(it.xml(space, random)));
      text.append("</").append(name).append('>').append(space);
    }
    return text.toString();
  }

  private List<NestedSchema> present(RandomGenerator random) {
    List<NestedSchema> present = new ArrayList<>();
    for (NestedSchema member : members) {
      if (random.nextInt(100) < member.percent) {
        present.add(member);
      }
      if (member.isOdd(random) && member.percent < 100) {
        present.addFirst(member);
      }
    }
    for (int left = hasDataKeys() ? random.nextInt(9) : 0; left > 0; left--) {
      NestedSchema leaf = new NestedSchema("a", 50, 0, false, Values.SMALL, List.of());
      present.add(
          new NestedSchema("p" + random.nextInt(200), 100, 0, false, values, List.of(leaf)));
    }
    return present;
  }

  private boolean hasDataKeys() {
    return percent == 50 && members.size() == 2;
  }

  /** A list of leaves may span several words of a mask. */
  private int length(RandomGenerator random) {
    return random.nextInt(members.isEmpty() && random.nextInt(60) == 0 ? 150 : 4);
  }

  private boolean isOdd(RandomGenerator random) {
    return random.nextInt(100) < oddity;
  }
}
