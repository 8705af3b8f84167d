package io.spinecut.tree.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.error.SpinecutException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PackingTest {
  @ParameterizedTest
  @CsvSource({
    "0, false, 2",
    "255, false, 2",
    "256, false, 2",
    "99999, false, 2",
    "99999, true, 2",
    "99999, false, 256",
    "99999, true, 256"
  })
  void bytesComeBackAndNeverGrowPastTheHeader(int length, boolean quickly, int alphabet) {
    ByteWriter raw = randomBytes(length, alphabet);
    ByteWriter packed = new ByteWriter();
    packed.writeInt(7);
    Packing.pack(raw.array(), 0, length, quickly, packed);
    assertThat(Packing.end(packed.array(), 4)).isEqualTo(packed.size());
    ByteReader in = Packing.unpack(packed.array(), 4, byte[]::new);
    assertThat(Arrays.copyOfRange(in.array(), in.position(), in.position() + length))
        .isEqualTo(raw.toArray());
    assertThat(packed.size()).isLessThanOrEqualTo(4 + 8 + length);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatEitherCodecRefusesIsCorrupt(boolean quickly) {
    ByteWriter packed = new ByteWriter();
    Packing.pack(randomBytes(99_999, 2).array(), 0, 99_999, quickly, packed);
    Arrays.fill(packed.array(), 8, packed.size(), (byte) -1);
    assertThatThrownBy(() -> Packing.unpack(packed.array(), 0, byte[]::new))
        .isInstanceOfSatisfying(
            SpinecutException.class, error -> assertThat(error.code()).isEqualTo("CORRUPT_CHUNK"));
  }

  private static ByteWriter randomBytes(int length, int alphabet) {
    byte[] bytes = new byte[length];
    Random random = new Random(1);
    for (int at = 0; at < length; at++) {
      bytes[at] = (byte) random.nextInt(alphabet);
    }
    ByteWriter out = new ByteWriter();
    out.write(bytes, 0, length);
    return out;
  }
}
