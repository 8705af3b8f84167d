package io.spinecut.results.store;

import java.util.List;

/**
 * A shelf on which a table stays as {@linkplain StoredTable#runs sorted runs}. That saves writing
 * it again, where its only reader merges {@link KeyRange}s itself.
 */
public record RunShelf(Shelf shelf) implements Shelf {
  @Override
  public byte[] address() {
    return shelf.address();
  }

  @Override
  public String put(byte[] content, boolean lasting) {
    return shelf.put(content, lasting);
  }

  @Override
  public byte[] read(Extent extent) {
    return shelf.read(extent);
  }

  @Override
  public List<Run> merge(List<Merge> merges) {
    return shelf.merge(merges);
  }
}
