package io.spinecut.cluster.catalog;

import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static io.spinecut.cluster.catalog.Samples.begin;
import static io.spinecut.cluster.catalog.Samples.commit;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.MemoryStore;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OlderSendersTest {
  private final CatalogState state = new CatalogState(new MemoryStore());

  private void raiseTo(int format) {
    state.apply(Command.newBuilder().setRaiseFormat(format).build());
  }

  @ParameterizedTest
  @CsvSource({"0, 5, false", "4, 5, false", "4, 6, false", "5, 6, false", "5, 6, true"})
  void aCoordinatorIsShutOutOnceTheFormatHasPassedIt(int sender, int format, boolean isInTheLog) {
    CatalogClient.Transport transport =
        command -> {
          Command old = command.toBuilder().setSenderFormat(sender).build();
          return state.read(old).filter(_ -> !isInTheLog).orElseGet(() -> state.apply(old));
        };
    Catalog older = new CatalogClient(transport, new Random(1));
    raiseTo(Math.max(2, sender));
    registerWorkers(older, 3);
    Upload open = begin(older, "doc", "");
    raiseTo(format);

    assertRefused("OLDER_NODES", () -> commit(older, open));
    assertRefused("OLDER_NODES", () -> older.removeDocument("doc"));
    assertRefused("OLDER_NODES", older::documents);
    assertRefused("OLDER_NODES", older::tokens);
    assertRefused("OLDER_NODES", () -> older.changes(0, 0));
    var coordinator = Member.newBuilder().setId("q1").setRole(Member.Role.COORDINATOR);
    assertRefused("OLDER_NODES", () -> older.register(coordinator.build()));
    registerWorkers(older, 4);
    assertThat(older.members()).hasSize(4);
  }
}
