package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.group.Stretch;
import io.spinecut.query.kernel.Integers;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Selection;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.query.operator.scan.Scans;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * One piece's groups by a count of ancestors or descendants. Along a spine each tile has a {@link
 * Stretch} of keys that hardly overlaps the next, so nearly all its groups are complete. All other
 * groups go to an ordinary table, the <i>rest</i>. Which those are doesn't depend on the order of
 * the tiles.
 */
public final class Stretches {
  /** No greater key is in a stretch. */
  private static final long MAX_KEY = 1L << 53;

  /** A piece whose stretches would have more totals than this has only a rest. */
  private static final long MAX_TOTALS = 3_000_000;

  /** Groups whose keys start at {@code from}. */
  public record Complete(long from, GroupTable groups) {}

  private record Keyed(Frame frame, Selection rows, long[] keys) {}

  private final Grouping grouping;
  private final Field.NumberCase key;
  private final int[] signs;
  private final int few;
  private final UnaryOperator<GroupTable> trim;
  private final List<Stretch> stretches = new ArrayList<>();
  private final List<Complete> complete = new ArrayList<>();
  private long totals;
  private boolean hasGivenUp;
  private long start = Long.MAX_VALUE;
  private long end = Long.MIN_VALUE;

  /**
   * @param grouping one that they {@link #suit}
   * @param few so many groups aren't worth keeping apart. Keys below it go to the rest too, since
   *     small subtrees all over the document have them
   * @param trim gives the rest to go on with
   */
  public Stretches(Grouping grouping, int few, UnaryOperator<GroupTable> trim) {
    this.grouping = grouping;
    this.key = (Field.NumberCase) grouping.keys().getFirst().cases().getFirst();
    this.signs = grouping.signs();
    this.few = few;
    this.trim = trim;
  }

  /** Whether the only key rises or falls along a spine by small steps. */
  public static boolean suit(Grouping grouping) {
    return grouping.scope() == Operator.Scope.DOCUMENT
        && grouping.keys().size() == 1
        && grouping.keys().getFirst().cases().size() == 1
        && grouping.keys().getFirst().cases().getFirst() instanceof Field.NumberCase key
        && followsDepth(key.column());
  }

  private static boolean followsDepth(Operator<?> numbers) {
    List<Operator<?>> inputs = numbers.inputs();
    return switch (numbers.name()) {
      case "where" -> followsDepth(inputs.getLast());
      case "idiv" -> followsDepth(inputs.getFirst()) && isConstant(inputs.getLast());
      case "+", "-" ->
          isStep(inputs.getLast())
              ? followsDepth(inputs.getFirst())
              : isStep(inputs.getFirst()) && followsDepth(inputs.getLast());
      default -> Scans.countsAlongPaths(numbers);
    };
  }

  /** A constant, or what a node itself adds to a count. */
  private static boolean isStep(Operator<?> numbers) {
    return isConstant(numbers) || Arithmetic.isZeroOrOne(numbers);
  }

  private static boolean isConstant(Operator<?> numbers) {
    return numbers.scope() == Operator.Scope.CONSTANT;
  }

  /** Adds one tile, given the frames of its rows and fields, and returns the rest. */
  public GroupTable collect(GroupTable rest, List<Frame> frames) {
    List<Keyed> keyed = new ArrayList<>();
    long from = Long.MAX_VALUE;
    long to = Long.MIN_VALUE;
    for (Frame frame : frames) {
      Scratch scratch = frame.scratch();
      long[] members = grouping.members(frame);
      long[] rows = frame.among(members, key.when());
      Numbers numbers =
          scratch.isEmpty(rows) ? Numbers.none(scratch) : frame.get(key.column()).where(rows);
      long[] ranged = inRange(scratch, numbers);
      if (!scratch.isEmpty(ranged)) {
        Selection chosen = scratch.exactly(ranged);
        Integers keys = keys(scratch, numbers, chosen);
        long[] every = scratch.range(0, chosen.count());
        from = Math.min(from, keys.minimum(every));
        to = Math.max(to, keys.maximum(every) + 1);
        keyed.add(new Keyed(frame, chosen, keys.longs()));
      }
      grouping.collect(rest, frame, scratch.andNot(members, ranged));
    }
    if (!keyed.isEmpty()) {
      add(rest, keyed, from, to);
    }
    return trim.apply(rest);
  }

