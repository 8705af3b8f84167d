package io.spinecut.cluster.queries;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.queries.proto.QueryOutcome;
import io.spinecut.cluster.results.ResultName;
import io.spinecut.cluster.results.StoredResult;
import io.spinecut.cluster.results.StoredResults;
import io.spinecut.cluster.results.WaitingLine;
import io.spinecut.query.model.Page;
import io.spinecut.results.rows.Column;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.MemoryUse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives the rows of a finished query beyond the page that the ledger holds. They are stored when
 * they are first wanted, on whichever coordinator that is.
 */
public final class ResultService {
  /** Computing one page costs about as much as storing this many rows. */
  private static final long ROWS_PER_COMPUTED_PAGE = 1_000_000;

  /** The errors of a page that only a stored result has. */
  private static final Set<String> OUT_OF_REACH = Set.of("PAGE_TOO_FAR", "RESULT_TOO_LARGE");

  private static final int ENGINE_OF_0_4 = 2;

  /** The largest entry of the ledger, with its copies on the way here. */
  private static final long LOOKUP_BYTES = 2 << 20;

  /** A query's state, and its rows if that is done. */
  public record Rows(QueryState state, @Nullable StoredResult result) {
    /** Whether release 0.4.0 or an earlier one answered it. All since write Arrow alike. */
    public boolean haveEarlierArrowForm() {
      return state instanceof QueryState.Done done && done.outcome().getEngine() <= ENGINE_OF_0_4;
    }
  }

  /** The later pages that a query has been asked for here. */
  private static final class Paging {
    final Set<Long> offsets = ConcurrentHashMap.newKeySet();

    /** Why its rows could not be stored. The poll that learns it may not be the one that cares. */
    volatile @Nullable SpinecutException failure;

    /** The least offset that needed a stored result when there was no room for one. */
    volatile long siftsFrom = Long.MAX_VALUE;
  }

  private final QueryService queries;
  private final StoredResults results;
  private final WaitingLine lookups = new WaitingLine(MemoryUse.LOOKUPS.room());
  private final Cache<ResultName, Paging> pagings =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(1_000).build();

  public ResultService(QueryService queries, StoredResults results) {
    this.queries = queries;
    this.results = results;
  }

  public Storing storing(boolean whole) {
    return new Storing(results, whole);
  }

  /** A repeat with another limit is the same query, and gets a page of its one answer. */
  public QueryState submit(String user, String id, QueryService.Request request, Duration wait) {
    try {
      return queries.submit(user, id, request, wait);
    } catch (SpinecutException e) {
      if (!e.code().equals("QUERY_ID_CONFLICT")) {
        throw e;
      }
      int pinned =
          queries.limitOf(user, id).filter(it -> it != request.limit()).orElseThrow(() -> e);
      long end = System.nanoTime() + wait.toNanos();
      return wayToFirstRows(
              queries.submit(user, id, request.withLimit(pinned), wait), request.limit(), end)
          .get();
    }
  }

  private Supplier<QueryState> wayToFirstRows(QueryState state, int limit, long endNanos) {
    if (!(state instanceof QueryState.Done done) || !Outcomes.isTable(done.outcome())) {
      return () -> state;
    }
    Page page = new Page(0, limit);
    var recorded =
        RecordedRows.of(done.outcome(), false)
            .filter(rows -> rows.areAll() || rows.table().rows().size() >= limit)
            .flatMap(rows -> rows.page(page));
    if (recorded.isPresent()) {
      return () -> withPage(done, AnswerJson.encode(recorded.get()));
    }
    QueryState.Done table = withoutRows(done);
    return () -> laterPage(table, page, Duration.ofNanos(endNanos - System.nanoTime()));
  }

  /** The query's state, with the page that the ledger holds. Only a few are fetched at once. */
  public QueryState get(String user, String id, Duration wait) {
    QueryState state;
    try (var _ = lookups.enter(LOOKUP_BYTES)) {
      state = queries.get(user, id, Duration.ZERO);
    }
    return state instanceof QueryState.Done || wait.isZero() ? state : queries.get(user, id, wait);
  }

