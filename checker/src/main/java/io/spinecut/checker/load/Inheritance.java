package io.spinecut.checker.load;

import io.spinecut.checker.history.Promise;
import io.spinecut.checker.model.Question;
import io.spinecut.checker.model.Recipe;
import io.spinecut.checker.model.Table;
import java.util.List;
import java.util.Random;

/** What an earlier release stores and answers before an upgrade, for the next one to keep. */
public final class Inheritance {
  private Inheritance() {}

  /**
   * Returns whether it ended in time. The versions and the query IDs go on the shelf.
   *
   * @param storesResults whether the release can, in which case it stores two tables of three
   */
  public static boolean leave(
      Api api, Shelf shelf, int versions, long seed, int scale, boolean storesResults)
      throws InterruptedException {
    Random random = new Random(seed);
    Client client = new Client(api, random);
    List<Recipe.Spelling> spellings =
        List.of(Recipe.Spelling.values()).subList(0, Recipe.Spelling.MALFORMED.ordinal());
    return Deadline.observe(
        api.history(),
        Promise.RECOVERS_UNATTENDED,
        "the earlier release stores " + versions + " versions",
        Deadline.LIMIT.multipliedBy(3),
        () -> {
          for (int i = 0; i < versions; i++) {
            boolean json = i % 2 == 0;
            String document = (json ? "old-json-" : "old-xml-") + seed;
            Recipe.Spelling spelling = spellings.get(random.nextInt(spellings.size()));
            Recipe recipe = Recipe.draw(random, json, scale * Workload.NODES, spelling);
            Saved saved = client.ingest(document, Client.newId(), recipe).orElseThrow();
            shelf.inherit(saved);
            var table =
                new Api.Paging(saved, Client.newId(), new Table(Table.Kind.SORTED, 0), 5, false);
            client.persist(url -> api.page(url, table, 0));
            if (storesResults && i % 3 != 0) {
              client.persist(url -> api.result(url, table));
            }
            shelf.inherit(table);
            var question = new Question(Question.Kind.UP_AND_DOWN, random.nextInt(100));
            Ask ask = Client.newAsk(document, json, question, 0);
            shelf.add(ask);
            client.query(ask);
          }
        });
  }
}
