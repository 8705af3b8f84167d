package io.spinecut.cluster.ingest;

import static io.spinecut.tree.ColumnType.BOOLEAN;
import static io.spinecut.tree.ColumnType.NUMBER;
import static io.spinecut.tree.ColumnType.STRING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalIngest;
import io.spinecut.tree.CsvColumns;
import io.spinecut.tree.CsvColumns.Content;
import io.spinecut.tree.spine.Manifest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoredTypesTest {
  private static final String ROWS =
      """
      {"id":3.10,"price":5,"ok":true,"note":null}
      {"id":"A1","price":"N/A","ok":null,"note":null}
      """;

  private final Manifest manifest =
      LocalIngest.inMemory(ROWS, IngestOptions.of(Format.JSONL)).manifest();

  @Test
  void nullsAndMixedValuesFixNoType() {
    assertThat(withStrings(manifest).exact()).isEqualTo(Map.of("ok", BOOLEAN));
  }

  @Test
  void aTableFromBeforeOneTypeAColumnHasTheTypesThatItWasReadWith() {
    var columns = Map.of("id", new Content(true, true), "price", new Content(false, true));
    StoredTypes older = withStrings(manifest.with(new CsvColumns(columns)), "N/A");
    assertThat(older.exact()).isEqualTo(Map.of("id", STRING, "price", NUMBER, "ok", BOOLEAN));
    older.requireAlike(Map.of("id", STRING, "price", NUMBER, "note", NUMBER));
    assertThatThrownBy(() -> older.requireAlike(Map.of("id", NUMBER)))
        .hasMessageContaining("--type 'id=string'");
  }

  @ParameterizedTest
  @CsvSource({
    "EU, false",
    "a b, false",
    "2024-01-31, false",
    "044, false",
    "12:30, false",
    "$5, false",
    "false, false",
    "N/A, true",
    "inf, true",
    "' ', true"
  })
  void numbersFromCsvFixTheTypeOnlyIfTheStringsCouldBeAmongThem(String text, boolean isFixed) {
    String rows = "{\"k\":\"%s\"}\n{\"k\":\"NA\"}\n{\"k\":44}".formatted(text);
    Manifest mixed = LocalIngest.inMemory(rows, IngestOptions.of(Format.JSONL)).manifest();
    var columns = new CsvColumns(Map.of("k", new Content(false, true)));
    assertThat(withStrings(mixed.with(columns), text, "NA").exact())
        .isEqualTo(isFixed ? Map.of("k", NUMBER) : Map.of());
  }

  @Test
  void aMissingWordLeavesBooleansTheirType() {
    String rows = "{\"k\":true}\n{\"k\":\"NA\"}\n{\"k\":false}";
    Manifest mixed = LocalIngest.inMemory(rows, IngestOptions.of(Format.JSONL)).manifest();
    var columns = new CsvColumns(Map.of("k", new Content(false, true)));
    assertThat(withStrings(mixed.with(columns), "NA").exact()).isEqualTo(Map.of("k", BOOLEAN));
  }

  private static StoredTypes withStrings(Manifest flat, String... strings) {
    return new StoredTypes(
        flat,
        true,
        () -> {
          throw new AssertionError("the census of a flat table is enough");
        },
        _ -> List.of(strings));
  }
}
