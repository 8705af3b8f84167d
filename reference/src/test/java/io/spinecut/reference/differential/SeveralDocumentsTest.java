package io.spinecut.reference.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.query.Query;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.syntax.Parser;
import io.spinecut.reference.differential.Trial.Verdict;
import io.spinecut.reference.evaluator.Evaluator;
import io.spinecut.reference.evaluator.Outcome;
import io.spinecut.reference.evaluator.TreeNode;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.synthetic.Notation;
import io.spinecut.tree.DocumentList;
import io.spinecut.tree.DocumentList.Entry;
import io.spinecut.tree.error.SpinecutException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Random queries whose paths start in any of four versions, of which two share their chunks. */
class SeveralDocumentsTest {
  private static final List<Entry> VERSIONS =
      List.of(new Entry("a", 1), new Entry("b-1", 1), new Entry("b-1", 3), new Entry("b-2", 1));
  private static final List<String> STARTS =
      List.of(
          "",
          "doc('a')",
          "doc('b-1')",
          "doc('b-1', 1)",
          "doc('b-2')",
          "collection('b-*')",
          "collection('*')");

  @Test
  void treesAgree() {
    check("trees", 800, 0.15, seed -> Cases.ofTree(seed, List.of(Cases.Palette.values())));
  }

  @Test
  void recordsAgree() {
    check("records", 300, 0.15, Cases::ofRecords);
  }

  @Test
  void joinsAgree() {
    check("joins", 140, 0.15, Cases::ofJoins);
  }

  @Test
  void aSecondKeyCannotFailOnItemsThatTheFirstLeavesUnpaired() {
    String document = "{'a':[{'j':2,'k':'true'}],'b':[{'j':2,'k':3}]}".replace('\'', '"');
    String join =
        "for $a in /json/a/_, $b in /json/b/_ where $a/j + 1 = $b/j and $a/k = $b/(k, o/k) return 1";
    assertThat(Trial.of(document, Notation.JSON, IntStream.of(9)).judge(join).name())
        .isEqualTo(Trial.EQUAL + ", and empty or 0");
  }

  @Test
  void lookUpsInASmallerDocumentAgree() {
    Tally tally = new Tally();
    Seeds.forCases(
        100,
        seed -> {
          Cases cases = Cases.ofJoins(seed);
          // Its one or two records seldom share a key.
          String small = cases.otherDocument(1 + (int) (seed % 3), seed);
          List<Trial> documents =
              Stream.of(small, cases.document(), small, small)
                  .map(it -> Trial.of(it, cases.notation, IntStream.of(it.length() / 3)))
                  .toList();
          Trial trial = together(documents, 1, at -> 4 * at, 2);
          for (var query : cases.queries) {
            String text =
                query
                    .toString()
                    .replace("/json/b/", "doc('a')/json/b/")
                    .replaceAll("/json/a/|//_\\[s]", "doc('b-1', 1)$0");
            note(
                trial.judge(text),
                () -> "%s on %s and %s, seed %d".formatted(text, cases.document(), small, seed),
                tally);
          }
        });
    tally.conclude("Look-ups in a smaller document");
    assertThat(tally.share(Trial.ANSWERED)).as("the share answered").isGreaterThan(0.3);
  }

  private static void note(Verdict verdict, Supplier<String> what, Tally tally) {
    if (verdict.failed() || verdict.name().matches(System.getProperty("spinecut.show", ""))) {
      tally.fail(verdict.name(), () -> verdict.detail() + ": " + what.get().replace("\n", "\\n"));
    } else {
      tally.count(verdict.name());
    }
  }

  @Test
  void stringsThatMeanSomethingElseAgree() {
    check("strings", 410, 0.15, Cases::ofStrings);
  }

