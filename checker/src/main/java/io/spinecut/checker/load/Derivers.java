package io.spinecut.checker.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.model.FlatTree;
import io.spinecut.checker.model.Recipe;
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
  private final Succession flat;
  private final Succession picked;
  private final Succession nested;

  Derivers(Api api, long seed) {
    this.api = api;
    flat = new Succession(api, "flat-" + seed);
    picked = new Succession(api, "picked-" + seed);
    nested = new Succession(api, "nested-" + seed);
  }

  List<String> documents() {
    return List.of(flat.document(), picked.document(), nested.document());
  }

  void take(Client client, Random random) throws InterruptedException {
    Recipe.Shape shape = Recipe.Shape.values()[random.nextInt(Recipe.Shape.values().length)];
    var recipe =
        new Recipe(
            shape, random.nextBoolean(), ROWS[random.nextInt(ROWS.length)], random.nextLong());
    FlatTree tree = new FlatTree(recipe);
    String key = Client.newId();
    byte[] rows = tree.allRows().getBytes(UTF_8);
    String path = "/documents/" + flat.document() + "?format=" + (recipe.json() ? "jsonl" : "xml");
    flat.note(client, client.persist(url -> api.underKey(url, key, "PUT", path, rows)));
    derive(client, random, flat, picked, "/from-query", Map.of("query", tree.pickingQuery()));
    picked.examine(client, tree.pickedRows());
    Reply reply = derive(client, random, picked, nested, "/from-rows", tree.nesting());
    nested.examine(client, tree.nested());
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
      Succession source,
      Succession target,
      String action,
      Map<String, String> members)
      throws InterruptedException {
    String key = Client.newId();
    byte[] body =
        JSON.<ObjectNode>valueToTree(members)
            .put("document", source.document())
            .toString()
            .getBytes(UTF_8);
    String path = "/documents/" + target.document() + action + "?wait=20000";
    Client.Attempt request = url -> api.underKey(url, key, "POST", path, body);
    Reply reply =
        client.persist(random.nextInt(4) == 0 ? _ -> client.sideBySide(request, request) : request);
    target.repeat(client, request, reply);
    api.history()
        .observe(
            Promise.FRESH,
            reply.body().path("sourceVersion").asLong() == source.latest(),
            "after version %d of %s: %s".formatted(source.latest(), source.document(), reply));
    target.note(client, reply);
    return reply;
  }
}
