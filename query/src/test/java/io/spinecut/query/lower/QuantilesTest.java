package io.spinecut.query.lower;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.column.Numbers;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuantilesTest {
  private static final int ROWS = 240_000;

  /**
   * The more digits the numbers share, the more passes it takes to tell them apart. Many buckets
   * take an exchange.
   */
  @ParameterizedTest
  @CsvSource({
    "0, 100, 0, 2",
    "-300, 1000000000, 6, 4",
    "7000000000, 1000000, 0, 6",
    "-4000000000000000000, 100000000, 0, 10",
    "1e120, 1000000, 30, 12",
    "0, 1000000, 130, 12"
  })
  void equalThoseOfASortedList(BigDecimal base, int range, int scale, int supersteps) {
    Random random = new Random(range);
    List<BigDecimal> numbers =
        random
            .ints(ROWS, 0, range)
            .mapToObj(it -> base.add(BigDecimal.valueOf(it, scale)))
            .toList();
    String json =
        IntStream.range(0, ROWS)
            .mapToObj(row -> "{\"k\": %d, \"v\": %s}\n".formatted(row % 2, numbers.get(row)))
            .collect(joining());
    LocalDocument document =
        LocalIngest.inMemory(json, IngestOptions.of(Format.JSONL).withChunkBytes(1 << 20));
    List<BigDecimal> sorted = numbers.stream().sorted().toList();
    BigDecimal median = sorted.get(ROWS / 2 - 1).add(sorted.get(ROWS / 2)).divide(BigDecimal.TWO);
    assertThat(Answers.of("median(/json/_/v)", document)).isEqualTo(Numbers.print(median));
    assertThat(Answers.run("median(/json/_/v)", document).supersteps()).isEqualTo(supersteps);
    assertThat(
            Answers.of(
                "for $r in /json/_ group by $k := $r/k return quantile($r/v, 0.95)", document))
        .isEqualTo(
            IntStream.range(0, 2)
                .mapToObj(key ->
                    IntStream.range(0, ROWS / 2)
                        .mapToObj(at -> numbers.get(2 * at + key))
                        .sorted()
                        .toList()
                        .get(ROWS / 2 / 100 * 95 - 1))
                .map(Numbers::print)
                .collect(joining("; ")));
  }

  @Test
  void eachOfManyGroupsGetsItsOwn() {
    int groups = 20_000;
    String xml =
        IntStream.range(0, 3 * groups)
            .mapToObj(at ->
                "<a k='key %05d' v='%d.%d'/>".formatted(at % groups, at % groups, 3 - at / groups))
            .collect(joining("", "<r>", "</r>"));
    LocalDocument document =
        LocalIngest.inMemory(xml, IngestOptions.of(Format.XML).withChunkBytes(1 << 20));
    String query =
        "count(for $a in /r/a group by $k := $a/@k"
            + " where median($a/@v) = number(substring($k, 5)) + 0.2 return $k)";
    assertThat(Answers.of(query, document)).isEqualTo("" + groups);
  }

  @Test
  void skipMissingValuesAndRefuseWhatTheyCannotDo() {
    LocalDocument document =
        LocalIngest.inMemory(
            "[{\"v\": 1}, {\"v\": null}, {\"v\": 1e3}, {\"v\": -2.5}, {\"v\": 4}, {\"w\": \"x\"}]",
            IngestOptions.of(Format.JSON));
    String[][] cases = {
      {"median(//v)", "2.5"},
      {"quantile(//v, 0)", "-2.5"},
      {"quantile(//v, 0.5)", "1"},
      {"quantile(//v, 0.500001)", "4"},
      {"quantile(//v, 1)", "1000"},
      {"for $q in (0.25, 0.75) return quantile(//v, $q)", "-2.5; 4"},
      {"median((3, 1, //v, 1))", "1"},
      {"median(//absent)", ""},
      {"median(/json/_/number(w))", "NaN"},
      {"median(//w)", "error NOT_A_NUMBER"},
      {"quantile(//v, 1.01)", "error UNSUPPORTED"},
      {"quantile(//v, -0.01)", "error UNSUPPORTED"},
      {"//_/median(.//v)", "error UNSUPPORTED"}
    };
    for (String[] each : cases) {
      assertThat(Answers.of(each[0], document)).as(each[0]).isEqualTo(each[1]);
    }
  }
}
