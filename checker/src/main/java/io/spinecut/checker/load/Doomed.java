package io.spinecut.checker.load;

import io.spinecut.checker.model.Question;
import io.spinecut.checker.model.Recipe;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** Asks every coordinator under the same IDs while their version is removed. */
public final class Doomed {
  private static final int NODES = 500;
  private static final int QUERIES = 2;
  private static final int LONGEST_DELAY_MILLIS = 300;

  private final Api api;
  private final String document;

  public Doomed(Api api, String document) {
    this.api = api;
    this.document = document;
  }

  public void take(Client client, Random random) throws InterruptedException {
    Recipe recipe = Recipe.draw(random, false, NODES, Recipe.Spelling.PLAIN);
    Optional<Saved> saved = client.ingest(document, Client.newId(), recipe);
    if (saved.isEmpty()) {
      return;
    }
    List<Ask> asks =
        Stream.generate(
                () -> Client.newAsk(document, false, Question.draw(random), saved.get().version()))
            .limit(QUERIES)
            .toList();
    try (ExecutorService beside = Executors.newCachedThreadPool()) {
      for (String url : api.urls()) {
        for (Ask ask : asks) {
          var _ = beside.submit(() -> api.ask(url, ask, true, 3_000));
        }
      }
      Thread.sleep(random.nextInt(LONGEST_DELAY_MILLIS));
      client.remove(document);
    }
    for (Ask ask : asks) {
      client.query(ask);
    }
  }
}
