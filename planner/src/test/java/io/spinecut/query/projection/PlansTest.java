package io.spinecut.query.projection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.PlanWriter;
import io.spinecut.query.logical.Program;
import io.spinecut.query.lower.value.LocalJoin;
import io.spinecut.query.projection.Projection.Part;
import io.spinecut.query.syntax.Parser;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares plans, and runs none. */
class PlansTest {
  private static List<Definition> wanted(String query) {
    return Wishes.of(Parser.parse(query), _ -> true);
  }

  private static Projection imagined(Definition definition, String query) {
    return Wishes.imagined(definition.sides(), Parser.parse(query)).findFirst().orElseThrow();
  }

  private static Optional<Expr> plan(String query, Projection projection) {
    return ProjectionRewrite.apply(Parser.parse(query), projection).map(Program::body);
  }

  private static Expr plan(String query) {
    return plan(query, imagined(wanted(query).getFirst(), query)).orElseThrow();
  }

  private static void assertOnePlan(String... spellings) {
    assertThat(Stream.of(spellings).map(it -> PlanWriter.key(plan(it))).distinct()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '"',
      textBlock =
          """
          for $p in //p[n > 1] group by $k := $p/@u return $k ~ //p[n] ~ @u
          count(distinct-values(/json/_[n > 1]/o/u)) ~ /json/_[n] ~ o/u
          count(distinct-values(/all/p/@u)) ~ /all/p[.] ~ @u
          for $t in //tags/_ group by $k := lower-case($t) return $k ~ //tags/_ ~ lower-case(.)
          count(//p[@u = //p[n > 1]/@u]) ~ //p[n] ~ @u
          count(//p[not(ref = //q/@id)]) ~ //p[.], //q[.] ~ ref, @id
          sum(for $q in //q return count(//p[ref = $q/@id])) ~ //p[.], //q[.] ~ ref, @id
          for $p in //t[@lang = 'en']//p group by $k := $p/@u return $k ~ //t[@lang]//p[.] ~ @u
          count(distinct-values(//t[z > 1 and .//b]/p/@u)) ~ //t[.//b][z]/p[.] ~ @u
          for $p in //p group by $d := $p/day return count(distinct-values($p/@u)) ~ //p[.] ~ [day, distinct-values(@u)]
          for $p in //p group by $k := $p/@u return median($p/n) ~ //p[@u][n] ~ @u
          count(distinct-values(//p[o][o/a/b > 1][l/_/c]/u)) ~ //p[l/_/c][o/a/b] ~ u
          count(distinct-values(//p[o = 'a'][o/a]/u)) ~ //p[o] ~ u
          for $p in //p group by $k := $p/@u return count($p//b) ~ //p[count(.//b)] ~ @u
          for $p in //p group by $k := substring($p/u, 2) return count(distinct-values($p/u)) ~ //p[.] ~ [substring(u, 2), distinct-values(u)]
          for $p in //p group by $a := $p/u, $b := $p/v return count($p) ~ //p[.] ~ [u, v]
          for $p in //p[../@n > 1] group by $k := $p//u return $k ~ //p[../@n] ~ .//u
          for $t in /a/t, $p in $t/p group by $k := $t/@u return sum($p/n) ~ /a/t/p[n] ~ ../@u
          for $t in //t[n > 1] group by $k := $t/@u return count(distinct-values($t/p[ok]/@v)) ~ //t[n], //t/p[ok][../n] ~ @u, [../@u, distinct-values(@v)]
          for $p in /json/_ group by $k := $p/u return sum($p/l/_/n) ~ /json/_[sum(l/_/n)] ~ u
          count(//p[o/a][ref = //q[b]/@id]) ~ //p[o/a], //q[b] ~ ref, @id
          """)
  void aQueryWantsItsRowsByItsKey(String query, String rows, String key) {
    Definition first = wanted(query).getFirst();
    assertThat(List.of(first.rowsText(), first.keyText())).containsExactly(rows, key);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          count(//p[n > 1])
          for $p in //p group by $k := $p/@u return avg($p/../n)
          for $p in //p[2] group by $k := $p/@u return $k
          for $p in //p group by $k := $p/@u return $p
          for $p in //p group by $k := $p/@u return count($p/..)
          for $a in //p, $b in //q where $a/ref = $b/@id return $a/n/data()
          count(for $a in //p, $b in //q where $a/n < $b/n and $a/ref = $b/@id return $a)
          count(for $p in //p group by $k := $p/@u order by $k return $k)
          count(distinct-values(/json/_[line/_[qty > 5]]/rs/_/u))
          let $k := 10 return for $r in //p let $y := $k * $r/z group by $k := $r/u return sum($y)
          count(//p[number(n) = //q/number(n)])
          count(distinct-values(//t[count(.//b[c]) > 1]//p/@u))
          count(distinct-values(//p[spinecut.0/a]/@u))
          let $q := //q/@id for $p in //p[ref = $q] group by $k := $p/ref return count($q)
          """)
  void othersWantNone(String query) {
    assertThat(wanted(query)).isEmpty();
  }

  @Test
  void definitionsThatDifferOnlyInTheirColumnsAreMerged() {
    var one = new Definition("//t[a]/p[x], //q[.]", "ref, @id");
    var other = new Definition("//q[z], //t[.//b]/p[y/z]", "@id, ref");
    Definition both = one.plus(other).orElseThrow();
    assertThat(both.rowsText()).isEqualTo("//q[z], //t[.//b][a]/p[x][y/z]");
    assertThat(List.of(both.includes(one), both.includes(other), one.includes(both)))
        .containsExactly(true, true, false);
    assertThat(one.plus(new Definition("//t[a]/p[x], //q[.]", "ref, @key"))).isEmpty();
    String query = "count(//t[a = 1]/p[ref = //q/@id])";
    assertThat(plan(query, imagined(both, query + "[x][y][z]"))).isPresent();
  }

  @Test
  void aGroupHasOnePlanHoweverItIsSpelled() {
    String rest = " return [$k, count($p)]";
    assertOnePlan(
        "for $p in //p[n > 1][ok] group by $k := $p/@u" + rest,
        "for $p in //p[n > 1 and ok] group by $k := $p/@u" + rest,
        "for $p in (//p)[n > 1] where $p/ok let $k := $p/@u group by $k" + rest,
        "for $p in //p where $p/n > 1 and $p/ok group by $k := $p/@u" + rest,
        "declare function local:big($x, $n) { $x/n > $n };"
            + " for $p in //p[local:big(., 1)][ok] group by $k := $p/@u"
            + rest);
  }

  @Test
  void soHasAJoin() {
    assertOnePlan(
        "count(for $a in //p[n > 1], $b in //q where $a/ref = $b/@id return $a)",
        "count(for $a in //p, $b in //q where $a/n > 1 and $b/@id eq $a/ref return $a)",
        "count(for $a in //p where $a/n > 1 for $b in //q[@id = $a/ref] return $a)",
        "let $all := //p return count(for $a in $all[n > 1], $b in //q where $a/ref = $b/@id return $a)");
  }

  @Test
  void aSemiJoinIsAStepToASiblingThatFiltersUnmatchedRowsToo() {
    assertThat(Spelling.of(plan("let $big := //q[n > 1]/@id return count(//p[ref = $big])")))
        .isEqualTo(
            "count(/*/group[count(second/row[n > 1]) != 0.5]/first/row"
                + "[exists(parent::first/parent::group/second[exists(@id)]/row[n > 1])])");
  }

  @Test
  void aJoinLoopsOverTheSideWhoseKeysRepeat() {
    String query = "count(for $a in //p, $b in //q where $a/ref = $b/@id return $a)";
    String turned = "count(for $b in //q, $a in //p where $a/ref = $b/@id return $a)";
    Projection unique = imagined(wanted(query).getFirst(), query);
    assertThat(wanted(turned).getFirst().id()).isEqualTo(unique.definition().id());
    assertThat(plan(turned, repeating(unique, 1)).map(PlanWriter::key))
        .isPresent()
        .isEqualTo(plan(query, unique).map(PlanWriter::key));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          count(%s return $a)                                     ~ false
          %s group by $k := $b/c return [$k, count($b), sum($a/n)] ~ false
          count(%s and $a/n < $b/n return $a)                     ~ true
          %s group by $k := $b/c return sum($b/number(n))         ~ true
          %s let $n := $b/n group by $k := $b/c return sum($n)    ~ true
          """)
  void whereBothSidesKeysRepeatPairsAreListedUnlessTheyAreOnlyCounted(
      String form, boolean areListed) {
    String query = form.formatted("for $a in //p, $b in //q where $a/ref = $b/@id");
    Projection unique = imagined(wanted(query).getFirst(), query);
    Expr plan = plan(query, repeating(unique, 2)).orElseThrow();
    assertThat(Exprs.contains(plan, it -> Relations.onlyArgument(it, LocalJoin.FUNCTION) != null))
        .isEqualTo(areListed);
  }

  @Test
  void versionsThatAreNumbersAreLeftToTheSourceIfTheyWouldBeRespelled() {
    String query = "for $r in //p group by $k := $r/app_version order by $k return $k";
    Projection plain = imagined(wanted(query).getFirst(), query);
    assertThat(plan(query, new Projection(plain.definition(), true, plain.parts(), true, 1)))
        .isEmpty();
  }

  /** The same, where the keys of the first few sides repeat. */
  private static Projection repeating(Projection projection, int sides) {
    List<Part> parts = projection.parts();
    return new Projection(
        projection.definition(),
        true,
        parts.stream()
            .map(it -> new Part(it.side(), it.columns(), parts.indexOf(it) < sides ? 2 : 1))
            .toList(),
        true,
        0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          //p[n > 1]     ~ @u            ~ a path from the root
          //t[n > 1]/p   ~ @u            ~ a path from the root
          //p, //q       ~ @u            ~ two of each
          //p, //p       ~ @u, @u        ~ both sides are the same
          //p, //q       ~ @u, string(v) ~ both paths, or both computed strings
          """)
  void aMalformedDefinitionIsRefused(String rows, String key, String reason) {
    assertThatThrownBy(() -> new Definition(rows, key)).hasMessageContaining(reason);
  }
}
