package io.spinecut.cluster.storage.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Holdings;
import io.spinecut.cluster.storage.WorkerStore;
import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A holding's folder is deleted under its worker. */
final class DeletedFolderTest {
  @Test
  void theNextCopyInItSurvivesAPowerCut() throws IOException {
    var disk = new SimulatedDisk();
    byte[] content = {1};
    FileName name = FileName.of(FileName.Kind.MANIFEST, 0, content);
    String folder = "holdings/ab-2-0";
    try (var store = WorkerStore.open(disk, new Random(1), 0)) {
      var target = Holdings.target(store.diskId(), Holdings.of("ab", 2, 0));
      store.write(target, name, out -> out.write(content));
      disk.delete(folder + "/" + name);
      disk.delete(folder);
      disk.syncFolder(WorkerStore.HOLDINGS);

      store.write(target, name, out -> out.write(content));
    }

    disk.restore(disk.durable());
    assertThat(disk.paths()).contains(folder + "/" + name);
  }
}
