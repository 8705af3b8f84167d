package io.spinecut.checker.load;

import io.spinecut.checker.history.Reply;
import io.spinecut.checker.model.Recipe;
import io.spinecut.checker.model.Table;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A user who wants every row of a table, and fetches them slowly enough to meet the faults. */
public final class Downloader {
  private static final int LONGEST_REST_MILLIS = 2_000;
  private static final int SAMPLES = 6;

  /** A table whose rows are stored, unless its version was removed first. */
  public static final class Stored {
    private final Api.Paging paging;
    private final Reply description;

    private Stored(Api.Paging paging, Reply description) {
      this.paging = paging;
      this.description = description;
    }

    public long bytesInFiles() {
      return description.resultBytesInFiles();
    }
  }

  private final Api api;
  private final Shelf shelf;

  public Downloader(Api api, Shelf shelf) {
    this.api = api;
    this.shelf = shelf;
  }

  /** Downloads a table of a version on the shelf, or one that an earlier release answered. */
  void take(Client client, Random random) throws InterruptedException {
    List<Saved> versions = shelf.versions();
    if (versions.isEmpty()) {
      return;
    }
    Saved saved = versions.get(random.nextInt(versions.size()));
    int choice = random.nextInt(16);
    Optional<Api.Paging> old = choice >= 10 ? shelf.takeInheritedTable() : Optional.empty();
    if (choice < 3) {
      var nodes = new Table(Table.Kind.NODES, random.nextInt(-100, 90));
      var paging = new Api.Paging(saved, Client.newId(), nodes, 0, false);
      client.persist(url -> {
        var file = new RowsFile(RowsFile.SUBTREES);
        return choice == 0 ? Commands.download(api, paging, file) : api.subtrees(url, paging, file);
      });
    } else if (choice == 3) {
      Api.Paging paging = draw(saved, random);
      String format = RowsFile.TABLE_FORMATS.get(random.nextInt(3));
      client.persist(_ -> Commands.download(api, paging, new RowsFile(format)));
    } else {
      Api.Paging paging = old.isPresent() ? old.get() : draw(saved, random);
      download(client, store(client, paging), random, choice % 4 == 0);
    }
  }

  /** Stores a document and a table of it, and then removes the document. */
  public Stored outlive(Client client, String document, Recipe recipe, Random random)
      throws InterruptedException {
    Saved saved = client.ingest(document, Client.newId(), recipe).orElseThrow();
    Stored stored = store(client, draw(saved, random));
    client.remove(document);
    return stored;
  }

  private Api.Paging draw(Saved saved, Random random) {
    Table table = Table.drawPlain(random, saved.recipe().nodes());
    var paging =
        new Api.Paging(saved, Client.newId(), table, random.nextInt(1, 4), random.nextBoolean());
    shelf.add(paging);
    return paging;
  }

  private Stored store(Client client, Api.Paging paging) throws InterruptedException {
    Reply first = client.persist(url -> api.page(url, paging, 0));
    return new Stored(
        paging, first.succeeded() ? client.persist(url -> api.result(url, paging)) : first);
  }

  /** Asks one coordinator, all at once, for the first row and for pages all over the table. */
  public void sample(String url, Stored stored) {
    int total = stored.description.body().path("rows").asInt();
    try (ExecutorService beside = Executors.newCachedThreadPool()) {
      for (int part = 1; part < SAMPLES; part++) {
        int offset = Math.max(1, total * part / SAMPLES);
        var _ = beside.submit(() -> api.rows(url, stored.paging, new RowsFile("csv"), 0, 1));
        var _ = beside.submit(() -> api.page(url, stored.paging, offset, true));
      }
    }
  }

  /** With {@code forget}, the rows are deleted midway, and so must be computed again. */
  public void download(Client client, Stored stored, Random random, boolean forget)
      throws InterruptedException {
    Api.Paging paging = stored.paging;
    int total = stored.description.body().path("rows").asInt();
    var file =
        new RowsFile(RowsFile.TABLE_FORMATS.get(random.nextInt(RowsFile.TABLE_FORMATS.size())));
    Reply last = stored.description;
    for (int next = 0; last.succeeded() && next < Math.max(1, total); ) {
      int offset = next;
      int limit = 1 + random.nextInt(total / 2 + 1);
      Thread.sleep(random.nextInt(LONGEST_REST_MILLIS));
      last = client.persist(url -> api.rows(url, paging, file, offset, limit));
      if (offset == 0 && forget) {
        api.release(client.anyUrl(), paging);
      }
      if (offset > 0 && random.nextInt(3) == 0) {
        client.persist(url -> api.page(url, paging, offset, true));
      }
      next += limit;
    }
    client.release(paging);
  }
}
