package io.spinecut.tree.write;

import io.spinecut.tree.JsonType;
import io.spinecut.tree.StringForms;
import io.spinecut.tree.census.Census;
import io.spinecut.tree.census.Tally;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Counts the nodes and values of tiles in a census, whether they are folded or not. */
final class TileCensus {
  /** Names that a tile has so often are listed first, so that rare keys don't crowd them out. */
  private static final int[] COMMON = {64, 16, 4};

  private final CodedRows tile;
  private final ColumnEncoder column;
  private Census census = new Census();
  private @Nullable LabelTable tallied;
  private @Nullable Tally[] talliesById = {};

  TileCensus(CodedRows tile, ColumnEncoder column) {
    this.tile = tile;
    this.column = column;
  }

  void begin(Census counts) {
    census = counts;
    Arrays.fill(talliesById, null);
  }

  /** Counts the nodes, but for the texts in the values of elements. */
  void addNodes() {
    // A census lists the first names that it sees, and fields are what queries name most.
    for (int code = tile.rowLabels; code < tile.firstAttribute; code++) {
      var _ = tallyOf(tile.ids[code], /* isField= */ true);
    }
    for (int least : COMMON) {
      for (int code = 0; code < tile.labels; code++) {
        if (count(code) >= least) {
          var _ = tallyOf(tile.ids[code]);
        }
      }
    }
    for (int code = 0; code < tile.labels; code++) {
      Tally tally = tallyOf(tile.ids[code]);
      tally.count += count(code);
      tally.hasChildRows |= tile.isParent(code);
      // A string that has rows below it is no value of a column.
      if (tile.isParent(code)
          && tally.hasStrings()
          && tile.table.label(tile.ids[code]).type() == JsonType.STRING) {
        tally.forms = StringForms.ANY;
      }
    }
  }

  private int count(int code) {
    return code < tile.firstAttribute ? tile.rowCount(code) : tile.cellCounts[code];
  }

  /** Counts the loaded column, of one kind and name. An element's value is a text node too. */
  void addValues(int code, int count) {
    column.addTo(tallyOf(tile.ids[code]));
    if (tile.isElement(code)) {
      Tally text = tallyOf(LabelTable.TEXT);
      column.addTo(text);
      text.count += count;
    }
  }

  /** As {@link #addValues}, for a column that many labels share. */
  void addShared(int number, int count) {
    int[] codeOfSlot = new int[count + 1];
    int ofElements = 0;
    for (int i = 0, slot = 0; i < tile.cells; i++) {
      codeOfSlot[slot] = tile.cellCodes[i];
      slot += ((tile.columnOf[tile.cellCodes[i]] ^ number) - 1) >>> 31;
    }
    for (int slot = 0; slot < count; slot++) {
      ofElements += tile.isElement(codeOfSlot[slot]) ? 1 : 0;
    }
    column.addTo(slot -> tallyOf(tile.ids[codeOfSlot[slot]]));
    if (ofElements > 0) {
      Tally text = tallyOf(LabelTable.TEXT);
      Tally ignored = new Tally();
      column.addTo(slot -> tile.isElement(codeOfSlot[slot]) ? text : ignored);
      text.count += ofElements;
    }
  }

  /** Counts whitespace that repeats a value of the last column. */
  void addRepeatedBlanks(int count) {
    tallyOf(LabelTable.TEXT).values += count;
  }

  private Tally tallyOf(int id) {
    return tallyOf(id, /* isField= */ false);
  }

  /** Looks a label up in the census only once, since that means making a string of its name. */
  private Tally tallyOf(int id, boolean isField) {
    if (!tile.table.equals(tallied)) {
      tallied = tile.table;
      Arrays.fill(talliesById, null);
    }
    if (id >= talliesById.length) {
      talliesById = Arrays.copyOf(talliesById, 2 * id + 16);
    }
    Tally tally = talliesById[id];
    if (tally == null) {
      tally = census.tally(tile.table.label(id), isField);
      talliesById[id] = tally;
    }
    return tally;
  }
}
