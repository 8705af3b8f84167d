package io.spinecut.cluster.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.util.concurrent.Uninterruptibles;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuditLogTest {
  private static final Duration NEVER = Duration.ofDays(1);

  @ParameterizedTest
  @ValueSource(strings = {"", "{}\n"})
  void aLineThatAFullDiskCutShortIsRemovedBeforeTheNext(String whole, @TempDir Path dir)
      throws IOException {
    Path file = Files.createSymbolicLink(dir.resolve("1970-01-01.jsonl"), Path.of("/dev/full"));
    try (AuditLog log = new AuditLog(dir, InstantSource.fixed(Instant.EPOCH))) {
      log.record(Map.of("user", "ada"));
      await(() -> log.failures() == 1);
      Files.delete(file);
      Files.writeString(file, whole + "{\"query\":\"" + "x".repeat(20_000));
      log.record(Map.of("user", "bo"));
      await(() -> Files.readString(file).contains("bo") || log.failures() > 1);
    }
    assertThat(file).hasContent(whole + "{\"time\":\"1970-01-01T00:00:00Z\",\"user\":\"bo\"}\n");
  }

  @Test
  void aLineIsCappedButHasEveryQueryThatCanRun(@TempDir Path dir) throws IOException {
    String longest = "😀".repeat(3 * 16_384);
    try (AuditLog log = new AuditLog(dir, InstantSource.fixed(Instant.EPOCH))) {
      log.record(Map.of("query", "x".repeat(9_000_000)));
      log.record(Map.of("versions", Collections.nCopies(1_000_000, 7)));
      log.record(Map.of("query", longest));
    }

    List<String> lines = Files.readAllLines(dir.resolve("1970-01-01.jsonl"));
    assertThat(lines.get(0)).hasSizeLessThan(51_000).contains("9000000 characters in all");
    assertThat(lines.get(1)).hasSizeLessThan(3_000).contains("1000000 in all");
    assertThat(new ObjectMapper().readTree(lines.get(2)).path("query").asText()).isEqualTo(longest);
  }

  @Test
  void aChangesLineIsSyncedWithItsFolder(@TempDir Path dir) {
    Set<String> synced = ConcurrentHashMap.newKeySet();
    AuditLog.Sync noting = path -> synced.add(path.equals(dir) ? "folder" : Files.readString(path));
    try (AuditLog log = new AuditLog(dir, InstantSource.fixed(Instant.EPOCH), noting, NEVER)) {
      log.recordDurably(Map.of("user", "ada"));
    }
    assertThat(synced).contains("folder").anyMatch(it -> it.contains("ada"));
  }

  @Test
  void everyLineIsSyncedThoughNoChangeFollows(@TempDir Path dir) {
    Set<String> synced = ConcurrentHashMap.newKeySet();
    AuditLog.Sync noting = path -> synced.add(path.equals(dir) ? "folder" : Files.readString(path));
    var now = new AtomicReference<>(Instant.EPOCH);
    try (AuditLog log = new AuditLog(dir, now::get, noting, Duration.ofMillis(50))) {
      for (String user : List.of("ada", "bob", "cyd")) {
        log.record(Map.of("user", user + " late"));
        now.set(now.get().plus(Duration.ofDays(user.equals("bob") ? 1 : 0)));
        log.record(Map.of("user", user + " early"));
        await(() ->
            Stream.of("folder", user + " late", user + " early")
                .allMatch(line -> synced.stream().anyMatch(it -> it.contains(line))));
      }
    }
  }

  @Test
  void everyChangesLineIsSyncedBeforeItGoesOnThoughTheDiskIsSlow(@TempDir Path dir) {
    Set<String> synced = ConcurrentHashMap.newKeySet();
    AuditLog.Sync slow =
        path -> {
          if (!path.equals(dir)) {
            String content = Files.readString(path);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(700));
            synced.add(content);
          }
        };
    try (AuditLog log = new AuditLog(dir, InstantSource.fixed(Instant.EPOCH), slow, NEVER)) {
      IntStream.range(0, 100)
          .mapToObj(number -> "user " + number + ".")
          .gather(
              Gatherers.mapConcurrent(
                  100,
                  user -> {
                    log.recordDurably(Map.of("user", user));
                    return synced.stream().anyMatch(it -> it.contains(user));
                  }))
          .forEach(wasSynced -> assertThat(wasSynced).isTrue());
    }
  }

  @Test
  void aChangeIsRefusedIfItsLineCannotBeWritten(@TempDir Path dir) throws IOException {
    Path file = Files.createSymbolicLink(dir.resolve("1970-01-01.jsonl"), Path.of("/dev/full"));
    try (AuditLog log = new AuditLog(dir, InstantSource.fixed(Instant.EPOCH))) {
      assertThat(letsAChangeStart(log)).isFalse();
      Files.delete(file);
      await(() -> letsAChangeStart(log));
    }
  }

  @Test
  void orIfItsSyncFails(@TempDir Path dir) {
    AuditLog.Sync failing =
        _ -> {
          throw new IOException("planted");
        };
    try (AuditLog log = new AuditLog(dir, InstantSource.fixed(Instant.EPOCH), failing, NEVER)) {
      assertThat(letsAChangeStart(log)).isFalse();
      await(() -> log.failures() == 1);
    }
  }

  @Test
  void whileASyncHangsChangesAreRefusedAndOtherLinesGoOn(@TempDir Path dir) {
    var thawed = new CompletableFuture<Boolean>();
    Path file = dir.resolve("1970-01-01.jsonl");
    try (AuditLog log =
        new AuditLog(dir, InstantSource.fixed(Instant.EPOCH), _ -> thawed.join(), NEVER)) {
      assertThat(letsAChangeStart(log)).isFalse();
      assertThat(letsAChangeStart(log)).isFalse();
      log.record(Map.of("user", "reader"));
      await(() -> Files.readString(file).contains("reader"));
      assertThat(file).content().hasLineCount(2);
      thawed.complete(true);
      await(() -> letsAChangeStart(log));
    }
  }

  private static boolean letsAChangeStart(AuditLog log) {
    try {
      log.recordDurably(Map.of("user", "ada"));
      return true;
    } catch (SpinecutException refusal) {
      assertThat(refusal.code()).isEqualTo("AUDIT_UNAVAILABLE");
      return false;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void linesGoOnAfterTodaysFileIsCollected(boolean isReplaced, @TempDir Path dir)
      throws IOException {
    Path file = dir.resolve("1970-01-01.jsonl");
    try (AuditLog log = new AuditLog(dir, InstantSource.fixed(Instant.EPOCH))) {
      log.record(Map.of("user", "ada"));
      await(() -> Files.exists(file) && Files.size(file) > 0);
      Files.delete(file);
      if (isReplaced) {
        Files.createFile(file);
      }
      log.record(Map.of("user", "bo"));
      await(() -> Files.exists(file) && Files.size(file) > 0);
    }
    assertThat(file).hasContent("{\"time\":\"1970-01-01T00:00:00Z\",\"user\":\"bo\"}\n");
  }

  /** A request waits only briefly for its line, and this machine may be busy. */
  private static void await(Callable<Boolean> condition) {
    assertTimeoutPreemptively(
        Duration.ofMinutes(1),
        () -> {
          while (!condition.call()) {
            Thread.sleep(10);
          }
        });
  }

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
