package io.spinecut.checker;

import io.spinecut.checker.history.History;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.load.Api;
import io.spinecut.checker.load.Ask;
import io.spinecut.checker.load.Client;
import io.spinecut.checker.load.Deadline;
import io.spinecut.checker.load.Doomed;
import io.spinecut.checker.load.Latecomers;
import io.spinecut.checker.load.Saved;
import io.spinecut.checker.load.Twins;
import io.spinecut.checker.model.Question;
import io.spinecut.checker.model.Recipe;
import io.spinecut.checker.rig.Rig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Races that need no fault, and that the load of {@code faults} meets only now and then. */
@Command(name = "races", description = "Race uploads, queries, removals and their late copies.")
final class RacesCommand extends RecordingCommand {
  private static final String HEAVY = "heavy";
  private static final String OVERTAKEN = "overtaken";
  private static final int BACKLOG = 12;

  /** Of each kind in a round, as only some of them meet their race. */
  private static final int UPLOADS = 4;

  @Option(names = "--rounds", description = "Default: 15.")
  int rounds = 15;

  private final Random random = new Random();
  private int overtaken;

  @Override
  void record(Path folder, History history) throws IOException, InterruptedException {
    random.setSeed(seed);
    try (Rig rig = new Rig(folder, SMALL_SLICE_BYTES, "queries.running=2", history)) {
      boolean well = awaitStart(rig) && store(rig, HEAVY, recipe(40_000)).isPresent();
      Client client = new Client(rig.api(), random);
      Twins twins = new Twins(rig.api(), "twins", 1);
      Doomed doomed = new Doomed(rig.api(), "doomed");
      Latecomers latecomers = new Latecomers(rig.api(), "latecomers");
      for (int round = 0; round < rounds && well; round++) {
        well =
            Deadline.observe(
                history,
                Promise.RECOVERS_UNATTENDED,
                "a round of races ends",
                Deadline.LIMIT,
                () -> {
                  doomed.take(client, random);
                  latecomers.take(client, random);
                  for (int i = 0; i < UPLOADS; i++) {
                    twins.take(client, random);
                    client.upload("late", recipe(8_000));
                  }
                  overtake(rig.api(), client);
                });
      }
      history.observe(
          Promise.RUN_IS_MEANINGFUL, overtaken > 0, overtaken + " queries outlived their version");
    }
  }

  /** A query waits in one coordinator's line, while another answers it and its version goes. */
  private void overtake(Api api, Client client) throws InterruptedException {
    List<String> others = new ArrayList<>(api.urls());
    String busy = others.remove(random.nextInt(others.size()));
    Client there = new Client(api.through(List.of(busy)), random);
    Client elsewhere = new Client(api.through(others), random);
    Saved saved = client.ingest(OVERTAKEN, Client.newId(), recipe(500)).orElseThrow();
    List<Ask> backlog = new ArrayList<>();
    while (backlog.size() < BACKLOG) {
      backlog.add(Client.newAsk(HEAVY, false, Question.draw(Question.Kind.MEDIANS, random), 0));
      api.ask(busy, backlog.getLast(), true, 0);
    }
    Ask ask = Client.newAsk(OVERTAKEN, false, Question.draw(random), saved.version());
    Reply queued = api.ask(busy, ask, true, 0);
    try (ExecutorService beside = Executors.newSingleThreadExecutor()) {
      var waiting = beside.submit(() -> there.query(ask));
      elsewhere.query(ask);
      elsewhere.remove(OVERTAKEN);
      overtaken += queued.status() == 202 && !waiting.isDone() ? 1 : 0;
    }
    for (Ask heavy : backlog) {
      there.query(heavy);
    }
  }

  private Recipe recipe(int nodes) {
    return new Recipe(Recipe.Shape.SAWTOOTH, false, nodes, random.nextLong());
  }
}
