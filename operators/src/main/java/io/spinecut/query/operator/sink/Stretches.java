package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.group.CompoundStretch;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.group.LevelView;
import io.spinecut.query.group.PlainStretch;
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
 * One piece's groups by a count of ancestors or descendants, and perhaps by more, which is of no
 * account below: "key" means that count. Along a spine each tile has a {@link Stretch} of keys that
 * hardly overlaps the next, so nearly all its groups are complete. All other groups go to an
 * ordinary table, the <i>rest</i>. Which those are doesn't depend on the order of the tiles.
 */
public final class Stretches {
  /** No greater key is in a stretch. */
  private static final long MAX_KEY = 1L << 39;

  /** No stretch that is kept has more groups than fit in so many bits. */
  private static final int GROUP_BITS = 22;

  /** A piece whose stretches would take more longs than this has only a rest. */
  private static final long MAX_TOTALS = 3_000_000;

  /** Groups whose keys start at {@code from}. */
  public record Complete(long from, LevelView groups) {}

  private record Keyed(Frame frame, Selection rows, long[] keys, int[] groups) {}

  private final Grouping grouping;
  private final int level;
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
    this.level = levelOf(grouping);
    this.key = (Field.NumberCase) grouping.keys().get(level).cases().getFirst();
    this.signs = grouping.signs();
    this.few = few;
    this.trim = trim;
  }

  /** Whether a key rises or falls along a spine by small steps. */
  public static boolean suit(Grouping grouping) {
    return grouping.scope() == Operator.Scope.DOCUMENT
        && grouping.isPartedByAllKeys()
        && levelOf(grouping) >= 0;
  }

  /** The first such key, or -1. */
  private static int levelOf(Grouping grouping) {
    for (int at = 0; at < grouping.keys().size(); at++) {
      List<Field.Case> cases = grouping.keys().get(at).cases();
      if (cases.size() == 1
          && cases.getFirst() instanceof Field.NumberCase key
          && followsDepth(key.column())) {
        return at;
      }
    }
    return -1;
  }

  /** Numbers the groups of a table whose keys start here apart from those of any other. */
  public static long firstNumber(long key) {
    return key << GROUP_BITS;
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
        keyed.add(new Keyed(frame, chosen, keys.longs(), scratch.ints()));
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
    boolean isPlain = grouping.keys().size() == 1;
    take(isPlain ? (to - from) * Math.max(1, signs.length) : Math.ceilDiv(to - from, 2));
    if (hasGivenUp) {
      keyed.forEach(it -> grouping.collect(rest, it.frame, it.rows.mask()));
      return;
    }
    Stretch stretch = isPlain ? plain(keyed, from, to) : compound(keyed, from, to);
    stretches.add(stretch);
    keyed.forEach(it -> grouping.addTotals(stretch::totals, it.frame, it.rows.mask(), it.groups));
  }

  private void take(long longs) {
    totals += hasGivenUp ? 0 : longs;
    hasGivenUp |= totals > MAX_TOTALS;
  }

  private Stretch plain(List<Keyed> keyed, long from, long to) {
    PlainStretch stretch = new PlainStretch(from, to, signs);
    keyed.forEach(it -> stretch.add(it.keys, it.rows.count(), it.groups));
    return stretch;
  }

  private Stretch compound(List<Keyed> keyed, long from, long to) {
    List<CompoundStretch.Rows> parts = new ArrayList<>();
    for (Keyed each : keyed) {
      RowKeys others = new RowKeys(each.frame, grouping.keys(), each.rows.mask());
      parts.add(new CompoundStretch.Rows(each.rows.count(), each.keys, others, each.groups));
    }
    var stretch = new CompoundStretch(from, to, grouping.keys().size(), level, signs, parts);
    take(stretch.footprint() / Long.BYTES);
    return stretch;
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
      LevelView own = stretch.between(from[at], to[at]);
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
