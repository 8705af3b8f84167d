package io.spinecut.query.operator.scan;

import io.spinecut.query.operator.scan.AxisScan.Summary;
import io.spinecut.query.physical.Boundary;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.RankRange;
import java.math.BigDecimal;
import java.util.List;

/** All rows of the tiles that have a marked row whose rank is in a range. */
final class NearWindow extends Operator<long[]> implements RankRange<Summary<BigDecimal>> {
  private final Homomorphism<Summary<BigDecimal>, ?> ranks;
  private final long from;
  private final long to;

  NearWindow(Homomorphism<Summary<BigDecimal>, ?> ranks, long from, long to) {
    super(Scope.DOCUMENT, "near window", List.of(from, to), List.of(ranks));
    this.ranks = ranks;
    this.from = from;
    this.to = to;
  }

  @Override
  public long[] evaluate(Frame frame) {
    return isRuledOut(frame) ? frame.scratch().none() : frame.scratch().all();
  }

  @Override
  public boolean isRuledOut(Frame frame) {
    Frame tile = frame.owner() instanceof Frame owner ? owner : frame;
    return !overlaps(tile.boundary(ranks), tile.summary(ranks));
  }

  @Override
  public Homomorphism<Summary<BigDecimal>, ?> ranks() {
    return ranks;
  }

  /** The nodes before the hole are in one range of ranks, and those after it in another. */
  @Override
  public boolean overlaps(Boundary<Summary<BigDecimal>> boundary, Summary<BigDecimal> summary) {
    long before = boundary.outside().inward().longValue();
    long inside = boundary.inside().outward().longValue();
    long first = beforeHole(summary);
    long all = summary.outward().longValue();
    return Math.max(before, from) < Math.min(before + first, to)
        || Math.max(before + first + inside, from) < Math.min(before + inside + all, to);
  }

  @Override
  public long beforeHole(Summary<BigDecimal> summary) {
    return summary.inward().longValue();
  }

  @Override
  public long end() {
    return to;
  }
}
