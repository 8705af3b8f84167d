package io.spinecut.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tokens, and other users' queries. Every method needs the role admin. */
public final class Administration {
  /**
   * What a new token may do.
   *
   * @param role "read", "write" or "admin"
   * @param documents a glob of those that it is for, or null for all
   * @param writes a glob of the only ones that it may change, which it may read as well
   * @param lifetime null for ever
   */
  public record Grant(
      String user,
      String role,
      @Nullable String documents,
      @Nullable String writes,
      @Nullable Duration lifetime) {}

  private final SpinecutClient client;

  Administration(SpinecutClient client) {
    this.client = client;
  }

  /** Everyone's running and recent queries, newest first, as the API gives them. */
  public List<JsonObject> queries() {
    return client.call(new Request("GET", "admin", "queries")).objects("queries");
  }

  /** One user's recent queries. */
  public List<JsonObject> queries(String user) {
    Request request = new Request("GET", "admin", "queries").parameter("user", user);
    return client.call(request).objects("queries");
  }

  /** Cancels a user's query, and returns its state afterwards. */
  public String cancel(String user, String id) {
    Request request = new Request("DELETE", "admin", "queries", id).parameter("user", user);
    return client.call(request).text("state");
  }

  /** The reply has the {@code id}, and the secret as {@code token}, which is never shown again. */
  public JsonObject createToken(Grant grant) {
    Map<String, Object> body = new HashMap<>(Map.of("user", grant.user, "role", grant.role));
    if (grant.documents != null) {
      body.put("documents", grant.documents);
    }
    if (grant.writes != null) {
      body.put("writes", grant.writes);
    }
    if (grant.lifetime != null) {
      body.put("expiresInSeconds", grant.lifetime.toSeconds());
    }
    return client.call(new Request("POST", "admin", "tokens").json(body).once());
  }

  /** Those that are not revoked. */
  public List<JsonObject> tokens() {
    return client.call(new Request("GET", "admin", "tokens")).objects("tokens");
  }

  /** Returns the IDs of the token's running queries, which are cancelled with it. */
  public List<String> revokeToken(String id) {
    return client.change(new Request("DELETE", "admin", "tokens", id)).texts("cancelledQueries");
  }
}