  /**
   * A request that waits for other rows must not keep the first page on the heap. A parked thread
   * keeps even its unused variables, so a method that has seen that page must have returned.
   */
  private static QueryState.Done withoutRows(QueryState.Done done) {
    return new QueryState.Done(
        done.entry().toBuilder().clearAnswer().build(),
        done.outcome().toBuilder().clearAnswer().build());
  }

  /** Waits up to {@code wait} for the query, and as long again for its rows to be stored. */
  public Rows rows(String user, String id, boolean whole, Duration wait) {
    QueryState state = tableOf(user, id, whole, wait);
    return state instanceof QueryState.Done done ? rows(done, whole, wait) : new Rows(state, null);
  }

  private QueryState tableOf(String user, String id, boolean whole, Duration wait) {
    QueryState state = get(user, id, wait);
    if (!(state instanceof QueryState.Done done)) {
      return state;
    }
    if (!Outcomes.isTable(done.outcome())) {
      throw SpinecutException.invalid("NOT_A_TABLE", "the answer is one value, which has no rows");
    }
    if (isOfAnotherEngine(done) && storedEarlier(done, whole).isEmpty()) {
      RecordedRows.of(done.outcome(), whole)
          .filter(RecordedRows::areAll)
          .ifPresent(rows -> results.store(nameOf(done, whole), () -> false, rows::storeOn));
    }
    return withoutRows(done);
  }

  private static boolean isOfAnotherEngine(QueryState.Done done) {
    return done.outcome().getEngine() != Outcomes.ENGINE;
  }

  /** An attempt that never got to record its answer may have stored another engine's rows. */
  private static ResultName nameOf(QueryState.Done done, boolean whole) {
    return ResultName.of(done.entry(), done.outcome().getEngine(), whole);
  }

  /** A table without nodes is the same with whole values and with cut ones. */
  private Optional<StoredResult> storedEarlier(QueryState.Done done, boolean whole) {
    return results
        .confirm(nameOf(done, whole))
        .or(() ->
            results
                .confirm(nameOf(done, !whole))
                .filter(other -> other.table().columns().stream().noneMatch(Column::hasNodes)));
  }

  private Rows rows(QueryState.Done done, boolean whole, Duration wait) {
    QueryEntry entry = done.entry();
    ResultName name = nameOf(done, whole);
    StoredResult found =
        (isOfAnotherEngine(done) ? storedEarlier(done, whole) : results.confirm(name)).orElse(null);
    if (found != null) {
      return new Rows(done, found);
    }
    if (isOfAnotherEngine(done) && results.hopeFor(name)) {
      throw outOfReach("another release made it");
    }
    Outcomes.checkSameEngine(done);
    QueryState state;
    try {
      state = queries.store(entry, storing(whole), wait);
    } catch (SpinecutException e) {
      if (e.kind() == SpinecutException.Kind.NOT_FOUND && results.hopeFor(name)) {
        throw outOfReach("its version is gone");
      }
      throw e;
    }
    return state instanceof QueryState.Done
        ? new Rows(state, results.find(name).orElseThrow(StoredResults::deletedMeanwhile))
        : new Rows(state, null);
  }

  private static SpinecutException outOfReach(String whyNotComputed) {
    return SpinecutException.unavailable(
        "RESULT_UNAVAILABLE", "a part of the result is out of reach, and " + whyNotComputed);
  }

  /**
   * A page of a table. It is computed by itself only until storing every row would have cost less,
   * so a glance into a billion rows stays cheap and paging through them is not quadratic.
   */
  public QueryState page(String user, String id, Page page, Duration wait) {
    return wayTo(user, id, page, wait).get();
  }

