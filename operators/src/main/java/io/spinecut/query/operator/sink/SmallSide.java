package io.spinecut.query.operator.sink;

import io.spinecut.query.group.FirstParts;
import io.spinecut.query.group.KeyFilter;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.item.FieldReader;
import io.spinecut.query.operator.scalar.Logic;
import io.spinecut.query.operator.scalar.Memberships;
import io.spinecut.query.operator.scalar.SummarizedNumbers;
import io.spinecut.query.operator.scalar.SummarizedTexts;
import io.spinecut.query.operator.scan.Totals;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Filter;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Sink;
import io.spinecut.query.physical.Support;
import io.spinecut.tree.Slice;
import io.spinecut.tree.TextRange;
import io.spinecut.tree.bits.Bits;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps most rows without a match out of a join's exchange. A pass over a sample of the tiles
 * compares the sides. If one is smaller, the next pass makes a {@link KeyFilter} of its keys for
 * the other. Which rows pass may depend on the cut, but all that have a match do.
 */
public final class SmallSide {
  /** The sample has one tile in so many. */
  static final int SPACING = 16;

  /** Whole keys aren't read if their starts leave at most one row in so many. */
  private static final int ENOUGH_BY_STARTS = 3;

  private final Finished filter;

  /** The rows of one side, with their keys, if they are fewer than the others. */
  public SmallSide(
      Operator<long[]> rows, Operator<long[]> hashed, List<Field> keys, Operator<long[]> others) {
    this(
        hashed,
        keys,
        new FilterSize(Totals.count(sample(rows)), Totals.count(sample(others)), false));
  }

  /** The same whichever side has fewer, where the others have narrowed those that are hashed. */
  public static SmallSide onceNarrowed(
      Operator<long[]> rows, Operator<long[]> hashed, List<Field> keys, Operator<long[]> others) {
    return new SmallSide(
        hashed,
        keys,
        new FilterSize(Totals.count(sample(rows)), Totals.count(sample(others)), true));
  }

  /** The rows that are hashed, and so pass, may be known only in a later pass */
  private SmallSide(Operator<long[]> hashed, List<Field> keys, FilterSize size) {
    Operator<long[]> isSmall = constant("positive", List.of(size), frame -> frame.get(size) > 0);
    filter = new Finished(size, new Hashes(Logic.and(isSmall, hashed), keys));
  }

  /** Those of some rows that are in the sample. */
  public static Operator<long[]> sample(Operator<long[]> rows) {
    Operator<long[]> drawn =
        new Filter(Operator.Scope.DOCUMENT, "a sample of the tiles", List.of(), List.of()) {
          @Override
          public boolean isRuledOut(Frame frame) {
            return new SplittableRandom(frame.origin().start()).nextInt(SPACING) != 0;
          }

          @Override
          public void retain(Frame frame, long[] asked) {}
        };
    return Logic.and(drawn, rows);
  }

  /** Rows of the other side, among them all whose keys this side has. */
  public Operator<long[]> mayMatch(Operator<long[]> others, List<Field> keys) {
    return Filter.of(
        "may match",
        FieldReader.forms(keys),
        FieldReader.inputs(keys, others, filter),
        Support.within(0),
        _ -> false,
        (frame, rows) -> {
          frame.retain(others, rows);
          if (!frame.get(filter).passesAll() && !frame.scratch().isEmpty(rows)) {
            retain(frame, keys, rows);
          }
        });
  }

  private void retain(Frame frame, List<Field> keys, long[] rows) {
    Scratch scratch = frame.scratch();
    int before = scratch.count(rows);
    retainByStarts(frame, keys.getFirst().cases().getFirst(), rows);
    if (ENOUGH_BY_STARTS * scratch.count(rows) > before) {
      retainByKeys(frame, keys, rows);
    }
  }

  private void retainByKeys(Frame frame, List<Field> keys, long[] rows) {
    Scratch scratch = frame.scratch();
    if (!scratch.isEmpty(rows)) {
      RowKeys own = new RowKeys(frame, keys, scratch.copy(scratch.and(rows, frame.real())));
      frame.get(filter).retain(keys.size(), own.count(), own, own.rows(), rows);
    }
  }

  private void retainByStarts(Frame frame, Field.Case first, long[] rows) {
    if (frame.get(filter).knowsStarts() && first instanceof Field.StringCase strings) {
      long[] real = frame.scratch().copy(frame.scratch().and(rows, frame.real()));
      int[] listed = new RowKeys(frame, List.of(), real).rows();
      frame.get(strings.column()).list(real, frame.get(filter).retainByStarts(listed, rows));
    }
  }

  /** Rows among which are all that have some key's first part in a field, by the tile's index. */
  public Operator<long[]> mayOccur(Field first) {
    Field.Case column = first.cases().getFirst();
    return Filter.of(
        "may have a key",
        FieldReader.forms(List.of(first)),
        FieldReader.inputs(List.of(first), filter),
        Support.ANYWHERE,
        frame -> isRuledOut(frame, column),
        (frame, rows) -> {
          var _ = retainIfFew(frame, column, rows);
        });
  }

