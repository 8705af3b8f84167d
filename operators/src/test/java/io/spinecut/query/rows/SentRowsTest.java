package io.spinecut.query.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.query.rows.RandomRows.Row;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SentRowsTest {
  private static final int ROWS = 5_000;

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 17, 513, 1024, 3000})
  void rowsArriveAsTheyWere(int count) {
    SentRows reader = new SentRows();
    for (int left = 40; left > 0; left--) {
      RowBlock one = RandomRows.block(random, count, 0, Buckets.COUNT);
      List<RowBlock> blocks = List.of(one, one, RandomRows.block(random, count / 2, 0, 1));
      List<Row> arrived = new ArrayList<>();
      reader.read(
          SentRows.of(random.nextBoolean(), to -> blocks.forEach(to::add)),
          block -> arrived.addAll(RandomRows.rows(block)));
      assertThat(arrived)
          .isEqualTo(blocks.stream().flatMap(it -> RandomRows.rows(it).stream()).toList());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void longValuesComeThroughARunAndTheNetwork(boolean compresses) {
    int[] lengths = {0, 9, 65_534, 65_535, 65_536, 200_000};
    RowColumn text = RandomRows.text(random, 50, () -> lengths[random.nextInt(lengths.length)], 0);
    RowBlock block = new RowBlock(50, random.longs(50, 0, Buckets.COUNT).toArray(), List.of(text));
    List<MemorySegment> run = List.of(MemorySegment.ofArray(BucketRun.write(block)));
    List<Row> arrived = new ArrayList<>();
    for (int part = 0; part < 7; part++) {
      Buckets buckets = Buckets.partition(part, 7);
      byte[] sent = SentRows.of(compresses, to -> BucketRun.read(run, buckets, true, to));
      new SentRows().read(sent, it -> arrived.addAll(RandomRows.rows(it)));
    }
    assertThat(arrived).containsExactlyInAnyOrderElementsOf(RandomRows.rows(block));
  }

  @Test
  void idsLoseTheBitsThatTheyShare() {
    assertThat(bytesARow(false, RandomRows.text(random, ROWS, () -> 20, 0))).isBetween(10.0, 10.5);
  }

  @ParameterizedTest
  @CsvSource({"0123456789abcdef, 4", "0123456789ABCDEF, 4", "abcdefghijklmnopqrstuvwxyz234567, 5"})
  void theDigitsOfIdsTakeFewBitsAndAStrayCharacterSurvives(String alphabet, int bits) {
    RowColumn ids = RandomRows.text(random, ROWS, () -> 42, 0);
    for (int at = 0; at < 42 * ROWS; at++) {
      ids.bytes()[at] = (byte) (at % 42 < 2 ? 'x' : alphabet.charAt(random.nextInt(1 << bits)));
    }
    assertThat(bytesARow(false, ids)).isLessThan(5 * bits + 1);
    for (int stray = 0; stray < 256; stray++) {
      ids.bytes()[42 * 100 + 20] = (byte) stray;
      var some = new RowColumn(0, ids.words(), 200, ids.bytes(), 42 * 200);
      RowBlock block = new RowBlock(200, new long[200], List.of(some));
      List<Row> arrived = new ArrayList<>();
      new SentRows()
          .read(SentRows.of(false, to -> to.add(block)), it -> arrived.addAll(RandomRows.rows(it)));
      assertThat(arrived).isEqualTo(RandomRows.rows(block));
    }
  }

  @Test
  void otherTextIsCompressedOnlyIfThatIsWanted() {
    RowColumn text = RandomRows.text(random, ROWS, () -> random.nextInt(10, 31), 0);
    assertThat(bytesARow(false, text)).isGreaterThan(20);
    assertThat(bytesARow(true, text)).isLessThan(12);
  }

  @Test
  void aFewLargeNumbersDoNotWidenTheRest() {
    long[] counts = random.longs(ROWS, 0, 1L << 40).map(it -> it % 100 == 0 ? it : 1).toArray();
    assertThat(bytesARow(false, RowColumn.ofNumbers(0, counts, ROWS))).isLessThan(0.5);
  }

  private static double bytesARow(boolean compresses, RowColumn column) {
    RowBlock block = new RowBlock(ROWS, new long[ROWS], List.of(column));
    return (double) SentRows.of(compresses, to -> to.add(block)).length / ROWS;
  }
}
