package io.spinecut.cluster.security;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.spinecut.cluster.io.DurableFiles;
import io.spinecut.tree.error.SpinecutException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Who did what on this coordinator: one JSON object a line, and one file a day (UTC). One thread
 * has the file, so a disk that hangs holds up no request for long.
 */
public final class AuditLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** How long a request waits for its line, which is therefore written before the reply. */
  private static final Duration PATIENCE = Duration.ofMillis(500);

  /** How long a change waits for its line to be synced, before it is refused. */
  private static final Duration SYNC_PATIENCE = Duration.ofSeconds(5);

  /** The lines that can wait for a slow disk. */
  private static final int BACKLOG_BYTES = 8 << 20;

  /** Room for the three longest expressions of a {@code nest}, so every text that runs is whole. */
  private static final int MOST_CHARACTERS = 50_000;

  private static final int MOST_ITEMS = 1_000;

  /** How long a line that nobody waits for stays unsynced, so that many share a sync. */
  private static final Duration SYNC_DELAY = Duration.ofSeconds(1);

  private final Path dir;
  private final InstantSource clock;
  private final Sync sync;
  private final Duration syncDelay;
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("audit").factory());

  /** Its one thread ends when idle. */
  private final Executor syncer =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("audit-sync").factory());

  /** The days whose files have a sync to come. */
  private final Set<LocalDate> unsynced = ConcurrentHashMap.newKeySet();

  /** By day, the next sync, which all changes share that are written before it begins. */
  private final Map<LocalDate, CompletableFuture<Boolean>> nextSyncs = new ConcurrentHashMap<>();

  /** The last line that a change waited for in vain. Until that is settled, no change waits. */
  private volatile CompletableFuture<Boolean> overdue = CompletableFuture.completedFuture(true);

  private final Semaphore room = new Semaphore(BACKLOG_BYTES);
  private final AtomicLong failures = new AtomicLong();

  /** Set from a wait in vain until the writer gets on. Meanwhile nobody waits. */
  private volatile boolean stalled;

  private @Nullable LocalDate day;
  private @Nullable OutputStream out;
  private @Nullable Object openKey;

  interface Sync {
    void of(Path path) throws IOException;
  }

  public AuditLog(Path dir, InstantSource clock) {
    this(dir, clock, DurableFiles::sync, SYNC_DELAY);
  }

  AuditLog(Path dir, InstantSource clock, Sync sync, Duration syncDelay) {
    this.syncDelay = syncDelay;
    this.sync = sync;
    this.dir = dir;
    this.clock = clock;
  }

  /** A line that can't be written, or finds no room to wait, is counted. It fails no request. */
  public void record(Map<String, Object> fields) {
    var _ = append(clock.instant(), fields);
  }

  /**
   * Returns only once the line would outlast a power cut, and otherwise throws a retryable error.
   * Other lines don't wait for its sync.
   */
  public void recordDurably(Map<String, Object> fields) {
    if (!overdue.isDone() || !isSyncedInTime(fields)) {
      throw SpinecutException.unavailable(
          "AUDIT_UNAVAILABLE",
          "this coordinator can't write its audit log, so the request has not started; try again, or ask another");
    }
  }

  private boolean isSyncedInTime(Map<String, Object> fields) {
    Instant now = clock.instant();
    CompletableFuture<Boolean> synced =
        append(now, fields)
            .thenCompose(written ->
                written ? nextSync(dayOf(now)) : CompletableFuture.completedFuture(false));
    boolean isSynced =
        synced
            .copy()
            .completeOnTimeout(false, SYNC_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
            .join();
    if (!synced.isDone()) {
      overdue = synced;
      LOG.error("the audit log in {} hangs, so changes are refused", dir);
    }
    return isSynced;
  }

  /** Tells whether the line was written, which may be after this has returned. */
  private CompletableFuture<Boolean> append(Instant now, Map<String, Object> fields) {
    byte[] line = line(now, fields);
    CompletableFuture<Boolean> written = new CompletableFuture<>();
    if (!room.tryAcquire(line.length) || !perform(() -> written.complete(write(now, line)))) {
      failures.incrementAndGet();
      written.complete(false);
    }
    return written;
  }

  private CompletableFuture<Boolean> nextSync(LocalDate today) {
    return nextSyncs.computeIfAbsent(
        today,
        _ ->
            CompletableFuture.supplyAsync(
                () -> {
                  nextSyncs.remove(today);
                  return sync(today);
                },
                syncer));
  }

  private boolean sync(LocalDate today) {
    try {
      if (Files.isRegularFile(fileOf(today))) {
        sync.of(fileOf(today));
        sync.of(dir);
      }
      return true;
    } catch (IOException e) {
      failures.incrementAndGet();
      LOG.error("cannot sync the audit log in {}: {}", dir, e.toString());
      return false;
    }
  }

  private static LocalDate dayOf(Instant time) {
    return LocalDate.ofInstant(time, ZoneOffset.UTC);
  }

  private Path fileOf(LocalDate date) {
    return dir.resolve(date + ".jsonl");
  }

  public long failures() {
    return failures.get();
  }

  private static byte[] line(Instant now, Map<String, Object> fields) {
    Map<String, Object> event = new LinkedHashMap<>();
    event.put("time", now.toString());
    fields.forEach((name, value) -> event.put(name, capped(value)));
    try {
      byte[] json = MAPPER.writeValueAsBytes(event);
      byte[] line = Arrays.copyOf(json, json.length + 1);
      line[json.length] = '\n';
      return line;
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A refused request can be of megabytes, and a full log stops all changes. */
  private static Object capped(Object value) {
    return switch (value) {
      case String text when text.codePointCount(0, text.length()) > MOST_CHARACTERS ->
          text.substring(0, text.offsetByCodePoints(0, MOST_CHARACTERS))
              + "… (%d characters in all)".formatted(text.codePointCount(0, text.length()));
      case Collection<?> items when items.size() > MOST_ITEMS ->
          Stream.concat(
                  items.stream().limit(MOST_ITEMS),
                  Stream.of("… (%d in all)".formatted(items.size())))
              .toList();
      default -> value;
    };
  }

  /** Gives the writer some work, and waits a while for it. Returns false if the log is closed. */
  private boolean perform(Runnable work) {
    CountDownLatch done = new CountDownLatch(1);
    try {
      writer.execute(() -> {
        work.run();
        stalled = false;
        done.countDown();
      });
      if (!stalled && !done.await(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)) {
        stalled = true;
      }
    } catch (RejectedExecutionException closed) {
      return false;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return true;
  }

  private boolean write(Instant time, byte[] line) {
    try {
      LocalDate today = dayOf(time);
      file(today).write(line);
      syncSoon(today);
      return true;
    } catch (IOException e) {
      failures.incrementAndGet();
      LOG.error("cannot write the audit log in {}: {}", dir, e.toString());
      closeFile();
      return false;
    } finally {
      room.release(line.length);
    }
  }

  private void syncSoon(LocalDate today) {
    if (unsynced.add(today)) {
      CompletableFuture.delayedExecutor(syncDelay.toMillis(), TimeUnit.MILLISECONDS, syncer)
          .execute(() -> {
            unsynced.remove(today);
            var _ = sync(today);
          });
    }
  }

  private OutputStream file(LocalDate today) throws IOException {
    if (out == null
        || !today.equals(day)
        || openKey == null
        || !openKey.equals(keyOf(fileOf(today)))) {
      closeFile();
      if (!Files.isDirectory(dir)) {
        Files.createDirectories(
            dir,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        DurableFiles.sync(dir.resolve(".."));
      }
      Path file = fileOf(today);
      if (Files.isRegularFile(file)) {
        dropTornLine(file);
      }
      out = new FileOutputStream(file.toFile(), true);
      day = today;
      openKey = keyOf(file);
    }
    return out;
  }

  /** It changes when an operator collects the file, and removes or replaces it. */
  private static @Nullable Object keyOf(Path file) throws IOException {
    try {
      return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
    } catch (NoSuchFileException collected) {
      return null;
    }
  }

  /** A full disk or a power cut can leave part of a line, to which the next would be joined. */
  private static void dropTornLine(Path file) {
    try (var lines = new RandomAccessFile(file.toFile(), "rw")) {
      long end = lines.length();
      for (; end > 0; end--) {
        lines.seek(end - 1);
        if (lines.read() == '\n') {
          break;
        }
      }
      lines.setLength(end);
    } catch (IOException e) {
      // An operator may allow only appending.
      LOG.warn("cannot check the last line of {}: {}", file, e.toString());
    }
  }

  private void closeFile() {
    try {
      if (out != null) {
        out.close();
      }
    } catch (IOException e) {
      LOG.error("cannot close the audit log in {}: {}", dir, e.toString());
    }
    out = null;
  }

  @Override
  public void close() {
    var _ = perform(this::closeFile);
    writer.shutdown();
  }
}
