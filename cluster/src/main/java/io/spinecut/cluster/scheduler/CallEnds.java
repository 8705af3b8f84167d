package io.spinecut.cluster.scheduler;

/** Counts a query's calls as they end, to tell whether the workers have work to spare. */
final class CallEnds {
  private int all;
  private int busy;

  /** {@code othersWait} is as {@link Batch#busy}. */
  synchronized void add(boolean othersWait) {
    all++;
    busy += othersWait ? 1 : 0;
  }

  synchronized double busyShare() {
    return all == 0 ? 0 : (double) busy / all;
  }
}
