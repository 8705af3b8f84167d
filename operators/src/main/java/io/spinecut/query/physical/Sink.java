package io.spinecut.query.physical;

import java.io.DataInput;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A reduction to one result {@code R} of all the rows in the scope of its inputs. Later passes and
 * the final expression see the result as a constant. Partial results merge in any order, so a sink
 * that cares about document order carries positions.
 */
public abstract class Sink<R> extends Operator<R> implements Codec<R> {
  protected Sink(String name, List<?> parameters, List<? extends Operator<?>> inputs) {
    super(Scope.CONSTANT, name, parameters, inputs);
  }

  /** Takes one more input, which must not be computed from this sink, before a plan is made. */
  protected final void alsoCollect(Object parameter, Operator<?> input) {
    append(parameter, input);
  }

  /** Keeps only some of its inputs, before a plan is made. */
  protected final void collectOnly(List<?> parameters, List<Operator<?>> inputs) {
    replace(parameters, inputs);
  }

  /** A partial result of no rows. */
  public abstract R start();

  /**
   * Adds the frame's {@linkplain Frame#real real} rows: a tile's, and then those of each field
   * within the sink's {@link #support}. It may change and return {@code partial}.
   */
  public abstract R collect(R partial, Frame frame);

  /**
   * Adds {@code other}, which it leaves alone. It may change and return {@code partial}. A sink
   * that isn't {@linkplain #isSmall small} may implement {@link #absorb} instead.
   */
  public R merge(R partial, R other) {
    throw new UnsupportedOperationException(name() + " is merged only as it is read");
  }

  /** Adds a partial result that was written. It may change and return {@code partial}. */
  public R absorb(R partial, DataInput in) throws IOException {
    return merge(partial, read(in));
  }

  /** Whether a partial result is a single value, so that several alternatives may be kept. */
  public boolean isSmall() {
    return false;
  }

  /** Whether its result is the same in whatever order a frame has its rows. */
  public boolean takesAnyOrder() {
    return false;
  }

  /** Whether it keeps the best rows by some key, and so does less where it has seen good ones. */
  public boolean keepsBest() {
    return false;
  }

  /**
   * The result had {@code amount} been added to an input that this sink {@linkplain Shifts shifts
   * with}.
   */
  public R shift(R partial, BigDecimal amount) {
    throw new UnsupportedOperationException(name() + " shifts with no input");
  }

  /** Implemented by a sink whose merge keeps the greater of two results. */
  public interface Extreme<R> extends Comparator<R> {
    /** What {@link #collect} can't pass on these rows, if it is known at little cost. */
    @Nullable R limit(Frame frame);
  }

  /** How many rows the result has, for a sink that operators of the groups' scope read. */
  public int rowCount(R result) {
    throw new UnsupportedOperationException(name() + " has no rows");
  }

  @Override
  public final R evaluate(Frame frame) {
    return frame.result(this);
  }
}
