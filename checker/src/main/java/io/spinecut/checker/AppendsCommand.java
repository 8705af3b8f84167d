package io.spinecut.checker;

import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.History;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.load.Client;
import io.spinecut.checker.load.Deadline;
import io.spinecut.checker.load.Growers;
import io.spinecut.checker.load.Saved;
import io.spinecut.checker.model.Recipe;
import io.spinecut.checker.rig.Copies;
import io.spinecut.checker.rig.Machine;
import io.spinecut.checker.rig.Rig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import picocli.CommandLine.Command;

/**
 * Judges appends by the workers' folders: their copies when acknowledged, and their space later.
 */
@Command(
    name = "appends",
    description =
        "Append just after workers die, and count the copies of all that each version shares.")
final class AppendsCommand extends RecordingCommand {
  private static final String DOCUMENT = "grown";
  private static final int NODES = 12_000;

  /** With the others, these replace most of the first version's chunks. */
  private static final int LATER_APPENDS = 15;

  @Override
  void record(Path folder, History history) throws IOException, InterruptedException {
    try (Rig rig = new Rig(folder, SMALL_SLICE_BYTES, history)) {
      if (awaitStart(rig)) {
        new Run(rig, history, new Random(seed)).play();
      }
    }
  }

  private static final class Run {
    private final Rig rig;
    private final History history;
    private final Random random;
    private final Client client;
    private final Growers growers;

    Run(Rig rig, History history, Random random) {
      this.rig = rig;
      this.history = history;
      this.random = random;
      client = new Client(rig.api(), new Random(random.nextLong()));
      growers = new Growers(rig.api(), DOCUMENT, false);
    }

    void play() throws IOException, InterruptedException {
      if (!ends("an ingest", () -> growers.plant(client, random, NODES))) {
        return;
      }
      for (int round = 0; round < 4; round++) {
        if (!appendWithout(rig.machines().subList(round, round + 1 + round % 2))) {
          return;
        }
      }
      if (ends("a run of appends", this::scatter)) {
        Deadline.await(history, Promise.CONVERSION_ENDS, "after the last append", this::waste);
        readWithoutTwo();
      }
    }

    /** What a plain ingest survives, the appended document must too. */
    private void readWithoutTwo() throws InterruptedException {
      Optional<Saved> plain =
          store(rig, "plain", new Recipe(Recipe.Shape.BUSHY, false, NODES, random.nextLong()));
      for (Machine machine : rig.machines().subList(0, 2)) {
        machine.worker().kill();
      }
      if (plain.isPresent() && ends("reading a plain ingest", () -> client.examine(plain.get()))) {
        var _ = ends("reading the last version", () -> growers.examineAll(client));
      }
    }

    private boolean appendWithout(List<Machine> lost) throws IOException, InterruptedException {
      long start = history.now();
      boolean killed = true;
      for (Machine machine : lost) {
        killed &= machine.worker().kill();
      }
      List<Reply> replies = new CopyOnWriteArrayList<>();
      if (!ends("an append", () -> replies.add(growers.appendAnywhere(client, random)))) {
        return false;
      }
      long needed = replies.getFirst().body().path("storedBytes").asLong();
      long safe =
          new Copies(rig.machines().stream().filter(it -> !lost.contains(it)).toList())
              .chunkBytes(3);
      String seen =
          "a version of %d bytes was acknowledged with %d on three running machines"
              .formatted(needed, safe);
      history.observe(Promise.DURABLE, needed > 0 && safe >= needed, seen);
      for (Machine machine : lost) {
        machine.worker().start();
      }
      history.add(
          new Event.Injection("kill-worker", lost.toString(), start, history.now(), killed, seen));
      return awaitStart(rig);
    }

    private void scatter() throws InterruptedException {
      for (int count = 0; count < LATER_APPENDS; count++) {
        growers.appendAnywhere(client, random);
      }
      growers.removeAllButLatest(client);
    }

    private Optional<String> waste() throws IOException, InterruptedException {
      String url = rig.machines().getFirst().url();
      long needed =
          rig.api()
              .call(url, "GET", "/documents/" + DOCUMENT, Map.of())
              .body()
              .path("storedBytes")
              .asLong();
      long stored = new Copies(rig.machines()).chunkBytes(1);
      return 3 * stored <= 4 * needed
          ? Optional.empty()
          : Optional.of("a version of %d bytes takes %d".formatted(needed, stored));
    }

    private boolean ends(String what, Deadline.Work work) throws InterruptedException {
      return Deadline.observe(
          history, Promise.RECOVERS_UNATTENDED, what + " ends", Deadline.LIMIT, work);
    }
  }
}
