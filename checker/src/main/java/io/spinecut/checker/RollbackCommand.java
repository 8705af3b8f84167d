package io.spinecut.checker;

import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.History;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.load.Api;
import io.spinecut.checker.load.Ask;
import io.spinecut.checker.load.Client;
import io.spinecut.checker.load.Deadline;
import io.spinecut.checker.load.Saved;
import io.spinecut.checker.model.Question;
import io.spinecut.checker.model.Recipe;
import io.spinecut.checker.rig.Machine;
import io.spinecut.checker.rig.Node;
import io.spinecut.checker.rig.Rig;
import io.spinecut.checker.system.Shell;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Past the fault budget. With machines 1 and 2 down, the other three acknowledge a version and an
 * answer. Then everything is killed, voters 3 and 4 go back to older folders, and all but voter 5
 * start. No running voter has the version, so the catalog must stop and say why. If a worker has
 * stopped it in time, it must go on with the version once voter 5 is back.
 *
 * <p>What is rightly given up afterwards is recorded apart from the history that is judged.
 */
@Command(
    name = "rollback",
    description = "Roll the catalog back past an acknowledged version; it must stop and say so.")
final class RollbackCommand extends RecordingCommand {
  private static final String DOCUMENT = "rolled";
  private static final String STOPPED = "CATALOG_ROLLED_BACK";
  private static final String WAY_OUT = "catalog resume --accept-loss";
  private static final Duration STAYS_STOPPED = Duration.ofSeconds(5);

  @Option(
      names = "--workers-too",
      description = "Roll the workers back as well, so that only voter 5 knows, once it returns.")
  boolean workersToo;

  @Option(names = "--give-up", description = "Accept the loss before voter 5 returns.")
  boolean giveUp;

  @Override
  void record(Path folder, History history) throws IOException, InterruptedException {
    try (Rig rig = new Rig(folder, SMALL_SLICE_BYTES, history);
        History forgotten = new History(folder.resolve("given-up.jsonl"))) {
      if (awaitStart(rig)) {
        Deadline.observe(
            history,
            Promise.OPERATIONS_END,
            "the rollback is dealt with",
            Deadline.LIMIT.multipliedBy(3),
            () -> run(rig, forgotten));
      }
    }
  }

  private void run(Rig rig, History forgotten) throws IOException, InterruptedException {
    History history = rig.api().history();
    List<Machine> machines = rig.machines();
    Saved kept = client(rig.api()).ingest(DOCUMENT, Client.newId(), recipe(1)).orElseThrow();
    client(rig.api()).query(ask());
    List<Node> forgetful =
        new ArrayList<>(List.of(machines.get(2).voter(), machines.get(3).voter()));
    if (workersToo) {
      machines.subList(2, 5).forEach(machine -> forgetful.add(machine.worker()));
    }
    for (Node node : forgetful) {
      node.kill();
      Shell.run("cp", "-a", node.dir(), image(rig, node));
      node.start();
    }
    if (!awaitStart(rig)) {
      return;
    }
    try (Api apart = RestoreCommand.connect(rig, forgotten)) {
      long start = history.now();
      boolean fired = machines.get(0).kill() && machines.get(1).kill();
      Saved lost = client(apart).ingest(DOCUMENT, Client.newId(), recipe(2)).orElseThrow();
      Ask late = ask();
      Reply first = client(apart).query(late);
      fired &= first.version() == lost.version();
      rollBack(rig, forgetful);
      history.add(
          new Event.Injection(
              "catalog-rollback",
              forgetful.toString(),
              start,
              history.now(),
              fired,
              "lost " + lost));
      if (workersToo) {
        // Nobody in reach knows better, so going on is allowed until voter 5 is back.
        client(apart).list(DOCUMENT);
        machines.getLast().voter().start();
        Deadline.await(history, Promise.NO_SILENT_ROLLBACK, "for the stop", () -> silence(rig));
      }
      if (!hasStopped(rig, apart, late)) {
        return;
      }
      if (!workersToo && !giveUp) {
        machines.getLast().voter().start();
        Reply again = client(apart).query(late);
        history.observe(
            Promise.DURABLE,
            again.version() == lost.version() && again.answer().equals(first.answer()),
            "with voter 5 back: " + again);
        return;
      }
      Thread.sleep(STAYS_STOPPED);
      if (hasStopped(rig, apart, late)) {
        resume(rig, forgotten, kept, lost, late);
      }
    }
  }

