package io.spinecut.results.rows;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ColumnSurveyTest {
  @ParameterizedTest
  @CsvSource({
    "EMPTY=, EMPTY",
    "EMPTY= BOOLEAN=true, BOOLEAN",
    "NUMBER=9223372036854775807 NUMBER=-9223372036854775808, INTEGER",
    "NUMBER=9223372036854775808, DECIMAL",
    "NUMBER=1 NUMBER=0.5, DECIMAL",
    "NUMBER=1.5 NUMBER=NaN, NUMBER",
    "NUMBER=1 STRING=1, MIXED",
    "DATE=2024-02-29, DATE",
    "DATE=2024-02-29 DATE=2024-02-29+01:00, STRING",
    "DATE_TIME=2024-02-29T01:02:03.123456, DATE_TIME",
    "DATE_TIME=2024-02-29T01:02:03.1234567, STRING",
    "DATE_TIME=2024-02-29T01:02:03Z DATE_TIME=2024-02-29T01:02:03.5-08:00, INSTANT",
    "DATE_TIME=2024-02-29T01:02:03Z DATE_TIME=2024-02-29T01:02:03, STRING"
  })
  void aColumnHasTheTypeThatLosesNothing(String cells, Column.Type expected) {
    ColumnSurvey all = new ColumnSurvey();
    for (String cell : cells.split(" ", -1)) {
      String[] parts = cell.split("=", -1);
      Buffer bytes = new Buffer(0);
      Cells.write(bytes, CellKind.valueOf(parts[0]), parts[1]);
      ColumnSurvey one = new ColumnSurvey();
      one.add(new Cells().open(bytes).next());
      all.add(one);
    }
    assertThat(all.column("c").type()).isEqualTo(expected);
  }
}
