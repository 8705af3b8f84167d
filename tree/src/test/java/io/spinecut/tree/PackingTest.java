package io.spinecut.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Random;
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
    Packing.pack(raw, values, packed);
    ByteReader in = Packing.unpack(packed.array(), 4, byte[]::new);
    assertThat(Arrays.copyOfRange(in.array(), in.position(), in.position() + length))
        .isEqualTo(raw.toArray());
    assertThat(packed.size()).isLessThanOrEqualTo(4 + 8 + length);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 100_000})
  void revisionsOfOneTextAreStoredAboutOnce(int length) {
    ByteWriter packed = new ByteWriter();
    Packing.pack(randomBytes(length, 64, 8), 8, packed);
    assertThat(packed.size()).isLessThan(2 * length);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 999})
  void whatEitherCodecRefusesIsCorrupt(int values) {
    ByteWriter packed = new ByteWriter();
    Packing.pack(randomBytes(99_999, 2, 1), values, packed);
    Arrays.fill(packed.array(), 8, packed.size(), (byte) -1);
    assertThatThrownBy(() -> Packing.unpack(packed.array(), 0, byte[]::new))
        .isInstanceOfSatisfying(
            SpinecutException.class, error -> assertThat(error.code()).isEqualTo("CORRUPT_CHUNK"));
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
