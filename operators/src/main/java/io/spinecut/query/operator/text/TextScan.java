package io.spinecut.query.operator.text;

import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.physical.FollowsPaths;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.PathFrame;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.Bits;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A scan of the text below each wanted row, in document order. A summary stands for the text on
 * each side of the hole by a {@code T} of constant size. Text with no wanted ancestor is never
 * read.
 */
abstract class TextScan<T, C> extends Homomorphism<TextScan.Summary<T>, C> implements FollowsPaths {
  record Summary<T>(boolean hasHole, T before, T after) {}

  /**
   * Where the text is.
   *
   * @param holders the rows that have own values, of which it is made
   * @param values those values after the change
   * @param covered the rows below a wanted one
   * @param isWhole whether the text is all that of string values
   */
  record Source(
      Operator<long[]> holders,
      Operator<Texts> values,
      StringValues.Change change,
      Operator<long[]> wanted,
      Operator<long[]> covered,
      boolean isWhole) {}

  final Source source;
  private final T nothing;

  TextScan(String name, Object parameter, Source source, T nothing) {
    super(
        Looks.INSIDE,
        name,
        List.of(parameter),
        List.of(source.holders, source.values, source.wanted, source.covered));
    this.source = source;
    this.nothing = nothing;
  }

  /** What stands for the values of some rows, none of which is the hole. */
  abstract T summarizeText(Frame frame, long[] rows);

  /** The same for those that follow the hole. */
  T summarizeAfterHole(Frame frame, long[] rows) {
    return summarizeText(frame, rows);
  }

  abstract T append(T left, T right);

  abstract void writeText(T text, DataOutput out) throws IOException;

  abstract T readText(DataInput in) throws IOException;

  /** Text matters only if a wanted row may lie above it. */
  @Override
  public final boolean isBlank(Frame frame) {
    return frame.isRuledOut(source.covered) || frame.isAbsent(source.holders);
  }

  @Override
  public final boolean evaluatesFolded(Frame frame) {
    if (frame.isRuledOut(source.wanted) || readsFoldedText(frame)) {
      return true;
    }
    long[] holders = frame.scratch().mask();
    frame.tile().holders(holders);
    return frame.scratch().isEmpty(frame.among(holders, source.wanted))
        && frame.scratch().isEmpty(frame.among(holders, source.covered));
  }

  @Override
  public final boolean evaluatesOnRoots(Frame frame) {
    return frame.isRuledOut(source.wanted);
  }

  @Override
  public final @Nullable List<PathFrame> sources(PathFrame path) {
    return path.isRuledOut(source.wanted) ? List.of() : null;
  }

  /** Whether {@link #onWanted} includes the text of folded nodes. */
  boolean readsFoldedText(Frame frame) {
    return false;
  }

  static boolean isFolded(Frame frame) {
    return frame.tile().fields() > 0 || frame.tile().hasFoldedText();
  }

  /** Whether each wanted row has its whole text here, and shares it with no other. */
  final boolean areApart(Frame frame) {
    Shape shape = frame.shape();
    long[] wanted = frame.among(frame.real(), source.wanted);
    return frame.scratch().isEmpty(wanted)
        || !(frame.scratch().overlap(wanted, shape.seeingBeyond(Axis.DESCENDANT, false, true))
            || frame.scratch().overlap(wanted, shape.seeing(Axis.ANCESTOR, wanted)));
  }

  /** If a summary takes all of a tile's text anyway, makes one of that text. */
  @Nullable Function<Slice, T> ofJoinedText() {
    return null;
  }

  @Override
  public final boolean summarizesFolded(Frame frame) {
    return (source.isWhole && ofJoinedText() != null) || !isBelowWanted(frame);
  }

  /** The first real row is a root, so it is covered exactly when a wanted row lies above it. */
  private boolean isBelowWanted(Frame frame) {
    Scratch scratch = frame.scratch();
    int root = scratch.next(frame.real(), 0);
    return root >= 0 && !scratch.isEmpty(frame.among(scratch.only(root), source.covered));
  }

  @Override
  public final C evaluate(Frame frame) {
    return frame.isRuledOut(source.wanted) || frame instanceof PathFrame
        ? nowhere(frame.scratch())
        : onWanted(frame);
  }

  /** The column, which may hold anything on other rows. */
  abstract C onWanted(Frame frame);

  /** Any column. */
  abstract C nowhere(Scratch scratch);

  /** The covered rows that have a value, as a new array. */
  final long[] textRows(Frame frame) {
    return frame.among(frame.get(source.covered), source.holders);
  }

  @Override
  public final Summary<T> summarize(Frame frame) {
    Scratch scratch = frame.scratch();
    int hole = frame.tile().hole();
    if (isBlank(frame) || !isBelowWanted(frame)) {
      return hole < 0 ? empty() : hole();
    }
    if (isFolded(frame) && source.isWhole && ofJoinedText() instanceof Function<Slice, T> summary) {
      return summarizeFolded(frame, summary);
    }
    long[] rows = textRows(frame);
    long[] before = hole < 0 ? rows : scratch.and(rows, scratch.range(0, hole));
    return new Summary<>(
        hole >= 0,
        summarizeText(frame, before),
        hole < 0 ? nothing : summarizeAfterHole(frame, scratch.andNot(rows, before)));
  }

  private Summary<T> summarizeFolded(Frame frame, Function<Slice, T> summary) {
    Scratch scratch = frame.scratch();
    int hole = frame.tile().hole();
    long[] roots = scratch.mask();
    frame.tile().roots(roots);
    int[] starts = scratch.ints();
    int[] ends = scratch.ints();
    byte[] text = frame.tile().joinText(roots, new byte[0], starts, ends);
    int end = ends[Bits.last(roots, scratch.rows())];
    int cut = hole < 0 ? end : starts[hole];
    return new Summary<>(
        hole >= 0,
        cut == 0 ? nothing : summary.apply(source.change.apply(new Slice().set(text, 0, cut))),
        cut == end ? nothing : summary.apply(source.change.apply(new Slice().set(text, cut, end))));
  }

  @Override
  public final Summary<T> empty() {
    return new Summary<>(false, nothing, nothing);
  }

  @Override
  public final Summary<T> hole() {
    return new Summary<>(true, nothing, nothing);
  }

  @Override
  public final Summary<T> beside(Summary<T> left, Summary<T> right) {
    return left.hasHole
        ? new Summary<>(true, left.before, append(left.after, right.before))
        : new Summary<>(right.hasHole, append(left.before, right.before), right.after);
  }

  @Override
  public final Summary<T> nest(Summary<T> outer, Summary<T> inner) {
    if (!outer.hasHole) {
      return outer;
    }
    T before = append(outer.before, inner.before);
    return inner.hasHole
        ? new Summary<>(true, before, append(inner.after, outer.after))
        : new Summary<>(false, append(before, outer.after), nothing);
  }

  @Override
  public final void write(Summary<T> summary, DataOutput out) throws IOException {
    out.writeBoolean(summary.hasHole);
    writeText(summary.before, out);
    writeText(summary.after, out);
  }

  @Override
  public final Summary<T> read(DataInput in) throws IOException {
    return new Summary<>(in.readBoolean(), readText(in), readText(in));
  }
}
