package io.spinecut.cluster.exchange;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.grpc.Channel;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.exchange.proto.Done;
import io.spinecut.cluster.exchange.proto.ExchangeGrpc;
import io.spinecut.cluster.exchange.proto.Exchanges;
import io.spinecut.cluster.exchange.proto.Peers;
import io.spinecut.cluster.scheduler.ClusterExecutor;
import io.spinecut.cluster.storage.Chore;
import io.spinecut.query.exchange.ExchangeExecutor;
import io.spinecut.query.exchange.ExchangeSettings;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A coordinator's part in exchanges: it knows the workers, and tells them which runs to keep. Every
 * message is only a hint. One that is lost costs some tasks again, or some space for a while.
 */
public final class Exchanger implements AutoCloseable {
  private static final Duration TICK = ExchangeService.LEASE.dividedBy(10);

  /** Where one host has more, workers connect to each other only when a query needs it. */
  private static final int MOST_INTRODUCED_ON_A_HOST = 128;

  private static final Duration NEVER = Duration.ofDays(365);

  private static final int TICKS_BETWEEN_INTRODUCTIONS = 30;

  final ExchangeSettings settings = ExchangeSettings.fromSystemProperties();
  private final Supplier<List<Member>> members;
  private final Function<String, Channel> channels;
  private final Predicate<String> isSuspect;

  /** When each running exchange began. */
  private final Map<Long, Long> running = new ConcurrentHashMap<>();

  private final Chore chore;
  private Set<String> introduced = Set.of();
  private List<String> lastSound = List.of();
  private long ticks;

  /** By when each worker should have connected to all others. */
  private volatile long connectedNanos = System.nanoTime() + NEVER.toNanos();

  /** {@code channels} gives the channel to an address. */
  public Exchanger(
      Supplier<List<Member>> members,
      Function<String, Channel> channels,
      Predicate<String> isSuspect) {
    this.members = members;
    this.channels = channels;
    this.isSuspect = isSuspect;
    chore = new Chore("exchanges", TICK, TICK, this::tick);
  }

  public ExchangeExecutor around(ClusterExecutor executor, Pin pin) {
    return new ExchangingExecutor(this, executor, pin);
  }

  List<Member> workers() {
    return members.get().stream().filter(it -> it.getRole() == Member.Role.WORKER).toList();
  }

  /** The workers that are likely to answer, or all of them if none is. */
  List<Member> soundWorkers(Set<String> avoided) {
    List<Member> all = workers();
    List<Member> sound =
        all.stream()
            .filter(it -> !MemberStates.isDead(it))
            .filter(it -> !avoided.contains(it.getId()) && !isSuspect.test(it.getId()))
            .toList();
    return sound.isEmpty() ? all : sound;
  }

  /** Those of some workers that have broken a call, fallen silent or been marked dead. */
  Set<String> doubted(Set<String> ids) {
    Set<String> doubted = new HashSet<>(ids);
    soundWorkers(Set.of()).forEach(worker -> doubted.remove(worker.getId()));
    return doubted;
  }

  /** Those of some workers that answer a ping in time. */
  Set<String> answering(Set<String> ids, Duration patience) {
    Map<String, Future<Done>> pings = new HashMap<>();
    for (Member worker : workers()) {
      if (ids.contains(worker.getId())) {
        pings.put(worker.getId(), SentFetch.ping(channels.apply(worker.getAddress()), patience));
      }
    }
    pings.values().removeIf(ping -> !SentFetch.succeeds(ping));
    return pings.keySet();
  }

  void open(long exchange) {
    running.put(exchange, System.nanoTime());
  }

  /** Attempts that lost a race hold runs too, so every worker is told. */
  void release(long exchange, boolean used) {
    running.remove(exchange);
    if (used) {
      Exchanges done = Exchanges.newBuilder().addIds(exchange).build();
      Thread.startVirtualThread(() -> tell(workers(), stub -> stub.drop(done)));
    }
  }

  private void tick() {
    Exchanges.Builder old = Exchanges.newBuilder();
    running.forEach((exchange, since) -> {
      if (System.nanoTime() - since > TICK.toNanos()) {
        old.addIds(exchange);
      }
    });
    if (old.getIdsCount() > 0) {
      tell(workers(), stub -> stub.keep(old.build()));
    }
    introduce();
  }

  private void introduce() {
    List<Member> sound = soundWorkers(Set.of());
    List<String> addresses = sound.stream().map(Member::getAddress).toList();
    long strangers = addresses.stream().filter(address -> !introduced.contains(address)).count();
    boolean due = ++ticks % TICKS_BETWEEN_INTRODUCTIONS == 0 || strangers > 0;
    // Among many workers, one is always suspect for a moment. A restart takes longer.
    introduced = new HashSet<>(addresses);
    introduced.addAll(lastSound);
    lastSound = addresses;
    if (isCrowded(addresses)) {
      connectedNanos = System.nanoTime() + NEVER.toNanos();
    } else if (due) {
      if (strangers > 0) {
        connectedNanos = System.nanoTime() + Introductions.PACE.toNanos() * 2 * addresses.size();
      }
      Peers peers = Peers.newBuilder().addAllAddresses(introduced).build();
      tell(sound, stub -> stub.meet(peers));
    }
  }

  boolean areAllConnected() {
    return System.nanoTime() - connectedNanos > 0;
  }

  private static boolean isCrowded(List<String> addresses) {
    return addresses.stream()
        .collect(groupingBy(address -> address.replaceFirst(":[0-9]+$", ""), counting()))
        .values()
        .stream()
        .anyMatch(workers -> workers > MOST_INTRODUCED_ON_A_HOST);
  }

  private void tell(
      List<Member> workers, Function<ExchangeGrpc.ExchangeFutureStub, Future<?>> call) {
    for (Member worker : workers) {
      var _ =
          call.apply(
              ExchangeGrpc.newFutureStub(channels.apply(worker.getAddress()))
                  .withDeadlineAfter(ExchangeService.LEASE));
    }
  }

  @Override
  public void close() {
    chore.close();
  }
}
