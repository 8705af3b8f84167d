package io.spinecut.tree.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.tree.SpinecutException;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PackingTest {
  @ParameterizedTest
  @CsvSource({
    "0, 1, 1",
    "255, 1, 2",
    "256, 1, 2",
    "99999, 1, 2",
    "99999, 999, 2",
    "99999, 1, 256",
    "99999, 999, 256"
  })
  void bytesComeBackAndNeverGrowPastTheHeader(int length, int values, int alphabet) {
    ByteWriter raw = randomBytes(length, alphabet, 1);
    ByteWriter packed = new ByteWriter();
    packed.writeInt(7);
    Packing.pack(raw, values, /* alphabets= */ true, packed);
    ByteReader in = Packing.unpack(packed.array(), 4, byte[]::new);
    assertThat(Arrays.copyOfRange(in.array(), in.position(), in.position() + length))
        .isEqualTo(raw.toArray());
    assertThat(packed.size()).isLessThanOrEqualTo(4 + 8 + length);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 100_000})
  void revisionsOfOneTextAreStoredAboutOnce(int length) {
    ByteWriter packed = new ByteWriter();
    Packing.pack(randomBytes(length, 64, 8), 8, /* alphabets= */ true, packed);
    assertThat(packed.size()).isLessThan(2 * length);
  }

  /** The lengths end in every stripe, and the three widths of code all meet exceptions. */
  @ParameterizedTest
  @CsvSource({"15, 4", "31, 5", "63, 6"})
  void proseTakesAFewBitsAByte(int common, int bits) {
    for (int length = 16_384; length < 50_000; length += 331) {
      ByteWriter raw = prose(length, common);
      ByteWriter packed = new ByteWriter();
      Packing.pack(raw, 999, /* alphabets= */ true, packed);
      assertThat(Packing.end(packed.array(), 0)).isEqualTo(packed.size());
      assertThat(packed.array()[packed.size() - 1]).isEqualTo((byte) bits);
      assertThat(packed.size()).isLessThan(length * bits / 8 + length / 20 + 500);
      ByteReader in = Packing.unpack(packed.toArray(), 0, byte[]::new);
      assertThat(Arrays.copyOf(in.array(), length)).isEqualTo(raw.toArray());
    }
  }

  @Test
  void whatBuffersHeldBeforeIsNotStored() {
    ByteWriter clean = new ByteWriter();
    Packing.pack(prose(20_001, 31), 999, /* alphabets= */ true, clean);
    ByteWriter raw = prose(30_000, 31);
    raw.resize(20_001);
    ByteWriter dirty = randomBytes(99_999, 256, 1);
    dirty.clear();
    Packing.pack(raw, 999, /* alphabets= */ true, dirty);
    assertThat(dirty.toArray()).isEqualTo(clean.toArray());
  }

  @Test
  void proseWithOtherExceptionsThanItsCodesAskForIsCorrupt() {
    for (int code : new int[] {0, -1}) {
      ByteWriter packed = new ByteWriter();
      Packing.pack(prose(99_999, 31), 999, /* alphabets= */ true, packed);
      Arrays.fill(packed.array(), 8, 9_999, (byte) code);
      assertCorrupt(packed);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "999, 2", "999, 30"})
  void whatAnyCodecRefusesIsCorrupt(int values, int alphabet) {
    ByteWriter packed = new ByteWriter();
    Packing.pack(randomBytes(99_999, alphabet, 1), values, /* alphabets= */ true, packed);
    Arrays.fill(packed.array(), 8, packed.size(), (byte) -1);
    assertCorrupt(packed);
  }

  private static void assertCorrupt(ByteWriter packed) {
    assertThatThrownBy(() -> Packing.unpack(packed.array(), 0, byte[]::new))
        .isInstanceOfSatisfying(
            SpinecutException.class, error -> assertThat(error.code()).isEqualTo("CORRUPT_CHUNK"));
  }

  /** One byte in thirty is any byte at all. The others are spread over all 256 too. */
  static ByteWriter prose(int length, int common) {
    Random random = new Random(1);
    byte[] bytes = new byte[length];
    for (int at = 0; at < length; at++) {
      bytes[at] = (byte) (37 * random.nextInt(random.nextInt(30) == 0 ? 256 : common));
    }
    ByteWriter out = new ByteWriter();
    out.write(bytes, 0, length);
    return out;
  }

  private static ByteWriter randomBytes(int length, int alphabet, int copies) {
    byte[] bytes = new byte[length];
    Random random = new Random(1);
    for (int at = 0; at < length; at++) {
      bytes[at] = (byte) random.nextInt(alphabet);
    }
    ByteWriter out = new ByteWriter();
    for (int copy = 0; copy < copies; copy++) {
      out.write(bytes, 0, length);
    }
    return out;
  }
}
