package io.spinecut.tree;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;

/** Builds documents as tokens, by hand or at random. */
final class Documents {
  private static final List<String> ODD_VALUES =
      List.of(
          "",
          " ",
          "\n  ",
          "-0",
          "007",
          "+5",
          "1.",
          ".5",
          " 12 ",
          "1e3",
          "25E-3",
          "1.50",
          "0.0",
          "NaN",
          "1e",
          "--1",
          "1.2.3",
          "été €𝄞",
          "999999999999999999",
          "-0.000000000000000001");

  private static final List<Function<Random, String>> VALUE_KINDS =
      List.of(
          random -> Integer.toString(random.nextInt(2001) - 1000),
          random -> random.nextInt(100) + "." + random.nextInt(100),
          random -> Long.toString(random.nextLong() >> random.nextInt(5, 64)),
          random -> "key" + random.nextInt(random.nextBoolean() ? 3 : 60),
          random -> "text " + Long.toHexString(random.nextLong()),
          random -> random.nextInt(50) == 0 ? "n/a" : Integer.toString(random.nextInt(100_000)),
          random -> random.nextInt(20) == 0 ? "123456789012345678901234567890.5" : "1",
          random -> ODD_VALUES.get(random.nextInt(ODD_VALUES.size())));

  private final List<Token> tokens = new ArrayList<>(List.of(Token.open(Token.DOCUMENT)));
  private final ArrayDeque<Label> open = new ArrayDeque<>(List.of(Token.DOCUMENT));

  Documents open(String name) {
    return open(Token.element(name));
  }

  Documents open(Label label) {
    open.push(label);
    tokens.add(Token.open(label));
    return this;
  }

  Documents attribute(String name, String value) {
    tokens.add(Token.attribute(name, value));
    return this;
  }

  Documents content(Label label, String... parts) {
    open(label);
    for (String part : parts) {
      if (!part.isEmpty()) {
        tokens.add(Token.content(label, part));
      }
    }
    return close();
  }

  Documents text(String text) {
    return text.isEmpty() ? this : content(Token.TEXT, text);
  }

  Documents close() {
    tokens.add(Token.close(open.pop()));
    return this;
  }

  /** Closes whatever is open. */
  List<Token> finish() {
    while (!open.isEmpty()) {
      close();
    }
    return tokens;
  }

  /** A spine with or without a leaf before and after each of its nodes' child. */
  static List<Token> spine(int depth, boolean before, boolean after) {
    Documents document = new Documents();
    for (int level = 0; level < depth; level++) {
      document.open("s" + level % 5).attribute("w", Integer.toString(level % 1999 - 999));
      if (before) {
        document.open("before").text(Integer.toString(level)).close();
      }
    }
    for (int level = depth - 1; level >= 0; level--) {
      if (after) {
        document.open("after").text(Integer.toString(level)).close();
      }
      document.close();
    }
    return document.finish();
  }

  /** The seed also chooses the shape, the number of names and each name's kind of value. */
  static List<Token> random(Random random, int steps) {
    Documents document = new Documents();
    int names = List.of(1, 3, 9, 40, 1500).get(random.nextInt(5));
    int attributeNames = List.of(1, 2, 5, 900).get(random.nextInt(4));
    double attributeChance = List.of(0.02, 0.5, 0.9, 1.0).get(random.nextInt(4));
    double noteChance = random.nextBoolean() ? 0 : 0.1;
    boolean typed = random.nextInt(4) == 0;
    boolean shuffled = random.nextBoolean();
    int salt = random.nextInt(VALUE_KINDS.size());
    double openChance = 0.5;
    for (int step = 0; step < steps; step++) {
      if (random.nextInt(Math.max(1, steps / 6)) == 0) {
        openChance = List.of(0.05, 0.3, 0.5, 0.7, 0.95).get(random.nextInt(5));
      }
      if (random.nextDouble() < noteChance) {
        document.randomContent(random);
      } else if (document.open.size() > 1 && random.nextDouble() > openChance) {
        document.close();
      } else {
        int name = random.nextInt(1 + random.nextInt(names));
        JsonType type = typed ? JsonType.values()[1 + random.nextInt(3)] : JsonType.NONE;
        document.open(
            new Label(NodeKind.ELEMENT, (name % 3 == 2 ? "a-rather-long-näme" : "e") + name, type));
        List<Integer> keys =
            new ArrayList<>(random.ints(3, 0, attributeNames).boxed().distinct().sorted().toList());
        if (shuffled) {
          Collections.shuffle(keys, random);
        }
        for (int key : keys) {
          if (random.nextDouble() < attributeChance) {
            document.attribute("k" + key, value(random, key + salt));
          }
        }
        if (random.nextInt(3) == 0) {
          document.text(value(random, name + salt)).close();
        }
      }
    }
    return document.finish();
  }

