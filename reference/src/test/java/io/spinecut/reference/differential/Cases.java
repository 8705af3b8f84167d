package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.reference.evaluator.Evaluator;
import io.spinecut.reference.evaluator.Outcome;
import io.spinecut.reference.evaluator.TreeNode;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.reference.grammar.Derivation;
import io.spinecut.reference.grammar.Grammar;
import io.spinecut.synthetic.Notation;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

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
              List.of("documents.grammar"),
              Map.of("value", name().toLowerCase(Locale.ROOT), "json-value", jsonValue),
              Map.of());
    }
  }

  private static final Grammar ON_ATTRIBUTES = queryGrammar(true);
  private static final Grammar ON_CHILDREN = queryGrammar(false);

  final Notation notation;
  final List<Derivation> queries = new ArrayList<>();
  private final Source source;

  /** A document's derivation, how it is written out, and the grammar of its queries. */
  private record Source(
      Grammar documents, Derivation document, UnaryOperator<String> writer, Grammar queries) {}

  private Cases(Notation notation, Source source) {
    this.notation = notation;
    this.source = source;
  }

  /** A tree of any form, with values from one of the palettes, and queries of any form. */
  static Cases ofTree(long seed, List<Palette> palettes) {
    return ofTree(seed, palettes, "query");
  }

  /** The same, with FLWOR expressions and recursions that are built on one another. */
  static Cases ofComposed(long seed) {
    return ofTree(seed, List.of(Palette.INTEGER, Palette.BLANK, Palette.DIRTY), "composed");
  }

  private static Cases ofTree(long seed, List<Palette> palettes, String sort) {
    SplittableRandom random = new SplittableRandom(seed);
    int kind = random.nextInt(20);
    Notation notation = kind < 13 ? Notation.XML : kind < 19 ? Notation.JSON : Notation.JSONL;
    Grammar documents = palettes.get(random.nextInt(palettes.size())).documents;
    // One document in ten has enough nodes to fill several words of a mask.
    boolean large = random.nextInt(10) == 0;
    Derivation document =
        documents.derive(
            notation.toString(), large ? random.nextInt(30, 90) : random.nextInt(2, 20), random);
    Grammar queries = queryGrammar(notation);
    return new Cases(notation, new Source(documents, document, text -> text, queries))
        .ask(random, () -> queries.derive(sort, random.nextInt(1, large ? 4 : 8), random));
  }

  /** Records like real ones, and mostly everyday questions. */
  static Cases ofRecords(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Records records = new Records(false, random);
    int size = random.nextInt(10) == 0 ? random.nextInt(30, 90) : random.nextInt(2, 12);
    Derivation document = records.grammar.derive("document", size, random);
    Grammar queries = records.questions(document.toString());
    return new Cases(
            records.notation, new Source(records.grammar, document, records::write, queries))
        .ask(
            random,
            () ->
                queries.derive(
                    random.nextInt(4) == 0 ? "query" : "question", random.nextInt(1, 5), random));
  }

  /** JSON strings that may mean numbers or dates, and queries that order or group them. */
  static Cases ofStrings(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    String[] palettes =
        ("padded counts sometimes-quoted codes numbers-and-words days utc east zones named-months"
                + " signed-years local-dates counts-or-none one-second amounts amounts-and-numbers"
                + " hours named-days loose-times")
            .split(" ", -1);
    String x = palettes[random.nextInt(palettes.length)];
    String y = random.nextBoolean() ? x : palettes[random.nextInt(palettes.length)];
    Grammar grammar = new Grammar(List.of("strings.grammar"), Map.of("x", x, "y", y), Map.of());
    Derivation document = grammar.derive("document", random.nextInt(4, 40), random);
    return new Cases(Notation.JSON, new Source(grammar, document, text -> text, grammar))
        .ask(random, () -> grammar.derive("question", 4, random));
  }

  /** Records with dotted numerals under the name of a version, and under another. */
  static Cases ofVersions(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Notation notation = random.nextInt(3) == 0 ? Notation.XML : Notation.JSON;
    String kind = List.of("strings", "numbers", "words", "flags").get(random.nextInt(4));
    Grammar grammar = new Grammar(List.of("versions.grammar"), Map.of("kind", kind), Map.of());
    Derivation document = grammar.derive(notation.toString(), random.nextInt(4, 30), random);
    return new Cases(notation, new Source(grammar, document, text -> text, grammar))
        .ask(random, () -> grammar.derive("question", 4, random));
  }

  /** Records with times, durations, zones and contents to compare. */
  static Cases ofTimes(long seed, boolean standard) {
    SplittableRandom random = new SplittableRandom(seed);
    Notation notation = standard || random.nextInt(3) == 0 ? Notation.XML : Notation.JSON;
    Map<String, String> palette =
        Map.of(
            "odd", !standard && random.nextInt(4) == 0 ? "dirty" : "clean",
            "cell", standard ? "standard-cell" : "any-cell");
    Grammar grammar = new Grammar(List.of("times.grammar"), palette, Map.of());
    Derivation document = grammar.derive(notation.toString(), random.nextInt(8, 36), random);
    return new Cases(notation, new Source(grammar, document, text -> text, grammar))
        .ask(random, () -> grammar.derive(standard ? "standard" : "question", 5, random));
  }

  /** Two lists of records with keys of one of several kinds, and joins of them. */
  static Cases ofJoins(long seed) {
    return ofLists(seed, "query", 0);
  }

  /** The same lists, with loops inside each record or group. */
  static Cases ofInnerLoops(long seed) {
    return ofLists(seed, "inner-loops", 0);
  }

  /** The same lists, with joins that go on from the results of others. */
  static Cases ofNestedJoins(long seed) {
    return ofLists(seed, "nested-joins", 3);
  }

  private static Cases ofLists(long seed, String sort, int size) {
    SplittableRandom random = new SplittableRandom(seed);
    Notation notation = random.nextInt(4) == 0 ? Notation.XML : Notation.JSON;
    List<String> keys =
        List.of("numbers", "numbers", "strings", "strings", "mixed", "mixed", "truths");
    Map<String, String> palette =
        Map.of(
            "key",
            keys.get(random.nextInt(keys.size())),
            "odd",
            random.nextInt(3) == 0 ? "dirty" : "clean");
    Grammar grammar =
        new Grammar(List.of("joins.grammar", "loops.grammar", "nested.grammar"), palette, Map.of());
    Derivation document = grammar.derive(notation.toString(), random.nextInt(4, 30), random);
    return new Cases(notation, new Source(grammar, document, text -> text, grammar))
        .ask(random, () -> grammar.derive(sort, size, random));
  }

  private Cases ask(RandomGenerator random, Supplier<Derivation> draw) {
    TreeNode tree = TreeReader.read(document().getBytes(UTF_8), notation);
    while (queries.size() < QUERIES) {
      Derivation query = draw.get();
      Outcome outcome = Evaluator.evaluate(query.toString(), tree, MAX_WORK);
      // Many random queries select nothing or fail, which proves little: keep few of those.
      int keptOneIn = isTrivial(outcome) ? 6 : outcome instanceof Outcome.Failure ? 2 : 1;
      if (random.nextInt(keptOneIn) == 0) {
        queries.add(query);
      }
    }
    return this;
  }

  String document() {
    return source.writer.apply(source.document.toString());
  }

  /** One of the same kind, and of some size. */
  String otherDocument(int size, long seed) {
    return source.writer.apply(
        source.documents.derive(notation.toString(), size, new SplittableRandom(seed)).toString());
  }

  static Grammar queryGrammar(Notation notation) {
    return notation == Notation.XML ? ON_ATTRIBUTES : ON_CHILDREN;
  }

  private static Grammar queryGrammar(boolean attributes) {
    return new Grammar(
        List.of("queries.grammar", "composed.grammar"), fields(attributes), Map.of());
  }

  /** The bindings of queries.grammar. */
  static Map<String, String> fields(boolean attributes) {
    String kind = attributes ? "attribute" : "child";
    return Map.of("field", kind + "-field", "label", kind + "-label");
  }

  /** Whether it holds nothing but empty strings and zeros. */
  static boolean isTrivial(Outcome outcome) {
    return outcome.toString().replace('0', ' ').isBlank();
  }

  /** A query and a document, as small as they can get while {@code fails} holds for them. */
  record Minimal(String query, String document) {}

  Minimal shrink(Derivation query, BiPredicate<String, String> fails) {
    Derivation smallQuery = query;
    Derivation smallDocument = source.document;
    for (int round = 0; round < 2; round++) {
      String documentText = source.writer.apply(smallDocument.toString());
      smallQuery = smallQuery.shrink(source.queries, text -> fails.test(text, documentText));
      String queryText = smallQuery.toString();
      smallDocument =
          smallDocument.shrink(
              source.documents, text -> fails.test(queryText, source.writer.apply(text)));
    }
    return new Minimal(smallQuery.toString(), source.writer.apply(smallDocument.toString()));
  }
}
