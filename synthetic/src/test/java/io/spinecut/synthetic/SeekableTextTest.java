package io.spinecut.synthetic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.synthetic.dump.Dump;
import io.spinecut.synthetic.dump.DumpSchema;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SeekableTextTest {
  private static byte[] read(SeekableText text, long offset, int most) throws IOException {
    try (InputStream in = text.open(offset, 2)) {
      return in.readNBytes(most);
    }
  }

  private static byte[] checkOffsets(SeekableText text) throws IOException {
    byte[] whole = read(text, 0, Integer.MAX_VALUE);
    assertThat(text.size()).isEqualTo(whole.length);
    for (int offset : new int[] {1, whole.length / 3, whole.length - 7, whole.length}) {
      assertThat(read(text, offset, 100))
          .isEqualTo(Arrays.copyOfRange(whole, offset, Math.min(whole.length, offset + 100)));
    }
    return whole;
  }

  @ParameterizedTest
  @EnumSource
  void aDumpOpensAtAnyByteAndHasAboutItsSize(DumpSchema schema) throws IOException {
    Dump dump = Dump.ofSize(schema, 10_000_000, 3);
    byte[] whole = checkOffsets(dump.seekable());
    assertThat(Arrays.mismatch(whole, dump.toBytes())).isEqualTo(-1);
    assertThat(whole.length).isBetween(9_000_000, 11_000_000);
  }

  @ParameterizedTest
  @EnumSource(names = {"CHAIN", "CATERPILLAR", "LEFT_COMB", "RIGHT_COMB"})
  void paddingAddsOnlySpacesThatAreNotText(Shape shape) throws IOException {
    for (Notation notation : List.of(Notation.XML, Notation.JSON)) {
      for (long depth : new long[] {0, 2, 3, 20_000}) {
        var document = new SyntheticDocument(shape, notation, 100_001, depth, 5);
        String padded = new String(checkOffsets(document.seekable()), UTF_8);
        String bare = padded.replaceAll(notation == Notation.XML ? " ++(?=/?>)" : " +", "");
        assertThat(Arrays.mismatch(bare.getBytes(UTF_8), document.toBytes()))
            .as("%s", document)
            .isEqualTo(-1);
      }
    }
  }

  @Test
  void aPetabyteOpensAtItsEnd() throws IOException {
    var document =
        SyntheticDocument.ofSize(Shape.CHAIN, Notation.XML, 1_000_000_000_000_000L, 300_000_000, 1);
    SeekableText text = document.seekable();
    assertThat(text.size()).isBetween(1_000_000_000_000_000L, 1_030_000_000_000_000L);
    assertThat(new String(read(text, text.size() - 20_000, 30_000), UTF_8))
        .hasSize(20_000)
        .matches(end ->
            end.replace(" ", "")
                .endsWith("</" + Fields.NAMES.get(document.fields().name(0)) + ">"));
  }
}
