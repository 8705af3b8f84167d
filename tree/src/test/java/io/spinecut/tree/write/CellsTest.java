package io.spinecut.tree.write;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.tree.bits.Bytes;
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
      assertThat(Cells.isInteger(Cells.ofLength(length))).isFalse();
      assertThat(Cells.textBytes(Cells.ofLength(length))).isEqualTo(length);
    }
  }
}
