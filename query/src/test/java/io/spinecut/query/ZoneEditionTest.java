package io.spinecut.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.query.logical.Program;
import io.spinecut.query.lower.function.TimeZones;
import io.spinecut.query.lower.value.AnswerForm;
import io.spinecut.query.lower.value.ExactChecks;
import io.spinecut.query.lower.value.Guarding;
import io.spinecut.query.lower.value.SetPlan;
import io.spinecut.query.projection.Definition;
import io.spinecut.query.syntax.Parser;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.error.SpinecutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZoneEditionTest {
  @Test
  void aWorkerWithOtherRulesRefusesAQueryThatNamesAZone() {
    Program plan = Parser.parse("//a/adjust-dateTime-to-timezone(t, z)");
    var request =
        new Request(
            plan, AnswerForm.EITHER, SetPlan.IN_PLACE, Guarding.EXACT, ExactChecks.NONE, null);
    byte[] same = Wire.encode(request::write);
    String edition = TimeZones.editionFor(plan);
    byte[] older =
        new String(same, ISO_8859_1)
            .replace(edition, "1" + edition.substring(1))
            .getBytes(ISO_8859_1);

    assertThat(Wire.decode(same, Request::read).guarding()).isEqualTo(Guarding.EXACT);
    assertThatThrownBy(() -> Wire.decode(older, Request::read))
        .isInstanceOfSatisfying(
            SpinecutException.class, e -> assertThat(e.code()).isEqualTo("ENGINE_MISMATCH"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "format-dateTime(t, '[H]', (), (), z)",
        "hours-from-dateTime(adjust-dateTime-to-timezone(t, z)) + 0",
        "xs:date(t) - xs:date(u)"
      })
  void noProjectionIsKeyedByAZoneOrADuration(String key) {
    assertThatThrownBy(() -> new Definition("/json/_", key)).hasMessageContaining("time zones");
    String groups = "for $r in /json/_ group by $k := $r/(" + key + ") return [$k, count($r)]";
    assertThat(Query.parse(groups).wantedProjections()).isEmpty();
  }

  @Test
  void otherQueriesRunOnAnyEdition() {
    assertThat(TimeZones.editionFor(Parser.parse("format-dateTime(t, '[H]')"))).isEmpty();
    assertThat(TimeZones.editionFor(Parser.parse("format-date(t, '[D]', (), (), z)"))).isNotEmpty();
  }
}