  /** The rows whose key a stretch can have. That goes by its value, however the tile holds it. */
  private long[] inRange(Scratch scratch, Numbers numbers) {
    if (scratch.isEmpty(numbers.valid())) {
      return scratch.none();
    }
    if (numbers.narrow() instanceof Narrow whole && whole.scale() == 0) {
      Selection valid = scratch.exactly(numbers.valid());
      return scratch.and(valid.unpack(whole.values(valid).between(few, MAX_KEY)), numbers.valid());
    }
    long[] rows = scratch.copy(numbers.valid());
    scratch.retain(rows, row -> isInRange(numbers.get(row)));
    return rows;
  }

  private boolean isInRange(BigDecimal key) {
    return key.compareTo(BigDecimal.valueOf(few)) >= 0
        && key.compareTo(BigDecimal.valueOf(MAX_KEY)) <= 0
        && key.stripTrailingZeros().scale() <= 0;
  }

  private static Integers keys(Scratch scratch, Numbers numbers, Selection rows) {
    if (numbers.narrow() instanceof Narrow whole && whole.scale() == 0) {
      return whole.values(rows);
    }
    long[] keys = scratch.longs();
    for (int at = 0, row = -1; at < rows.count(); at++) {
      row = scratch.next(rows.mask(), row + 1);
      keys[at] = numbers.get(row).longValueExact();
    }
    return Integers.of(scratch, keys, rows.count());
  }

  private void add(GroupTable rest, List<Keyed> keyed, long from, long to) {
    start = Math.min(start, from);
    end = Math.max(end, to);
    totals += hasGivenUp ? 0 : (to - from) * Math.max(1, signs.length);
    hasGivenUp |= totals > MAX_TOTALS;
    if (hasGivenUp) {
      keyed.forEach(it -> grouping.collect(rest, it.frame, it.rows.mask()));
      return;
    }
    Stretch stretch = new Stretch(from, to, signs);
    stretches.add(stretch);
    for (Keyed each : keyed) {
      int[] groups = each.frame.scratch().ints();
      stretch.add(each.keys, each.rows.count(), groups);
      grouping.addTotals(stretch::totals, each.frame, each.rows.mask(), groups);
    }
  }

  /** The piece's keys are from here up to {@link #end}, apart from any that no stretch can have. */
  public long start() {
    return start;
  }

  public long end() {
    return end;
  }

  /**
   * After the last tile, sets the {@link #complete} groups apart and returns the rest.
   *
   * @param margin other pieces are taken to have no key further than this inside the piece's range
   */
  public GroupTable finish(GroupTable rest, int margin) {
    // A task that runs again may visit the tiles in another order, and has to leave the same rest.
    stretches.sort(Comparator.comparingLong(Stretch::start).thenComparingLong(Stretch::end));
    long[] from = new long[stretches.size()];
    long[] to = new long[stretches.size()];
    long count = 0;
    long taken = start + margin;
    for (int at = 0; at < from.length; at++) {
      Stretch stretch = stretches.get(at);
      long next = at + 1 < from.length ? stretches.get(at + 1).start() : Long.MAX_VALUE;
      from[at] = Math.clamp(taken, stretch.start(), stretch.end());
      to[at] = Math.clamp(Math.min(next, end - margin), from[at], stretch.end());
      taken = Math.max(taken, stretch.end());
      count += stretch.between(from[at], to[at]).size();
    }
    GroupTable left = rest;
    for (int at = 0; at < from.length; at++) {
      Stretch stretch = stretches.get(at);
      to[at] = hasGivenUp || count <= few ? from[at] : to[at];
      stretch.addTo(left, stretch.start(), from[at]);
      stretch.addTo(left, to[at], stretch.end());
      left = trim.apply(left);
      GroupTable own = stretch.between(from[at], to[at]);
      if (own.size() > 0) {
        complete.add(new Complete(from[at], own));
      }
    }
    return left;
  }

  /** In the order of their keys. */
  public List<Complete> complete() {
    return complete;
  }
}
