package io.spinecut.query.rows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Makes blocks with columns of every kind, and shows their rows in a form that can be compared. */
final class RandomRows {
  record Value(int tag, long word, int hashOfBytes) {}

  record Row(long bucket, List<Value> values) {}

  private RandomRows() {}

  static RowBlock block(Random random, int rows, int firstBucket, int span) {
    long[] buckets = random.longs(rows, firstBucket, (long) firstBucket + span).toArray();
    return new RowBlock(
        rows,
        buckets,
        Stream.generate(() -> column(random, rows)).limit(random.nextInt(1, 5)).toList());
  }

  private static RowColumn column(Random random, int rows) {
    if (random.nextBoolean()) {
      return numbers(random, rows);
    }
    int idLength = random.nextInt(6, 70);
    IntSupplier lengths = random.nextBoolean() ? () -> idLength : () -> random.nextInt(90);
    int shortOfTen = 5 * random.nextInt(3);
    if (random.nextBoolean()) {
      return text(random, rows, lengths, shortOfTen);
    }
    int values = random.nextBoolean() ? random.nextInt(1, 67) : 1 + random.nextInt(rows + 1);
    return text(random, values, lengths, shortOfTen)
        .codedBy(random.ints(rows, 0, values).toArray());
  }

  private static RowColumn numbers(Random random, int rows) {
    long shared = random.nextBoolean() ? 0 : random.nextLong();
    long varying = -1L >>> random.nextInt(Long.SIZE) << random.nextInt(3);
    LongSupplier numbers =
        switch (random.nextInt(3)) {
          case 0 -> () -> shared;
          case 1 -> () -> shared ^ (random.nextLong() & varying);
          default -> () -> shared ^ (random.nextLong() & (random.nextInt(30) == 0 ? varying : 3));
        };
    return RowColumn.ofNumbers(
        random.nextInt(19), LongStream.generate(numbers).limit(rows).toArray(), rows);
  }

  /** Of letters from a to o. So many values in ten have no bytes. */
  static RowColumn text(Random random, int values, IntSupplier lengths, int shortOfTen) {
    long[] words = new long[values];
    Arrays.setAll(
        words,
        _ ->
            random.nextInt(10) < shortOfTen
                ? random.nextLong() >>> 1
                : RowColumn.wordOf(lengths.getAsInt()));
    byte[] bytes = new byte[Arrays.stream(words).mapToInt(RowColumn::lengthOf).sum()];
    for (int at = 0; at < bytes.length; at++) {
      bytes[at] = (byte) random.nextInt('a', 'p');
    }
    return new RowColumn(0, words, values, bytes, bytes.length);
  }

  static List<Row> rows(RowBlock block) {
    List<Row> rows = new ArrayList<>();
    for (int row = 0; row < block.rows(); row++) {
      rows.add(new Row(block.buckets()[row], new ArrayList<>()));
    }
    for (RowColumn column : block.fields()) {
      Value[] values = new Value[column.values()];
      for (int at = 0, start = 0; at < values.length; at++) {
        long word = column.words()[at];
        int end = start + (column.hasBytes() ? RowColumn.lengthOf(word) : 0);
        int hash = Arrays.hashCode(Arrays.copyOfRange(column.bytes(), start, end));
        values[at] = new Value(column.tag(), word, hash);
        start = end;
      }
      int[] places = column.places(block.rows());
      for (int row = 0; row < places.length; row++) {
        rows.get(row).values.add(values[places[row]]);
      }
    }
    return rows;
  }
}
