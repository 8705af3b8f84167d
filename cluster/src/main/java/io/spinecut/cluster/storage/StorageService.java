package io.spinecut.cluster.storage;

import io.spinecut.cluster.storage.proto.FillRequest;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Inventory;
import io.spinecut.cluster.storage.proto.InventoryRequest;
import io.spinecut.cluster.storage.proto.Target;
import java.util.List;

/**
 * What other nodes ask of a worker's files. Every call blocks, may be repeated, and may take effect
 * even if it throws, or long after. Failures are retryable {@code SpinecutException}s.
 */
public interface StorageService {
  /** The most that one {@link #read} returns. */
  int BLOCK_BYTES = 1 << 20;

  /**
   * A block of a file, which the caller may recycle. It is unchecked: read whole files through
   * {@link Copies}.
   */
  byte[] read(Holding holding, FileName file, long offset);

  /** Has the worker check its copy, and set it aside if it is corrupt. */
  void check(Holding holding, FileName file);

  /** Returns once the file is durable on the target. */
  void write(Target target, FileName file, byte[] content);

  /**
   * Returns once every file is durable on the target, copying from the sources those that it lacks.
   * This one call replicates, confirms before a commit, repairs and rebalances.
   */
  void fill(FillRequest request);

  List<FileName> list(Holding holding);

  /** What is on the disk now, less the uploads that are just as the request expects. */
  Inventory inventory(InventoryRequest request);

  /** Deletes holdings that the catalog has given up for good. */
  void drop(List<Target> targets);

  /** Reaches the service of any worker. */
  interface Network {
    StorageService storage(String address);
  }
}
