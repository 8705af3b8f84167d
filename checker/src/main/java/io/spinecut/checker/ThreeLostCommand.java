package io.spinecut.checker;

import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.History;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.load.Client;
import io.spinecut.checker.load.Deadline;
import io.spinecut.checker.load.Shelf;
import io.spinecut.checker.load.Workload;
import io.spinecut.checker.model.Question;
import io.spinecut.checker.model.Recipe;
import io.spinecut.checker.nemesis.Nemesis;
import io.spinecut.checker.rig.Machine;
import io.spinecut.checker.rig.Node;
import io.spinecut.checker.rig.Rig;
import io.spinecut.checker.system.Shell;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;

/** Goes one machine past the fault budget under load, in the two ways that lose nothing. */
@Command(
    name = "three-lost",
    description = "Stop three workers. Then lose two voters, restart a third, and override.")
final class ThreeLostCommand extends RecordingCommand {
  private static final String DOCUMENT = "stranded";

  /** Longer than the voters wait for one that is absent, and than a query waits for a worker. */
  private static final Duration OUTAGE = Duration.ofSeconds(20);

  @Override
  void record(Path folder, History history) throws IOException, InterruptedException {
    try (Rig rig = new Rig(folder, SMALL_SLICE_BYTES, history)) {
      Recipe recipe = new Recipe(Recipe.Shape.SAWTOOTH, false, 60_000, seed);
      if (!awaitStart(rig) || store(rig, DOCUMENT, recipe).isEmpty()) {
        return;
      }
      try (Workload workload =
          new Workload(rig.api(), new Shelf(), seed, Duration.ofMillis(200), 1)) {
        Nemesis judge = new Nemesis(rig, workload, List.of(), seed);
        stopThreeWorkers(rig);
        if (judge.awaitWhole("after three workers stopped")) {
          loseThreeVoters(rig);
          if (judge.awaitWhole("after the override")) {
            workload.finish(Deadline.LIMIT);
          }
        }
      }
    }
  }

  private static void stopThreeWorkers(Rig rig) throws IOException, InterruptedException {
    History history = rig.api().history();
    long start = history.now();
    List<Node> workers = rig.machines().stream().limit(3).map(Machine::worker).toList();
    boolean killed = true;
    for (Node worker : workers) {
      killed &= worker.kill();
    }
    Thread.sleep(OUTAGE);
    String url = rig.machines().getLast().url();
    history.observe(
        Promise.DURABLE,
        !rig.api().status(url).body().path("acceptsIngest").asBoolean(),
        "two machines accept no ingest");
    Reply reply = ask(rig, url);
    for (Node worker : workers) {
      worker.start();
    }
    history.add(
        new Event.Injection(
            "three-workers", workers.toString(), start, history.now(), killed, reply.toString()));
  }

  private static void loseThreeVoters(Rig rig) throws IOException, InterruptedException {
    History history = rig.api().history();
    long start = history.now();
    List<Node> voters = rig.machines().stream().limit(3).map(Machine::voter).toList();
    boolean killed = true;
    for (Node voter : voters) {
      killed &= voter.kill();
    }
    Shell.run("rm", "-rf", voters.get(0).dir(), voters.get(1).dir());
    voters.get(2).start();
    Thread.sleep(OUTAGE);
    Reply reply = ask(rig, rig.machines().getLast().url());
    history.observe(Promise.DURABLE, reply.undecided(), "three voters wait: " + reply);
    Deadline.await(history, Promise.OPERATIONS_END, "for the override", () -> override(rig));
    voters.get(0).start();
    voters.get(1).start();
    history.add(
        new Event.Injection(
            "three-voters", voters.toString(), start, history.now(), killed, reply.toString()));
  }

  private static Optional<String> override(Rig rig) throws InterruptedException {
    Machine survivor = rig.machines().getLast();
    try {
      rig.catalog(survivor, "override", "--disks-are-current");
    } catch (IOException notYet) {
      return Optional.of(notYet.toString());
    }
    Reply reply = ask(rig, survivor.url());
    return reply.succeeded() ? Optional.empty() : Optional.of(reply.toString());
  }

  private static Reply ask(Rig rig, String url) throws InterruptedException {
    var ask = Client.newAsk(DOCUMENT, false, new Question(Question.Kind.FILTER, -100), 0);
    return rig.api().ask(url, ask, true, 7_000);
  }
}
