package io.spinecut.query.column;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Integers;
import io.spinecut.query.kernel.Lazy;
import io.spinecut.query.kernel.Runs;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Selection;
import io.spinecut.query.kernel.Shape;
import io.spinecut.tree.bits.Bits;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives some rows, the <i>targets</i>, the values of one <i>source</i> row each. Masks go to and
 * fro a word at a time, and columns go packed, so the work is in proportion to the rows asked for.
 */
public abstract class Transfer {
  /** So many targets look for their own sources, before those of all are listed. */
  private static final int FEW = 16;

  final Scratch from;
  final Scratch to;
  private int asked;
  private int @Nullable [] sourceByTarget;

  private Transfer(Scratch from, Scratch to) {
    this.from = from;
    this.to = to;
  }

  /** The targets of the sources among some rows. They must not be changed. */
  public abstract long[] targetsOf(long[] rows);

  /** The other way round. */
  public abstract long[] sourcesOf(long[] targets);

  /** Whether the n-th of some targets has the n-th of their sources. */
  abstract boolean pairsOff(long[] sources, long[] targets);

  /** As {@link #carry}, for rows that don't pair off. */
  Integers rearrange(Integers values, Selection sources, Selection targets) {
    int[] places = from.ints();
    int[] listed = from.ints();
    for (int at = 0, count = Bits.list(sources.mask(), from.rows(), listed); at < count; at++) {
      places[listed[at]] = at;
    }
    int[] byTarget = sourceByTarget();
    int[] taken = to.ints();
    for (int at = 0, count = Bits.list(targets.mask(), to.rows(), taken); at < count; at++) {
      taken[at] = places[byTarget[taken[at]]];
    }
    return values.take(taken, targets.count(), to);
  }

  /** From parents to all their items. */
  public static Transfer down(Runs runs) {
    return new Transfer(runs.parents, runs.items) {
      @Override
      public long[] targetsOf(long[] rows) {
        return runs.itemsOf(rows);
      }

      @Override
      public long[] sourcesOf(long[] targets) {
        return runs.parentsOf(targets);
      }

      @Override
      boolean pairsOff(long[] sources, long[] targets) {
        return from.count(sources) == to.count(targets);
      }

      @Override
      Integers rearrange(Integers values, Selection sources, Selection targets) {
        return runs.handDown(values, targets);
      }
    };
  }

  /** From some items, no two of one run, to their parents. */
  public static Transfer up(Runs runs, long[] chosen) {
    return new Transfer(runs.items, runs.parents) {
      @Override
      public long[] targetsOf(long[] rows) {
        return runs.parentsOf(from.and(rows, chosen));
      }

      @Override
      public long[] sourcesOf(long[] targets) {
        return from.and(runs.itemsOf(targets), chosen);
      }

      @Override
      boolean pairsOff(long[] sources, long[] targets) {
        return true;
      }
    };
  }

  /** From a tile's rows to all their children. */
  public static Transfer down(Shape shape) {
    return new Transfer(shape.scratch(), shape.scratch()) {
      @Override
      public long[] targetsOf(long[] rows) {
        return shape.seeing(Axis.PARENT, rows);
      }

      @Override
      public long[] sourcesOf(long[] targets) {
        return shape.seeing(Axis.CHILD, targets);
      }

      @Override
      boolean pairsOff(long[] sources, long[] targets) {
        return shape.pairsOff(targets);
      }

      @Override
      Integers rearrange(Integers values, Selection sources, Selection targets) {
        return shape.handDown(values, sources, targets);
      }
    };
  }

  /** From some of a tile's rows, no two of which are siblings, to their parents. */
  public static Transfer up(Shape shape, long[] chosen) {
    return new Transfer(shape.scratch(), shape.scratch()) {
      @Override
      public long[] targetsOf(long[] rows) {
        return shape.seeing(Axis.CHILD, from.and(rows, chosen));
      }

      @Override
      public long[] sourcesOf(long[] targets) {
        return shape.childrenAmong(chosen, targets);
      }

      @Override
      boolean pairsOff(long[] sources, long[] targets) {
        return shape.pairsOff(chosen);
      }

      @Override
      Integers rearrange(Integers values, Selection sources, Selection targets) {
        Integers numbered = Integers.of(to, to.counting(targets.count()), targets.count());
        int[] parents = shape.handDown(numbered, targets, sources).toInts();
        int[] taken = to.ints();
        for (int at = 0; at < sources.count(); at++) {
          taken[parents[at]] = at;
        }
        return values.take(taken, targets.count(), to);
      }
    };
  }

