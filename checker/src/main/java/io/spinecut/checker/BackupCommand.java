package io.spinecut.checker;

import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.History;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.load.BackupLoad;
import io.spinecut.checker.load.Client;
import io.spinecut.checker.load.Deadline;
import io.spinecut.checker.load.Saved;
import io.spinecut.checker.model.Recipe;
import io.spinecut.checker.nemesis.Fault;
import io.spinecut.checker.nemesis.Nemesis;
import io.spinecut.checker.rig.Machine;
import io.spinecut.checker.rig.Rig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "backup",
    description = "Back up the data under load and faults, and restore it into a new cluster.")
final class BackupCommand extends RecordingCommand {
  private static final List<Fault> KINDS =
      List.of(Fault.KILL, Fault.PAUSE, Fault.KILL_WORKER, Fault.PAUSE_VOTER);
  private static final int MOST_EXTRA_ROUNDS = 10;

  @Option(names = "--faults", description = "How many to inject. Default: 8.")
  int count = 8;

  @Override
  void record(Path folder, History history) throws IOException, InterruptedException {
    try (Rig rig = new Rig(folder, SMALL_SLICE_BYTES, history);
        BackupLoad load = new BackupLoad(rig.api(), rig.dir(), seed)) {
      Nemesis nemesis = new Nemesis(rig, load, KINDS, seed);
      if (awaitStart(rig) && load.begin() && strike(nemesis, load) && load.finish()) {
        for (Machine machine : rig.machines()) {
          machine.kill();
        }
        restore(folder.resolve("restored"), load, nemesis.injections(), history);
      }
    }
  }

  /**
   * Adds rounds until a backup has met a fault. Returns whether the cluster recovered from each.
   */
  private boolean strike(Nemesis nemesis, BackupLoad load)
      throws IOException, InterruptedException {
    Duration unlimited = Duration.ofDays(1);
    boolean well = nemesis.run(count, unlimited, System.err::println) && load.awaitTwoBackups();
    for (int i = 0; well && i < MOST_EXTRA_ROUNDS && !load.hasMet(nemesis.injections()); i++) {
      well = nemesis.run(2, unlimited, System.err::println);
    }
    return well;
  }

  private void restore(Path folder, BackupLoad load, List<Event.Injection> faults, History history)
      throws IOException, InterruptedException {
    try (Rig rig = new Rig(folder, SMALL_SLICE_BYTES, history)) {
      if (awaitStart(rig)) {
        Deadline.observe(
            history,
            Promise.OPERATIONS_END,
            "the restore ends, and its versions are read",
            Deadline.LIMIT.multipliedBy(2),
            () -> {
              load.restoreInto(rig.api(), faults);
              Recipe recipe = new Recipe(Recipe.Shape.SAWTOOTH, false, 3_000, seed);
              for (Saved added : store(rig, "added", recipe).stream().toList()) {
                new Client(rig.api(), new Random(seed)).examine(added);
              }
            });
      }
    }
  }
}
