package io.spinecut.results.store;

import java.util.List;

/** The shelf of a process that can reach none. Its piles carry all of their rows. */
public enum NoShelf implements Shelf {
  INSTANCE;

  public static final Opener OPENER = _ -> INSTANCE;

  @Override
  public byte[] address() {
    return Block.NOTHING;
  }

  @Override
  public String put(byte[] content, boolean lasting) {
    throw new UnsupportedOperationException();
  }

  @Override
  public byte[] read(Extent extent) {
    throw new UnsupportedOperationException();
  }

  @Override
  public List<Run> merge(List<Merge> merges) {
    throw new UnsupportedOperationException();
  }
}
