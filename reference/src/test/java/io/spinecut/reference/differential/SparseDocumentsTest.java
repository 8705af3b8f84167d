package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.reference.differential.Trial.Verdict;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.reference.grammar.Grammar;
import io.spinecut.synthetic.Notation;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An accepted query runs on every document. On one with few names and types most of its paths are
 * known to be empty, and the planner has to take those wherever it takes the paths themselves.
 */
class SparseDocumentsTest {
  private static final List<Trial> DOCUMENTS =
      Stream.concat(
              Stream.of("<r/>", "<a><b w='1'>1</b><c>x</c></a>").map(it -> uncut(it, Notation.XML)),
              Stream.concat(
                      Stream.of("1"),
                      Stream.of("1", "'x'", "null", "true", "{}")
                          .map(
                              it -> "{'a':%1$s,'b':%1$s,'c':%1$s,'k':%1$s,'w':%1$s}".formatted(it)))
                  .map(it -> uncut(it.replace('\'', '"'), Notation.JSON)))
          .toList();

  private static Trial uncut(String document, Notation notation) {
    byte[] text = document.getBytes(UTF_8);
    return new Trial(
        TreeReader.read(text, notation),
        List.of(Cut.of(text, notation, text.length)),
        Cases.MAX_WORK);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "for $n in /*/*, $m in $n/descendant-or-self::*[w = 1] return [$m, name($n)]",
        "for $n in /*/*, $v in distinct-values($n//*[w = 1]/k) return [name($n), $v]",
        "for $n in //a return $n/(for $o in a[3] order by name($o) return $o)[position() = 3 to 5]",
        "for $n in //a return $n/(ancestor::a/self::c)[position() = 2 to 16]",
        "for $n in (//w)[1] return $n/(*/.//a)[position() > 3]",
        "//*/count(sort(a[w = 1]/a/name()))",
        "/* ! (for $o in distinct-values(a[//a]//a/name()) order by $o return $o)",
        "/* ! ((for $o in distinct-values(b[w = 1]/name()) order by $o return $o) ! position())",
        "//* ! count((for $o in //a order by name($o) return $o) ! position())",
        "for $n in //c return $n/(ancestor::c/text())[position() <= 4]",
        "for $n in (for $s in (//a, //*/*) order by name($s) return $s/root())"
            + " group by $g := name($n) return [$g, count($n[2])]",
        "//*/count(text() | .//@*)",
        "for $n in (for $s in (for $s in //a order by name($s) return $s/ancestor::a[1])"
            + " order by name($s) return $s/root()) return [name($n)]",
        "//*/string-join(if (w = 1) then . ! (if (w = 1) then tokenize(k) else name()) else name())",
        "(for $n in /@*/preceding-sibling::* order by name($n) return $n/../b)[1]"
      })
  void aPathThatIsKnownToBeEmptyIsTakenLikeAnyOther(String query) {
    for (Trial document : DOCUMENTS) {
      Verdict verdict = document.judge(query);
      assertThat(verdict.name()).as(verdict.detail()).startsWith(Trial.EQUAL);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ascending", "descending"})
  void aGroupsSortedDistinctValuesAreSortedAgainThoughNoneIsACode(String direction) {
    String text = "<r><a><k>b</k><k>ccc</k></a><a><k>a</k><k>b</k></a><c><k>dd</k></c></r>";
    Verdict verdict =
        uncut(text, Notation.XML)
            .judge(
                """
                for $n in /r/* group by $g := name($n)
                let $sorted := for $o in distinct-values($n/k) order by $o %s return $o
                return string-join(for $o in $sorted order by string-length($o) return $o, ' ')
                """
                    .formatted(direction));
    assertThat(verdict.name()).as(verdict.detail()).startsWith(Trial.EQUAL);
  }

  @Test
  void randomQueriesAgree() {
    Tally tally = new Tally();
    Seeds.forCases(
        1_000,
        seed -> {
          SplittableRandom random = new SplittableRandom(seed);
          Grammar grammar = Cases.queryGrammar(seed % 2 == 0 ? Notation.XML : Notation.JSON);
          for (String sort : seed % 3 == 2 ? List.of("query", "composed") : List.of("query")) {
            for (int i = 0; i < Cases.QUERIES; i++) {
              String query = grammar.derive(sort, random.nextInt(2, 8), random).toString();
              DOCUMENTS.forEach(document -> note(query, document.judge(query), tally));
            }
          }
        });
    tally.conclude("The engine against the evaluator, on sparse documents");
  }

  private static void note(String query, Verdict verdict, Tally tally) {
    if (verdict.failed()) {
      tally.fail(verdict.name(), () -> query + ": " + verdict.detail());
    } else {
      tally.count(verdict.name());
    }
  }
}
