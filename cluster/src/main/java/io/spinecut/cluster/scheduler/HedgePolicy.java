package io.spinecut.cluster.scheduler;

import java.time.Duration;

/**
 * When a task is also sent to another copy. journal/hedging.md compares settings.
 *
 * @param silent a call that has sent nothing for this long, not even an empty batch, is hedged
 * @param lost after this much silence it is hedged whatever the budget
 * @param giveUp after this much silence from every copy, the query fails with a retryable error
 * @param stalled a call that is {@linkplain Batch stalled} for this long is hedged, even with no
 *     peer to compare
 * @param slowFactor a call is late if it looks set to take this many times the median call's time
 * @param slowMargin and this much more
 * @param budget hedges as a share of tasks, in the long run
 * @param reliefBudget the same for tasks that idle workers take over; 0 is none
 * @param learnsSpeeds whether slower workers are given less
 */
public record HedgePolicy(
    Duration silent,
    Duration lost,
    Duration giveUp,
    Duration stalled,
    double slowFactor,
    Duration slowMargin,
    double budget,
    double reliefBudget,
    boolean learnsSpeeds) {
  public static final HedgePolicy DEFAULT =
      new HedgePolicy(
          Duration.ofMillis(100),
          Duration.ofMillis(400),
          Duration.ofSeconds(5),
          Duration.ofSeconds(1),
          1.5,
          Duration.ofMillis(20),
          0.1,
          0.25,
          true);
}
