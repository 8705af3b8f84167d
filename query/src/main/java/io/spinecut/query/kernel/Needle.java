package io.spinecut.query.kernel;

import io.spinecut.tree.Slice;
import java.util.Arrays;
import java.util.function.Predicate;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * A substring search that compares a vector of first and last bytes at a time. It remembers how far
 * it has looked in the latest array, so the string values of nested elements, which are overlapping
 * slices of one array, are searched once in all. For one thread and one tile.
 */
public final class Needle implements Predicate<Slice> {
  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;

  private final byte[] part;
  private byte[] searched = {};

  /** No occurrence starts in {@code searched} from here up to {@link #clearTo}. */
  private int clearFrom;

  private int clearTo;

  public Needle(Slice part) {
    this.part = Utf8.copy(part);
  }

  @Override
  public boolean test(Slice text) {
    if (part.length == 0 || text.length() < part.length) {
      return part.length == 0;
    }
    if (text.bytes() != searched || text.start() < clearFrom || text.start() > clearTo) {
      searched = text.bytes();
      clearFrom = text.start();
      clearTo = text.start();
    }
    int starts = text.end() - part.length + 1;
    if (clearTo < starts) {
      clearTo = find(clearTo, starts);
    }
    return clearTo < starts;
  }

  /** The first start of an occurrence from {@code from} up to {@code to}, or else {@code to}. */
  private int find(int from, int to) {
    int last = part.length - 1;
    int at = from;
    for (; at < to && at + last + BYTES.length() <= searched.length; at += BYTES.length()) {
      long candidates =
          ByteVector.fromArray(BYTES, searched, at)
              .eq(part[0])
              .and(ByteVector.fromArray(BYTES, searched, at + last).eq(part[last]))
              .toLong();
      for (; candidates != 0; candidates &= candidates - 1) {
        int start = at + Long.numberOfTrailingZeros(candidates);
        if (start >= to || occursAt(start)) {
          return Math.min(start, to);
        }
      }
    }
    while (at < to && !(searched[at] == part[0] && occursAt(at))) {
      at++;
    }
    return Math.min(at, to);
  }

  private boolean occursAt(int start) {
    return Arrays.equals(searched, start, start + part.length, part, 0, part.length);
  }
}
