package io.spinecut.query.operator.sink;

import io.spinecut.query.group.GroupTable;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.operator.item.FieldReader;
import io.spinecut.query.operator.order.ItemSet;
import io.spinecut.query.physical.FarSighted;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.FollowsPaths;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Parts;
import io.spinecut.query.physical.PathFrame;
import io.spinecut.query.physical.Support;
import io.spinecut.tree.bits.Bits;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows that share an <i>owner</i>, as a record's tags share the record. A sum by tag has to count
 * the record once even if it repeats a tag. Where all of an owner's rows are in one run in the
 * tile, that is <i>settled</i> here by the keys' numbers, with no set and no object for a row.
 *
 * <p>Which rows are settled depends on the cut, so the caller must do the same for the others. An
 * owner with more rows than an {@link ItemSet} holds is never settled, and so fails under any cut.
 */
public final class Sharers {
  private static final int NO_OWNER = -1;

  /** The settled rows, and the first of each owner's. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Runs(long[] rows, long[] starts) {}

  private final Operator<Runs> runs;

  private Sharers(Operator<Runs> runs) {
    this.runs = runs;
  }

  /** The rows of a mask, each of which is owned by its ancestor so many levels up. */
  public static Sharers below(int levels, Operator<long[]> mask) {
    return new Sharers(new Below(levels, mask));
  }

  /** The parts in a mask. */
  public static Sharers of(Parts<?> parts, Operator<long[]> mask) {
    return new Sharers(
        Operator.local(
            "runs of parts",
            List.of(),
            List.of(parts, mask),
            frame -> {
              Parts.Split<?> split = frame.get(parts);
              int[] rows = frame.scratch().ints();
              int count = Bits.list(frame.among(frame.real(), mask), frame.scratch().rows(), rows);
              int[] owners = frame.scratch().ints();
              for (int at = 0; at < count; at++) {
                owners[at] = split.owner(rows[at]);
              }
              return runs(frame.scratch(), rows, owners, count);
            }));
  }

  public Operator<long[]> settled() {
    return Operator.local(
        "in a run", List.of(), List.of(runs), Support.within(0), frame -> frame.get(runs).rows);
  }

  /** The settled rows that are the first of their owner's with their keys. */
  public Operator<long[]> firstByKey(List<Field> keys) {
    return Operator.local(
        "first in its run",
        FieldReader.forms(keys),
        FieldReader.inputs(keys, runs),
        Support.within(0),
        frame -> firstByKey(frame, frame.get(runs), keys));
  }

  private static long[] firstByKey(Frame frame, Runs runs, List<Field> fields) {
    Scratch scratch = frame.scratch();
    if (scratch.isSame(runs.rows, runs.starts)) {
      return runs.rows;
    }
    RowKeys keys = new RowKeys(frame, fields, runs.rows);
    GroupTable table = new GroupTable(fields.size(), new int[0]);
    int[] groups = table.add(keys.count(), keys);
    int[] latestRun = scratch.ints();
    Arrays.fill(latestRun, 0, table.size(), 0);
    int[] rows = keys.rows();
    long[] first = scratch.copy(runs.rows);
    for (int at = 0, run = 0; at < keys.count(); at++) {
      run += (int) (runs.starts[rows[at] >>> 6] >>> rows[at] & 1);
      if (latestRun[groups[at]] == run) {
        Bits.clear(first, rows[at]);
      }
      latestRun[groups[at]] = run;
    }
    return first;
  }

  /** Some rows, given the owner of each. Those of one owner follow one another. */
  private static Runs runs(Scratch scratch, int[] rows, int[] owners, int count) {
    Runs runs = new Runs(scratch.emptyMask(), scratch.emptyMask());
    for (int start = 0, end = 0; start < count; start = end) {
      while (end < count && owners[end] == owners[start]) {
        end++;
      }
      if (owners[start] != NO_OWNER && end - start <= ItemSet.MAX_ITEMS) {
        Bits.set(runs.starts, rows[start]);
        for (int at = start; at < end; at++) {
          Bits.set(runs.rows, rows[at]);
        }
      }
    }
    return runs;
  }