  /** To each item from the nearest candidate of its run, on an axis of siblings. */
  public static Transfer fromNearest(Runs runs, Axis axis, long[] candidates) {
    return new Transfer(runs.items, runs.items) {
      @Override
      public long[] targetsOf(long[] rows) {
        return runs.seeingUpTo(axis, from.and(rows, candidates), candidates);
      }

      @Override
      public long[] sourcesOf(long[] targets) {
        return from.and(runs.seeingUpTo(axis.inverse(), targets, candidates), candidates);
      }

      @Override
      boolean pairsOff(long[] sources, long[] targets) {
        return from.count(sources) == to.count(targets);
      }

      // A target's place among the sources tells which is its own.
      @Override
      Integers rearrange(Integers values, Selection sources, Selection targets) {
        int[] taken = to.ints();
        int self = axis == Axis.PRECEDING_SIBLING ? 0 : 1;
        int before = self - 1;
        for (int word = 0, at = 0; word < Bits.words(to.rows()); word++) {
          long given = sources.mask()[word];
          for (long left = targets.mask()[word]; left != 0; left &= left - 1) {
            taken[at++] = before + Long.bitCount(given & (Long.lowestOneBit(left) << self) - 1);
          }
          before += Long.bitCount(given);
        }
        return values.take(taken, targets.count(), to);
      }
    };
  }

  /** The same among a tile's rows. */
  public static Transfer fromNearest(Shape shape, Axis axis, long[] candidates) {
    return new Transfer(shape.scratch(), shape.scratch()) {
      @Override
      public long[] targetsOf(long[] rows) {
        return shape.seeingUpTo(axis, from.and(rows, candidates), candidates);
      }

      @Override
      public long[] sourcesOf(long[] targets) {
        return from.and(shape.seeingUpTo(axis.inverse(), targets, candidates), candidates);
      }

      @Override
      boolean pairsOff(long[] sources, long[] targets) {
        return to.count(targets) == 1;
      }

      // A target's own source is the nearest one at its depth.
      @Override
      Integers rearrange(Integers values, Selection sources, Selection targets) {
        char[] depths = shape.depths();
        int[] listed = to.ints();
        int[] byDepth = to.ints();
        int[] taken = to.ints();
        int count = Bits.list(to.or(sources.mask(), targets.mask()), to.rows(), listed);
        int step = axis == Axis.PRECEDING_SIBLING ? 1 : -1;
        int source = step > 0 ? 0 : sources.count() - 1;
        int target = step > 0 ? 0 : targets.count() - 1;
        for (int at = step > 0 ? 0 : count - 1; at >= 0 && at < count; at += step) {
          int row = listed[at];
          if (Bits.get(targets.mask(), row)) {
            taken[target] = byDepth[depths[row]];
            target += step;
          }
          if (Bits.get(sources.mask(), row)) {
            byDepth[depths[row]] = source;
            source += step;
          }
        }
        return values.take(taken, targets.count(), to);
      }
    };
  }

  /** Between any rows, given each target's source, which is one of the candidates. */
  public static Transfer byRow(
      Scratch scratch, long[] candidates, long[] allTargets, Supplier<int[]> byTarget) {
    return byRow(scratch, candidates, scratch, allTargets, byTarget);
  }

