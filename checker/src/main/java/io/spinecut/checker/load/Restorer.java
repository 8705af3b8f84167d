package io.spinecut.checker.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import java.util.List;
import java.util.Random;

/**
 * Appends to one document. It begins to restore that from each new backup, and stops the command
 * while the store holds a chunk back. No such restore may take an append away.
 */
final class Restorer {
  static final String DOCUMENT = "never-restored";

  /** A restore that goes on by itself has committed within so many appends. */
  private static final int WATCHED_APPENDS = 4;

  private final Api api;
  private final Archivist archivist;
  private final HeldBucket bucket;
  private int backupsTried;
  private volatile int rows;
  private volatile int rowsAtFirstStop = Integer.MAX_VALUE;

  Restorer(Api api, Archivist archivist, HeldBucket bucket) {
    this.api = api;
    this.archivist = archivist;
    this.bucket = bucket;
  }

  /** Whether a restore has been stopped, and the document watched for a while after it. */
  boolean hasWatchedOne() {
    return rows - rowsAtFirstStop > WATCHED_APPENDS;
  }

  void take(Client client, Random random) throws InterruptedException {
    List<Archivist.Taken> taken = archivist.taken();
    if (taken.size() > backupsTried) {
      backupsTried = taken.size();
      stopARestore(taken.getLast(), random.nextBoolean());
    }
    append(client);
    bucket.release();
  }

  private void stopARestore(Archivist.Taken backup, boolean byForce) throws InterruptedException {
    bucket.holdChunks();
    Reply stopped =
        Commands.onBackups(
            api,
            "restore",
            HeldBucket.URL + backup.folder().getFileName(),
            List.of("--document", DOCUMENT),
            new Commands.Stop(bucket::isHolding, byForce));
    api.history()
        .observe(Promise.BACKUPS_HOLD, stopped.undecided(), "a restore to be stopped: " + stopped);
    if (stopped.status() == 0) {
      rowsAtFirstStop = Math.min(rowsAtFirstStop, rows);
    } else {
      backupsTried--;
    }
  }

  private void append(Client client) throws InterruptedException {
    String key = Client.newId();
    boolean isFirst = rows == 0;
    String path = "/documents/" + DOCUMENT + (isFirst ? "" : "/append");
    byte[] row = "<r><a/></r>".getBytes(UTF_8);
    Reply stored =
        client.persist(url -> api.underKey(url, key, isFirst ? "PUT" : "POST", path, row));
    if (!api.history()
        .observe(Promise.ONLY_RETRYABLE_ERRORS, stored.succeeded(), DOCUMENT + ": " + stored)) {
      return;
    }
    int acknowledged = rows + 1;
    rows = acknowledged;
    String id = Client.newId();
    Reply counted = client.persist(url -> api.askText(url, id, DOCUMENT, 0, "count(//a)"));
    api.history()
        .observe(
            Promise.BACKUPS_HOLD,
            counted.answer().equals(Integer.toString(acknowledged)),
            "%d rows were acknowledged beside stopped restores: %s"
                .formatted(acknowledged, counted));
  }
}
