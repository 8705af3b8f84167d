package io.spinecut.checker.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.model.Digest;
import io.spinecut.checker.model.Ledger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Erases a value and purges its document, with queries of the old version in flight, and appends
 * and removals racing the purge. Afterwards no ID gives the value, and every version that was the
 * latest at the purge's start, or came later, exports as it was stored.
 */
final class Erasers {
  private static final int ROWS = 3_000;
  private static final int APPENDS = 3;
  private static final String SECRET = "string(/json/_[amount = 5000]/name)";
  private static final String ERASURE = "{\"query\":\"delete nodes /json/_[amount = 5000]\"}";

  private final Api api;
  private final String document;
  private final String path;

  Erasers(Api api, String document) {
    this.api = api;
    this.document = document;
    path = "/documents/" + document;
  }

  String document() {
    return document;
  }

  void take(Client client, Random random) throws InterruptedException {
    String secret = "secret-" + Client.newId();
    String rows = Ledger.draw(random, ROWS).jsonLines();
    String row = new Ledger(List.of(new Ledger.Row(5_000, secret))).jsonLines();
    long erased = write(client, "PUT", "?format=jsonl", row + rows);
    List<String> ids = new ArrayList<>(List.of(Client.newId()));
    Reply before =
        client.persist(url -> api.askText(url, ids.getFirst(), document, erased, SECRET));
    api.history()
        .observe(Promise.EXACT, before.answer().equals(secret), "before a purge: " + before);
    // After an ingest the purge has nothing to rewrite, and goes straight to the catalog's records.
    long kept =
        random.nextBoolean()
            ? write(client, "POST", "/update?wait=20000", ERASURE)
            : write(client, "PUT", "?format=jsonl", rows);

    Map<Long, String> versions;
    try (ExecutorService beside = Executors.newCachedThreadPool()) {
      for (String url : api.urls()) {
        String id = Client.newId();
        ids.add(id);
        var _ = beside.submit(() -> api.askText(url, id, document, erased, SECRET));
      }
      expect(client.persist(url -> api.beginPurge(url, document)));
      versions = race(client, random, kept, rows);
      expect(
          client.persist(url -> api.call(url, "POST", path + "/purge/wait?wait=3000", Map.of())));
    }

    for (String id : ids) {
      Reply again = client.persist(url -> api.askText(url, id, document, erased, SECRET));
      boolean isGone = again.status() == 410 || again.status() == 404;
      api.history().observe(Promise.PURGES_HOLD, isGone, "an erased version's query: " + again);
    }
    for (Map.Entry<Long, String> version : versions.entrySet()) {
      Reply export = client.persist(url -> api.digestOf(url, document, version.getKey()));
      api.history()
          .observe(
              Promise.PURGES_HOLD,
              export.body().path("digest").asText().equals(Digest.of(version.getValue())),
              "a purge of %s that began at version %d has kept version %d: %d"
                  .formatted(document, kept, version.getKey(), export.status()));
    }
  }

  /** Returns the content of each version that must be left. */
  private Map<Long, String> race(Client client, Random random, long kept, String rows)
      throws InterruptedException {
    var versions = new TreeMap<>(Map.of(kept, rows));
    for (int appended = 0; appended < APPENDS; appended++) {
      Map.Entry<Long, String> base = versions.lastEntry();
      String more = Ledger.draw(random, random.nextInt(1, ROWS / 10)).jsonLines();
      versions.put(write(client, "POST", "/append?format=jsonl", more), base.getValue() + more);
      if (random.nextInt(3) == 0) {
        versions.remove(base.getKey());
        client.persist(url -> api.removeUnrecorded(url, document, base.getKey()));
      }
    }
    return versions;
  }

  private long write(Client client, String method, String action, String body)
      throws InterruptedException {
    String key = Client.newId();
    Reply reply =
        client.persist(url -> api.underKey(url, key, method, path + action, body.getBytes(UTF_8)));
    expect(reply);
    return reply.version();
  }

  private void expect(Reply reply) {
    api.history()
        .observe(Promise.ONLY_RETRYABLE_ERRORS, reply.succeeded(), document + ": " + reply);
  }
}
