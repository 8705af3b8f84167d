package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.query.materialize.LikelyKeys;
import io.spinecut.synthetic.Notation;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LikelyKeysTest {
  private static final int RECORDS = 3_000;

  private final SplittableRandom random = new SplittableRandom(1);

  private static String records(String separator, IntFunction<String> record) {
    return IntStream.range(0, RECORDS).mapToObj(record).collect(Collectors.joining(separator));
  }

  private static List<String> guesses(String text, long nodes) {
    boolean isXml = text.startsWith("<");
    Cut cut = Cut.of(text.getBytes(UTF_8), isXml ? Notation.XML : Notation.JSON, 50_000);
    return LikelyKeys.of(
            isXml, nodes, (query, page) -> query.run(cut.layout(), page, cut.oneThread()).answer())
        .stream()
        .map(it -> it.rowsText() + " by " + it.keyText())
        .toList();
  }

  @Test
  void aReferenceComesFirstAndThenAKeyThatRepeatsIfItsBuildIsCheap() {
    String text =
        "<all><about>x</about><posts>%s</posts></all>"
            .formatted(
                records(
                    "",
                    at ->
                        "<p id='%d' %s><by name='user%d'/><t>a</t><t>b</t><n>%d</n></p>"
                            .formatted(
                                at,
                                at % 3 == 0 ? "to='" + random.nextInt(RECORDS) + "'" : "",
                                100_000 + random.nextInt(700),
                                at % 5)));
    assertThat(guesses(text, 1_000_000))
        .satisfiesExactly(
            it -> assertThat(it).startsWith("/all/posts/p[n], ").endsWith(" by @id, @to"),
            it -> assertThat(it).isEqualTo("/all/posts/p[n][@id][@to] by by/@name"));
    assertThat(guesses(text, 1)).hasSize(1);
  }

  @Test
  void amountsTimesPhrasesAndOddValuesAreNoKeys() {
    String text =
        records(
            ",",
            at ->
                "{\"id\":%d,\"n\":%d,\"t\":\"2024-01-01T10:%02d:%02dZ\",\"say\":\"so %d\",\"q\":\"') or ('%d\",\"l\":[1]}"
                    .formatted(at, random.nextInt(700), at % 60, at % 13, at % 701, at % 703));
    assertThat(guesses("[" + text + "]", 1_000_000)).isEmpty();
  }

  @Test
  void aDocumentWithoutRecordsHasNone() {
    assertThat(guesses("<a>".repeat(9) + "</a>".repeat(9), 9)).isEmpty();
    assertThat(guesses("[" + records(",", String::valueOf) + "]", RECORDS)).isEmpty();
    assertThat(guesses("[" + records(",", at -> "[{\"a\":" + at + "}]") + "]", RECORDS)).isEmpty();
  }
}
