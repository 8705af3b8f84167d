package io.spinecut.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Tests on strings give what Java's do, on columns large enough for each stored form. */
class StoredStringsTest {
  private static final int RECORDS = 4_000;

  /** The Kelvin sign and the dotted I become ASCII in lower case. */
  private static final List<String> ODD_WORDS =
      List.of("\u212Aelvin", "Kelvin", "KELVIN", "tax\u0130", "Taxi", "café", "ΟΔΟΣ");

  @SuppressWarnings("ImmutableEnumChecker") // The functions are pure.
  enum Kind {
    FEW(random -> "dev" + random.nextInt(40)),
    REPEATED(random -> "src/m" + random.nextInt(30) + "/f" + random.nextInt(30)),
    IDS(random -> new UUID(random.nextLong(), random.nextLong()).toString()),
    PROSE(StoredStringsTest::prose),
    PROSE_AND_STRAY_NUMBERS(random -> random.nextInt(50) == 0 ? number(random) : prose(random)),
    NUMBERS_AND_PROSE(random -> random.nextInt(3) > 0 ? number(random) : prose(random));

    final Function<Random, String> next;

    Kind(Function<Random, String> next) {
      this.next = next;
    }

    List<String> strings() {
      Random random = new Random(1);
      return Stream.generate(() -> random.nextInt(30) == 0 ? "" : next.apply(random))
          .limit(RECORDS)
          .toList();
    }
  }

  private static String number(Random random) {
    return Integer.toString(random.nextInt(1_000_000));
  }

  private static String prose(Random random) {
    StringBuilder text = new StringBuilder();
    for (int left = 1 + random.nextInt(20); left > 0; left--) {
      if (random.nextInt(100) == 0) {
        text.append(ODD_WORDS.get(random.nextInt(ODD_WORDS.size())));
      }
      random.ints(1 + random.nextInt(8), 'a', 'z' + 1).forEach(text::appendCodePoint);
      text.append(left > 1 ? " " : "");
    }
    return text.toString();
  }

  /** Every tenth record has no value, and one in a hundred is marked. */
  private static LocalDocument ingest(List<String> values) {
    String xml =
        IntStream.range(0, values.size())
            .mapToObj(at ->
                "<a m='%d'><v>%s</v></a>%s"
                    .formatted(at % 100, values.get(at), at % 10 == 0 ? "<a/>" : ""))
            .collect(Collectors.joining("", "<r>", "</r>"));
    return LocalIngest.inMemory(xml, IngestOptions.of(Format.XML).withChunkBytes(120_000));
  }

  @ParameterizedTest
  @EnumSource
  void eachTestCountsWhatJavaCounts(Kind kind) {
    List<String> values = kind.strings();
    Column column = new Column(ingest(values), values);
    for (int at = 7; at < RECORDS; at += 1_001) {
      String whole = values.get(at).replaceAll("[^ -~].*", "");
      String start = whole.substring(0, Math.min(whole.length(), 1 + at % 6));
      String end = whole.substring(whole.length() / 2);
      column.check(". = '" + whole + "'", whole::equals);
      column.check(". != '" + whole + "'", it -> !it.equals(whole));
      column.check(". < '" + start + "'", it -> it.compareTo(start) < 0);
      column.check(". > '" + whole + "'", it -> it.compareTo(whole) > 0);
      column.check("starts-with(., '" + start + "')", it -> it.startsWith(start));
      column.check("ends-with(., '" + end + "')", it -> it.endsWith(end));
      column.check("contains(., '" + end + "')", it -> it.contains(end));
      column.check("string-length(.) = " + whole.length(), it -> it.length() == whole.length());
    }
    for (String word : List.of("kelvin", "taxi", "café", "οδος", "οδοσ", "12")) {
      column.check(
          "contains(lower-case(.), '" + word + "')",
          it -> it.toLowerCase(Locale.ROOT).contains(word));
    }
    column.check(
        "matches(., 'elvin[a-m]|CAF', 'i')", Pattern.compile("(?i)elvin[a-m]|CAF").asPredicate());
  }

  private record Column(LocalDocument document, List<String> values) {
    void check(String test, Predicate<String> expected) {
      assertThat(count(run(document, "count(//a/v[" + test + "])")))
          .as(test)
          .isEqualTo(values.stream().filter(expected).count());
      assertThat(count(run(document, "count(//a[@m = 7]/v[" + test + "])")))
          .as(test)
          .isEqualTo(
              IntStream.range(0, RECORDS)
                  .filter(at -> at % 100 == 7 && expected.test(values.get(at)))
                  .count());
    }
  }

  @Test
  void aLookUpOrARareWordReadsLittleOfItsColumn() {
    for (Kind kind : List.of(Kind.IDS, Kind.PROSE)) {
      LocalDocument document = ingest(kind.strings());
      String absent =
          kind == Kind.IDS ? "v = '" + new UUID(1L << 62, 2) + "'" : "contains(v, 'zugzwang')";
      long all = run(document, "count(//a[matches(v, '[0z]$')])").reading().bytes();
      assertThat(run(document, "count(//a[" + absent + "])").reading().bytes()).isLessThan(all / 4);
    }
  }

  private static Query.Result run(LocalDocument document, String query) {
    return Query.parse(query)
        .run(document.manifest(), new Page(0, 1), new SerialExecutor(document.chunks()));
  }

  private static long count(Query.Result result) {
    return Long.parseLong(((Answer.Scalar) result.answer()).value().text());
  }
}
