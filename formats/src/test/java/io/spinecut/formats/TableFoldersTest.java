package io.spinecut.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.input.ConvertedText;
import io.spinecut.formats.input.InputFormat;
import io.spinecut.formats.input.Inputs;
import io.spinecut.formats.input.JobMarkers;
import io.spinecut.formats.input.Reading;
import io.spinecut.formats.input.TableLog;
import java.io.IOException;
import java.util.Objects;
import org.junit.jupiter.api.Test;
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
    "_delta_log/0.json, day=1/a.parquet, Delta",
    "_delta_log/0.json, 0a/a.parquet, Delta",
    ".hoodie/hoodie.properties, a.parquet, Hudi",
    ".hoodie/hoodie.properties, 2024/01/05/a.parquet, Hudi",
    "metadata/v1.metadata.json, data/day=1/a.parquet, Iceberg",
    "metadata/00001-8b7e1f0a-3c52-4d19-9a44-6f2d0c1e5b73.metadata.json, data/0f/a.parquet, Iceberg",
    "_spark_metadata/0, a.csv, Spark stream"
  })
  void aTableWithALogIsRefusedByName(String log, String data, String name) {
    TableLog.Table table = TableLog.tableOf("s3://lake/t/" + log).orElseThrow();
    assertThat(table.holds("s3://lake/t/" + data)).isTrue();
    assertThat(table.holds("s3://lake/t/export/a.csv")).isFalse();
    assertThat(TableLog.possibleAbove("s3://lake/t/" + data)).contains(table);
    assertThat(table.refusal()).hasMessageContainingAll("s3://lake/t/ is", name);
  }

  @Test
  void aSidecarIsNoLog() {
    assertThat(TableLog.tableOf("t/metadata/notes.json")).isEmpty();
    assertThat(TableLog.tableOf("t/metadata/a.parquet.metadata.json")).isEmpty();
  }
}
