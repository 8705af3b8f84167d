package io.spinecut.cluster.results;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.junit.jupiter.api.Test;

class ArrowToParquetTest {
  @Test
  void aSourceThatFailsLeavesNoThreads() throws IOException, InterruptedException {
    byte[] rows = severalRowGroups();
    Set<Thread> before = Thread.getAllStackTraces().keySet();
    Set<Thread> started = new HashSet<>();
    ArrowToParquet.Source failing =
        arrow -> {
          arrow.write(rows);
          started.addAll(Thread.getAllStackTraces().keySet());
          throw new IOException("a worker is lost");
        };

    assertThatIOException()
        .isThrownBy(() -> ArrowToParquet.convert(OutputStream.nullOutputStream(), failing))
        .withMessage("a worker is lost");

    started.removeIf(it -> before.contains(it) || !it.getName().startsWith("hardwood"));
    assertThat(started).isNotEmpty();
    for (Thread thread : started) {
      assertThat(thread.join(Duration.ofSeconds(30))).isTrue();
    }
  }

  private static byte[] severalRowGroups() throws IOException {
    int count = 1 << 20;
    var stream = new ByteArrayOutputStream();
    try (var first = new BigIntVector("a", ArrowFormat.MEMORY);
        var second = new BigIntVector("b", ArrowFormat.MEMORY);
        var table = VectorSchemaRoot.of(first, second);
        var writer = new ArrowStreamWriter(table, null, stream)) {
      for (int row = 0; row < count; row++) {
        first.setSafe(row, row);
        second.setSafe(row, -row);
      }
      table.setRowCount(count);
      writer.writeBatch();
    }
    return stream.toByteArray();
  }
}
