package io.spinecut.formats;

import static io.spinecut.formats.input.InputFormat.CSV;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.input.SkippedLines;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the first line of a CSV file is taken for. In these sources a slash ends a line. */
class CsvHeadingTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          k,"load; kg",n/1,2,3 ~ {'k':1,'load; kg':2,'n':3}
          k,"a;b"/1,"x;y" ~ {'k':1,'a;b':'x;y'}
          k,P(a|b)/x,2 ~ {'k':'x','P(a|b)':2}
          k,in|out,n/1,x|y,3 ~ {'k':1,'in|out':'x|y','n':3}
          k,w;h,n/1,5;6,3 ~ {'k':1,'w;h':'5;6','n':3}
          net, EUR;gross, EUR/1,5;2,5 ~ {'net, EUR':'1,5','gross, EUR':'2,5'}
          epoch, score/1,2 ~ {'epoch':1,'score':2}
          k,\u00a0n\u202f,\u200bm/x, ,2 ~ {'k':'x','n':null,'m':2}
          n,n,n_2,n/1,2,3,4 ~ {'n':1,'n_3':2,'n_2':3,'n_4':4}
          k,n,,/x,1,, ~ {'k':'x','n':1,'':null,'_2':null}
          ,city/0,Oslo/1,Bern ~ {'':0,'city':'Oslo'}{'':1,'city':'Bern'}
          ,0,1/0,7,8 ~ {'':0,'0':7,'1':8}
          land,2019,2020/x,5,6 ~ {'land':'x','2019':5,'2020':6}
          land,2019,2020/x,1950,6/y,3,2000 ~ {'land':'x','2019':1950,'2020':6}{'land':'y','2019':3,'2020':2000}
          land,2024-01,2024-02/x,5,6 ~ {'land':'x','2024-01':5,'2024-02':6}
          day,205,101,150/2024-01-05,1,2,3 ~ {'day':'2024-01-05','205':1,'101':2,'150':3}
          n,firm,m/1,A,1/2,B,2/3,Total,3 ~ {'n':1,'firm':'A','m':1}{'n':2,'firm':'B','m':2}{'n':3,'firm':'Total','m':3}
          n,0.5,0.9/1,2,3 ~ {'n':1,'0.5':2,'0.9':3}
          who,1,2,3,4/x,8,8,0,4 ~ {'who':'x','1':8,'2':8,'3':0,'4':4}
          country,2023/Peru,5/Chad,6 ~ {'country':'Peru','2023':5}{'country':'Chad','2023':6}
          Country Name,2023/Peru,5 ~ {'Country Name':'Peru','2023':5}
          river,2023/Aare,5/Inn,6 ~ {'river':'Aare','2023':5}{'river':'Inn','2023':6}
          tags/a;b/c;d ~ {'tags':'a;b'}{'tags':'c;d'}
          city,0/bern,5/oslo,2 ~ {'city':'bern','0':5}{'city':'oslo','0':2}
          region,1,2,3/n,5,6,7 ~ {'region':'n','1':5,'2':6,'3':7}
          0,1,2,3/5,6,7,8 ~ {'0':5,'1':6,'2':7,'3':8}
          cast/a|b/c|d ~ {'cast':'a|b'}{'cast':'c|d'}
          sep=,/Fruit,2023/Fig,5/Pear,7 ~ {'Fruit':'Fig','2023':5}{'Fruit':'Pear','2023':7}
          sep=,/species,0/setosa,50 ~ {'species':'setosa','0':50}
          Fruit,2022,2023/Fig,5,6 ~ {'Fruit':'Fig','2022':5,'2023':6}
          Fruit,1990,2005,2020/Fig,5,6,7 ~ {'Fruit':'Fig','1990':5,'2005':6,'2020':7}
          country,1950,2020/Peru,5,6 ~ {'country':'Peru','1950':5,'2020':6}
          co2,10,20/1,2,3 ~ {'co2':1,'10':2,'20':3}
          word,sort/word,noun ~ {'word':'word','sort':'noun'}
          id, town/1,"Rome, NY" ~ {'id':1,'town':'Rome, NY'}
          id, town/1, "Rome, NY" ~ {'id':1,'town':'Rome, NY'}
          id,k,op/10,a,avg/20,b,max/30,c,sum ~ {'id':10,'k':'a','op':'avg'}{'id':20,'k':'b','op':'max'}{'id':30,'k':'c','op':'sum'}
          word/the/word ~ {'word':'the'}{'word':'word'}
          n,firm,m/10,A,1/20,B,7/30,Total,4 ~ {'n':10,'firm':'A','m':1}{'n':20,'firm':'B','m':7}{'n':30,'firm':'Total','m':4}
          sep=,/\ufeff"store","0.5"/"North",20 ~ {'store':'North','0.5':20}
          sep=,/land,2020/x,5 ~ {'land':'x','2020':5}
          sep=,/tags/a;b/c;d ~ {'tags':'a;b'}{'tags':'c;d'}
          sep=,/in|out,n/x|y,3 ~ {'in|out':'x|y','n':3}
          sex,age/Total,0/Total,5/Total,10/Total,15 ~ {'sex':'Total','age':0}{'sex':'Total','age':5}{'sex':'Total','age':10}{'sex':'Total','age':15}
          firm,n/BP,0.1/Eni,0.2/Total,0.4 ~ {'firm':'BP','n':0.1}{'firm':'Eni','n':0.2}{'firm':'Total','n':0.4}
          firm,n/Shell,5/BP,7/Total,12/Eni,3 ~ {'firm':'Shell','n':5}{'firm':'BP','n':7}{'firm':'Total','n':12}{'firm':'Eni','n':3}
          k,age,n/x,0,5/Total,0,9/x,1,4/Total,1,7 ~ {'k':'x','age':0,'n':5}{'k':'Total','age':0,'n':9}{'k':'x','age':1,'n':4}{'k':'Total','age':1,'n':7}
          firm,n/Shell,1/BP,2/Total,4 ~ {'firm':'Shell','n':1}{'firm':'BP','n':2}{'firm':'Total','n':4}
          """)
  void isReadAsMeant(String source, String rows) {
    assertThat(Tables.convert("", source)).isEqualTo(Tables.rows(rows));
    assertThat(Tables.convert("--skip-bad-lines", source)).isEqualTo(Tables.rows(rows));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          7,0.25,2023-05-01/8,0.5,2023-05-02 ~ --no-header
          1,2,3/4,5,6 ~ --no-header
          a,1,2/b,3,4 ~ --no-header
          ida,2000/max,350 ~ --no-header
          ida,2023/max,5/eva,7 ~ --no-header
          Fruit,2023/Fig,5/Pear,7 ~ --no-header
          Crop,2023/a,1.5/b,2.5/c,0.1 ~ --no-header
          ida,1900,2100/max,350,420 ~ --no-header
          setosa,0/virginica,50 ~ --no-header
          K4,10/1001,20 ~ --no-header
          1,User/2,Admin ~ --no-header
          user,0/admin,1 ~ --no-header
          1,Ann,Product,Berlin/2,Bob,Sales,Bern ~ --no-header
          Product,2000/Sales,312.50/Legal,1.5/Other,2.5 ~ --no-header
          A1,10,20/1001,30,40 ~ --no-header
          Ida,2000/Max,350/Eva,20 ~ --no-header
          Ida,2023/Max,1350/Eva,2500 ~ --no-header
          Products/part;n/a;1 ~ --skip N
          ida,2023-05-01/max,2023-05-02 ~ --no-header
          ida,ida@example.org/max,max@example.org ~ --no-header
          ida,00501/max,10001 ~ --no-header
          17/18 ~ --no-header
          ida,30 ~ --no-header
          Stock in June/part;n/a;1 ~ --skip N
          Stock/as counted//part|n/a|1/b|2 ~ --skip N
          Stock, June/part;n/a;1,5/b;2,5 ~ --skip N
          ,Stock,/part,n,m/a,1,2 ~ --skip N
          ,Stock,/part,bin,note/a,b,c ~ --skip N
          ,Stock/part,n/a,1 ~ --skip N
          Stock,June,/part,n,m/a,1,2 ~ --skip N
          Stock, June/part,n/a,1/b,2 ~ --skip N
          in|out,n/x|y,3 ~ --delimiter
          """)
  void isRefusedWithARemedy(String source, String cause) {
    for (boolean skip : new boolean[] {false, true}) {
      assertThat(Converted.of(CSV, skip, source.replace('/', '\n')).outcome())
          .startsWith("!MALFORMED_CSV f1: Line 1: ")
          .contains(cause);
    }
  }

  @Test
  void aFirstLineOfNothingButWordsIsTheHeading() {
    assertThat(Tables.convert("", "ida,Bern/max,Oslo"))
        .isEqualTo(Tables.rows("{'ida':'max','Bern':'Oslo'}"));
  }

  @Test
  void totalsUnderAnUnknownLabelAreARow() {
    assertThat(Tables.convert("", "k,n/x,5/y,7/both,12"))
        .isEqualTo(Tables.rows("{'k':'x','n':5}{'k':'y','n':7}{'k':'both','n':12}"));
  }

  @Test
  void aCategoryMayComeLate() {
    String rates =
        "sex,change\n" + "Male,0.5\nMale,-0.5\n".repeat(200) + "Total,1.5\nTotal,-0.5\nTotal,1.0\n";
    assertThat(Converted.of(CSV, false, rates).outcome()).doesNotStartWith("!");
  }

  @Test
  void totalsAreFoundAmongDecimalCommas() {
    assertThat(Converted.of(CSV, false, "k;n\nx;1200,5\ny;300,25\nTotal;1500,75\n").outcome())
        .contains("totals");
  }

  @Test
  void aCategoryMayHappenToHaveTheSums() {
    String ages = "sex,age\nMale,0\nTotal,0\nMale,1\nTotal,1\n";
    assertThat(Converted.of(CSV, false, ages).outcome()).doesNotStartWith("!");
  }

  @Test
  void aTotalOfZerosHidesNoLaterOne() {
    String months = "m,k,n/1,a,0/1,b,0/1,Total,0/2,a,0/2,b,0/2,Total,0/3,a,50/3,b,70/3,Total,120";
    assertThat(Converted.of(CSV, false, months.replace('/', '\n')).outcome())
        .contains("Line 10", "totals");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          day,k,n/2024-01-05,x,7/2024-01-09,y,5/2024-01-31,Total,12 ~ totals
          area,k,n/East,x,7/East,y,5/East,Subtotal,12 ~ totals
          n,k/7,x/5,y/12,Total ~ totals
          firm,n/Total,7/BP,5/Total,12 ~ totals
          firm,n/Total,7/BP,5/Grand total,12 ~ totals
          k,n/x,7/y,5/Gesamtergebnis,12 ~ totals
          k;n/x;1.200,50/y;99,25/Summe;1.299,75 ~ totals
          k,n/x,33.3/y,66.6/Total,100 ~ totals
          k,n/x,12.345/y,1.111/Total,13.46 ~ totals
          k,n/x,7/y,5/Insgesamt,12 ~ totals
          k,n/x,6.99995/y,5e-05/Total,7 ~ totals
          k,n/x, -2/y, 9/Total, 7 ~ totals
          k,n/x,100/y,200/Total,301 ~ totals
          k;n/x;1.200/y;950/Summe;2.150 ~ totals
          id/1/2/id ~ heading is repeated
          """)
  void theFourthLineIsNoRow(String source, String cause) {
    assertThat(Converted.of(CSV, false, source.replace('/', '\n')).outcome())
        .contains("Line 4", cause);
  }

  @Test
  void theNamesOfAllFilesHaveALimit() {
    String[] files = new String[101];
    Arrays.setAll(files, at -> "k," + "n".repeat(10_000) + at + "\n");
    assertThat(Converted.of(CSV, false, files).outcome()).startsWith("!TOO_LONG f100: ");
  }

  @Test
  void aLaterFileSpellsItsNamesAsTheFirst() {
    assertThat(Converted.of(CSV, false, "k,n\nx,1\n", "k,N\ny,2\n").outcome())
        .startsWith("!MALFORMED_CSV f2: Line 1: the heading has 'N' for");
  }

  @Test
  void andAsAnyOtherBeforeIt() {
    assertThat(Converted.of(CSV, false, "k\nx\n", "k,n\nx,1\n", "k\nx\n", "k,N\ny,2\n").outcome())
        .startsWith("!MALFORMED_CSV f4: Line 1: the heading has 'N' for");
    assertThat(Converted.of(CSV, false, "k\nx\n", "k,n\nx,y\n", "u,v\nw,z\n").outcome())
        .startsWith("!MALFORMED_CSV f3: Line 1: it has none of");
  }

  @Test
  void soDoFilesThatAreReadApart() {
    SkippedLines earlier = Converted.of(CSV, false, "k,n\nx,1\n").skipped();
    SkippedLines later = Converted.of(CSV, false, "k,N\nx,1\n").skipped();
    assertThatThrownBy(() -> earlier.plus(later)).hasMessageContaining("spell them alike");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          \ufeff"k","n" ~ heading is repeated
          k , n ~ heading is repeated
          Grand total,3.75 ~ totals
          """)
  void stopsTheIngestAndIsNeverSkipped(String line, String cause) {
    String rows = "k,n\nx,1.5\ny,2.25\n";
    assertThat(Converted.of(CSV, false, rows + line).outcome()).contains("Line 4", cause);
    assertThat(Converted.of(CSV, true, rows + line).outcome()).contains("Line 4", cause);
  }
}
