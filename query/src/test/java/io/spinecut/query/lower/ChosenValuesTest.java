package io.spinecut.query.lower;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A choice between values has no more limits than each of them. */
class ChosenValuesTest {
  static final LocalDocument LONG =
      xml(
          "<r><p k='1'><body>%sEND</body><title>t</title></p><p k='2'><title>END</title></p><p k='3'/></r>"
              .formatted("x".repeat(300_000)));

  private static final LocalDocument MANY =
      xml(
          IntStream.range(0, 5_000)
              .mapToObj(at -> "<p k='x' a='a%d' b='b%d'><g>g%d</g></p>".formatted(at, at, at))
              .collect(joining("", "<h>", "</h>")));

  private static LocalDocument xml(String text) {
    return LocalIngest.inMemory(text, IngestOptions.of(Format.XML).withChunkBytes(50_000));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ~ ",
      quoteCharacter = '`',
      textBlock =
          """
          count(//p[contains((body, title)[1], 'END')]) ~ 2
          count(//p[contains(lower-case((body, title)[1]), 'end')]) ~ 2
          //p/string-length(if (body) then body else title) ~ 300003; 3; 0
          //p/string-length((body, title, 0)[1]) ~ 300003; 3; 1
          //p/((body, title)[1] eq 'END') ~ false; true
          string-length((for $p in //p order by $p/@k return $p/body)[1]) ~ 300003
          //r/string-length((for $p in p order by $p/@k return $p/body)[1]) ~ 300003
          for $p in //p group by $k := $p/@k return string-length($p[1]/body) ~ 300003; 0; 0
          for $p in //p group by $k := $p/@k return matches(($p/body, $p/title)[1], 'END$') ~ true; true; false
          """)
  void aLongValueIsSearchedAndMeasured(String query, String answer) {
    assertThat(Answers.of(query, LONG)).isEqualTo(answer);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ~ ",
      quoteCharacter = '`',
      textBlock =
          """
          //h/count(distinct-values(p/(if (@k = 'x') then @a else @b))) ~ 5000
          //h/count(distinct-values(p | p/g)) ~ 5000
          //h/count(for $v in distinct-values(p/(@a, g)[1]) return $v) ~ 5000
          //h/string-length(string-join(p/(@a, g)[1])) ~ 23890
          for $p in //p group by $k := string($p/@k) return count(distinct-values(($p/@a, 'none'))) ~ 5001
          for $p in //p group by $k := string($p/@k) return count(distinct-values(($k, $p/@a, $p/@k))) ~ 5001
          for $p in //p group by $k := $p/@k return string-length(string-join($p/(@a, g)[1])) ~ 23890
          """)
  void valuesThatHaveOneOwnerAreGatheredPastTheLimitOfASet(String query, String answer) {
    assertThat(Answers.of(query, MANY)).isEqualTo(answer);
  }

  @Test
  void aGroupsLongValueIsSearchedInLowerCase() {
    String query = "for $p in //p group by $k := $p/@k return contains(lower-case($p/body), 'end')";
    assertThat(Answers.of(query, LONG)).isEqualTo("true; false; false");
  }

  @Test
  void aLongStringIsSearchedOnceItIsChosen() {
    String query = "count(//p[let $text := %s return contains(lower-case($text), 'end')])";
    assertThat(Answers.of(query.formatted("if (body) then string(body) else 'x'"), LONG))
        .isEqualTo("1");
    assertThat(
            Answers.of(
                query.formatted("if (not(body)) then string(title) else string(body)"), LONG))
        .isEqualTo("2");
  }

  @Test
  void aLongStringIsMeasuredOnceASortHasChosenIt() {
    String longest =
        "(for $p in //p order by string-length($p/body) descending return string($p/body))[1]";
    assertThat(Answers.of("contains(" + longest + ", 'END')", LONG)).isEqualTo("true");
  }

  @Test
  void aLongLeafIsUsedWhole() {
    assertThat(Answers.of("for $p in //p return count(tokenize($p/body, 'x'))", LONG))
        .isEqualTo("300001; 0; 0");
    assertThat(Answers.of("//p/substring-after(replace(body, 'x+', '-'), '-')", LONG))
        .isEqualTo("END; ; ");
    assertThat(Answers.of("count(distinct-values(//p/*))", LONG)).isEqualTo("3");
    assertThat(Answers.of("count(//p[title = preceding-sibling::p/body])", LONG)).isEqualTo("0");
  }
}
