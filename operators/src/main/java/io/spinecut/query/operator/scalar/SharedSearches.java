package io.spinecut.query.operator.scalar;

import io.spinecut.query.column.Coded;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Cancellation;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.physical.Threshold;
import io.spinecut.tree.Needle;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.Bits;
import java.util.Arrays;

/** Searches a long text that many rows share once, for all of their strings together. */
final class SharedSearches {
  /** A plain search is so much faster for each byte that a few hundred of them cost no more. */
  private static final int BYTES_FOR_A_ROW = 16;

  private SharedSearches() {}

  /** Takes such rows out of a mask, and returns those of them whose text contains their part. */
  static long[] takeFrom(long[] rows, Scratch scratch, Texts texts, Texts parts) {
    long[] found = scratch.emptyMask();
    int longest = Threshold.SEARCHED_BYTES.get();
    int fewest = Math.max(2, longest / BYTES_FOR_A_ROW);
    if (scratch.count(rows) < fewest || !(texts.coded(rows) instanceof Coded coded)) {
      return found;
    }
    int[] listed = scratch.ints();
    int count = Bits.list(rows, scratch.rows(), listed);
    int[] starts = new int[coded.bound() + 1];
    for (int at = 0; at < count; at++) {
      starts[coded.codes()[at]]++;
    }
    for (int code = 1; code < starts.length; code++) {
      starts[code] += starts[code - 1];
    }
    int[] byText = scratch.ints();
    for (int at = 0; at < count; at++) {
      byText[--starts[coded.codes()[at]]] = listed[at];
    }
    Slice text = new Slice();
    for (int code = 0; code < coded.bound(); code++) {
      if (starts[code + 1] - starts[code] >= fewest) {
        texts.read(byText[starts[code]], text);
        if (text.length() > longest) {
          int[] sharing = Arrays.copyOfRange(byText, starts[code], starts[code + 1]);
          search(text.toArray(), parts, sharing, found);
          Arrays.stream(sharing).forEach(row -> Bits.clear(rows, row));
        }
      }
    }
    return found;
  }

  /** In batches about as long as the text, so that neither time nor memory goes past their sum. */
  private static void search(byte[] text, Texts parts, int[] rows, long[] found) {
    Slice part = new Slice();
    int[] states = new int[rows.length];
    for (int end = 0; end < rows.length; ) {
      int start = end;
      ManyNeedles needles = new ManyNeedles();
      for (;
          end < rows.length && needles.size() <= Math.min(text.length, ManyNeedles.ENOUGH);
          end++) {
        parts.read(rows[end], part);
        if (part.length() <= ManyNeedles.ENOUGH) {
          states[end] = needles.add(part);
        } else {
          Cancellation.poll();
          states[end] = new Needle(part).find(text, 0, text.length) < 0 ? -1 : ManyNeedles.EMPTY;
        }
      }
      Cancellation.poll();
      boolean[] occurs = needles.findIn(text);
      for (int at = start; at < end; at++) {
        if (states[at] >= 0 && occurs[states[at]]) {
          Bits.set(found, rows[at]);
        }
      }
    }
  }
}
