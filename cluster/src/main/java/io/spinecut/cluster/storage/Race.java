package io.spinecut.cluster.storage;

import io.spinecut.cluster.storage.Concurrency.Pending;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls workers until so many have succeeded. One more is called whenever one fails, and whenever
 * none has replied for a while. Calls that are no longer needed run on. All hedged calls go through
 * this, and all hedged tasks of queries through the scheduler.
 */
public final class Race<W, T> {
  /** How one call ended. */
  public record Reply<W, T>(W worker, @Nullable T value, @Nullable SpinecutException failure) {}

  private final Concurrency concurrency;
  private final Consumer<W> whenLate;
  private final Function<W, T> call;
  private final List<W> called = new ArrayList<>();
  private final Map<Pending<Reply<W, T>>, W> running = new LinkedHashMap<>();
  private final List<Reply<W, T>> successes = new ArrayList<>();
  private final List<Reply<W, T>> failures = new ArrayList<>();

  /** {@code whenLate} is told of each worker that has been called when the patience runs out. */
  public Race(Concurrency concurrency, Consumer<W> whenLate, Function<W, T> call) {
    this.concurrency = concurrency;
    this.whenLate = whenLate;
    this.call = call;
  }

  /** Returns once enough have succeeded, or all have replied and {@code next} gives no other. */
  public void run(int wanted, Duration patience, Supplier<Optional<W>> next) {
    for (int seats = wanted; successes.size() < wanted; ) {
      while (successes.size() + running.size() < seats
          && next.get().orElse(null) instanceof W worker) {
        called.add(worker);
        running.put(concurrency.fork(() -> attempt(worker)), worker);
      }
      if (running.isEmpty()) {
        return;
      }
      concurrency.awaitAny(running.keySet(), patience);
      var ended = running.keySet().stream().filter(Pending::isDone).findFirst();
      if (ended.isPresent()) {
        running.remove(ended.get());
        Reply<W, T> reply = ended.get().join();
        (reply.failure == null ? successes : failures).add(reply);
      } else {
        running.values().forEach(whenLate);
        seats++;
      }
    }
  }

  private Reply<W, T> attempt(W worker) {
    try {
      return new Reply<>(worker, call.apply(worker), null);
    } catch (SpinecutException e) {
      return new Reply<>(worker, null, e);
    }
  }

  /** In the order of the calls. */
  public List<Reply<W, T>> successes() {
    return successes.stream()
        .sorted(Comparator.comparingInt(reply -> called.indexOf(reply.worker)))
        .toList();
  }

  public List<Reply<W, T>> failures() {
    return List.copyOf(failures);
  }

  /** The workers that have succeeded, or still may. */
  List<W> hopefuls() {
    List<W> hopefuls = new ArrayList<>(running.values());
    successes.forEach(reply -> hopefuls.add(reply.worker));
    return hopefuls;
  }
}
