package io.spinecut.cluster.ingest;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.ingest.proto.Product;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Holdings;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.cluster.storage.Replicator;
import io.spinecut.cluster.storage.Spread;
import io.spinecut.cluster.storage.proto.FillRequest;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Source;
import io.spinecut.cluster.storage.proto.Target;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Has workers make an upload's files. One makes a file and the {@link Replicator} has two others
 * copy it from there, so a coordinator sends each byte once. What fails is tried again.
 */
final class NewFiles {
  private static final int LEAST_TRIES = 6;
  private static final Duration LONGEST_PAUSE = Duration.ofMillis(500);

  /**
   * A copy may be late because its source is, or because it gives way to queries, so only a failure
   * brings a stand-in. Each round rides through two.
   */
  private static final Replicator.Effort ROUND = new Replicator.Effort(Duration.ofDays(1), 2);

  /** A file, and the three disks that have synced it. */
  record Stored(Product product, List<Long> disks) {}

  /** Has a worker make a file on the target. */
  interface Maker extends BiFunction<Member, Target, Product> {}

  private final Peers peers;
  private final Roster roster;
  private final Replicator replicator;

  NewFiles(Peers peers, Roster roster) {
    this.peers = peers;
    this.roster = roster;
    this.replicator = new Replicator(peers.concurrency(), roster.suspects());
  }

  Stored store(List<Long> preferred, Holding holding, Maker maker) {
    return persist(() -> {
      Member worker = roster.idlest(team(preferred));
      Product product = make(worker, holding, maker);
      try {
        return spread(product, List.of(worker.getDiskId()), preferred, holding);
      } catch (SpinecutException e) {
        if (e.code().equals("NO_SOURCE")) {
          roster.suspects().add(worker);
        }
        throw e;
      }
    });
  }

  /**
   * As {@link #store}, for a file that is cheaper to make than to copy: all three workers make it.
   * One that fails, or makes other bytes than the other two, gets a copy after all.
   */
  Stored makeOnEach(List<Long> preferred, Holding holding, Maker maker) {
    List<Member> team = persist(() -> team(preferred));
    Map<Member, Long> nanos = new ConcurrentHashMap<>();
    List<Optional<Product>> products =
        peers
            .concurrency()
            .map(
                team,
                Conventions.COPIES,
                it -> timed(it, nanos, () -> tryToMake(it, holding, maker)));
    roster.suspects().compare(nanos);
    List<Product> made = products.stream().flatMap(Optional::stream).toList();
    Optional<Product> agreed =
        made.stream().max(Comparator.comparingInt(each -> Collections.frequency(made, each)));
    if (agreed.isPresent()) {
      List<Long> synced =
          IntStream.range(0, team.size())
              .filter(i -> products.get(i).equals(agreed))
              .mapToObj(i -> team.get(i).getDiskId())
              .toList();
      try {
        return spread(agreed.get(), synced, preferred, holding);
      } catch (SpinecutException e) {
        requireRetryable(e);
      }
    }
    return store(preferred, holding, maker);
  }

  private <T> T timed(Member worker, Map<Member, Long> nanos, Supplier<T> call) {
    long start = peers.concurrency().nanoTime();
    T result = call.get();
    nanos.put(worker, peers.concurrency().nanoTime() - start);
    return result;
  }

  private Optional<Product> tryToMake(Member worker, Holding holding, Maker maker) {
    try {
      return Optional.of(make(worker, holding, maker));
    } catch (SpinecutException e) {
      requireRetryable(e);
      return Optional.empty();
    }
  }

  private static void requireRetryable(SpinecutException failure) {
    if (!failure.retryable()) {
      throw failure;
    }
  }

  /** Copies a file that one worker has made to a group, which that worker need not be in. */
  List<Long> adopt(String file, long maker, List<Long> preferred, Holding holding) {
    List<Long> synced = preferred.contains(maker) ? List.of(maker) : List.of();
    return Roster.disks(copy(synced, preferred, holding, List.of(file), List.of(maker), List.of()));
  }

  /** Stores bytes that the coordinator has. */
  Stored store(List<Long> preferred, Holding holding, FileName file, byte[] content) {
    return store(
        preferred,
        holding,
        (worker, target) -> {
          peers.storage(worker).write(target, file, content);
          return Product.newBuilder().setFile(file.toString()).build();
        });
  }

  /** Runs the maker on some worker, for its report alone. */
  Product makeOnce(List<Long> preferred, Holding holding, Maker maker) {
    return persist(() -> make(roster.idlest(team(preferred)), holding, maker));
  }

