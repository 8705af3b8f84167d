package io.spinecut.cluster.results;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Ticker;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Channel;
import io.spinecut.cluster.results.proto.ShelfAddress;
import io.spinecut.cluster.results.proto.ShelfAddress.Keeper;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.results.store.Shelf;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Room;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How one node reaches the workers that keep results, without waiting for any that is in trouble.
 */
final class Shelves implements Shelf.Opener {
  /** How one call ended. */
  record Reply<T>(Keeper keeper, @Nullable T value, @Nullable SpinecutException failure) {}

  /** A worker between two restarts. */
  private record Life(long disk, long revision) {
    Life(Keeper keeper) {
      this(keeper.getDisk(), keeper.getRevision());
    }
  }

  /** What one node may have asked a worker for, and not yet received. */
  private static final long READING_BYTES = 8 << 20;

  /** By then a worker that is down has been marked dead, and is no longer asked to take files. */
  private static final Duration LONG_FAILURE = Duration.ofSeconds(20);

  private final Ticker clock;

  /** Since when each worker has been out of reach, for as long as it keeps being called. */
  private final Cache<Life, Long> unreachedSinceNanos;

  private final Map<Long, WaitingLine> readingByDisk = new ConcurrentHashMap<>();
  private final Function<String, Channel> channels;
  private final long ownDisk;
  private final @Nullable Keeping own;

  /** The disks of workers that lately failed a call or were late. They are asked last. */
  private final Cache<Long, Boolean> doubted =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterWrite(Duration.ofSeconds(10))
          .build();

  /** For a coordinator. */
  Shelves(Function<String, Channel> channels) {
    this(channels, 0, null);
  }

  Shelves(Function<String, Channel> channels, long ownDisk, @Nullable Keeping own) {
    this(channels, ownDisk, own, Ticker.systemTicker());
  }

  Shelves(Function<String, Channel> channels, long ownDisk, @Nullable Keeping own, Ticker clock) {
    this.clock = clock;
    this.unreachedSinceNanos =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .ticker(clock)
            .expireAfterAccess(LONG_FAILURE.multipliedBy(3))
            .build();
    this.channels = channels;
    this.ownDisk = ownDisk;
    this.own = own;
  }

  @Override
  public Shelf open(byte[] address) {
    try {
      return new WorkerShelf(this, ShelfAddress.parseFrom(address), () -> false);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("unreadable address of a shelf", e);
    }
  }

  /** Waits until a worker may be asked for so many more bytes. */
  Room.Place turnToRead(Keeper keeper, int bytes) {
    return readingByDisk
        .computeIfAbsent(keeper.getDisk(), _ -> new WaitingLine(Room.apart(READING_BYTES)))
        .enter(bytes);
  }

  boolean hasLongFailed(Keeper keeper) {
    return unreachedSinceNanos.getIfPresent(new Life(keeper)) instanceof Long since
        && clock.read() - since >= LONG_FAILURE.toNanos();
  }

  /** The same workers: this one first, and those in doubt or thought dead last. */
  List<Keeper> bestFirst(List<Keeper> keepers) {
    Set<Long> late = Set.copyOf(doubted.asMap().keySet());
    return keepers.stream()
        .sorted(
            Comparator.comparing(Keeper::getThoughtDead)
                .thenComparing(it -> late.contains(it.getDisk()))
                .thenComparing(it -> it.getDisk() != ownDisk))
        .toList();
  }

  /**
   * Calls workers in turn until so many have succeeded, or all have replied. One more is called
   * whenever one fails, and whenever none has replied for the time given.
   *
   * @return the replies so far, failures included
   */
  <T> List<Reply<T>> race(
      List<Keeper> keepers, int wanted, Duration patience, BiFunction<Keeper, Keeping, T> call) {
    BlockingQueue<Reply<T>> arrivals = new LinkedBlockingQueue<>();
    List<Reply<T>> replies = new ArrayList<>();
    Set<Keeper> running = new LinkedHashSet<>();
    Iterator<Keeper> next = keepers.iterator();
    int due = wanted;
    for (int missing = wanted; missing > 0; ) {
      for (; due > 0 && next.hasNext(); due--) {
        Keeper keeper = next.next();
        running.add(keeper);
        Thread.ofVirtual().name("result").start(() -> arrivals.add(attempt(keeper, call)));
      }
      if (running.isEmpty()) {
        break;
      }
      Reply<T> reply = poll(arrivals, patience);
      if (reply == null) {
        running.forEach(keeper -> doubted.put(keeper.getDisk(), true));
        due++;
        continue;
      }
      running.remove(reply.keeper);
      replies.add(reply);
      missing -= reply.failure == null ? 1 : 0;
      due += reply.failure == null ? 0 : 1;
    }
    return replies;
  }

  private <T> Reply<T> attempt(Keeper keeper, BiFunction<Keeper, Keeping, T> call) {
    try {
      Keeping worker =
          own != null && keeper.getDisk() == ownDisk
              ? own
              : new RemoteKeeping(channels, keeper.getAddress());
      T value = call.apply(keeper, worker);
      unreachedSinceNanos.invalidate(new Life(keeper));
      return new Reply<>(keeper, value, null);
    } catch (RuntimeException | Error e) {
      SpinecutException failure = RpcErrors.fromStatus(e);
      if (!failure.code().equals("NO_COPY")) {
        doubted.put(keeper.getDisk(), true);
      }
      if (failure.code().equals("NODE_UNREACHABLE")) {
        var _ = unreachedSinceNanos.get(new Life(keeper), _ -> clock.read());
      }
      return new Reply<>(keeper, null, failure);
    }
  }

  private static <T> @Nullable T poll(BlockingQueue<T> queue, Duration patience) {
    try {
      return queue.poll(patience.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      throw Concurrency.interrupted();
    }
  }
}
