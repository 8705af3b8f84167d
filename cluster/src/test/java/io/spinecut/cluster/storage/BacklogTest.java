package io.spinecut.cluster.storage;

import static io.spinecut.cluster.catalog.Samples.worker;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.MemoryStore;
import org.junit.jupiter.api.Test;

class BacklogTest {
  @Test
  void anIdThatOnlyEndsLikeACompactionsCanStillBeConverted() {
    String id = "7".repeat(30) + Conventions.COMPACTED;
    var placement = Placement.newBuilder().setUploadId(id).setAppended(true).setChunkFormat(4);

    assertThat(Backlog.laterUploads(placement.build())).contains(Conventions.converted(id));
  }

  @Test
  void aWorkerOfTheLastReleaseIsOlderButStopsNoAppendAndOnceDeadNothing() {
    CatalogState state = new CatalogState(new MemoryStore());
    Catalog catalog = InProcessCatalog.create(() -> 0, 1, state::apply);
    catalog.register(worker(1).toBuilder().setChunkFormat(Backlog.CHUNK_FORMAT).build());
    var older = worker(2).toBuilder().setChunkFormat(Backlog.CHUNK_FORMAT);
    state.apply(Command.newBuilder().setSenderFormat(5).setRegister(older).build());
    CatalogView view = new CatalogView(catalog);
    view.refresh();

    assertThat(Backlog.of(view).olderNodes()).containsExactly("w2");
    assertThatNoException().isThrownBy(() -> Backlog.requireUpgraded(view, "appends"));
    assertThat(Backlog.hasOlderInService(view)).isTrue();

    catalog.setMemberState("w2", 2, Member.State.DEAD);
    view.refresh();
    assertThat(Backlog.hasOlderInService(view)).isFalse();
  }
}