  /**
   * Records that nest, with fields before and after their children. A few fields are odd: repeated,
   * of another type, empty, with an attribute or with children. The seed also chooses the number of
   * names, how regular their order is, and whether there is whitespace.
   */
  static List<Token> records(Random random, int steps) {
    Documents document = new Documents();
    int names = List.of(1, 4, 12, 200).get(random.nextInt(4));
    boolean typed = random.nextBoolean();
    boolean shuffled = random.nextInt(3) == 0;
    int indents = typed ? 0 : random.nextInt(12);
    double oddChance = List.of(0.0, 0.01, 0.1).get(random.nextInt(3));
    double openChance = List.of(0.1, 0.5, 0.6, 0.95).get(random.nextInt(4));
    JsonType container = typed ? JsonType.OBJECT : JsonType.NONE;
    for (int left = steps; left > 0; left--) {
      boolean opens = document.open.size() < 3 || random.nextDouble() < openChance;
      if (opens) {
        document.open(new Label(NodeKind.ELEMENT, "r" + random.nextInt(names), container));
      } else {
        document.close();
      }
      for (int field = opens ? 0 : random.nextInt(2) * 3; field < names; field++) {
        if (random.nextInt(3) > (opens ? 0 : 1) && field % 2 == (opens ? 0 : 1)) {
          document.text(indents == 0 ? "" : "\n" + " ".repeat(random.nextInt(indents)));
          int name = shuffled ? random.nextInt(names) : field;
          document.randomField(random, name, typed, random.nextDouble() < oddChance);
          left--;
        }
      }
      document.text(
          indents == 0 || document.tokens.getLast().type() == Token.Type.OPEN ? "" : "\t");
    }
    return document.finish();
  }

  private void randomField(Random random, int name, boolean typed, boolean odd) {
    JsonType type = JsonType.values()[3 + (odd || name % 5 == 4 ? random.nextInt(4) : name % 2)];
    Label label = new Label(NodeKind.ELEMENT, "f" + name, typed ? type : JsonType.NONE);
    open(label);
    switch (odd ? random.nextInt(5) : -1) {
      case 0 -> attribute("k", "1");
      case 1 -> open("inner").close();
      case 2 -> close().open(label);
      case 3 -> content(Token.COMMENT, "note");
      default -> {}
    }
    text(type == JsonType.NULL ? "" : value(random, name)).close();
  }

  private void randomContent(Random random) {
    String first = value(random, random.nextInt(100));
    String second = random.nextBoolean() ? "" : value(random, random.nextInt(100));
    switch (random.nextInt(3)) {
      case 0 -> content(Token.COMMENT, first, second);
      case 1 ->
          content(
              new Label(NodeKind.PROCESSING_INSTRUCTION, "e" + random.nextInt(2), JsonType.NONE),
              first,
              second);
      default -> content(Token.TEXT, "t" + first, second);
    }
  }

  private static String value(Random random, int kind) {
    return VALUE_KINDS.get(kind % VALUE_KINDS.size()).apply(random);
  }
}