  @Test
  void composedQueriesAgree() {
    check("composed queries", 400, 0.25, Cases::ofComposed);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          string-join(collection('*') ! document-uri(.), ' ') => a b-1 b-2
          base-uri((//k)[1]) || count(document-uri(/*)) => b-10
          string-join(for $k in collection('*')//k group by $d := base-uri($k) return $d || ':' || sum($k), ' ') => a:3 b-1:6 b-2:9
          doc('b-1', 1) is (/) and not(doc('b-1') is (/)) and doc('a') << doc('b-2') => true
          count(doc('a')//k | collection('*')//k | //k) => 9
          sum(doc('b-2')//k[. = /r/k[1]]) => 4
          sum(collection('*')//k[. = /*/k[1]]) => 4
          count(distinct-values(collection('*')//k/random())) => 7
          sum(collection('b-*') ! count(//k)) => 5
          count(collection('*')//k/following::k) || count(doc('a')//k/preceding::k) => 41
          string(root((doc('b-2')//k)[1])/*/name()) => r
          sum(for $u in doc('b-1')/json/_, $p in doc('a')/json/_ where $u/k = $p/k return $p/k) => 3
          count(doc('b-2')/r/k[. - 2 = doc('b-1')/json/_/k]) => 2
          """)
  void examplesGiveTheseAnswers(String query, String answer) {
    List<Trial> documents =
        Stream.of(
                "[{'k':1},{'k':2}]",
                "[{'k':7},{'k':8}]",
                "[{'k':1},{'k':2},{'k':3}]",
                "<r><k>4</k><k>5</k></r>")
            .map(it ->
                Trial.of(
                    it.replace('\'', '"'),
                    it.startsWith("<") ? Notation.XML : Notation.JSON,
                    IntStream.of(9)))
            .toList();
    Trial trial = together(documents, 1, at -> at, 5);
    assertThat(Evaluator.evaluate(query, trial.tree())).hasToString(answer);
    assertThat(trial.judge(query)).isEqualTo(new Verdict(Trial.ANSWERED, ""));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          count(for $a in /json/_, $b in doc('b-2')//e where $a/t = $b/@t return 1) => 5
          count(for $b in doc('b-2')//e, $a in /json/_ where $b/@t = $a/t return 1) => 5
          count(for $a in doc('b-2')//e, $b in doc('b-2')//e where $a/@t = $b/@t return 1) => 3
          count(//_[t != doc('b-2')//e[1]/@t]) => 1
          count(//_[utc >= doc('b-2')//e[2]/@t]) => 2
          count(//_[t = string(doc('b-2')//e[2]/@t)]) => 1
          count(//_[t >= doc('b-2')//e[2]/@t]) => MISLEADING_STRING
          count(//_[t = doc('b-2')/r/@day]) => MISLEADING_STRING
          """)
  void aTimestampMeansTheSameBesideXml(String query, String answer) {
    String json =
        """
        [{"t": "2023-06-01T07:00:00Z", "utc": "2023-06-01T07:00:00Z"},
         {"t": "2023-06-01T09:00:00+02:00", "utc": "2023-06-01T07:00:00.000Z"}, {"t": "soon"}]\
        """;
    String xml =
        "<r day='2023-06-01'><e t='2023-06-01T08:00:00+01:00'/><e t='2023-06-01T07:00:00Z'/><e t='soon'/></r>";
    List<Trial> documents =
        Stream.of(json, json, json, xml)
            .map(it -> Trial.of(it, it.equals(xml) ? Notation.XML : Notation.JSON, IntStream.of(9)))
            .toList();
    Trial trial = together(documents, 1, at -> at, 5);
    Outcome outcome = trial.cuts().getFirst().run(Query.parse(query));
    assertThat(outcome instanceof Outcome.Failure failure ? failure.code() : outcome.toString())
        .isEqualTo(answer);
    assertThat(trial.judge(query).name()).startsWith(Trial.EQUAL);
  }

  @ParameterizedTest
  @ValueSource(strings = {"doc('a')", "collection('*')"})
  void randomNumbersDoNotDependOnWhichDocumentIsAsked(String start) {
    List<Trial> documents =
        VERSIONS.stream().map(_ -> Trial.of("[1, 2, 3]", Notation.JSON, IntStream.of(3))).toList();
    Query query = Query.parse(start + "/json/_/random()");
    assertThat(together(documents, 3, at -> at, 1).cuts().getFirst().run(query))
        .isInstanceOf(Outcome.Rows.class)
        .isEqualTo(together(documents, 0, at -> at, 1).cuts().getFirst().run(query));
  }

  @Test
  void documentsOfOtherNamesGetOtherRandomNumbers() {
    assertThat(draw("doc('a')")).isNotEqualTo(draw("doc('b-2')"));
  }

  @Test
  void aVersionKeepsItsRandomNumbersInACollection() {
    assertThat(draw("collection('a')")).isEqualTo(draw("doc('a')"));
  }

  @Test
  void aQueryThatNamesNoDocumentDrawsByItsOwnName() {
    var list = new DocumentList(VERSIONS.subList(0, 1), 0);
    Trial alone = Trial.of("[1, 2, 3]", Notation.JSON, IntStream.of(3));
    for (Cut cut : alone.cuts()) {
      assertThat(Cut.together(list, List.of(cut)).run(Query.parse("/json/_/random()")))
          .isEqualTo(draw("doc('a')"));
    }
  }

  private static Outcome draw(String start) {
    List<Trial> documents =
        VERSIONS.stream().map(_ -> Trial.of("[1, 2, 3]", Notation.JSON, IntStream.of(3))).toList();
    return together(documents, 0, at -> at, 1)
        .cuts()
        .getFirst()
        .run(Query.parse(start + "/json/_/random()"));
  }

  private static Trial together(List<Trial> documents, int own, IntUnaryOperator cutOf, int cuts) {
    DocumentList list = new DocumentList(VERSIONS, own);
    TreeNode.name(list, documents.stream().map(Trial::tree).toList());
    return new Trial(
        documents.get(own).tree(),
        IntStream.range(0, cuts)
            .mapToObj(at ->
                Cut.together(
                    list,
                    documents.stream().map(it -> it.cuts().get(cutOf.applyAsInt(at))).toList()))
            .toList(),
        Cases.MAX_WORK);
  }

  private static void check(
      String title, int usual, double mostRefused, LongFunction<Cases> cases) {
    Tally tally = new Tally();
    Seeds.forCases(usual, seed -> check(cases, seed, tally));
    tally.conclude("Several documents, of " + title);
    if (tally.total("") >= usual) {
      assertThat(tally.share(Trial.REFUSED)).as("the share refused").isLessThan(mostRefused);
      assertThat(tally.share(Trial.ANSWERED)).as("the share answered").isGreaterThan(0.4);
    }
  }

  private static void check(LongFunction<Cases> draw, long seed, Tally tally) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Cases> cases = LongStream.range(0, 3).mapToObj(at -> draw.apply(3 * seed + at)).toList();
    List<Trial> documents = new ArrayList<>();
    for (Cases each : cases) {
      documents.add(
          Trial.of(
              each.document(), each.notation, random.ints(2, 2, each.document().length() / 2 + 3)));
    }
    Cases twice = cases.get(1);
    TreeNode again =
        TreeReader.read(twice.document().getBytes(StandardCharsets.UTF_8), twice.notation);
    documents.add(1, new Trial(again, documents.get(1).cuts(), Cases.MAX_WORK));
    int own = random.nextInt(VERSIONS.size());
    Trial trial = together(documents, own, at -> at == 0 ? 0 : random.nextInt(6), 4);
    for (int at = 0; at < Cases.QUERIES; at++) {
      String query = spread(cases.get(at % cases.size()).queries.get(at).toString(), random);
      note(
          trial.judge(query),
          () ->
              "%s at %d of %s, seed %d"
                  .formatted(query, own, cases.stream().map(Cases::document).toList(), seed),
          tally);
    }
  }

  /** Has at least one path start in a named document, or else the whole query. */
  private static String spread(String query, RandomGenerator random) {
    var roots = new TreeSet<Integer>();
    try {
      var _ =
          Parser.parse(query)
              .contains(it -> {
                if (it instanceof Expr.Root) {
                  roots.add(it.position());
                }
                return false;
              });
    } catch (SpinecutException _) {
      return query;
    }
    StringBuilder text = new StringBuilder(query);
    for (int root : roots.reversed()) {
      // A recursive function takes one node.
      boolean takesOne = query.substring(0, root).matches("(?s).*local:\\w+\\(+");
      String start =
          STARTS.get(
              random.nextInt(
                  root == roots.first() && text.length() == query.length() ? 1 : 0,
                  STARTS.size() - (takesOne ? 2 : 0)));
      boolean isAlone = !start.isEmpty() && query.substring(root).matches("(?s)/ *([),\\]].*)?");
      text.replace(root, isAlone ? root + 1 : root, start);
    }
    if (text.length() > query.length()) {
      return text.toString();
    }
    int body = query.contains("};") ? query.lastIndexOf("};") + 2 : 0;
    return "%s %s ! (%s)"
        .formatted(
            query.substring(0, body),
            STARTS.get(random.nextInt(1, STARTS.size())),
            query.substring(body));
  }
}
