package io.spinecut.cluster.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.state.TokenTable;
import io.spinecut.cluster.queries.PastErrors;
import io.spinecut.cluster.queries.QueryService;
import io.spinecut.cluster.security.Caller;
import io.spinecut.cluster.security.Role;
import io.spinecut.tree.error.SpinecutException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Listing and cancelling anyone's queries. Both use the catalog's ledger, so it doesn't matter
 * which coordinator runs a query. Neither shows an answer or a parameter.
 */
final class AdminQueryRoutes {
  private static final String QUERIES = "/v1/admin/queries";
  private static final String USER = "user";

  private final Catalog catalog;
  private final QueryService queries;
  private final PastErrors pastErrors;

  AdminQueryRoutes(Catalog catalog, QueryService queries, PastErrors pastErrors) {
    this.catalog = catalog;
    this.queries = queries;
    this.pastErrors = pastErrors;
  }

  void addTo(Routes routes) {
    routes.add(HandlerType.GET, QUERIES, Role.ADMIN, (context, _) -> list(context));
    routes.add(HandlerType.DELETE, QUERIES + "/{id}", Role.ADMIN, (context, _) -> cancel(context));
  }

  private void list(Context context) {
    Requests.allowOnly(context, USER);
    Optional<String> user = user(context);
    Guard.audit(context, "owner", user.orElse("*"));
    ObjectNode body = Json.object();
    ArrayNode list = body.putArray("queries");
    for (QueryEntry entry : user.map(this::queriesOf).orElseGet(catalog::everyonesQueries)) {
      list.add(withOwner(QueryJson.listed(entry, pastErrors), entry));
    }
    Json.reply(context, 200, body);
  }

  private List<QueryEntry> queriesOf(String user) {
    return owners(user)
        .flatMap(owner -> catalog.recentQueries(owner).stream())
        .sorted(Comparator.comparingLong(QueryEntry::getOrder).reversed())
        .toList();
  }

  private void cancel(Context context) {
    Requests.allowOnly(context, USER);
    String id = QueryRoutes.id(context);
    String user =
        user(context)
            .orElseThrow(
                () -> SpinecutException.invalid("BAD_REQUEST", "say whose it is, by 'user'"));
    Guard.audit(context, "owner", user);
    List<QueryEntry> ended =
        owners(user)
            .filter(owner -> catalog.query(owner, id).isPresent())
            .map(owner -> queries.cancel(owner, id))
            .toList();
    QueryEntry shown =
        ended.stream()
            .max(Comparator.comparing(it -> it.getState() == QueryEntry.State.CANCELLED))
            .orElseThrow(() ->
                new SpinecutException(
                    SpinecutException.Kind.NOT_FOUND,
                    "NO_SUCH_QUERY",
                    "the user '" + user + "' has no query '" + id + "'"));
    Guard.audit(context, "state", Json.word(shown.getState()));
    Json.reply(context, 200, withOwner(QueryJson.heading(shown), shown));
  }

  /** A person's tokens with different globs have separate queries. */
  private Stream<String> owners(String user) {
    return catalog.tokens().stream()
        .filter(token -> token.getUser().equals(user))
        .map(token -> TokenTable.holder(token).user())
        .distinct();
  }

  private static Optional<String> user(Context context) {
    return Requests.parameter(context, USER).map(name -> Requests.name("a user's name", name));
  }

  private static ObjectNode withOwner(ObjectNode json, QueryEntry entry) {
    json.put(USER, Caller.nameIn(entry.getUser()));
    return entry.getTokenId().isEmpty() ? json : json.put("tokenId", entry.getTokenId());
  }
}
