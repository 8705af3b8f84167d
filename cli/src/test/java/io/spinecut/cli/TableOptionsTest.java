package io.spinecut.cli;

import static io.spinecut.cli.command.Execution.WRONG_INPUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.cli.output.Terminal;
import io.spinecut.client.CsvOptions;
import io.spinecut.client.DocumentVersion;
import io.spinecut.client.Request;
import io.spinecut.client.Source;
import io.spinecut.client.SpinecutClient;
import io.spinecut.client.Upload;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The options for reading sources, and the columns' types, by the command and the Java client. */
final class TableOptionsTest {
  private static final String REPORT = "Report\n7|1,5|?\n8|2,5|true\nend\n";
  private static final List<String> OPTIONS =
      List.of(
          "--no-header --skip 1 --skip-last 1 --delimiter | --decimal , --null ? --type column1=string"
              .split(" "));
  private static final CsvOptions CSV =
      CsvOptions.NONE
          .withHeader(false)
          .withSkip(1)
          .withSkipLast(1)
          .withDelimiter("|")
          .withDecimal(",")
          .withNull("?")
          .withType("column1", "string");
  private static final String ROWS =
      """
      {"column1":"7","column2":1.5,"column3":null}
      {"column1":"8","column2":2.5,"column3":true}
      """;

  private final Path dir;
  private final StorageRig rig;
  private final SpinecutClient client;

