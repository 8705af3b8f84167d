package io.spinecut.cli;

import static io.spinecut.cli.command.Execution.WRONG_INPUT;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cli.launch.NodeGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Tables that grow by appends, and that go on into other documents and files. */
@Timeout(600)
class TablesTest {
  @TempDir static Path cluster;
  @TempDir Path files;

  private static Shell shell() {
    return new Shell(Map.of("SPINECUT_DIR", cluster.toString()), "");
  }

  @BeforeAll
  static void up() {
    shell()
        .output(
            "up",
            "--workers",
            "3",
            "--port",
            "0",
            "--no-warmup",
            "--jvm-option=-XX:TieredStopAtLevel=1");
  }

  @AfterAll
  static void killAll() throws IOException, InterruptedException {
    new NodeGroup(cluster).kill();
  }

  @Test
  void theFirstVersionFixesTheTypes() throws IOException {
    String numbers = file("a.csv", "k,n\n2.1,1\n2.10,2\n");
    String text = file("b.csv", "k,n\n2.x,3\n10,4\n");
    String keys = "string-join(distinct-values(//k), ' ')";
    shell().output("ingest", "grown", text);
    shell().output("ingest", "grown", numbers, "--append");
    assertThat(shell().output("query", "grown", keys).strip()).isEqualTo("10 2.1 2.10 2.x");
    shell().output("ingest", "grown", numbers);
    assertThat(shell().error(WRONG_INPUT, "ingest", "grown", text, "--append")).contains("2.x");
    assertThat(shell().output("query", "grown", keys).strip()).isEqualTo("2.1");
  }

  @Test
  void itDoesSoForAnyNumberOfColumns() throws IOException {
    int count = 12_000;
    String heading =
        IntStream.range(0, count).mapToObj(it -> "c " + it + ",").collect(joining())
            + "n".repeat(300)
            + "\n";
    shell()
        .output("ingest", "wide", file("a.csv", heading + "x,".repeat(count) + "1\n"), "--header");
    shell()
        .output(
            "ingest",
            "wide",
            file("b.csv", heading + "7,".repeat(count) + "2\n"),
            "--header",
            "--append");
    assertThat(shell().output("query", "wide", "count(/json/_/*[json-type(.) = 'number'])").strip())
        .isEqualTo("2");
    String word = file("c.csv", heading + "x,".repeat(count) + "plenty\n");
    assertThat(shell().error(WRONG_INPUT, "ingest", "wide", word, "--header", "--append"))
        .contains("plenty");
  }

  @Test
  void onlyTheTargetsOwnRowsFixTheTypes() throws IOException {
    String shop =
        "{'goods':[{'k':'x','offer':{'k':1,'p':2}}],'sales':[{'k':1}]}".replace('\'', '"');
    String rows = file("b.csv", "k,p\n7,free\n");
    shell().output("ingest", "shop", file("a.json", shop));
    shell().output("ingest", "shop", rows, "--header", "--append", "--under", "//goods");
    shell().output("ingest", "shop", rows, "--header", "--append", "--under", "//sales");
    assertThat(shell().output("export", "shop"))
        .contains("{\"k\":\"7\",\"p\":\"free\"}],\"sales\"", "{\"k\":7,\"p\":\"free\"}]}");
  }

  @Test
  void amountsBesideARemarkAreStringsInAStoredAnswerToo() throws IOException {
    shell().output("ingest", "fees", file("a.csv", "k,fee\na,100\nb,waived\nc,9.50\n"));
    shell().output("query", "fees", "/json/_", "--into", "copy");
    assertThat(shell().output("query", "copy", "string-join(sort(//fee), ' ')").strip())
        .isEqualTo("100 9.50 waived");
    shell()
        .output(
            "query",
            "fees",
            "for $r in /json/_ group by $f := $r/fee return [$f, count($r)]",
            "--into",
            "counts");
    assertThat(shell().output("query", "counts", "string-join(sort(//f), ' ')").strip())
        .isEqualTo("100 9.50 waived");
  }

  @Test
  void theNumbersOfJsonFixATypeToo() throws IOException {
    shell().output("ingest", "typed", file("a.jsonl", "{\"k\":1}"));
    assertThat(
            shell().error(WRONG_INPUT, "ingest", "typed", file("b.csv", "k\nxyz\n2\n"), "--append"))
        .contains("xyz");
    assertThat(shell().output("export", "typed")).isEqualTo("{\"k\":1}\n");
  }

  @Test
  void jsonKeepsItsOwnTypesBesideAColumnOfStrings() throws IOException {
    shell().output("ingest", "coded", file("a.csv", "k\n3.10\nx\n"));
    shell().output("ingest", "coded", file("b.jsonl", "{\"k\":7}"), "--append");
    assertThat(shell().output("export", "coded"))
        .startsWith("{\"k\":\"3.10\"}")
        .endsWith("{\"k\":7}\n");
  }

