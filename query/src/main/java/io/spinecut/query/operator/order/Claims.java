package io.spinecut.query.operator.order;

import io.spinecut.query.column.Cells;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.plan.Operator;
import io.spinecut.query.plan.Wire;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the nodes that some start has at the positions of a {@link Ranks}. Each start claims an
 * interval of keys, and the claims travel along the path to its targets.
 *
 * <p>Few of them are ever needed. A total only arrives at nodes that all its starts reach, and the
 * claim that ends last covers all of those but the ones that its own start skips. So one more claim
 * for each skipped node will do.
 */
public record Claims(Ranks ranks) implements Combiner<Claims.Best> {
  private static final int BYTES_PER_CLAIM = 8;

  /** The keys after the first, as far as the second. No keys stand for no bound. */
  record Interval(List<Datum> after, List<Datum> upTo) {}

  /** Claims, from the one that ends last, and the keys that its start skips, ascending. */
  public record Best(List<Interval> claims, List<List<Datum>> skipped) {}

  /** Each start's own claim, given the front of its targets. */
  public <V> Operator<Cells<Best>> of(Operator<Cells<Ranks.Front<V>>> fronts) {
    return Carrying.map(
        "claim to positions " + ranks.low() + " to " + ranks.high(), fronts, this::claim);
  }

  private <V> Best claim(Ranks.Front<V> front) {
    List<Ranks.Placed<V>> first = front.first();
    List<List<Datum>> skipped =
        new AbstractList<>() {
          @Override
          public List<Datum> get(int index) {
            return first.get(index).keys();
          }

          @Override
          public int size() {
            return Math.min(first.size(), ranks.low() - 1);
          }
        };
    return new Best(
        List.of(
            new Interval(
                skipped.isEmpty() ? List.of() : skipped.getLast(),
                ranks.isBounded() ? first.getLast().keys() : List.of())),
        skipped);
  }

  /** The rows whose own keys are in one of the claims that have arrived there. */
  public <V> Operator<long[]> cover(
      Operator<Cells<Best>> arrived, Operator<Cells<Ranks.Front<V>>> own) {
    return Carrying.test(
        "is claimed",
        List.of(this),
        arrived,
        own,
        (best, self) -> covers(best.claims, self.first().getFirst().keys()));
  }

  /** Claims start ever earlier and end no later, so the first that starts in time decides. */
  private boolean covers(List<Interval> claims, List<Datum> keys) {
    int low = 0;
    for (int high = claims.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (startsBefore(claims.get(middle), keys)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low < claims.size()
        && (claims.get(low).upTo.isEmpty()
            || ranks.order().compare(keys, claims.get(low).upTo) <= 0);
  }

  private boolean startsBefore(Interval claim, List<Datum> keys) {
    return claim.after.isEmpty() || ranks.order().compare(claim.after, keys) < 0;
  }

  /**
   * The claim that ends later comes first, and of two that end alike the one that starts earlier.
   */
  private int compare(Interval one, Interval other) {
    int sign = ranks.order().compare(other.upTo, one.upTo);
    return sign != 0 ? sign : ranks.order().compare(one.after, other.after);
  }

  @Override
  public Best combine(Best left, Best right) {
    int sign = compare(left.claims.getFirst(), right.claims.getFirst());
    Best leader = sign <= 0 ? left : right;
    List<Interval> own = leader.claims;
    List<Interval> others = (sign <= 0 ? right : left).claims;
    List<List<Datum>> skipped = leader.skipped;
    List<Interval> kept = new ArrayList<>(Math.min(own.size() + others.size(), skipped.size() + 1));
    kept.add(own.getFirst());
    for (int i = 1, j = 0, open = skipped.size();
        open > 0 && i + j < own.size() + others.size(); ) {
      boolean takesOwn =
          j == others.size() || (i < own.size() && compare(own.get(i), others.get(j)) <= 0);
      Interval claim = takesOwn ? own.get(i++) : others.get(j++);
      int before = open;
      while (open > 0 && startsBefore(claim, skipped.get(open - 1))) {
        open--;
      }
      if (open < before) {
        kept.add(claim);
      }
    }
    Heap.expect((long) BYTES_PER_CLAIM * kept.size());
    return new Best(kept, skipped);
  }

  /** The keys that a start skips are read from its targets, whose values must be let go. */
  @Override
  public Best detach(Best best) {
    return new Best(best.claims, List.copyOf(best.skipped));
  }

  @Override
  public String title() {
    return "claims";
  }

  @Override
  public void write(Best best, DataOutput out) throws IOException {
    Wire.writeLong(out, best.claims.size());
    for (Interval claim : best.claims) {
      Datum.writeAll(claim.after, out);
      Datum.writeAll(claim.upTo, out);
    }
    Wire.writeLong(out, best.skipped.size());
    for (List<Datum> keys : best.skipped) {
      Datum.writeAll(keys, out);
    }
  }

  @Override
  public Best read(DataInput in) throws IOException {
    List<Interval> claims = new ArrayList<>();
    for (int left = Wire.readInt(in); left > 0; left--) {
      claims.add(
          new Interval(
              Datum.readAll(ranks.low() > 1 ? ranks.width() : 0, in),
              Datum.readAll(ranks.isBounded() ? ranks.width() : 0, in)));
    }
    List<List<Datum>> skipped = new ArrayList<>();
    for (int left = Wire.readInt(in); left > 0; left--) {
      skipped.add(Datum.readAll(ranks.width(), in));
    }
    return new Best(claims, skipped);
  }
}
