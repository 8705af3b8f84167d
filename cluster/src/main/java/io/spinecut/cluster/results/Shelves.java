package io.spinecut.cluster.results;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Ticker;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Channel;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.results.proto.PutRequest;
import io.spinecut.cluster.results.proto.ShelfAddress;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.Race;
import io.spinecut.cluster.storage.Replicator;
import io.spinecut.cluster.storage.Spread;
import io.spinecut.cluster.storage.Suspects;
import io.spinecut.results.store.Shelf;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Room;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How one node reaches the workers that keep results, without waiting for any that is in trouble.
 */
final class Shelves implements Shelf.Opener {
  /** A worker between two restarts. */
  private record Life(long disk, long revision) {
    Life(Member keeper) {
      this(keeper.getDiskId(), keeper.getRevision());
    }
  }

  /** What one node may have asked a worker for, and not yet received. */
  private static final long READING_BYTES = 8 << 20;

  /** By then a worker that is down has been marked dead, and is no longer asked to take files. */
  private static final Duration LONG_FAILURE = Duration.ofSeconds(20);

  /** A query waits for its rows, and the only worker with room for them may be the last. */
  private static final Replicator.Effort WRITING =
      new Replicator.Effort(Duration.ofSeconds(2), Integer.MAX_VALUE);

  private static final Concurrency THREADS = Concurrency.system();

  private final Ticker clock;

  /** Since when each worker has been out of reach, for as long as it keeps being called. */
  private final Cache<Life, Long> unreachedSinceNanos;

  private final Map<Long, WaitingLine> readingByDisk = new ConcurrentHashMap<>();
  private final Function<String, Channel> channels;
  private final long ownDisk;
  private final @Nullable Keeping own;

  /** The disks of workers that lately failed a call or were late. They are asked last. */
  private final Suspects doubted = new Suspects(THREADS, Duration.ofSeconds(10));

  private final Replicator replicator = new Replicator(THREADS, doubted);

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
  Room.Place turnToRead(Member keeper, int bytes) {
    return readingByDisk
        .computeIfAbsent(keeper.getDiskId(), _ -> new WaitingLine(Room.apart(READING_BYTES)))
        .enter(bytes);
  }

  boolean hasLongFailed(Member keeper) {
    return unreachedSinceNanos.getIfPresent(new Life(keeper)) instanceof Long since
        && clock.read() - since >= LONG_FAILURE.toNanos();
  }

  /** The same workers: this one first, and those in doubt or thought dead last. */
  List<Member> bestFirst(List<Member> keepers) {
    Set<Long> late =
        keepers.stream()
            .filter(doubted::contains)
            .map(Member::getDiskId)
            .collect(Collectors.toSet());
    return keepers.stream()
        .sorted(
            Comparator.comparing(MemberStates::isDead)
                .thenComparing(it -> late.contains(it.getDiskId()))
                .thenComparing(it -> it.getDiskId() != ownDisk))
        .toList();
  }

  /**
   * Sends a file to three machines, or that of a build to one. This is one of them if it can be.
   */
  Replicator.Outcome put(List<Member> keepers, PutRequest request) {
    long seed = ThreadLocalRandom.current().nextLong();
    BiFunction<Member, Keeping, Boolean> put =
        (keeper, worker) -> {
          worker.put(request.toBuilder().setDisk(keeper.getDiskId()).build());
          return true;
        };
    if (ResultSpace.isOfBuild(request.getUpload())) {
      return putOnce(keepers, put);
    }
    return replicator.replicate(
        new Replicator.Choice(keepers, List.of(ownDisk), seed),
        WRITING,
        keeper -> attempt(keeper, put));
  }

  private Replicator.Outcome putOnce(
      List<Member> keepers, BiFunction<Member, Keeping, Boolean> put) {
    List<Member> takers = new ArrayList<>(keepers.stream().filter(Spread::takesCopies).toList());
    Collections.shuffle(takers, ThreadLocalRandom.current());
    Map<Boolean, List<Race.Reply<Member, Boolean>>> bySuccess =
        race(bestFirst(takers), WRITING.patience(), put).stream()
            .collect(Collectors.partitioningBy(it -> it.failure() == null));
    return new Replicator.Outcome(
        bySuccess.getOrDefault(true, List.of()).stream().map(Race.Reply::worker).toList(),
        bySuccess.getOrDefault(false, List.of()));
  }

  /** Calls workers in turn until one succeeds. Returns the replies so far, failures included. */
  <T> List<Race.Reply<Member, T>> race(
      List<Member> keepers, Duration patience, BiFunction<Member, Keeping, T> call) {
    Iterator<Member> next = keepers.iterator();
    Race<Member, T> race = new Race<>(THREADS, doubted::add, keeper -> attempt(keeper, call));
    race.run(1, patience, () -> next.hasNext() ? Optional.of(next.next()) : Optional.empty());
    return Stream.concat(race.failures().stream(), race.successes().stream()).toList();
  }

  private <T> T attempt(Member keeper, BiFunction<Member, Keeping, T> call) {
    try {
      Keeping worker =
          own != null && keeper.getDiskId() == ownDisk
              ? own
              : new RemoteKeeping(channels, keeper.getAddress());
      T value = call.apply(keeper, worker);
      unreachedSinceNanos.invalidate(new Life(keeper));
      return value;
    } catch (RuntimeException | Error e) {
      SpinecutException failure = RpcErrors.fromStatus(e);
      if (!failure.code().equals("NO_COPY")) {
        doubted.add(keeper);
      }
      if (failure.code().equals("NODE_UNREACHABLE")) {
        var _ = unreachedSinceNanos.get(new Life(keeper), _ -> clock.read());
      }
      throw failure;
    }
  }
}
