package io.spinecut.results.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeyCopiesTest {
  private final KeyCopies copies = new KeyCopies();

  private static Buffer keyOf(CellKind kind, String text, boolean descending) {
    Buffer cell = new Buffer(0);
    Cells.write(cell, kind, text);
    Buffer key = new Buffer(0);
    SortKeys.add(key, new Cells().open(cell).next(), descending, false);
    SortKeys.addPosition(key, 7);
    return key;
  }

  /** Returns how many bytes that saved. */
  private int assertRestored(Buffer key, List<String> texts) {
    Buffer cells = new Buffer(0);
    texts.forEach(it -> Cells.write(cells, kindOf(it), it));
    Buffer shorter = copies.remove(key, cells);
    int saved = cells.size() - shorter.size();
    Buffer row = new Buffer(0);
    Rows.write(row, key, shorter);

    List<String> restored = new ArrayList<>();
    Cells cell = copies.restore(new Rows().open(row.bytes(), 0, row.size()).next());
    while (cell.hasNext()) {
      restored.add(cell.next().text());
      assertThat(cell.kind()).isEqualTo(kindOf(cell.text()));
    }
    assertThat(restored).isEqualTo(texts);
    return saved;
  }

  private static CellKind kindOf(String text) {
    return text.isEmpty() ? CellKind.EMPTY : CellKind.STRING;
  }

  @Test
  void twoCopiesAreRemovedWhetherBareQuotedOrTagged() {
    Buffer key = keyOf(CellKind.STRING, "Zoë\0x", false);
    assertThat(assertRestored(key, List.of("Zoë\0x", "", "\"Zoë\0x\""))).isEqualTo(12);
    assertThat(assertRestored(key, List.of("a", "<name>Zoë\0x</name>", "b"))).isEqualTo(6);
    assertThat(assertRestored(key, List.of("Zoë\0x", "Zoë\0x", "Zoë\0x"))).isEqualTo(12);
  }

  @Test
  void otherKeysLeaveTheCellsAsTheyAre() {
    assertThat(assertRestored(keyOf(CellKind.STRING, "12345", true), List.of("12345"))).isZero();
    assertThat(assertRestored(keyOf(CellKind.NUMBER, "12345", false), List.of("12345"))).isZero();
    assertThat(assertRestored(keyOf(CellKind.EMPTY, "", false), List.of(""))).isZero();
  }

  @Test
  void anyCellsComeBack() {
    var random = new Random(1);
    for (int round = 0; round < 5_000; round++) {
      String text = "k".repeat(random.nextInt(300));
      List<String> texts = new ArrayList<>();
      for (int left = random.nextInt(6); left > 0; left--) {
        String around = "x".repeat(random.nextInt(random.nextBoolean() ? 2 : 200));
        texts.add(around + (random.nextBoolean() ? text : "") + around + "y".repeat(left % 3));
      }
      var _ = assertRestored(keyOf(CellKind.STRING, text, false), texts);
    }
  }
}
