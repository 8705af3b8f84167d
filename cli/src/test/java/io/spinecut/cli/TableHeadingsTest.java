package io.spinecut.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A table's heading should follow from its query, whichever rows it has. */
class TableHeadingsTest {
  @TempDir Path files;

  @Test
  void aColumnMayBeNamedNode() throws IOException {
    assertThat(csv(0)).isEqualTo("node\nx\n");
  }

  @Test
  @ExpectedToFail("k/80: an answer without rows doesn't say whether it lists nodes")
  void evenWithoutRows() throws IOException {
    assertThat(csv(1)).isEqualTo("node\n");
  }

  private String csv(int least) throws IOException {
    Path file = Files.writeString(files.resolve("a.csv"), "node,n\nx,1\n");
    String query = "for $r in /json/_[n > %d] return [$r/node]".formatted(least);
    return new Shell(Map.of(), "").run("eval", file.toString(), query, "-o", "csv").out();
  }
}
