package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.reference.differential.Trial.Verdict;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.synthetic.Notation;
import io.spinecut.tree.TileLimits;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The engine against the evaluator, on tiles with enough ids, doubles or dates to have limbs. */
class LongNumbersTest {
  private static final int RECORDS = 400;
  private static final long MAX_WORK = 50_000_000;

  private static final List<Function<SplittableRandom, String>> NUMBERS =
      List.of(
          random -> Long.toString(random.nextLong()),
          random -> Double.toString(random.nextDouble()),
          random -> Double.toString(random.nextGaussian() * Math.pow(10, random.nextInt(-9, 3))),
          random -> "1700000000000000" + random.nextInt(100, 110) + random.nextInt(2) + "000000000",
          random ->
              random.nextInt(80) > 0
                  ? Integer.toString(random.nextInt(-9, 99))
                  : random.nextBoolean() ? "9223372036854775807" : "-1.5e40",
          random ->
              random.nextInt(-3, 4)
                  + (random.nextInt(9) > 0 ? "" : "e" + 70 * random.nextInt(-2, 3)),
          random -> random.nextInt(-2, 3) + ".49999999999999999999999" + random.nextInt(8, 12) % 10,
          random ->
              random.nextInt(-3, 4) + (random.nextInt(4) > 0 ? ".5" : ".50000000000000000000001"));

  /** X stands for one of the values. */
  private static final List<String> ON_NUMBERS =
      List.of(
          "(count(//_[v > X]), count(//_[v = X]), count(//_[v <= X]), count(//_[v != X]))",
          "(count(//_[v = 'X']), count(//_[v = X + 1]), count(//_[X < v]))",
          "(sum(//v), avg(//v), min(//_[w > 2]/v), max(//_[w > 2]/v))",
          "(max(//_/sum(ancestor-or-self::_/v)), min(//_/sum(.//_/v)), sum(//_/sum(.//v)))",
          "(count(//_[max(.//_/v) > v]), sum(//_/min(ancestor::_/v)), count(//_[v > ../../v]))",
          "(sum(//_/(v * v * w)), max(//_/(v div w)), sum(//_/(v div w)), sum(//_/(v mod 7)))",
          "(sum(//_/(v * w)), sum(//_[v > X]/(w * v)), sum(//_/(w * w)), sum(//_[r/_]/(v * v)))",
          "(max(//_[v < X]/v), min(//_[v > X]/v), max(//_[w = 1]/v), min(//_[not(r/_)]/v))",
          "(count(//_[avg(r/_/v) > X]), sum(//_/round(v, 3)), sum(//_/floor(abs(v) * 1.5)))",
          "for $n in //_ group by $w := $n/w order by $w return [$w, sum($n/v), max($n/v)]",
          "for $n in //_ order by $n/v descending return string($n/v)",
          "count(distinct-values(//v))",
          """
          declare function local:take($n) { $n/v + sum($n/r/_/local:skip(.)) };
          declare function local:skip($n) { sum($n/r/_/max((local:take(.), local:skip(.)))) };
          (sum(/json/_/local:take(.)), sum(//_/local:skip(.)))\
          """,
          """
          declare function local:worst($n) { $n/v + min((0, $n/r/_/local:worst(.))) };
          sum(//_/local:worst(.))\
          """,
          """
          declare function local:leaf($n) {
            if ($n/r/_) then $n/v + max($n/r/_/local:leaf(.)) else $n/v * $n/w };
          (max(/json/_/local:leaf(.)), sum(//_/local:leaf(.)))\
          """,
          """
          declare function local:turns($n) { $n/v - sum($n/r/_/local:turns(.)) };
          (sum(/json/_/local:turns(.)), max(//_/local:turns(.)))\
          """);

  private static final List<String> CLOCKS =
      List.of(
          "uuuu-MM-dd'T'HH:mm:ss'Z'",
          "uuuu-MM-dd'T'HH:mm:ss.SSS",
          "uuuu-MM-dd HH:mm:ss.SSSSSSSSS'-08:00'",
          "uuuu-MM-dd'T'HH:mm:ss.SSxxx");

  private static final List<String> ON_TIMESTAMPS =
      List.of(
          "(count(//_[string(v) >= 'X']), count(//_[string(v) = 'X']), count(//_[starts-with(v, '199')]))",
          "(count(//_[v > xs:dateTime('X')]), count(//_[xs:dateTime(v) = xs:dateTime('X')]))",
          "(count(//_[xs:dateTime(v) <= xs:dateTime('X')]), max(//v/xs:dateTime(.)))",
          "(sum(//v/year-from-dateTime(.)), sum(//v/day-from-dateTime(xs:dateTime(.))))",
          "(sum(//v/hours-from-dateTime(xs:dateTime(.))), sum(//v/seconds-from-dateTime(.)))",
          "(sum(//v/to-unix-time(.)), min(//v/xs:date(xs:dateTime(.))))");

