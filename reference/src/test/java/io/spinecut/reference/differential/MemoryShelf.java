package io.spinecut.reference.differential;

import io.spinecut.results.store.Extent;
import io.spinecut.results.store.Merge;
import io.spinecut.results.store.Run;
import io.spinecut.results.store.Shelf;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** A shelf on the heap, which only the driver reaches. */
final class MemoryShelf implements Shelf {
  private final Map<String, byte[]> files = new ConcurrentHashMap<>();

  @Override
  public byte[] address() {
    return new byte[1];
  }

  @Override
  public String put(byte[] content, boolean lasting) {
    String name = UUID.randomUUID().toString();
    files.put(name, content);
    return name;
  }

  @Override
  public byte[] read(Extent extent) {
    byte[] file = Objects.requireNonNull(files.get(extent.file()));
    return Arrays.copyOfRange(file, extent.offset(), extent.offset() + extent.length());
  }

  @Override
  public List<Run> merge(List<Merge> merges) {
    return merges.stream().map(merge -> merge.run(this)).toList();
  }
}
