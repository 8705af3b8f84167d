package io.spinecut.cluster.catalog;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.MapMaker;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Sends the commands that may read a thousand versions, a few at a time. Every other command waits
 * behind them in the log, so a burst of them has to wait here instead.
 */
final class WideCommands {
  private static final int AT_ONCE = 4;
  private static final int AT_ONCE_OF_ONE_AUTHOR = 2;
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final Semaphore all = new Semaphore(AT_ONCE, true);
  private final Map<String, Semaphore> byAuthor = new MapMaker().weakValues().makeMap();

  /** The queries that wait on one collection share its descriptions, which may take megabytes. */
  private final Interner<Version> versions = Interners.newWeakInterner();

  /** Throws a retryable error if its turn is long in coming. Authors take turns. */
  Result send(String author, Supplier<Result> command) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    Semaphore own =
        byAuthor.computeIfAbsent(author, _ -> new Semaphore(AT_ONCE_OF_ONE_AUTHOR, true));
    return inTurn(own, deadline, () -> inTurn(all, deadline, () -> interned(command.get())));
  }

  private Result interned(Result result) {
    Result.Builder same = result.toBuilder();
    same.clearVersions().addAllVersions(interned(result.getVersionsList()));
    if (result.hasQuery()) {
      same.getQueryBuilder().clearNamed().addAllNamed(interned(result.getQuery().getNamedList()));
    }
    return same.build();
  }

  private List<Version> interned(List<Version> received) {
    return received.stream().map(versions::intern).toList();
  }

  private static Result inTurn(Semaphore line, long deadline, Supplier<Result> work) {
    try {
      if (!line.tryAcquire(deadline - System.nanoTime(), TimeUnit.NANOSECONDS)) {
        throw new SpinecutException(
            SpinecutException.Kind.OVERLOADED,
            "TOO_MANY_QUERIES",
            "too many queries on several documents are waiting; try again later");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw SpinecutException.unavailable("CATALOG_UNAVAILABLE", "The call was interrupted.");
    }
    try {
      return work.get();
    } finally {
      line.release();
    }
  }
}