  /**
   * On the asking rows, whether their key is one of this side's, which a table has. If that is dear
   * to send, the keys that pass the filter meet it in an exchange. The few that it lacks are sent
   * in its place, and make the filter exact.
   */
  public Operator<long[]> occursIn(Grouping table, Operator<long[]> asking, Field key) {
    Field.Case column = key.cases().getFirst();
    List<Field> keys = List.of(key);
    Operator<long[]> isFar =
        Totals.any(
            constant(
                "is withheld",
                List.of(table, filter, filter.size.others()),
                frame -> withholds(frame, table)));
    // No index is asked here, since it might rule out rows that a later pass looks at.
    Operator<long[]> passing = mayMatch(Logic.and(isFar, asking), keys);
    Operator<long[]> isFalsePositive =
        Grouping.contains(new FalsePositives(new Grouping(passing, keys, List.of()), table), keys);
    Operator<long[]> exactly = table.contains(keys);
    return Filter.of(
        "is a key",
        FieldReader.forms(keys),
        FieldReader.inputs(keys, exactly, isFalsePositive, isFar, filter),
        Support.ANYWHERE,
        frame -> isRuledOut(frame, column),
        (frame, rows) -> {
          if (!frame.get(filter).passesAll() && !retainIfFew(frame, column, rows)) {
            retainByStarts(frame, column, rows);
          }
          if (frame.scratch().isEmpty(frame.get(isFar))) {
            frame.retain(exactly, rows);
          } else {
            retainByKeys(frame, keys, rows);
            Bits.andNot(rows, frame.among(rows, isFalsePositive), rows, frame.scratch().rows());
          }
        });
  }

  private boolean withholds(Frame frame, Grouping table) {
    if (!frame.get(filter).passesAll()
        && frame.withholdIfOver(table, filter.size.bytesWorthSending(frame))) {
      return true;
    }
    // This gathers one that can be sent, so that no round looks for false positives.
    var _ = frame.get(table);
    return false;
  }

  private static Operator<long[]> constant(
      String name, List<Operator<?>> inputs, Predicate<Frame> holds) {
    return Operator.cheap(
        Operator.Scope.CONSTANT,
        name,
        List.of(),
        inputs,
        frame -> holds.test(frame) ? frame.scratch().all() : frame.scratch().none());
  }

  private boolean retainIfFew(Frame frame, Field.Case first, long[] rows) {
    return few(frame, first) instanceof Memberships.Few<?> few && few.retain(frame, rows);
  }

  private Memberships.@Nullable Few<?> few(Frame frame, Field.Case first) {
    FirstParts.Listed parts = frame.get(filter).firsts().listed();
    if (frame.get(filter).passesAll() || parts.areOnlyEnds()) {
      return null;
    }
    return switch (first) {
      case Field.NumberCase own -> Memberships.amongNumbers(own.column(), parts.numbers());
      case Field.StringCase own -> Memberships.among(own.column(), parts.strings());
      default -> null;
    };
  }

  private boolean isRuledOut(Frame frame, Field.Case first) {
    FirstParts.Listed parts = frame.get(filter).firsts().listed();
    if (!parts.areOnlyEnds()) {
      return few(frame, first) instanceof Memberships.Few<?> few && few.areRuledOut(frame);
    }
    return switch (first) {
      case Field.NumberCase own ->
          !SummarizedNumbers.mayCompare(
                  frame, own.column(), Relation.GREATER_OR_EQUAL, parts.numbers().getFirst())
              || !SummarizedNumbers.mayCompare(
                  frame, own.column(), Relation.LESS_OR_EQUAL, parts.numbers().getLast());
      case Field.StringCase own when parts.strings().getFirst().low().length > 0 ->
          !SummarizedTexts.mayPass(
                  frame, own.column(), TextRange.above(text(parts.strings().getFirst()), true))
              || !SummarizedTexts.mayPass(
                  frame, own.column(), TextRange.below(text(parts.strings().getLast()), true));
      default -> false;
    };
  }

  private static Slice text(TextRange only) {
    return new Slice().set(only.low(), 0, only.low().length);
  }

  private static final class Hashes extends Sink<KeyFilter.Builder> {
    private final Operator<long[]> mask;
    private final List<Field> keys;

    Hashes(Operator<long[]> mask, List<Field> keys) {
      super("hashes", FieldReader.forms(keys), FieldReader.inputs(keys, mask));
      this.mask = mask;
      this.keys = keys;
    }

    @Override
    public Support support() {
      return Support.within(0);
    }

    @Override
    public KeyFilter.Builder start() {
      return new KeyFilter.Builder();
    }

    @Override
    public KeyFilter.Builder collect(KeyFilter.Builder hashes, Frame frame) {
      if (!hashes.hasTooMany()) {
        RowKeys own = new RowKeys(frame, keys, frame.among(frame.real(), mask));
        hashes.add(keys.size(), own.count(), own);
      }
      return hashes;
    }

    @Override
    public KeyFilter.Builder absorb(KeyFilter.Builder hashes, DataInput in) throws IOException {
      hashes.addAll(in);
      return hashes;
    }

    @Override
    public void write(KeyFilter.Builder hashes, DataOutput out) throws IOException {
      hashes.write(out);
    }

    @Override
    public KeyFilter.Builder read(DataInput in) throws IOException {
      return absorb(start(), in);
    }
  }

  /** The driver makes it, and workers are sent it. */
  private static final class Finished extends Sink<KeyFilter> {
    private final FilterSize size;
    private final Hashes hashes;

    Finished(FilterSize size, Hashes hashes) {
      super("filter of keys", List.of(), List.of(size, hashes));
      this.size = size;
      this.hashes = hashes;
    }

    @Override
    public boolean isSmall() {
      return true;
    }

    @Override
    public KeyFilter start() {
      return KeyFilter.passingAll();
    }

    @Override
    public KeyFilter collect(KeyFilter all, Frame frame) {
      return frame.get(size) == 0 ? all : frame.get(hashes).build(frame.get(size));
    }

    @Override
    public void write(KeyFilter filter, DataOutput out) throws IOException {
      filter.write(out);
    }

    @Override
    public KeyFilter read(DataInput in) throws IOException {
      return KeyFilter.read(in);
    }
  }
}
