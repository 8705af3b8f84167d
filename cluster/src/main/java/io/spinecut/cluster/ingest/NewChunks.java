package io.spinecut.cluster.ingest;

import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.ingest.proto.Product;
import io.spinecut.cluster.storage.proto.Target;
import io.spinecut.tree.spine.Manifest;
import java.util.List;

/** What a {@link Conversion} writes. */
sealed interface NewChunks permits PurgedChunks, ReformattedChunks, RepackedChunks {
  /**
   * For each group, of which there is one at least: its preferred disks, and the bytes it replaces.
   */
  List<Group> homes();

  int count();

  /** Whether every attempt writes the same, so that it can go on from another's checkpoints. */
  boolean isRepeatable();

  /** What a chunk counts against the limit on background work: about the bytes it is made from. */
  long throttledBytes(int chunk);

  /** Has a worker write a chunk, and check it against what it was made from. */
  Product make(int chunk, Member worker, Target target);

  /** The reports may not fit the heap together. */
  Manifest manifest(List<byte[]> reports);
}
