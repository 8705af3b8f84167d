package io.spinecut.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableFilesTest {
  @TempDir private Path table;

  @ParameterizedTest
  @CsvSource({
    "a.csv, _temporary/0/_temporary/attempt_1/b.csv, false",
    "a.csv, day=1/.spark-staging-7f/b.csv, false",
    "plain/a.csv, _tmp.export/out/b.csv, true",
    "a.csv, _temporary/b.csv, true",
    "_temporary/0/a.csv, _temporary/0/b.csv, true",
    "_temporary/0/a.csv, _temporary/0/_SUCCESS, false"
  })
  void onlyWhatAJobLeftBehindIsLeftOut(String first, String second, boolean isSent)
      throws IOException {
    try (InputStream form = Source.of(List.of(create(first), create(second))).open(0)) {
      String body = new String(form.readAllBytes(), StandardCharsets.UTF_8);
      assertThat(body).contains(first);
      assertThat(body.contains(second)).isEqualTo(isSent);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "_delta_log/0.json, day=1, Delta",
    "_delta_log/0.json, 0a, Delta",
    ".hoodie/hoodie.properties, ., Hudi",
    ".hoodie/hoodie.properties, 2024/01/05, Hudi",
    "metadata/v1.metadata.json, data/day=1, Iceberg",
    "_spark_metadata/0, ., Spark stream"
  })
  void aTableWithALogIsRefusedByName(String log, String data, String name) throws IOException {
    List<Path> files = List.of(create(data + "/a.parquet"), create(data + "/b.parquet"));
    var _ = create("metadata/a.parquet.metadata.json");
    TableFiles.requireNoLog(files);

    var _ = create(log);
    assertThatThrownBy(() -> Source.of(files)).hasMessageContaining(name);
    TableFiles.requireNoLog(List.of(create("data/a.csv"), create("export/b.csv")));
  }

  private Path create(String name) throws IOException {
    Path file = table.resolve(name).normalize();
    Files.createDirectories(file.getParent());
    return Files.createFile(file);
  }
}
