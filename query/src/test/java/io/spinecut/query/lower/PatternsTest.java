package io.spinecut.query.lower;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.Query;
import io.spinecut.query.TaskRunner;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.tree.error.SpinecutException;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Patterns mean what they do in XPath, and take time in proportion to the text. */
@Timeout(value = 60, threadMode = SEPARATE_THREAD)
class PatternsTest {
  private static LocalDocument ingest(String xml) {
    return LocalIngest.inMemory(xml, IngestOptions.of(Format.XML));
  }

  /** In a text, ⏎ is a newline. It is tested as a leaf, and as the value of mixed content. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          Nguyễn;      ^[a-zÀ-ỹ]+$; i; true
          Url;         ^[a-z¡-￮]+$; i; true
          В;           ᲀ;           i; true
          ok 😀🙂;     ^[\\w ]+$;   ;  true
          5 ₽;         \\p{Sc};     ;  true
          鿕;          \\p{Han};    ;  true
          鿕;          \\P{L};      ;  false
          \u0378;      \\p{Cn};     ;  true
          one line⏎;   ^$;          m; false
          a gap⏎⏎here; ^$;          m; true
          lower;       ^\\p{Lu};    i; false
          lower;       ^[^\\p{Lu}]; i; true
          q;           [^Q];        i; false
          ıstanbul;    Istanbul;    i; true
          WıKı;        wiki;        iq; true
          ABC123;      [\\s-_];     ;  false
          a-b;         [\\s-_];     ;  true
          a{9999999};  a{9999999};  q; true
          abcdef;      (ab){1,50}(cd){1,50}(ef){1,50}; ; true
          """)
  void matches(String text, String pattern, String flags, boolean expected) {
    String value = text.replace("⏎", "\n");
    int half = value.offsetByCodePoints(0, 1);
    String mixed = value.substring(0, half) + "<b>" + value.substring(half) + "</b>";
    LocalDocument document = ingest("<r><t>" + value + "</t><t>" + mixed + "</t></r>");
    String arguments = "'%s', '%s'".formatted(pattern, flags == null ? "" : flags);
    assertThat(Answers.of("count(//t[matches(., " + arguments + ")])", document))
        .isEqualTo(expected ? "2" : "0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          ay A1 a1;            replace(/t, '(A\\d|[Aa]y)', '<$1>');        <ay> <A1> a1
          ay A1 a1;            replace(/t, '([Aa]y|A\\d)', '<$1>');        <ay> <A1> a1
          Order 66-Final_Copy; string-join(tokenize(/t, '[\\s-_]+'), '|'); Order|66|Final|Copy
          aab;                 replace(/t, '((a*){90}){70}b', '[$0$1]');   [aab]
          aab;                 replace(/t, '((a?){999}){5}b', '[$0$2]');   [aab]
          ab;                  replace(/t, '(a)|(b)', '[$2\\$]');          [$][b$]
          a.b;                 replace(/t, '.', '$1\\', 'q');              a$1\\b
          é ab a_b a€ ba;      replace(/t, '\\ba\\b|\\Bb|\\bé', '-');       - a- a_- -€ ba
          ab cd;               replace(/t, '\\b(\\w)', '[$1]');             [a]b [c]d
          a b;                 tokenize(/t, '\\b');                        error BAD_PATTERN
          x a<i>b</i>c;        matches(/t, '\\bab\\b|\\bbc');               false
          x <i>a</i><i>b</i>.; matches(/t, '\\bab\\b');                     true
          a;                   replace(/t, '(a)', '$2');                   error BAD_PATTERN
          a;                   matches(/t, '[\\t-\\s]');                   error BAD_PATTERN
          a;                   matches(/t, '\\p{Latn}|\\p{Lx}');           error BAD_PATTERN
          a;                   matches(/t, 'a{1,99999999999}');            error PATTERN_TOO_LARGE
          """)
  void answers(String text, String query, String expected) {
    assertThat(Answers.of(query, ingest("<t>" + text + "</t>"))).isEqualTo(expected);
  }

  @Test
  void everyCharacterIsInOneOfTwoComplementsAndMatchesItsOwnCases() {
    String all =
        IntStream.range(0xA0, 0x20000)
            .filter(it -> it < 0xD800 || (it > 0xDFFF && it < 0xFFFE) || it > 0xFFFF)
            .mapToObj(it -> "<t>" + Character.toString(it) + "</t>")
            .collect(Collectors.joining("", "<r>", "</r>"));
    LocalDocument document = ingest(all);
    assertThat(Answers.of("count(//t[matches(., '\\w') = matches(., '\\W')])", document))
        .isEqualTo("0");
    assertThat(Answers.of("count(//t[not(matches(., '[¡-\uD83F\uDFFF]', 'i'))])", document))
        .as("all but the first")
        .isEqualTo("1");
  }

  /** The preferred way fails only at the end. Read again for each match, these take minutes. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          string-length(replace(., '<([^>]*)>|<', '$1')); 125000
          string-length(replace(., '<[^>]*>|<', ''));     125000
          count(tokenize(., '<([^>]*>)?'));               125001
          """)
  void allMatchesTakeLinearTime(String measure, long each) {
    int values = 20;
    String texts =
        IntStream.range(0, values)
            .mapToObj(at -> "<t>" + ("&lt;" + (char) ('a' + at)).repeat(125_000) + "</t>")
            .collect(Collectors.joining());
    assertThat(Answers.of("sum(//t/" + measure + ")", ingest("<r>" + texts + "</r>")))
        .isEqualTo(String.valueOf(values * each));
  }

  /** Nearly every character leads to a new state of a large automaton. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "count(/t[matches(., '[ab][^c]{1,50}a[ab]{900}[cd]')])",
        "string-length(replace(/t, '([ab]{900})a', '$1'))"
      })
  void aCancelIsHeardWithinOneValue(String query) {
    String text =
        new Random(1)
            .ints(50_000, 'a', 'c')
            .mapToObj(Character::toString)
            .collect(Collectors.joining());
    LocalDocument document = ingest("<t>" + text + "</t>");
    AtomicInteger polls = new AtomicInteger();
    TaskRunner runner = new TaskRunner();
    SuperstepExecutor cancelling =
        superstep ->
            superstep.tasks().stream()
                .map(task ->
                    runner.run(
                        superstep.shared(),
                        document.chunks().get(task.chunk()),
                        task.input(),
                        () -> polls.incrementAndGet() > 5_000))
                .toList();
    var error =
        catchThrowableOfType(
            SpinecutException.class,
            () -> Query.parse(query).run(document.manifest(), Page.FIRST, cancelling));
    assertThat(error).isNotNull();
    assertThat(error.code()).isEqualTo("CANCELLED");
  }
}
