package io.spinecut.checker.load;

import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/**
 * Makes, uses and revokes tokens, one request at a time. A coordinator may hear of a revocation a
 * little late, but no fault may have it serve the token long after, or make it forget.
 */
final class Guests {
  private static final int RECENT = 8;

  /** Longer than a deposed leader can go on serving the feed of tokens. */
  private static final long LATEST_USE_MICROS = 10_000_000;

  private static final class Guest {
    final String id;
    final Api api;
    final boolean isLimited;
    final Set<String> toldCoordinators = new HashSet<>();
    long refusedFromMicros = Long.MAX_VALUE;

    Guest(String id, Api api, boolean isLimited) {
      this.isLimited = isLimited;
      this.id = id;
      this.api = api;
    }

    boolean isRevoked() {
      return !toldCoordinators.isEmpty();
    }
  }

  private final Api admin;
  private final List<Guest> guests = new ArrayList<>();

  Guests(Api admin) {
    this.admin = admin;
  }

  void take(Client client, Random random) throws InterruptedException {
    int choice = random.nextInt(10);
    if (choice == 0 || guests.isEmpty()) {
      invite(client);
      return;
    }
    int reach = random.nextBoolean() ? Math.min(RECENT, guests.size()) : guests.size();
    Guest guest = guests.get(guests.size() - 1 - random.nextInt(reach));
    if (choice == 1) {
      Reply reply = client.administer("DELETE", "/tokens/" + guest.id, Map.of());
      if (observe(reply.succeeded(), "revoking " + guest.id + ": " + reply)) {
        guest.toldCoordinators.add(reply.coordinator());
        guest.refusedFromMicros =
            Math.min(guest.refusedFromMicros, reply.end() + LATEST_USE_MICROS);
      }
    } else if (choice == 2) {
      Reply reply = client.persist(url -> guest.api.call(url, "GET", "/admin/tokens", Map.of()));
      observe(
          reply.status() == 403 || (guest.isRevoked() && reply.status() == 401),
          guest.id + ", which may only read, asks for the tokens: " + reply.status());
    } else if (choice == 3 && guest.isLimited) {
      Reply reply = client.persist(url -> guest.api.call(url, "GET", "/documents", Map.of()));
      observe(
          reply.succeeded()
              ? reply.body().path("documents").isEmpty()
              : guest.isRevoked() && reply.status() == 401,
          guest.id + ", which is for none of the documents, lists them: " + reply);
      visit(client, guest);
    } else {
      visit(client, guest);
    }
  }

  private void invite(Client client) throws InterruptedException {
    boolean isLimited = guests.size() % 2 == 1;
    Reply reply =
        client.administer(
            "POST",
            "/tokens",
            isLimited
                ? Map.of("user", "guest", "role", "read", "documents", "guest-*")
                : Map.of("user", "guest", "role", "read"));
    if (observe(reply.succeeded(), "making a token: " + reply.status() + " " + reply.code())) {
      String id = reply.body().path("id").asText();
      guests.add(new Guest(id, admin.as(reply.body().path("token").asText()), isLimited));
      visit(client, guests.getLast());
    }
  }

  private void visit(Client client, Guest guest) throws InterruptedException {
    Reply reply = client.persist(url -> guest.api.call(url, "GET", "/queries", Map.of()));
    boolean refused = guest.isRevoked() && reply.status() == 401;
    boolean mayServe =
        !guest.toldCoordinators.contains(reply.coordinator())
            && reply.start() < guest.refusedFromMicros;
    observe(
        refused || (reply.succeeded() && mayServe),
        guest.id + ", known to be revoked by " + guest.toldCoordinators + ": " + reply);
    if (refused) {
      guest.toldCoordinators.add(reply.coordinator());
    }
  }

  private boolean observe(boolean kept, String detail) {
    return admin.history().observe(Promise.TOKENS_HOLD, kept, detail);
  }
}
