package io.spinecut.checker;

import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.History;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.load.Api;
import io.spinecut.checker.load.Ask;
import io.spinecut.checker.load.Client;
import io.spinecut.checker.load.Deadline;
import io.spinecut.checker.model.Question;
import io.spinecut.checker.model.Recipe;
import io.spinecut.checker.rig.Isolation;
import io.spinecut.checker.rig.Machine;
import io.spinecut.checker.rig.Rig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import picocli.CommandLine.Command;

/**
 * The leader is cut off, and the others make a version and a token without it. For a moment it
 * believes that it still leads, and its coordinator is asked about both. Random faults seldom meet
 * that moment.
 */
@Command(
    name = "stale-leader",
    description =
        "Cut the leader off, and ask it for what it misses. Needs what"
            + " faults --isolate needs.")
final class StaleLeaderCommand extends RecordingCommand {
  private static final String DOCUMENT = "missed";
  private static final int ROUNDS = 8;
  private static final int ASKS = 25;

  @Override
  public Integer call() throws IOException, InterruptedException {
    return Isolation.isActive() ? super.call() : runIsolated();
  }

  @Override
  void record(Path folder, History history) throws IOException, InterruptedException {
    try (Rig rig = new Rig(folder, SMALL_SLICE_BYTES, history)) {
      boolean well = awaitStart(rig) && store(rig, DOCUMENT, recipe(0)).isPresent();
      for (int round = 1; round <= ROUNDS && well; round++) {
        Recipe next = recipe(round);
        well =
            Deadline.observe(
                    history,
                    Promise.RECOVERS_UNATTENDED,
                    "the requests to a deposed leader end",
                    Deadline.LIMIT,
                    () -> depose(rig, next))
                && awaitStart(rig);
      }
    }
  }

  private void depose(Rig rig, Recipe next) throws IOException, InterruptedException {
    Api api = rig.api();
    Optional<Machine> known = rig.leader();
    while (known.isEmpty()) {
      Thread.sleep(300);
      known = rig.leader();
    }
    Machine leader = known.get();
    List<Machine> others = new ArrayList<>(rig.machines());
    others.remove(leader);
    Client client =
        new Client(
            api.through(others.stream().map(Machine::url).toList()), new Random(next.seed()));
    // Otherwise the ingest would wait for this worker until the leader had resigned.
    boolean fired = leader.worker().kill();
    fired &= client.ingest(DOCUMENT, Client.newId(), recipe(0)).isPresent();

    long start = api.history().now();
    List<Ask> asks = new ArrayList<>();
    try (ExecutorService users = Executors.newCachedThreadPool()) {
      for (Machine other : others) {
        Isolation.cut(leader, other);
      }
      var _ = users.submit(() -> client.ingest(DOCUMENT, Client.newId(), next));
      var _ = users.submit(() -> tryNewToken(api, client, leader));
      for (int i = 0; i < ASKS; i++) {
        Ask ask = ask();
        asks.add(ask);
        var _ = users.submit(() -> api.ask(leader.url(), ask, true, 3_000));
        Thread.sleep(100);
      }
      fired &= Isolation.isSilent(leader, others.getFirst());
      for (Machine other : others) {
        Isolation.mend(leader, other);
      }
    }
    leader.start();
    api.history()
        .add(
            new Event.Injection(
                "stale-leader",
                leader.toString(),
                start,
                api.history().now(),
                fired,
                "it led, and then a connection from it got no response"));
    for (Ask ask : asks) {
      client.query(ask);
    }
  }

  private static boolean tryNewToken(Api api, Client client, Machine leader)
      throws InterruptedException {
    Reply made = client.administer("POST", "/tokens", Map.of("user", "guest", "role", "read"));
    Api guest = api.as(made.body().path("token").asText());
    Reply reply = guest.call(leader.url(), "GET", "/whoami", Map.of());
    return guest
        .history()
        .observe(
            Promise.TOKENS_HOLD, reply.succeeded() || reply.undecided(), "a new token: " + reply);
  }

  private static Ask ask() {
    return Client.newAsk(DOCUMENT, false, new Question(Question.Kind.FILTER, 0), 0);
  }

  private Recipe recipe(int number) {
    return new Recipe(Recipe.Shape.SAWTOOTH, false, 300, seed + number);
  }
}
