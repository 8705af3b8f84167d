package io.spinecut.tree.range;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;

class RangeIndexTest {
  private static final int CHUNKS = 1_000;

  /** No double is this number. */
  private static final long FIRST_ID = (1L << 60) + 1;

  private static final Name ID = new Name(true, "id");
  private static final Name YEAR = new Name(true, "year");
  private static final Name SCORE = new Name(true, "score");

  private static Ranges chunk(int number) {
    ChunkRanges ranges = new ChunkRanges(List.of(SCORE, YEAR, ID));
    ranges.add(SCORE, numbers(-number, 100));
    ranges.add(YEAR, numbers(number / 250, number / 250));
    ranges.add(ID, numbers(FIRST_ID + 10_000L * number, FIRST_ID + 10_000L * number + 254));
    return ranges;
  }

  private static Bounds numbers(long least, long greatest) {
    Bounds bounds = Bounds.nothing();
    bounds.add(Bounds.Fact.ANY_VALUE, true);
    bounds.addNumbers(BigDecimal.valueOf(least), BigDecimal.valueOf(greatest));
    return bounds;
  }

  private static boolean mayHave(RangeIndex index, int chunk, String name, long number) {
    ValueColumn column = new IndexedTile(index, chunk, chunk + 1).attribute(name);
    return requireNonNull(column).mayHaveNumber(BigDecimal.valueOf(number));
  }

  @Test
  void keepsOnlyWhatTellsChunksApartAndRoundsOutward() {
    ByteWriter out = new ByteWriter();
    RangeIndex.of(CHUNKS, RangeIndexTest::chunk).write(out);
    RangeIndex index = RangeIndex.read(new ByteReader(out.toArray(), 0), CHUNKS);

    assertThat(index.bytes()).isEqualTo(2 * 16 * CHUNKS);
    assertThat(mayHave(index, 0, "id", FIRST_ID)).isTrue();
    assertThat(mayHave(index, 0, "id", FIRST_ID + 254)).isTrue();
    assertThat(mayHave(index, 1, "id", FIRST_ID)).isFalse();
    assertThat(mayHave(index, 0, "year", 1)).isFalse();
    assertThat(mayHave(index, 0, "score", -999)).isTrue();
    assertThat(mayHave(index, 0, "score", 101)).isFalse();
    assertThat(new IndexedTile(index, 0, CHUNKS).attribute("other")).isNull();
  }

  @Test
  void givesItsRoomToTheSharpestRange() {
    RangeIndex index = RangeIndex.of(CHUNKS, RangeIndexTest::chunk, 31 * CHUNKS);

    assertThat(index.bytes()).isEqualTo(16 * CHUNKS);
    assertThat(mayHave(index, 1, "id", FIRST_ID)).isFalse();
    assertThat(mayHave(index, 0, "year", 1)).isTrue();
  }

  @Test
  void aChunkWithoutRangesMayHoldAnything() {
    RangeIndex index = RangeIndex.of(CHUNKS, at -> at == 7 ? ChunkRanges.unknown() : chunk(at));

    assertThat(mayHave(index, 7, "id", -5)).isTrue();
    assertThat(mayHave(index, 8, "id", -5)).isFalse();
    assertThat(mayHave(index, 7, "other", -5)).isTrue();
  }
}
