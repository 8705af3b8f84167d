package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.reference.differential.Trial.Verdict;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.synthetic.Notation;
import io.spinecut.tree.TileLimits;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Texts of several vectors, with wide characters, and with markup that cuts their words. */
class ProseTest {
  private static final List<String> PIECES =
      List.of(
          "a", "b", "c", "d", "ab", "cd", "A", "D", "é", "É", "ß", "😀", "1", "2", " ", "  ", "\n",
          ",", "—");

  private static final SplittableRandom RANDOM = new SplittableRandom(1);
  private static final Trial DOCUMENT = trial();

  private static String text(int most) {
    return RANDOM
        .ints(RANDOM.nextInt(most), 0, PIECES.size())
        .mapToObj(PIECES::get)
        .collect(joining());
  }

  private static String marked(int depth) {
    return IntStream.range(0, RANDOM.nextInt(7))
        .mapToObj(at ->
            switch (RANDOM.nextInt(5)) {
              case 0 -> text(9);
              case 1 -> "<n>" + RANDOM.nextInt(30) + "</n>";
              case 2 -> "<p>" + (depth == 0 ? "" : marked(depth - 1)) + "</p>";
              default -> "<f%1$d>%2$s</f%1$d>".formatted(at, text(4));
            })
        .collect(joining());
  }

  private static Trial trial() {
    byte[] text =
        IntStream.range(0, 500)
            .mapToObj(id ->
                "<e id='%d'><t>%s</t><u>%s</u><p>%s</p></e>"
                    .formatted(id, text(150), text(3), marked(3)))
            .collect(joining("\n", "<r>", "</r>"))
            .getBytes(UTF_8);
    return new Trial(
        TreeReader.read(text, Notation.XML),
        List.of(
            Cut.of(text, Notation.XML, text.length),
            new Cut(text, Notation.XML, text.length / 7, TileLimits.ofRows(12)),
            new Cut(text, Notation.XML, text.length / 3, TileLimits.ofRows(300))),
        50_000_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "//e[contains(p, '%s')]/@id",
        "count(//p[contains(., '%s')])",
        "//e[contains(lower-case(p), '%s')]/@id",
        "//e[contains(upper-case(.), upper-case('%s'))]/@id",
        "//e[matches(p, '%s|dd1', 'i')]/@id",
        "//e[ends-with(p, '%s')]/@id",
        "//e[.//text()[contains(., '%s')]]/@id",
        "//e[contains(normalize-space(t), '%s')]/@id",
        "//e[contains(translate(t, 'ADc', 'add'), '%s')]/@id",
        "//e[contains(lower-case(concat(u, ' ', t)), '%s')]/@id",
        "//e[contains(concat(u, u, 'b', t), '%s')]/@id"
      })
  void aSearchFindsWordsWhereverTheyAreCut(String query) {
    for (String word :
        List.of("d", "ab", "abcd", "cdab", "aéb", "é😀", "a1", "112", "ssa", "b cd", " ")) {
      check(query.formatted(word));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "//t/count(tokenize(., '%s'))",
        "//t/tokenize(., '%s')[last()]",
        "//t/sum(tokenize(., '%s')[. != ''] ! string-length())",
        "//e[some $w in tokenize(t, '%s') satisfies string-length($w) = @id mod 20]/@id",
        "for $w in //t/tokenize(., '%s')[string-length() < 3] group by $k := $w return [$k, count($w)]",
        "//t/replace(., '%s', '')",
        "//t/replace(., '(a?)(%s)', '$2-$1')"
      })
  void separatorsAreFoundAcrossVectors(String query) {
    for (String pattern : List.of(" ", "\\s+", "\\W", "\\W+", "[^a-z]+", "a[^,]+,", "^.*?d|c$")) {
      check(query.formatted(pattern));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "//t/translate(., 'ab, ', 'b')",
        "//t/normalize-space()",
        "/r/e/string-join(.//(n | f1 | f2), ', ')",
        "//p/string-join(*, '')",
        "/r/e/string-join(.//f1, '+')",
        "//p/string-join(p/*/name(), 'é')",
        "/r/e[p//p/n = p/n]/@id",
        "//e/count(distinct-values(.//n))",
        "/r/e/count(distinct-values(.//*/name()))",
        "//p/count(distinct-values(p/n/(. mod 3)))",
        "//e/string-join((p/f1, p/f2, u), '-')",
        "for $e in //p/* group by $k := concat(name($e), '/', name($e/../..)) return [$k, count($e)]"
      })
  void valuesAreMadeOfOthers(String query) {
    check(query);
  }

  @Test
  void aSearchFindsWordsInHugeValuesAndBesideThem() {
    String filler = "lorem ipsum ".repeat(30_000);
    byte[] text =
        ("<r><p>%1$sneedle</p><p>%1$s</p><p>nee<i>d</i>le</p><p>a<i>needle</i>b</p>"
                + "<p>%1$snee<i>dle</i></p><p>nee<i>x</i>le</p></r>")
            .formatted(filler)
            .getBytes(UTF_8);
    List<Cut> cuts =
        List.of(
            Cut.of(text, Notation.XML, text.length), Cut.of(text, Notation.XML, text.length / 5));
    Verdict verdict =
        new Trial(TreeReader.read(text, Notation.XML), cuts, 50_000_000)
            .judge("//p[contains(., 'needle')]/string-length()");
    assertThat(verdict.name()).as(verdict.detail()).startsWith(Trial.EQUAL);
  }

  private static void check(String query) {
    Verdict verdict = DOCUMENT.judge(query);
    assertThat(verdict.name()).as("%s: %s", query, verdict.detail()).startsWith(Trial.EQUAL);
  }
}
