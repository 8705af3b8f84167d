package io.spinecut.cluster.queries;

import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.results.ResultName;
import io.spinecut.cluster.results.StoredResults;
import io.spinecut.query.Query;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.results.rows.Column;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.error.SpinecutException.Kind;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** The wish to have every row of a query's table stored, with whole values or cut ones. */
public record Storing(StoredResults results, boolean whole) {
  ResultName nameOf(QueryEntry entry) {
    return ResultName.of(entry, Outcomes.ENGINE, whole);
  }

  /** Whether some coordinator has stored them. */
  boolean isDone(QueryEntry entry) {
    return results.confirm(nameOf(entry)).isPresent();
  }

  /** Stores the table of an answered query, once the storing that was accepted has its turn. */
  Query.Result later(QueryEntry entry, Function<Page, Query.Result> run, BooleanSupplier stopped) {
    results.requireAccepted(nameOf(entry));
    return store(entry, 0, run, stopped);
  }

  /** Stores the table of a pinned query, and reads its first rows back. */
  private Query.Result store(
      QueryEntry entry, int limit, Function<Page, Query.Result> run, BooleanSupplier stopped) {
    return results.store(
        nameOf(entry), stopped, shelf -> run.apply(new Page(0, limit, whole).storingOn(shelf)));
  }

  /**
   * The page that the ledger is to record, which frees the version. So a fault in storing fails the
   * attempt. Without room or memory it gives the page alone, unless a user has removed the version.
   */
  Query.Result firstPage(
      QueryEntry entry, Page page, Function<Page, Query.Result> run, BooleanSupplier stopped) {
    try {
      Query.Result stored = store(entry, page.limit(), run, stopped);
      boolean hasNodes =
          Objects.requireNonNull(stored.table()).columns().stream().anyMatch(Column::hasNodes);
      if (!(whole && hasNodes)) {
        return stored;
      }
    } catch (SpinecutException e) {
      boolean lacksMeans = StoredResults.isNoRoom(e) || e.kind() == Kind.OVERLOADED;
      if (e.kind() == Kind.INTERNAL || e.retryable() && !lacksMeans) {
        throw e;
      }
      Query.Result alone = run.apply(page);
      if (lacksMeans
          && hasMore(alone)
          && !results.holdForPages(entry, Leases.UNTIL_ROWS_ARE_WANTED)) {
        throw e;
      }
      return alone;
    }
    return run.apply(page);
  }

  private static boolean hasMore(Query.Result first) {
    return first.answer() instanceof Answer.Table table && table.total() > table.rows().size();
  }
}
