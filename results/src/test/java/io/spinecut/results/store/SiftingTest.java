package io.spinecut.results.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.CellKind;
import io.spinecut.results.rows.Cells;
import io.spinecut.results.rows.Rows;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Any page of a table is found in a few runs, and with no room on a shelf. */
class SiftingTest {
  private static final int TASKS = 3;

  private final Random random = new Random(1);
  private int runs;

  /** A row is its own key. */
  @ParameterizedTest
  @CsvSource({"120000, 1000000000, 0", "60000, 3000, 0", "4000, 1000000, 5000", "40, 30, 300000"})
  void everyPageHasTheRowsOfASort(int rows, int distinct, int sharedPrefix) {
    String prefix = "x".repeat(sharedPrefix);
    List<List<String>> sections =
        Stream.of(7, rows, 0, 9)
            .map(size ->
                random.ints(size, 0, distinct).mapToObj(number -> prefix + number + ";").toList())
            .toList();
    List<String> table = sections.stream().flatMap(all -> all.stream().sorted()).toList();
    for (int offset : new int[] {0, 5, rows / 3, rows / 2, rows - 3, rows + 15, rows + 16}) {
      runs = 0;
      Sifting.Found found = Sifting.page(offset, 500, shelf -> run(sections, shelf));
      List<String> page = texts(found.rows().rows());
      int wanted = Math.min(500, table.size() - offset);
      assertThat(found.total()).isEqualTo(table.size());
      assertThat(page.size()).isBetween(Math.min(wanted, 1_000_000 / (sharedPrefix + 20)), wanted);
      assertThat(page.equals(table.subList(offset, offset + page.size()))).isTrue();
      // A sample has few keys if they are huge, and each run then gains only the rows that it
      // keeps.
      assertThat(runs).isLessThan(sharedPrefix < 10_000 ? 10 : rows / 2);
    }
  }

  private StoredTable run(List<List<String>> sections, Shelf shelf) {
    runs++;
    return StoredTable.of(
        List.of("v"), sections.stream().map(rows -> List.of(pile(rows, shelf))).toList(), shelf);
  }

  private static Pile pile(List<String> rows, Shelf shelf) {
    Pile all = new Pile(shelf, 1, false);
    for (int task = 0; task < TASKS; task++) {
      Pile own = new Pile(Sieve.or(NoShelf.OPENER).open(shelf.address()), 1, false);
      for (int at = task; at < rows.size(); at += TASKS) {
        Buffer key = new Buffer(0);
        key.put(rows.get(at).getBytes(UTF_8));
        Buffer cells = new Buffer(0);
        Cells.write(cells, CellKind.STRING, rows.get(at));
        own.add(key, cells);
      }
      try {
        var bytes = new ByteArrayOutputStream();
        own.write(new DataOutputStream(bytes));
        all.absorb(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return all;
  }

  private static List<String> texts(Rows rows) {
    List<String> texts = new ArrayList<>();
    while (rows.hasNext()) {
      texts.add(rows.next().cells(new Cells()).next().text());
    }
    return texts;
  }
}
