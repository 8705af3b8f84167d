package io.spinecut.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.input.ConvertedText;
import io.spinecut.formats.input.InputFormat;
import io.spinecut.formats.input.Inputs;
import io.spinecut.formats.input.JobMarkers;
import io.spinecut.formats.input.Reading;
import io.spinecut.formats.input.TableLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the folders of a table's files say about its rows. */
class TableFoldersTest {
  @Test
  void aFoldersColumnHasItsTypeThoughTheFirstFileLiesInNone() throws IOException {
    Inputs files = Inputs.of(parquet("old.parquet"), parquet("year=2024/new.parquet"));
    try (var text = new ConvertedText(files, new Reading(InputFormat.PARQUET, false), null)) {
      assertThat(new String(text.readAllBytes(), UTF_8)).contains("\"year\":2024}");
    }
  }

  private static Inputs.Input parquet(String name) {
    return new Inputs.Input(
        name,
        Objects.requireNonNull(
            TableFoldersTest.class.getResourceAsStream("/parquet/flat.parquet")));
  }

  @ParameterizedTest
  @CsvSource({
    "_temporary/0/attempt_1/part-0.csv, true",
    "day=1/.spark-staging-7f/part-0.csv, true",
    ".hive-staging_hive_2026/-ext-10000/000000_0, true",
    "not_temporary/part-0.csv, false",
    "_temporary.csv, false"
  })
  void theOutputOfUncommittedAttemptsIsNoData(String path, boolean isMarker) {
    assertThat(JobMarkers.isMarker(path)).isEqualTo(isMarker);
  }

  @ParameterizedTest
  @CsvSource({
    "_delta_log/0.json, day=1, Delta",
    ".hoodie/hoodie.properties, ., Hudi",
    "metadata/v1.metadata.json, data/day=1, Iceberg",
    "_spark_metadata/0, ., Spark stream"
  })
  void aTableWithALogIsRefusedByName(String log, String data, String name, @TempDir Path table)
      throws IOException {
    List<Path> files =
        List.of(table.resolve(data + "/a.parquet"), table.resolve(data + "/b.parquet"));
    Files.createDirectories(table.resolve("metadata"));
    Files.createFile(table.resolve("metadata/notes.json"));
    TableLog.requireNone(files);
    assertThat(TableLog.tableOf("t/metadata/notes.json")).isEmpty();

    Files.createDirectories(table.resolve(log).getParent());
    Files.createFile(table.resolve(log));
    assertThatThrownBy(() -> TableLog.requireNone(files)).hasMessageContaining(name);
    assertThat(TableLog.tableOf("t/" + log).orElseThrow().refusal("s3://lake/"))
        .hasMessageContainingAll("s3://lake/t/ is", name);
  }
}
