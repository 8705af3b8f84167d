package io.spinecut.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.Exporter;
import io.spinecut.formats.Format;
import io.spinecut.formats.LocalSet;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.DocumentList;
import io.spinecut.tree.DocumentSet;
import io.spinecut.tree.file.StoredFormat;
import io.spinecut.tree.format.Chunks;
import io.spinecut.tree.spine.Manifest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What stored manifests say of strings. As for {@link StoredVersionTest}, never write them again.
 */
class StoredTablesTest {
  @Test
  void aManifestKeepsItsUnquotedStrings() throws IOException {
    assertThat(answer("5-codes", "string-join(distinct-values(//key), ' ')"))
        .isEqualTo("'2000 2e3 k7'");
  }

  @Test
  void anEarlierCensusDoesNotVouchForItsWords() {
    assertThatThrownBy(() -> answer("4-strings", "sort(//sold)"))
        .hasMessageContaining("grouped digits");
    assertThatThrownBy(() -> answer("4-strings", "sort(//at)"))
        .hasMessageContaining("isn't padded");
    assertThatThrownBy(() -> answer("4-strings", "count(//_[ok])"))
        .hasMessageContaining("spells false");
  }

  @Test
  void norForItsTimesAfterSlashes() {
    assertThatThrownBy(() -> answer("4-local-times", "string(sort(//at)[1])"))
        .hasMessageContaining("isn't padded");
  }

  /** Release 0.4.0 reads up to version 3, and would pass over the columns. */
  @Test
  void aManifestWithColumnsHasAVersionOfItsOwn() throws IOException {
    byte[] stored = Files.readAllBytes(Path.of("src/test/resources/stored/5-codes/jsonl/manifest"));
    byte[] written = Manifest.fromBytes(stored).toBytes();
    assertThat(StoredFormat.versionOf(StoredFormat.MANIFEST.read(written))).isEqualTo(4);
    assertThat(answer("5-columns", "string-join(distinct-values(//key), ' ')"))
        .isEqualTo("'2000 2e3 k7'");
  }

  /**
   * Each line has a query, what 0.5.0 answered, and if that has changed, what it gives now. Only
   * the order of a mixed column, its {@code json-type} and an error may become another answer.
   */
  @ParameterizedTest
  @CsvFileSource(resources = "/stored/5-table/answers.tsv", delimiter = '\t', quoteCharacter = '`')
  void aTableAnswersAsItsExportDoes(String query, String before, @Nullable String changed)
      throws IOException {
    String now = Shown.outcome(query, open("5-table"));
    assertThat(now).isEqualTo(Shown.outcome(query, Shown.document(Format.JSONL, exported())));
    String expected = changed == null ? before : changed;
    if (expected.startsWith("error ")) {
      assertThat(now).startsWith("error ").contains(expected.substring("error ".length()));
    } else {
      assertThat(now).isEqualTo(expected);
    }
  }

  @Test
  void itsExportIsUnchanged() throws IOException {
    LocalSet table = open("5-table");
    var out = new ByteArrayOutputStream();
    Exporter.export((Manifest) table.layout(), table.chunks()::get, out);
    assertThat(out.toString(UTF_8)).isEqualTo(exported());
  }

  @Test
  void itIsDescribedAsItsExportIs() throws IOException {
    var copy = (Manifest) Shown.document(Format.JSONL, exported()).layout();
    assertThat(((Manifest) open("5-table").layout()).description()).isEqualTo(copy.description());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "data(collection('*')/json/_[1]/key), collection('*')/json/_[1]/key ! json-type(.)",
        "collection('*')/json/_[1]/key",
        "distinct-values(collection('*')//fee)",
        "distinct-values(collection('*')//sure)",
        "serialize(doc('b')/json/_), count(doc('a')//fee[. != 'waived'][. = doc('b')//fee])"
      })
  void anotherDocumentKeepsItsNumbers(String query) throws IOException {
    assertThat(Shown.outcome(query, besideNumbers(open("5-table"))))
        .isEqualTo(Shown.outcome(query, besideNumbers(Shown.document(Format.JSONL, exported()))));
  }

  private static LocalSet besideNumbers(LocalSet table) {
    LocalSet other = Shown.document(Format.JSONL, "{\"key\":2e3,\"fee\":9,\"sure\":true}");
    var names = List.of(new DocumentList.Entry("a", 1), new DocumentList.Entry("b", 1));
    return new LocalSet(
        new DocumentSet(
            new DocumentList(names, 0),
            List.of((Manifest) table.layout(), (Manifest) other.layout())),
        Stream.concat(table.chunks().stream(), other.chunks().stream()).toList());
  }

  /** As 0.5.0 wrote it. */
  private static String exported() throws IOException {
    return Files.readString(Path.of("src/test/resources/stored/5-table/jsonl/export"));
  }

  private static LocalSet open(String name) throws IOException {
    Path folder = Path.of("src/test/resources/stored", name, "jsonl");
    Manifest manifest = Manifest.fromBytes(Files.readAllBytes(folder.resolve("manifest")));
    List<Chunk> chunks = new ArrayList<>();
    for (int chunk = 0; chunk < manifest.chunkCount(); chunk++) {
      chunks.add(
          Chunks.open(MemorySegment.ofArray(Files.readAllBytes(folder.resolve(chunk + ".chunk")))));
    }
    return new LocalSet(manifest, chunks);
  }

  private static String answer(String name, String query) throws IOException {
    return Shown.answer(query, open(name));
  }
}