  @Test
  void numbers() {
    for (int kind = 0; kind < NUMBERS.size(); kind++) {
      check(NUMBERS.get(kind), "", ON_NUMBERS, new SplittableRandom(kind));
    }
  }

  @Test
  void timestamps() {
    for (String pattern : CLOCKS) {
      var form = DateTimeFormatter.ofPattern(pattern, Locale.ROOT);
      check(
          random ->
              form.withZone(ZoneOffset.ofHours(random.nextInt(-9, 9)))
                  .format(
                      Instant.ofEpochSecond(
                          random.nextLong(-(1L << 28), 1L << 31), random.nextInt(1 << 29))),
          "\"",
          ON_TIMESTAMPS,
          new SplittableRandom(1));
    }
  }

  /** Across zones, that is refused. */
  @Test
  void timestampsOfOneZoneEqualALiteral() {
    for (String pattern : CLOCKS) {
      var form = DateTimeFormatter.ofPattern(pattern, Locale.ROOT).withZone(ZoneOffset.ofHours(-7));
      check(
          random ->
              form.format(
                  Instant.ofEpochSecond(
                      random.nextLong(-(1L << 28), 1L << 31), random.nextInt(1 << 29))),
          "\"",
          List.of("count(//_[v = 'X'])"),
          new SplittableRandom(1));
    }
  }

  /** Over three days, so that the order of the clocks differs much from that of the instants. */
  @Test
  void timestampsInManyZonesAndDecimals() {
    List<String> zones = List.of("Z", "", "+00:00", "+05:30", "-08:00", "+14:00", "-0330", " UTC");
    var clock = DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss", Locale.ROOT);
    List<String> queries = new ArrayList<>(ON_TIMESTAMPS);
    for (int characters : new int[] {4, 7, 10, 13, 16}) {
      queries.add(
          "for $n in //_ group by $k := substring($n/v, 1, %d) order by $k return [$k, count($n)]"
              .formatted(characters));
    }
    queries.add("for $n in //_ order by xs:dateTime($n/v) return string(xs:dateTime($n/v))");
    queries.add(
        "(count(//v[contains(., ' UTC')]), sum(//v/string-length()), min(//v/xs:dateTime(.)))");
    queries.add("(count(//v[contains(., '0-03')]), count(//v[matches(., '1z$|utc', 'i')]))");
    for (String relation : List.of("=", "!=", "<", ">=", "<=", ">")) {
      queries.add("1 + count(//_[year-from-dateTime(v) %s (1969, 2000)])".formatted(relation));
      queries.add("1 + count(//_[year-from-dateTime(v) %s 1999.5])".formatted(relation));
      queries.add(
          "1 + count(//_[xs:date(xs:dateTime(v)) %s xs:date(xs:dateTime('X'))])"
              .formatted(relation));
    }
    for (long middle : new long[] {0, 946_684_800}) {
      check(
          random ->
              clock.format(
                      Instant.ofEpochSecond(middle + random.nextLong(-130_000, 130_000))
                          .atOffset(ZoneOffset.UTC))
                  + (random.nextBoolean() ? "" : "." + random.nextInt(1 << random.nextInt(29)))
                  + zones.get(random.nextInt(zones.size())),
          "\"",
          queries,
          new SplittableRandom(middle));
    }
  }

  private static void check(
      Function<SplittableRandom, String> kind,
      String quote,
      List<String> queries,
      SplittableRandom random) {
    List<String> values = new ArrayList<>();
    StringBuilder json = new StringBuilder("[");
    for (int record = 1, depth = 0; record <= RECORDS; record++) {
      values.add(kind.apply(random));
      json.append(
          "{\"v\":%2$s%1$s%2$s,\"w\":%3$d,\"r\":["
              .formatted(values.getLast(), quote, random.nextInt(1, 9)));
      int open = ++depth;
      for (; depth > 0 && (record == RECORDS || random.nextInt(5) < 2); depth--) {
        json.append("]}");
      }
      json.append(record == RECORDS ? "]" : depth < open ? "," : "");
    }
    byte[] text = json.toString().getBytes(UTF_8);
    List<Cut> cuts =
        List.of(
            Cut.of(text, Notation.JSON, text.length),
            new Cut(text, Notation.JSON, text.length / 2, TileLimits.ofRows(400)),
            new Cut(text, Notation.JSON, text.length / 5, TileLimits.ofRows(30)));
    Trial trial = new Trial(TreeReader.read(text, Notation.JSON), cuts, MAX_WORK);
    for (String query : queries) {
      String asked = query.replace("X", values.get(random.nextInt(RECORDS)));
      Verdict verdict = trial.judge(asked);
      assertThat(verdict.name()).as("%s: %s", asked, verdict.detail()).isEqualTo(Trial.ANSWERED);
    }
  }
}
