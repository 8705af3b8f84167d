package io.spinecut.query.fold;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Forest;
import io.spinecut.query.kernel.Lanes;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Selection;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.wire.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A Boolean recursion over children: a tree automaton. Each total says whether some child's term is
 * true, a row's <i>state</i> is its totals as bits, and its terms may be any function of that
 * state. A summary is such a function too, as a table of four bits for each state packed into a
 * long. A forest without a hole has the same entry for every state.
 */
public final class StateFold extends Homomorphism<Long, StateFold.States> {
  /** Gives the rows whose state has a total. */
  @FunctionalInterface
  interface States {
    long[] having(int total);
  }

  public static final int MAX_TOTALS = 4;

  private static final long IDENTITY = 0xFEDCBA9876543210L;

  private final int totals;
  private final int states;
  private final List<Operator<long[]>> terms;

  private StateFold(int totals, List<Operator<long[]>> terms) {
    super(Looks.INSIDE, "automaton", List.of(totals), terms);
    this.totals = totals;
    this.states = 1 << totals;
    this.terms = terms;
  }

  /**
   * Each total on every row.
   *
   * @param terms by state and then total, the rows whose term is true if they are in that state
   */
  public static List<Operator<long[]>> solve(int totals, List<Operator<long[]>> terms) {
    StateFold fold = new StateFold(totals, terms);
    return IntStream.range(0, totals)
        .mapToObj(total ->
            Operator.<long[]>local(
                "automaton total",
                List.of(total),
                List.of(fold),
                frame -> frame.get(fold).having(total)))
        .toList();
  }

  private static int lookUp(long table, int state) {
    return (int) (table >>> 4 * state) & 15;
  }

  /** The rows that have a term, and the cells of their tables that it sets. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Term(long[] rows, long cells) {}

  /** One pass over a tile, in reverse preorder. */
  private final class Run {
    final Selection rows;
    final Forest forest;
    final long[] tables;
    final int[] stack;
    final byte[] found;

    /** The hole gives the same terms in every state. */
    Run(Frame frame, long holeTable) {
      Scratch scratch = frame.scratch();
      Shape shape = frame.shape();
      List<Term> distinct = distinctTerms(frame);
      long[] giving = scratch.none();
      for (Term term : distinct) {
        // A leaf is in state 0.
        giving = lookUp(term.cells, 0) == 0 ? giving : scratch.or(giving, term.rows);
      }
      rows = scratch.atLeast(shape.needed(Axis.PARENT, giving));
      forest = shape.forest(rows);
      tables = scratch.longs();
      Arrays.fill(tables, 0, rows.count(), 0);
      for (Term term : distinct) {
        Lanes.orWhere(rows.pack(term.rows), term.cells, tables, rows.count());
      }
      if (forest.hole() >= 0) {
        tables[forest.hole()] = holeTable;
      }
      stack = scratch.ints();
      Arrays.fill(stack, 0, forest.height() + 2, 0);
      found = scratch.bytes();
    }

    /** Folds the rows from {@code to - 1} down to {@code from}, noting their states. */
    void fold(int from, int to) {
      char[] depths = forest.depths();
      for (int row = to - 1; row >= from; row--) {
        int depth = depths[row];
        int state = stack[depth + 1];
        stack[depth + 1] = 0;
        stack[depth] |= lookUp(tables[row], state);
        found[row] = (byte) state;
      }
    }

    /** Folds the rows before the hole, and returns the spine's table. */
    long climb() {
      char[] depths = forest.depths();
      long spine = hole();
      int level = depths[forest.hole()];
      int row = forest.hole() - 1;
      // A table soon has only two different entries, and then it is enough to follow those.
      for (; row >= 0 && Integer.bitCount(entries(spine)) > 2; row--) {
        if (depths[row] < level) {
          spine = compose(tables[row], spine | everywhere(stack[level]));
          stack[level--] = 0;
        } else {
          fold(row, row + 1);
        }
      }
      if (row < 0) {
        return spine;
      }
      int low = Integer.numberOfTrailingZeros(entries(spine));
      int high = 31 - Integer.numberOfLeadingZeros(entries(spine));
      return compose(follow(low, high, row, level), spine);
    }

    /** Climbs on from two states, and returns a table with the entries for those. */
    private long follow(int low, int high, int last, int top) {
      char[] depths = forest.depths();
      int first = low;
      int second = high;
      int level = top;
      for (int row = last; row >= 0; row--) {
        int depth = depths[row];
        int state = stack[depth + 1];
        stack[depth + 1] = 0;
        if (depth < level) {
          level = depth;
          first = lookUp(tables[row], first | state);
          second = lookUp(tables[row], second | state);
        } else {
          stack[depth] |= lookUp(tables[row], state);
        }
      }
      return (long) first << 4 * low | (long) second << 4 * high;
    }
  }

