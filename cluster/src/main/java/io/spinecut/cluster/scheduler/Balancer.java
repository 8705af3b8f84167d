package io.spinecut.cluster.scheduler;

import java.util.Collection;

/**
 * Chooses a copy for each task so that the workers finish together. Every task starts on the copy
 * that is likeliest to be cached, and leaves it only to relieve a worker that would finish late.
 */
final class Balancer {
  private static final int PASSES = 6;

  private Balancer() {}

  /**
   * Sets each slot's {@code chosen}, which holds the preferred copy at first.
   *
   * @param slack how far past the ideal finish a worker may be, as a share, and keep its tasks
   * @param tolerated the load that it keeps in any case
   */
  static void balance(Slot[] slots, Collection<Share> shares, double slack, long tolerated) {
    double cost = 0;
    for (Slot slot : slots) {
      if (slot.copies[slot.chosen].distrust() > 0) {
        slot.chosen = slot.bestUntried();
      }
      Share share = slot.copies[slot.chosen];
      share.load = slot.finishOn(share);
      cost += slot.cost;
    }
    double speed = 0;
    for (Share share : shares) {
      speed += share.distrust() > 0 ? 0 : 1 / share.pace;
    }
    double limit = Math.max(cost / speed * (1 + slack), (double) tolerated);
    boolean moved = true;
    for (int pass = 0; pass < PASSES && moved; pass++) {
      moved = false;
      for (Slot slot : slots) {
        moved |= relieve(slot, limit, slack);
      }
    }
    shares.forEach(share -> share.load = 0);
  }

  private static boolean relieve(Slot slot, double limit, double slack) {
    Share from = slot.copies[slot.chosen];
    if (from.load <= limit) {
      return false;
    }
    double latest = from.load - Math.max(slack, 0.25) * slot.cost * from.pace;
    int best = -1;
    for (int copy = 0; copy < slot.copies.length; copy++) {
      Share share = slot.copies[copy];
      if (share.distrust() <= from.distrust()
          && slot.finishWithReading(copy) < latest
          && (best < 0 || slot.isBetter(copy, best))) {
        best = copy;
      }
    }
    if (best < 0) {
      return false;
    }
    Share to = slot.copies[best];
    from.load -= slot.cost * from.pace;
    to.load = slot.finishOn(to);
    slot.chosen = best;
    return true;
  }
}
