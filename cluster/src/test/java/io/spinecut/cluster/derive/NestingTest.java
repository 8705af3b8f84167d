package io.spinecut.cluster.derive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.nest.Nesting;
import io.spinecut.cluster.rounds.Spool;
import io.spinecut.cluster.rounds.proto.Findings;
import io.spinecut.cluster.rounds.proto.Frame;
import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.CellKind;
import io.spinecut.results.rows.Cells;
import io.spinecut.results.rows.Rows;
import io.spinecut.results.store.Block;
import io.spinecut.results.store.Blocks;
import io.spinecut.results.store.FolderShelf;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rounds of a nest with tiny tasks and slices, so that a few rows take every path. */
class NestingTest {
  private static final Map<String, IntUnaryOperator> SHAPES =
      Map.of(
          "chain", id -> id - 1,
          "bushy", id -> id == 0 ? Forest.NO_PARENT : (id - 1) / 3,
          "star", id -> id == 0 ? Forest.NO_PARENT : 0,
          "flat", _ -> Forest.NO_PARENT,
          "orphaned", _ -> 1_000_000);

  @TempDir Path folder;

  @Test
  void randomForestsAreNestedAsAPlainWalkNestsThem() {
    for (int seed = 0; seed < 40; seed++) {
      Random random = new Random(seed);
      int rows = 1 + random.nextInt(seed < 10 ? 4 : 120);
      int reach = 1 + random.nextInt(rows);
      IntUnaryOperator parent =
          id ->
              random.nextInt(12) == 0
                  ? rows + random.nextInt(3)
                  : Math.max(Forest.NO_PARENT, id - 1 - random.nextInt(reach));
      Forest forest = Forest.of(rows, parent, seed % 3 == 0 ? null : random, seed % 2 == 0);
      LocalCrew crew = new LocalCrew(folder, 1 + random.nextInt(400));
      Findings found = nest(forest, crew, 4 + random.nextInt(30), 2 + random.nextInt(6));
      assertThat(crew.exported()).as("seed %d", seed).isEqualTo(forest.nested());
      assertThat(found.getOrphans()).isEqualTo(forest.orphans());
      assertThat(crew.openShelves).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"chain", "bushy", "star", "flat", "orphaned"})
  void noShapeTakesManyRoundsOrALargeTask(String shape) {
    Forest forest =
        Forest.of(5_000, Objects.requireNonNull(SHAPES.get(shape)), new Random(1), false);
    LocalCrew crew = new LocalCrew(folder, 8 << 10);
    nest(forest, crew, 100, 64);
    assertThat(crew.exported()).isEqualTo(forest.nested());
    // 10,000 legs shrink to 200 in ten rounds, each of which is undone again.
    assertThat(crew.stages).hasSizeLessThanOrEqualTo(28);
    // A slice of closes takes the most, since each comes with its offset.
    assertThat(crew.mostInputBytes).isLessThan(24 << 10);
  }

  @Test
  void aRepeatedIdNamesTheLaterRow() {
    List<List<String>> rows = rowsOf(Forest.of(100, id -> id - 1, null, false));
    rows.add(70, List.of("7", "", "{}"));
    rows.add(90, List.of("8", "", "{}"));
    assertThatThrownBy(() -> nest(rows, false, new LocalCrew(folder, 100), 8, 4))
        .hasMessage("row 71 (id '7') has the same id as an earlier row");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 7, 60})
  void aCycleNamesARowOnItAndNotOneBelow(int length) {
    for (int seed = 0; seed < 4; seed++) {
      Random random = new Random(seed);
      IntUnaryOperator parent =
          id ->
              id < length
                  ? (id + 1) % length
                  : id % 50 == 49 ? Forest.NO_PARENT : random.nextInt(id);
      Forest forest = Forest.of(300, parent, random, seed % 2 == 0);
      List<Integer> order = List.copyOf(forest.parents().keySet());
      List<String> allowed =
          IntStream.range(0, length)
              .mapToObj(id ->
                  "row %d (id '%s') is its own ancestor"
                      .formatted(order.indexOf(id) + 1, Forest.key(id)))
              .toList();
      LocalCrew crew = new LocalCrew(folder, 100);
      assertThatThrownBy(() -> nest(forest, crew, 16, 64)).message().isIn(allowed);
      assertThat(crew.openShelves).isZero();
    }
  }

  @Test
  void onlyObjectsAndElementsAreRows() {
    for (String text : List.of("1", "[]", "\"{\"", "<!--a--><b/>", "<b/><?c d?>")) {
      boolean isXml = text.startsWith("<");
      List<List<String>> rows =
          List.of(List.of("1", "", isXml ? "<a/>" : "{}"), List.of("", "1", text));
      assertThatThrownBy(() -> nest(rows, isXml, new LocalCrew(folder, 100), 8, 4))
          .hasMessageStartingWith("row 2 can have no children");
    }
  }

  @Test
  void rowsWithoutAnIdAreLeaves() {
    LocalCrew crew = new LocalCrew(folder, 1);
    nest(
        List.of(List.of("", "1", "{}"), List.of("1", "", "{}"), List.of("", "1", "{}")),
        false,
        crew,
        8,
        4);
    assertThat(crew.exported()).isEqualTo("[{\"children\":[{\"children\":[]},{\"children\":[]}]}]");
  }

  private static List<List<String>> rowsOf(Forest forest) {
    List<List<String>> rows = new ArrayList<>();
    forest
        .parents()
        .forEach(
            (id, parent) -> rows.add(List.of(Forest.key(id), Forest.key(parent), forest.row(id))));
    return rows;
  }

  private Findings nest(Forest forest, LocalCrew crew, int taskRows, int fanOut) {
    return nest(rowsOf(forest), forest.isXml(), crew, taskRows, fanOut);
  }

  private Findings nest(
      List<List<String>> rows, boolean isXml, LocalCrew crew, int taskRows, int fanOut) {
    var sizes = new Nesting.Sizes(taskRows, new Spool.Limits(fanOut, 16 << 10));
    Frame frame =
        Frame.newBuilder()
            .setFormat(isXml ? "xml" : "json")
            .setHead(ByteString.copyFromUtf8(isXml ? "<top>" : "["))
            .setTail(ByteString.copyFromUtf8(isXml ? "</top>" : "]"))
            .build();
    List<Block> table = rows.stream().map(NestingTest::blockOf).toList();
    try (var nesting =
        new Nesting(
            crew,
            sizes,
            new Random(rows.size()),
            table,
            new FolderShelf(folder),
            isXml ? "" : "\"children\"")) {
      return nesting.run(frame);
    }
  }

  private static Block blockOf(List<String> row) {
    Buffer cells = new Buffer(0);
    row.forEach(cell -> Cells.write(cells, CellKind.STRING, cell));
    Buffer block = new Buffer(0);
    Rows.write(block, cells.bytes(), 0, cells.size());
    return Blocks.pack(block.bytes(), block.size(), 1);
  }
}
