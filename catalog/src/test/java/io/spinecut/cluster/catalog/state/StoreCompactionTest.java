package io.spinecut.cluster.catalog.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreCompactionTest {
  /** It repeats nothing, so compression leaves it as it is. */
  private static final String SECRET = "q7Zk-w3Xv";

  @Test
  void aDeletedValueStaysInSnapshotsUntilTheStoreIsCompacted(@TempDir Path dir) throws IOException {
    RocksStore.loadLibrary(dir.resolve("lib"));
    ByteString key = ByteString.copyFromUtf8("key");
    try (RocksStore store = RocksStore.open(dir.resolve("store"))) {
      store.put(key, ByteString.copyFromUtf8(SECRET));
      store.checkpoint(dir.resolve("first"));
      store.delete(key);
      store.checkpoint(dir.resolve("deleted"));
      store.compact();
      store.checkpoint(dir.resolve("compacted"));
    }

    assertThat(content(dir.resolve("deleted"))).contains(SECRET);
    assertThat(content(dir.resolve("compacted")) + content(dir.resolve("store")))
        .doesNotContain(SECRET);
  }

  private static String content(Path folder) throws IOException {
    var all = new StringBuilder();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        all.append(Files.readString(file, ISO_8859_1));
      }
    }
    return all.toString();
  }
}
