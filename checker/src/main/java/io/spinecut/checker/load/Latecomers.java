package io.spinecut.checker.load;

import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Ingests, removes and sets retentions on one document, and follows them on a model. Every change
 * is sent again later, as if a coordinator had been paused with a copy, and that must do nothing.
 */
public final class Latecomers {
  private static final int STEPS = 20;

  /** {@code ifMatch} is 0 for no condition. */
  private record Change(String method, String path, String body, long ifMatch) {
    Change(String method, String path, String body) {
      this(method, path, body, 0);
    }
  }

  private final Api api;
  private final String path;
  private final List<Long> versions = new ArrayList<>();
  private final List<Change> copies = new ArrayList<>();
  private int keep;

  public Latecomers(Api api, String document) {
    this.api = api;
    this.path = "/documents/" + document;
  }

  public void take(Client client, Random random) throws InterruptedException {
    for (int step = 0; step < STEPS; step++) {
      switch (versions.isEmpty() ? 0 : random.nextInt(8)) {
        case 1, 2 -> {
          keep = random.nextInt(3);
          make(client, ticketed(client, "PUT", "/retention?", "{\"keepVersions\":" + keep + "}"));
        }
        case 4 -> removeIfLatest(client, random.nextInt(versions.size()));
        case 3 -> {
          long version = versions.remove(random.nextInt(versions.size()));
          make(client, ticketed(client, "DELETE", "?version=" + version + "&", ""));
        }
        case 5 -> removeAll(client);
        default -> ingest(client);
      }
      keep = versions.isEmpty() ? 0 : keep;
      versions.subList(0, keep == 0 ? 0 : Math.max(0, versions.size() - keep)).clear();
      Change late = copies.get(random.nextInt(copies.size()));
      send(client, late);
      List<Long> listed = send(client, new Change("GET", path, "")).versions();
      observe(
          listed.equals(versions),
          "after a late %s, the versions are %s and should be %s"
              .formatted(late, listed, versions));
    }
    if (!versions.isEmpty()) {
      removeAll(client);
    }
  }

  /** It follows a removal that its client gave up before any coordinator had acted on it. */
  private void ingest(Client client) throws InterruptedException {
    copies.add(ticketed(client, "DELETE", "?", ""));
    Reply reply = send(client, new Change("PUT", path, "<r/>"));
    observe(reply.succeeded(), "an ingest: " + reply);
    versions.add(reply.version());
  }

  /** Without a ticket, the repeat of a removal whose reply was lost finds its version gone. */
  private void removeIfLatest(Client client, int index) throws InterruptedException {
    long latest = versions.getLast();
    var change = new Change("DELETE", path + "?version=" + versions.remove(index), "", latest);
    Reply reply = send(client, change);
    observe(
        reply.succeeded() || reply.status() == 404 || reply.code().equals("VERSION_MISMATCH"),
        "%s got %s".formatted(change, reply));
    copies.add(change);
  }

  private void removeAll(Client client) throws InterruptedException {
    make(client, ticketed(client, "DELETE", "?", ""));
    versions.clear();
    keep = 0;
  }

  /** Sends the change twice, as if the first reply were lost. */
  private void make(Client client, Change change) throws InterruptedException {
    Reply first = send(client, change);
    Reply again = send(client, change);
    observe(
        first.succeeded() && again.body().equals(first.body()),
        "%s got %s, and then %s".formatted(change, first, again));
    copies.add(change);
  }

  private Change ticketed(Client client, String method, String rest, String body)
      throws InterruptedException {
    String ticket = send(client, new Change("GET", "/ticket", "")).body().path("ticket").asText();
    return new Change(method, path + rest + "ticket=" + ticket, body);
  }

  private Reply send(Client client, Change change) throws InterruptedException {
    if (change.ifMatch != 0) {
      return client.persist(url -> api.removeIfLatest(url, change.path, change.ifMatch));
    }
    String key = Client.newId();
    byte[] body = change.body.getBytes(StandardCharsets.UTF_8);
    return client.persist(url -> api.underKey(url, key, change.method, change.path, body));
  }

  private void observe(boolean kept, String detail) {
    api.history().observe(Promise.NO_LATE_CHANGE, kept, detail);
  }
}
