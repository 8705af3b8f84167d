package io.spinecut.query.operator.scan;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Limbs;
import io.spinecut.query.column.Members;
import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Transfer;
import io.spinecut.query.kernel.Lazy;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.item.FieldMembers;
import io.spinecut.query.operator.item.NumberCells;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Parts;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.memory.Heap;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;

/** Columns on the rows of some {@link Parts}, and the ways between those rows and their owners. */
public final class PartColumns {
  private PartColumns() {}

  /** On each row, those of the fields that aren't empty. */
  public static Operator<Cells<List<Datum>>> listOf(Operator<long[]> mask, List<Field> fields) {
    return Carrying.fromFields(
        "values",
        "list",
        mask,
        fields,
        values -> values.stream().filter(value -> !value.equals(Datum.Plain.EMPTY)).toList());
  }

  /** Each part's own value. */
  public static <V> Operator<Cells<V>> values(Parts<V> parts) {
    return Operator.local(
        "part",
        List.of(),
        List.of(parts),
        frame -> new Cells<>(frame.real(), frame.get(parts)::value));
  }

  /** Gives each part its owner's object. */
  public static <V> Operator<Cells<V>> fromOwner(Parts<?> parts, Operator<Cells<V>> input) {
    return Operator.local(
        "owner's",
        List.of(),
        List.of(parts, input),
        frame -> {
          Parts.Split<?> split = frame.get(parts);
          Cells<V> cells = split.owners().get(input);
          long[] rows = frame.scratch().emptyMask();
          for (int part = 0; part < split.size(); ) {
            int row = split.owner(part);
            if (Bits.get(cells.valid(), row)) {
              Bits.setRange(rows, part, split.start(row + 1));
            }
            part = split.start(row + 1);
          }
          if (cells.values() instanceof NumberCells(Narrow numbers)
              && !frame.scratch().isEmpty(rows)) {
            if (numbers.isConstant()) {
              return ofNumbers(
                  Narrow.constant(frame.scratch(), rows, numbers.constantValue(), numbers.scale()));
            }
            long[] own = numbers.values();
            long[] values = frame.scratch().longs();
            for (int part = 0; part < split.size(); part++) {
              values[part] = own[split.owner(part)];
            }
            return ofNumbers(
                Narrow.of(frame.scratch(), rows, values, numbers.scale(), numbers.bound()));
          }
          if (cells.values() instanceof NumberCells(Limbs limbs)) {
            Transfer down =
                Transfer.byRow(
                    split.owners().scratch(),
                    cells.valid(),
                    frame.scratch(),
                    rows,
                    split::ownerByPart);
            return ofNumbers(down.of(limbs));
          }
          return new Cells<>(rows, part -> cells.values().apply(split.owner(part)));
        });
  }

  /** Gives each owner the total over its parts. */
  public static <V> Operator<Cells<V>> toOwner(
      Parts<?> parts, Combiner<V> combiner, Operator<Cells<V>> input) {
    return Operator.of(
        Operator.Scope.DOCUMENT,
        combiner.title() + " over parts",
        List.of(combiner),
        List.of(parts, input),
        frame -> {
          Parts.Split<?> split = frame.get(parts);
          Cells<V> cells = frame.rowsOf(parts).get(input);
          if (combiner instanceof NumberCombiner total
              && cells.values() instanceof NumberCells(Narrow numbers)
              && numbers.hasRoomFor(split.size() + 1L)) {
            return ofNumbers(totals(split, total.sign(), numbers, cells.valid()));
          }
          return totals(frame, split, combiner, cells);
        });
  }

  /** Each total is made when it is first asked for. */
  private static <V> Cells<V> totals(
      Frame frame, Parts.Split<?> split, Combiner<V> combiner, Cells<V> cells) {
    Scratch scratch = frame.scratch();
    long[] valid = scratch.emptyMask();
    for (int row = 0, next = -1; split.start(row) < split.size(); row++) {
      if (next < split.start(row)) {
        next = Bits.next(cells.valid(), split.start(row), split.size()) & Integer.MAX_VALUE;
      }
      valid[row >>> 6] |= next < split.start(row + 1) ? 1L << row : 0;
    }
    var made = new Lazy<>(() -> Cells.<V>slots(scratch.rows()));
    return new Cells<>(
        valid,
        row -> {
          V total = made.get().get(row);
          for (int part = split.start(total == null ? row : row + 1);
              part < split.start(row + 1);
              part++) {
            total = combiner.merge(total, cells.get(part));
          }
          made.get().set(row, total);
          return Objects.requireNonNull(total);
        },
        cells.members() instanceof FieldMembers own ? ofOwners(own, split, cells.valid()) : null);
  }

