package io.spinecut.cluster.ingest;

import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.ingest.proto.ChunkCopies;
import io.spinecut.cluster.ingest.proto.ConvertRequest;
import io.spinecut.cluster.ingest.proto.Product;
import io.spinecut.cluster.storage.proto.Target;
import io.spinecut.tree.memory.Views;
import io.spinecut.tree.spine.ChunkReport;
import io.spinecut.tree.spine.Manifest;
import java.util.List;

/** Each chunk of a segment in an older format, in the newest and in the same group. */
record ReformattedChunks(StoredChunks old, List<Group> homes) implements NewChunks {
  @Override
  public int count() {
    return old.manifest().chunkCount();
  }

  @Override
  public boolean isRepeatable() {
    return true;
  }

  @Override
  public long throttledBytes(int chunk) {
    return old.manifest().chunkBytes(chunk);
  }

  @Override
  public Product make(int chunk, Member worker, Target target) {
    ChunkCopies copies = old.copies(chunk, worker);
    var request =
        ConvertRequest.newBuilder()
            .setTarget(target)
            .setFile(copies.getFile())
            .setOwn(copies.getOwn())
            .addAllSources(copies.getSourcesList());
    return old.services().network().ingest(worker.getAddress()).convert(request.build());
  }

  @Override
  public Manifest manifest(List<byte[]> reports) {
    return old.manifest().converted(Views.map(reports, ChunkReport::fromBytes));
  }
}
