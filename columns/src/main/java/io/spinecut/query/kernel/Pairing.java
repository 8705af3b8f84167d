package io.spinecut.query.kernel;

import io.spinecut.tree.bits.Bits;
import org.jspecify.annotations.Nullable;

/**
 * Two sets of rows, where the n-th <i>start</i> leads to the n-th <i>target</i>, as records lead to
 * one member of theirs. A mask goes from one side to the other a word at a time, and a packed
 * column is the same on both.
 */
final class Pairing {
  private final Scratch scratch;
  private final long[] starts;
  private final long[] targets;

  Pairing(Scratch scratch, long[] starts, long[] targets) {
    this.scratch = scratch;
    this.starts = starts;
    this.targets = targets;
  }

  /**
   * Some rows' parents and those rows, less the ones at the top. Null if two share a parent, or if
   * one comes after another of the parents that lies below its own.
   */
  static @Nullable Pairing ofChildren(Shape shape, long[] parents, long[] rows) {
    Scratch scratch = shape.scratch();
    int count = scratch.count(parents);
    long[] children = scratch.count(rows) == count ? rows : scratch.andNot(rows, shape.roots());
    if (children != rows && scratch.count(children) != count) {
      return null;
    }
    long[] stops = Bits.or(parents, children, scratch.mask(), shape.rows());
    long[] next = Ripples.forward(parents, stops, scratch.mask(), shape.rows());
    boolean pairOff = scratch.isWithin(Bits.and(next, stops, next, shape.rows()), children);
    scratch.release(stops, next);
    return pairOff ? new Pairing(scratch, parents, children) : null;
  }

  long[] targets() {
    return targets;
  }

  /** The targets of the starts among some rows, which must not be changed. */
  long[] targetsOf(long[] rows) {
    return move(rows, starts, targets);
  }

  /** The other way round. */
  long[] startsOf(long[] rows) {
    return move(rows, targets, starts);
  }

  private long[] move(long[] rows, long[] from, long[] to) {
    if (scratch.isWithin(from, rows)) {
      return to;
    }
    long[] places = scratch.mask();
    long[] moved = scratch.mask();
    Bits.extract(rows, from, scratch.rows(), places);
    Bits.deposit(places, to, scratch.rows(), moved);
    scratch.release(places);
    return moved;
  }
}