  private static Members ofOwners(FieldMembers ofParts, Parts.Split<?> split, long[] valid) {
    Scratch scratch = ofParts.frame().scratch();
    return (rows, owners, into) -> {
      long[] given = scratch.copy(valid);
      int[] handed = scratch.ints();
      for (int part = 0; part < split.size(); part++) {
        handed[part] = owners[split.owner(part)];
      }
      scratch.retain(given, part -> Bits.get(rows, split.owner(part)));
      return ofParts.find(given, handed, into);
    };
  }

  /** For a caller that has seen its own cells to be numbers. */
  @SuppressWarnings("unchecked")
  private static <V> Cells<V> ofNumbers(Numbers numbers) {
    return (Cells<V>) NumberCells.of(numbers);
  }

  /** Each owner's least (-1), sum (0) or greatest (1) over those of its parts that are valid. */
  private static Numbers totals(Parts.Split<?> split, int sign, Narrow numbers, long[] valid) {
    Scratch scratch = split.owners().scratch();
    if (Bits.isEmpty(valid, split.size())) {
      return Numbers.none(scratch);
    }
    long[] owners = scratch.emptyMask();
    long[] totals = scratch.longs();
    long bound = numbers.bound() * (sign == 0 ? split.size() : 1);
    if (numbers.isConstant() && split.size() >= scratch.rows()) {
      for (int row = 0, word = 0, inWords = 0, before = 0; row < scratch.rows(); row++) {
        int end = split.start(row + 1);
        for (; word < end >>> 6; word++) {
          inWords += Long.bitCount(valid[word]);
        }
        int count = inWords + Long.bitCount(valid[word] & (1L << end) - 1) - before;
        before += count;
        totals[row] = numbers.constantValue() * (sign == 0 ? count : 1);
        owners[row >>> 6] |= (long) Integer.signum(count) << row;
      }
      return Narrow.of(scratch, owners, totals, numbers.scale(), bound);
    }
    long[] values = numbers.values();
    for (int part = Bits.next(valid, 0, split.size()); part >= 0; ) {
      int row = split.owner(part);
      long total = values[part];
      for (int end = split.start(row + 1); ++part < end; ) {
        if (sign == 0) {
          total += values[part] & -(valid[part >>> 6] >>> part & 1);
        } else if (Bits.get(valid, part)) {
          total = sign * Math.max(sign * total, sign * values[part]);
        }
      }
      totals[row] = total;
      Bits.set(owners, row);
      part = Bits.next(valid, part, split.size());
    }
    return Narrow.of(scratch, owners, totals, numbers.scale(), bound);
  }

  /** Each part's sum over the parts of its owner that come before it, or after it. */
  public static Operator<Numbers> sumOfOthers(
      Parts<?> parts, Operator<Numbers> input, boolean after) {
    return Operator.local(
        after ? "sum over later parts" : "sum over earlier parts",
        List.of(),
        List.of(parts, input),
        frame -> {
          Parts.Split<?> split = frame.get(parts);
          Numbers numbers = frame.get(input);
          if (numbers instanceof Narrow same
              && same.isConstant()
              && same.hasRoomFor(split.size() + 1L)
              && frame.scratch().isSame(same.valid(), frame.real())) {
            return NumberMath.multiply(
                same,
                NumberMath.counts(
                    frame.scratch(),
                    frame.real(),
                    part ->
                        after
                            ? split.start(split.owner(part) + 1) - 1 - part
                            : part - split.start(split.owner(part))));
          }
          Heap.expect(Datum.OVERHEAD_BYTES * split.size());
          BigDecimal[] sums = new BigDecimal[split.size()];
          BigDecimal sum = BigDecimal.ZERO;
          for (int done = 0; done < sums.length; done++) {
            int part = after ? sums.length - 1 - done : done;
            int previous = after ? part + 1 : part - 1;
            sums[part] =
                done > 0 && split.owner(previous) == split.owner(part) ? sum : BigDecimal.ZERO;
            sum = Bits.get(numbers.valid(), part) ? sums[part].add(numbers.get(part)) : sums[part];
          }
          return NumberMath.compute(frame.scratch(), frame.real(), part -> sums[part]);
        });
  }
}
