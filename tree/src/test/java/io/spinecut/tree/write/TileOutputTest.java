package io.spinecut.tree.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class TileOutputTest {
  private static final int PART_BYTES = 32;

  /** Such a pair of changes leaves a CRC of the parts' CRCs as it was. */
  @Test
  void twinsThatDifferAlikeInTwoPartsDoNotShareASalt() {
    byte[] first = new byte[PART_BYTES];
    byte[] second = new byte[PART_BYTES];
    byte[] unchanged = saltedPartAfter(first, second);
    first[20] = 1;
    second[20 - Integer.BYTES] = 1;
    assertThat(saltedPartAfter(first, second)).isNotEqualTo(unchanged);
  }

  /** A third part, of zeros, with its salted checksum. */
  private static byte[] saltedPartAfter(byte[] first, byte[] second) {
    TileOutput tile = new TileOutput();
    int start = 0;
    for (byte[] part : new byte[][] {first, second, new byte[PART_BYTES]}) {
      start = tile.body().size();
      tile.body().write(part, 0, part.length);
      tile.endPart(start);
    }
    var _ = tile.finish();
    return Arrays.copyOfRange(tile.body().array(), start, tile.body().size());
  }
}
