package io.spinecut.checker.load;

import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.model.Recipe;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Two uploaders of one document's parts, whose files differ in a letter of each half. Samples of
 * the files often miss that. The version must be the file of whoever was told that it is saved.
 */
final class Rivals {
  private static final String LINE = "<n>" + "a".repeat(1_000) + "</n>\n";
  private static final int LINES = 3_000;

  private final Api api;
  private final String document;

  Rivals(Api api, String document) {
    this.api = api;
    this.document = document;
  }

  void take(Client client, Random random) throws InterruptedException {
    List<String> files = List.of(file(random), file(random));
    var xml = new Recipe(Recipe.Shape.BUSHY, false, LINES, 0);
    var upload = new Api.Upload(document, Client.newId(), xml, 0);
    Queue<String> acknowledged = new ConcurrentLinkedQueue<>();
    client.sideBySide(
        _ -> send(client, upload, "1/2", files, acknowledged),
        _ -> send(client, upload, "2/2", files.reversed(), acknowledged));
    Reply export =
        client.persist(
            url -> api.call(url, "GET", "/documents/" + document + "/content", Map.of()));
    boolean kept =
        acknowledged.isEmpty()
            ? export.status() == 404
            : acknowledged.stream().allMatch(export.body().asText().strip()::equals);
    api.history()
        .observe(
            Promise.ONE_SOURCE,
            kept,
            "of two rival parts %d were saved, and the export gave %d"
                .formatted(acknowledged.size(), export.status()));
    client.remove(document);
  }

  /** One who is refused fetches the other's file, and tries again. */
  private Reply send(
      Client client, Api.Upload upload, String part, List<String> files, Queue<String> acknowledged)
      throws InterruptedException {
    byte[] source = files.getFirst().getBytes(StandardCharsets.UTF_8);
    Reply reply = client.persist(_ -> Commands.send(api, upload, source, List.of("--part", part)));
    if (reply.succeeded()) {
      acknowledged.add(files.getFirst());
      return reply;
    }
    api.history()
        .observe(
            Promise.ONLY_RETRYABLE_ERRORS,
            reply.code().equals("SOURCE_CHANGED"),
            "a rival part: " + reply);
    return files.size() == 1
        ? reply
        : send(client, upload, part, files.subList(1, 2), acknowledged);
  }

  private static String file(Random random) {
    StringBuilder lines = new StringBuilder(LINE.repeat(LINES));
    for (int half = 0; half < 2; half++) {
      int line = half * LINES / 2 + random.nextInt(LINES / 2);
      lines.setCharAt(line * LINE.length() + LINE.length() / 2, 'b');
    }
    return "<r>" + lines + "</r>";
  }
}
