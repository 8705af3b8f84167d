package io.spinecut.query.fold;

import io.spinecut.query.kernel.Lanes;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.plan.Frame;
import io.spinecut.query.plan.Homomorphism;
import io.spinecut.query.plan.Operator;
import io.spinecut.query.plan.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A Boolean recursion over children: a tree automaton. Each total says whether some child's term is
 * true, a row's <i>state</i> is its totals as bits, and its terms may be any function of that
 * state. A summary is such a function too, as a table of four bits for each state packed into a
 * long. A forest without a hole has the same entry for every state.
 */
public final class StateFold extends Homomorphism<Long, byte[]> {
  public static final int MAX_TOTALS = 4;

  private static final long IDENTITY = 0xFEDCBA9876543210L;

  private final int totals;
  private final int states;
  private final List<Operator<long[]>> terms;

  private StateFold(int totals, List<Operator<long[]>> terms) {
    super("automaton", List.of(totals), terms);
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
                frame ->
                    Lanes.havingBit(
                        frame.get(fold), total, frame.scratch().mask(), frame.scratch().rows())))
        .toList();
  }

  private static int lookUp(long table, int state) {
    return (int) (table >>> 4 * state) & 15;
  }

  /** Each row's own table. The hole's gives the same terms in every state. */
  private long[] tables(Frame frame, long holeTable) {
    Scratch scratch = frame.scratch();
    long[] tables = scratch.longs();
    Arrays.fill(tables, 0, scratch.rows(), 0);
    for (int at = 0; at < terms.size(); at++) {
      long[] rows = frame.get(terms.get(at));
      if (!scratch.isEmpty(rows)) {
        Lanes.orWhere(rows, 1L << 4 * (at / totals) + at % totals, tables, scratch.rows());
      }
    }
    if (frame.shape().hole() >= 0) {
      tables[frame.shape().hole()] = holeTable;
    }
    return tables;
  }

  /** Folds rows in reverse, noting their states, down to the first that is above {@code limit}. */
  private static int fold(
      char[] depths, long[] tables, int[] stack, byte[] found, int last, int limit) {
    int row = last;
    for (; row >= 0 && depths[row] >= limit; row--) {
      int depth = depths[row];
      int state = stack[depth + 1];
      stack[depth + 1] = 0;
      stack[depth] |= lookUp(tables[row], state);
      found[row] = (byte) state;
    }
    return row;
  }

  private static int[] stack(Shape shape) {
    int[] stack = shape.scratch().ints();
    Arrays.fill(stack, 0, shape.height() + 2, 0);
    return stack;
  }

  @Override
  public byte[] evaluate(Frame frame) {
    Shape shape = frame.shape();
    long[] tables = tables(frame, frame.boundary(this).inside());
    byte[] found = frame.scratch().bytes();
    fold(shape.depths(), tables, stack(shape), found, shape.rows() - 1, 0);
    return found;
  }

  @Override
  public Long summarize(Frame frame) {
    Shape shape = frame.shape();
    char[] depths = shape.depths();
    int hole = shape.hole();
    long[] tables = tables(frame, 0);
    int[] stack = stack(shape);
    byte[] found = frame.scratch().bytes();
    long spine = 0;
    int row = shape.rows() - 1;
    if (hole >= 0) {
      for (; row > hole; row--) {
        int depth = depths[row];
        stack[depth] |= lookUp(tables[row], stack[depth + 1]);
        stack[depth + 1] = 0;
      }
      spine = hole();
      // Once the table is the same in every state, the hole no longer matters.
      for (int level = depths[hole]; level > 0; level--) {
        if (spine == everywhere(lookUp(spine, 0))) {
          stack[level] |= lookUp(spine, 0);
          spine = 0;
          break;
        }
        row = fold(depths, tables, stack, found, row, level);
        spine = compose(tables[row--], spine | everywhere(stack[level]));
        stack[level] = 0;
      }
    }
    fold(depths, tables, stack, found, row, 0);
    return spine | everywhere(stack[0]);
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
  public boolean looksOutside() {
    return false;
  }

  @Override
  public boolean looksInside() {
    return true;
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
