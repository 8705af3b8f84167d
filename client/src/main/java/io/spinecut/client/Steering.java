package io.spinecut.client;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Picks the coordinator for an upload that has one connection, and says when to move it. The load
 * comes with the upload's status, so only a coordinator that can read what is saved is picked.
 */
final class Steering {
  private static final Duration REPLY_WAIT = Duration.ofSeconds(1);
  private static final long LOOK_NANOS = Duration.ofSeconds(2).toNanos();

  /** A move empties the pipeline, so it has to promise this many times the share of a core. */
  private static final double WORTHWHILE_GAIN = 1.3;

  /** How busy a coordinator is. */
  record Load(long transfers, long cores) {
    double coresEach(int moreTransfers) {
      return (double) cores / Math.max(1, transfers + moreTransfers);
    }

    /** Whether one of this coordinator's transfers should move to the other. */
    boolean paysToLeaveFor(Load other) {
      return transfers > 1 && other.coresEach(1) >= WORTHWHILE_GAIN * coresEach(0);
    }
  }

  private final Transport transport;
  private final Request status;
  private final long startNanos = System.nanoTime();
  private volatile @Nullable Endpoint next;

  Steering(Transport transport, String upload) {
    this.transport = transport;
    this.status = new Request("GET", "uploads", upload);
  }

  /** The least busy coordinator, or null if none tells its load. */
  @Nullable Endpoint first() {
    return leastBusy(loads());
  }

  /** Where the last leg was ended to go, or null if it ran to the end of its bytes. */
  @Nullable Endpoint next() {
    return next;
  }

  /** The same bytes, but ending early when they would be better off with another coordinator. */
  InputStream leg(InputStream bytes, Endpoint current) {
    next = null;
    return new Leg(bytes, current);
  }

  private Map<Endpoint, Load> loads() {
    Map<Endpoint, Load> loads = new HashMap<>();
    for (var reply : transport.askAll(status, REPLY_WAIT).entrySet()) {
      if (reply.getValue().has("coordinator")) {
        JsonObject load = reply.getValue().object("coordinator");
        loads.put(reply.getKey(), new Load(load.number("transfers"), load.number("cores")));
      }
    }
    return loads;
  }

  /** Ties fall at random, or uploads that start together would all pick the same. */
  private static @Nullable Endpoint leastBusy(Map<Endpoint, Load> loads) {
    List<Map.Entry<Endpoint, Load>> entries = new ArrayList<>(loads.entrySet());
    Collections.shuffle(entries, ThreadLocalRandom.current());
    return entries.stream()
        .max(Comparator.comparingDouble(entry -> entry.getValue().coresEach(1)))
        .map(Map.Entry::getKey)
        .orElse(null);
  }

  private @Nullable Endpoint betterThan(Endpoint current) {
    Map<Endpoint, Load> loads = loads();
    Load own = loads.remove(current);
    Endpoint best = leastBusy(loads);
    Load other = loads.get(best);
    return own != null && other != null && own.paysToLeaveFor(other) ? best : null;
  }

  /** Looks are spread at random, and thin out since a status costs more as an upload grows. */
  private long nextLookNanos(long now) {
    long mean = LOOK_NANOS + (now - startNanos) / 10;
    return now + ThreadLocalRandom.current().nextLong(mean / 2, mean + mean / 2);
  }

  private final class Leg extends FilterInputStream {
    private final Endpoint current;
    private CompletableFuture<@Nullable Endpoint> better = CompletableFuture.completedFuture(null);
    private long lookedNanos = System.nanoTime();
    private long lookNanos = nextLookNanos(lookedNanos);
    private long readingNanos;

    Leg(InputStream bytes, Endpoint current) {
      super(bytes);
      this.current = current;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      next = better.getNow(null);
      if (next != null) {
        return -1;
      }
      long now = System.nanoTime();
      if (now - lookNanos >= 0) {
        // If most of the time goes in waiting for the source, no coordinator would be faster.
        if (better.isDone() && readingNanos < (now - lookedNanos) / 2) {
          better =
              CompletableFuture.<@Nullable Endpoint>supplyAsync(
                  () -> betterThan(current), Thread.ofPlatform().daemon()::start);
        }
        lookedNanos = now;
        lookNanos = nextLookNanos(now);
        readingNanos = 0;
      }
      int count = in.read(buffer, offset, length);
      readingNanos += System.nanoTime() - now;
      return count;
    }
  }
}
