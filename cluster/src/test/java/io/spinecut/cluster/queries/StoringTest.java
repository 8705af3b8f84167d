package io.spinecut.cluster.queries;

import static io.spinecut.cluster.catalog.Samples.USER;
import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.results.StoredResults;
import io.spinecut.query.Query;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.Reading;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Recording an answer frees its version, so rows that weren't stored may never be had. */
class StoringTest {
  private static final String NO_ROOM = "NO_ROOM_FOR_RESULT";
  private static final Query.Result PAGE =
      new Query.Result(
          new Answer.Table(List.of(), List.of(), 0, 5), 0, Reading.NONE, List.of(), null);

  private final Catalog catalog = InProcessCatalog.create();
  private final Storing storing;
  private final QueryEntry entry;

  StoringTest() {
    registerWorkers(catalog, 3);
    CatalogView view = new CatalogView(catalog);
    view.refresh();
    var results =
        new StoredResults(
            catalog,
            view,
            address -> {
              throw new AssertionError("a call to " + address);
            });
    storing = new Storing(results, false);
    entry =
        QueryEntry.newBuilder().setUser(USER).setId("q").setVersion(ingest(catalog, "doc")).build();
  }

  @Test
  void aFaultInStoringFailsTheAttempt() {
    assertRefused("RESULT_UNAVAILABLE", () -> firstPage("RESULT_UNAVAILABLE"));
  }

  @Test
  void withoutRoomThePageIsGivenOnlyWhileTheRestCanBeComputed() {
    assertThat(firstPage(NO_ROOM)).isSameAs(PAGE);
    catalog.removeDocument("doc");
    assertRefused(NO_ROOM, () -> firstPage(NO_ROOM));
  }

  @Test
  void aRetentionDoesNotStandInTheWayOfTheRest() {
    var _ = catalog.holdAll(List.of(entry.getVersion()), Duration.ofHours(1));
    catalog.setRetention("doc", 1);
    var _ = ingest(catalog, "doc");

    assertThat(firstPage(NO_ROOM)).isSameAs(PAGE);
  }

  @Test
  void aDeletionThroughAnotherCoordinatorStopsAStoringThatIsQueued() {
    Function<Page, Query.Result> run =
        _ -> {
          throw SpinecutException.unavailable("WENT_ON", "the query ran");
        };
    storing.results().accept(storing.nameOf(entry));
    assertRefused("WENT_ON", () -> storing.later(entry, run, () -> false));

    storing.results().release(List.of(storing.nameOf(entry)), catalog);
    assertRefused("RESULT_LOST", () -> storing.later(entry, run, () -> false));
  }

  private Query.Result firstPage(String failureOfStoring) {
    return storing.firstPage(
        entry,
        new Page(0, 0),
        page -> {
          if (page.shelf() != null) {
            throw SpinecutException.unavailable(failureOfStoring, "as the test wants");
          }
          return PAGE;
        },
        () -> false);
  }
}
