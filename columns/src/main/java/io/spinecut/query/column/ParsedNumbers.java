package io.spinecut.query.column;

import io.spinecut.query.kernel.Cancellation;
import io.spinecut.query.kernel.Integers;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Selection;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringSink;
import io.spinecut.tree.bits.Bits;
import org.jspecify.annotations.Nullable;

/** Reads the numbers that computed strings spell, with no object for each. */
final class ParsedNumbers implements StringSink {
  private final Numeral numeral = new Numeral();
  private final int[] rows;
  private final long[] valid;
  private final long[] values;
  private final int[] scales;
  private int next;
  private int scale;
  private boolean isWide;

  private ParsedNumbers(Scratch scratch, long[] mask) {
    rows = scratch.ints();
    var _ = Bits.list(mask, scratch.rows(), rows);
    valid = scratch.emptyMask();
    values = scratch.longs();
    scales = scratch.ints();
  }

  /** Null unless they all fit in longs at one scale. */
  static @Nullable Numbers of(Texts texts, long[] rows) {
    Scratch scratch = texts.scratch;
    ParsedNumbers parsed = new ParsedNumbers(scratch, rows);
    texts.list(rows, parsed);
    return parsed.isWide ? null : parsed.atOneScale(scratch);
  }

  /** The same for strings with no more codes than the tile has rows. Each is read once. */
  static @Nullable Numbers byCode(Scratch scratch, Coded coded, long[] rows) {
    Selection chosen = scratch.exactly(rows);
    int[] codes = coded.codes();
    long[] used = scratch.emptyMask();
    for (int at = 0; at < chosen.count(); at++) {
      Bits.set(used, codes[at]);
    }
    ParsedNumbers parsed = new ParsedNumbers(scratch, used);
    coded.entries().accept(used, parsed);
    if (parsed.isWide || !(parsed.atOneScale(scratch) instanceof Narrow entries)) {
      return null;
    }
    long[] valid = chosen.mask();
    if (!scratch.isSame(entries.valid, used)) {
      long[] places = scratch.emptyMask();
      for (int at = 0; at < chosen.count(); at++) {
        places[at >>> 6] |= (entries.valid[codes[at] >>> 6] >>> codes[at] & 1) << at;
      }
      valid = chosen.unpack(places);
    }
    Integers values = Integers.of(scratch, parsed.values, coded.bound());
    return Narrow.packed(
        scratch,
        valid,
        chosen,
        values.take(codes, chosen.count(), scratch),
        entries.scale(),
        entries.bound());
  }

  @Override
  public void add(Slice text) {
    Cancellation.pollIfLong(text.length());
    int row = rows[next++];
    Numeral.Form form = numeral.scan(text.bytes(), text.start(), text.end());
    isWide |= form == Numeral.Form.WIDE;
    boolean isNarrow = form == Numeral.Form.NARROW;
    valid[row >>> 6] |= isNarrow ? 1L << row : 0;
    values[row] = isNarrow ? numeral.unscaled() : 0;
    scales[row] = isNarrow ? numeral.scale() : 0;
    scale = Math.max(scale, scales[row]);
  }

  private @Nullable Numbers atOneScale(Scratch scratch) {
    long bound = 0;
    for (int at = 0; at < next; at++) {
      int row = rows[at];
      if (scales[row] < scale) {
        long factor = Numeral.powerOfTen(scale - scales[row]);
        values[row] = Long.signum(values[row]) * Narrow.times(Math.abs(values[row]), factor);
      }

      bound = Math.max(bound, Math.abs(values[row]));
    }
    return bound < Narrow.LIMIT ? Narrow.of(scratch, valid, values, scale, bound) : null;
  }
}
