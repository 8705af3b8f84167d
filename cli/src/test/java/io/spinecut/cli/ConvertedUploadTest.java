package io.spinecut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.client.DocumentVersion;
import io.spinecut.client.JsonObject;
import io.spinecut.client.Request;
import io.spinecut.client.Source;
import io.spinecut.client.SpinecutClient;
import io.spinecut.client.Upload;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.formats.input.SkippedLines;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Several files, CSV and bad lines, converted by the command and by a coordinator. */
final class ConvertedUploadTest {
  private static final String ROWS = "{\"n\":1,\"s\":\"some words\"}\n".repeat(100_000);

  private final Path dir;
  private final StorageRig rig;
  private final SpinecutClient client;

  ConvertedUploadTest(@TempDir Path dir) {
    this.dir = dir;
    this.rig = new StorageRig(dir, 3);
    this.client = rig.client(StorageRig.TOKEN);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void theCommandAndTheCoordinatorMakeTheSameVersion() throws IOException {
    Path first = file("a.jsonl", "{\"n\":\n" + ROWS);
    Path second = file("b.jsonl.gz", ROWS + "x\n" + ROWS);
    Shell.Result sent =
        rig.shell().run("ingest", "d", first + "", second + "", "--skip-bad-lines", "--id=k");
    assertThat(sent.err())
        .contains("skipped 2 bad lines", first + ": line 1", second + ": line 100001");
    assertThat(text("d")).isEqualTo(ROWS.repeat(3));

    Source both = Source.of(List.of(first, second));
    DocumentVersion again =
        client.ingest(Upload.of("d", "jsonl", both).skippingBadLines().withId("k"));
    assertThat(again.version()).isEqualTo(1);
    DocumentVersion other = client.ingest(Upload.of("e", "jsonl", both).skippingBadLines());
    assertThat(other.skippedLines().count("count")).isEqualTo(2);
    assertThat(other.skippedLines().toString()).isEqualTo(again.skippedLines().toString());
    assertThat(text("e")).isEqualTo(ROWS.repeat(3));
  }

  @Test
  void aResumedUploadReportsTheLinesThatItDidNotSendAgain() throws IOException {
    Request begin =
        new Request("POST", "uploads").parameter("document", "d").parameter("format", "jsonl");
    String id = client.call(begin.header("Idempotency-Key", "k").bytes(new byte[0])).text("upload");
    Request start = new Request("PUT", "uploads", id).parameter("stop", 2 << 20);
    JsonObject status = client.call(start.bytes(("\n" + ROWS).getBytes(UTF_8)));
    assertThat(status.objects("saved").getFirst().number("end")).isGreaterThan(1 << 20);

    rig.shell()
        .output(
            "ingest",
            "d",
            file("a.jsonl", "x\n" + ROWS + ROWS + "y") + "",
            "--skip-bad-lines",
            "--id=k");
    assertThat(VersionInfo.of(rig.catalog.versions("d").getFirst()).skipped().first())
        .map(SkippedLines.Line::line)
        .containsExactly(1L, 200_002L);
    assertThat(text("d")).isEqualTo(ROWS + ROWS);
  }

  @Test
  void anErrorNamesItsFileAndLineAndChangesNothing() throws IOException {
    Path good = file("a.jsonl", ROWS);
    Path bad = file("b.jsonl.gz", ROWS + "{\"n\":x}\n" + ROWS);
    String place = bad + ": Line 100001, byte " + (ROWS.length() + 5);
    assertThat(rig.shell().error(1, "ingest", "d", good + "", bad + "", good + ""))
        .contains(place, "--skip-bad-lines");
    assertThat(rig.shell().error(1, "eval", good + "", bad + "", "count(//n)")).contains(place);
    assertThatThrownBy(() -> client.ingest(Upload.of("d", "jsonl", Source.of(List.of(good, bad)))))
        .hasMessageContaining(place);

    Path table = file("t.csv", "a,b\n" + "1,2\n".repeat(1 << 20) + "3\n");
    assertThat(rig.shell().error(1, "ingest", "d", table + ""))
        .contains("Line 1048578", "--skip-bad-lines");
    assertThatThrownBy(() -> client.ingest(Upload.of("d", "csv", Source.of(table))))
        .hasMessageContaining("Line 1048578");
    assertThat(rig.shell().error(1, "ingest", "d", good + "", table + "")).contains("one format");
    assertThat(rig.catalog.documents()).isEmpty();
  }

  @Test
  void largeCompressedFilesKeepTheirOrderAndDamageNamesItsFile() throws IOException {
    List<String> texts =
        LongStream.range(0, 3)
            .mapToObj(seed ->
                new SplittableRandom(seed).longs(50_000).mapToObj(n -> n + "\n").collect(joining()))
            .toList();
    Path middle = file("b.jsonl.gz", texts.get(1));
    String[] ingest = {
      "ingest",
      "d",
      file("a.jsonl.gz", texts.get(0)) + "",
      middle + "",
      file("c.jsonl.gz", texts.get(2)) + ""
    };
    rig.shell().output(ingest);
    assertThat(text("d")).isEqualTo(String.join("", texts));

    Files.write(middle, Arrays.copyOf(Files.readAllBytes(middle), 300_000));
    assertThat(rig.shell().error(1, ingest)).contains("BAD_COMPRESSION: " + middle);
    assertThat(rig.catalog.versions("d")).hasSize(1);
  }

  @Test
  void tablesAndTreesFromFilesAndPipes() throws IOException {
    Path table = file("t.csv.gz", "a;b\r\n1;\r\n");
    rig.shell().withInput("b\nx\n").output("ingest", "t", table + "", "-");
    assertThat(text("t")).isEqualTo("{\"a\":1,\"b\":null}\n{\"b\":\"x\"}\n");
    assertThat(rig.shell().output("eval", table + "", table + "", "sum(//a)")).isEqualTo("2\n");
    assertThat(rig.shell().output("eval", table + "", "--limit", "1", "sum(//a)")).isEqualTo("1\n");

    Path tree = file("r.xml", "<r><a>&e;</a></r>");
    byte[] dtd = "<!ENTITY e 'x'>".getBytes(UTF_8);
    client.ingest(new Upload("k", "x", "xml", Source.of(List.of(tree, tree)), dtd, null));
    assertThat(text("x")).isEqualTo("<r><a>x</a><a>x</a></r>\n");
  }

  @Test
  void aFormThatEndsTooSoonStoresNothing() {
    String part = "--b\r\nContent-Disposition: form-data; name=\"source\"\r\n\r\n1\n\r\n";
    for (String body :
        List.of("", "--b--\r\n", part, part + "--b", part + "--b\r\n", part + part)) {
      Request put = new Request("PUT", "documents", "d").parameter("format", "jsonl");
      put.bytes(body.getBytes(UTF_8)).header("Content-Type", "multipart/form-data; boundary=b");
      assertThatThrownBy(() -> client.call(put)).hasMessageContaining("multipart");
    }
    assertThat(rig.catalog.documents()).isEmpty();
  }

  private Path file(String name, String text) throws IOException {
    try (OutputStream plain = Files.newOutputStream(dir.resolve(name));
        OutputStream out = name.endsWith(".gz") ? new GZIPOutputStream(plain) : plain) {
      out.write(text.getBytes(UTF_8));
    }
    return dir.resolve(name);
  }

  private String text(String document) throws IOException {
    try (InputStream in = client.export(document, null)) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }
}
