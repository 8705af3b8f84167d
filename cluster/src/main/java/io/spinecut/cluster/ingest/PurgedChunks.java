package io.spinecut.cluster.ingest;

import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.ingest.proto.Product;
import io.spinecut.cluster.storage.proto.Target;
import io.spinecut.tree.spine.Manifest;
import io.spinecut.tree.splice.Update;
import java.util.List;

/** A purge's rewrite of every chunk. Each goes to the disks of the one whose place it takes. */
record PurgedChunks(StoredChunks old, Update plan, List<NewFiles.Maker> makers)
    implements NewChunks {
  @Override
  public List<Group> homes() {
    return plan.revisions().stream()
        .map(task ->
            Group.newBuilder()
                .addAllDisks(old.folders(task.inputs().getFirst()).keySet())
                .setBytes(old.manifest().chunkBytes(task.inputs().getFirst()))
                .build())
        .toList();
  }

  @Override
  public int count() {
    return makers.size();
  }

  /** A compaction between two attempts changes the plan. */
  @Override
  public boolean isRepeatable() {
    return false;
  }

  /** A user waits for it, and appends do too. */
  @Override
  public long throttledBytes(int chunk) {
    return 0;
  }

  @Override
  public Product make(int chunk, Member worker, Target target) {
    return makers.get(chunk).apply(worker, target);
  }

  @Override
  public Manifest manifest(List<byte[]> reports) {
    return plan.finishAnew(reports);
  }
}
