package io.spinecut.cluster.catalog.state;

import static io.spinecut.cluster.catalog.Samples.LEASE;
import static io.spinecut.cluster.catalog.Samples.USER;
import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static io.spinecut.cluster.catalog.Samples.bytes;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.query;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParameterQuotaTest {
  private static final int BYTES = 10_000;

  private final MemoryStore store = new MemoryStore();
  private final CatalogState state = new CatalogState(store);
  private long now;

  @ParameterizedTest
  @ValueSource(ints = {5, CatalogState.FORMAT})
  void aUserAtTheQuotaWaitsWithNewLargeParametersAndWithNothingElse(int formatOfTheFirst) {
    Catalog catalog =
        InProcessCatalog.create(
            () -> now,
            1,
            it -> state.apply(it.hasRaiseFormat() ? state.raiseTo(formatOfTheFirst) : it));
    registerWorkers(catalog, 3);
    ingest(catalog, "doc");
    catalog.pin(large("first"), LEASE);
    catalog.record(USER, "first", bytes("1"), LEASE);
    state.apply(state.raiseTo(CatalogState.FORMAT));
    new Tallies(store, new Timeline(store))
        .add(Tallies.Of.OPTION_BYTES, USER, Ledger.MOST_OPTION_BYTES_OF_A_USER - 2 * BYTES);
    catalog.pin(large("second"), LEASE);

    assertRefused("TOO_MANY_PARAMETERS", () -> catalog.pin(large("third"), LEASE));
    assertThat(catalog.query(USER, "third")).isEmpty();
    assertThat(catalog.pin(large("first"), LEASE).getAnswer()).isEqualTo(bytes("1"));
    catalog.pin(large("second"), LEASE);
    catalog.pin(query("small", "doc"), LEASE);
    catalog.pin(large("third").toBuilder().setUser("bob").build(), LEASE);

    catalog.members();
    now += 2 * LEASE.toMillis();
    assertThat(catalog.pin(large("third"), LEASE).getState()).isEqualTo(QueryEntry.State.RUNNING);
  }

  private static QueryEntry large(String id) {
    return query(id, "doc").toBuilder().setOptions(bytes("p".repeat(BYTES))).build();
  }
}
