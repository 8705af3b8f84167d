package io.spinecut.cluster.catalog.consensus;

import static io.spinecut.cluster.catalog.Samples.USER;
import static io.spinecut.cluster.catalog.Samples.bytes;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.query;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static io.spinecut.cluster.catalog.consensus.Voters.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.state.CatalogState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Real voters under load and a seeded series of faults, each within the stated budget. */
@EnabledIfSystemProperty(named = "spinecut.long", matches = "true")
class RandomFaultsTest {
  private static final Duration KEEP = Duration.ofDays(1);

  private final Random random = new Random(Long.getLong("spinecut.seed", 1));
  private final AtomicBoolean finished = new AtomicBoolean();

  @Test
  void nothingAcknowledgedIsLostStaleOrDoubled(@TempDir Path dir)
      throws IOException, InterruptedException {
    try (Voters voters = new Voters(dir, 300).found()) {
      Catalog catalog = voters.catalog();
      registerWorkers(catalog, 3);
      List<CompletableFuture<Integer>> clients = new ArrayList<>();
      for (String document : List.of("a", "b", "c")) {
        clients.add(
            CompletableFuture.supplyAsync(
                () -> work(catalog, document), Thread::startVirtualThread));
      }
      int faults = Integer.getInteger("spinecut.faults", 60);
      try {
        for (int fault = 0; fault < faults; fault++) {
          inject(voters);
          voters.awaitAdmitted(ALL);
          catalog.members();
        }
      } finally {
        finished.set(true);
      }
      List<Integer> rounds = clients.stream().map(CompletableFuture::join).toList();
      for (int client = 0; client < rounds.size(); client++) {
        String document = "abc".substring(client, client + 1);
        assertThat(rounds.get(client)).isGreaterThan(faults);
        // The parallel stream fills the common pool, which the voters must not depend on.
        IntStream.rangeClosed(1, rounds.get(client))
            .parallel()
            .forEach(round ->
                assertThat(catalog.query(USER, document + round).orElseThrow().getAnswer())
                    .isEqualTo(bytes(document + round)));
      }
      voters.awaitCaughtUp(ALL);
      Command all =
          Command.newBuilder()
              .setSenderFormat(CatalogState.FORMAT)
              .setGetChanges(Command.Since.getDefaultInstance())
              .build();
      assertThat(
              IntStream.of(ALL)
                  .mapToObj(n -> voters.voter(n).replica().applier().read(all))
                  .distinct())
          .hasSize(1);
      assertThat(voters.stops()).isEmpty();
      System.out.println(">> " + faults + " faults; ingests and queries by client: " + rounds);
    }
  }

  /** Each round must see exactly its own version: no commit is lost, and none is repeated. */
  private int work(Catalog catalog, String document) {
    int round = 0;
    while (!finished.get()) {
      round++;
      assertThat(ingest(catalog, document).getNumber()).isEqualTo(round);
      if (round == 1) {
        catalog.setRetention(document, 2);
      }
      String id = document + round;
      assertThat(catalog.pin(query(id, document), KEEP).getVersion().getNumber()).isEqualTo(round);
      catalog.record(USER, id, bytes(id), KEEP);
    }
    return round;
  }

  private void inject(Voters voters) throws IOException, InterruptedException {
    int one = random.nextBoolean() ? voters.leader() : random.nextInt(5);
    int other = (one + 1 + random.nextInt(4)) % 5;
    int kind = random.nextInt(7);
    System.out.println("fault " + kind + " on " + one + " and " + other);
    switch (kind) {
      case 0 -> restart(voters, one, other);
      case 1 -> restart(voters, ALL);
      case 2 -> {
        voters.isolate(one);
        linger();
      }
      case 3 -> {
        for (int cut = 0; cut < 8; cut++) {
          voters.cut(random.nextInt(5), random.nextInt(5));
        }
        linger();
      }
      case 4 -> {
        voters.stop(one);
        voters.wipe(one);
        voters.start(one);
      }
      default -> {
        voters.stop(one);
        voters.saveDisk(one);
        voters.start(one);
        voters.awaitAdmitted(one);
        linger();
        int[] down = kind == 5 ? new int[] {one, other} : ALL;
        voters.stop(down);
        voters.rollBack(one);
        voters.start(down);
      }
    }
    voters.heal();
  }

  private void restart(Voters voters, int... victims) throws InterruptedException {
    voters.stop(victims);
    linger();
    voters.start(victims);
  }

  private void linger() throws InterruptedException {
    Thread.sleep(random.nextInt(2_000));
  }
}
