package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.reference.differential.Trial.Verdict;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.reference.grammar.Derivation;
import io.spinecut.reference.grammar.Grammar;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import io.spinecut.tree.TileLimits;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Random queries on documents large enough for full tiles, vector loops and sums that overflow. The
 * largest trees are past the evaluator, so there full tiles are held against small ones.
 */
class EngineOnLargeDocumentsTest {
  private static final int MEDIUM_ITEMS = 1_500;
  private static final int LARGE_ITEMS = 70_000;
  private static final int SOME_RECORDS = 700;
  private static final int MANY_RECORDS = 9_000;
  private static final long MAX_WORK = 5_000_000;

  /**
   * What is appended to the weights that end in 3, so that a column is narrow, or only just, or
   * not.
   */
  private static final List<String> TAILS =
      List.of("", "", ".25", "000000", "000000000000000", "00000000000000000000.5");

  @Test
  void randomQueriesAgree() {
    Tally tally = new Tally();
    Seeds.forCases(160, 1, seed -> check(seed, tally));
    tally.conclude("The engine on large documents");
    assertThat(tally.share(Trial.REFUSED)).as("the share refused").isLessThan(0.3);
  }

  @Test
  void everydayQuestionsAgree() {
    Tally tally = new Tally();
    Seeds.forCases(160, 1, seed -> checkRecords(seed, tally));
    tally.conclude("The engine on many records");
    assertThat(tally.share(Trial.ANSWERED)).as("the share answered").isGreaterThan(0.4);
  }

  private static void check(long seed, Tally tally) {
    SplittableRandom random = new SplittableRandom(seed);
    boolean large = seed % 4 == 0;
    Shape shape = Shape.values()[random.nextInt(Shape.RIGHT_COMB.ordinal() + 1)];
    Notation notation = random.nextInt(3) == 0 ? Notation.JSON : Notation.XML;
    var document =
        new SyntheticDocument(shape, notation, large ? LARGE_ITEMS : MEDIUM_ITEMS, 0, seed);
    byte[] text = vary(document, TAILS.get(random.nextInt(TAILS.size())));
    Trial trial = trial(text, notation, large ? 0 : MAX_WORK, random);
    ask(trial, Cases.queryGrammar(notation), "query", random, document.toString(), tally);
  }

  private static void checkRecords(long seed, Tally tally) {
    SplittableRandom random = new SplittableRandom(seed);
    Records records = new Records(true, random);
    String values = records.many(seed % 2 == 0 ? MANY_RECORDS : SOME_RECORDS, random);
    Trial trial = trial(records.write(values).getBytes(UTF_8), records.notation, MAX_WORK, random);
    ask(trial, records.questions(values), "question", random, "seed " + seed, tally);
  }

  private static Trial trial(
      byte[] text, Notation notation, long maxWork, SplittableRandom random) {
    List<Cut> cuts =
        List.of(
            Cut.of(text, notation, text.length),
            Cut.of(text, notation, text.length / 3),
            new Cut(text, notation, text.length / 7, TileLimits.ofRows(random.nextInt(40, 400))));
    return new Trial(TreeReader.read(text, notation), cuts, maxWork);
  }

  private static void ask(
      Trial trial,
      Grammar grammar,
      String sort,
      SplittableRandom random,
      String document,
      Tally tally) {
    for (int i = 0; i < Cases.QUERIES; i++) {
      Derivation query = grammar.derive(sort, random.nextInt(1, 6), random);
      Verdict verdict = trial.judge(query.toString());
      if (verdict.failed()) {
        tally.fail(
            verdict.name(), () -> describe(trial, grammar, query, verdict) + " on " + document);
      } else {
        tally.count(verdict.name());
      }
    }
  }

  private static String describe(Trial trial, Grammar grammar, Derivation query, Verdict verdict) {
    String minimal =
        query.shrink(grammar, text -> trial.judge(text).name().equals(verdict.name())).toString();
    return minimal + ": " + trial.judge(minimal).detail();
  }

  /** Adds the labels and text that the grammar's queries ask about, and larger numbers. */
  private static byte[] vary(SyntheticDocument document, String tail) {
    String text = new String(document.toBytes(), UTF_8);
    String varied =
        document.notation() == Notation.XML
            ? text.replace("3\"", "3" + tail + "\"")
                .replace("<a w", "<a k=\"x\" w")
                .replace("<d w", "<d k=\"xy\" w")
                .replace("</g>", "y</g>")
                .replace("</h>", "x<!--x--></h>")
            : text.replaceAll("3([,}])", "3" + tail + "$1")
                .replace("\"l\":\"a\"", "\"k\":\"x\"")
                .replace("\"l\":\"b\"", "\"b\":\"xy\"")
                .replace("\"l\":\"c\"", "\"a\":{\"w\":2}");
    return varied.getBytes(UTF_8);
  }
}
