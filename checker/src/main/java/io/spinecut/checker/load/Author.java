package io.spinecut.checker.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.model.Content;
import io.spinecut.checker.model.Digest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;

/**
 * The only writer of one document. It remembers each version's content and times, and so can judge
 * a restored copy. It never removes the latest version.
 */
final class Author {
  private static final int KEPT_VERSIONS = 12;

  private record Write(String key, Content.Change change, long begun, long acknowledged) {}

  private record Removal(long begun, long acknowledged) {}

  private final String document;
  private final Content first;
  private final NavigableMap<Long, Write> writes = new TreeMap<>();
  private final Map<Long, Removal> removals = new HashMap<>();

  Author(String document, Content first) {
    this.document = document;
    this.first = first;
  }

  String document() {
    return document;
  }

  /** Makes a version, and removes an older one if there are many. */
  void take(Api api, Client client, Random random) throws InterruptedException {
    Content.Change change =
        writes.isEmpty() ? first.store() : content(writes.lastKey()).change(random);
    String key = Client.newId();
    long begun = api.history().now();
    Reply reply = send(api, client, key, change);
    if (api.history()
        .observe(Promise.ONLY_RETRYABLE_ERRORS, reply.succeeded(), document + ": " + reply)) {
      writes.put(reply.version(), new Write(key, change, begun, reply.end()));
    }
    List<Long> left = new ArrayList<>(writes.keySet());
    left.removeAll(removals.keySet());
    if (left.size() > KEPT_VERSIONS) {
      long number = left.get(random.nextInt(left.size() - 1));
      long start = api.history().now();
      client.persist(url -> api.removeUnrecorded(url, document, number));
      removals.put(number, new Removal(start, api.history().now()));
    }
  }

  /** When the write of the newest of these versions began. */
  long newestBegun(List<Long> versions) {
    return versions.stream()
        .map(writes::get)
        .filter(Objects::nonNull)
        .mapToLong(Write::begun)
        .max()
        .orElse(0);
  }

  /**
   * What is wrong with the versions that a backup has of this document.
   *
   * @param moment a time that is not after the one which the backup shows
   * @param end when the backup was finished
   */
  Optional<String> mismatch(List<Long> listed, long moment, long end) {
    for (long number : listed) {
      if (!writes.containsKey(number)) {
        return Optional.of("version " + number + " was never written");
      }
      if (removals.get(number) instanceof Removal removal && removal.acknowledged < moment) {
        return Optional.of("version " + number + " had been removed");
      }
    }
    for (var each : writes.entrySet()) {
      long number = each.getKey();
      // The latest version is never removed, so it or a later one must be there.
      boolean isExcused =
          removals.get(number) instanceof Removal removal
              && removal.begun < end
              && listed.stream().anyMatch(other -> other > number);
      if (each.getValue().acknowledged < moment && !listed.contains(number) && !isExcused) {
        return Optional.of("version " + number + " is missing");
      }
    }
    return Optional.empty();
  }

  /**
   * Reads each restored version. Then sends again the last write that the backup has and the first
   * that it lacks, as a nightly job would, and one with a new ID.
   */
  void examine(Api restored, List<Long> listed, Random random) throws InterruptedException {
    Client client = new Client(restored, random);
    for (long number : listed) {
      examine(restored, number, content(number), random);
    }
    long latest = listed.getLast();
    Write last = Objects.requireNonNull(writes.get(latest));
    Reply again = send(restored, client, last.key, last.change);
    restored
        .history()
        .observe(
            Promise.NO_SECOND_VERSION,
            again.version() == latest,
            "the ID of restored version %d of %s: %s".formatted(latest, document, again));
    Content content = content(latest);
    if (writes.higherEntry(latest) instanceof Map.Entry<Long, Write> lost) {
      latest = extend(restored, latest, lost.getValue().key, lost.getValue().change, random);
      content = content(lost.getKey());
    }
    extend(restored, latest, Client.newId(), content.change(random), random);
  }

  private long extend(Api api, long latest, String key, Content.Change change, Random random)
      throws InterruptedException {
    Reply reply = send(api, new Client(api, random), key, change);
    if (api.history()
        .observe(
            Promise.BACKUPS_HOLD,
            reply.succeeded() && reply.version() > latest,
            "a write after restored version %d of %s: %s".formatted(latest, document, reply))) {
      examine(api, reply.version(), change.result(), random);
    }
    return reply.version();
  }

  private void examine(Api api, long number, Content content, Random random)
      throws InterruptedException {
    Client client = new Client(api, random);
    String what = " of restored %s version %d: ".formatted(document, number);
    Reply export = client.persist(url -> api.digestOf(url, document, number));
    api.history()
        .observe(
            Promise.EXACT,
            export.body().path("digest").asText().equals(Digest.of(content.exported())),
            "the export" + what + export);
    Content.Probe probe = content.probe(random);
    String id = Client.newId();
    Reply reply = client.persist(url -> api.askText(url, id, document, number, probe.query()));
    api.history()
        .observe(Promise.EXACT, reply.answer().equals(probe.answer()), probe + what + reply);
  }

  private Content content(long number) {
    return Objects.requireNonNull(writes.get(number)).change.result();
  }

  private Reply send(Api api, Client client, String key, Content.Change change)
      throws InterruptedException {
    String path = "/documents/" + document + change.action();
    byte[] body = change.body().getBytes(UTF_8);
    return client.persist(url -> api.underKey(url, key, change.method(), path, body));
  }
}
