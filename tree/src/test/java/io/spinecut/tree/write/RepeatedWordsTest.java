package io.spinecut.tree.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.PackedColumns;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepeatedWordsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 100, 300, 100_000})
  void comeBackHoweverManyAreDistinct(int distinct) {
    Random random = new Random(distinct);
    long[] pool = random.longs(distinct).toArray();
    pool[0] = 0;
    long[] words = random.ints(5_000, 0, distinct).mapToLong(at -> pool[at]).toArray();
    var coder = new RepeatedWords();
    var out = new ByteWriter();
    coder.write(words, 7, words.length - 7, new PackedColumns(), out);

    long[] read = new long[words.length - 7];
    coder.read(new ByteReader(out.array(), 0), read.length, new PackedColumns(), read);
    assertThat(read).isEqualTo(Arrays.copyOfRange(words, 7, words.length));
  }
}
