package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.query.Query;
import io.spinecut.query.model.Page;
import io.spinecut.reference.differential.Trial.Verdict;
import io.spinecut.reference.evaluator.Outcome;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.reference.grammar.Grammar;
import io.spinecut.synthetic.Notation;
import io.spinecut.tree.TileLimits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Random joins, inner loops and statistics, on records with nulls and repeated keys. Each question
 * of {@code spellings.txt} and {@code windows.txt} has several spellings, and all have to give
 * Saxon's answer. Saxon has no missing values, so it gets the same records without their null and
 * blank members.
 */
class SpellingsAgainstSaxonTest {
  private static final String ONLY_SAXON = "saxon: ";
  private static final String DEFINITIONS =
      """
      declare function local:spread($x, $lost) {
        if (count($x) > $lost) then sum($x ! math:pow(. - avg($x), 2)) div (count($x) - $lost) else ()
      };
      declare function local:variance($x) { local:spread($x, 1) };
      declare function local:variance-pop($x) { local:spread($x, 0) };
      declare function local:stddev($x) { math:sqrt(local:variance($x)) };
      declare function local:stddev-pop($x) { math:sqrt(local:variance-pop($x)) };
      declare function local:median($x) {
        avg(sort($x ! number())[abs(position() - (last() + 1) div 2) < 1])
      };
      declare function local:corr($nodes, $x, $y) {
        let $both := ($nodes | ())[exists($x(.)) and exists($y(.))], $xs := $both ! $x(.), $ys := $both ! $y(.)
        where count(distinct-values($xs ! number())) > 1 and count(distinct-values($ys ! number())) > 1
        return avg($both ! (($x(.) - avg($xs)) * ($y(.) - avg($ys)))) div local:stddev-pop($xs) div local:stddev-pop($ys)
      };
      """;
  private static final Pattern SORT = Pattern.compile("%([a-z-]+)[0-9]?%");
  private static final Grammar PARTS =
      new Grammar(List.of("spellings.grammar", "windows.grammar"), Map.of(), Map.of());

  private static List<String> questions(String file) {
    try {
      String text =
          Files.readString(Path.of("src/test/resources/io/spinecut/reference/grammar", file));
      return List.of(text.replaceAll("(?m)^#.*\n", "").strip().split("\n\n+", -1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void everySpellingGivesSaxonsAnswer() {
    check("spellings.txt", "Spellings against Saxon", 120, 10);
  }

  @Test
  void everyWindowGivesSaxonsAnswer() {
    check("windows.txt", "Windows against Saxon", 80, 6);
  }

  /** The depth bounds that of the documents' derivation, and so their size. */
  private static void check(String file, String title, int cases, int depth) {
    List<String> questions = questions(file);
    Tally tally = new Tally();
    Seeds.forCases(cases, seed -> check(questions, depth, seed, tally));
    tally.conclude(title);
    assertThat(tally.share(Trial.ANSWERED)).as("the share answered").isGreaterThan(0.7);
    assertThat(tally.share(Trial.REFUSED)).as("the share refused").isLessThan(0.03);
  }

  private static void check(List<String> questions, int depth, long seed, Tally tally) {
    SplittableRandom random = new SplittableRandom(seed);
    String json = PARTS.derive("document", random.nextInt(4, depth), random).toString();
    Notation notation = seed % 3 == 0 ? Notation.XML : Notation.JSON;
    byte[] text =
        (notation == Notation.XML ? Saxon.asXml(json, Notation.JSON) : json).getBytes(UTF_8);
    List<Cut> cuts =
        List.of(
            Cut.of(text, notation, text.length),
            new Cut(
                text,
                notation,
                random.nextInt(100, 400),
                new TileLimits(random.nextInt(1, 9), 64)));
    Trial trial = new Trial(TreeReader.read(text, notation), cuts, Cases.MAX_WORK);
    Saxon saxon = new Saxon(Saxon.asXml(json, Notation.JSON).replaceAll("<([vw])> *</\\1>", ""));
    for (int at = 0; at < Cases.QUERIES; at++) {
      Map<String, String> drawn = new HashMap<>();
      List<String> spellings =
          SORT.matcher(questions.get(Math.floorMod(seed * Cases.QUERIES + at, questions.size())))
              .replaceAll(sort ->
                  Matcher.quoteReplacement(
                      drawn.computeIfAbsent(
                          sort.group(), _ -> PARTS.derive(sort.group(1), 0, random).toString())))
              .lines()
              .toList();
      // Saxon draws other random numbers, so there the spellings only have to agree.
      String first = spellings.getFirst();
      Optional<List<List<String>>> expected =
          first.contains("random()")
              ? rows(trial, first)
              : saxon.rows(
                  DEFINITIONS
                      + first
                          .replace(ONLY_SAXON, "")
                          .replaceAll("variance|stddev|median|corr", "local:$0"));
      for (String query :
          spellings.subList(first.startsWith(ONLY_SAXON) ? 1 : 0, spellings.size())) {
        Verdict verdict =
            expected
                .map(rows -> judge(trial, query, rows))
                .orElse(new Verdict("no answer to compare with", first));
        if (verdict.failed() || verdict.name().matches(System.getProperty("spinecut.show", ""))) {
          tally.fail(
              verdict.name(), () -> "%s: %s, seed %d".formatted(query, verdict.detail(), seed));
        } else {
          tally.count(verdict.name());
        }
      }
    }
  }

  private static Verdict judge(Trial trial, String query, List<List<String>> expected) {
    Verdict verdict = trial.judge(query);
    if (verdict.name().startsWith(Trial.REFUSED) || verdict.name().contains("crash")) {
      return verdict;
    }
    Optional<List<List<String>>> actual = rows(trial, query);
    return actual.filter(rows -> areAlike(expected, rows)).isPresent()
        ? verdict
        : new Verdict(
            "not the first spelling's answer",
            "expected %.200s, got %.200s"
                .formatted(
                    expected, actual.map(List::toString).orElse("an error: " + verdict.detail())));
  }

  private static Optional<List<List<String>>> rows(Trial trial, String query) {
    return trial.cuts().getFirst().run(Query.parse(query)) instanceof Outcome.Rows(var rows)
        ? Optional.of(
            rows.stream().map(row -> row.stream().map(Outcome.Rows::print).toList()).toList())
        : Optional.empty();
  }

  private static boolean areAlike(List<List<String>> all, List<List<String>> actual) {
    List<List<String>> expected = all.stream().limit(Page.MAX_LIMIT).toList();
    List<String> theirs = expected.stream().flatMap(List::stream).toList();
    List<String> ours = actual.stream().flatMap(List::stream).toList();
    return expected.size() == actual.size()
        && theirs.size() == ours.size()
        && IntStream.range(0, ours.size()).allMatch(at -> areAlike(theirs.get(at), ours.get(at)));
  }

  /** Saxon computes with doubles. */
  private static boolean areAlike(String theirs, String ours) {
    if (!theirs.matches("-?[0-9.]+(E-?[0-9]+)?") || !ours.matches("-?[0-9.]+")) {
      return theirs.equals(ours);
    }
    double exact = Double.parseDouble(ours);
    return Math.abs(Double.parseDouble(theirs) - exact) <= 1e-9 * Math.max(1, Math.abs(exact));
  }
}
