package io.spinecut.query.lower;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The limits that the manual states for a query and its values: each at its value, and one past.
 */
class QueryLimitsTest {
  private static final String DEEP = "QUERY_TOO_DEEP";
  private static final String COMPLEX = "QUERY_TOO_COMPLEX";
  private static final String DIGITS = "TOO_MANY_DIGITS";
  private static final String PATTERN = "PATTERN_TOO_LARGE";
  private static final LocalDocument DOCUMENT = ingest("<r w='1' big='1e1000'><a w='2'/></r>", 100);

  record Limit(String what, int most, String code, IntFunction<String> query) {
    @Override
    public String toString() {
      return what;
    }
  }

  static Stream<Limit> limits() {
    return Stream.of(
        new Limit("characters", 16_384, "QUERY_TOO_LONG", n -> " ".repeat(n - 1) + "1"),
        new Limit(
            "astral characters", 16_384, "QUERY_TOO_LONG", n -> "'" + "😀".repeat(n - 2) + "'"),
        new Limit("brackets", 48, DEEP, n -> "(".repeat(n) + "1" + ")".repeat(n)),
        new Limit("operators", 200, DEEP, n -> "1" + "+1".repeat(n)),
        new Limit("steps", 200, DEEP, n -> "/r" + "/self::r".repeat(n - 1)),
        new Limit(
            "parts of a string", 256, COMPLEX, n -> "/r/concat(@w" + ", @w".repeat(n - 1) + ")"),
        new Limit("digits before the point", 400, DIGITS, "1"::repeat),
        new Limit("digits after it", 400, DIGITS, n -> "0." + "1".repeat(n)),
        new Limit(
            "digits of a result",
            10_000,
            DIGITS,
            n -> "/r/(" + "@big * ".repeat(9) + "1e399 * 1e399 * 1e" + (n - 9_798) + " - 1)"),
        new Limit("a pattern", 1_000, PATTERN, n -> "matches(/r, '" + "a".repeat(n) + "')"),
        new Limit(
            "an astral pattern", 1_000, PATTERN, n -> "matches(/r, '" + "😀".repeat(n) + "')"),
        new Limit(
            "a pattern times its repeats",
            100,
            PATTERN,
            n -> "matches(/r, 'a{1000}" + "b".repeat(n - 7) + "')"),
        new Limit("a range", 200, "UNSUPPORTED", n -> "sum(1 to " + n + ")"),
        new Limit(
            "totals of numbers",
            8,
            COMPLEX,
            n -> fold("1 + sum($n" + "/*".repeat(n) + "/local:f(.))")),
        new Limit(
            "totals of Booleans",
            4,
            COMPLEX,
            n -> fold("not($n" + "/*".repeat(n) + "[local:f(.)])")));
  }

  @ParameterizedTest
  @MethodSource("limits")
  void holdsExactly(Limit limit) {
    assertThat(Answers.of(limit.query.apply(limit.most), DOCUMENT)).doesNotStartWith("error");
    assertThat(Answers.of(limit.query.apply(limit.most + 1), DOCUMENT))
        .isEqualTo("error " + limit.code);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 1 << 20})
  void aWholeStringValue(int chunkBytes) {
    String query = "string-length(translate(/r, 'x', 'y'))";
    IntFunction<LocalDocument> leaf = n -> ingest("<r>" + "x".repeat(n) + "</r>", chunkBytes);
    IntFunction<LocalDocument> parent =
        n -> ingest("<r><a>x</a>" + "x".repeat(n - 1) + "</r>", chunkBytes);
    Stream.of(leaf, parent)
        .forEach(document -> {
          assertThat(Answers.of(query, document.apply(256 << 10))).isEqualTo("262144");
          assertThat(Answers.of(query, document.apply((256 << 10) + 1))).isEqualTo("262145");
        });
  }

  @Test
  void theLongestStringValue() {
    LocalDocument document = ingest("<r><a>" + "x".repeat(16_000_000) + "</a>y</r>", 1 << 20);
    assertThat(Answers.of("string-length(translate(/r/a, 'x', 'y'))", document))
        .isEqualTo("16000000");
    assertThat(Answers.of("string-length(translate(/r, 'x', 'y'))", document))
        .isEqualTo("error STRING_TOO_LONG");
  }

  @Test
  void aNumeralInTheDocument() {
    List<IntFunction<String>> numerals = List.of(n -> "1".repeat(n + 24), n -> "1e" + n);
    for (IntFunction<String> numeral : numerals) {
      IntFunction<String> answer =
          n -> Answers.of("/r > 0", ingest("<r>" + numeral.apply(n) + "</r>", 100));
      assertThat(answer.apply(1_000)).isEqualTo("true");
      assertThat(answer.apply(1_001)).isEqualTo("error NOT_A_NUMBER");
    }
  }

  /** Each character is read 1,000 times too often, and each of the elements allows for 64. */
  @Test
  void valuesThatOverlap() {
    int depth = 1_016;
    int most = (256_000_000 + 64 * depth) / 1_000;
    IntFunction<String> answer =
        n ->
            Answers.of(
                "count(//a[substring-after(., 'y') = 'z'])",
                ingest(
                    "<a>".repeat(depth)
                        + "<b>"
                        + "x".repeat(n - 2)
                        + "yz</b>"
                        + "</a>".repeat(depth),
                    1 << 20));
    assertThat(answer.apply(most)).isEqualTo("1016");
    assertThat(answer.apply(most + 1)).isEqualTo("error STRING_TOO_LONG");
  }

  private static String fold(String body) {
    return "declare function local:f($n) { " + body + " }; local:f(/*)";
  }

  private static LocalDocument ingest(String text, int chunkBytes) {
    return LocalIngest.inMemory(text, IngestOptions.of(Format.XML).withChunkBytes(chunkBytes));
  }
}
