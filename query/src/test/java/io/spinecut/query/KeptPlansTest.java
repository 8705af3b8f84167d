package io.spinecut.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.engine.WantedRows;
import io.spinecut.query.logical.Source;
import io.spinecut.query.lower.value.ExactChecks;
import io.spinecut.query.lower.value.SetPlan;
import io.spinecut.query.model.Page;
import io.spinecut.query.syntax.Parser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeptPlansTest {
  private static final LocalDocument DOCUMENT =
      LocalIngest.inMemory(
          "<r><a w='3' t='2020-01-01'><b>x</b></a><a w='z'/></r>".getBytes(UTF_8),
          IngestOptions.of(Format.XML));

  private final Planner planner = new Planner();

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ~ ",
      quoteCharacter = '`',
      textBlock =
          """
          count(//a[@w > 5]) ~ count( //a[@w>1234.5] ) (: a comment :) ~ true
          count(//a[@w > -5 * 60]) ~ count(//a[@w > -7 * 24]) ~ true
          count(//a[b = 'x']) ~ count(//a[b = 'a much longer string']) ~ true
          count(//a[contains(b, 'x')]) ~ count(//a[contains(b, 'y')]) ~ true
          count(//a[@t > xs:date('2020-01-01')]) ~ count(//a[@t > xs:date('2021-05-06')]) ~ true
          count(//a[@t > xs:date('2020-01-01')]) ~ count(//a[@t > xs:date('no date')]) ~ false
          count(//a[@w div 2 > 3]) ~ count(//a[@w div 4 > 5]) ~ true
          count(//a[contains(., 'x')]) ~ count(//a[contains(., 'yz')]) ~ true
          count(//a[2]) ~ count(//a[3]) ~ false
          count(//a[@w > 2][@w < 2]) ~ count(//a[@w > 2][@w < 3]) ~ false
          sum(//a/round(@w, 2)) ~ sum(//a/round(@w, 3)) ~ false
          count(//a[matches(b, 'x+')]) ~ count(//a[matches(b, 'x+')]) ~ false
          """)
  void sharesAPlanWhereOnlyTheValuesDiffer(String first, String second, boolean shared) {
    assertThat(recipe(first).plan().equals(recipe(second).plan())).isEqualTo(shared);
  }

  @Test
  void anErrorPointsIntoItsOwnQuery() {
    for (String query : new String[] {"count(//a[3 < @w])", "count(//a[30000 < @w])"}) {
      var executor = new SerialExecutor(DOCUMENT.chunks());
      assertThatThrownBy(() -> Query.parse(query).run(DOCUMENT.manifest(), Page.FIRST, executor))
          .hasMessageEndingWith(new Source(query).pointAt(query.indexOf('<')));
    }
  }

  private Recipe recipe(String text) {
    Form form = Form.of(Parser.parse(text), new Source(text));
    return planner.plan(
        form,
        planner.accept(form),
        DOCUMENT.manifest(),
        WantedRows.FIRST,
        null,
        SetPlan.IN_PLACE,
        ExactChecks.NONE,
        false);
  }
}
