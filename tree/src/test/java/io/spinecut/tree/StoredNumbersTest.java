package io.spinecut.tree;

import static io.spinecut.tree.ColumnChecks.assertMask;
import static io.spinecut.tree.ColumnChecks.mask;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Columns of the numbers and timestamps that programs write keep their values and spellings. */
class StoredNumbersTest {
  private static final List<Function<Random, String>> NUMBERS =
      List.of(
          StoredNumbersTest::id,
          random -> Double.toString(random.nextDouble()),
          random -> Integer.toString(random.nextInt(-1000, 1000)),
          random -> Long.toUnsignedString(random.nextLong()),
          random -> Long.toString(1_600_000_000_000_000_000L + random.nextLong(1L << 40)),
          random -> Double.toString(random.nextGaussian() * 1e6),
          random -> Double.toString(Math.pow(10, -100 * random.nextDouble())).replace('E', 'e'),
          random -> String.format(Locale.ROOT, "%e", random.nextInt(9) * random.nextGaussian()),
          random -> String.format(Locale.ROOT, "%.2f", random.nextDouble(1e9)),
          random -> new BigDecimal(new BigInteger(150, random), 20).toPlainString(),
          random -> random.nextInt(1, 10) + "e+30",
          random -> random.nextInt(1, 10) + "." + "0".repeat(random.nextInt(1, 90)));

  private static final List<String> ODD =
      List.of(
          "false",
          " ",
          "-0.0",
          "007",
          "+1",
          " 5 ",
          "1e300",
          "-1e-300",
          "9223372036854775807",
          "0.1234567890123456789012345",
          "0e999",
          "10e5",
          "1e-0",
          "1.e3",
          "2015-02-29",
          "0");

  private static final List<String> CLOCKS =
      List.of(
          "uuuu-MM-dd",
          "uuuu-MM-dd'Z'",
          "uuuu-MM-dd'T'HH:mm:ss'Z'",
          "uuuu-MM-dd HH:mm:ss.SSS",
          "uuuu-MM-dd'T'HH:mm:ss.SSSSSSSSS'+05:30'");

  private final Random random = new Random(3);

  @Test
  void everyKindOfNumberWithAndWithoutOddValues() {
    for (Function<Random, String> kind : NUMBERS) {
      for (double odd : new double[] {0, 0.003, 0.3}) {
        for (double present : new double[] {1, 0.9, 0.2}) {
          var _ = check(draw(kind, odd, present));
        }
      }
    }
  }

  @Test
  void numbersOfEveryMagnitudeAreKeptAsText() {
    ValueColumn column = check(draw(it -> "1.5e" + it.nextInt(-1000, 1000), 0, 1));
    assertThat(column.limbs()).isEmpty();
  }

  @Test
  void timestampsOfOneFormAreNumbers() {
    for (String pattern : CLOCKS) {
      var form = DateTimeFormatter.ofPattern(pattern, Locale.ROOT).withZone(ZoneOffset.UTC);
      Function<Random, String> kind =
          it ->
              form.format(
                  Instant.ofEpochSecond(it.nextLong(-(1L << 30), 1L << 31), it.nextInt(1 << 29)));
      assertThat(check(draw(kind, 0, 0.8)).timestamps()).isNotNull();
      assertThat(check(draw(kind, 0.05, 0.8)).timestamps()).isNull();
    }
    for (String wrong :
        List.of("2015-02-29T00:00:00", "2015-02-28T24:00:00", "2015-02-28 00:00:00")) {
      assertThat(check(Arrays.asList("2015-02-28T00:00:00", wrong)).timestamps()).isNull();
    }
  }

  @Test
  void timesInAnyZonesAndDecimalsAreInstants() {
    List<String> zones = List.of("Z", "", "+05:30", "-0800", " +0100", "+18:00", "-18", " UTC");
    for (long seconds : new long[] {3, 100_000, 1L << 31}) {
      for (String separator : List.of("'T'", " ")) {
        var clock =
            DateTimeFormatter.ofPattern("uuuu-MM-dd" + separator + "HH:mm:ss", Locale.ROOT)
                .withZone(ZoneOffset.UTC);
        Function<Random, String> kind =
            it ->
                clock.format(Instant.ofEpochSecond(it.nextLong(-seconds, seconds)))
                    + (it.nextBoolean() ? "" : "." + it.nextInt(1 << it.nextInt(29)))
                    + zones.get(it.nextInt(zones.size()));
        for (double present : new double[] {1, 0.9, 0.2}) {
          ValueColumn column = check(draw(kind, 0, present));
          assertThat(column.timestamps()).isNull();
          assertThat(column.zonedTimes()).isNotNull();
        }
        assertThat(check(draw(kind, 0.05, 0.8)).timeSpan()).isNull();
      }
    }
  }

