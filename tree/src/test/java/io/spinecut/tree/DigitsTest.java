package io.spinecut.tree;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class DigitsTest {
  @Test
  void anyByteAtAnyPlaceComesBackOrIsLeftAlone() {
    byte[] numbers = "-1.50+23456789-0.1234567890999-42".getBytes(ISO_8859_1);
    for (int length = 1; length <= numbers.length; length++) {
      for (int at = 0; at < length; at++) {
        for (int value = 0; value < 256; value++) {
          byte[] original = Arrays.copyOf(numbers, length);
          original[at] = (byte) value;
          ByteWriter text = new ByteWriter();
          text.write(original, 0, length);
          boolean squeezed = Digits.squeeze(text);
          assertThat(squeezed).isEqualTo(value >= '*' && value <= '9');
          byte[] back =
              squeezed
                  ? Digits.expand(text.array(), 0, text.size(), new byte[2 * text.size()])
                  : text.toArray();
          assertThat(Arrays.copyOf(back, length)).isEqualTo(original);
        }
      }
    }
  }
}