  /** Most terms have the same rows in many states. */
  private List<Term> distinctTerms(Frame frame) {
    Scratch scratch = frame.scratch();
    List<Term> distinct = new ArrayList<>();
    for (int at = 0; at < terms.size(); at++) {
      long[] rows = frame.get(terms.get(at));
      long cell = 1L << 4 * (at / totals) + at % totals;
      int twin = 0;
      while (twin < distinct.size() && !scratch.isSame(distinct.get(twin).rows, rows)) {
        twin++;
      }
      if (twin < distinct.size()) {
        distinct.set(twin, new Term(rows, distinct.get(twin).cells | cell));
      } else if (!scratch.isEmpty(rows)) {
        distinct.add(new Term(rows, cell));
      }
    }
    return distinct;
  }

  @Override
  public boolean evaluatesFolded(Frame frame) {
    return terms.stream().allMatch(frame::isOnlyOnRows);
  }

  @Override
  public States evaluate(Frame frame) {
    if (frame.owner() != null) {
      return _ -> frame.scratch().none();
    }
    if (guess(frame, (frame.boundary(this).inside() & 1) != 0) instanceof Guess right) {
      return _ -> right.holding;
    }
    Run run = new Run(frame, frame.boundary(this).inside());
    run.fold(0, run.forest.rows());
    // The rows that aren't selected are leaves, and so in state 0.
    return total ->
        run.rows.unpack(
            Lanes.havingBit(run.found, total, frame.scratch().mask(), run.rows.count()));
  }

  @Override
  public Long summarize(Frame frame) {
    if (guess(frame, false) instanceof Guess without
        && (frame.tile().hole() < 0 ? without : guess(frame, true)) instanceof Guess with) {
      return (without.atTop ? 0x01L : 0) | (with.atTop ? 0x10L : 0);
    }
    Run run = new Run(frame, 0);
    int hole = run.forest.hole();
    run.fold(hole + 1, run.forest.rows());
    long spine = hole < 0 ? 0 : run.climb();
    return spine | everywhere(run.stack[0]);
  }

  /** The rows on which the only total holds, and whether it does for the parent of the roots. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Guess(long[] holding, boolean atTop) {}

  /**
   * A lone total mostly says whether a number is present, or NaN, and holds just above the rows
   * that start it. Masks can check that at little cost, and the recursion has only one solution.
   * Null if it is another.
   */
  private @Nullable Guess guess(Frame frame, boolean inHole) {
    if (totals > 1) {
      return null;
    }
    Scratch scratch = frame.scratch();
    Shape shape = frame.shape();
    long[] starting = scratch.and(frame.get(terms.getFirst()), shape.real());
    long[] holding =
        scratch.or(
            shape.seeing(Axis.DESCENDANT, starting),
            shape.seeingBeyond(Axis.DESCENDANT, false, inHole));
    long[] giving =
        scratch.or(
            scratch.and(holding, frame.get(terms.getLast())), scratch.andNot(starting, holding));
    return scratch.isSame(
            holding,
            scratch.or(
                shape.seeing(Axis.CHILD, giving), shape.seeingBeyond(Axis.CHILD, false, inHole)))
        ? new Guess(
            holding, scratch.overlap(giving, shape.roots()) || (inHole && shape.holeIsRoot()))
        : null;
  }

  /** The set of the states that occur in a table. */
  private int entries(long table) {
    int entries = 0;
    for (int state = 0; state < states; state++) {
      entries |= 1 << lookUp(table, state);
    }
    return entries;
  }

  private long everywhere(int state) {
    return 0x1111111111111111L * state & -1L >>> 64 - 4 * states;
  }

  private long compose(long outer, long inner) {
    long table = 0;
    for (int state = 0; state < states; state++) {
      table |= (long) lookUp(outer, lookUp(inner, state)) << 4 * state;
    }
    return table;
  }

  @Override
  public Long empty() {
    return 0L;
  }

  @Override
  public Long hole() {
    return IDENTITY & -1L >>> 64 - 4 * states;
  }

  @Override
  public Long beside(Long left, Long right) {
    return left | right;
  }

  @Override
  public Long nest(Long outer, Long inner) {
    return compose(outer, inner);
  }

  @Override
  public void write(Long table, DataOutput out) throws IOException {
    Wire.writeLong(out, table);
  }

  @Override
  public Long read(DataInput in) throws IOException {
    return Wire.readLong(in);
  }
}
