package io.spinecut.query.operator.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import io.spinecut.query.physical.Threshold;
import io.spinecut.query.regex.Regex;
import io.spinecut.tree.Slice;
import io.spinecut.tree.memory.Heap;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * A text's distinct parts in order, for comparing with many values. Each character stands for a
 * byte.
 */
public final class SortedWords {
  private SortedWords() {}

  public static Operator<long[]> isWorthSorting(Operator<Texts> texts) {
    return Strings.test(
        "worth sorting", texts, text -> text.length() > Threshold.SEARCHED_BYTES.get());
  }

  /** For the rows of a mask, whose texts aren't empty. */
  public static Operator<Cells<List<String>>> of(
      Operator<long[]> mask, Operator<Texts> texts, Regex separator) {
    return Operator.local(
        "sorted parts",
        List.of(separator.toString()),
        List.of(mask, texts),
        Support.within(0),
        frame ->
            Cells.<List<String>>compute(
                frame.scratch(),
                Carrying.rows(frame, mask),
                row -> {
                  Slice text = new Slice();
                  frame.get(texts).read(row, text);
                  return sorted(text, separator);
                }));
  }

  private static List<String> sorted(Slice text, Regex separator) {
    Set<String> parts = new TreeSet<>();
    var _ =
        WordParts.find(
            separator,
            text,
            new Slice(),
            (_, part) -> {
              if (parts.add(new String(part.toArray(), ISO_8859_1))) {
                Heap.expect(Datum.OVERHEAD_BYTES + part.length());
              }
              return false;
            });
    return List.copyOf(parts);
  }

  /** The rows where some part compares so with the value. */
  public static Operator<long[]> compare(
      Operator<Cells<List<String>>> sorted, Relation relation, Operator<Cells<byte[]>> values) {
    return Carrying.test(
        "has a part",
        List.of(relation),
        sorted,
        values,
        (parts, bytes) -> {
          String value = new String(bytes, ISO_8859_1);
          return relation == Relation.EQUAL
              ? Collections.binarySearch(parts, value) >= 0
              : relation.holds(Integer.signum(parts.getFirst().compareTo(value)))
                  || relation.holds(Integer.signum(parts.getLast().compareTo(value)));
        });
  }
}
