package io.spinecut.reference.differential;

import static io.spinecut.reference.differential.ProjectionTrials.build;
import static io.spinecut.reference.differential.ProjectionTrials.checkWanted;
import static io.spinecut.reference.differential.ProjectionTrials.cut;
import static io.spinecut.reference.differential.ProjectionTrials.isServed;
import static io.spinecut.reference.differential.ProjectionTrials.isServedByAWish;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.query.projection.Definition;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A projection loses no error that only a few of its document's rows give. */
class IrregularProjectionsTest {
  @ParameterizedTest
  @ValueSource(strings = {"risky-counts", "risky-lets", "risky-keys", "risky-joins", "risky-loops"})
  void whatMayFailMeetsTheSameRows(String kind) {
    AtomicInteger asked = new AtomicInteger();
    AtomicInteger served = new AtomicInteger();
    Seeds.forCases(400, seed -> checkWanted(kind, true, seed, asked, served));
    assertThat(served.get()).isGreaterThan(asked.get() / 6);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          [{"k":"a","n":1,"tags":["x","y"]},{"k":"b","n":"n/a","tags":[]}] ~ for $r in /json/_ group by $k := $r/k return [$k, count(distinct-values($r[n > 0]/tags/_))]
          <d><p k="a"><l n="1"><m v="x"/><m v="y"/></l><l n="n/a"/></p></d> ~ for $p in /d/p group by $k := $p/@k return [$k, count(distinct-values($p/l[@n > 0]/m/@v))]
          [{"k":"a","a":"9","b":"10","v":1},{"k":"a","a":"8","b":"100","v":2},{"k":"b","a":"w","b":"z","v":3}] ~ for $r in /json/_ group by $k := $r/k where count($r) > 1 return [$k, count(distinct-values($r[a < b]/v))]
          [{"o":[{"q":1}],"l":[]},{"o":{"q":2},"l":[{"v":1}]}] ~ for $t in /json/_ let $q := $t/o/q for $p in $t/l/_ group by $k := $p/v return [$k, sum($q)]
          [{"o":[{"q":1}],"l":[]},{"o":{"q":2},"l":[{"v":1}]}] ~ for $t in /json/_ let $n := count($t/o/q) for $p in $t/l/_ group by $k := $p/v return [$k, sum($n)]
          [{"k":"a","n":2,"v":"x"},{"k":"a","n":1,"v":"y"},{"k":"a","n":3,"v":"z"}] ~ for $r in /json/_ let $x := $r[data(n)] group by $k := $r/k return [$k, count(distinct-values($x/v))]
          [{"k":"a","n":2,"v":"x"},{"k":"a","n":1,"v":"y"},{"k":"a","n":3,"v":"z"}] ~ for $r in /json/_ let $x := $r[2] group by $k := $r/k return [$k, count(distinct-values($x/v))]
          [{"s":"2020-01-01T00:00:00Z","t":"2020-01-01T00:00:00.000Z"}] ~ for $r in /json/_, $w in tokenize($r/s) group by $w, $t := $r/t return [$w, $t, $w = $t]
          [{"k":"a","o":{"q":1}},{"k":"a","o":{"q":1}},{"k":"b","o":[{"q":2}]}] ~ for $r in /json/_ let $q := $r/o/q group by $k := $r/k where count($r) > 1 return [$k, sum($q)]
          [{"k":"a","f":1,"o":{"q":1}},{"k":"b","f":0,"o":[{"q":2}]}] ~ declare function local:f($r, $q) { if ($r/f = 1) then $q > 0 else false() }; for $r in /json/_ where local:f($r, $r/o/q) group by $k := $r/k return [$k, count($r)]
          {"a":[{"fk":2}],"b":[{"pk":2,"o":[{"q":1}]},{"pk":3,"o":{"q":1}}]} ~ sum(for $a in /json/a/_, $b in /json/b/_[pk = $a/fk], $o in $b/o return $o/q + $a/fk)
          {"a":[{"fk":2}],"b":[{"pk":2,"o":{"q":1}},{"pk":3,"o":[{"q":1}]}]} ~ for $a in /json/a/_, $b in /json/b/_[pk = $a/fk], $o in $b/o/_ group by $k := $o/q return [$k, count($a)]
          [{"l":{"v":1}},{"l":[2,3]}] ~ for $r in /json/_/l/_ group by $k := string($r) return [$k, count($r/v)]
          [{"k":"a","n":1,"v":1},{"k":"a","n":5,"v":2}] ~ let $n := 4 return count(for $r in /json/_[n > $n] group by $k := $r/k let $n := 0 where count(distinct-values($r[v > 0]/v)) > 1 return $n)
          """)
  void answersAndErrorsAreThoseOfTheSource(String text, String query) {
    var _ = isServedByAWish(text, query);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          [{"k":"a","n":1,"tags":["x","y"]},{"k":"b","n":2,"tags":[]}] ~ for $r in /json/_ group by $k := $r/k return [$k, count(distinct-values($r[n > 0]/tags/_))]
          <d><p k="a"><l n="1"><m v="x"/><m v="y"/></l><l n="2"/></p></d> ~ for $p in /d/p group by $k := $p/@k return [$k, count(distinct-values($p/l[@n > 0]/m/@v))]
          [{"k":"a","a":1,"v":1},{"k":"a","a":3,"v":2},{"k":"b","a":"w","v":3}] ~ for $r in /json/_ group by $k := $r/k where count($r) > 1 return [$k, count(distinct-values($r[a < 2]/v))]
          [{"o":{"q":1},"l":[]},{"o":{"q":2},"l":[{"v":1}]}] ~ for $t in /json/_ let $q := $t/o/q for $p in $t/l/_ group by $k := $p/v return [$k, sum($q)]
          [{"k":"a","o":{"q":1},"at":[[1,2]]}] ~ for $r in /json/_ let $q := $r/o/q group by $k := $r/k return [$k, sum($q)]
          [{"s":"2020-01-01T00:00:00Z","t":"2020-01-01T00:00:00.000Z"}] ~ for $r in /json/_, $w in tokenize($r/s) group by $k := string($w), $t := $r/t return [$k, $k = $t]
          [{"n":1,"s":"a"},{"n":7,"s":"b"}] ~ for $r in /json/_[n > 0] group by $k := $r/concat(n > 5, s = 'a') return [$k, count($r)]
          {"a":[{"fk":2}],"b":[{"pk":2,"o":[{"q":1}]},{"pk":3,"o":{"q":1}}]} ~ for $a in /json/a/_, $b in /json/b/_[pk = $a/fk], $o in $b/o/_ group by $k := $o/q return [$k, count($a)]
          """)
  void theirNeighboursAreServed(String text, String query) {
    assertThat(isServedByAWish(text, query)).isTrue();
  }

  @Test
  void aKeyThatOrdersStringsIsLeftToTheSource() {
    String text =
        """
        [{"a":"w","b":"z","f":0},{"a":"z","b":"w","f":0},
         {"a":"9","b":"10","f":1},{"a":"8","b":"10","f":1}]\
        """;
    String query = "for $r in /json/_[f = 1] group by $k := string($r/a < $r/b) return [$k]";
    Cut source = cut(text, false, 50);
    var built = build(source, false, new Definition("/json/_", "string(a < b)"), 50);
    assertThat(isServed(query, source, built, query)).isFalse();
  }
}
