package io.spinecut.cluster.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class AuditLogTest {
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aDiskThatHangsHoldsUpNoRequestAndEachLineIsWrittenLaterOrCounted(@TempDir Path dir)
      throws IOException, InterruptedException {
    Path pipe = dir.resolve("1970-01-01.jsonl");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    AuditLog log = new AuditLog(dir, InstantSource.fixed(Instant.EPOCH));
    try (log) {
      for (int request = 0; request < 200; request++) {
        log.record(Map.of("query", "x".repeat(100_000)));
      }
    }

    assertThat(log.failures()).isBetween(1L, 150L);
    try (InputStream written = Files.newInputStream(pipe)) {
      assertThat(new String(written.readAllBytes(), UTF_8).lines().count() + log.failures())
          .isEqualTo(200);
    }
  }
}
