package io.spinecut.reference.workload.dump;

import java.math.BigDecimal;
import java.util.function.Supplier;

/** The greatest of some exact decimals, of which only those near the best so far are worked out. */
final class ExactMaximum implements Tally {
  /** Far more than the error of a sum of thousands of small doubles. */
  private static final double TOLERANCE = 1e-6;

  private BigDecimal best = BigDecimal.ZERO;
  private double roughBest;

  /** No value is negative. */
  void offer(double rough, Supplier<BigDecimal> exact) {
    if (rough > roughBest - TOLERANCE) {
      best = best.max(exact.get());
      roughBest = Math.max(roughBest, rough);
    }
  }

  String plus(int constant) {
    return Questions.text(best.add(BigDecimal.valueOf(constant)));
  }

  @Override
  public void absorb(Tally other) {
    ExactMaximum theirs = (ExactMaximum) other;
    offer(theirs.roughBest, () -> theirs.best);
  }
}
