package io.spinecut.cluster.queries;

import static io.spinecut.cluster.catalog.Samples.USER;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.Samples;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import org.junit.jupiter.api.Test;

class UnattendedQueryTest {
  private long now;
  private final Catalog catalog = InProcessCatalog.create(() -> now);

  private boolean isUnattended() {
    return QueryService.isUnattended(catalog.recentQueries(USER).getFirst());
  }

  @Test
  void aQueryIsUnattendedOnlyWhileNobodyRenewsIt() {
    Samples.registerWorkers(catalog, 3);
    Samples.ingest(catalog, "doc");
    QueryEntry asked = Samples.query("q", "doc").toBuilder().setTokenId("token").build();
    QueryEntry pinned = catalog.pin(asked, Leases.PIN_LEASE);
    assertThat(isUnattended()).isFalse();
    now += Leases.UNATTENDED_AFTER.toMillis() + 1;
    assertThat(isUnattended()).isTrue();
    catalog.renew(pinned, Leases.PIN_LEASE);
    assertThat(isUnattended()).isFalse();
  }
}
