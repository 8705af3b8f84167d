package io.spinecut.tree;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class NumeralTest {
  private static final Pattern NUMBER =
      Pattern.compile(
          "[ \\t\\r\\n]*([+-]?(?:\\d+\\.?\\d*|\\.\\d+)(?:[eE]([+-]?\\d+))?)[ \\t\\r\\n]*");

  @Test
  void agreesWithTheGrammarOnEveryShortString() {
    String alphabet = "-+.019e /:é";
    for (int code = 0; code < 200_000; code++) {
      StringBuilder text = new StringBuilder();
      for (int rest = code; rest > 0; rest = (rest - 1) / alphabet.length()) {
        text.append(alphabet.charAt((rest - 1) % alphabet.length()));
      }
      check(text.toString());
    }
  }

  @Test
  void agreesWithTheGrammarOnLongNumbers() {
    Random random = new Random(1);
    for (int round = 0; round < 50_000; round++) {
      StringBuilder text = new StringBuilder();
      random.ints(1 + random.nextInt(22), 0, 13).forEach(digit -> text.append(digit % 10));
      if (random.nextBoolean()) {
        text.insert(random.nextInt(text.length() + 1), '.');
      }
      check(
          (random.nextBoolean() ? "-" : "")
              + text
              + (random.nextInt(3) == 0 ? "e" + random.nextInt(-25, 25) : ""));
    }
  }

  @Test
  void limitsLengthAndExponent() {
    assertThat(Numeral.parse("9".repeat(Numeral.MAX_BYTES))).isNotNull();
    assertThat(Numeral.parse(" " + "9".repeat(Numeral.MAX_BYTES))).isNull();
    assertThat(Numeral.parse("1e-1000")).isEqualByComparingTo("1e-1000");
    assertThat(Numeral.parse("1e1001")).isNull();
    assertThat(Numeral.parse("1e99999999999999999999")).isNull();
    assertThat(new Numeral().scan(Ingested.utf8(" \n".repeat(2000)), 0, 4000))
        .isEqualTo(Numeral.Form.BLANK);
  }

  private static void check(String text) {
    Matcher matcher = NUMBER.matcher(text);
    boolean isNumber =
        matcher.matches()
            && (matcher.group(2) == null
                || Math.abs(Long.parseLong(matcher.group(2))) <= Numeral.MAX_EXPONENT);
    int length = Ingested.utf8(text).length;
    // With digits after it the bytes are read as a word; at the end of an array, one by one.
    for (byte[] bytes : new byte[][] {Ingested.utf8(text), Ingested.utf8(text + "77777777")}) {
      BigDecimal parsed = Numeral.parse(new Slice().set(bytes, 0, length));
      if (isNumber) {
        assertThat(parsed).as(text).isEqualByComparingTo(matcher.group(1));
      } else {
        assertThat(parsed).as(text).isNull();
      }
      Numeral numeral = new Numeral();
      if (numeral.scan(bytes, 0, length) == Numeral.Form.NARROW
          && numeral.spelling() != Spellings.NONE
          && !Spellings.isScientific(numeral.spelling())) {
        byte[] spelled = new byte[Numeral.MAX_PLAIN_BYTES];
        int start = Numeral.format(numeral.unscaled(), numeral.scale(), spelled, spelled.length);
        assertThat(Arrays.copyOfRange(spelled, start, spelled.length))
            .isEqualTo(Ingested.utf8(text));
        assertThat(Numeral.formattedLength(numeral.unscaled(), numeral.scale())).isEqualTo(length);
      }
    }
  }

  @Test
  void aLengthIsRightAtEveryPowerOfTen() {
    byte[] spelled = new byte[Numeral.MAX_PLAIN_BYTES];
    for (int exponent = 0; exponent <= Numeral.MAX_DIGITS; exponent++) {
      long power = Numeral.powerOfTen(exponent);
      for (long number : new long[] {power - 1, power, -power, 4 * power}) {
        assertThat(Numeral.formattedLength(number, 0))
            .isEqualTo(spelled.length - Numeral.format(number, 0, spelled, spelled.length));
      }
    }
  }

  @Test
  void spellsEveryLengthOfLong() {
    Random random = new Random(1);
    long[] numbers = new long[20_000];
    Arrays.setAll(numbers, at -> random.nextLong() >> at % Long.SIZE);
    for (int digits = 0; digits <= Numeral.MAX_DIGITS; digits++) {
      numbers[2 * digits] = Numeral.powerOfTen(digits);
      numbers[2 * digits + 1] = Numeral.powerOfTen(digits) - 1;
    }
    numbers[numbers.length - 1] = Long.MAX_VALUE;
    numbers[numbers.length - 2] = -Long.MAX_VALUE;
    List<String> spelled = new ArrayList<>();
    StringSink sink = text -> spelled.add(text.toString());
    sink.addIntegers(numbers, numbers.length);
    assertThat(spelled).isEqualTo(Arrays.stream(numbers).mapToObj(Long::toString).toList());
  }
}
