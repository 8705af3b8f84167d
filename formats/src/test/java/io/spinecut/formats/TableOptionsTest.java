package io.spinecut.formats;

import static io.spinecut.formats.Tables.convert;
import static io.spinecut.formats.Tables.reading;
import static io.spinecut.formats.Tables.rows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.input.InputFormat;
import io.spinecut.formats.input.Reading;
import io.spinecut.tree.ColumnType;
import io.spinecut.tree.error.SpinecutException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TableOptionsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          species,0/setosa,50 ~ --header ~ {'species':'setosa','0':50}
          k,,/x,1,2 ~ --header ~ {'k':'x','':1,'_2':2}
          a,1/b,3 ~ --no-header ~ {'column1':'a','column2':1}{'column1':'b','column2':3}
          Stock, "June//part;n/a;1 ~ --skip 2 ~ {'part':'a','n':1}
          k,n/x,5/y,7/Total,12 ~ --skip-last 1 ~ {'k':'x','n':5}{'k':'y','n':7}
          k,n/x,5/y,7/Total,12/,// ~ --skip-last 2 ~ {'k':'x','n':5}{'k':'y','n':7}
          k,n/x,5/y,7/Total,12 ~ --skip-last 0 ~ {'k':'x','n':5}{'k':'y','n':7}{'k':'Total','n':12}
          k;n/x;1.200/y;950 ~ --decimal , ~ {'k':'x','n':1200}{'k':'y','n':950}
          k;n/x;1.200/y;950 ~ --decimal . ~ {'k':'x','n':1.200}{'k':'y','n':950}
          k;n/x;1.200/y;2.5/z;3,5 ~ --decimal , ~ {'k':'x','n':'1.200'}{'k':'y','n':'2.5'}{'k':'z','n':'3,5'}
          k;n/x;1.200/y;k.A. ~ --decimal , ~ {'k':'x','n':'1.200'}{'k':'y','n':'k.A.'}
          version/3.1/3.10 ~ --type version=string ~ {'version':'3.1'}{'version':'3.10'}
          per_version/9.50 ~ --type per_version=number ~ {'per_version':9.50}
          k,v/x,y/k,v ~ --no-header --skip 1 ~ {'column1':'x','column2':'y'}{'column1':'k','column2':'v'}
          """)
  void aStopNamesTheOptionThatSettlesIt(String source, String option, String rows) {
    String named = option.equals("--skip 2") ? "--skip N" : option;
    assertThat(convert("", source)).startsWith("!").contains(named);
    assertThat(convert("--skip-bad-lines", source)).startsWith("!").contains(named);
    assertThat(convert(option, source)).isEqualTo(rows(rows));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          ida,Bern/max,Oslo ~ --no-header ~ {'column1':'ida','column2':'Bern'}{'column1':'max','column2':'Oslo'}
          k,n/x,5/both,5//"Source: us ~ --skip-last 3 ~ {'k':'x','n':5}
          sep=;/Stock/k;n/x;1 ~ --skip 2 ~ {'k':'x','n':1}
          Stock/sep=:/k:n/x:1 ~ --skip 1 ~ {'k':'x','n':1}
          Stock/k, n/x, "a, b" ~ --skip 1 ~ {'k':'x','n':'a, b'}
          in|out,n/x|y,3 ~ --delimiter , ~ {'in|out':'x|y','n':3}
          k#n/x,y#3 ~ --delimiter # ~ {'k':'x,y','n':3}
          k;n/x;-1.234.567,50/y;,5 ~ --decimal , ~ {'k':'x','n':-1234567.50}{'k':'y','n':0.5}
          n,m/"1,5",3 ~ --decimal , ~ {'n':1.5,'m':3}
          n,m/"1,200.5",3 ~ --decimal . ~ {'n':1200.5,'m':3}
          k;n/x;1.200 ~ --type n=string ~ {'k':'x','n':'1.200'}
          k,n/x,-999/void,void/z,1 ~ --null -999 --null void ~ {'k':'x','n':null}{'k':null,'n':null}{'k':'z','n':1}
          n/007/+1/1./00.5/10e2/NA ~ --type n=number ~ {'n':7}{'n':1}{'n':1}{'n':0.5}{'n':10e2}{'n':null}
          n/1/NA ~ --type n=string ~ {'n':'1'}{'n':'NA'}
          ok/True/FALSE/1/0/? ~ --type ok=boolean ~ {'ok':true}{'ok':false}{'ok':true}{'ok':false}{'ok':null}
          """)
  void isFollowed(String source, String options, String rows) {
    assertThat(convert(options, source)).isEqualTo(rows(rows));
  }

  @Test
  void aTitleIsNoFirstRowEither() {
    assertThat(convert("--no-header --skip-bad-lines", "Stock/a;1/b;2")).contains("--skip N");
  }

  @Test
  void aQuotedCellThatHoldsTabsAndLinesIsNeverSkipped() {
    String source = "a\tb/\"x\t1/y\"\t3/z\t4";
    assertThat(convert("--skip-bad-lines", source)).startsWith("!").contains("--delimiter tab");
    assertThat(convert("--delimiter tab", source))
        .isEqualTo(rows("{'a':'x\\t1\\ny','b':3}{'a':'z','b':4}"));
  }

  @Test
  void aLaterFileMayHaveOtherNames() {
    assertThat(convert("", "k,n/x,y", "u,v/w,z")).contains("f2: Line 1", "--header");
    assertThat(convert("--header", "k,n/x,y", "u,v/w,z"))
        .isEqualTo(rows("{'k':'x','n':'y'}{'u':'w','v':'z'}"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void eachFileLosesItsOwnFirstAndLastLines(String end) {
    String table = "k,n" + end + ("x".repeat(40) + ",1" + end).repeat(9000);
    String file = ("title" + end).repeat(7000) + table + ("y".repeat(30) + end).repeat(5000) + end;
    Cuts.assertSame(
        convert("--skip 7000 --skip-last 5000", file, file), convert("", table, table), "rows");
    assertThat(convert("--skip 1", "title" + end + "k,n" + end + "x")).contains("Line 3");
    assertThat(convert("--skip 9", "k,n" + end + "x,1")).contains("no heading");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--skip -1",
        "--skip-last -1",
        "--skip-last 10001",
        "--delimiter ab",
        "--delimiter \"",
        "--decimal ;",
        "--type k",
        "--type k=date",
        "--type k=string --type k=number"
      })
  void aBadValueIsRefused(String options) {
    assertThatThrownBy(() -> reading(options)).isInstanceOf(SpinecutException.class);
  }

  @Test
  void aTypeNeedsItsColumn() {
    assertThat(convert("--type N=string", "k,n/x,1")).startsWith("!BAD_OPTION").contains("[k, n]");
  }

  @Test
  void otherFormatsHaveNone() {
    assertThatThrownBy(
            () -> new Reading(InputFormat.JSONL, false, reading("--header").table(), false))
        .hasMessageContaining("csv");
  }

  @Test
  void theyReachAWorkerWhole() {
    Reading all =
        reading(
                "--no-header --skip 2 --skip-last 0 --delimiter tab --decimal , --null x --type a=b=string")
            .withStoredTypes(Map.of("n", ColumnType.NUMBER));
    assertThat(Reading.fromBytes(all.toBytes())).isEqualTo(all);
    assertThat(Reading.fromBytes(reading("").toBytes())).isEqualTo(reading(""));
  }
}
