package io.spinecut.query;

import static io.spinecut.query.Shown.document;
import static io.spinecut.query.Shown.outcome;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.LocalSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Strings that spell numbers or Booleans among words, as a table's column of strings has them. */
class MixedColumnsTest {
  private static final LocalSet TABLE =
      document(
          Format.JSONL,
          """
          {"fee":"100","zip":"00501","billed":"1,000","paid":1000,"ok":"True","sure":"true","done":true}
          {"fee":"3","zip":"70000","billed":"none due","paid":3,"ok":"no","sure":"maybe","done":false}
          {"fee":"waived","zip":"K1A","billed":"none due","paid":0,"ok":"no","sure":"false","done":true}
          """);

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          count(//_[fee < '5']) ~ number(fee) ~ count(//_[number(fee) < 5]) ~ 1
          count(//_[sure = true()]) ~ lower-case ~ count(//_[lower-case(sure) = 'true']) ~ 1
          count(//_[sure = done]) ~ lower-case ~ count(//_[lower-case(sure) = lower-case(done)]) ~ 1
          count(//_[done != ok]) ~ lower-case ~ count(//_[lower-case(done) != lower-case(ok)]) ~ 2
          count(for $a in //_, $b in //_ where $a/ok = $b/done return 1) ~ lower-case ~ count(for $a in //_, $b in //_ where lower-case($a/ok) = lower-case($b/done) return 1) ~ 2
          distinct-values(//ok | //done) ~ ok/lower-case(.) ~ distinct-values((//ok | //done)/lower-case(.)) ~ 'false' 'no' 'true'
          for $x in //sure | //done group by $k := $x return $k ~ lower-case(sure) ~ for $x in //sure | //done group by $k := lower-case($x) return count($x) ~ 2 1 3
          distinct-values(//billed | //paid) ~ '1,000' ~ count(distinct-values((//billed | //paid)/number(replace(., '[^0-9.-]', '')))) ~ 4
          for $x in //billed | //paid group by $k := $x return $k ~ replace(billed ~ count(for $x in //billed | //paid group by $k := string($x) return $k) ~ 5
          """)
  void whatWouldMisleadIsRefused(String query, String advice, String rewritten, String answer) {
    assertThat(outcome(query, TABLE)).startsWith("error").contains(advice);
    assertThat(outcome(rewritten, TABLE)).isEqualTo(answer);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          data(sort(//fee)) ~ '100' '3' 'waived'
          count(//_[zip < '50000']), count(//_[fee < 'a']) ~ 1 2
          sum(//fee[. != 'waived']) ~ 103
          count(//_[ok = 'no'][ok != done]), count(distinct-values(//ok[. = 'no'] | //done)) ~ 2 3
          """)
  void theRestIsAsForAnyString(String query, String answer) {
    assertThat(outcome(query, TABLE)).isEqualTo(answer);
  }
}
