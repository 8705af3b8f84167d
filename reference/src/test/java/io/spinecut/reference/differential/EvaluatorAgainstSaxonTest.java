package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.reference.differential.Cases.Palette;
import io.spinecut.reference.evaluator.Evaluator;
import io.spinecut.reference.evaluator.Outcome;
import io.spinecut.reference.evaluator.TreeNode;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.reference.grammar.Derivation;
import io.spinecut.synthetic.Notation;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Checks the yardstick itself. Documents hold only numbers on which doubles are exact, and a case
 * counts only if neither side raises an error, since the data models differ on errors. Saxon has no
 * typed JSON tree, so both sides read a JSON document as the XML of the same shape.
 */
class EvaluatorAgainstSaxonTest {
  private static final List<Palette> EXACT_IN_BINARY = List.of(Palette.INTEGER, Palette.FRACTION);
  private static final String EQUAL = "equal";
  private static final String DIFFERENT = "different";

  /** Saxon doesn't remember calls, so two on the same child take it exponential time. */
  private static final Pattern CALLS_TWICE = Pattern.compile("local:g|local:f\\(\\.\\)\\) \\+ sum");

  private static final int MAX_DEPTH_FOR_TWO_CALLS = 14;

  /** The standard leaves the order of groups and of distinct values open. */
  private static final Pattern ANY_ORDER = Pattern.compile("group by|(^| in )distinct-values");

  /** Queries on which Saxon-HE 13.1 can't be the judge. */
  private static final Pattern LEFT_OUT =
      Pattern.compile(
          String.join(
              "|",
              // It prints doubles, with -0 and 17 digits.
              " \\|\\| ",
              "string\\(\\(-",
              " div 7e19",
              // It says that contains(name(/), '') is false.
              "contains\\(.*, ''\\)",
              // It says that @w = -@w is false for 0, either way round.
              "\\(-[^()]*\\) !?= ",
              "= \\(-",
              // It finds b twice in //text()/following-sibling::*[1]/descendant-or-self::b.
              "-sibling::\\*(\\[1])?/(descendant|\\.//|/)",
              // It takes the parents of texts not to nest, and gives a twice in
              // //text()/parent::*//a.
              "//text\\(\\)/parent::",
              // After a second 'group by' it gives every group the last value of a former key.
              "\\$h := .* group by ",
              // The standard leaves open the order of groups, which these go on to use.
              "concat\\(\\$g, ",
              // It also leaves open which of two equal dates is the extreme, and these print its
              // zone.
              "string\\((max|min)\\(.*xs:date",
              // A quotient such as 15.95 is no tie as a double.
              "round\\(.*(avg| div ).*, 1\\)",
              // It sorts //a ! ../a and drops the duplicates.
              " ! (?!concat|count|number|tokenize|xs:)",
              // It gives nothing, not false, for 1 > (a/(text() intersect a))[1]/1.
              "text\\(\\) intersect"));

  @Test
  void randomCasesAgree() {
    Tally tally = new Tally();
    Seeds.forCases(4_000, seed -> check(Cases.ofTree(seed, EXACT_IN_BINARY), seed, tally));
    tally.conclude("The evaluator against Saxon");
    assertThat(tally.share(EQUAL)).isGreaterThan(0.8);
  }

  @Test
  void timesAndComparedRecordsAgree() {
    Tally tally = new Tally();
    Seeds.forCases(1_000, seed -> check(Cases.ofTimes(seed, true), seed, tally));
    tally.conclude("The evaluator against Saxon, on times");
    assertThat(tally.share(EQUAL)).isGreaterThan(0.8);
  }

  private static void check(Cases cases, long seed, Tally tally) {
    Sides sides = Sides.of(cases.document(), cases.notation);
    for (Derivation query : cases.queries) {
      String verdict = sides.verdict(query.toString());
      if (verdict.equals(DIFFERENT)) {
        tally.fail(verdict, () -> "seed " + seed + ", " + describe(cases, query));
      } else {
        tally.count(verdict);
      }
    }
  }

  private static String describe(Cases cases, Derivation query) {
    Cases.Minimal minimal =
        cases.shrink(
            query,
            (text, document) -> Sides.of(document, cases.notation).verdict(text).equals(DIFFERENT));
    Sides sides = Sides.of(minimal.document(), cases.notation);
    return "%s on %s: evaluator %s, Saxon %s"
        .formatted(
            minimal.query(),
            minimal.document(),
            Evaluator.evaluate(minimal.query(), sides.tree).toString().lines().toList(),
            sides.saxon.rows(minimal.query()).orElseThrow());
  }

  private record Sides(TreeNode tree, Saxon saxon) {
    static Sides of(String text, Notation notation) {
      String xml = Saxon.asXml(text.replace("a key", "a.key"), notation); // XML needs names.
      return new Sides(TreeReader.read(xml.getBytes(UTF_8), Notation.XML), new Saxon(xml));
    }

    String verdict(String query) {
      Outcome outcome = Evaluator.evaluate(query, tree, Cases.MAX_WORK);
      if (outcome instanceof Outcome.Failure failure && failure.code().equals(Evaluator.TOO_SLOW)) {
        return "too slow for the evaluator";
      }
      if (CALLS_TWICE.matcher(query).find() && saxon.depth() > MAX_DEPTH_FOR_TWO_CALLS) {
        return "too slow for Saxon";
      }
      if (LEFT_OUT.matcher(query).find()) {
        return "left out";
      }
      Optional<List<List<String>>> theirs = saxon.rows(query);
      if (outcome instanceof Outcome.Failure failure) {
        return (theirs.isEmpty() ? "both raise " : "only the evaluator raises ") + failure.code();
      }
      if (theirs.isEmpty()) {
        return "only Saxon raises an error";
      }
      boolean ordered = !ANY_ORDER.matcher(query).find();
      Stream<List<String>> ours =
          ((Outcome.Rows) outcome)
              .rows().stream().map(row -> row.stream().map(Outcome.Rows::print).toList());
      return normal(ours, ordered).equals(normal(theirs.get().stream(), ordered))
          ? EQUAL
          : DIFFERENT;
    }
  }

  private static List<String> normal(Stream<List<String>> rows, boolean ordered) {
    Stream<String> lines =
        rows.map(
            row -> row.stream().map(EvaluatorAgainstSaxonTest::rounded).collect(joining("\t")));
    return (ordered ? lines : lines.sorted()).toList();
  }

  /** Quotients are inexact on both sides, so numbers are compared as floats. */
  private static String rounded(String cell) {
    return cell.matches("-?[0-9]+(\\.[0-9]+)?(E-?[0-9]+)?")
        ? Float.toString(Float.parseFloat(cell) + 0f)
        : cell;
  }
}
