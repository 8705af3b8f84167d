package io.spinecut.tree.write;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.tree.bits.Bytes;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CellsTest {
  @Test
  void everyShortValueIsSpelledBackAndOnlyPlainIntegersBecomeNumbers() {
    String alphabet = "0000111999--+./:e \u0000\u0001";
    Random random = new Random(1);
    for (int i = 0; i < 200_000; i++) {
      var text = new StringBuilder();
      random.ints(i % 8, 0, alphabet.length()).forEach(at -> text.append(alphabet.charAt(at)));
      long key = Bytes.key(text.toString().getBytes(US_ASCII), 0, text.length());
      long value = Cells.inline(key, text.length());
      assertThat(Cells.key(value)).as("%s", text).isEqualTo(key);
      assertThat(Cells.textBytes(value)).isZero();
      assertThat(Cells.isInteger(value)).isEqualTo(text.toString().matches("0|-?[1-9][0-9]*"));
      if (Cells.isInteger(value)) {
        assertThat(Cells.integer(value)).isEqualTo(Long.parseLong(text.toString()));
      }
    }
  }

  @Test
  void aLongValueKeepsItsLength() {
    for (int length : new int[] {8, 9, 1 << 24}) {
      for (String text : List.of("x".repeat(length), "\n" + " ".repeat(length - 1))) {
        assertThat(Cells.isInteger(ofLong(text))).isFalse();
        assertThat(Cells.textBytes(ofLong(text))).isEqualTo(length);
      }
    }
  }

  @Test
  void onlyALineFeedBeforeOneKindOfBlankIsAnIndent() {
    for (int length = 8; length < 40; length++) {
      String spaces = "\n" + " ".repeat(length - 1);
      String tabs = spaces.replace(' ', '\t');
      assertThat(Cells.isIndent(ofLong(spaces)) && Cells.isIndent(ofLong(tabs))).isTrue();
      assertThat(ofLong(spaces)).isNotEqualTo(ofLong(tabs));
      assertThat(Cells.isIndent(ofLong(spaces.replace(' ', 'x')))).isFalse();
      for (int at = 0; at < length; at++) {
        String spoilt = spaces.substring(0, at) + '\t' + spaces.substring(at + 1);
        assertThat(Cells.isIndent(ofLong(spoilt))).as("%d of %d", at, length).isFalse();
      }
    }
  }

  @Test
  void noValueThatMayBeANumberOrBlankIsWordy() {
    for (char lead = 0; lead < 128; lead++) {
      assertThat(Cells.isWordy(ofLong(lead + "1234567"))).isEqualTo(lead > '9');
    }
  }

  private static long ofLong(String text) {
    return Cells.ofLong(("?" + text).getBytes(US_ASCII), 1, text.length());
  }
}
