package io.spinecut.query;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = " ~ ",
      quoteCharacter = '"',
      value = {
        "count(//a[@k = 'contains']) ~ false",
        "count(//a[matches(@k, 'x+')]) ~ true",
        "declare function local:f($n) { contains($n/@k, 'x') }; count(//a[local:f(.)]) ~ true"
      })
  void knowsWhetherItSearchesText(String text, boolean searches) {
    assertThat(Query.parse(text).searchesText()).isEqualTo(searches);
  }
}