  @Test
  void aStoredAnswerHasTypesToo() throws IOException {
    shell().output("ingest", "plain", file("a.csv", "k\n1\nx\n"));
    shell().output("query", "plain", "/json/_", "--into", "kept");
    shell().output("ingest", "kept", file("b.csv", "k\n3.1\n3.10\n"), "--append");
    assertThat(shell().output("query", "kept", "count(distinct-values(//k))").strip())
        .isEqualTo("4");
  }

  @Test
  void foldersKeepTheirZerosAndLeaveInnerNumbersAlone() throws IOException {
    String[] parts = {inner("v=3.1/month=09", 1), inner("v=3.10/month=10", 2)};
    shell().output("ingest", "folders", parts[0], parts[1]);
    assertThat(shell().output("export", "folders"))
        .contains("\"card\":{\"month\":2}", "\"v\":\"3.10\"");
  }

  @Test
  void theKeysOfAMapAreNoHeading() throws IOException {
    shell().output("ingest", "maps", inner("day=1", 1));
    shell().output("ingest", "maps", inner("day=2", 2), "--append");
    assertThat(shell().output("query", "maps", "count(//Host | //host)").strip()).isEqualTo("2");
  }

  @Test
  void secondsInsideAStructAreNotAppendedToCounters() throws IOException {
    String waits = "../formats/src/test/resources/parquet/durations.parquet";
    shell().output("ingest", "laps", file("a.jsonl", "{\"o\":{\"ms\":[250]}}"));
    assertThat(shell().error(WRONG_INPUT, "ingest", "laps", waits, "--append"))
        .contains("another unit");
  }

  @Test
  @ExpectedToFail("answers9/04: nothing stored says that these numbers are seconds")
  void secondsAreAppendedToSeconds() throws IOException {
    String waits = "../formats/src/test/resources/parquet/durations.parquet";
    shell().output("ingest", "waits", waits);
    shell().output("ingest", "copied", file("a.jsonl", shell().output("export", "waits")));
    shell().output("ingest", "copied", waits, "--append");
  }

  @Test
  void aNestedNumberIsAppendedBesideStringsOfItsName() throws IOException {
    shell().output("ingest", "goods", file("a.csv", "id,price\n1,5\n2,on request\n"));
    shell().output("ingest", "goods", file("b.jsonl", "{\"offer\":{\"price\":1.50}}"), "--append");
    assertThat(shell().output("export", "goods")).contains("\"price\":\"5\"", "\"price\":1.50");
  }

  @Test
  void anAppendNeedsTheHeadingOfItsTable() throws IOException {
    shell().output("ingest", "people", file("a.csv", "who,town\nida,Bern\n"));
    for (String part : List.of("max,Oslo\neva,Graz\n", "who,Town\nmax,Oslo\n")) {
      assertThat(shell().error(WRONG_INPUT, "ingest", "people", file("b.csv", part), "--append"))
          .contains("heading");
    }
    assertThat(shell().output("query", "people", "count(/json/_)").strip()).isEqualTo("1");
  }

  @Test
  void aStoredAnswerKeepsTheNumbersThatItTookFromJson() throws IOException {
    shell().output("ingest", "cells", file("a.csv", "k,p\n1,1\n"));
    shell().output("ingest", "records", file("a.jsonl", "{\"k\":1,\"p\":2.50}"));
    shell()
        .output(
            "query",
            "cells",
            "for $a in /json/_, $b in doc('records')/json/_ where $a/k = $b/k return $b",
            "--into",
            "both");
    assertThat(
            shell()
                .error(WRONG_INPUT, "ingest", "both", file("b.csv", "k,p\n2,free\n"), "--append"))
        .contains("free");
    assertThat(shell().output("export", "both")).contains("\"p\":2.50");
  }

  @Test
  void anIdKnowsATableByItsConvertedText() throws IOException {
    repeatAsCsv("alike", "x");
  }

  @Test
  @ExpectedToFail("operator10/04: 0.4.0 converted a cell of spaces to other bytes")
  void andByTheTextThatTheLastReleaseMadeOfIt() throws IOException {
    repeatAsCsv("spaces", " ");
  }

  private void repeatAsCsv(String name, String cell) throws IOException {
    String converted = "\n{\"k\":1,\"v\":\"" + cell + "\"}\n";
    shell().output("ingest", name, file("a.jsonl", converted), "--id", name);
    shell().output("ingest", name, file("a.csv", "k,v\n1," + cell + "\n"), "--id", name);
    assertThat(shell().output("query", name, "count(/json/_)").strip()).isEqualTo("1");
  }

