package io.spinecut.reference.differential;

import static java.util.stream.Collectors.joining;

import io.spinecut.reference.differential.Trial.Verdict;
import io.spinecut.synthetic.Notation;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Random conditions, lists and chains of any length up to the manual's limits, in which each test
 * guards the errors of later ones. None may be refused.
 */
class LongSeriesTest {
  private static final int FIELDS = 100;
  private static final int RECORDS = 8;

  @Test
  void theEngineAgreesWithTheEvaluator() {
    Tally tally = new Tally();
    // A seed gives one query here, since each takes long to plan.
    Seeds.forCases(2 * Series.FORMS * Cases.QUERIES, seed -> check(new Series(seed), seed, tally));
    tally.conclude("The engine against the evaluator, on long series");
  }

  private static void check(Series series, long seed, Tally tally) {
    String document = series.document();
    Trial trial = Trial.of(document, Notation.XML, IntStream.of(document.length() / 3));
    String query = series.query(Math.floorMod(seed, Series.FORMS));
    Verdict verdict = trial.judge(query);
    if (verdict.failed() || verdict.name().startsWith(Trial.REFUSED)) {
      tally.fail(verdict.name(), () -> query + ": " + verdict.detail() + ", seed " + seed);
    } else {
      tally.count(verdict.name());
    }
  }

  /** A document and its queries. A record's fields are 1, up to a 0 that guards those after it. */
  private static final class Series {
    static final int FORMS = 9;

    private final SplittableRandom random;

    Series(long seed) {
      random = new SplittableRandom(seed);
    }

    String document() {
      // A field that has markup anywhere makes each test of it taller.
      int marked = random.nextInt(3) * FIELDS;
      String markup =
          each(FIELDS, "", at -> random.nextInt(FIELDS) < marked + 10 ? field(at, "<b/>") : "");
      return "<r><o>" + markup + "</o>" + each(RECORDS, "", this::record) + "</r>";
    }

    private String record(int id) {
      int zero = id == 0 ? FIELDS : random.nextInt(FIELDS);
      String fields = each(FIELDS, "", at -> field(at, at < zero ? "1" : at == zero ? "0" : "x"));
      return "<p><id>%d</id>%s<g%d>v%1$d</g%3$d></p>".formatted(id, fields, random.nextInt(FIELDS));
    }

    private static String field(int at, String content) {
      return "<f%1$d>%2$s</f%1$d>".formatted(at, content);
    }

    String query(int form) {
      String use = pick("string(id)", "id + 1", "count(tokenize(.))", "replace(id, '.', '$0$0')");
      String function = pick("string", "upper-case", "string-length", "normalize-space");
      return switch (form) {
        case 0 -> "//p[%s]/(%s)".formatted(tests(100, "%s", " and "), use);
        case 1 -> "//p[not(%s)]/(%s)".formatted(tests(100, "not(%s)", " or "), use);
        case 2 -> "//p%s/(%s)".formatted(tests(100, "[%s]", ""), use);
        case 3 ->
            "for $p in //p where %s return $p/(%s)"
                .formatted(tests(100, "$p/%s", pick(" and ", " where ")), use);
        case 4 ->
            "for $p in //p where %s group by $k := $p/id mod 2 return [$k, count($p)]"
                .formatted(tests(100, "$p/%s", " and "));
        case 5 -> "//p/(%s 'all')".formatted(tests(100, "if (not(%s)) then '%d' else", " "));
        case 6 -> "//p/%s((%s)[1])".formatted(function, each(length(100), ", ", at -> "g" + at));
        case 7 ->
            "//p/%s((%s))"
                .formatted(
                    pick("min", "max", "sum", "count"),
                    each(length(100), ", ", at -> "f%d[. != 'x']".formatted(at)));
        default ->
            "//p/%s(%s id)".formatted(function, tests(30, "if (not(%s)) then f%d else", " "));
      };
    }

    /** Each is true of a 1, false of a 0, and mostly an error for any other text. */
    private String tests(int most, String form, String separator) {
      return each(
          length(most),
          separator,
          at -> form.formatted("f" + at + pick(" > 0", " = 1", " != 0", " + 1 > 1", " = '1'"), at));
    }

    private int length(int most) {
      return random.nextInt(3) == 0 ? most : random.nextInt(5, most / random.nextInt(1, 5));
    }

    private String pick(String... choices) {
      return choices[random.nextInt(choices.length)];
    }

    private static String each(int count, String separator, IntFunction<String> item) {
      return IntStream.range(0, count).mapToObj(item).collect(joining(separator));
    }
  }
}
