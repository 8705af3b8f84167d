package io.spinecut.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.tree.bits.Bits;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks that every operation of a column agrees with its strings. */
public final class ColumnChecks {
  private ColumnChecks() {}

  /** A mask of exactly the promised size, full of rubbish. */
  public static long[] dirtyMask(int rows) {
    long[] mask = new long[(rows + 128 + 63) / 64];
    Arrays.fill(mask, 0x5A5A_F00D_1234_FFFFL);
    return mask;
  }

  public static long[] mask(int rows, IntPredicate member) {
    long[] mask = new long[(rows + 128 + 63) / 64];
    for (int row = 0; row < rows; row++) {
      mask[row / 64] |= member.test(row) ? 1L << row : 0;
    }
    return mask;
  }

  public static void assertMask(long[] actual, int rows, IntPredicate expected) {
    int words = (rows + 63) / 64;
    assertThat(Arrays.copyOf(actual, words)).isEqualTo(Arrays.copyOf(mask(rows, expected), words));
  }

  /** Each row's value, or null. */
  static @Nullable String[] strings(@Nullable ValueColumn column, int rows) {
    @Nullable String[] values = new String[rows];
    if (column != null) {
      long[] present = dirtyMask(rows);
      column.present(present);
      // Reading them all before looking at any shows that the bytes stay valid.
      Map<Integer, Slice> slices = new HashMap<>();
      for (int row = 0; row < rows; row++) {
        if (Bits.get(present, row)) {
          column.read(row, slices.computeIfAbsent(row, _ -> new Slice()));
        }
      }
      slices.forEach((row, slice) -> values[row] = slice.toString());
      assertMask(present, rows, row -> values[row] != null);
    }
    return values;
  }

  /** Returns the strings. */
  static @Nullable String[] check(@Nullable ValueColumn column, int rows, Random random) {
    @Nullable String[] values = strings(column, rows);
    if (column == null) {
      return values;
    }
    @Nullable BigDecimal[] numbers = new BigDecimal[rows];
    for (int row = 0; row < rows; row++) {
      numbers[row] = Numeral.parse(Objects.requireNonNullElse(values[row], ""));
    }
    long[] mask = dirtyMask(rows);
    column.numeric(mask);
    assertMask(mask, rows, row -> numbers[row] != null);
    checkSynopsis(column, values, numbers);
    if (!column.limbs().isEmpty()) {
      checkLimbs(column, numbers, random);
    }
    for (int oneIn : new int[] {1, 20}) {
      long[] chosen = mask(rows, _ -> random.nextInt(oneIn) == 0);
      long[] retained = chosen.clone();
      Predicate<String> test = value -> value.hashCode() % 3 == 0;
      column.retain(value -> test.test(value.toString()), retained);
      assertMask(
          retained,
          rows,
          row ->
              Bits.get(chosen, row)
                  && values[row] != null
                  && test.test(Objects.requireNonNull(values[row])));
    }
    checkLists(column, values, random);
    int[] codes = new int[rows + 128];
    int bound = column.codes(codes);
    Map<Integer, String> meanings = new HashMap<>();
    for (int row = 0; row < rows && bound >= 0; row++) {
      String value = values[row];
      if (value != null) {
        assertThat(codes[row]).isBetween(0, bound - 1);
        assertThat(meanings.computeIfAbsent(codes[row], _ -> value)).isEqualTo(value);
      }
    }
    return values;
  }

  private static void checkLists(ValueColumn column, @Nullable String[] values, Random random) {
    int rows = values.length;
    for (int oneIn : new int[] {1, 2, 100}) {
      long[] chosen = mask(rows, row -> values[row] != null && random.nextInt(oneIn) == 0);
      List<@Nullable String> expected = new ArrayList<>();
      IntStream.range(0, rows)
          .filter(row -> Bits.get(chosen, row))
          .forEach(row -> expected.add(values[row]));
      List<@Nullable String> listed = new ArrayList<>();
      column.list(chosen, rows, value -> listed.add(value.toString()));
      assertThat(listed).isEqualTo(expected);
      if (column.dictionary() instanceof ValueColumn.Dictionary dictionary) {
        List<String> entries = new ArrayList<>();
        dictionary.list(mask(dictionary.size(), _ -> true), value -> entries.add(value.toString()));
        int[] packed = new int[rows + 128];
        dictionary.pack(chosen, packed);
        assertThat(Arrays.stream(packed, 0, expected.size()).mapToObj(entries::get).toList())
            .isEqualTo(expected);
      }
    }
    int longest =
        Arrays.stream(values)
            .filter(Objects::nonNull)
            .mapToInt(it -> Slice.of(it).length())
            .max()
            .orElse(0);
    assertThat(column.mayBeLongerThan(longest - 1)).isTrue();
  }

