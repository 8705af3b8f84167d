package io.spinecut.query.engine;

import io.spinecut.query.physical.Support;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;

/**
 * Where an operator can be present, given where others are: wherever all operators of one of its
 * <i>cases</i> are. It is the one reading of a {@link Support}. What is skipped by names, by depth,
 * by a look-up's key or by a synopsis differs only in the {@link Lattice} that this is folded over.
 *
 * @param cases each in the order of asking, the likeliest to be empty first
 */
@SuppressWarnings("ArrayRecordComponent")
record Presence(int[][] cases) {
  /** A kind of knowledge about where something is, as words. */
  record Lattice(long nowhere, long anywhere, LongBinaryOperator both, LongBinaryOperator either) {
    /** A bit for each class of nodes that it may be on. */
    static final Lattice CLASSES = new Lattice(0, -1, (a, b) -> a & b, (a, b) -> a | b);

    /** A bit for each thing that it can't be without. */
    static final Lattice NEEDS = new Lattice(-1, 0, (a, b) -> a | b, (a, b) -> a & b);

    /** The greatest depth that it may be at. */
    static final Lattice DEPTHS = new Lattice(-1, Integer.MAX_VALUE, Math::min, Math::max);
  }

  /** The later operand of "and" tends to be the more selective, so it comes first. */
  static Presence of(Support support, List<Integer> inputs) {
    List<List<Integer>> cases =
        switch (support) {
          case Support.Within within -> List.of(within.inputs().stream().map(inputs::get).toList());
          case Support.Either _ -> inputs.stream().map(List::of).toList();
          case Support.Choice _ -> List.of(inputs.subList(2, 3), inputs.subList(0, 2).reversed());
          case Support.Labelled _, Support.StoredRows _ -> List.of(List.of());
        };
    return new Presence(
        cases.stream()
            .map(all -> all.reversed().stream().mapToInt(id -> id).toArray())
            .toArray(int[][]::new));
  }

  long fold(Lattice lattice, IntToLongFunction known) {
    long any = lattice.nowhere;
    for (int[] ids : cases) {
      long all = lattice.anywhere;
      for (int id : ids) {
        all = lattice.both.applyAsLong(all, known.applyAsLong(id));
      }
      any = lattice.either.applyAsLong(any, all);
    }
    return any;
  }

  /** The same for one bit, which asks no more than it must. */
  boolean isEmpty(IntPredicate isEmpty) {
    for (int[] ids : cases) {
      int at = 0;
      while (at < ids.length && !isEmpty.test(ids[at])) {
        at++;
      }
      if (at == ids.length) {
        return false;
      }
    }
    return true;
  }

  /** The operators that it lies within, if it has one case. */
  IntStream within() {
    return cases.length == 1 ? IntStream.of(cases[0]) : IntStream.empty();
  }

  /** If it has one case, the same with what each operator needs in place of that. */
  Presence replacing(IntFunction<IntStream> needed) {
    return cases.length == 1
        ? new Presence(new int[][] {within().flatMap(needed).distinct().toArray()})
        : this;
  }
}
