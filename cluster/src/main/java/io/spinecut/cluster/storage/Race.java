package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.storage.Concurrency.Pending;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls workers until so many have succeeded. One more is called whenever one fails, and whenever
 * none has replied for a while. Calls that are no longer needed run on.
 */
public final class Race<T> {
  /** How one call ended. */
  public record Reply<T>(Member worker, @Nullable T value, @Nullable SpinecutException failure) {}

  private final Concurrency concurrency;
  private final Suspects suspects;
  private final Function<Member, T> call;
  private final List<Member> called = new ArrayList<>();
  private final Map<Pending<Reply<T>>, Member> running = new LinkedHashMap<>();
  private final List<Reply<T>> successes = new ArrayList<>();
  private final List<Reply<T>> failures = new ArrayList<>();

  /** Workers that are late become suspects. */
  public Race(Concurrency concurrency, Suspects suspects, Function<Member, T> call) {
    this.concurrency = concurrency;
    this.suspects = suspects;
    this.call = call;
  }

  /** Returns once enough have succeeded, or all have replied and {@code next} gives no other. */
  public void run(int wanted, Duration patience, Supplier<Optional<Member>> next) {
    for (int seats = wanted; successes.size() < wanted; ) {
      while (successes.size() + running.size() < seats
          && next.get().orElse(null) instanceof Member worker) {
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
        Reply<T> reply = ended.get().join();
        (reply.failure == null ? successes : failures).add(reply);
      } else {
        running.values().forEach(suspects::add);
        seats++;
      }
    }
  }

  private Reply<T> attempt(Member worker) {
    try {
      return new Reply<>(worker, call.apply(worker), null);
    } catch (SpinecutException e) {
      return new Reply<>(worker, null, e);
    }
  }

  /** In the order of the calls. */
  public List<Reply<T>> successes() {
    return successes.stream()
        .sorted(Comparator.comparingInt(reply -> called.indexOf(reply.worker)))
        .toList();
  }

  public List<Reply<T>> failures() {
    return List.copyOf(failures);
  }

  /** The workers that have succeeded, or still may. */
  List<Member> hopefuls() {
    List<Member> hopefuls = new ArrayList<>(running.values());
    successes.forEach(reply -> hopefuls.add(reply.worker));
    return hopefuls;
  }
}
