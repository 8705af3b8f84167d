package io.spinecut.checker.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.model.KeyedQuestion;
import io.spinecut.checker.model.Ledger;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Updates, appends to and replaces a document that has a projection. Each version must export as
 * the edited text, and answer keyed questions alike with its projection and without.
 */
final class Editors {
  private static final int ROWS = 3_000;
  private static final int NAMES = 500;
  private static final int TURNS_A_VERSION = 6;
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Api api;
  private final Succession edited;
  private final String path;
  private final AtomicInteger projected = new AtomicInteger();
  private volatile boolean purges;
  private Ledger ledger = new Ledger(List.of());
  private int turns;

  Editors(Api api, String document) {
    this.api = api;
    edited = new Succession(api, document);
    path = "/documents/" + document;
  }

  String document() {
    return edited.document();
  }

  /** How many answers came from a projection. */
  int projectedAnswers() {
    return projected.get();
  }

  void purgeToo() {
    purges = true;
  }

  void take(Client client, Random random) throws InterruptedException {
    if (turns++ % TURNS_A_VERSION == 0) {
      change(client, random);
      if (purges && random.nextInt(3) == 0) {
        purge(client, random);
      }
      edited.examine(client, ledger.jsonLines());
    }
    KeyedQuestion question = KeyedQuestion.draw(random);
    ask(client, Client.newId(), question, true);
    ask(client, Client.newId(), question, false);
  }

  private void change(Client client, Random random) throws InterruptedException {
    long from = random.nextInt(-999, 1_000);
    long to = from + random.nextInt(1, 200);
    int choice = ledger.rows().size() < ROWS / 2 ? 0 : random.nextInt(7);
    switch (choice) {
      case 0 -> {
        ledger = Ledger.draw(random, ROWS, NAMES);
        write(client, "PUT", "?format=jsonl", ledger.jsonLines());
        Map<String, String> byName = Map.of("rows", "/json/_", "key", "name");
        expect(client.persist(url -> api.call(url, "POST", path + "/projections", byName)));
      }
      case 1, 2 -> {
        Ledger added = Ledger.draw(random, random.nextInt(1, ROWS / 10), NAMES);
        ledger = Ledger.join(List.of(ledger, added));
        write(client, "POST", "/append?format=jsonl", added.jsonLines());
      }
      case 3, 4 -> {
        ledger = ledger.without(from, to);
        update(client, Ledger.deletion(from, to));
      }
      default -> {
        ledger = ledger.negating(from, to);
        update(client, Ledger.negation(from, to));
      }
    }
  }

  private void update(Client client, String query) throws InterruptedException {
    String body = JSON.createObjectNode().put("query", query).toString();
    write(client, "POST", "/update?wait=20000", body);
  }

  /** Sends it twice. A second negation or append would show in the export. */
  private void write(Client client, String method, String action, String body)
      throws InterruptedException {
    String key = Client.newId();
    Client.Attempt request =
        url -> api.underKey(url, key, method, path + action, body.getBytes(UTF_8));
    Reply reply = client.persist(request);
    edited.repeat(client, request, reply);
    edited.note(client, reply);
  }

  /** The latest version keeps its number and content, and an earlier answer is gone for good. */
  private void purge(Client client, Random random) throws InterruptedException {
    String id = Client.newId();
    KeyedQuestion question = KeyedQuestion.draw(random);
    ask(client, id, question, true);
    expect(client.persist(url -> api.purge(url, document())));
    Reply again = client.persist(url -> api.askText(url, id, document(), 0, question.text()));
    api.history()
        .observe(
            Promise.PURGES_HOLD, again.code().equals("QUERY_EXPIRED"), "after a purge: " + again);
  }

  private void ask(Client client, String id, KeyedQuestion question, boolean withProjections)
      throws InterruptedException {
    Reply reply =
        client.persist(url -> api.askLatest(url, id, document(), question.text(), withProjections));
    String expected = Long.toString(question.answer(ledger));
    boolean isProjected = !reply.body().at("/stats/projections").isEmpty();
    api.history()
        .observe(
            Promise.EXACT,
            reply.answer().equals(expected)
                && reply.version() == edited.latest()
                && (withProjections || !isProjected),
            "%s on version %d of %s is %s: %s"
                .formatted(question, edited.latest(), document(), expected, reply));
    projected.addAndGet(isProjected ? 1 : 0);
  }

  private void expect(Reply reply) {
    api.history()
        .observe(Promise.ONLY_RETRYABLE_ERRORS, reply.succeeded(), document() + ": " + reply);
  }
}
