package io.spinecut.checker.load;

import io.spinecut.checker.model.Question;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * A second user, who sends many queries without waiting and then collects them. The workers then
 * share their time among users, and one stream carries many calls when a fault breaks it.
 */
final class Burst {
  private static final int QUERIES = 12;

  private final Api admin;
  private final Shelf shelf;
  private @Nullable Api user;

  Burst(Api admin, Shelf shelf) {
    this.admin = admin;
    this.shelf = shelf;
  }

  void take(Client client, Random random) throws InterruptedException {
    if (user == null) {
      var token = client.administer("POST", "/tokens", Map.of("user", "bursty", "role", "read"));
      user = admin.as(token.body().path("token").asText());
    }
    List<Saved> versions = shelf.versions();
    List<Ask> asks = new ArrayList<>();
    String url = client.anyUrl();
    while (!versions.isEmpty() && asks.size() < QUERIES) {
      Saved saved = versions.get(random.nextInt(versions.size()));
      asks.add(Client.newAsk(saved.document(), saved.recipe().json(), Question.draw(random), 0));
      if (user.ask(url, asks.getLast(), true, 0).status() == 0) {
        break;
      }
    }
    for (Ask ask : asks) {
      new Client(user, random).query(ask);
    }
  }
}
