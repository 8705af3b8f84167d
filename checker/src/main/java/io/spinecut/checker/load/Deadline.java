package io.spinecut.checker.load;

import io.spinecut.checker.history.History;
import io.spinecut.checker.history.Promise;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Turns a hang into a broken promise. */
public final class Deadline {
  /** Generous, since it must hold on an overloaded host: this finds hangs, not slowness. */
  public static final Duration LIMIT = Duration.ofMinutes(3);

  private Deadline() {}

  /** Something that may block for ever. */
  public interface Work {
    void run() throws IOException, InterruptedException;
  }

  /** Says what is still wrong, or nothing once all is well. */
  public interface Trouble {
    Optional<String> look() throws IOException, InterruptedException;
  }

  /** Records, and returns, whether the work ended in time. */
  public static boolean observe(
      History history, Promise promise, String what, Duration limit, Work work)
      throws InterruptedException {
    ExecutorService thread = Executors.newSingleThreadExecutor();
    try {
      thread
          .submit(() -> {
            work.run();
            return what;
          })
          .get(limit.toMillis(), TimeUnit.MILLISECONDS);
      return history.observe(promise, true, what);
    } catch (TimeoutException e) {
      return history.observe(promise, false, what + ": not within " + limit.toSeconds() + " s");
    } catch (ExecutionException e) {
      throw new IllegalStateException(what, e);
    } finally {
      thread.shutdownNow();
    }
  }

  /** Records, and returns, whether the trouble went away in time. */
  public static boolean await(History history, Promise promise, String when, Trouble trouble)
      throws IOException, InterruptedException {
    long start = history.now();
    while (true) {
      Optional<String> left = trouble.look();
      long millis = (history.now() - start) / 1_000;
      if (left.isEmpty() || millis > LIMIT.toMillis()) {
        return history.observe(
            promise, left.isEmpty(), millis + " ms " + when + ": " + left.orElse("well"));
      }
      Thread.sleep(300);
    }
  }
}