  private static void rollBack(Rig rig, List<Node> forgetful)
      throws IOException, InterruptedException {
    for (Machine machine : rig.machines()) {
      machine.kill();
    }
    for (Node node : forgetful) {
      Shell.run("rm", "-rf", node.dir());
      Shell.run("cp", "-a", image(rig, node), node.dir());
    }
    for (Machine machine : rig.machines().subList(0, 4)) {
      machine.start();
    }
    rig.machines().getLast().worker().start();
  }

  /** Repeats the lost query through a coordinator that never saw it, until it has a verdict. */
  private static boolean hasStopped(Rig rig, Api apart, Ask late)
      throws IOException, InterruptedException {
    History history = rig.api().history();
    Reply reply;
    do {
      Thread.sleep(200);
      reply = apart.ask(rig.machines().getFirst().url(), late, true, 3_000);
    } while (reply.undecided() && !reply.code().equals(STOPPED));
    boolean stopped = reply.code().equals(STOPPED);
    history.observe(
        Promise.NO_SILENT_ROLLBACK, stopped, "the ID that version 2 answered: " + reply);
    return stopped
        && Deadline.await(
            history, Promise.NO_SILENT_ROLLBACK, "for the status", () -> silence(rig));
  }

  /** What either status says, unless both name the way out. */
  private static Optional<String> silence(Rig rig) throws InterruptedException {
    String voters;
    try {
      voters = rig.catalog(rig.machines().getFirst(), "status");
    } catch (IOException failed) {
      voters = failed.toString();
    }
    String status = rig.api().status(rig.machines().getFirst().url()).body().toString();
    return voters.contains(WAY_OUT) && status.contains(WAY_OUT)
        ? Optional.empty()
        : Optional.of(voters + status);
  }

  private void resume(Rig rig, History forgotten, Saved kept, Saved lost, Ask late)
      throws IOException, InterruptedException {
    History history = rig.api().history();
    rig.catalog(rig.machines().getFirst(), "resume", "--accept-loss");
    rig.machines().getLast().voter().start();
    Deadline.await(
        history, Promise.OPERATIONS_END, "for a new token", () -> RestoreCommand.renewToken(rig));
    try (Api judged = RestoreCommand.connect(rig, history);
        Api repeats = RestoreCommand.connect(rig, forgotten)) {
      Reply again = client(repeats).query(late);
      history.observe(
          Promise.ONCE, again.code().equals("ID_PREDATES_RESTORE"), "a forgotten ID: " + again);
      Saved next = client(judged).ingest(DOCUMENT, Client.newId(), recipe(3)).orElseThrow();
      history.observe(Promise.FRESH, next.version() > lost.version(), next + " follows " + lost);
      client(judged).examine(kept);
      Deadline.await(
          history,
          Promise.RECOVERS_UNATTENDED,
          "for all five voters",
          () -> judged.risk(rig.machines().getLast().url()));
    }
  }

  private static Path image(Rig rig, Node node) {
    return rig.dir().resolve(node + ".image");
  }

  private Client client(Api api) {
    return new Client(api, new Random(seed));
  }

  private Recipe recipe(int number) {
    return new Recipe(Recipe.Shape.SAWTOOTH, false, 10_000, seed + number);
  }

  private static Ask ask() {
    return Client.newAsk(DOCUMENT, false, new Question(Question.Kind.FILTER, 0), 0);
  }
}
