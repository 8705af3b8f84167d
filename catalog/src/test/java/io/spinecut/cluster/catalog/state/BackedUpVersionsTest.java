package io.spinecut.cluster.catalog.state;

import static io.spinecut.cluster.catalog.Samples.begin;
import static io.spinecut.cluster.catalog.Samples.placement;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Upload;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackedUpVersionsTest {
  private final CatalogState state = new CatalogState(new MemoryStore());
  private final Catalog catalog =
      InProcessCatalog.create(
          () -> 0,
          1,
          it -> state.apply(it.hasRaiseFormat() ? it.toBuilder().setRaiseFormat(5).build() : it));

  @Test
  void theLatestVersionAtAnUpgradeIsKeptForTheBackupFromBeforeIt() {
    registerWorkers(catalog, 3);
    String first = commit(Catalog.Sharing.NONE);
    catalog.setRetention("doc", 1);
    state.apply(Command.newBuilder().setRaiseFormat(6).build());

    String second = commit(new Catalog.Sharing(first, List.of()));
    commit(new Catalog.Sharing(second, List.of()));

    assertThat(catalog.uploadStates(List.of(first, second)))
        .containsExactly(Upload.State.SHARED, Upload.State.DELETED);
  }

  @Test
  void backupsThatFailDisplaceNoneThatWasSaved() {
    registerWorkers(catalog, 3);
    String saved = commit(Catalog.Sharing.NONE);
    catalog.setRetention("doc", 1);
    state.apply(Command.newBuilder().setRaiseFormat(6).build());
    var tick = Command.newBuilder().setTick(Command.None.getDefaultInstance()).build();
    String second = commit(new Catalog.Sharing(saved, List.of()));
    state.apply(tick.toBuilder().setBacksUp(true).build());
    state.apply(tick.toBuilder().setBackedUp(true).build());
    String latest = second;
    for (int night = 0; night < 4; night++) {
      latest = commit(new Catalog.Sharing(latest, List.of()));
      state.apply(tick.toBuilder().setBacksUp(true).build());
    }
    assertThat(catalog.uploadStates(List.of(saved, second))).containsOnly(Upload.State.SHARED);

    state.apply(tick.toBuilder().setBackedUp(true).build());
    commit(new Catalog.Sharing(latest, List.of()));
    assertThat(catalog.uploadStates(List.of(saved, second, latest)))
        .containsExactly(Upload.State.DELETED, Upload.State.SHARED, Upload.State.SHARED);
  }

  private String commit(Catalog.Sharing sharing) {
    String id = begin(catalog, "doc", "").getId();
    catalog.commit(
        id, 1, placement().toBuilder().setChunkFormat(4).build(), ByteString.EMPTY, sharing);
    return id;
  }
}
