package io.spinecut.cluster.queries;

import io.spinecut.query.Query;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.StoredCells;
import io.spinecut.results.rows.Column;
import io.spinecut.results.store.Sieve;
import io.spinecut.results.store.Sifting;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** Computes a page that as a rule only a stored result has, by {@link Sifting}. */
final class SiftedPages {
  private SiftedPages() {}

  static Page of(Page page) {
    return page.storingOn(Sieve.ALL);
  }

  /** Runs the query once for any other page. */
  static Query.Result get(Page page, Function<Page, Query.Result> run) {
    if (!(page.shelf() instanceof Sieve)) {
      return run.apply(page);
    }
    List<Query.Result> last = new ArrayList<>();
    Sifting.Found found =
        Sifting.page(
            page.offset(),
            page.limit(),
            sieve -> {
              last.clear();
              last.add(run.apply(new Page(0, 0, page.whole(), sieve)));
              return Objects.requireNonNull(last.getFirst().table());
            });
    var rows = StoredCells.rows(found.rows());
    return new Query.Result(
        new Answer.Table(Column.names(found.columns()), rows, page.offset(), found.total()),
        last.getFirst().supersteps(),
        last.getFirst().reading(),
        last.getFirst().hints(),
        null);
  }
}