  /** The same between the rows of two scratches. */
  public static Transfer byRow(
      Scratch ofSources,
      long[] candidates,
      Scratch ofTargets,
      long[] allTargets,
      Supplier<int[]> byTarget) {
    Lazy<int[]> known = new Lazy<>(byTarget);
    return new Transfer(ofSources, ofTargets) {
      @Override
      public long[] targetsOf(long[] rows) {
        if (from.isWithin(candidates, rows)) {
          return allTargets;
        }
        long[] found = to.copy(allTargets);
        to.retain(found, row -> Bits.get(rows, sourceOf(row)));
        return found;
      }

      @Override
      public long[] sourcesOf(long[] targets) {
        long[] found = from.emptyMask();
        int[] listed = to.ints();
        for (int at = 0, count = Bits.list(targets, to.rows(), listed); at < count; at++) {
          Bits.set(found, sourceOf(listed[at]));
        }
        return found;
      }

      @Override
      boolean pairsOff(long[] sources, long[] targets) {
        return false;
      }

      @Override
      public int sourceOf(int target) {
        return known.get()[target];
      }

      @Override
      int[] sourceByTarget() {
        return known.get();
      }
    };
  }

  public int sourceOf(int target) {
    return sourceByTarget == null && asked++ < FEW
        ? from.next(sourcesOf(to.only(target)), 0)
        : sourceByTarget()[target];
  }

  int[] sourceByTarget() {
    if (sourceByTarget == null) {
      long[] targets = targetsOf(from.all());
      long[] sources = sourcesOf(targets);
      int[] listed = from.ints();
      Integers rows = Integers.of(from, listed, Bits.list(sources, from.rows(), listed));
      sourceByTarget =
          to.everyRow().repack(carry(rows, sources, targets), to.exactly(targets)).toInts();
    }
    return sourceByTarget;
  }

  /** From a column that is packed for just the sources of some targets, the same for those. */
  final Integers carry(Integers values, long[] sources, long[] targets) {
    if (pairsOff(sources, targets)) {
      return from == to ? values : values.copyTo(to);
    }
    return rearrange(values, from.exactly(sources), to.exactly(targets));
  }

  /** Gives some targets the codes of their sources. */
  public final int[] of(int[] codes, long[] targets) {
    return of(codes, targets, to.ints());
  }

  final int[] of(int[] codes, long[] targets, int[] into) {
    int[] listed = to.ints();
    int count = Bits.list(targets, to.rows(), listed);
    if (count > 0) {
      long[] sources = sourcesOf(targets);
      Integers given =
          from.exactly(sources).repack(Integers.of(from, codes, from.rows()), from.everyRow());
      int[] moved = carry(given, sources, targets).toInts();
      for (int at = 0; at < count; at++) {
        into[listed[at]] = moved[at];
      }
    }
    return into;
  }

  /** The strings of the sources. It may be asked only about targets. */
  public final Texts of(Texts texts) {
    return new TransferredTexts(this, texts);
  }

  public final Numbers of(Numbers numbers) {
    return of(numbers, to.all());
  }

  /** The same, for the targets among some rows. */
  final Numbers of(Numbers numbers, long[] rows) {
    long[] valid = Bits.and(targetsOf(numbers.valid), rows, to.mask(), to.rows());
    if (to.isEmpty(valid)) {
      return Numbers.none(to);
    }
    return switch (numbers) {
      case Narrow narrow -> onTargets(narrow, valid);
      case Limbs limbs ->
          Limbs.of(to, valid, limbs.terms().stream().map(it -> onTargets(it, valid)).toList());
      case Wide wide -> new Wide(to, valid, row -> wide.get(sourceOf(row)));
    };
  }

  private Narrow onTargets(Narrow numbers, long[] valid) {
    if (numbers.isConstant()) {
      return Narrow.constant(to, valid, numbers.constantValue(), numbers.scale());
    }
    long[] given = numbers.isOutlying() ? to.and(targetsOf(numbers.nonZero()), valid) : valid;
    Function<long[], Integers> onSome =
        targets -> {
          long[] sources = sourcesOf(targets);
          return carry(numbers.values(from.exactly(sources)), sources, targets);
        };
    Store store = Store.ofSome(to, given, onSome);
    if (numbers.isOutlying()) {
      store.outlyingOn(() -> given);
    }
    store.reacher = numbers::reach;
    store.single = row -> numbers.alone(sourceOf(row));
    return new Narrow(to, valid, numbers.scale(), numbers.bound(), store);
  }
}
