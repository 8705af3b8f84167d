package io.spinecut.cluster.storage;

import java.time.Duration;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Background work that repeats until it is closed, whatever it throws, while there is heap. */
public final class Chore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Chore.class);

  private static final long COMPLAINT_NANOS = Duration.ofSeconds(10).toNanos();

  private final Thread thread;
  private volatile boolean closed;

  /** Runs the work after {@code delay}, and then with {@code interval} between runs. */
  public Chore(String name, Duration delay, Duration interval, Runnable work) {
    this(name, delay, _ -> interval, work);
  }

  /** The same, where {@code rest} gives the wait after a run from the time that the run took. */
  public Chore(String name, Duration delay, UnaryOperator<Duration> rest, Runnable work) {
    thread = Thread.ofVirtual().name(name).unstarted(() -> repeat(name, delay, rest, work));
    thread.start();
  }

  private void repeat(String name, Duration delay, UnaryOperator<Duration> rest, Runnable work) {
    long started = 0;
    long complained = System.nanoTime() - COMPLAINT_NANOS;
    for (Duration wait = delay;
        !closed;
        wait = rest.apply(Duration.ofNanos(System.nanoTime() - started))) {
      try {
        Thread.sleep(wait);
        started = System.nanoTime();
        work.run();
      } catch (InterruptedException e) {
        return;
      } catch (OutOfMemoryError endsTheNode) {
        throw endsTheNode;
      } catch (RuntimeException | Error e) {
        if (!closed && System.nanoTime() - complained >= COMPLAINT_NANOS) {
          complained = System.nanoTime();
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
