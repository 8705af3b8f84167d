package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.exchange.ByPartition;
import io.spinecut.query.exchange.Partitioned;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.group.Matches;
import io.spinecut.query.kernel.Cancellation;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Operator.Scope;
import io.spinecut.query.physical.Sink;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.error.SpinecutException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The pairs of two tables' groups that have the same key, as rows. They are never stored: a sink
 * over them is given a block at a time, once all partitions have counted theirs.
 */
public final class Pairs extends Operator<Pairs.Block> implements ByPartition, RowSource {
  /** The most pairs that one join lists. */
  public static final long MAX_PAIRS = 2_000_000_000;

  /** A block's columns stay in a core's cache. */
  private static final int BLOCK_PAIRS = 8_192;

  private static final String NUMBER = "number of the pair";

  private final JoinTable left;
  private final JoinTable right;
  private final Count count;
  private boolean isOrdered = true;

  /**
   * Some pairs in a row.
   *
   * @param first how many of the tables' pairs come before them
   */
  public record Block(
      GroupTable.Found left, GroupTable.Found right, int size, long first, Matches matches) {
    GroupTable.Found side(boolean isLeft) {
      return isLeft ? left : right;
    }
  }

  public Pairs(JoinTable left, JoinTable right) {
    this(left, right, new Count(left, right));
  }

  private Pairs(JoinTable left, JoinTable right, Count count) {
    // A side that is totalled has one group for a key, so there are no more pairs than rows.
    super(
        Scope.GROUPS,
        "pairs",
        List.of(),
        right.isTotalled() ? List.of(left, right) : List.of(left, right, count));
    this.left = left;
    this.right = right;
    this.count = count;
    left.preferToStay();
    right.preferToStay();
  }

  /** Whether an operator over pairs would need them to come in the same order every time. */
  static boolean seesOrder(Operator<?> operator) {
    return operator instanceof Sink<?> sink
        ? !sink.takesAnyOrder()
        : operator.name().equals(NUMBER);
  }

  /** Lets the pairs come in any order, before a plan is made. */
  void dropOrder() {
    isOrdered = false;
  }

  @Override
  public List<Partitioned> tables() {
    return List.of(left, right);
  }

  @Override
  public Block evaluate(Frame frame) {
    throw new IllegalStateException("a frame of pairs is given its block");
  }

  /** Hands over the pairs of the tables that a frame has, in their order. */
  public void forEachBlock(Frame frame, Consumer<Block> receiver) {
    requireFew(right.isTotalled() ? 0 : frame.get(count));
    GroupTable lefts = frame.get(left);
    GroupTable rights = frame.get(right);
    Matches matches = count.matches(frame);
    long[] done = {0};
    matches.forEach(
        order(left, lefts),
        order(right, rights),
        BLOCK_PAIRS,
        (own, others, size) -> {
          Cancellation.poll();
          receiver.accept(
              new Block(
                  new GroupTable.Found(lefts, own),
                  new GroupTable.Found(rights, others),
                  size,
                  done[0],
                  matches));
          done[0] += size;
        });
  }

  static void requireFew(long pairs) {
    if (pairs > MAX_PAIRS) {
      throw SpinecutException.invalid(
          "TOO_MANY_PAIRS",
          "a join lists at most "
              + MAX_PAIRS
              + " pairs. Leave out the keys that many rows share, such as null or '', add a"
              + " key, or only count or sum the pairs");
    }
  }

  private UnaryOperator<int[]> order(JoinTable side, GroupTable table) {
    int[] keys = IntStream.concat(side.identityKeys(), side.otherKeys()).toArray();
    // Totals are only added up.
    return groups ->
        !isOrdered || side.isTotalled() ? groups : Matches.sortedBy(table, keys, groups);
  }

  @Override
  public List<Datum> tieBreak(Frame frame, int row) {
    Block block = frame.get(this);
    return Stream.of(
            keys(block.left, left.identityKeys(), row),
            keys(block.left, left.otherKeys(), row),
            keys(block.right, right.identityKeys(), row))
        .flatMap(Function.identity())
        .toList();
  }

