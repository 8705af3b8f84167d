package io.spinecut.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups by each stored form of a key, against the same groups made from Java strings. */
class StoredKeysTest {
  private static final int RECORDS = 6_000;

  /** Times over a few hours, days and years, around 1970 and the end of a leap February. */
  static Stream<Arguments> prefixes() {
    return Stream.of(20_000, 2_000_000, 300_000_000)
        .flatMap(span ->
            IntStream.of(1, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18)
                .mapToObj(length -> Arguments.of(span, length)));
  }

  @ParameterizedTest
  @MethodSource("prefixes")
  void groupsTimestampsByAnyPrefix(int span, int length) {
    Random random = new Random(span + length);
    long middle = length % 2 == 0 ? 0 : Instant.parse("2024-03-01T00:00:00Z").getEpochSecond();
    String fraction = length % 3 == 0 ? ".250" : "";
    List<String> times =
        values(_ -> time(middle + random.nextInt(-span, span), fraction + "+02:00"));
    assertGroups(times, "substring($r/v, 1, " + length + ")", it -> it.substring(0, length));
    assertGroups(times, "substring($r/@v, 1, " + length + ")", it -> it.substring(0, length));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "Z", "+05:30", "-11:00"})
  void castsTimesToTheDatesOfTheirZone(String zone) {
    Random random = new Random(1);
    assertGroups(
        values(_ -> time(random.nextInt(-400_000, 400_000), ".5" + zone)),
        "string(xs:date(xs:dateTime($r/v)))",
        it -> it.substring(0, 10) + zone);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 10, 38, 44})
  void groupsIntegersOfAnyLength(int shift) {
    List<String> ids = values(at -> Long.toString(new Random(at % 900).nextLong() >> shift));
    assertGroups(ids, "$r/v", it -> it);
    assertGroups(ids, "number($r/@v)", it -> it);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 900, 1_000_000})
  void groupsShortAndLongNames(int distinct) {
    Random random = new Random(distinct);
    List<String> names =
        values(at -> (at % 9 == 0 ? "a long Name " : "U") + random.nextInt(distinct));
    assertGroups(names, "$r/v", it -> it);
    assertGroups(names, "lower-case($r/@v)", it -> it.toLowerCase(Locale.ROOT));
  }

  private static String time(long seconds, String suffix) {
    return DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(
            LocalDateTime.ofEpochSecond(seconds, 0, ZoneOffset.UTC))
        + suffix;
  }

  private static List<String> values(IntFunction<String> value) {
    return IntStream.range(0, RECORDS).mapToObj(value).toList();
  }

  /** Two records in three are grouped, once only counted and once with a sum. */
  private static void assertGroups(List<String> values, String key, UnaryOperator<String> keyOf) {
    StringBuilder xml = new StringBuilder("<all>");
    Map<String, Long> counts = new HashMap<>();
    Map<String, Long> sums = new HashMap<>();
    for (int at = 0; at < values.size(); at++) {
      xml.append("<r n='%d' v='%s'><v>%2$s</v></r>".formatted(at, values.get(at)));
      if (at % 3 > 0) {
        counts.merge(keyOf.apply(values.get(at)), 1L, Long::sum);
        sums.merge(keyOf.apply(values.get(at)), (long) at, Long::sum);
      }
    }
    LocalDocument document = LocalIngest.inMemory(xml + "</all>", IngestOptions.of(Format.XML));
    assertThat(groups(document, key, "count($r)")).isEqualTo(counts);
    assertThat(groups(document, key, "sum($r/@n)")).isEqualTo(sums);
  }

  private static Map<String, Long> groups(LocalDocument document, String key, String total) {
    String query =
        "for $r in //r[@n mod 3 > 0] group by $k := %s return [$k, %s]".formatted(key, total);
    Answer answer =
        Query.parse(query)
            .run(document.manifest(), new Page(0, RECORDS), new SerialExecutor(document.chunks()))
            .answer();
    return ((Answer.Table) answer)
        .rows().stream()
            .collect(
                Collectors.toMap(
                    row -> ((Answer.Atom) row.get(0)).text(),
                    row -> Long.parseLong(((Answer.Atom) row.get(1)).text())));
  }
}
