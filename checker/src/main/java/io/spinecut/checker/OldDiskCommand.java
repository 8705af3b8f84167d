package io.spinecut.checker;

import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.History;
import io.spinecut.checker.history.Promise;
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
import java.util.List;
import java.util.Optional;
import java.util.Random;
import picocli.CommandLine.Command;

/**
 * Three voters commit a version. One of them goes back to an old disk, and is then left alone with
 * the two that missed the commit. Plain Raft would elect one of these, and lose the version. Random
 * faults never arrange this, since they hit only two machines.
 */
@Command(
    name = "old-disk",
    description = "Make a majority of voters that all lack an acknowledged version.")
final class OldDiskCommand extends RecordingCommand {
  private static final String DOCUMENT = "outvoted";

  /** Longer than the voters wait for one that is absent. */
  private static final Duration ALONE = Duration.ofSeconds(40);

  @Override
  void record(Path folder, History history) throws IOException, InterruptedException {
    try (Rig rig = new Rig(folder, SMALL_SLICE_BYTES, history)) {
      if (!awaitStart(rig) || store(rig, DOCUMENT, recipe(1)).isEmpty()) {
        return;
      }
      List<Node> voters = rig.machines().stream().map(Machine::voter).toList();
      Node forgetful = voters.getFirst();
      Path image = folder.resolve("old-disk");
      forgetful.kill();
      Shell.run("cp", "-a", forgetful.dir(), image);
      forgetful.start();
      if (!awaitStart(rig)) {
        return;
      }
      voters.get(3).kill();
      voters.get(4).kill();
      Optional<Saved> saved = store(rig, DOCUMENT, recipe(2));
      if (saved.isPresent()) {
        outvote(rig, voters, image);
        Client client = new Client(rig.api(), new Random(seed));
        if (awaitStart(rig)) {
          Deadline.observe(
              history,
              Promise.DURABLE,
              "it answers afterwards",
              Deadline.LIMIT,
              () -> client.examine(saved.get()));
        }
      }
    }
  }

  private static void outvote(Rig rig, List<Node> voters, Path image)
      throws IOException, InterruptedException {
    History history = rig.api().history();
    long start = history.now();
    Node forgetful = voters.getFirst();
    boolean fired = voters.get(1).pause() && voters.get(2).pause() && forgetful.kill();
    Shell.run("rm", "-rf", forgetful.dir());
    Shell.run("cp", "-a", image, forgetful.dir());
    for (Node voter : voters) {
      voter.start();
    }
    String url = rig.machines().getLast().url();
    Deadline.await(
        history,
        Promise.RECOVERS_UNATTENDED,
        "for a coordinator to listen",
        () -> rig.api().clock(url).isPresent() ? Optional.empty() : Optional.of("no reply"));
    long end = history.now() + ALONE.toNanos() / 1_000;
    while (history.now() < end) {
      rig.api()
          .ask(
              url,
              Client.newAsk(DOCUMENT, false, new Question(Question.Kind.FILTER, 0), 0),
              true,
              3_000);
      Thread.sleep(500);
    }
    voters.get(1).resume();
    voters.get(2).resume();
    history.add(
        new Event.Injection(
            "old-majority",
            forgetful.toString(),
            start,
            history.now(),
            fired,
            "the voters with the commit were stopped"));
  }

  private Recipe recipe(int number) {
    return new Recipe(Recipe.Shape.SAWTOOTH, false, 10_000, seed + number);
  }
}
