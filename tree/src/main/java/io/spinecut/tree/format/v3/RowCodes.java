package io.spinecut.tree.format.v3;

import io.spinecut.tree.LabelTest;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.format.v3.TileHeader.Count;
import io.spinecut.tree.format.v3.TileHeader.Section;
import io.spinecut.tree.format.v3.TileHeader.TagSet;
import org.jspecify.annotations.Nullable;

/**
 * The label of each row of a stored tile, with any for the hole. The codes section has, as planes,
 * each row's code if that is one of the few <i>direct</i> ones, and otherwise the first code past
 * them. For the rows that <i>escape</i> in this way, the escapes section has their count and, as
 * planes, the rest of their codes. So a frequent name costs few planes however many others there
 * are.
 */
public final class RowCodes {
  public static final int MAX_DIRECT = 32;

  private final TileSections sections;
  private final TileLabels labels;
  private final Scratch.Pool temporary;
  private final int rows;
  private final int direct;
  private final long escapedTags;
  private @Nullable Planes codes;
  private @Nullable Planes escapes;

  RowCodes(TileSections sections, TileLabels labels) {
    this.sections = sections;
    this.labels = labels;
    temporary = sections.scratch.temporary;
    rows = sections.header.get(Count.ROWS);
    direct = sections.header.get(Count.DIRECT_CODES);
    escapedTags = sections.header.get(TagSet.ESCAPED);
  }

  /** Whether a test passes every label with one of some tags. */
  static boolean passesAll(LabelTest test, long tags) {
    return test.name() == null && test.refinement() == null && (tags & ~test.tags()) == 0;
  }

  void select(LabelTest test, long[] into) {
    long passing = 0;
    for (int code = labels.frequent.next(test, 0, direct);
        code >= 0;
        code = labels.frequent.next(test, code + 1, direct)) {
      passing |= 1L << code;
    }
    boolean someEscape = (escapedTags & test.tags()) != 0;
    boolean allEscapes = someEscape && passesAll(test, escapedTags);
    selectDirect(passing | (allEscapes ? 1L << direct : 0), into);
    if (someEscape && !allEscapes) {
      addEscapes(test, into);
    }
  }

  void unpack(int[] into) {
    codes().unpack(into, temporary);
    if (escapedTags != 0) {
      int mark = temporary.mark();
      int[] escaped = temporary.ints(escapes().count());
      int[] rest = temporary.ints(escapes().count());
      escapes().unpack(direct, rest, temporary);
      for (int i = 0, count = Bits.list(escapedRows(), rows, escaped); i < count; i++) {
        into[escaped[i]] = rest[i];
      }
      temporary.release(mark);
    }
  }

  private void selectDirect(long passing, long[] into) {
    if (passing == 0) {
      Bits.clearAll(into, rows);
    } else if (Long.bitCount(passing) == symbols()) {
      Bits.fill(into, rows);
    } else {
      int mark = temporary.mark();
      long[] mask = temporary.mask(Long.SIZE);
      mask[0] = passing;
      codes().select(mask, symbols(), into, temporary);
      temporary.release(mark);
    }
  }

  private void addEscapes(LabelTest test, long[] into) {
    int code = labels.nextOfRows(test, direct);
    if (code < 0) {
      return;
    }
    int mark = temporary.mark();
    long[] passing = temporary.mask(labels.stored - direct);
    Bits.clearAll(passing, labels.stored - direct);
    for (; code >= 0; code = labels.nextOfRows(test, code + 1)) {
      Bits.set(passing, code - direct);
    }
    long[] chosen = temporary.mask(rows);
    long[] byRow = temporary.mask(rows);
    escapes().select(passing, labels.stored - direct, chosen, temporary);
    Bits.deposit(chosen, escapedRows(), rows, byRow);
    Bits.or(byRow, into, rows);
    temporary.release(mark);
  }

  /** A temporary mask. */
  private long[] escapedRows() {
    long[] escaped = temporary.mask(rows);
    selectDirect(1L << direct, escaped);
    return escaped;
  }

  private int symbols() {
    return direct + (escapedTags == 0 ? 0 : 1);
  }

  private Planes codes() {
    if (codes == null) {
      codes = new Planes(sections.read(Section.CODES), 0, rows, Planes.bitsFor(symbols() - 1));
    }
    return codes;
  }

  private Planes escapes() {
    if (escapes == null) {
      byte[] bytes = sections.read(Section.ESCAPES);
      escapes =
          new Planes(bytes, 4, Bytes.getInt(bytes, 0), Planes.bitsFor(labels.stored - direct - 1));
    }
    return escapes;
  }
}
