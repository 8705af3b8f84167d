package io.spinecut.cluster.derive;

import io.spinecut.results.store.Extent;
import io.spinecut.results.store.Merge;
import io.spinecut.results.store.Run;
import io.spinecut.results.store.Shelf;
import java.util.List;

/**
 * Calls {@code pause} before each transfer. A task makes hundreds, and they run on the network's
 * threads at both ends, which queries need too and which can't be paused themselves.
 */
record PausingShelf(Shelf shelf, Runnable pause) implements Shelf {
  @Override
  public byte[] address() {
    return shelf.address();
  }

  @Override
  public byte[] ownAddress() {
    return shelf.ownAddress();
  }

  @Override
  public String put(byte[] content, boolean lasting) {
    pause.run();
    return shelf.put(content, lasting);
  }

  @Override
  public long homeOf(Run run) {
    return shelf.homeOf(run);
  }

  @Override
  public byte[] read(Extent extent) {
    pause.run();
    return shelf.read(extent);
  }

  @Override
  public List<Run> merge(List<Merge> merges) {
    return shelf.merge(merges);
  }
}
