package io.spinecut.checker;

import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.History;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.load.Client;
import io.spinecut.checker.load.Deadline;
import io.spinecut.checker.load.Downloader;
import io.spinecut.checker.load.Saved;
import io.spinecut.checker.load.Shelf;
import io.spinecut.checker.model.Recipe;
import io.spinecut.checker.rig.Copies;
import io.spinecut.checker.rig.Machine;
import io.spinecut.checker.rig.Rig;
import io.spinecut.checker.system.Shell;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "pairs",
    description =
        "Destroy each pair of five machines, on a new cluster, right after an acknowledgement.")
final class PairsCommand extends RecordingCommand {
  @Option(
      names = "--only",
      split = ",",
      paramLabel = "PAIR",
      description = "Such as 1+2,3+5. Default: all ten.")
  List<String> only = new ArrayList<>();

  @Override
  void record(Path folder, History history) throws IOException, InterruptedException {
    for (int first = 1; first <= 5; first++) {
      for (int second = first + 1; second <= 5; second++) {
        String pair = first + "+" + second;
        if (only.isEmpty() || only.contains(pair)) {
          System.err.println("machines " + pair);
          try (Rig rig = new Rig(folder.resolve(pair), SMALL_SLICE_BYTES, history)) {
            if (awaitStart(rig)) {
              destroy(rig, first, second);
            }
          }
        }
      }
    }
  }

  private void destroy(Rig rig, int first, int second) throws IOException, InterruptedException {
    History history = rig.api().history();
    List<Machine> victims = List.of(rig.machines().get(first - 1), rig.machines().get(second - 1));
    List<Machine> survivors =
        rig.machines().stream().filter(machine -> !victims.contains(machine)).toList();
    Recipe recipe =
        new Recipe(
            Recipe.Shape.CATERPILLAR,
            (first + second) % 2 == 0,
            40_000,
            seed + first * 10L + second);
    Client client = new Client(rig.api(), new Random(seed));
    Random random = new Random(recipe.seed());
    List<Downloader.Stored> rows = new CopyOnWriteArrayList<>();
    Downloader downloader = new Downloader(rig.api(), new Shelf());
    if (!Deadline.observe(
        history,
        Promise.RECOVERS_UNATTENDED,
        "a table is stored",
        Deadline.LIMIT,
        () ->
            rows.add(downloader.outlive(client, "rows-" + first + "-" + second, recipe, random)))) {
      return;
    }
    long shown = rows.getFirst().bytesInFiles();
    long safe = Copies.safeResultBytes(rig.machines());
    history.observe(
        Promise.RESULTS_LAST,
        safe >= shown,
        safe + " of a result's " + shown + " bytes have three copies");
    // Its files must differ from the removed document's, which may still be on the disks.
    Recipe other = new Recipe(recipe.shape(), recipe.json(), recipe.nodes(), -recipe.seed());
    Optional<Saved> saved = store(rig, "pair-" + first + "-" + second, other);
    if (saved.isEmpty()) {
      return;
    }
    long start = history.now();
    boolean killed = victims.getFirst().kill();
    killed &= victims.getLast().kill();
    Optional<String> shortage = new Copies(rig.machines()).shortage(List.of(saved.get()));
    history.observe(
        Promise.DURABLE,
        shortage.isEmpty(),
        "at the acknowledgement: " + shortage.orElse("three copies"));
    Shell.run("rm", "-rf", victims.getFirst().disk(), victims.getLast().disk());
    boolean hurt = new Copies(survivors).shortage(List.of(saved.get())).isPresent();
    history.add(
        new Event.Injection(
            "destroy-pair",
            victims.toString(),
            start,
            history.now(),
            killed && hurt,
            "the survivors lack copies"));
    String when = "after " + victims + " were destroyed";
    Deadline.observe(
        history,
        Promise.RESULTS_LAST,
        "the table is read " + when,
        Deadline.LIMIT,
        () -> downloader.download(client, rows.getFirst(), random, false));
    Deadline.Work examine = () -> client.examine(saved.get());
    if (Deadline.observe(history, Promise.DURABLE, "it answers " + when, Deadline.LIMIT, examine)) {
      Deadline.await(
          history,
          Promise.BACK_TO_THREE_COPIES,
          when,
          () -> new Copies(survivors).shortage(List.of(saved.get())));
      Deadline.observe(
          history, Promise.DURABLE, "it answers after the repair", Deadline.LIMIT, examine);
    }
  }
}
