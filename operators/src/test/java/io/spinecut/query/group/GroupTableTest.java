package io.spinecut.query.group;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.NumberTotals;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.rows.BucketRun;
import io.spinecut.query.rows.Buckets;
import io.spinecut.query.rows.SentRows;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.Slice;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupTableTest {
  private static final int[] SIGNS = {-1, 0, 1};
  private static final int ROWS = 300;

  private record Key(BigDecimal number, String text) {}

  /** Totals change scale, overflow a long and start out wider than one. */
  @ParameterizedTest
  @ValueSource(ints = {8, 58, 61, 90})
  void partsThatAreWrittenAndMergedEqualOneSortedMap(int bits) throws IOException {
    Random random = new Random(bits);
    Map<Key, BigDecimal[]> expected =
        new TreeMap<>(Comparator.comparing(Key::number).thenComparing(Key::text));
    GroupTable merged = new GroupTable(2, SIGNS);
    for (int part = 0; part < 6; part++) {
      GroupTable table = new GroupTable(2, SIGNS);
      for (int tile = 0; tile < 3; tile++) {
        addTile(random, bits, table, expected);
      }
      merged.addAll(Wire.reader(Wire.encode(table::write)));
    }
    assertThat(merged.size()).isEqualTo(expected.size());
    Scratch scratch = new Scratch();
    scratch.reset(merged.size());
    List<Key> keys = new ArrayList<>(expected.keySet());
    for (int total = 0; total < SIGNS.length; total++) {
      Numbers totals = merged.totals(total).column(scratch, merged.sorted());
      for (int row = 0; row < keys.size(); row++) {
        int group = merged.sorted()[row];
        Slice text = new Slice();
        merged.values(1).text(merged.value(1, group), text);
        assertThat(text).hasToString(keys.get(row).text);
        assertThat(merged.values(0).number(merged.value(0, group)))
            .isEqualByComparingTo(keys.get(row).number);
        assertThat(totals.get(row))
            .isEqualByComparingTo(List.copyOf(expected.values()).get(row)[total]);
      }
    }
  }

  private static void addTile(
      Random random, int bits, GroupTable table, Map<Key, BigDecimal[]> expected) {
    int scale = random.nextInt(4);
    List<Key> keys = new ArrayList<>();
    List<BigDecimal> values = new ArrayList<>();
    for (int row = 0; row < ROWS; row++) {
      keys.add(key(random));
      BigDecimal value = new BigDecimal(new BigInteger(bits, random), scale);
      values.add(random.nextInt(4) == 0 ? value.negate() : value);
      BigDecimal[] totals =
          expected.computeIfAbsent(keys.getLast(), _ -> new BigDecimal[SIGNS.length]);
      for (int at = 0; at < SIGNS.length; at++) {
        totals[at] = requireNonNull(NumberTotals.combine(SIGNS[at], totals[at], values.getLast()));
      }
    }
    int[] groups =
        table.add(
            ROWS,
            each(
                ROWS,
                (index, row, into) -> {
                  if (index == 0) {
                    into.addNumber(keys.get(row).number);
                  } else {
                    into.addString(Slice.of(keys.get(row).text));
                  }
                }));
    Scratch scratch = new Scratch();
    scratch.reset(ROWS);
    Numbers column = NumberMath.compute(scratch, scratch.all(), values::get);
    for (int at = 0; at < SIGNS.length; at++) {
      table.totals(at).add(column, IntStream.range(0, ROWS).toArray(), groups, ROWS);
    }
  }

  /** Equal numbers at different scales, and values that only their last digit tells apart. */
  private static Key key(Random random) {
    BigDecimal base =
        new BigDecimal(
            List.of("0", "-1.5", "999999999999999998", "-1e30", "1e-200").get(random.nextInt(5)));
    BigDecimal number = base.add(BigDecimal.valueOf(random.nextInt(4)));
    return new Key(
        number.setScale(Math.max(0, number.scale()) + random.nextInt(3)),
        List.of("https://", "https://a", "https://example/a", "https://example/b", "https://é")
            .get(random.nextInt(5)));
  }

  private interface RowReader {
    void read(int key, int row, KeyList into);
  }

  private static GroupTable.KeyReader each(int rows, RowReader reader) {
    return (key, into) -> {
      IntStream.range(0, rows).forEach(row -> reader.read(key, row, into));
      return IntStream.range(0, rows).toArray();
    };
  }

  /** Thousands of values tie on their first bytes, or as doubles. */
  @Test
  void numbersInAnySpellingComeInOrderBeforeStrings() throws IOException {
    Random random = new Random(1);
    List<String> bases =
        List.of("0", "9007199254740000", "-9007199254740000", "1e19", "-1e19", "1e400", "-1e400");
    List<BigDecimal> numbers = new ArrayList<>();
    List<String> strings = new ArrayList<>();
    for (int at = 0; at < 20_000; at++) {
      int scale = List.of(0, 0, 2, 22, 23, 350).get(random.nextInt(6));
      numbers.add(
          new BigDecimal(bases.get(random.nextInt(bases.size())))
              .add(BigDecimal.valueOf(random.nextInt(-2000, 2000), scale)));
      strings.add(
          "x".repeat(random.nextInt(24))
              + Integer.toString(random.nextInt(300), 3).replace('0', '\0').replace('2', 'é'));
    }
    GroupTable table = new GroupTable(1, new int[0]);
    int count = numbers.size();
    table.add(count, each(count, (_, row, into) -> into.addNumber(numbers.get(row))));
    table.add(count, each(count, (_, row, into) -> into.addString(Slice.of(strings.get(row)))));
    GroupTable merged = new GroupTable(1, new int[0]);
    merged.addAll(Wire.reader(Wire.encode(table::write)));
    merged.add(
        count,
        each(count, (_, row, into) -> into.addNumeral(Slice.of(numbers.get(row).toPlainString()))));
    Slice text = new Slice();
    List<String> sorted = new ArrayList<>();
    for (int group : merged.sorted()) {
      merged.values(0).text(group, text);
      sorted.add(text.toString());
    }
    assertThat(sorted)
        .isEqualTo(
            Stream.concat(
                    new TreeSet<>(numbers).stream().map(Numbers::print),
                    new TreeSet<>(strings).stream())
                .toList());
  }

  @Test
  void aStringOfDigitsIsOneValueHoweverItComesAndIsNoNumber() {
    long[] numbers =
        LongStream.iterate(1, it -> it > 0, it -> it * 10)
            .limit(19)
            .flatMap(it -> LongStream.of(it - 1, it, -it, it + it / 7))
            .toArray();
    List<String> texts = new ArrayList<>(LongStream.of(numbers).mapToObj(Long::toString).toList());
    for (String text : List.copyOf(texts)) {
      texts.add("0" + text);
      for (int at = 0; at < text.length(); at++) {
        texts.add(text.substring(0, at) + ":" + text.substring(at + 1));
      }
    }
    GroupTable table = new GroupTable(1, new int[0]);
    var _ =
        table.addValues(into -> {
          into.addIntegers(numbers, numbers.length);
          for (String text : texts) {
            into.addString(Slice.of(text));
            byte[] around = ("9" + text + "99999999").getBytes(StandardCharsets.UTF_8);
            into.addAll(around, new int[] {1}, new int[] {text.length()}, 1);
          }
          for (long number : numbers) {
            into.addNumber(number, 0);
            into.addNumber(BigDecimal.valueOf(number).setScale(2));
            into.addNumeral(Slice.of(Long.toString(number)));
          }
        });
    List<String> expected = new ArrayList<>();
    LongStream.of(numbers).distinct().sorted().forEach(it -> expected.add("NUMBER " + it));
    new TreeSet<>(texts).forEach(it -> expected.add("STRING " + it));
    Slice text = new Slice();
    assertThat(
            IntStream.of(table.sorted())
                .mapToObj(group -> {
                  table.values(0).text(group, text);
                  return table.values(0).type(group).name() + " " + text;
                }))
        .containsExactlyElementsOf(expected);
  }

  @Test
  void aTableThatSawNoRepeatsLeavesTheNextToTheMergeForAWhile() {
    int rows = 3_000;
    int[] ones = IntStream.generate(() -> 1).limit(rows).toArray();
    GroupTable table = new GroupTable(1, new int[] {0});
    GroupTable merged = new GroupTable(1, new int[] {0});
    List<Integer> sizes = new ArrayList<>();
    for (int fill = 0; fill < 10; fill++) {
      int distinct = fill == 0 ? rows : 3;
      int[] groups =
          table.addValues(into ->
              IntStream.range(0, rows)
                  .forEach(row ->
                      into.addString(Slice.of("k".repeat(row % distinct % 90) + row % distinct))));
      table.totals(0).addCounts(ones, groups);
      sizes.add(table.size());
      byte[] sent =
          BucketRun.send(GroupRows.write(table, new GroupHashes(table, 1, 7)), Buckets.ALL);
      new SentRows().read(sent, GroupRows.into(merged));
      table.clear();
    }
    assertThat(sizes).startsWith(rows, rows).endsWith(3, 3);
    assertThat(IntStream.range(0, merged.size()).mapToObj(merged.totals(0)::narrow).sorted())
        .hasSize(rows)
        .endsWith(1L, 9_001L, 9_001L, 9_001L);
  }

  @Test
  void tablesThatHashDifferentlyStillFindEachOthersKeys() {
    GroupTable.KeyReader keys =
        each(3, (_, row, into) -> into.addString(Slice.of("a long key " + row)));
    GroupTable plain = new GroupTable(1, new int[0]);
    GroupTable seeded = new GroupTable(1, new int[0]);
    seeded.hashBy(7);
    assertThat(seeded.add(3, keys)).isEqualTo(plain.add(3, keys));
    assertThat(seeded.findValues(0, plain.values(0))).containsExactly(0, 1, 2);
    assertThat(plain.find(3, seeded.allKeys())).containsExactly(0, 1, 2);
    assertThat(Wire.decode(Wire.encode(plain::write), seeded::addWritten)).containsExactly(0, 1, 2);
    for (long seed : new long[] {7, 8}) {
      assertThat(new GroupHashes(seeded, 1, seed).of(2))
          .isEqualTo(new GroupHashes(plain, 1, seed).of(2));
    }
  }

  @Test
  void findingAddsNothing() {
    GroupTable table = new GroupTable(2, new int[0]);
    table.add(2, each(2, (key, row, into) -> into.addNumber(row * (key + 1L), 0)));
    long[][] tenths = {{10, 20}, {10, 0}, {70, 20}, {0, 70}};
    int[] found = table.find(4, each(4, (key, row, into) -> into.addNumber(tenths[row][key], 1)));
    assertThat(found).containsExactly(1, GroupTable.ABSENT, GroupTable.ABSENT, GroupTable.ABSENT);
    assertThat(table.size()).isEqualTo(2);
  }

  @Test
  void eachLongValueCountsItsBytesOnce() {
    GroupTable table = new GroupTable(2, new int[0]);
    List<String> texts = List.of("abcdefgh", "abcdefg", "abcdefghi", "abcdefgh");
    table.add(4, each(4, (_, row, into) -> into.addString(Slice.of(texts.get(row)))));
    table.requireAtMost(3, 2 * 17);
    assertThatThrownBy(() -> table.requireAtMost(3, 2 * 17 - 1)).hasMessageContaining("33 bytes");
  }

  @Test
  void theGroupAfterTheLimitIsRefused() {
    GroupTable table = new GroupTable(1, new int[0]);
    int batch = 100_000;
    while (table.size() < GroupTable.MAX_GROUPS) {
      int first = table.size();
      table.add(batch, each(batch, (_, row, into) -> into.addNumber(first + row, 0)));
    }
    assertThatThrownBy(() -> table.add(1, each(1, (_, _, into) -> into.addEmpty())))
        .isInstanceOfSatisfying(
            SpinecutException.class,
            error -> assertThat(error.code()).isEqualTo("TOO_MANY_GROUPS"));
  }
}
