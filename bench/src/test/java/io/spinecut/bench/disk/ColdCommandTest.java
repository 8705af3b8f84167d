package io.spinecut.bench.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spinecut.bench.Bench;
import io.spinecut.cli.output.Terminal;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ColdCommandTest {
  @TempDir private Path dir;

  @Test
  void answersAreRightOnEvictedFiles() {
    assertThat(
            run(
                "cold --megabytes 3 --chunk-megabytes 1 --forms C1 --runs 1 --designs faults,planned"))
        .containsPattern("\nC1 +planned( +[0-9.]+){8}\n");
  }

  @Test
  void answersAreRightOnCopiesBesideAnIngest() {
    assertThat(run("scarce --megabytes 3 --forms C1 --copies 2 --queries 5 --ingest-megabytes 1"))
        .containsPattern("\nothers +5( +[0-9.,]+){4}\n");
  }

  private String run(String line) {
    assumeTrue(Files.isReadable(Path.of("/proc/self/io")), "it needs Linux's counts");
    var out = new ByteArrayOutputStream();
    var err = new ByteArrayOutputStream();
    var terminal =
        new Terminal(
            InputStream.nullInputStream(), out, new PrintStream(err, true, UTF_8), Map.of(), false);
    int status = Bench.run(terminal, (line + " --dir=" + dir).split(" "));
    assumeFalse(err.toString(UTF_8).contains("stays in memory"), "the folder is not on a disk");
    assertThat(status).as(err.toString(UTF_8)).isZero();
    return out.toString(UTF_8);
  }
}
