package io.spinecut.query.lower;

import static io.spinecut.query.lower.LongConditionsTest.each;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the comparison with Saxon can't see: size, exact numbers, errors and refusals. */
class RunningTotalsTest {
  private static final String LOOP =
      "let $s := (for $p in //p order by number($p/@t) return $p) for $x at $i in $s return ";

  private static final LocalDocument FEW =
      xml(
          "<p t='2' n='0.1' d='2'/><p t='1' n='1e30' d='1'/><p t='4' d='0'/><p t='3' n='-7' d='4'/>");

  private static LocalDocument xml(String text) {
    return LocalIngest.inMemory(
        "<r>" + text + "</r>", IngestOptions.of(Format.XML).withChunkBytes(100_000));
  }

  @Test
  void aLargeGroupListsNoPairs() {
    LocalDocument many = xml(each(120_000, "<p t='%d' k='1'/>", ""));
    String group = "sum(for $p in //p order by -$p/@t group by $k := $p/@k %s)";
    assertThat(
            Answers.of(
                group.formatted(
                    "for $x at $i in $p return sum(for $y at $j in $p where $j <= $i return $y/@k)"),
                many))
        .isEqualTo(String.valueOf(120_000L * 120_001 / 2));
    assertThat(
            Answers.of(
                group.formatted(
                    "for sliding window $w in $p start at $s when true() only end at $e when $e - $s"
                        + " = 49999 return max($w/@t) - min($w/@t)"),
                many))
        .isEqualTo(String.valueOf(70_001L * 49_999));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          sum($s[position() <= $i]/@n) - 1e30 | 0; 0.1; -6.9; -6.9
          sum(subsequence($s, $i, 2)/@n) idiv 1e29 | 10; 0; 0; 0
          min($s[position() = $i to $i + 1]/@n) | 0.1; -7; -7
          sum($s[position() > $i - 1e40 and position() < $i + 1e40]/@t) | 10; 10; 10; 10
          count($s[position() <= $x/@n * 10]) | 4; 1; 0; 0
          sum($s[position() <= $i]/number(@n)) - 1e30 | 0; 0.1; -6.9; NaN
          string($s[$i + 0.5]/@t) = '' | true; true; true; true
          """)
  void numbersAreExactAndAMissingOneIsSkipped(String result, String expected) {
    assertThat(Answers.of(LOOP + result, FEW)).isEqualTo(expected);
  }

  @Test
  void onlyAnItemInSomeRangeCanFail() {
    assertThat(Answers.of(LOOP + "sum($s[position() < $i]/(4 div @d))", FEW))
        .isEqualTo("0; 4; 6; 7");
    assertThat(Answers.of(LOOP + "sum($s[position() <= $i]/(4 div @d))", FEW))
        .isEqualTo("error DIVISION_BY_ZERO");
  }

  @Test
  void aVariableKeepsTheRangeOfItsOwnPlace() {
    assertThat(
            Answers.of(LOOP + "let $w := $s[position() <= $i] let $i := 1 return count($w)", FEW))
        .isIn("1; 2; 3; 4", "error NOT_LINEAR");
    assertThat(Answers.of(LOOP + "let $w := $s[position() <= $i] let $w := 7 return sum($w)", FEW))
        .isEqualTo("7; 7; 7; 7");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          sliding window $w in //p start $s when true() end $e when $e/@t > $s/@t + 2 return count($w) | NOT_LINEAR
          sliding window $w in //p start when true() end $e when $e/@t = 3 return string-join($w/@t) | NOT_LINEAR
          sliding window $w in //p start when true() end $e when $e/@t = 3 return count($w/..) | NOT_LINEAR
          tumbling window $w in //p start $x at $s when $x/@n end at $e when $e - $s = 1 return 1 | UNSUPPORTED
          tumbling window $w in //p start when random() < 0.5 return 1 | UNSUPPORTED
          tumbling window $w in //p start $w when true() return 1 | QUERY_SYNTAX
          sliding window $w in //p start when true() return 1 | QUERY_SYNTAX
          """)
  void whatIsNotLinearIsRefused(String rest, String code) {
    assertThat(Answers.of("for " + rest, FEW)).isEqualTo("error " + code);
  }
}
