package io.spinecut.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.file.StoredFormat;
import io.spinecut.tree.format.Chunks;
import io.spinecut.tree.spine.Manifest;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * What stored manifests say of strings. As for {@link StoredVersionTest}, never write them again.
 */
class StoredTablesTest {
  @Test
  void aManifestKeepsItsCodes() throws IOException {
    assertThat(answer("5-codes", "string-join(distinct-values(//key), ' ')"))
        .isEqualTo("2000 2e3 k7");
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

  /** Release 0.4.0 reads up to version 3, and would pass over the codes. */
  @Test
  void aManifestWithCodesHasAVersionOfItsOwn() throws IOException {
    byte[] stored = Files.readAllBytes(Path.of("src/test/resources/stored/5-codes/jsonl/manifest"));
    byte[] written = Manifest.fromBytes(stored).toBytes();
    assertThat(StoredFormat.versionOf(StoredFormat.MANIFEST.read(written))).isEqualTo(4);
    assertThat(answer("5-columns", "string-join(distinct-values(//key), ' ')"))
        .isEqualTo("2000 2e3 k7");
  }

  private static String answer(String name, String query) throws IOException {
    Path folder = Path.of("src/test/resources/stored", name, "jsonl");
    Manifest manifest = Manifest.fromBytes(Files.readAllBytes(folder.resolve("manifest")));
    List<Chunk> chunks = new ArrayList<>();
    for (int chunk = 0; chunk < manifest.chunkCount(); chunk++) {
      chunks.add(
          Chunks.open(MemorySegment.ofArray(Files.readAllBytes(folder.resolve(chunk + ".chunk")))));
    }
    Answer answer =
        Query.parse(query).run(manifest, Page.FIRST, new LocalExecutor(chunks)).answer();
    return ((Answer.Scalar) answer).value().text();
  }
}
