package io.spinecut.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Exporter;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.Rim;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.format.Chunks;
import io.spinecut.tree.format.NodeDigest;
import io.spinecut.tree.format.v3.ChunkFile;
import io.spinecut.tree.spine.ChunkReport;
import io.spinecut.tree.spine.Manifest;
import io.spinecut.tree.write.ChunkConverter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens what earlier releases stored. Users have such files, so never write these folders again: a
 * new format gets a new folder, from {@link StoredVersionWriter}. The expected answers were worked
 * out from each source without Spinecut.
 */
@ParameterizedClass
@ValueSource(
    strings = {
      "1/xml",
      "1/json",
      "2/xml",
      "3/xml",
      "3/json",
      "3-appendix/xml",
      "3-appendix/json",
      "3-parts/xml",
      "3-parts/json",
      "4/xml",
      "4/json",
      "4/jsonl",
      "5/xml",
      "5/json",
      "5/jsonl",
      "5-words/xml"
    })
class StoredVersionTest {
  @Parameter String name = "";

  private final List<Chunk> chunks = new ArrayList<>();
  private final List<MemorySegment> files = new ArrayList<>();
  private Path folder;
  private Manifest manifest;

  @BeforeEach
  void open() throws IOException {
    folder = Path.of("src/test/resources/stored", name);
    manifest = Manifest.fromBytes(Files.readAllBytes(folder.resolve("manifest")));
    for (int chunk = 0; chunk < manifest.chunkCount(); chunk++) {
      var bytes = MemorySegment.ofArray(Files.readAllBytes(folder.resolve(chunk + ".chunk")));
      assertThat(ChunkFile.verify(bytes)).isEqualTo(manifest.chunkChecksum(chunk));
      files.add(bytes);
      chunks.add(Chunks.open(bytes));
    }
  }

  @Test
  void exportsItsSource() throws IOException {
    assertExport();
  }

  private void assertExport() throws IOException {
    var out = new ByteArrayOutputStream();
    Exporter.export(manifest, chunks::get, out);
    assertThat(out.toString(UTF_8)).isEqualTo(Files.readString(folder.resolve("source")));
    assertThat(manifest.sourceBytes()).isEqualTo(out.size());
  }

  @Test
  void givesTheSameAnswers() throws IOException {
    assertAnswers();
  }

  private void assertAnswers() throws IOException {
    assertThat(Files.readAllLines(folder.resolve("answers.tsv")))
        .isNotEmpty()
        .allSatisfy(line -> {
          String[] fields = line.split("\t", 2);
          assertThat(answer(fields[0])).as(fields[0]).isEqualTo(fields[1]);
        });
    assertThat(answer("count(//*)")).isEqualTo(Long.toString(manifest.elements()));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 50, 32_768})
  void isTheSameOnceConverted(int tileRows) throws IOException {

    List<ChunkReport> reports = new ArrayList<>();
    chunks.clear();
    for (MemorySegment old : files) {
      var out = new ByteArrayOutputStream();
      reports.add(ChunkConverter.convert(old, out, TileLimits.ofRows(tileRows)));
      MemorySegment converted = MemorySegment.ofArray(out.toByteArray());
      assertThat(digest(converted)).isEqualTo(digest(old));
      chunks.add(ChunkFile.open(converted));
    }
    assertThat(digest(files.get(1))).isNotEqualTo(digest(files.get(2)));
    Manifest before = manifest;
    manifest = Manifest.fromBytes(before.converted(reports).toBytes());
    assertThat(manifest.depth()).isEqualTo(before.depth());
    assertThat(manifest.rim()).isNotEqualTo(Rim.UNKNOWN);
    assertExport();
    assertAnswers();
  }

  private static String digest(MemorySegment chunk) {
    return HexFormat.of().formatHex(NodeDigest.of(chunk, () -> {}));
  }

  private String answer(String query) {
    Answer answer =
        Query.parse(query).run(manifest, Page.FIRST, new LocalExecutor(chunks)).answer();
    return ((Answer.Scalar) answer).value().text();
  }
}
