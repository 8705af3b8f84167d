package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.reference.evaluator.Evaluator;
import io.spinecut.reference.evaluator.Outcome;
import io.spinecut.reference.evaluator.TreeNode;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.synthetic.Notation;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;

/** A random document and the random queries to ask of it, all from one seed. */
final class Cases {
  static final int QUERIES = 20;

  /** Nested paths can take the evaluator, and Saxon, exponential time in the query's length. */
  static final long MAX_WORK = 300_000;

  /** The sorts of values that a document can have. */
  enum Palette {
    INTEGER("integer"),
    FRACTION("fraction"),
    DECIMAL("decimal"),
    HUGE("huge"),
    BLANK("json-blank"),
    DIRTY("json-dirty");

    private final Grammar documents;

    Palette(String jsonValue) {
      documents =
          new Grammar(
              "documents.grammar",
              Map.of("value", name().toLowerCase(Locale.ROOT), "json-value", jsonValue));
    }
  }

  private static final Map<String, Grammar> QUERIES_BY_FIELD = new ConcurrentHashMap<>();

  final Notation notation;
  final Derivation document;
  final List<Derivation> queries = new ArrayList<>();
  private final Grammar documentGrammar;
  private final Grammar queryGrammar;

  Cases(long seed, List<Palette> palettes) {
    SplittableRandom random = new SplittableRandom(seed);
    int kind = random.nextInt(20);
    notation = kind < 13 ? Notation.XML : kind < 19 ? Notation.JSON : Notation.JSONL;
    documentGrammar = palettes.get(random.nextInt(palettes.size())).documents;
    // One document in ten has enough nodes to fill several words of a mask.
    boolean large = random.nextInt(10) == 0;
    document =
        documentGrammar.derive(
            notation.toString(), large ? random.nextInt(30, 90) : random.nextInt(2, 20), random);
    queryGrammar = queryGrammar(notation);
    TreeNode tree = TreeReader.read(document.toString().getBytes(UTF_8), notation);
    while (queries.size() < QUERIES) {
      Derivation query = queryGrammar.derive("query", random.nextInt(1, large ? 4 : 8), random);
      // Most random queries select nothing, which proves little: keep few of those.
      if (random.nextInt(6) == 0
          || !isTrivial(Evaluator.evaluate(query.toString(), tree, MAX_WORK))) {
        queries.add(query);
      }
    }
  }

  static Grammar queryGrammar(Notation notation) {
    return QUERIES_BY_FIELD.computeIfAbsent(
        notation == Notation.XML ? "attribute" : "child",
        field ->
            new Grammar(
                "queries.grammar", Map.of("field", field + "-field", "label", field + "-label")));
  }

  /** Whether it holds nothing but empty strings and zeros. */
  static boolean isTrivial(Outcome outcome) {
    return outcome.toString().replace('0', ' ').isBlank();
  }

  /** A query and a document, as small as they can get while {@code fails} holds for them. */
  record Minimal(String query, String document) {}

  Minimal shrink(Derivation query, BiPredicate<String, String> fails) {
    Derivation smallQuery = query;
    Derivation smallDocument = document;
    for (int round = 0; round < 2; round++) {
      String documentText = smallDocument.toString();
      smallQuery = smallQuery.shrink(queryGrammar, text -> fails.test(text, documentText));
      String queryText = smallQuery.toString();
      smallDocument = smallDocument.shrink(documentGrammar, text -> fails.test(queryText, text));
    }
    return new Minimal(smallQuery.toString(), smallDocument.toString());
  }
}
