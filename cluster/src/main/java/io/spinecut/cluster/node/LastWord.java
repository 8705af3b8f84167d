package io.spinecut.cluster.node;

import static java.nio.file.StandardWatchEventKinds.ENTRY_CREATE;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a process speak before it ends by its own fault. A crashing JVM first creates its report,
 * and its other threads run on while it writes that. journal/running-out-of-heap.md has the rest.
 */
final class LastWord {
  private static final Logger LOG = LoggerFactory.getLogger(LastWord.class);

  /** Time for the word to leave the process. */
  private static final Duration SENDING = Duration.ofSeconds(1);

  private static volatile @Nullable Runnable word;

  private LastWord() {}

  /** Has this run if the JVM crashes, or if {@link #say} is called. */
  static void prepare(Runnable last) {
    word = last;
    Path report = report();
    try {
      WatchService watch = report.getFileSystem().newWatchService();
      var _ = report.resolveSibling(".").register(watch, ENTRY_CREATE);
      Thread.ofPlatform()
          .daemon()
          .name("last-word")
          .start(() -> await(watch, report.getFileName(), last));
    } catch (IOException e) {
      LOG.warn("a crash of this JVM will look like a kill: {}", e.toString());
    }
  }

  /** For a process that is about to halt. */
  static void say() {
    if (word instanceof Runnable last) {
      last.run();
      LockSupport.parkNanos(SENDING.toNanos());
    }
  }

  private static void await(WatchService watch, Path name, Runnable last) {
    try {
      while (true) {
        WatchKey key = watch.take();
        for (var event : key.pollEvents()) {
          if (name.equals(event.context())) {
            last.run();
          }
        }
        key.reset();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Where HotSpot would write it. */
  private static Path report() {
    String pid = Long.toString(ProcessHandle.current().pid());
    String option =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption("ErrorFile")
            .getValue();
    String usual = "hs_err_pid" + pid + ".log";
    Path wanted = Path.of(option.isEmpty() ? usual : option.replace("%p", pid)).toAbsolutePath();
    return Files.isWritable(wanted.resolveSibling(".")) ? wanted : Path.of("/tmp", usual);
  }
}
