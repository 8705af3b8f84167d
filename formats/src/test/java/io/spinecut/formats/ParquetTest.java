package io.spinecut.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.input.ConvertedText;
import io.spinecut.formats.input.InputFormat;
import io.spinecut.formats.input.Inputs;
import io.spinecut.formats.input.Reading;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The files come from resources/parquet/write.py. */
class ParquetTest {
  private static final Reading PARQUET = new Reading(InputFormat.PARQUET, false);
  private static final String ROWS =
      """
      {"n":-1,"u":4294967295,"w":[18446744073709551615],"f":0.1,"d":0.00000010,"s":"é\\"\\n",
       "b":"/w==","day":"2024-01-02","local":"2024-01-02T03:04:00","utc":"2024-01-02T03:04:00Z",
       "o":{"ok":true,"xs":[{"x":1},null]},"m":{"1":"a"}}
      {"n":null,"u":0,"w":[],"f":"NaN","d":null,"s":"","b":null,"day":null,"local":null,
       "utc":null,"o":null,"m":{}}
      """;

  @ParameterizedTest
  @ValueSource(strings = {"snappy", "zstd", "gzip", "lz4"})
  void everyTypeKeepsItsValue(String codec) throws IOException {
    assertThat(Converted.of(PARQUET, file(codec), file(codec)).outcome())
        .isEqualTo(Converted.plain(Format.JSONL, ROWS + ROWS));
  }

  @Test
  void aDamagedFileIsRefusedByName() throws IOException {
    byte[] good = file("snappy");
    byte[] flipped = good.clone();
    flipped[27] ^= 1;
    for (byte[] damaged :
        new byte[][] {{}, flipped, Arrays.copyOf(good, 4), Arrays.copyOf(good, good.length - 9)}) {
      assertThat(Converted.of(PARQUET, good, damaged).outcome())
          .startsWith("!MALFORMED_PARQUET f2: ");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "flat,field",
    "strings,field",
    "strings,item",
    "strings,member",
    "strings,key",
    "strings,value"
  })
  void aStringThatIsNotUtf8IsRefused(String name, String word) throws IOException {
    byte[] good = file(name);
    // The replacement character itself follows each word, and loses its first byte.
    byte[] bad = new String(good, ISO_8859_1).replace(word + "ï", word + "x").getBytes(ISO_8859_1);

    assertThat(Converted.of(PARQUET, good, bad).outcome()).startsWith("!BAD_ENCODING f2: ");
  }

  @Test
  void aDurationIsItsSecondsAndAPeriodIsRefused() throws IOException {
    assertThat(Converted.of(PARQUET, file("durations")).outcome())
        .isEqualTo(rows("{'s':90,'ns':1.5,'o':{'ms':[0.25]}}"));
    assertThat(Converted.of(PARQUET, file("periods")).outcome())
        .startsWith("!MALFORMED_PARQUET")
        .contains("'month'", "astype(str)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          index ~ {'v':1,'id':10}{'v':2,'id':8}
          index-of-a-taken-name ~ {'v':1,'v_2':10}{'v':2,'v_2':8}
          index-without-a-name ~ {'v':1}{'v':2}
          index-of-other-rows ~ {'v':2}
          """)
  void aNamedRangeOfPandasIsAColumn(String name, String json) throws IOException {
    assertThat(Converted.of(PARQUET, file(name)).outcome()).isEqualTo(rows(json));
  }

  @Test
  void metadataOfPandasThatIsNoJsonIsPassedOver() throws IOException {
    String damaged =
        new String(file("index"), ISO_8859_1).replace("{\"index_columns", "{'index_columns");
    assertThat(Converted.of(PARQUET, damaged.getBytes(ISO_8859_1)).outcome())
        .isEqualTo(rows("{'v':1}{'v':2}"));
  }

  @Test
  void integersOf128BitsAreNumbers() throws IOException {
    assertThat(Converted.of(PARQUET, file("huge")).outcome())
        .isEqualTo(
            rows(
                """
                {'i':-170141183460469231731687303715884105727,
                 'u':[340282366920938463463374607431768211454],'b':'AAAAAAAAAAAAAAAAAAAAAA=='}
                """));
  }

  @Test
  void aShortFloatIsWhatPythonSendsForIt() throws IOException {
    assertThat(Converted.of(PARQUET, file("short-floats")).outcome())
        .isEqualTo(
            rows(
                """
                {'single':123456792,'half':0.1}{'single':1.0E20,'half':65504.0}
                {'single':1234567.9,'half':-2.3}
                """));
  }

  @Test
  void anInfiniteTimeIsTheLastOrTheFirst() throws IOException {
    assertThat(Converted.of(PARQUET, file("ends")).outcome())
        .isEqualTo(
            rows(
                """
                {'day':'9999-12-31','local':'9999-12-31T23:59:59.999999',
                 'utc':'9999-12-31T23:59:59.999999Z'}
                {'day':'0001-01-01','local':'0001-01-01T00:00:00','utc':'0001-01-01T00:00:00Z'}
                """));
  }

  @Test
  void twoColumnsOfOneNameStayApart() throws IOException {
    assertThat(Converted.of(PARQUET, file("repeated")).outcome())
        .isEqualTo(rows("{'n':1,'n_2':2}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          year=2021/month=03/a=b.parquet ~ ,'year':2021,'month':'03'
          s3://b/at=09%3A30+1/none=__HIVE_DEFAULT_PARTITION__/p ~ ,'at':'09:30+1','none':null
          https://example.org/year%3D2021/p ~ ,'year':2021
          data/s=other/p ~ ``
          """)
  void aFolderGivesAColumnThatTheFileLacks(String name, String members) throws IOException {
    var source = new Inputs.Input(name, new ByteArrayInputStream(file("flat")));
    try (var text = new ConvertedText(Inputs.of(source), PARQUET, null)) {
      assertThat(new String(text.readAllBytes(), UTF_8).strip().replace('"', '\''))
          .isEqualTo("{'s':'field\ufffd'" + members + "}");
    }
  }

  private static String rows(String json) {
    return Converted.plain(Format.JSONL, json.replace('\'', '"'));
  }

  private static byte[] file(String codec) throws IOException {
    return Files.readAllBytes(Path.of("src/test/resources/parquet", codec + ".parquet"));
  }
}