  private static Stream<Datum> keys(GroupTable.Found side, IntStream keys, int row) {
    return keys.mapToObj(key -> RowSource.key(side.table(), key, side.groups()[row]));
  }

  /** Every pair. */
  public Operator<long[]> all() {
    return perPair("all", List.of(), (frame, _) -> frame.scratch().all());
  }

  /** Each pair's group on one side. */
  public Operator<GroupTable.Found> side(boolean isLeft) {
    return perPair(isLeft ? "left" : "right", List.of(), (_, block) -> block.side(isLeft));
  }

  /** The pairs whose group on one side is in no other. */
  public Operator<long[]> alone(boolean isLeft) {
    return perPair(
        "only match",
        List.of(isLeft),
        (frame, block) -> {
          long[] rows = frame.scratch().copy(frame.scratch().all());
          int[] groups = block.side(isLeft).groups();
          frame
              .scratch()
              .retain(
                  rows,
                  row ->
                      block.matches.pairsOf(isLeft, groups[row]) == 1
                          && !(isLeft ? left : right)
                              .isCopy(block.side(isLeft).table(), groups[row]));
          return rows;
        });
  }

  /** A number that no other pair has. It is the same in every round, and says nothing of order. */
  public Operator<Numbers> numbers() {
    return perPair(
        NUMBER,
        List.of(),
        (frame, block) -> {
          long[] numbers = frame.scratch().longs();
          long first = frame.firstGroup();
          for (int row = 0; row < block.size; row++) {
            numbers[row] = first + row;
          }
          return Narrow.of(frame.scratch(), frame.scratch().all(), numbers, 0, first + block.size);
        });
  }

  /** For {@linkplain JoinKey.Several keys with several values}: the one by which each pair met. */
  public Operator<Cells<String>> keys() {
    return perPair(
        "key",
        List.of(),
        (frame, block) ->
            new Cells<>(
                frame.scratch().all(),
                row ->
                    RowSource.key(block.left.table(), left.width() - 1, block.left.groups()[row])
                        .text()));
  }

  private <C> Operator<C> perPair(
      String name, List<?> parameters, BiFunction<Frame, Block, C> body) {
    return Operator.local(
        name, parameters, List.of(this), frame -> body.apply(frame, frame.get(this)));
  }

  /** How many pairs there are. */
  private static final class Count extends Sink<Long> implements ByPartition {
    private final JoinTable left;
    private final JoinTable right;

    /** By left table, so that the sinks and rounds over one partition match it once. */
    private final Map<GroupTable, Matched> matched =
        Collections.synchronizedMap(new WeakHashMap<>());

    private record Matched(WeakReference<GroupTable> right, Matches matches) {}

    Count(JoinTable left, JoinTable right) {
      super("count pairs", List.of(), List.of(left, right));
      this.left = left;
      this.right = right;
    }

    Matches matches(Frame frame) {
      GroupTable lefts = frame.get(left);
      GroupTable rights = frame.get(right);
      if (matched.get(lefts) instanceof Matched known && known.right.refersTo(rights)) {
        return known.matches;
      }
      Matches matches = new Matches(left.side(lefts), right.side(rights));
      matched.put(lefts, new Matched(new WeakReference<>(rights), matches));
      return matches;
    }

    @Override
    public List<Partitioned> tables() {
      return List.of(left, right);
    }

    @Override
    public Long start() {
      return 0L;
    }

    @Override
    public Long collect(Long partial, Frame frame) {
      return merge(partial, matches(frame).pairs());
    }

    @Override
    public Long merge(Long partial, Long other) {
      return partial + other;
    }

    @Override
    public void write(Long pairs, DataOutput out) throws IOException {
      Wire.writeLong(out, pairs);
    }

    @Override
    public Long read(DataInput in) throws IOException {
      return Wire.readLong(in);
    }
  }
}