  @Test
  void csvHasItsHeadingWithoutRows() throws IOException {
    String file = file("a.csv", "k,n\nx,1\n");
    String none = "for $r in /json/_[n > 1] return [$r/k, $r/n]";
    shell().output("ingest", "one", file);
    assertThat(shell().run("query", "one", none, "-o", "csv").out()).isEqualTo("k,n\n");
    assertThat(shell().run("eval", file, none, "-o", "csv").out()).isEqualTo("k,n\n");
  }

  @Test
  void anEmptyListOfNodesIsHeadedAsAFullOne() throws IOException {
    String file = file("a.xml", "<r><a/></r>");
    String heading = "position,depth,kind,name,attributes,text\n";
    shell().output("ingest", "listed", file);
    assertThat(shell().run("query", "listed", "//a", "-o", "csv").out()).startsWith(heading);
    assertThat(shell().run("query", "listed", "//a[*]", "-o", "csv").out()).isEqualTo(heading);
    assertThat(shell().run("eval", file, "//a[*]", "-o", "csv").out()).isEqualTo(heading);
  }

  @Test
  void anAppendBelowTheRootComparesItsAttributesWithTheTargets() throws IOException {
    shell().output("ingest", "wrapped", file("a.xml", "<r v='1' day='1'><a day='2'/></r>"));
    String later = file("b.xml", "<r v='1' day='2'><b/></r>");
    assertThat(shell().error(WRONG_INPUT, "ingest", "wrapped", later, "--append"))
        .contains("'day'", "--drop-root-attributes");
    shell().output("ingest", "wrapped", later, "--append", "--under", "/r/a");
    assertThat(shell().output("query", "wrapped", "count(//*[@day = 2]/b)")).isEqualTo("1\n");
  }

  @Test
  void aDamagedLineIsLeftOutWholeAndReported() throws IOException {
    String file = file("a.jsonl", "{'n':1}\n{'n':2,{'n':3}\n".replace('\'', '"'));
    var skipping = shell().run("eval", file, "sum(//n)", "--skip-bad-lines");
    assertThat(skipping.out()).isEqualTo("1\n");
    assertThat(skipping.err()).contains("skipped 1 bad line", "line 2");
  }

  @Test
  void aPathThatTheLocaleCannotSpellIsRefused() {
    assertThat(shell().error(WRONG_INPUT, "eval", "z\ud800.xml", "count(/a)")).contains("locale");
  }

  @Test
  void aSerializedElementDeclaresItsPrefix() throws IOException {
    String file = file("a.xml", "<r xmlns:k='u'><k:a/></r>");
    assertThat(shell().run("eval", file, "serialize(/r/*)").out()).contains("xmlns:k=\"u\"");
  }

  @Test
  void aTargetThatCouldNotBeDecodedIsRefused() throws IOException {
    String file = file("a.xml", "<r/>");
    shell().output("ingest", "towns", file);
    String target = "/r[not(@name = 'Z\ufffdrich')]";
    assertThat(shell().error(WRONG_INPUT, "ingest", "towns", file, "--append", "--under", target))
        .contains("BAD_ENCODING");
  }

  @Test
  void anAppendBelowTheRootSpellsItsNamesAlikeToo() throws IOException {
    shell().output("ingest", "inner", file("a.json", "{\"rows\":[{\"k\":1,\"n\":5}]}"));
    String part = file("b.csv", "k,N\n2,7\n");
    assertThat(shell().error(WRONG_INPUT, "ingest", "inner", part, "--append", "--under", "//rows"))
        .contains("spell them alike");
  }

  @Test
  void secondsAreNotAppendedToNumbersOfAnUnknownUnit() throws IOException {
    String waits = "../formats/src/test/resources/parquet/durations.parquet";
    shell().output("ingest", "waits", file("a.jsonl", "{\"ns\":1500000000}"));
    assertThat(shell().error(WRONG_INPUT, "ingest", "waits", waits, "--append"))
        .contains("another unit");
    shell().output("ingest", "waits", waits);
    shell().output("ingest", "waits", waits, "--append");
    assertThat(shell().output("query", "waits", "sum(//ns)").strip()).isEqualTo("3");
  }

  private String inner(String folder, int part) throws IOException {
    Path source = Path.of("../formats/src/test/resources/parquet/inner-" + part + ".parquet");
    return Files.copy(source, Files.createDirectories(files.resolve(folder)).resolve("0.parquet"))
        .toString();
  }

  private String file(String name, String text) throws IOException {
    return Files.writeString(files.resolve(name), text).toString();
  }
}
