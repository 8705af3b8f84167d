package io.spinecut.cluster.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.Token;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.cluster.catalog.state.TokenTable;
import io.spinecut.cluster.security.Caller;
import io.spinecut.cluster.security.Role;
import io.spinecut.cluster.security.Tokens;
import io.spinecut.cluster.storage.Backlog;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;

/** Making, listing and revoking tokens. */
public final class TokenRoutes {
  private static final String TOKENS = "/v1/admin/tokens";
  private static final Pattern GLOB = Pattern.compile("[A-Za-z0-9._*?-]+");

  /** They are part of the name of a query's owner, which the catalog limits. */
  private static final int GLOB_CHARACTERS = 120;

  private static final long MOST_SECONDS = Duration.ofDays(36_500).toSeconds();

  private final Catalog catalog;
  private final CatalogView view;
  private final Tickets tickets;

  public TokenRoutes(Catalog catalog, CatalogView view, Tickets tickets) {
    this.catalog = catalog;
    this.view = view;
    this.tickets = tickets;
  }

  /** Refuses with {@code TOKEN_EXPIRED}. */
  public static Caller holderOf(Token token, Instant now) {
    Instant end = Instant.ofEpochMilli(token.getExpiresAt());
    if (token.getExpired() || (token.getExpiresAt() != 0 && !now.isBefore(end))) {
      throw new SpinecutException(
          SpinecutException.Kind.UNAUTHENTICATED, "TOKEN_EXPIRED", "the token expired at " + end);
    }
    return TokenTable.holder(token);
  }

  public void addTo(Routes routes) {
    routes.add(HandlerType.POST, TOKENS, Role.ADMIN, this::create);
    routes.add(HandlerType.GET, TOKENS, Role.ADMIN, (context, _) -> list(context));
    routes.add(HandlerType.DELETE, TOKENS + "/{id}", Role.ADMIN, (context, _) -> revoke(context));
  }

  private void create(Context context, Caller caller) throws IOException {
    Token asked =
        grant(Requests.body(context, "user", "role", "documents", "writes", "expiresInSeconds"));
    long end = caller.expiresAt();
    boolean outlastsMaker = end != 0 && (asked.getExpiresAt() == 0 || asked.getExpiresAt() > end);
    Token grant = withLifetime(outlastsMaker ? asked.toBuilder().setExpiresAt(end).build() : asked);
    if (!grant.getDocuments().isEmpty() || grant.getExpiresAt() != 0) {
      // A coordinator of an earlier release would admit the token and pass over its limits.
      Backlog.requireUpgraded(view, "tokens with limits");
    }
    if (!grant.getWrites().isEmpty() && !view.isUpgraded()) {
      throw Refusals.olderVoters();
    }
    String secret = Tokens.generate();
    Token token = tickets.carryOut(context, it -> it.addToken(grant, Tokens.hash(secret)));
    Guard.audit(context, "token", describe(token));
    Json.reply(context, 201, describe(token).put("token", secret));
  }

  private static Token withLifetime(Token grant) {
    long left = Math.max(1, grant.getExpiresAt() - Instant.now().toEpochMilli());
    return grant.getExpiresAt() == 0 ? grant : grant.toBuilder().setLifetimeMillis(left).build();
  }

  private static Token grant(JsonNode body) {
    Token.Builder grant =
        Token.newBuilder()
            .setUser(Requests.name("a user's name", Requests.text(body, "user")))
            .setRole(Token.Role.valueOf(Role.parse(Requests.text(body, "role")).name()));
    Requests.number(body, "expiresInSeconds", 1, MOST_SECONDS)
        .ifPresent(it -> grant.setExpiresAt(Instant.now().plusSeconds(it).toEpochMilli()));
    if (body.hasNonNull("documents")) {
      grant.setDocuments(glob(body, "documents"));
      if (grant.getRole() == Token.Role.ADMIN) {
        throw SpinecutException.invalid(
            "BAD_REQUEST", "an admin sees every document; limit a token of the role read or write");
      }
    }
    if (body.hasNonNull("writes")) {
      grant.setWrites(glob(body, "writes"));
      if (grant.getRole() != Token.Role.WRITE) {
        throw SpinecutException.invalid("BAD_REQUEST", "'writes' is for a token of the role write");
      }
      if (grant.getDocuments().length() + grant.getWrites().length() > GLOB_CHARACTERS) {
        throw SpinecutException.invalid(
            "BAD_NAME", "'documents' and 'writes' have up to 120 characters together");
      }
    }
    return grant.build();
  }

  private static String glob(JsonNode body, String field) {
    String glob = Requests.text(body, field);
    if (!GLOB.matcher(glob).matches() || glob.length() > GLOB_CHARACTERS) {
      throw SpinecutException.invalid(
          "BAD_NAME", "'" + field + "' is one name of up to 120 characters, and may have * and ?");
    }
    return glob;
  }

  private void list(Context context) {
    ObjectNode body = Json.object();
    ArrayNode list = body.putArray("tokens");
    catalog.tokens().stream()
        .filter(token -> !token.getRevoked())
        .forEach(token -> list.add(describe(token)));
    Json.reply(context, 200, body);
  }

  private void revoke(Context context) {
    String id = Requests.name("an ID", context.pathParam("id"));
    if (!view.isGuarded()) {
      TokenTable.checkNotLastAdmin(catalog.tokens(), id);
    }
    List<QueryEntry> cancelled = tickets.carryOut(context, it -> it.revokeToken(id));
    view.refresh();
    ObjectNode body = Json.object().put("id", id).put("revoked", true);
    ArrayNode queries = body.putArray("cancelledQueries");
    cancelled.forEach(entry -> queries.add(entry.getId()));
    Guard.audit(context, "cancelledQueries", queries);
    Json.reply(context, 200, body);
  }

  private static ObjectNode describe(Token token) {
    ObjectNode json =
        Json.object()
            .put("id", token.getId())
            .put("user", token.getUser())
            .put("role", Role.valueOf(token.getRole().name()).toString())
            .put("created", Instant.ofEpochMilli(token.getCreatedAt()).toString());
    if (!token.getDocuments().isEmpty()) {
      json.put("documents", token.getDocuments());
    }
    if (!token.getWrites().isEmpty()) {
      json.put("writes", token.getWrites());
    }
    if (token.getExpiresAt() != 0) {
      json.put("expires", Instant.ofEpochMilli(token.getExpiresAt()).toString());
    }
    return json;
  }
}
