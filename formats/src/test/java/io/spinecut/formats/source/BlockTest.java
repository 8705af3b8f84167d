package io.spinecut.formats.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The vector kernels against plain loops, from every place in a block. */
class BlockTest {
  private static final int LENGTH = 300;
  private static final int SHIFT = 5;
  private static final byte[] NOTABLE = {
    '{', '[', '<', '&', ']', '\n', '\t', 1, ' ', 127, -128, -1
  };

  private final SplittableRandom random = new SplittableRandom(5);

  @Test
  void masksAndCountsMatchPlainLoops() {
    for (int from = 0; from < LENGTH; from++) {
      byte[] bytes = text();
      int to = random.nextInt(from, LENGTH);
      assertThat(Block.mask(bytes, from, '<')).isEqualTo(mask(from, at -> bytes[at] == '<'));
      assertThat(Block.maskOfPair(bytes, from, '{'))
          .isEqualTo(mask(from, at -> bytes[at] == '{' || bytes[at] == '['));
      assertThat(Block.count(bytes, from, to, '\n'))
          .isEqualTo(IntStream.range(from, to).filter(at -> bytes[at] == '\n').count());
    }
  }

  @Test
  void searchesAndCopiesStopAtTheFirstSpecialByte() {
    for (int from = 0; from < LENGTH; from++) {
      byte[] bytes = text();
      assertThat(Block.nextSpecial(bytes, from, '<', '&', ']'))
          .isEqualTo(firstSpecial(bytes, from, false));

      boolean lines = random.nextBoolean();
      int limit = random.nextInt(from, LENGTH);
      int special = firstSpecial(bytes, from, lines);
      byte[] into = new byte[bytes.length];
      int stop = Block.copyPlain(bytes, from, limit, into, SHIFT, '<', '&', ']', lines);
      assertThat(stop).isBetween(Math.min(limit, special), special);
      assertThat(Arrays.copyOfRange(into, from + SHIFT, stop + SHIFT))
          .isEqualTo(Arrays.copyOfRange(bytes, from, stop));
    }
  }

  private byte[] text() {
    byte[] bytes = new byte[LENGTH + Bytes.PADDING];
    int gap = 1 << random.nextInt(9);
    for (int at = 0; at < LENGTH; at++) {
      bytes[at] =
          random.nextInt(gap) == 0
              ? NOTABLE[random.nextInt(NOTABLE.length)]
              : (byte) random.nextInt('a', 'z');
    }
    return bytes;
  }

  private static long mask(int from, IntPredicate test) {
    return IntStream.range(from, from + Block.BYTES)
        .filter(test)
        .mapToLong(at -> 1L << at - from)
        .sum();
  }

  private static int firstSpecial(byte[] bytes, int from, boolean lines) {
    int at = from;
    while ((bytes[at] >= ' ' && "<&]".indexOf(bytes[at]) < 0)
        || (lines && (bytes[at] == '\n' || bytes[at] == '\t'))) {
      at++;
    }
    return at;
  }
}
