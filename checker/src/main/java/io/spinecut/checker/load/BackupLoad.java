package io.spinecut.checker.load;

import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.History;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.model.Content;
import io.spinecut.checker.model.Growth;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Two writers, two appenders and an updater, and beside them backups and restores that are stopped.
 */
public final class BackupLoad extends Load {
  private static final int NODES = 3_000;

  private final History history;
  private final Random random;
  private final List<Author> authors;
  private final Archivist archivist;
  private final HeldBucket bucket;
  private final Restorer restorer;

  /** The backups go into {@code dir}, which has the cluster's secrets. */
  public BackupLoad(Api api, Path dir, long seed) throws IOException {
    super(api, new Shelf(), Duration.ofSeconds(1));
    history = api.history();
    random = new Random(seed);
    archivist = new Archivist(api, dir);
    bucket = new HeldBucket(dir, dir.resolve("secrets"));
    restorer = new Restorer(api, archivist, bucket);
    authors =
        List.of(
            new Author("xml", Content.Replaced.draw(random, false)),
            new Author("json", Content.Replaced.draw(random, true)),
            new Author("grown-large", new Content.Grown(Growth.draw(random, NODES))),
            new Author("grown-small", new Content.Grown(Growth.draw(random, 5))),
            new Author("edited", Content.Edited.draw(random, NODES)));
  }

  /** Stores each document and starts the clients. Returns whether that ended in time. */
  public boolean begin() throws InterruptedException {
    return Deadline.observe(
        history,
        Promise.RECOVERS_UNATTENDED,
        "the first versions are stored",
        Deadline.LIMIT,
        () -> {
          for (Author author : authors) {
            author.take(api, new Client(api, random), random);
            start((client, own) -> author.take(api, client, own), new Random(random.nextLong()), 2);
          }
          restorer.take(new Client(api, random), random);
          start(this::restoreInVain, new Random(random.nextLong()), 1);
          start(this::backUp, new Random(random.nextLong()), 1);
        });
  }

  private void backUp(Client client, Random own) throws InterruptedException {
    excuseThisStep();
    try {
      archivist.take(client, own);
    } catch (IOException e) {
      history.observe(Promise.BACKUPS_HOLD, false, "the folder of the backups: " + e);
    }
  }

  private void restoreInVain(Client client, Random own) throws InterruptedException {
    excuseThisStep();
    restorer.take(client, own);
  }

  /**
   * Waits for a second backup, which drops the first, and for a restore that was stopped. Returns
   * whether it came in time.
   */
  public boolean awaitTwoBackups() throws IOException, InterruptedException {
    return Deadline.await(
        history,
        Promise.BACKUPS_HOLD,
        "after the faults, for two backups and a stopped restore",
        () ->
            Optional.of("they have not ended")
                .filter(_ -> archivist.taken().size() < 2 || !restorer.hasWatchedOne()));
  }

  /** Whether a whole backup was under way during one of these. */
  public boolean hasMet(List<Event.Injection> faults) {
    return !backupsDuring(faults).isEmpty();
  }

  private List<Archivist.Taken> backupsDuring(List<Event.Injection> faults) {
    return archivist.taken().stream()
        .filter(backup ->
            faults.stream()
                .anyMatch(fault -> fault.start() < backup.end() && backup.start() < fault.end()))
        .toList();
  }

  /** Lets the clients finish, and returns whether they did in time. */
  public boolean finish() throws InterruptedException {
    return Deadline.observe(
        history,
        Promise.RECOVERS_UNATTENDED,
        "the last requests get their replies",
        Deadline.LIMIT,
        () -> {
          stop();
          bucket.close();
        });
  }

  /** Tries the broken backup on an empty cluster, and then the last one that met a fault. */
  public void restoreInto(Api empty, List<Event.Injection> faults) throws InterruptedException {
    Reply refused = restore(empty, archivist.broken());
    history.observe(
        Promise.BACKUPS_HOLD,
        refused.code().equals("NO_SUCH_BACKUP") && documents(empty).isEmpty(),
        "the restore of a killed backup: " + refused);
    List<Archivist.Taken> all = archivist.taken();
    List<Archivist.Taken> hit = backupsDuring(faults);
    history.observe(
        Promise.RUN_IS_MEANINGFUL,
        !hit.isEmpty(),
        "%d of %d backups met a fault".formatted(hit.size(), all.size()));
    Archivist.Taken backup = (hit.isEmpty() ? all : hit).getLast();
    Reply restored = restore(empty, backup.folder());
    if (history.observe(
        Promise.BACKUPS_HOLD,
        restored.body().path("backup").asText().equals(backup.id()),
        "the restore of " + backup + ": " + restored)) {
      examine(empty, backup);
    }
  }

  private Reply restore(Api into, Path folder) throws InterruptedException {
    return new Client(into, random)
        .persist(_ ->
            Commands.onBackups(into, "restore", folder.toString(), List.of(), Commands.Stop.NEVER));
  }

  private void examine(Api restored, Archivist.Taken backup) throws InterruptedException {
    List<String> names = documents(restored);
    history.observe(
        Promise.BACKUPS_HOLD,
        names.equals(
            Stream.concat(authors.stream().map(Author::document), Stream.of(Restorer.DOCUMENT))
                .sorted()
                .toList()),
        "the restored documents are " + names);
    Map<Author, List<Long>> listed = new LinkedHashMap<>();
    // A backup is of one moment, so it has all that came before any version in it.
    long moment = backup.start();
    for (Author author : authors) {
      List<Long> versions = get(restored, "/documents/" + author.document()).versions();
      listed.put(author, versions.stream().sorted().toList());
      moment = Math.max(moment, author.newestBegun(versions));
    }
    for (var each : listed.entrySet()) {
      Author author = each.getKey();
      List<Long> versions = each.getValue();
      Optional<String> mismatch = author.mismatch(versions, moment, backup.end());
      if (history.observe(
          Promise.BACKUPS_HOLD,
          mismatch.isEmpty(),
          "restored %s has %s: %s"
              .formatted(author.document(), versions, mismatch.orElse("well")))) {
        author.examine(restored, versions, random);
      }
    }
  }

  private List<String> documents(Api of) throws InterruptedException {
    return get(of, "/documents")
        .body()
        .path("documents")
        .valueStream()
        .map(document -> document.path("document").asText())
        .sorted()
        .toList();
  }

  private Reply get(Api from, String path) throws InterruptedException {
    return new Client(from, random).persist(url -> from.call(url, "GET", path, Map.of()));
  }
}
