package io.spinecut.cluster.projections;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.query.Query;
import io.spinecut.query.projection.Definition;
import io.spinecut.query.syntax.Parameters;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyLiteralsTest {
  private static final Query PLAIN = Query.parse("count(//post)");

  private static boolean isShown(String key, Query query) {
    return KeyLiterals.areHarmless(new Definition("//post", key), query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "@author",
        "author[1]/name",
        "substring(@date, 1, 10)",
        "substring-after(@mail, '@')",
        "concat(@a, ' / ', @b)",
        "@time idiv 86400",
        "[@author, substring(@date, 1, 7), distinct-values(../@id)]",
        "each(tokenize(@tags, '\\s+')[. != ''])",
        "format-date(xs:date(@date), '[Y]-[M01]')"
      })
  void literalsThatShapeAKeyAreShown(String key) {
    assertThat(isShown(key, PLAIN)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "tag[@k = 'hiv']/@v",
        "tag[@k = 3]/@v",
        "tag[contains(@k, '@')]/@v",
        "(tag)[@k = 3]/@v",
        "replace(@name, 'ann', '')",
        "string(@age > 40)",
        "@account - 4711",
        "[@author, distinct-values(tag[@k = 'hiv']/@v)]",
        "each(tokenize(@tags)[. != 'hiv'])",
        "concat(@a, 'x')"
      })
  void aUsersValuesAreNot(String key) {
    assertThat(isShown(key, PLAIN)).isFalse();
  }

  @Test
  void norIsAnyLiteralOfAQueryWithParameters() {
    Query query =
        Query.parse(
            "declare variable $n external; count(//post[@n = $n])", Parameters.of(Map.of("n", 3)));
    assertThat(isShown("substring(@date, 1, 3)", query)).isFalse();
    assertThat(isShown("lower-case(@author)", query)).isTrue();
  }
}
