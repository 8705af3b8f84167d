package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.spinecut.reference.evaluator.Evaluator;
import io.spinecut.reference.evaluator.Outcome;
import io.spinecut.reference.evaluator.TreeNode;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.reference.grammar.Grammar;
import io.spinecut.reference.grammar.Grammar.Token;
import io.spinecut.synthetic.Notation;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A schema with the traits of real data, drawn for one document: its records, and the everyday
 * questions about them. A document is derived as a list of JSON values, and then written out.
 */
final class Records {
  /** More than a document's census holds. */
  private static final int MANY_KEYS = 1_100;

  private static final long NEW_YEAR = Instant.parse("2024-01-01T00:00:00Z").getEpochSecond();
  private static final int DAY = 86_400;

  private static final Map<String, Token> TOKENS =
      Map.of(
          "integer", random -> Integer.toString(integer(random)),
          "decimal", random -> integer(random) + pick(random, "", ".0", ".5", ".25", ".10", "e1"),
          "long", random -> Long.toString(random.nextLong(1L << 53, Long.MAX_VALUE)),
          "double", random -> Double.toString(Math.pow(random.nextDouble(), 3)),
          "uuid", random -> new UUID(random.nextLong(), random.nextLong()).toString(),
          "user", random -> "u" + random.nextInt(3_000),
          "rare-key", random -> "p" + random.nextInt(random.nextBoolean() ? 3 : 5_000),
          "timestamp", Records::timestamp,
          "members", _ -> manyMembers());

  final Notation notation;
  final Grammar grammar;
  private final String nesting;
  private final boolean attributes;

  Records(boolean large, RandomGenerator random) {
    notation = pick(random, Notation.XML, Notation.JSON, Notation.JSONL);
    nesting = pick(random, "flat", "threads", "threads", "chains");
    attributes = notation == Notation.XML && random.nextInt(4) == 0;
    String layout = pick(random, "narrow", "early", "late", "loose");
    Map<String, String> bindings =
        Map.of(
            "records",
            nesting,
            "before",
            layout + "-before",
            "after",
            layout + "-after",
            "weight",
            pick(random, "integer", "integer", "decimal", "nullable", "mixed"),
            "oddity",
            random.nextBoolean() ? "nothing" : large ? "hardly-ever" : "seldom",
            "vocabulary",
            random.nextInt(large ? 4 : 16) == 0 ? "many-keys" : "nothing");
    grammar = new Grammar(List.of("records.grammar"), bindings, TOKENS);
  }

  /** That many records, written one after another, since a derivation recurses on its depth. */
  String many(int count, RandomGenerator random) {
    boolean lists = nesting.equals("threads");
    int descents = nesting.equals("flat") ? 0 : pick(random, 300, 480, 500, 999);
    StringBuilder values = new StringBuilder();
    int depth = 0;
    for (int left = count - 1; left >= 0; left--) {
      values.append('{').append(grammar.derive("before", 0, random));
      if (left > 0 && random.nextInt(1_000) < descents) {
        values.append(lists ? ",\"a\":[" : ",\"a\":");
        depth++;
        continue;
      }
      values.append(',').append(grammar.derive("after", 0, random)).append('}');
      for (; depth > 0 && (left == 0 || !lists || random.nextBoolean()); depth--) {
        values.append(lists ? "]," : ",").append(grammar.derive("after", 0, random)).append('}');
      }
      values.append(left > 0 ? "," : "");
    }
    return grammar.derive("vocabulary", 0, random) + values.toString();
  }

  /** The document that holds these values, which have commas between them. */
  String write(String values) {
    return switch (notation) {
      case JSON -> "[" + values + "]";
      case JSONL -> lines(values);
      case XML -> new XmlWriter(attributes).write(tree("{\"a\":[" + values + "]}"));
    };
  }

  /** The queries of both grammars, with constants that occur among these values. */
  Grammar questions(String values) {
    boolean xml = notation == Notation.XML;
    boolean lists = !xml && !nesting.equals("chains");
    Map<String, String> bindings = new HashMap<>(Cases.fields(attributes));
    bindings.put("@", attributes ? "at-sign" : "nothing");
    bindings.put("top", xml ? "xml-top" : "json-top");
    bindings.put("record", lists ? "item" : "a");
    bindings.put("replies", lists ? "a-items" : "a");
    bindings.put("above", lists ? "grandparent" : "parent");
    bindings.put("each", xml ? "nothing" : "items");
    TreeNode tree = tree("[" + values + "]");
    return new Grammar(
        List.of("queries.grammar", "everyday.grammar"),
        bindings,
        Map.of(
            "some-id", among(tree, "//id[json-type(.) = 'number']/string()", "1"),
            "some-ratio", among(tree, "//ratio/string()", "0.5"),
            "some-uuid", among(tree, "//uuid/string()", "none"),
            "some-name", among(tree, "//k/string()", "x"),
            "some-key", among(tree, "//*/name()[starts-with(., 'p')]", "p0")));
  }

  private static Token among(TreeNode tree, String query, String absent) {
    List<String> found = new ArrayList<>(List.of(absent));
    ((Outcome.Rows) Evaluator.evaluate(query, tree))
        .rows()
        .forEach(row -> found.add(Outcome.Rows.print(row.getFirst())));
    return random -> found.get(random.nextInt(found.size()));
  }

  private static TreeNode tree(String json) {
    return TreeReader.read(json.getBytes(UTF_8), Notation.JSON);
  }

  /** No string in the grammar holds a brace. */
  private static String lines(String values) {
    char[] text = values.toCharArray();
    int depth = 0;
    for (int i = 0; i < text.length; i++) {
      switch (text[i]) {
        case '{' -> depth++;
        case '}' -> depth--;
        default -> text[i] = depth == 0 ? '\n' : text[i];
      }
    }
    return new String(text) + "\n";
  }

  /** Mostly small, with a long tail. */
  private static int integer(RandomGenerator random) {
    return random.nextInt(20) == 0 ? random.nextInt(100_000) : random.nextInt(-3, 13);
  }

  private static String timestamp(RandomGenerator random) {
    int spread = random.nextBoolean() ? DAY : 400 * DAY;
    Instant instant = Instant.ofEpochSecond(NEW_YEAR + random.nextInt(-spread, spread));
    return DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
        instant
            .plusMillis(pick(random, 0, 0, 0, 120))
            .atOffset(ZoneOffset.ofHours(pick(random, 0, 0, 0, -5, 2))));
  }

  private static String manyMembers() {
    return IntStream.range(0, MANY_KEYS)
        .mapToObj(key -> "\"p" + key + "\":1")
        .collect(joining(","));
  }

  @SafeVarargs
  private static <T> T pick(RandomGenerator random, T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
