package io.spinecut.cluster.catalog.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.state.RocksStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotsTest {
  /** A second file system stands in for one that has no hard links. */
  @Test
  void aSnapshotOpensWhereItsFilesCannotBeLinked(@TempDir Path dir) throws IOException {
    Path memory = Path.of("/dev/shm");
    assumeTrue(Files.isWritable(memory));
    ByteString key = ByteString.copyFromUtf8("key");
    Snapshots snapshots = new Snapshots(dir.resolve("snapshots"));
    RocksStore.loadLibrary(dir.resolve("lib"));
    try (RocksStore store = RocksStore.open(dir.resolve("store"))) {
      store.put(key, key);
      snapshots.save(store, TermIndex.valueOf(1, 1));
    }
    Path copy = Files.createTempDirectory(memory, "spinecut-");
    try (RocksStore store = snapshots.openLatest(copy)) {
      assertThat(store.get(key)).isEqualTo(key);
    } finally {
      FileUtils.deleteFully(copy);
    }
  }
}
