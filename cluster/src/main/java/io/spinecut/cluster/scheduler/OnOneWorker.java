package io.spinecut.cluster.scheduler;

import java.util.List;

/** A document whose chunks cost the same, and are all on one worker with one thread. */
public record OnOneWorker(String upload) implements Locations {
  private static final List<Holder> HOLDERS = List.of(new Holder("here", 1));

  @Override
  public int checksum(int chunk) {
    return 0;
  }

  @Override
  public long cost(int chunk) {
    return 1;
  }

  @Override
  public List<Holder> holders(int chunk) {
    return HOLDERS;
  }
}
