package io.spinecut.cluster.storage;

import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Background work that repeats until it is closed, whatever it throws. */
public final class Chore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Chore.class);

  private final Thread thread;
  private volatile boolean closed;

  /** Runs the work after {@code delay}, and then with {@code interval} between runs. */
  public Chore(String name, Duration delay, Duration interval, Runnable work) {
    thread = Thread.ofVirtual().name(name).unstarted(() -> repeat(name, delay, interval, work));
    thread.start();
  }

  private void repeat(String name, Duration delay, Duration interval, Runnable work) {
    for (Duration wait = delay; !closed; wait = interval) {
      try {
        Thread.sleep(wait);
        work.run();
      } catch (InterruptedException e) {
        return;
      } catch (RuntimeException e) {
        if (!closed) {
          LOG.warn("{} failed, and will run again: {}", name, e.toString());
        }
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }
}