  /** The same for work that leaves no file of the upload's. */
  <T> T computeOnce(List<Long> preferred, Function<Member, T> work) {
    return persist(() -> {
      Member worker = roster.idlest(team(preferred));
      return occupy(worker, () -> work.apply(worker));
    });
  }

  /** The same on the worker with this disk, unless that is suspected. */
  <T> T computeAt(long disk, Function<Member, T> work) {
    return persist(() -> {
      List<Member> team = team(List.of(disk));
      Member worker =
          team.stream()
              .filter(it -> it.getDiskId() == disk && !roster.suspects().contains(it))
              .findFirst()
              .orElseGet(() -> roster.idlest(team));
      return occupy(worker, () -> work.apply(worker));
    });
  }

  /**
   * Asks three workers afresh, by disk id, whether they have the files, and has them copy what they
   * lack from the holders, or else from the others. Returns the three that said yes.
   */
  List<Member> confirm(
      List<Long> holders, Holding holding, List<FileName> files, List<Source> others) {
    List<String> names = files.stream().map(FileName::toString).toList();
    return persist(() -> copy(List.of(), holders, holding, names, holders, others));
  }

  private Product make(Member worker, Holding holding, Maker maker) {
    return occupy(worker, () -> maker.apply(worker, Holdings.target(worker.getDiskId(), holding)));
  }

  private <T> T occupy(Member worker, Supplier<T> job) {
    try {
      return roster.occupy(worker, job);
    } catch (SpinecutException e) {
      if (e.retryable()) {
        roster.suspects().add(worker);
      }
      throw e;
    }
  }

  private Stored spread(Product product, List<Long> synced, List<Long> preferred, Holding holding) {
    List<String> file = List.of(product.getFile());
    return new Stored(
        product, Roster.disks(copy(synced, preferred, holding, file, synced, List.of())));
  }

  /** Fills a team until all three have the files, replacing members that fail. */
  private List<Member> copy(
      List<Long> synced,
      List<Long> preferred,
      Holding holding,
      List<String> files,
      List<Long> holders,
      List<Source> others) {
    Set<Long> done = new CopyOnWriteArraySet<>(synced);
    Consumer<Member> fill =
        worker -> {
          if (!done.contains(worker.getDiskId())) {
            List<Long> sources = Stream.concat(done.stream(), holders.stream()).distinct().toList();
            peers
                .storage(worker)
                .fill(
                    FillRequest.newBuilder()
                        .setTarget(Holdings.target(worker.getDiskId(), holding))
                        .addAllFiles(files)
                        .addAllSources(roster.sources(sources, holding))
                        .addAllSources(others)
                        .build());
            done.add(worker.getDiskId());
          }
        };
    for (int round = 1; ; round++) {
      Replicator.Outcome outcome = replicator.replicate(choice(done, preferred), ROUND, fill);
      outcome.causes().forEach(NewFiles::requireRetryable);
      List<SpinecutException> ofSource = outcome.faultsOfTheSource();
      if (!ofSource.isEmpty() && ofSource.size() == outcome.failures().size()) {
        throw ofSource.getFirst();
      }
      outcome.failures().forEach(reply -> roster.suspects().add(reply.worker()));
      if (outcome.holders().size() == Conventions.COPIES || outcome.failures().isEmpty()) {
        Spread.requireMachines(outcome.holders());
        return outcome.holders();
      }
      if (round == LEAST_TRIES) {
        throw outcome.causes().getFirst();
      }
      pause(round);
    }
  }

  private List<Member> team(List<Long> preferred) {
    return replicator.team(choice(Set.of(), preferred));
  }

  private Replicator.Choice choice(Set<Long> synced, List<Long> preferred) {
    return new Replicator.Choice(
        peers.view().members(),
        Stream.concat(synced.stream(), preferred.stream()).toList(),
        preferred.stream().mapToLong(disk -> disk).sum());
  }

  /** Retries for long enough to ride through the restart of a worker that has no stand-in. */
  <T> T persist(Supplier<T> attempt) {
    long start = peers.concurrency().nanoTime();
    long patience = peers.settings().callTimeout().toNanos();
    for (int tries = 1; ; tries++) {
      try {
        return attempt.get();
      } catch (SpinecutException e) {
        boolean spent = tries >= LEAST_TRIES && peers.concurrency().nanoTime() - start > patience;
        if (!e.retryable() || spent) {
          throw e;
        }
      }
      pause(tries);
    }
  }

  /** The first retry goes at once, as a rule to another worker. */
  private void pause(int tries) {
    long millis = Math.min(LONGEST_PAUSE.toMillis(), 20L * (tries - 1) * (tries - 1));
    peers.concurrency().sleep(Duration.ofMillis(millis));
  }
}
