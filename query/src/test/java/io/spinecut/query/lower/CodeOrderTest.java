package io.spinecut.query.lower;

import static io.spinecut.query.lower.CodeColumnsTest.run;
import static io.spinecut.query.lower.CodeColumnsTest.table;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.LocalSet;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How the codes of CSV are ordered, and what they equal. */
class CodeOrderTest {
  private static final String ROOMS =
      "room,version,wing\n9,3.9,b\n10,3.10,a\n12B,3.12,a\n101,3.8,b\n2,3.9,b\n10,3.9,a\n";

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          for $r in /json/_ group by $k := $r/room return $k ~ '2' '9' '10' '101' '12B'
          for $r in /json/_ group by $k := $r/version return $k ~ '3.8' '3.9' '3.10' '3.12'
          (for $r in /json/_ group by $k := $r/version return $k)[last()] ~ '3.12'
          for $r in /json/_ group by $w := $r/wing, $k := $r/room return $k ~ '10' '12B' '2' '9' '101'
          for $r in /json/_ group by $k := $r/room order by count($r) return $k ~ '2' '9' '101' '12B' '10'
          for $r in /json/_ group by $k := $r/room where count($r) = 1 return count($r) ~ 1 1 1 1
          for $r in /json/_ group by $k := $r/room return data($r/wing) ~ 'b' 'b' 'a' 'a' 'b' 'a'
          for $r in /json/_ group by $k := $r/room let $n := count($r) group by $n return string-join($k, '/') ~ '2/9/101/12B' '10'
          for $r in /json/_ group by $w := $r/wing return string-join(for $x in $r group by $k := $x/room return $k, '/') ~ '10/12B' '2/9/101'
          for $t in /json return (for $x in $t/_ group by $k := $x/room return $k)[1] ~ '2'
          for $r in /json/_ group by $k := string($r/room) return $k ~ '10' '101' '12B' '2' '9'
          count(for $r in /json/_ group by $k := $r/room return $k) ~ 5
          distinct-values(//room) ~ '2' '9' '10' '101' '12B'
          distinct-values(//version)[last()] ~ '3.12'
          string-join(distinct-values(//room), '/') ~ '2/9/10/101/12B'
          for $k in distinct-values(//room) return count(/json/_[room = $k]) ~ 1 1 2 1 1
          for $v in (//room, //room) group by $k := $v return count($v) ~ 2 2 4 2 2
          count(/json/_[room = distinct-values(//room)]) ~ 6
          """)
  void groupsComeAsTheirKeysSort(String query, String answer) throws IOException {
    assertThat(run(query, LocalSet.of(table(16, ROOMS)))).isEqualTo(answer);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "//old_version | //new_version",
        "(//old_version, //new_version)",
        "(//new_version, //old_version, //new_version)"
      })
  void versionsShowTheOrderOfThoseThatTheyAreListedWith(String both) throws IOException {
    var read = LocalSet.of(table(16, "old_version,new_version\n3.8,3.10\n3.9,3.11\n"));
    assertThat(run("string(sort(%s)[last()])".formatted(both), read)).isEqualTo("'3.11'");
    assertThatThrownBy(() -> run("max(%s)".formatted(both), read))
        .hasMessageContaining("3.10 follows 3.9");
  }

  @Test
  void versionsAreNotOrderedAsAmountsThroughAWildcard() throws IOException {
    var read = LocalSet.of(table(16, "app,n,version\na,1.25,3.9\nb,1.5,3.10\n"));
    for (String query : List.of("sort(/json/_/*[3])", "max(/json/_/*[3])")) {
      assertThatThrownBy(() -> run(query, read)).hasMessageContaining("name the column");
    }
    assertThat(run("max(/json/_/*[2]), data(sort(/json/_/*[1])[1])", read)).isEqualTo("1.5 'a'");
    assertThat(run("count(distinct-values(/json/_/*[3])), max(/json/_/*[3]/number(.))", read))
        .isEqualTo("2 3.9");
  }

  @Test
  @ExpectedToFail("queries12/05: one cell that is no time makes a numbering")
  void timesStayTimesBesideADraft() throws IOException {
    var read =
        LocalSet.of(
            table(16, "row_version\n2024-01-05T10:00:00.5Z\n2024-01-05T10:00:00Z\ndraft\n"));
    assertThat(run("data(sort(//row_version)[1])", read)).isEqualTo("'2024-01-05T10:00:00Z'");
  }

  @Test
  @ExpectedToFail("queries12/09: a written amount is another key than its number")
  void norIsItAKeyOfItsOwn() throws IOException {
    var read = LocalSet.of(table(16, "billed,paid\n\"1,000\",1000\n"));
    assertThatThrownBy(() -> run("distinct-values(//billed | //paid)", read))
        .hasMessageContaining("'1,000'");
  }

  @Test
  void aZeroBeforeAPartDoesNotMakeItLarger() throws IOException {
    var read = LocalSet.of(table(16, "version\n2024.11.0\n2024.03.1\n2024.6.0\n2024.07\n"));
    assertThat(run("data(//version[. >= '2024.6'])", read))
        .isEqualTo("'2024.11.0' '2024.6.0' '2024.07'");
    assertThat(run("data(sort(//version))", read))
        .isEqualTo("'2024.03.1' '2024.6.0' '2024.07' '2024.11.0'");
  }

  @Test
  void timesStayTimesUnderTheNameOfAVersion() throws IOException {
    var times =
        LocalSet.of(table(16, "row_version\n2024-01-05T10:00:00.5Z\n2024-01-05T10:00:00Z\n"));
    assertThat(run("data(sort(//row_version)[1])", times)).isEqualTo("'2024-01-05T10:00:00Z'");
    var days = LocalSet.of(table(16, "data_version\n12/31/2019\nN/A\n01/05/2020\n"));
    assertThatThrownBy(() -> run("sort(//data_version)", days)).hasMessageContaining("date");
    var releases = LocalSet.of(table(16, "version\n1.10.12\n1.9.11\n"));
    assertThat(run("data(sort(//version))", releases)).isEqualTo("'1.9.11' '1.10.12'");
  }

  @Test
  void aWrittenAmountOrFlagIsNotSilentlyUnequal() throws IOException {
    var read =
        LocalSet.of(table(16, "billed,paid,ok,sure\n\"1,000\",1000,True,true\n5,5,no,false\n"));
    assertThatThrownBy(() -> run("count(/json/_[billed != paid])", read))
        .hasMessageContainingAll("'1,000'", "replace");
    assertThatThrownBy(() -> run("count(/json/_[sure != ok])", read))
        .hasMessageContainingAll("'True'", "lower-case");
    assertThat(run("count(/json/_[number(translate(billed, ',', '')) = paid])", read))
        .isEqualTo("2");
    assertThat(run("count(/json/_[lower-case(ok) = string(sure)])", read)).isEqualTo("1");
  }
}
