package io.spinecut.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Piece;
import io.spinecut.tree.Tile;
import io.spinecut.tree.bits.Bits;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One field's rank is found by skipping the subtrees before it, a word at a time. */
class DeepFieldRanksTest {
  @ParameterizedTest
  @ValueSource(ints = {63, 64, 65, 66, 67, 129, 700})
  void oneFieldHasTheRankThatItHasAmongAll(int levels) {
    var random = new SplittableRandom(levels);
    String source = "[" + chain(random, levels) + "," + chain(random, levels) + "]";
    int checked = 0;
    try (LocalDocument document = LocalIngest.inMemory(source, IngestOptions.of(Format.JSON))) {
      Piece piece = document.chunks().getFirst().piece(0);
      Tile tile = piece.tile(0);
      for (int index = 0; index < tile.fields(); index++) {
        Tile lane = tile.field(index);
        long[] rows = new long[Bits.words(tile.rows()) + 2];
        long[] ranks = new long[tile.rows() + 128];
        lane.select(LabelTest.of(NodeKind.ELEMENT), rows);
        lane.ranks(ranks);
        for (int row = 0; row < tile.rows(); row++) {
          if (Bits.get(rows, row)) {
            assertThat(lane.rank(row)).as("row %d", row).isEqualTo(ranks[row]);
            checked++;
          }
        }
      }
    }
    assertThat(checked).isGreaterThan(levels);
  }

  private static String chain(SplittableRandom random, int levels) {
    String inner = "{}";
    for (int level = 0; level < levels; level++) {
      String before = random.nextBoolean() ? "\"l\":\"a\"," : "";
      String side = random.nextInt(4) == 0 ? ",\"s\":{\"w\":2}" : "";
      inner = "{" + before + "\"c\":" + inner + side + ",\"w\":1}";
    }
    return inner;
  }
}
