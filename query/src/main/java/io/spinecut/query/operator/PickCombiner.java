package io.spinecut.query.operator;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Picks;
import io.spinecut.query.column.Picks.Picked;
import io.spinecut.query.plan.Operator;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * The first or last of some {@link Picks}, as objects. Values are read only for the node that wins.
 */
public enum PickCombiner implements Combiner<PickCombiner.Candidate> {
  FIRST,
  LAST;

  /** A node's position, and where to look up its values. */
  public record Candidate(long position, LongFunction<Picked> lookup) {
    private static Candidate of(Picked picked) {
      return new Candidate(picked.position(), _ -> picked);
    }

    private Picked picked() {
      return lookup.apply(position);
    }
  }

  public static Operator<Cells<Candidate>> cells(Operator<Picks> input) {
    return Operator.local(
        "result",
        List.of("cells of picks"),
        List.of(input),
        frame -> {
          Picks picks = frame.get(input);
          return new Cells<>(
              picks.valid(),
              row -> new Candidate(picks.positions().get().get(row).longValue(), picks.lookup()));
        });
  }

  public static Operator<Picks> picks(Operator<Cells<Candidate>> input) {
    return Operator.local(
        "result",
        List.of("picks of cells"),
        List.of(input),
        frame -> {
          Cells<Candidate> cells = frame.get(input);
          Map<Long, Candidate> byPosition = new HashMap<>();
          Numbers positions =
              NumberMath.compute(
                  frame.scratch(),
                  cells.valid(),
                  row -> {
                    Candidate candidate = cells.values().apply(row);
                    byPosition.put(candidate.position, candidate);
                    return BigDecimal.valueOf(candidate.position);
                  });
          return new Picks(
              cells.valid(),
              () -> positions,
              position -> Objects.requireNonNull(byPosition.get(position)).picked());
        });
  }

  @Override
  public Candidate combine(Candidate left, Candidate right) {
    return left.position > right.position == (this == LAST) ? left : right;
  }

  @Override
  public Candidate detach(Candidate candidate) {
    return Candidate.of(PickMonoid.copy(candidate.picked()));
  }

  @Override
  public String title() {
    return this == LAST ? "last" : "first";
  }

  @Override
  public void write(Candidate candidate, DataOutput out) throws IOException {
    PickMonoid.FIRST.write(Optional.of(candidate.picked()), out);
  }

  @Override
  public Candidate read(DataInput in) throws IOException {
    return Candidate.of(PickMonoid.FIRST.read(in).orElseThrow());
  }
}
