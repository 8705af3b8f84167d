package io.spinecut.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.source.SourceDigest;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SourceDigestTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 1023, 1024, 1025, 2048, 7 << 10, 64 << 10, 100_001})
  void anyCutsGiveTheTreeHashOfRfc6962(int length) {
    SplittableRandom random = new SplittableRandom(length);
    byte[] source = new byte[length];
    random.nextBytes(source);
    String expected = HexFormat.of().formatHex(treeHash(source, 0, length));
    for (int round = 0; round < 200; round++) {
      var whole = new SourceDigest(0);
      int unit = round % 2 == 0 ? 1 : 512;
      for (int at = 0, to; at < length; at = to) {
        to = Math.min(length, at + unit * random.nextInt(2 + (1 << round % 17) / unit));
        assertThat(whole.join(new SourceDigest(at).update(source, at, to).toBytes())).isTrue();
      }
      assertThat(whole.value()).isEqualTo(expected);
    }
  }

  @Test
  void stretchesThatDoNotMeetAreNotJoined() {
    assertThat(new SourceDigest(0).join(new SourceDigest(1).toBytes())).isFalse();
  }

  private static byte[] treeHash(byte[] source, int from, int to) {
    MessageDigest sha256 = SourceDigest.sha256();
    if (to - from > 1024) {
      int middle = from + Integer.highestOneBit(to - from - 1);
      sha256.update((byte) 1);
      sha256.update(treeHash(source, from, middle));
      sha256.update(treeHash(source, middle, to));
    } else if (to > from) {
      sha256.update((byte) 0);
      sha256.update(source, from, to - from);
    }
    return sha256.digest();
  }
}