  TableOptionsTest(@TempDir Path dir) {
    this.dir = dir;
    this.rig = new StorageRig(dir, 3);
    this.client = rig.client(StorageRig.TOKEN);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void theCommandAndTheClientReadAlikeAndTellTheTypes() throws IOException {
    Path report = file("a.csv", REPORT);
    for (String source : List.of(report.toString(), "-")) {
      Shell.Result sent =
          rig.shell()
              .withInput(REPORT)
              .run(withOptions("ingest", "d", source, "--format=csv", "--id=k", "--json"));
      assertThat(sent.err()).contains("column1=string, column2=number, column3=boolean");
      assertThat(sent.out()).contains("\"version\":1", "\"columns\":{\"column1\":\"string\"");
    }
    assertThat(export("d")).isEqualTo(ROWS);
    assertThat(rig.shell().output(withOptions("eval", report + "", "sum(//column2)")))
        .isEqualTo("4\n");

    for (Source source : List.of(Source.of(report), Source.of(List.of(report)))) {
      DocumentVersion again = client.ingest(Upload.of("d", "csv", source).withCsv(CSV).withId("k"));
      assertThat(again.version()).isEqualTo(1);
      assertThat(again.columns())
          .containsExactly(
              entry("column1", "string"), entry("column2", "number"), entry("column3", "boolean"));
    }
  }

  @Test
  void otherOptionsUnderAUsedIdAreOtherBytes() throws IOException {
    Path table = file("a.csv", "k,n\nx,1\n");
    rig.shell().output("ingest", "d", table + "", "--id=k");
    assertThat(
            rig.shell().error(WRONG_INPUT, "ingest", "d", table + "", "--id=k", "--type=n=string"))
        .contains("SOURCE_CHANGED");
    Upload other = Upload.of("d", "csv", Source.of(table)).withCsv(CsvOptions.NONE.withNull("x"));
    assertThatThrownBy(() -> client.ingest(other.withId("k"))).hasMessageContaining("other bytes");
    assertThat(rig.catalog.versions("d")).hasSize(1);
  }

  @Test
  void optionsThatDoNotApplyAreRefused() throws IOException {
    Path lines = file("a.jsonl", "1\n");
    for (String option : List.of("--skip=1", "--header", "--null=x", "--drop-root-attributes")) {
      assertThat(rig.shell().error(WRONG_INPUT, "ingest", "d", lines + "", option))
          .contains("the format is jsonl");
    }
    assertThatThrownBy(() -> client.ingest(Upload.of("d", "jsonl", Source.of(lines)).withCsv(CSV)))
        .hasMessageContaining("the format is jsonl");
    Path table = file("a.csv", "k,n\nx,1\n");
    assertThat(rig.shell().error(2, "ingest", "d", table + "", "--header", "--no-header"))
        .contains("either");
    Map.of("header", "yes", "skip", "-1", "delimiter", "ab", "decimal", ";", "type", "n=date")
        .forEach((name, value) -> {
          Request put = new Request("PUT", "documents", "d").parameter("format", "csv");
          put.parameter(name, value).bytes("k,n\nx,1\n".getBytes(UTF_8));
          assertThatThrownBy(() -> client.call(put)).hasMessageContaining(name);
        });
    assertThat(rig.catalog.documents()).isEmpty();
  }

  @Test
  void anAppendKeepsTheStoredTypes() throws IOException {
    rig.shell().output("ingest", "d", file("a.csv", "k,n,late\nx,1,\n") + "");
    Path digits = file("b.csv", "k,n,late\n3.10,2,5\n");
    assertThat(rig.shell().run("ingest", "d", digits + "", "--append", "--id=k").err())
        .contains("k=string, n=number, late=number");
    Upload again = Upload.of("d", "csv", Source.of(digits)).appending();
    assertThat(client.ingest(again.withId("k")).version()).isEqualTo(2);
    client.ingest(again);
    String stored = export("d");
    assertThat(stored).endsWith("{\"k\":\"3.10\",\"n\":2,\"late\":5}\n".repeat(2));

    Path word = file("c.csv", "k,n,late\ny,3,6\nz,4,soon\n");
    assertThat(
            rig.shell()
                .error(WRONG_INPUT, "ingest", "d", word + "", "--append", "--skip-bad-lines"))
        .contains("Line 3", "'late'", "soon");
    assertThatThrownBy(() -> client.ingest(Upload.of("d", "csv", Source.of(word)).appending()))
        .hasMessageContaining("soon");
    assertThat(
            rig.shell()
                .error(WRONG_INPUT, "ingest", "d", word + "", "--append", "--type=late=string"))
        .contains("ingest all of it again");
    assertThat(export("d")).isEqualTo(stored);
    rig.shell().output("ingest", "d", word + "", "--append", "--null=soon");
  }

  @Test
  void aRepeatedAppendIsReadWithTheTypesOfItsFirstTime() throws IOException {
    rig.shell().output("ingest", "d", file("a.csv", "id,zip\n1,02134\n") + "");
    Path day = file("b.csv", "id,zip\n2,10001\n");
    Upload upload = Upload.of("d", "csv", Source.of(day)).appending();
    rig.shell().output("ingest", "d", day + "", "--append", "--id=command");
    client.ingest(upload.withId("client"));

    Path mixing = file("c.jsonl", "{\"id\":3,\"zip\":10002}\n");
    Path anew = file("d.csv", "id,zip\nx,true\n");
    for (List<String> change : List.of(List.of(mixing + "", "--append"), List.of(anew + ""))) {
      rig.shell()
          .output(Stream.concat(Stream.of("ingest", "d"), change.stream()).toArray(String[]::new));
      String stored = export("d");
      for (String id : List.of("command", "client")) {
        rig.shell().output("ingest", "d", day + "", "--append", "--id=" + id);
      }
      assertThat(client.ingest(upload.withId("command")).version()).isEqualTo(2);
      assertThat(client.ingest(upload.withId("client")).version()).isEqualTo(3);
      assertThat(export("d")).isEqualTo(stored);
    }
    Path other = file("e.csv", "id,zip\n2,10003\n");
    assertThat(rig.shell().error(WRONG_INPUT, "ingest", "d", other + "", "--append", "--id=client"))
        .contains("other bytes");
  }

  @Test
  void rowsThatWereReadForAnEarlierVersionAreCheckedAtTheirCommit() throws IOException {
    rig.shell().output("ingest", "d", file("a.csv", "k,n\nx,1\n") + "");
    Path rival = file("b.csv", "k,n,m\nz,3,seven\n");
    // The command has the stored types before it reads its pipe.
    var overtaken =
        new ByteArrayInputStream("k,n,m\ny,2,7\n".getBytes(UTF_8)) {
          @Override
          public synchronized int read(byte[] into, int offset, int length) {
            if (pos == 0) {
              rig.shell().output("ingest", "d", rival + "", "--append");
            }
            return super.read(into, offset, length);
          }
        };
    var err = new ByteArrayOutputStream();
    var terminal =
        new Terminal(
            overtaken, err, new PrintStream(err, true, UTF_8), rig.shell().environment(), false);
    assertThat(Main.run(terminal, "ingest", "d", "-", "--format=csv", "--append"))
        .isEqualTo(WRONG_INPUT);
    assertThat(err.toString(UTF_8)).contains("--type 'm=string'");
    assertThat(rig.catalog.versions("d")).hasSize(2);
  }

  @Test
  void aRootLosesItsAttributesOnlyIfAsked() throws IOException {
    Path first = file("a.xml", "<r v='1' day='1'><a/></r>");
    Path later = file("b.xml", "<r v='1' day='2'><b/></r>");
    assertThat(rig.shell().error(WRONG_INPUT, "ingest", "d", first + "", later + ""))
        .contains("b.xml", "'day'", "--drop-root-attributes");
    rig.shell().output("ingest", "d", first + "", later + "", "--drop-root-attributes");
    for (Path lossy : List.of(later, file("c.xml", "<r day='3'/>"))) {
      assertThat(rig.shell().error(WRONG_INPUT, "ingest", "d", lossy + "", "--append", "--id=k"))
          .contains("'day'", "--drop-root-attributes");
    }
    rig.shell().output("ingest", "d", later + "", "--append", "--id=k", "--drop-root-attributes");
    assertThat(rig.shell().error(WRONG_INPUT, "ingest", "d", later + "", "--append", "--id=k"))
        .contains("made version 2 with --drop-root-attributes");
    rig.shell().output("ingest", "d", first + "", "--append");

    Upload both = Upload.of("d", "xml", Source.of(List.of(later, first))).appending();
    assertThatThrownBy(() -> client.ingest(both)).hasMessageContaining("'day'");
    client.ingest(both.withId("both").droppingRootAttributes());
    assertThat(export("d")).isEqualTo("<r v=\"1\" day=\"1\"><a/><b/><b/><a/><b/><a/></r>\n");
  }

  private static String[] withOptions(String... words) {
    return Stream.concat(Stream.of(words), OPTIONS.stream()).toArray(String[]::new);
  }

  private Path file(String name, String text) throws IOException {
    return Files.writeString(dir.resolve(name), text);
  }

  private String export(String document) {
    return rig.shell().output("export", document);
  }
}
