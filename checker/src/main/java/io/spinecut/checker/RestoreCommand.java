package io.spinecut.checker;

import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.History;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.load.Api;
import io.spinecut.checker.load.Ask;
import io.spinecut.checker.load.Client;
import io.spinecut.checker.load.Deadline;
import io.spinecut.checker.load.Loggers;
import io.spinecut.checker.load.Saved;
import io.spinecut.checker.model.Question;
import io.spinecut.checker.model.Recipe;
import io.spinecut.checker.rig.Copies;
import io.spinecut.checker.rig.Machine;
import io.spinecut.checker.rig.Rig;
import io.spinecut.checker.system.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import picocli.CommandLine.Command;

/**
 * What happens between the backup and the loss is rightly forgotten, so it is recorded apart from
 * the history that is judged.
 */
@Command(
    name = "restore",
    description = "Lose all five voters, and restore a backup that was taken under load.")
final class RestoreCommand extends RecordingCommand {
  private static final String DOCUMENT = "restored";
  private static final Duration MANY_HEALER_PASSES = Duration.ofSeconds(15);

  @Override
  void record(Path folder, History history) throws IOException, InterruptedException {
    try (Rig rig = new Rig(folder, SMALL_SLICE_BYTES, history);
        History forgotten = new History(folder.resolve("after-backup.jsonl"))) {
      if (awaitStart(rig)) {
        Deadline.observe(
            history,
            Promise.OPERATIONS_END,
            "the restore ends",
            Deadline.LIMIT.multipliedBy(2),
            () -> run(rig, forgotten));
      }
    }
  }

  private void run(Rig rig, History forgotten) throws IOException, InterruptedException {
    History history = rig.api().history();
    Path backup = rig.dir().resolve("catalog.bak");
    Client before = client(rig.api());
    Saved kept = before.ingest(DOCUMENT, Client.newId(), recipe(1)).orElseThrow();
    Ask early = ask();
    before.query(early);
    Loggers loggers = new Loggers();
    try (Api apart = connect(rig, forgotten)) {
      loggers.appendAround(
          apart, () -> rig.catalog(rig.machines().getFirst(), "backup", backup.toString()));
      Saved lost = client(apart).ingest(DOCUMENT, Client.newId(), recipe(2)).orElseThrow();
      Ask late = ask();
      client(apart).query(late);
      client(apart.reusing()).query(ask());
      restore(rig, backup);
      Reply revoked = client(apart).list(DOCUMENT);
      history.observe(
          Promise.RESTORE_IS_SAFE, revoked.status() == 401, "the old token: " + revoked);
      try (Api judged = connect(rig, history);
          Api repeats = connect(rig, forgotten)) {
        Client after = client(judged);
        after.query(early);
        client(judged.reusing()).query(ask());
        after.examine(kept);
        Reply again = client(repeats).query(late);
        history.observe(
            Promise.ONCE, again.code().equals("ID_PREDATES_RESTORE"), "a forgotten ID: " + again);
        Optional<Saved> twice = client(repeats).ingest(DOCUMENT, lost.key(), lost.recipe());
        history.observe(
            Promise.NO_SECOND_VERSION, twice.isEmpty(), "a forgotten ingest made " + twice);
        Saved next = after.ingest(DOCUMENT, Client.newId(), recipe(3)).orElseThrow();
        history.observe(Promise.FRESH, next.version() > lost.version(), next + " follows " + lost);
        client(judged.reusing()).query(ask());
        Thread.sleep(MANY_HEALER_PASSES);
        Optional<String> shortage = new Copies(rig.machines()).shortage(List.of(kept, lost, next));
        history.observe(
            Promise.RESTORE_IS_SAFE, shortage.isEmpty(), shortage.orElse("no file was deleted"));
        after.examine(next);
        loggers.examine(judged);
      }
    }
  }

  /** Follows docs/reference/catalog.md, and leaves the new admin token in the secrets. */
  private static void restore(Rig rig, Path backup) throws IOException, InterruptedException {
    History history = rig.api().history();
    long start = history.now();
    boolean killed = true;
    for (Machine machine : rig.machines()) {
      killed &= machine.voter().kill();
      Shell.run("rm", "-rf", machine.voter().dir());
    }
    for (Machine machine : rig.machines()) {
      rig.catalog(machine, "restore", backup.toString());
    }
    for (Machine machine : rig.machines()) {
      machine.start();
    }
    history.add(
        new Event.Injection(
            "destroy-catalog", "all", start, history.now(), killed, "five folders deleted"));
    Deadline.await(history, Promise.OPERATIONS_END, "for a new admin token", () -> renewToken(rig));
  }

  static Optional<String> renewToken(Rig rig) throws InterruptedException {
    try {
      String printed = rig.catalog(rig.machines().getFirst(), "admin-token");
      Files.writeString(
          rig.dir().resolve("secrets/admin.token"), printed.lines().toList().getLast());
      return Optional.empty();
    } catch (IOException notYet) {
      return Optional.of(notYet.toString());
    }
  }

  static Api connect(Rig rig, History history) throws IOException {
    return new Api(rig.api().urls(), rig.dir().resolve("secrets"), history);
  }

  private Client client(Api api) {
    return new Client(api, new Random(seed));
  }

  private Recipe recipe(int number) {
    return new Recipe(Recipe.Shape.SAWTOOTH, false, 20_000, seed + number);
  }

  private static Ask ask() {
    return Client.newAsk(DOCUMENT, false, new Question(Question.Kind.UP_AND_DOWN, 0), 0);
  }
}
