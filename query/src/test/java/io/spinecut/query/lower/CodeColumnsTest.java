package io.spinecut.query.lower;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.Exporter;
import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.formats.LocalSet;
import io.spinecut.formats.input.ConvertedText;
import io.spinecut.formats.input.InputFormat;
import io.spinecut.formats.input.Inputs;
import io.spinecut.formats.input.Reading;
import io.spinecut.query.Query;
import io.spinecut.query.SerialExecutor;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.tree.spine.Manifest;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** CSV columns that also hold text, however the table is cut or split into files. */
class CodeColumnsTest {
  private static final String HEADING = "key,release,zip,old,price,fee,sure,lot,hash\n";
  private static final List<String> ROWS =
      List.of(
          "2e3,2.1,501,501,12.50,9,true,\"7.1\",20e2\n",
          "2000,2.10,00501,7,9.5,100,false,\"7.10\",2000\n",
          "0e5,2.10,7,8,N/A,waived,true,\"7.1\",1e04521\n",
          "k7,2.10.1,0008,501,12.5,20.0,maybe,\"8\",0e77\n");
  private static final List<LocalDocument> TABLES = new ArrayList<>();

  @BeforeAll
  static void ingest() throws IOException {
    for (int split = 0; split <= ROWS.size(); split++) {
      TABLES.add(
          table(
              split % 2 == 0 ? 16 : 1 << 16,
              HEADING + String.join("", ROWS.subList(0, split)),
              HEADING + String.join("", ROWS.subList(split, ROWS.size()))));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          data(/json/_/key) ~ '2e3' '2000' '0e5' 'k7'
          data(/json/_[2]/*) ~ '2000' '2.10' '00501' 7 9.5 '100' 'false' '7.10' '2000'
          data(/json/_[1]/key/text()), data((//text())[2]) ~ '2e3' '2.1'
          /json/_[1]/(key | old) ~ string:2e3 number:501
          distinct-values(//release) ~ '2.1' '2.10' '2.10.1'
          distinct-values(//lot) ~ '7.1' '7.10' '8'
          count(distinct-values(//hash)), count(distinct-values(//zip)) ~ 4 4
          for $r in /json/_ group by $k := $r/release return count($r) ~ 1 2 1
          count(for $a in /json/_, $b in /json/_ where $a/zip = $b/zip return $a) ~ 4
          count(//zip[. = '00501']), count(//zip[. = 501]) ~ 1 2
          distinct-values(//price) ~ 9.5 12.5 'N/A'
          sort(//price) ! string() ~ '9.5' '12.50' '12.5' 'N/A'
          sum(//price[. != 'N/A']), sum(//fee[json-type(.) = 'number']) ~ 34.5 129
          sort(//fee) ! string() ~ '9' '20.0' '100' 'waived'
          sort(distinct-values(//fee)) ~ '9' '20.0' '100' 'waived'
          for $r in /json/_ group by $k := $r/fee order by $k return $k ~ '9' '20.0' '100' 'waived'
          count(/json/_[fee != 'waived'][fee > zip]) ~ 1
          substring(serialize(/json/_[1]), 1, 13) ~ '{"key":"2e3",'
          """)
  void codesAreAsWrittenAndAmountsAreNumbers(String query, String answer) {
    for (LocalDocument table : TABLES) {
      Manifest stored = Manifest.fromBytes(table.manifest().toBytes());
      assertThat(run(query, new LocalSet(stored, table.chunks()))).isEqualTo(answer);
    }
  }

  @Test
  void aCodeEqualsTheNumberThatItSpellsInTheShortestWay() throws IOException {
    var read = LocalSet.of(table(16, "fee,month,paid\n9,09,9.00\nwaived,10,0\n2.5,11,2.50\n"));
    assertThat(run("count(/json/_[fee = paid]), count(/json/_[fee != paid])", read))
        .isEqualTo("2 1");
    String join = "count(for $a in /json/_, $b in /json/_ where $a/%s = $b/paid return $a)";
    assertThat(run(join.formatted("fee"), read)).isEqualTo("2");
    assertThatThrownBy(() -> run(join.formatted("month"), read))
        .hasMessageContainingAll("string(x)", "'09'");
  }

  @Test
  void yearsSortAmongDates() throws IOException {
    var read =
        LocalSet.of(
            table(16, "day,price\n2024,1500\n2023-05-01,20\n2024-02-01,2024-03-05\n1999,3000\n"));
    assertThat(run("sort(//day) ! string()", read))
        .isEqualTo("'1999' '2023-05-01' '2024' '2024-02-01'");
    assertThat(run("sort(//price) ! string()", read)).isEqualTo("'20' '1500' '3000' '2024-03-05'");
  }

  @Test
  void aNumberDoesNotFindATenthRelease() throws IOException {
    var read = LocalSet.of(table(16, "version\n3.1\n3.9\n3.10\n"));
    assertThat(run("count(//_[version = 3.9]), count(//_[version = '3.1'])", read))
        .isEqualTo("1 1");
    assertThatThrownBy(() -> run("count(//_[version = 3.1])", read))
        .hasMessageContaining("in quotes");
  }

  @Test
  void releasesAreCodesByTheirColumnsName() throws IOException {
    var read = LocalSet.of(table(16, "python_version,conversion\n3.1,3.1\n3.10,3.10\n"));
    assertThat(run("distinct-values(//python_version)", read)).isEqualTo("'3.1' '3.10'");
    assertThat(run("distinct-values(//conversion)", read)).isEqualTo("3.1");
  }

  @Test
  @ExpectedToFail("tables/02: under any other name, 3.1 and 3.10 pass for one amount")
  void andUnderAnyOtherName() throws IOException {
    var read = LocalSet.of(table(16, "python\n3.1\n3.10\n"));
    assertThat(run("count(distinct-values(//python))", read)).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "3.10/3.25",
        "3.10/4.5",
        "3.10/3.9/7.50",
        "3.10/3.9/1.05",
        "3.10/3.9/-1",
        "3.25/3.9",
        "3.10/3.5",
        "0.10/64.5/12.25/12.3"
      })
  void amountsStayNumbers(String cells) throws IOException {
    var read = LocalSet.of(table(16, "price\n" + cells.replace('/', '\n')));
    assertThat(run("data((//price)[1])", read)).doesNotContain("'");
    assertThat(run("(sort(//price)[last()] = max(//price))", read)).isEqualTo("true");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          sort(//v) ! string() ~ '' '2.7' '3.1' '3.9' '3.10' '3.10.1' '3.11' '10' 'N/A'
          sort(distinct-values(//v)) ~ '2.7' '3.1' '3.9' '3.10' '3.10.1' '3.11' '10' 'N/A'
          /json/_[n = 1]/string-join(sort(distinct-values(../_[n < 5]/v)), ' ') ~ '3.1 3.9 3.10 3.11'
          for $r in /json/_[n < 5] group by $k := $r/n > 0 return string-join(sort(distinct-values($r/v)), ' ') ~ '3.1 3.9 3.10 3.11'
          for $r in /json/_[n < 5] group by $k := $r/n > 0 return (for $x in distinct-values($r/v) order by $x descending return $x)[1] ~ '3.11'
          /json/(for $x in distinct-values(_[n < 5]/v) order by $x descending return $x) ~ '3.11' '3.10' '3.9' '3.1'
          for $r in /json/_[n < 5] order by $r/v descending return data($r/v) ~ '3.11' '3.10' '3.9' '3.1'
          for $r in /json/_[n < 5] group by $k := $r/v order by $k return $k ~ '3.1' '3.9' '3.10' '3.11'
          data(/json/_[n < 9][v > '3.9']/v) ~ '3.10' '3.11' '3.10.1' '10'
          data(/json/_[n < 5]['3.10' > v]/v) ~ '3.1' '3.9'
          data(/json/_[n < 9][v < least]/v) ~ '3.1' '2.7'
          count(/json/_[n < 5][v >= 3]), count(/json/_[n < 5][number(v) > 3.5]) ~ 4 1
          """)
  void releasesAreOrderedByTheirParts(String query, String answer) throws IOException {
    for (String name : List.of("version", "python_version")) {
      assertThat(run(query.replaceAll("\\bv\\b", name), releases(name))).isEqualTo(answer);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "max(/json/_[n < 5]/version)",
        "quantile(/json/_[n < 5]/version, 1)",
        "count(/json/_[n < 5][version >= 3.9])"
      })
  void andNotAsNumbers(String query) {
    assertThatThrownBy(() -> run(query, releases("version")))
        .hasMessageContainingAll("3.10 follows 3.9", "number(x)");
  }

  @Test
  @ExpectedToFail("tables/02: with neither text nor a last zero, versions pass for amounts")
  void versionsNeedNoTenthToShowIt() throws IOException {
    var read = LocalSet.of(table(16, "version\n3.11\n3.9\n"));
    assertThat(run("data(sort(//version))", read)).isEqualTo("'3.9' '3.11'");
  }

  @ParameterizedTest
  @CsvSource({
    "fee, 100/9/waived/20/9, 9 20 100 waived",
    "version, 3.10.1/3.9.2/3.10.1/3.9.10, 3.9.2 3.9.10 3.10.1"
  })
  void distinctCodesSortLikeTheirCells(String name, String cells, String sorted)
      throws IOException {
    var read = LocalSet.of(table(16, name + "\n" + cells.replace('/', '\n')));
    for (String query :
        List.of(
            "string-join(sort(distinct-values(//%s)), ' ')",
            "/json/string-join(sort(distinct-values(_/%s)), ' ')",
            "/json/string-join(distinct-values(_/%s), ' ')",
            "/json/string-join(distinct-values(_/%s) ! string(), ' ')",
            "/json/_[1]/string-join(distinct-values(../_/%s), ' ')",
            "for $r in /json/_ group by $k := name($r) return string-join(distinct-values($r/%s), ' ')",
            "for $r in /json/_ group by $k := name($r) return string-join(distinct-values($r/%s) ! string(), ' ')",
            "for $r in /json/_ group by $k := name($r) return string-join(sort(distinct-values($r/%s)), ' ')")) {
      assertThat(run(query.formatted(name), read)).as(query).isEqualTo("'" + sorted + "'");
    }
  }

  @Test
  void versionsAreInOrderWhicheverFileShowsThem() throws IOException {
    var read = LocalSet.of(table(16, "version\n3.11\n3.9\n", "version\n3.10\n"));
    String query = "for $r in /json/_ order by ($r/version, '0')[1] return data($r/version)";
    assertThat(run(query, read)).isEqualTo("'3.9' '3.10' '3.11'");
  }

  private static LocalSet releases(String name) throws IOException {
    String rows = "3.10,1/3.1,2/3.11,3/3.9,4/3.10.1,5/2.7,6/10,7/,8/N|A,9/";
    LocalDocument table =
        table(16, name + ",n,least\n" + rows.replace("/", ",3.9\n").replace('|', '/'));
    return new LocalSet(Manifest.fromBytes(table.manifest().toBytes()), table.chunks());
  }

  @Test
  void aCodeIsNotOrderedAgainstAQuotedNumberOfAnotherLength() throws IOException {
    var read = LocalSet.of(table(16, "fee,zip\n100,00501\n3,70000\nwaived,10001\n"));
    assertThatThrownBy(() -> run("count(/json/_[fee < '5'])", read))
        .hasMessageContainingAll("number(x)", "'100'");
    assertThat(run("count(/json/_[zip < '50000']), count(/json/_[fee < 'a'])", read))
        .isEqualTo("2 2");
  }

  @Test
  void codesGroupWithTheNumbersOfAnotherTable() throws IOException {
    var both =
        LocalSet.of(
            new TreeMap<>(
                Map.of(
                    "a",
                    table(16, "fee,zip,ok\n9,07,true\nwaived,8,maybe\n"),
                    "b",
                    table(16, "fee,zip,ok\n9.0,7,true\n10,8,true\n"))),
            "a");
    assertThat(run("distinct-values(collection('*')//fee)", both)).isEqualTo("9 10 'waived'");
    assertThat(run("distinct-values(collection('*')//ok)", both)).isEqualTo("true 'maybe'");
    assertThat(run("for $r in collection('*')/json/_ group by $k := $r/fee return count($r)", both))
        .isEqualTo("2 1 1");
    assertThat(run("distinct-values(doc('a')//fee), count(doc('b')//fee)", both))
        .isEqualTo("'9' 'waived' 2");
    assertThatThrownBy(() -> run("distinct-values(collection('*')//zip)", both))
        .hasMessageContaining("'07'");
  }

  @Test
  void anotherDocumentKeepsItsNumbers() {
    LocalDocument json = LocalIngest.inMemory("{\"key\":2e3}", IngestOptions.of(Format.JSONL));
    var both = LocalSet.of(new TreeMap<>(Map.of("a", TABLES.getFirst(), "b", json)), "a");
    assertThat(run("data(collection('*')/json/_[1]/key)", both)).isEqualTo("'2e3' 2000");
    assertThat(run("collection('*')/json/_[1]/key", both)).isEqualTo("string:2e3 number:2e3");
    assertThat(run("serialize(doc('b')/json/_)", both)).isEqualTo("'{\"key\":2e3}'");
  }

  @Test
  void anExportHasThemAsStrings() throws IOException {
    LocalDocument table = table(16, "key,n\n2e3,1.50\nk7,N/A\n");
    var out = new ByteArrayOutputStream();
    Exporter.export(table.manifest(), table.chunks()::get, out);
    assertThat(out.toString(UTF_8))
        .isEqualTo("{\"key\":\"2e3\",\"n\":1.50}\n{\"key\":\"k7\",\"n\":\"N/A\"}\n");
  }

  static LocalDocument table(int chunkBytes, String... files) throws IOException {
    Inputs.Input[] inputs =
        Stream.of(files)
            .map(file -> new Inputs.Input("", new ByteArrayInputStream(file.getBytes(UTF_8))))
            .toArray(Inputs.Input[]::new);
    var text = new ConvertedText(Inputs.of(inputs), new Reading(InputFormat.CSV, false), null);
    return LocalIngest.inMemory(text, IngestOptions.of(Format.JSONL).withChunkBytes(chunkBytes))
        .with(text.skipped().columns());
  }

  static String run(String query, LocalSet read) {
    Answer answer =
        Query.parse(query)
            .run(read.layout(), Page.FIRST, new SerialExecutor(read.chunks()))
            .answer();
    return switch (answer) {
      case Answer.Scalar(Answer.Atom value) -> shown(value);
      case Answer.Table table ->
          table.rows().stream().map(row -> shown(row.getFirst())).collect(Collectors.joining(" "));
    };
  }

  private static String shown(Answer.Cell cell) {
    return switch (cell) {
      case Answer.Node node -> node.jsonType() + ":" + node.text();
      case Answer.Atom atom ->
          atom.type() == Answer.Type.STRING ? "'" + atom.text() + "'" : atom.text();
    };
  }
}
