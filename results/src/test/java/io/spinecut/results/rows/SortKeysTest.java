package io.spinecut.results.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SortKeysTest {
  private record Value(CellKind kind, String text) {
    byte[] key(boolean descending, boolean emptyGreatest) {
      Buffer cell = new Buffer(0);
      Cells.write(cell, kind, text);
      Buffer key = new Buffer(0);
      SortKeys.add(key, new Cells().open(cell).next(), descending, emptyGreatest);
      return key.toArray();
    }
  }

  private static final Value EMPTY = new Value(CellKind.EMPTY, "");
  private static final Value NAN = new Value(CellKind.NUMBER, "NaN");

  private static List<Value> ascending() {
    Random random = new Random(1);
    TreeSet<BigDecimal> numbers = new TreeSet<>(List.of(BigDecimal.ZERO));
    while (numbers.size() < 20_000) {
      var digits = new BigInteger(1 + random.nextInt(random.nextBoolean() ? 12 : 90), random);
      var number = new BigDecimal(digits, random.nextInt(9) * (random.nextInt(71) - 35) / 2);
      numbers.add(random.nextBoolean() ? number : number.negate());
    }
    List<Value> values = new ArrayList<>();
    numbers.forEach(
        it -> values.add(new Value(CellKind.NUMBER, it.stripTrailingZeros().toPlainString())));
    values.add(new Value(CellKind.BOOLEAN, "false"));
    values.add(new Value(CellKind.BOOLEAN, "true"));
    for (String text : List.of("", "\0", "\0\0", "a", "a\0", "ab", "é", "\uffff", "😀")) {
      values.add(new Value(CellKind.STRING, text));
    }
    return values;
  }

  @Test
  void keysHaveTheOrderOfTheirValuesAndNoneStartsAnother() {
    for (boolean emptyGreatest : List.of(false, true)) {
      List<Value> values = ascending();
      values.addAll(
          emptyGreatest ? values.size() : 0,
          emptyGreatest ? List.of(NAN, EMPTY) : List.of(EMPTY, NAN));
      for (boolean descending : List.of(false, true)) {
        for (int at = 1; at < values.size(); at++) {
          byte[] before = values.get(at - 1).key(descending, emptyGreatest);
          byte[] after = values.get(at).key(descending, emptyGreatest);
          assertThat(Arrays.compareUnsigned(before, after) > 0)
              .as("%s, %s", values.get(at - 1), values.get(at))
              .isEqualTo(descending);
          assertThat(Arrays.mismatch(before, after))
              .isBetween(0, Math.min(before.length, after.length) - 1);
        }
      }
    }
  }
}