  private static final class Below extends Operator<Runs> implements FarSighted, FollowsPaths {
    private final int levels;
    private final Operator<long[]> mask;

    Below(int levels, Operator<long[]> mask) {
      super(Scope.DOCUMENT, "runs below ancestors", List.of(levels), List.of(mask));
      this.levels = levels;
      this.mask = mask;
    }

    @Override
    public Runs evaluate(Frame frame) {
      Scratch scratch = frame.scratch();
      if (frame.owner() != null || frame.isRuledOut(mask)) {
        return new Runs(scratch.none(), scratch.none());
      }
      long[] members = frame.among(frame.real(), mask);
      int[] rows = scratch.ints();
      int count = Bits.list(members, scratch.rows(), rows);
      int[] owners =
          frame instanceof PathFrame path
              ? owners(path, rows, count)
              : owners(frame.shape(), members, rows, count);
      return runs(scratch, rows, owners, count);
    }

    /** An owner's rows are one run only if they are on one path. */
    @Override
    public @Nullable List<PathFrame> sources(PathFrame path) {
      PathFrame owner = path;
      for (int level = 0; level < levels && owner != null; level++) {
        owner = owner.parent();
      }
      return owner == null
              || (!path.mayBeOffPaths(mask) && owner.seen(Axis.DESCENDANT, mask).size() <= 1)
          ? List.of(path)
          : null;
    }

    private int[] owners(PathFrame path, int[] rows, int count) {
      int[] owners = path.scratch().ints();
      System.arraycopy(rows, 0, owners, 0, count);
      PathFrame reached = path;
      for (int level = 0; level < levels && reached != null; level++) {
        if (reached.repeats()) {
          int[] parents = reached.runs().parentOfItem();
          for (int at = 0; at < count; at++) {
            owners[at] = parents[owners[at]];
          }
        }
        reached = reached.parent();
      }
      Arrays.fill(owners, 0, reached == null ? count : 0, NO_OWNER);
      return owners;
    }

    /** Each row's owner, unless that has other rows in the hole or in another run. */
    private int[] owners(Shape shape, long[] members, int[] rows, int count) {
      Scratch scratch = shape.scratch();
      long[] ancestors = members;
      for (int level = 0; level < levels; level++) {
        ancestors = shape.seeing(Axis.CHILD, ancestors);
      }
      int[] listed = scratch.ints();
      int listedCount = Bits.list(ancestors, scratch.rows(), listed);
      char[] depths = shape.depths();
      int[] byDepth = scratch.ints();
      int[] owners = scratch.ints();
      long[] begun = scratch.emptyMask();
      long[] scattered = shape.hole() < 0 ? scratch.emptyMask() : scratch.copy(shape.spine());
      for (int at = 0, next = 0; at < count; at++) {
        for (; next < listedCount && listed[next] < rows[at]; next++) {
          byDepth[depths[listed[next]]] = listed[next];
        }
        int depth = depths[rows[at]] - levels;
        owners[at] = depth < 0 ? NO_OWNER : byDepth[depth];
        if (depth >= 0 && (at == 0 || owners[at] != owners[at - 1])) {
          Bits.set(Bits.get(begun, owners[at]) ? scattered : begun, owners[at]);
        }
      }
      for (int at = 0; at < count; at++) {
        owners[at] =
            owners[at] == NO_OWNER || Bits.get(scattered, owners[at]) ? NO_OWNER : owners[at];
      }
      return owners;
    }

    @Override
    public Support support() {
      return Support.within(0);
    }

    @Override
    public Sight sight() {
      return Sight.ANY_ROWS;
    }

    @Override
    public boolean evaluatesFolded(Frame frame) {
      return frame.isOnlyOnRows(mask);
    }
  }
}
