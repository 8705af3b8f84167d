package io.spinecut.checker;

import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.History;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.load.Client;
import io.spinecut.checker.load.Deadline;
import io.spinecut.checker.load.Downloader;
import io.spinecut.checker.load.Shelf;
import io.spinecut.checker.model.Question;
import io.spinecut.checker.model.Recipe;
import io.spinecut.checker.rig.Copies;
import io.spinecut.checker.rig.Machine;
import io.spinecut.checker.rig.Rig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import picocli.CommandLine.Command;

/**
 * A coordinator is paused while two holders of a result count as dead. Those return, and the third
 * loses its copies. The coordinator is asked for rows as it wakes, when it knows of no good copy.
 */
@Command(
    name = "absent-holders",
    description = "Read a result through a coordinator that believes its holders dead.")
final class AbsentHoldersCommand extends RecordingCommand {
  private static final int ROUNDS = 4;
  private static final Duration UNTIL_DEAD = Duration.ofSeconds(18);
  private static final Duration WHILE_ASLEEP = Duration.ofSeconds(2);

  private final Random random = new Random();

  @Override
  void record(Path folder, History history) throws IOException, InterruptedException {
    random.setSeed(seed);
    try (Rig rig = new Rig(folder, SMALL_SLICE_BYTES, history)) {
      boolean well = awaitStart(rig);
      Client client = new Client(rig.api(), random);
      if (well && store(rig, "small", recipe(100)).isPresent()) {
        client.query(Client.newAsk("small", false, Question.draw(random), 0));
      }
      for (int round = 0; round < ROUNDS && well; round++) {
        well =
            Deadline.observe(
                history,
                Promise.RESULTS_LAST,
                "the table is read",
                Deadline.LIMIT,
                () -> readTwice(rig, client));
      }
    }
  }

  private void readTwice(Rig rig, Client client) throws IOException, InterruptedException {
    History history = rig.api().history();
    Deadline.await(history, Promise.REMOVED_FILES_ARE_FREED, "before a round", () -> anyRows(rig));
    Downloader downloader = new Downloader(rig.api(), new Shelf());
    Downloader.Stored rows;
    do {
      rows = downloader.outlive(client, "rows", recipe(20_000), random);
    } while (rows.bytesInFiles() == 0);
    List<Machine> holders = holdersOfLargestFile(rig);
    long start = history.now();
    boolean fired = mislead(holders, downloader, rows);
    history.add(
        new Event.Injection(
            "absent-holders",
            holders.toString(),
            start,
            history.now(),
            fired,
            "two workers and then a voter were stopped, and the third's files deleted"));
    downloader.download(client, rows, random, false);
    awaitStart(rig);
  }

  private static boolean mislead(
      List<Machine> holders, Downloader downloader, Downloader.Stored rows)
      throws IOException, InterruptedException {
    List<Machine> absent = holders.subList(0, 2);
    Machine asked = holders.getFirst();
    boolean fired = true;
    for (Machine machine : absent) {
      fired &= machine.worker().pause();
    }
    Thread.sleep(UNTIL_DEAD);
    downloader.sample(asked.url(), rows);
    fired &= asked.voter().pause();
    for (Machine machine : absent) {
      machine.worker().resume();
    }
    for (Path file : Copies.resultFiles(holders.getLast())) {
      Files.deleteIfExists(file);
    }
    Thread reader =
        Thread.ofPlatform().name("reader").start(() -> downloader.sample(asked.url(), rows));
    Thread.sleep(WHILE_ASLEEP);
    asked.voter().resume();
    reader.join();
    return fired;
  }

  private static Optional<String> anyRows(Rig rig) throws IOException {
    return rowFiles(rig).stream().findFirst().map(Path::toString);
  }

  private static List<Path> rowFiles(Rig rig) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Machine machine : rig.machines()) {
      files.addAll(Copies.resultFiles(machine));
    }
    return files;
  }

  /** Runs that only waited for a merge have two copies, and don't count. */
  private static List<Machine> holdersOfLargestFile(Rig rig) throws IOException {
    List<Path> files = rowFiles(rig);
    return files.stream()
        .sorted(Comparator.comparingLong(file -> -file.toFile().length()))
        .map(file ->
            rig.machines().stream()
                .filter(machine ->
                    files.stream()
                        .anyMatch(copy ->
                            copy.startsWith(machine.disk()) && copy.endsWith(file.getFileName())))
                .toList())
        .filter(holders -> holders.size() >= 3)
        .findFirst()
        .orElseThrow(() -> new IOException("no file of the result has three copies"));
  }

  private Recipe recipe(int nodes) {
    return new Recipe(Recipe.Shape.CATERPILLAR, false, nodes, random.nextLong());
  }
}
