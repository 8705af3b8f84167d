package io.spinecut.query.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class KeyHasherTest {
  private final KeyHasher hasher = new KeyHasher(7);

  @Test
  void aHashIsTheSameWhateverSurroundsTheBytes() {
    byte[] text = new byte[300];
    new Random(1).nextBytes(text);
    for (int length = 8; length <= 200; length++) {
      byte[] alone = Arrays.copyOfRange(text, 3, 3 + length);
      assertThat(hasher.ofBytes(text, 3, length)).isEqualTo(hasher.ofBytes(alone, 0, length));
    }
  }

  @Test
  void everyBitAndTheLengthCount() {
    Set<Long> hashes = new HashSet<>();
    byte[] text = new byte[300];
    for (int length = 8; length <= 140; length++) {
      assertThat(hashes.add(hasher.ofBytes(text, 0, length))).isTrue();
      for (int bit = 0; bit < Byte.SIZE * length; bit++) {
        text[bit / Byte.SIZE] = (byte) (1 << bit % Byte.SIZE);
        assertThat(hashes.add(hasher.ofBytes(text, 0, length))).isTrue();
        text[bit / Byte.SIZE] = 0;
      }
    }
  }
}
