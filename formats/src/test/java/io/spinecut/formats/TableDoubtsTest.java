package io.spinecut.formats;

import static io.spinecut.formats.Tables.convert;
import static io.spinecut.formats.Tables.rows;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An option that settles one doubt must not leave another to a guess. */
class TableDoubtsTest {
  private static final String SALES = "item,n/pen,10/ink,20/pad,30/";
  private static final String SOLD =
      rows("{'item':'pen','n':10} {'item':'ink','n':20} {'item':'pad','n':30}");

  @ParameterizedTest
  @ValueSource(strings = {",", "\t", ";"})
  void theAdviceOnTotalsLeavesExactlyTheRowsAboveThem(String separator) {
    for (String end : List.of("", "/", "/,/", "/,/,/,/,//", "/ /", "/ , / /", "/\t/", "/\u001c/")) {
      String table = (SALES + "Total,60" + end).replace(",", separator);
      String stop = convert("--skip-bad-lines", table);
      Matcher advice = Pattern.compile("--skip-last [1-9]").matcher(stop);
      assertThat(advice.find()).as(table).isTrue();
      assertThat(convert(advice.group(), table)).as(table).isEqualTo(SOLD);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {",", "\t"})
  void totalsAboveWhatIsCutAreNoRow(String separator) {
    for (String end : List.of("/,/", "/\u001a", "///Source: us/", "\r/,\r/\r/")) {
      String table = (SALES + "Total,60" + end).replace(",", separator);
      Matcher advice =
          Pattern.compile("--skip-last [1-9]").matcher(convert("--skip-last 1", table));
      assertThat(advice.find()).as(table).isTrue();
      assertThat(convert(advice.group(), table)).as(table).isEqualTo(SOLD);
    }
  }

  @Test
  void theLinesOfAQuotedCellCountInThatAdvice() {
    String table = "item,n,note/pen,10,/ink,20,/Total,30,\"net/of tax\"/";
    assertThat(convert("", table)).contains("--skip-last 2,");
  }

  @Test
  void theLastLinesAreNotCutFromFilesThatEndInRows() {
    String withTotals = SALES + "Total,60/";
    assertThat(convert("--skip-last 1", withTotals, SALES))
        .startsWith("!BAD_OPTION")
        .contains("totals in f1, but not in f2");
    assertThat(convert("--skip-last 2", withTotals + ",/", withTotals)).startsWith("!BAD_OPTION");
    assertThat(convert("--skip-last 1", withTotals, "item,n/Total,0")).isEqualTo(SOLD);
  }

  @Test
  void aDecimalCommaIsNoSeparator() {
    String readings = "1,5;6,3/2,25;7,1/";
    assertThat(convert("--no-header --decimal ,", readings))
        .isEqualTo(rows("{'column1':1.5,'column2':6.3} {'column1':2.25,'column2':7.1}"));
    assertThat(convert("--no-header", readings)).contains("--delimiter ';' or --delimiter ','");
    assertThat(convert("--no-header --decimal ,", "1,5/2,25/")).contains("--delimiter ';'");
    assertThat(convert("--no-header --decimal , --delimiter ;", "1,5/2,25/"))
        .isEqualTo(rows("{'column1':1.5} {'column1':2.25}"));
  }

  @Test
  void listsInTheCellsOfRowsAreNoColumns() {
    assertThat(convert("--no-header", "b|c|f;7;e|b|d;52/a|b|c;8;d|e|f;53/"))
        .contains("two separators");
  }

  @Test
  void thePointsOfAddressesAndVersionsGroupNoDigits() {
    assertThat(convert("--decimal ,", "host;n/192.168.100.101;1,5/"))
        .contains("--type host=string");
    assertThat(convert("--decimal ,", "host;n/192.168.001.010;1/192.168.100.101;1,5/"))
        .contains("--type host=string");
    assertThat(convert("--decimal ,", "version;n/2;1/1.100;1,5/"))
        .contains("--type version=string");
    assertThat(convert("--decimal ,", "sum;n/192.168.100.101;1/1.200;2/"))
        .isEqualTo(rows("{'sum':192168100101,'n':1} {'sum':1200,'n':2}"));
  }

  @Test
  void aTitleBesideADateIsNoHeading() {
    assertThat(convert("", "Harbour fees,2026-05-03/vessel,fee/Tern,40/Skua,75/"))
        .contains("title", "--skip N");
  }
}
