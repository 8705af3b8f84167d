package io.spinecut.results.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.results.rows.Batch;
import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.CellKind;
import io.spinecut.results.rows.Cells;
import io.spinecut.results.rows.Rows;
import io.spinecut.results.rows.SortKeys;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StoredTableTest {
  private record Row(String key, int position) {
    String value() {
      return key + position;
    }
  }

  private final Path folder;
  private final List<List<Merge>> rounds = new ArrayList<>();
  private final Shelf shelf;

  StoredTableTest(@TempDir Path folder) {
    this.folder = folder;
    Shelf files = new FolderShelf(folder);
    shelf =
        new Shelf() {
          @Override
          public byte[] address() {
            return files.address();
          }

          @Override
          public String put(byte[] content, boolean lasting) {
            return files.put(content, lasting);
          }

          @Override
          public byte[] read(Extent extent) {
            return files.read(extent);
          }

          @Override
          public List<Run> merge(List<Merge> merges) {
            rounds.add(merges);
            return files.merge(merges);
          }
        };
  }

  /** Each of so many tasks has a stretch of the rows, which the driver's pile takes in. */
  private Pile pile(List<Row> rows, int tasks, boolean lasting) throws IOException {
    Pile all = new Pile(shelf, 1, lasting);
    for (int task = tasks - 1; task >= 0; task--) {
      Pile pile = new Pile(task % 7 == 3 ? NoShelf.INSTANCE : shelf, 1, lasting);
      for (Row row : rows.subList(rows.size() * task / tasks, rows.size() * (task + 1) / tasks)) {
        Buffer cell = new Buffer(0);
        Buffer key = new Buffer(0);
        Cells.write(cell, CellKind.STRING, row.key);
        SortKeys.add(key, new Cells().open(cell).next(), false, false);
        SortKeys.addPosition(key, row.position);
        cell.clear();
        Cells.write(cell, CellKind.STRING, row.value());
        pile.add(key, cell);
      }
      var bytes = new ByteArrayOutputStream();
      pile.write(new DataOutputStream(bytes));
      all.absorb(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));
    }
    return all;
  }

  private static List<String> values(Batch batch) {
    List<String> values = new ArrayList<>();
    for (Rows rows = batch.rows(); rows.hasNext(); ) {
      values.add(valueOf(rows.next().cells(new Cells())));
    }
    return values;
  }

  private List<String> read(StoredTable table, long offset, long limit) {
    List<String> values = new ArrayList<>();
    table.read(shelf, offset, limit, StoredTableTest::values).forEachRemaining(values::addAll);
    return values;
  }

  private static List<Row> rows(int count, int keys, int sharedBytes) {
    Random random = new Random(count);
    String start = "x".repeat(sharedBytes);
    return IntStream.range(0, count)
        .mapToObj(at -> new Row(start + random.nextInt(keys), at))
        .toList();
  }

  private static List<String> sorted(List<Row> rows) {
    return rows.stream().sorted(Comparator.comparing(Row::key)).map(Row::value).toList();
  }

  @ParameterizedTest
  @CsvSource({
    "0, 1, 0, 3",
    "500, 100, 0, 9",
    "500000, 1000000, 0, 1",
    "500000, 3, 0, 20",
    "200000, 1000, 3, 2000",
    "20000, 1000, 400, 10"
  })
  void sortsAndReadsAnyRange(int count, int keys, int sharedBytes, int tasks) throws IOException {
    List<Row> rows = rows(count, keys, sharedBytes);
    List<String> expected = sorted(rows);
    var index = new ByteArrayOutputStream();
    StoredTable.of(List.of("v"), List.of(List.of(pile(rows, tasks, false))), shelf)
        .write(new DataOutputStream(index));
    StoredTable table =
        StoredTable.read(new DataInputStream(new ByteArrayInputStream(index.toByteArray())));

    assertThat(table.hasFiles()).isEqualTo(count > 500);
    assertThat(read(table, 0, Long.MAX_VALUE).equals(expected)).isTrue();
    for (long start : table.ranges(1 << 20)) {
      int from = (int) Math.max(0, start - 1);
      assertThat(read(table, from, 3)).isEqualTo(expected.subList(from, Math.min(count, from + 3)));
    }
    assertThat(read(table, count + 1, 5)).isEmpty();
    assertThat(read(table, count / 2, 0)).isEmpty();
  }

  @Test
  void mergesInSeveralRoundsWhenTooManyRunsOverlap() throws IOException {
    List<Row> rows = rows(200_000, 50_000, 0);
    Run run =
        new MergePlan(shelf::merge, 100_000, 50_000).combine(pile(rows, 60, false).runs(), false);

    assertThat(rounds.size()).isGreaterThan(2);
    assertThat(rounds.getFirst()).allMatch(merge -> merge.runs().size() <= 6);
    var values = run.blocks().stream().flatMap(block -> values(block.read(shelf, 0)).stream());
    assertThat(values.toList().equals(sorted(rows))).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "1, 1, 0, 1, 1",
    "200000, 1000000, 0, 1, 10",
    "200000, 3, 0, 20, 10",
    "200000, 1000, 3, 600, 10",
    "200000, 1, 0, 20, 10",
    "20000, 1000, 253, 10, 10",
    "5000, 1000, 400, 10, 1"
  })
  void keyRangesHaveEachRowOnceAndKnowTheRowBeforeThem(
      int count, int keys, int sharedBytes, int tasks, int leastRanges) throws IOException {
    assertRanges(rows(count, keys, sharedBytes), tasks, leastRanges);
  }

  /** A block within one group has long bounds, and one that spans several has short ones. */
  @ParameterizedTest
  @ValueSource(ints = {3, 9, 40})
  void soDoThoseOfKeysInGroupsThatShareLongStarts(int groups) throws IOException {
    var random = new Random(groups);
    List<Row> rows =
        IntStream.range(0, 40_000)
            .mapToObj(
                at -> new Row(random.nextInt(groups) + "x".repeat(40) + random.nextInt(999), at))
            .toList();
    assertRanges(rows, 8, 10);
  }

  private void assertRanges(List<Row> rows, int tasks, int leastRanges) throws IOException {
    var piles = List.of(List.of(pile(rows, tasks, false)));
    List<Run> runs = StoredTable.of(List.of("v"), piles, new RunShelf(shelf)).runs();
    assertThat(rounds).isEmpty();

    List<KeyRange> ranges = KeyRange.of(runs, 200_000, shelf::homeOf, shelf::merge);
    List<String> values = new ArrayList<>(List.of("none"));
    for (KeyRange range : ranges) {
      int before = values.size();
      List<String> earlier = new ArrayList<>(List.of("none"));
      range
          .fetchedFrom(shelf)
          .forEachRow(row -> earlier.add(valueOf(row)), row -> values.add(valueOf(row)));
      assertThat(values.size()).isGreaterThan(before);
      assertThat(earlier.getLast()).isEqualTo(values.get(before - 1));
    }
    assertThat(ranges.size()).isGreaterThanOrEqualTo(leastRanges);
    assertThat(values.subList(1, values.size()).equals(sorted(rows))).isTrue();
  }

  @Test
  void manyRunsAreFirstMergedWhereTheyLie() throws IOException {
    List<Row> rows = rows(100_000, 1_000_000, 0);
    var piles = List.of(List.of(pile(rows, 20, false)));
    List<Run> runs = StoredTable.of(List.of("v"), piles, new RunShelf(shelf)).runs();
    var homes = new IdentityHashMap<Block, Long>();
    runs.forEach(run -> run.blocks().forEach(it -> homes.put(it, runs.indexOf(run) % 3L)));
    ToLongFunction<Run> home = run -> homes.getOrDefault(run.blocks().getFirst(), -1L);

    List<String> values = new ArrayList<>();
    for (KeyRange range : KeyRange.of(runs, 200_000, home, shelf::merge)) {
      range.fetchedFrom(shelf).forEachRow(_ -> {}, row -> values.add(valueOf(row)));
    }
    assertThat(values.equals(sorted(rows))).isTrue();
    assertThat(rounds.getFirst())
        .hasSize(3)
        .allSatisfy(it -> assertThat(it.runs().stream().mapToLong(home).distinct()).hasSize(1));
  }

  private static String valueOf(Cells row) {
    return row.next().text();
  }

  @Test
  void runsThatFollowOneAnotherAreNotWrittenAgain() throws IOException {
    List<Row> rows = rows(300_000, 1, 0);
    var table = StoredTable.of(List.of("v"), List.of(List.of(pile(rows, 12, true))), shelf);

    assertThat(rounds).allMatch(List::isEmpty);
    assertThat(read(table, 0, Long.MAX_VALUE).equals(sorted(rows))).isTrue();
  }

  @Test
  void aLargeIndexIsKeptOnTheShelf() {
    byte[] index = new byte[5_000_001];
    new Random(1).nextBytes(index);
    assertThat(Arrays.equals(Run.holding(index, shelf).content(shelf), index)).isTrue();
  }

  @Test
  void aDamagedFileGivesNoRows() throws IOException {
    var piles = List.of(List.of(pile(rows(20_000, 1, 0), 1, true)));
    var table = StoredTable.of(List.of("v"), piles, shelf);
    Path file = Objects.requireNonNull(folder.toFile().listFiles())[0].toPath();
    byte[] bytes = Files.readAllBytes(file);
    bytes[20]++;
    Files.write(file, bytes);

    assertThatThrownBy(() -> read(table, 0, 1)).hasMessageContaining("checksum");
  }
}
