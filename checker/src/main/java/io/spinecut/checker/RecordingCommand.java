package io.spinecut.checker;

import io.spinecut.checker.history.History;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.load.Client;
import io.spinecut.checker.load.Deadline;
import io.spinecut.checker.load.Saved;
import io.spinecut.checker.model.Recipe;
import io.spinecut.checker.rig.Isolation;
import io.spinecut.checker.rig.Rig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Records a history, and then checks the file. */
abstract class RecordingCommand implements Callable<Integer> {
  /** Cuts the workload's documents into about 5 to 20 chunks. */
  static final int SMALL_SLICE_BYTES = 16_384;

  @Spec CommandSpec spec;

  @Option(
      names = "--dir",
      description = "A new folder for the history and the logs. Default: a temporary one.")
  @Nullable Path dir;

  @Option(names = "--seed", description = "Decides the documents, queries and faults. Default: 1.")
  long seed = 1;

  abstract void record(Path folder, History history) throws IOException, InterruptedException;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path folder =
        dir == null ? Files.createTempDirectory("spinecut-check") : Files.createDirectories(dir);
    Path file = folder.resolve("history.jsonl");
    System.err.println("recording to " + file);
    try (History history = new History(file)) {
      record(folder, history);
    }
    return VerifyCommand.report(List.of(file));
  }

  /** Runs the same command again under {@link Isolation}, and returns its exit status. */
  int runIsolated() throws IOException, InterruptedException {
    return Isolation.enter(
        Main.class.getName(), spec.root().commandLine().getParseResult().originalArgs());
  }

  static boolean awaitStart(Rig rig) throws IOException, InterruptedException {
    return Deadline.await(
        rig.api().history(),
        Promise.RECOVERS_UNATTENDED,
        "after the start",
        () -> rig.trouble(rig.machines()));
  }

  /** Stores a document on a cluster that is well. Empty, and a violation, if that fails. */
  static Optional<Saved> store(Rig rig, String document, Recipe recipe)
      throws InterruptedException {
    List<Saved> saved = new CopyOnWriteArrayList<>();
    Client client = new Client(rig.api(), new Random(recipe.seed()));
    Deadline.observe(
        rig.api().history(),
        Promise.RECOVERS_UNATTENDED,
        "an ingest of " + document + " ends",
        Deadline.LIMIT,
        () -> client.ingest(document, Client.newId(), recipe).ifPresent(saved::add));
    return saved.stream().findFirst();
  }
}
