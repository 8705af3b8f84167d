package io.spinecut.results.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.CellKind;
import io.spinecut.results.rows.Cells;
import io.spinecut.tree.error.SpinecutException;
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
