package io.spinecut.cluster.storage;

import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.tree.error.SpinecutException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The healer, the inspector and the census's own chore each bring it surveys. */
final class CensusTest {
  private final Catalog catalog = InProcessCatalog.create();
  private final Peers peers =
      new Peers(
          catalog,
          new CatalogView(catalog),
          _ -> {
            throw SpinecutException.unavailable("NODE_UNREACHABLE", "as the test wants");
          },
          Concurrency.system(),
          StorageSettings.fromSystemProperties());

  @Test
  void aSlowSurveyDoesNotReplaceALaterOne() {
    registerWorkers(catalog, 1);
    List<Member> before = catalog.members();
    Survey slow = Survey.ofDrafts(before, peers);
    catalog.setMemberState("w1", 1, Member.State.DRAINING);
    List<Member> after = catalog.members();

    var _ = peers.census().take(after, Survey.ofDrafts(after, peers), peers);
    var _ = peers.census().take(before, slow, peers);
    assertThat(peers.census().latest().draining()).containsOnlyKeys(1L);
  }

  @Test
  void aSurveyFromAnEarlierDrainSaysNothingAboutThisOne() {
    registerWorkers(catalog, 1);
    catalog.setMemberState("w1", 1, Member.State.DRAINING);
    List<Member> first = catalog.members();
    OpenFiles found = peers.census().take(first, Survey.ofDrafts(first, peers), peers);
    assertThat(found.canSpare(first.getFirst())).isTrue();

    catalog.undoDrain("w1", 1);
    catalog.setMemberState("w1", 1, Member.State.DRAINING);
    assertThat(found.canSpare(catalog.members().getFirst())).isFalse();
  }
}
