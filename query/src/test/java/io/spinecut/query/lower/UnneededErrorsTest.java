package io.spinecut.query.lower;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalIngest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Errors in values that nothing needs. */
class UnneededErrorsTest {
  @Test
  void aLetRaisesNoErrorWhereItIsNotUsed() {
    String query = "count(for $p in //p let $r := 1 div count($p/x) where $p/x return $r)";
    assertThat(Answers.of(query, ChosenValuesTest.LONG)).isEqualTo("0");
  }

  @Test
  void aSortThatIsOnlyCountedRaisesNoError() {
    String query = "exists(for $p in //p order by 1 div count($p/x) return $p)";
    assertThat(Answers.of(query, ChosenValuesTest.LONG)).isEqualTo("true");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          count($s) => 3
          sum($s, 0) => 5
          sum(for $n in $s return $n * 2) => 10
          let $t := $s return avg($t[true()]) => error DIVISION_BY_ZERO
          if (count($s) > 3) then $s[1] + 0 else 7 => 7
          $s[1] => error DIVISION_BY_ZERO
          """)
  void norDoesItThroughAVariable(String use, String answer) {
    var numbers = LocalIngest.inMemory("[2,0,3]", IngestOptions.of(Format.JSON));
    String sort = "let $s := (for $n in /json/_ order by 6 div $n return $n) return ";
    assertThat(Answers.of(sort + use, numbers)).isEqualTo(answer);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          where $n != 0 and $r > 2 return $r => 3
          let $s := $r + 1, $m := $n where $m != 0 return $s => 4; 3
          return [$n + 0, if ($n = 0) then 9 else $r] => 2, 3; 0, 9; 3, 2
          return $n = 0 or $r = 3 => true; true; false
          where $n != 0 let $n := 1 where $n = 1 return $r => 3; 2
          where $n = 0 or $r > 2 return $n + 0 => 2; 0
          return round(if ($n = 0) then 0 else $r) => 3; 0; 2
          let $s := if ($n = 0) then 0 else $r return $s => 3; 0; 2
          return let $m := $n where $m != 0 return $r => 3; 2
          where $n = 0 or $r > 2 return if ($n = 0) then 0 else $r => 3; 0
          return if ($n = 2) then $r else if ($n = 3) then $r else 0 => 3; 0; 2
          let $m := $n, $n := 1 where $m * $n != 0 return $r => 3; 2
          return count($n[$n != 0 and . >= $r]) => 0; 0; 1
          return count($n/self::_[. != 0][. >= $r]) => 0; 0; 1
          return sum($n[. != 0]/($r + 1)) => 4; 0; 3
          return sum($n[. != 0] ! $r) => 3; 0; 2
          return some $m in $n[. != 0] satisfies $r > 2 => true; false; false
          return every $m in $n satisfies $m = 0 or $r > 2 => true; true; false
          for $m in $n[. != 0] return $r => 3; 2
          order by $n where $n != 0 return $r => 3; 2
          let $s := $r + 1 return sum($n[. != 0] ! $s) => 4; 0; 3
          return count($n[. != 0 and $r > 2][$r < 9]) => 1; 0; 0
          return count($n[. != 2][$r > 2]) => error DIVISION_BY_ZERO
          return count($n[. != 0 and $r > 2]) + $r => error DIVISION_BY_ZERO
          where $n != 2 return $r => error DIVISION_BY_ZERO
          where $r > 2 and $n != 0 return 1 => error DIVISION_BY_ZERO
          """)
  void aLetFailsOnlyPastTheConditionsBeforeItsUse(String rest, String answer) {
    var numbers = LocalIngest.inMemory("[2,0,3]", IngestOptions.of(Format.JSON));
    assertThat(Answers.of("for $n in /json/_ let $r := 6 div $n " + rest, numbers))
        .isEqualTo(answer);
  }
}