  @Test
  void theFirstAndTheLastTimeShareAColumn() {
    List<@Nullable String> ends =
        Arrays.asList("0000-01-01T00:00:00+18:00", "9999-12-31T23:59:59.5-18:00");
    assertThat(check(ends).zonedTimes()).isNotNull();
  }

  @Test
  void timesThatCanNotShareALimbStayText() {
    for (String other :
        List.of(
            "2015-02-28T00:00:00+18:01",
            "2015-02-28T00:00:00+01:60",
            "2015-02-28T00:00:00 EST",
            "2015-02-28T00:00:00 ",
            "2015-02-28T00:00:00.Z",
            "2015-02-28 00:00:00Z",
            "2015-02-28",
            "9999-02-28T00:00:00Z")) {
      assertThat(check(Arrays.asList("2015-02-28T00:00:00.123456789Z", other)).timeSpan()).isNull();
    }
  }

  @Test
  void longNumbersStartWithAShortLimb() {
    for (Function<Random, String> kind : NUMBERS.subList(0, 2)) {
      Limb first = check(draw(kind, 0, 1)).limbs().getFirst();
      assertThat(first.maximum() - first.minimum()).isBetween(500_000L, 2_000_000L);
    }
  }

  @Test
  void oneHugeValueLeavesTheOthersAsTheyWere() {
    List<@Nullable String> values = draw(it -> Integer.toString(it.nextInt(1000)), 0, 1);
    values.set(7, "9223372036854775807");
    assertThat(check(values).limbs().getLast().maximum()).isLessThan(1000);
  }

  @Test
  void aFilterTurnsAwayMostAbsentIds() {
    ValueColumn column = check(draw(StoredNumbersTest::id, 0, 1));
    assertThat(
            Stream.generate(() -> new BigDecimal(id(random)))
                .limit(1000)
                .filter(column::mayHaveNumber)
                .count())
        .isLessThan(60);
  }

  private static String id(Random random) {
    return Long.toString(random.nextLong());
  }

  private List<@Nullable String> draw(Function<Random, String> kind, double odd, double present) {
    List<@Nullable String> values = new ArrayList<>();
    for (int row = 0; row < 700; row++) {
      values.add(
          random.nextDouble() >= present
              ? null
              : random.nextDouble() < odd
                  ? ODD.get(random.nextInt(ODD.size()))
                  : kind.apply(random));
    }
    return values;
  }

  /** Stores the values as an attribute, and returns its column. */
  private ValueColumn check(List<@Nullable String> values) {
    Documents document = new Documents();
    for (String value : values) {
      document.open("row");
      if (value != null) {
        document.attribute("v", value);
      }
      document.close();
    }
    List<Token> tokens = document.finish();
    Ingested ingested = Ingested.of(tokens, TileLimits.DEFAULT);
    assertThat(ingested.walk()).isEqualTo(tokens);
    Tile tile = ingested.pieces().getFirst().tile(0).unfolded();
    ValueColumn column = requireNonNull(tile.attribute("v"));
    @Nullable String[] stored = ColumnChecks.check(column, tile.rows(), random);
    List<String> present = values.stream().filter(Objects::nonNull).toList();
    assertThat(Arrays.stream(stored).filter(Objects::nonNull).toList()).isEqualTo(present);
    for (int round = 0; round < 5; round++) {
      checkRanges(column, stored, present.get(random.nextInt(present.size())));
    }
    return column;
  }

  private void checkRanges(ValueColumn column, @Nullable String[] values, String value) {
    Slice start = Slice.of(value.substring(0, random.nextInt(value.length())));
    for (TextRange range :
        List.of(
            TextRange.equalTo(Slice.of(value)),
            TextRange.equalTo(Slice.of(value + "0")),
            TextRange.above(Slice.of(value), false),
            TextRange.below(Slice.of(value), true),
            TextRange.startingWith(start))) {
      long[] expected =
          mask(values.length, row -> values[row] instanceof String it && range.test(Slice.of(it)));
      long[] rows = mask(values.length, _ -> true);
      column.retain(range, rows);
      assertMask(rows, values.length, row -> (expected[row >>> 6] >>> row & 1) != 0);
      assertThat(column.mayHave(range) || Arrays.stream(expected).allMatch(word -> word == 0))
          .isTrue();
    }
  }
}
