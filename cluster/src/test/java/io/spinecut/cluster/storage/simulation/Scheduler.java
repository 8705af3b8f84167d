package io.spinecut.cluster.storage.simulation;

import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs blocking code one thread at a time, in an order that the seed alone decides. A thread runs
 * until it waits; then the clock jumps to the next thread that is due.
 */
public final class Scheduler {
  /** Unwinds the threads of a killed process. It is an Error, so that no handler sees it. */
  static final class Killed extends Error {
    private static final long serialVersionUID = 1;

    Killed() {
      super(null, null, false, false);
    }
  }

  private record Wakeup(long nanos, long order, Strand strand, long epoch) {}

  private static final class Strand {
    final Program process;
    final Semaphore turn = new Semaphore(0);
    long epoch;

    Strand(Program process) {
      this.process = process;
    }
  }

  final SplittableRandom random;
  private final PriorityQueue<Wakeup> due =
      new PriorityQueue<>(Comparator.comparingLong(Wakeup::nanos).thenComparingLong(Wakeup::order));
  private final List<Program> processes = new ArrayList<>();
  private final Program driver = new Program();
  private Strand running = new Strand(driver);
  private long nanos;
  private long steps;
  private @Nullable Throwable bug;

  public Scheduler(long seed) {
    random = new SplittableRandom(seed);
  }

  /** The thread that made the scheduler. */
  public Program driver() {
    return driver;
  }

  Program newProgram() {
    processes.add(new Program());
    return processes.getLast();
  }

  long nanos() {
    return nanos;
  }

  /** Differs between two runs that went differently. */
  String trace() {
    return steps + " steps in " + nanos + " ns";
  }

  /** Lets other threads run, for up to this long. */
  void dawdle(long mostNanos) {
    if (running.process != driver) {
      await(random.nextLong(mostNanos));
    }
  }

  /** Ends every thread, and throws what any of them threw that no failure explains. */
  public void finish() {
    processes.forEach(Program::kill);
    while (processes.stream().anyMatch(process -> !process.strands.isEmpty())) {
      await(1);
    }
    if (bug != null) {
      throw new AssertionError(bug);
    }
  }

  private void await(long delayNanos) {
    Strand self = running;
    self.process.requireAlive();
    wake(self, delayNanos);
    handOver();
    self.turn.acquireUninterruptibly();
    self.process.requireAlive();
  }

  private void wake(Strand strand, long delayNanos) {
    due.add(new Wakeup(nanos + delayNanos, steps++, strand, strand.epoch));
  }

  private void handOver() {
    while (true) {
      Wakeup next = due.remove();
      if (next.epoch == next.strand.epoch) {
        nanos = next.nanos;
        long paused = next.strand.process.pausedUntilNanos - nanos;
        if (paused <= 0) {
          next.strand.epoch++;
          running = next.strand;
          next.strand.turn.release();
          return;
        }
        wake(next.strand, paused);
      }
    }
  }

  /** One run of a node's program. */
  public final class Program implements Concurrency {
    private final Set<Strand> strands = new LinkedHashSet<>();
    private boolean alive = true;
    private long pausedUntilNanos;

    boolean isAlive() {
      return alive;
    }

    void requireAlive() {
      if (!alive) {
        throw new Killed();
      }
    }

    void kill() {
      alive = false;
      pausedUntilNanos = 0;
      strands.forEach(strand -> wake(strand, 0));
    }

    void pause(Duration time) {
      pausedUntilNanos = alive ? nanos + time.toNanos() : 0;
    }

    @Override
    public <T> Job<T> fork(Supplier<T> work) {
      running.process.requireAlive();
      Job<T> job = new Job<>();
      Strand strand = new Strand(this);
      strands.add(strand);
      wake(strand, random.nextLong(20_000));
      Thread.startVirtualThread(() -> {
        strand.turn.acquireUninterruptibly();
        job.run(this, work);
        strands.remove(strand);
        strand.epoch++;
        handOver();
      });
      return job;
    }

    @Override
    public void awaitAny(Collection<? extends Pending<?>> pending, Duration limit) {
      if (pending.stream().noneMatch(Pending::isDone)) {
        Strand self = running;
        pending.forEach(it -> ((Job<?>) it).waiting.add(self));
        try {
          await(limit.toNanos());
        } finally {
          pending.forEach(it -> ((Job<?>) it).waiting.remove(self));
        }
      }
    }

    @Override
    public void sleep(Duration time) {
      await(time.toNanos());
    }

    @Override
    public long nanoTime() {
      return nanos;
    }
  }

  /** Work on a simulated thread. One whose process is killed fails as a broken call does. */
  final class Job<T> implements Concurrency.Pending<T> {
    private final List<Strand> waiting = new ArrayList<>();
    private @Nullable Supplier<T> outcome;

    private void run(Program process, Supplier<T> work) {
      try {
        process.requireAlive();
        T result = work.get();
        outcome = () -> result;
      } catch (SpinecutException e) {
        bug = bug == null && e.kind() == SpinecutException.Kind.INTERNAL ? e : bug;
        fail(e);
      } catch (Killed e) {
        fail(SpinecutException.unavailable("NODE_UNREACHABLE", "killed"));
      } catch (RuntimeException | Error e) {
        bug = bug == null ? e : bug;
        fail(SpinecutException.unavailable("BUG", e.toString()));
      }
      waiting.forEach(strand -> wake(strand, 0));
    }

    private void fail(SpinecutException failure) {
      outcome =
          () -> {
            throw failure;
          };
    }

    @Override
    public boolean isDone() {
      return outcome != null;
    }

    @Override
    public T join() {
      return join(Duration.ofHours(1));
    }

    T join(Duration timeout) {
      if (outcome == null) {
        Strand self = running;
        waiting.add(self);
        try {
          await(timeout.toNanos());
        } finally {
          waiting.remove(self);
        }
      }
      if (outcome == null) {
        throw SpinecutException.unavailable("NODE_UNREACHABLE", "timed out");
      }
      return Objects.requireNonNull(outcome).get();
    }
  }
}