  private Supplier<QueryState> wayTo(String user, String id, Page page, Duration wait) {
    QueryState state = get(user, id, wait);
    if (!(state instanceof QueryState.Done done)
        || !Outcomes.isTable(done.outcome())
        || isRecorded(done, page)) {
      return () -> state;
    }
    if (isOfAnotherEngine(done) && storedEarlier(done, page.whole()).isEmpty()) {
      var recorded = RecordedRows.of(done.outcome(), page.whole()).flatMap(rows -> rows.page(page));
      if (recorded.isPresent()) {
        return () -> withPage(done, AnswerJson.encode(recorded.get()));
      }
    }
    QueryState.Done table = withoutRows(done);
    return () -> laterPage(table, page, wait);
  }

  /** A first row that is too large for the ledger comes in a page like any later one. */
  private static boolean isRecorded(QueryState.Done done, Page page) {
    QueryOutcome outcome = done.outcome();
    return page.equals(Outcomes.firstPage(done.entry()))
        && (page.limit() == 0 || !AnswerJson.lacksRows(outcome.getAnswer(), outcome.getRows()));
  }

  private QueryState laterPage(QueryState.Done done, Page page, Duration wait) {
    QueryEntry entry = done.entry();
    if (isOfAnotherEngine(done)) {
      return storedPage(done, page, wait);
    }
    ResultName name = nameOf(done, page.whole());
    Paging paging = pagings.get(name, _ -> new Paging());
    if (page.offset() >= paging.siftsFrom && results.find(name).isEmpty()) {
      return queries.page(entry, SiftedPages.of(page), wait);
    }
    long total = done.outcome().getRows();
    if (paging.offsets.size() * ROWS_PER_COMPUTED_PAGE < total) {
      paging.offsets.add(page.offset());
    }
    boolean pays =
        paging.offsets.size() * ROWS_PER_COMPUTED_PAGE >= total
            && page.offset() < total - page.limit();
    if ((pays && paging.failure == null) || results.find(name).isPresent()) {
      try {
        return storedPage(done, page, wait);
      } catch (SpinecutException e) {
        if (e.code().equals(WaitingLine.FULL)) {
          throw e; // Computing the page would take more of the heap.
        }
        paging.failure = e;
      }
    }
    try {
      QueryState computed = queries.page(entry, page, wait);
      if (computed instanceof QueryState.Done
          && paging.failure instanceof SpinecutException last
          && last.retryable()
          && !StoredResults.isNoRoom(last)) {
        paging.failure = null; // The fault may have passed, so the next page tries again.
      }
      return computed;
    } catch (SpinecutException e) {
      if (!OUT_OF_REACH.contains(e.code()) && e.kind() != SpinecutException.Kind.NOT_FOUND) {
        throw e;
      }
    }
    SpinecutException failure = paging.failure;
    paging.failure = null;
    try {
      if (failure != null && results.find(name).isEmpty()) {
        throw failure;
      }
      return storedPage(done, page, wait);
    } catch (SpinecutException e) {
      if (!StoredResults.isNoRoom(e)) {
        throw e;
      }
      paging.siftsFrom = page.offset();
      return queries.page(entry, SiftedPages.of(page), wait);
    }
  }

  private QueryState storedPage(QueryState.Done done, Page page, Duration wait) {
    Rows rows = rows(done, page.whole(), wait);
    if (rows.result == null) {
      return rows.state;
    }
    return withPage(done, rows.result.page(page.offset(), page.limit(), AnswerJson::encode));
  }

  private static QueryState withPage(QueryState.Done done, ByteString page) {
    QueryOutcome outcome = done.outcome();
    return new QueryState.Done(
        done.entry(),
        QueryOutcome.newBuilder()
            .setType(outcome.getType())
            .addAllHints(outcome.getHintsList())
            .setAnswer(page)
            .build());
  }

  /**
   * Has a query's stored rows deleted and, unless that is refused or a repeat, stops their storing
   * here.
   */
  public void release(QueryEntry entry, Catalog conditional) {
    List<ResultName> names = new ArrayList<>();
    for (int engine = 0; engine <= Outcomes.ENGINE; engine++) {
      names.add(ResultName.of(entry, engine, false));
      names.add(ResultName.of(entry, engine, true));
    }
    if (results.release(names, conditional)) {
      queries.stopStoring(entry, storing(false));
      queries.stopStoring(entry, storing(true));
    }
  }
}
