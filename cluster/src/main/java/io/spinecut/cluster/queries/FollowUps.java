package io.spinecut.cluster.queries;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.state.QueryVersions;
import io.spinecut.query.Query;
import io.spinecut.query.model.Page;
import io.spinecut.query.syntax.Parameters;
import io.spinecut.tree.error.SpinecutException;
import java.util.function.BooleanSupplier;

/** What a user may ask of a past query, other than its answer. */
public final class FollowUps {
  private final Catalog catalog;
  private final QueryService queries;

  public FollowUps(Catalog catalog, QueryService queries) {
    this.catalog = catalog;
    this.queries = queries;
  }

  /** Refuses one that is unknown or has expired. */
  public QueryEntry find(String user, String id) {
    return queries.unexpired(user, id);
  }

  public static Parameters parametersOf(QueryEntry entry) {
    return Outcomes.parameters(entry);
  }

  /**
   * Answers another text, in JSON, on the version that a query read. While that query's rows are
   * held, this works though a retention has removed the version, which a new ID could not pin.
   */
  public String answer(QueryEntry entry, String text, Page page, BooleanSupplier abandoned) {
    Query query = queries.plan(entry.getUser(), text, Parameters.NONE);
    if (query.namesDocuments()) {
      throw SpinecutException.invalid(
          "BAD_REQUEST", "a follow-up reads only its query's own document");
    }
    QueryVersions held =
        catalog.resolveAgain(entry.getUser(), QueryVersions.of(entry), Leases.LEASE);
    Query.Result result =
        queries.unlessExpired(
            entry,
            () -> queries.answerUnrecorded(entry.getUser(), held.own(), query, page, abandoned));
    return AnswerJson.encode(result.answer()).toStringUtf8();
  }
}
