package io.spinecut.tree.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.tree.bits.ByteWriter;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds the vector code to its documented layout, which every processor has to read alike. */
class AlphabetTest {
  private static final int SECTION_BYTES = 16 << 10;

  @ParameterizedTest
  @ValueSource(ints = {15, 31, 63})
  void aPlainReaderGetsTheTextBack(int common) {
    for (int length = 128; length < 3 * SECTION_BYTES; length += 511) {
      ByteWriter text = PackingTest.prose(length, common);
      ByteWriter stored = new ByteWriter();
      new Alphabet(text.array(), length).write(text, stored);

      assertThat(readPlainly(stored.toArray(), length)).isEqualTo(text.toArray());
      byte[] read = new byte[length + Alphabet.SLACK];
      assertThat(Alphabet.read(stored.toArray(), 0, stored.size(), read, length)).isTrue();
      assertThat(Arrays.copyOf(read, length)).isEqualTo(text.toArray());
    }
  }

  private static byte[] readPlainly(byte[] stored, int length) {
    int bits = stored[stored.length - 1];
    int escape = (1 << bits) - 1;
    int table = stored.length - 1 - (1 << bits);
    int padded = 512 * Math.ceilDiv(length, 512);
    int exception = padded / 8 * bits;
    byte[] text = new byte[length];
    for (int at = 0; at < length; at++) {
      int section = at - at % SECTION_BYTES;
      int stripeBytes = Math.min(SECTION_BYTES, padded - section) / 8;
      int stripe = (at - section) / stripeBytes;
      int place = section / 8 * bits + (at - section) % stripeBytes;
      int code = stripe < bits ? stored[place + stripe * stripeBytes] & escape : 0;
      for (int bit = 0; stripe >= bits && bit < bits; bit++) {
        code |= (stored[place + bit * stripeBytes] >> stripe & 1) << bit;
      }
      text[at] = code == escape ? stored[exception++] : stored[table + code];
    }
    assertThat(exception).isEqualTo(table);
    return text;
  }
}
