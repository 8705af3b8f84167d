package io.spinecut.checker.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.spinecut.checker.history.History;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.model.Digest;
import io.spinecut.checker.model.FlatTree;
import io.spinecut.checker.model.Recipe;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Stores flat rows, has a query store most of them as a second document, and has those nested as a
 * third. Each step must read the version that the one before it has made, and make exactly one.
 */
final class Derivers {
  /** With the rig's small tasks, the larger ones take several rounds of ranking. */
  private static final int[] ROWS = {1, 40, 3_000, 3_000, 10_000, 10_000, 20_000};

  private static final ObjectMapper JSON = new ObjectMapper();

  private final Api api;
  private final String flat;
  private final String picked;
  private final String nested;
  private final Map<String, Long> latest = new HashMap<>();

  Derivers(Api api, long seed) {
    this.api = api;
    flat = "flat-" + seed;
    picked = "picked-" + seed;
    nested = "nested-" + seed;
  }

  List<String> documents() {
    return List.of(flat, picked, nested);
  }

  void take(Client client, Random random) throws InterruptedException {
    Recipe.Shape shape = Recipe.Shape.values()[random.nextInt(Recipe.Shape.values().length)];
    var recipe =
        new Recipe(
            shape, random.nextBoolean(), ROWS[random.nextInt(ROWS.length)], random.nextLong());
    FlatTree tree = new FlatTree(recipe);
    String key = Client.newId();
    byte[] rows = tree.allRows().getBytes(UTF_8);
    String path = "/documents/" + flat + "?format=" + (recipe.json() ? "jsonl" : "xml");
    note(client, flat, client.persist(url -> api.underKey(url, key, "PUT", path, rows)));
    derive(client, random, flat, picked, "/from-query", Map.of("query", tree.pickingQuery()));
    examine(client, picked, tree.pickedRows());
    Reply reply = derive(client, random, picked, nested, "/from-rows", tree.nesting());
    examine(client, nested, tree.nested());
    api.history()
        .observe(
            Promise.EXACT,
            reply.body().path("orphans").asLong() == tree.orphans(),
            "the orphans of " + recipe + ": " + reply);
  }

  /** By one request, or by two at once. Then it is sent once more. */
  private Reply derive(
      Client client,
      Random random,
      String source,
      String target,
      String action,
      Map<String, String> members)
      throws InterruptedException {
    String key = Client.newId();
    byte[] body =
        JSON.<ObjectNode>valueToTree(members).put("document", source).toString().getBytes(UTF_8);
    String path = "/documents/" + target + action + "?wait=20000";
    Client.Attempt request = url -> api.underKey(url, key, "POST", path, body);
    Reply reply =
        client.persist(random.nextInt(4) == 0 ? _ -> client.sideBySide(request, request) : request);
    Reply again = client.persist(request);
    History history = api.history();
    history.observe(
        Promise.NO_SECOND_VERSION,
        again.version() == reply.version(),
        "%s got version %d, and then %d".formatted(target, reply.version(), again.version()));
    history.observe(
        Promise.FRESH,
        reply.body().path("sourceVersion").asLong() == latest(source),
        "after version %d of %s: %s".formatted(latest(source), source, reply));
    note(client, target, reply);
    return reply;
  }

  /** Takes note of a new version, and removes the one before it. */
  private void note(Client client, String document, Reply reply) throws InterruptedException {
    long before = latest(document);
    if (!api.history()
        .observe(Promise.ONLY_RETRYABLE_ERRORS, reply.succeeded(), document + ": " + reply)) {
      return;
    }
    api.history()
        .observe(
            Promise.NO_SECOND_VERSION,
            before == 0 || reply.version() == before + 1,
            "version %d of %s followed %d".formatted(reply.version(), document, before));
    latest.put(document, reply.version());
    if (before > 0) {
      client.persist(url ->
          api.call(url, "DELETE", "/documents/" + document + "?version=" + before, Map.of()));
    }
  }

  private void examine(Client client, String document, String expected)
      throws InterruptedException {
    Reply export = client.persist(url -> api.digestOf(url, document));
    api.history()
        .observe(
            Promise.EXACT,
            export.body().path("digest").asText().equals(Digest.of(expected)),
            "the export of %s version %d: %d"
                .formatted(document, latest(document), export.status()));
  }

  private long latest(String document) {
    return latest.getOrDefault(document, 0L);
  }
}
