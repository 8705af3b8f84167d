package io.spinecut.formats;

import static io.spinecut.formats.Tables.convert;
import static io.spinecut.formats.Tables.reading;
import static io.spinecut.formats.Tables.rows;
import static io.spinecut.tree.ColumnType.BOOLEAN;
import static io.spinecut.tree.ColumnType.NUMBER;
import static io.spinecut.tree.ColumnType.STRING;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.input.ColumnSurvey;
import io.spinecut.formats.input.ConvertedText;
import io.spinecut.formats.input.Inputs;
import io.spinecut.formats.input.Reading;
import io.spinecut.tree.ColumnType;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ColumnTypesTest {
  private static final Map<String, ColumnType> STORED =
      Map.of("n", NUMBER, "ok", BOOLEAN, "k", STRING);

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          v/-1.50/0/2E+3/1e5/ 7 /-.5 ~ {'v':-1.50}{'v':0}{'v':2E+3}{'v':1e5}{'v':7}{'v':-0.5}
          v/true/false/NA ~ {'v':true}{'v':false}{'v':null}
          v/NaN/9/-/" "/-inf ~ {'v':null}{'v':9}{'v':null}{'v':null}{'v':'-inf'}
          v/9/NA/9.00/waived ~ {'v':'9'}{'v':'NA'}{'v':'9.00'}{'v':'waived'}
          v/NA/None ~ {'v':'NA'}{'v':'None'}
          v/true/1 ~ {'v':'true'}{'v':'1'}
          v/true/True ~ {'v':'true'}{'v':'True'}
          v,n/"3.10",1/"3.1",2 ~ {'v':'3.10','n':1}{'v':'3.1','n':2}
          v,n/"3.10","1" ~ {'v':3.10,'n':1}
          version/3.10/3.x ~ {'version':'3.10'}{'version':'3.x'}
          version/3.0/3.11 ~ {'version':3.0}{'version':3.11}
          k;n/x;1.200/y;2.5 ~ {'k':'x','n':1.200}{'k':'y','n':2.5}
          k;n/x;1,5/y;90 ~ {'k':'x','n':'1,5'}{'k':'y','n':'90'}
          k,n/x,1.200 ~ {'k':'x','n':1.200}
          """)
  void aColumnHasOneType(String source, String rows) {
    assertThat(convert("", source)).isEqualTo(rows(rows));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"007", "+1", "1.", ".e1", "1e", "10e2", "0e77", "1.2.3.4", "1 2", "2024-01-02"})
  void oneCellThatIsNoNumberMakesStrings(String cell) {
    assertThat(convert("", "v/5/" + cell)).isEqualTo(rows("{'v':'5'}{'v':'" + cell + "'}"));
  }

  @Test
  void theLastCellOfTheLastSourceCounts() throws IOException {
    String numbers = "k,n\n" + "1,2\n".repeat(300_000);
    Inputs inputs = Inputs.of(input("a", numbers), input("b", "k\n"), input("c", numbers + "x,3"));
    try (var text = new ConvertedText(inputs, reading(""), null)) {
      String rows = "{\"k\":\"1\",\"n\":2}\n".repeat(300_000);
      Cuts.assertSame(
          new String(text.readAllBytes(), UTF_8),
          "\n" + rows + "\n\n" + rows + "{\"k\":\"x\",\"n\":3}\n",
          "rows");
      assertThat(text.columnTypes()).containsExactly(entry("k", STRING), entry("n", NUMBER));
    }
  }

  @Test
  void aSkippedLineDoesNotCount() {
    assertThat(convert("--skip-bad-lines", "k,n/x,1/y,z,z")).isEqualTo(rows("{'k':'x','n':1}"));
  }

  @Test
  void sourcesMayBeSurveyedApart() throws IOException {
    ColumnSurvey both = survey("k,n,ok,empty\n1,,true,").plus(survey("k,n\nx,2"));
    assertThat(reading("").with(both).types())
        .containsExactly(entry("k", STRING), entry("n", NUMBER), entry("ok", BOOLEAN));
    ColumnSurvey grouped = survey("k;n\nx;5").plus(survey("k;n\nx;1.200"));
    assertThatThrownBy(() -> reading("").with(grouped)).hasMessageContaining("--decimal");
  }

  @Test
  void aFolderIsACellOfItsColumn() throws IOException {
    Inputs inputs =
        Inputs.of(input("y=2024/m=10/v=3.1/a", "n\n1"), input("y=2025/m=09/v=3.10/a", "n\n2"));
    try (var text = new ConvertedText(inputs, reading(""), null)) {
      assertThat(new String(text.readAllBytes(), UTF_8).replace('"', '\''))
          .isEqualTo(
              "\n{'n':1,'y':2024,'m':'10','v':'3.1'}\n\n{'n':2,'y':2025,'m':'09','v':'3.10'}\n");
    }
  }

  @Test
  void anAppendHasTheStoredTypes() {
    assertThat(convert(reading("").withStoredTypes(STORED), "k,n,ok,new/7,NA,TRUE,1"))
        .isEqualTo(rows("{'k':'7','n':null,'ok':true,'new':1}"));
    assertThatThrownBy(() -> reading("--type n=string").withStoredTypes(STORED))
        .hasMessageContaining("has the type number");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          k,n/x,9/y,waived ~ --null waived ~ {'k':'x','n':9}{'k':'y','n':null}
          k,n/x,9/y,01234 ~ --type n=number ~ {'k':'x','n':9}{'k':'y','n':1234}
          k;n/x;9/y;1,5 ~ --decimal , ~ {'k':'x','n':9}{'k':'y','n':1.5}
          k,ok/x,true/y,maybe ~ --null maybe ~ {'k':'x','ok':true}{'k':'y','ok':null}
          """)
  void aCellThatDoesNotFitStopsTheAppend(String source, String option, String rows) {
    Reading skipping = reading("--skip-bad-lines").withStoredTypes(STORED);
    assertThat(convert(skipping, source))
        .startsWith("!COLUMN_TYPE f1: Line 3: the document's column")
        .contains(option, "=string");
    assertThat(convert(reading(option).withStoredTypes(STORED), source)).isEqualTo(rows(rows));
  }

  @Test
  void aNumberTypeDoesNotSayWhatAPointMeans() {
    assertThat(convert("--type n=number", "k;n/x;1.200")).contains("--decimal");
    assertThat(convert(reading("").withStoredTypes(STORED), "k;n/x;1.200")).contains("--decimal");
  }

  private static ColumnSurvey survey(String source) throws IOException {
    return ColumnSurvey.fromBytes(
        ColumnSurvey.of(Inputs.of(input("", source)), reading(""), null, _ -> {}).toBytes());
  }

  private static Inputs.Input input(String name, String source) {
    return new Inputs.Input(name, new ByteArrayInputStream(source.getBytes(UTF_8)));
  }
}
