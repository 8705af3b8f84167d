package io.spinecut.results.store;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.CellKind;
import io.spinecut.results.rows.Cells;
import io.spinecut.tree.error.SpinecutException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PileTest {
  private static final int MOST = 4 << 20;

  /** One string, which takes so many bytes with its heading. */
  private static Buffer cell(int bytes) {
    Buffer cell = new Buffer(bytes);
    Cells.write(cell, CellKind.STRING, "x".repeat(bytes));
    int heading = cell.size() - bytes;
    cell.clear();
    Cells.write(cell, CellKind.STRING, "x".repeat(bytes - heading));
    assertThat(cell.size()).isEqualTo(bytes);
    return cell;
  }

  /** No bound tells such keys apart, so one merge and its message have all their blocks. */
  @Test
  void keysThatShareALongStartCostAMergeFewBytesForEachBlock(@TempDir Path folder)
      throws IOException {
    Shelf shelf = new FolderShelf(folder);
    Pile pile = new Pile(shelf, 1, false);
    int rows = 50_000;
    for (int row = 0; row < rows; row++) {
      Buffer key = new Buffer(0);
      key.put(("k".repeat(300) + (2 * rows + row * 7919 % rows)).getBytes(US_ASCII));
      pile.add(key, cell(100));
    }
    List<Run> runs = pile.runs();
    var message = new ByteArrayOutputStream();
    new Merge(runs, Block.NOTHING, Block.NOTHING, true).write(new DataOutputStream(message));
    Merge sent = Merge.read(new DataInputStream(new ByteArrayInputStream(message.toByteArray())));

    assertThat(message.size()).isLessThan(60 * Run.joining(runs).blocks().size());
    assertThat(sent.runs()).usingRecursiveComparison().isEqualTo(runs);
    assertThat(sent.run(shelf).blocks().stream().mapToInt(Block::rows).sum()).isEqualTo(rows);
  }

  @Test
  void aRowAndItsKeyHaveFourMebibytesEach(@TempDir Path folder) {
    Shelf shelf = new FolderShelf(folder);
    Pile pile = new Pile(shelf, 1, true);
    for (int[] sizes : new int[][] {{MOST + 1, MOST}, {MOST, MOST + 1}}) {
      var refusal =
          catchThrowableOfType(
              SpinecutException.class, () -> pile.add(cell(sizes[0]), cell(sizes[1])));
      assertThat(refusal.code()).isEqualTo("ANSWER_TOO_LARGE");
    }
    pile.add(cell(MOST), cell(MOST));
    assertThat(StoredTable.of(List.of("value"), List.of(List.of(pile)), shelf).rows()).isOne();
  }
}