  private static void checkSynopsis(
      ValueColumn column, @Nullable String[] values, @Nullable BigDecimal[] numbers) {
    for (int row = 0; row < values.length; row++) {
      if (numbers[row] instanceof BigDecimal number) {
        assertThat(column.mayHaveNumber(number)).as(values[row]).isTrue();
        assertThat(number).isBetween(column.minimum(), column.maximum());
      } else if (values[row] instanceof String value) {
        assertThat(value.matches("[ \t\r\n]*") ? column.mayHaveBlanks() : column.mayHaveOtherText())
            .isTrue();
      }
    }
  }

  private static void checkLimbs(
      ValueColumn column, @Nullable BigDecimal[] numbers, Random random) {
    int rows = numbers.length;
    BigDecimal[] sums = new BigDecimal[rows];
    Arrays.fill(sums, BigDecimal.ZERO);
    for (Limb limb : column.limbs()) {
      long[] unscaled = checkLimb(limb, rows, random);
      Arrays.setAll(sums, row -> sums[row].add(BigDecimal.valueOf(unscaled[row], limb.scale())));
    }
    for (int row = 0; row < rows; row++) {
      assertThat(sums[row])
          .isEqualByComparingTo(Objects.requireNonNullElse(numbers[row], BigDecimal.ZERO));
    }
  }

  /** Returns the unscaled numbers. */
  private static long[] checkLimb(Limb limb, int rows, Random random) {
    long[] holders = dirtyMask(rows);
    limb.holders(holders);
    long[] unscaled = new long[rows + 128];
    Arrays.fill(unscaled, 77);
    limb.unscaled(unscaled);
    long[] chosen = mask(rows, _ -> random.nextBoolean());
    long sum = 0;
    for (int row = 0; row < rows; row++) {
      boolean holds = Bits.get(holders, row);
      assertThat(unscaled[row])
          .isBetween(holds ? limb.minimum() : 0, holds ? limb.maximum() : 0)
          .isStrictlyBetween(-Limb.LIMIT, Limb.LIMIT);
      sum += Bits.get(chosen, row) ? unscaled[row] : 0;
    }
    assertThat(limb.sum(chosen)).isEqualTo(sum);
    checkPlanes(limb, unscaled, holders, chosen, rows);
    for (int round = 0; round < 4; round++) {
      int some = random.nextInt(rows);
      assertThat(limb.get(some)).isEqualTo(unscaled[some]);
      long low = round == 0 ? Long.MIN_VALUE : unscaled[some] + random.nextInt(3) - 1;
      long high =
          round == 1 ? Long.MAX_VALUE : unscaled[random.nextInt(rows)] + random.nextInt(3) - 1;
      long[] mask = dirtyMask(rows);
      limb.between(low, high, mask);
      assertMask(
          mask,
          rows,
          row -> Bits.get(holders, row) && unscaled[row] >= low && unscaled[row] <= high);
    }
    return unscaled;
  }

  /** What a limb may offer without unpacking its numbers. */
  private static void checkPlanes(
      Limb limb, long[] unscaled, long[] holders, long[] chosen, int rows) {
    IntPredicate counts = row -> Bits.get(holders, row) && Bits.get(chosen, row);
    var range =
        IntStream.range(0, rows).filter(counts).mapToLong(row -> unscaled[row]).summaryStatistics();
    if (range.getCount() > 0) {
      long[] some = mask(rows, counts);
      assertThat(limb.extreme(some, 1).orElse(range.getMax())).isEqualTo(range.getMax());
      assertThat(limb.extreme(some, -1).orElse(range.getMin())).isEqualTo(range.getMin());
    }
    for (int bit = 0; limb.maximum() - limb.minimum() >>> bit != 0; bit++) {
      long place = 1L << bit;
      long[] mask = dirtyMask(rows);
      if (limb.withBit(bit, mask)) {
        assertMask(
            mask,
            rows,
            row -> Bits.get(holders, row) && (unscaled[row] - limb.minimum() & place) != 0);
      }
    }
  }
}
