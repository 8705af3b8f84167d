package io.spinecut.cluster.scheduler;

import java.util.List;
import java.util.Set;

/** A version's chunks, whose copies on some workers are the last to be tried. */
public record Avoiding(Locations all, Set<String> avoided) implements Locations {
  @Override
  public void refresh() {
    all.refresh();
  }

  @Override
  public String upload() {
    return all.upload();
  }

  @Override
  public String segment(int chunk) {
    return all.segment(chunk);
  }

  @Override
  public int fileShift(int chunk) {
    return all.fileShift(chunk);
  }

  @Override
  public int checksum(int chunk) {
    return all.checksum(chunk);
  }

  @Override
  public long cost(int chunk) {
    return all.cost(chunk);
  }

  @Override
  public List<Holder> holders(int chunk) {
    return all.holders(chunk);
  }

  @Override
  public boolean avoids(String worker) {
    return avoided.contains(worker);
  }
}
