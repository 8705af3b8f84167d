package io.spinecut.cluster.catalog.state;

import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.WorkerList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which drains a restored catalog takes from the lists that workers have kept. */
class WorkerListsTest {
  private final CatalogState state = new CatalogState(new MemoryStore());
  private long millis = 1_000;
  private final Catalog catalog = InProcessCatalog.create(() -> millis, 1, state::apply);

  @BeforeEach
  void restore() {
    registerWorkers(catalog, 5);
    state.markRestored();
  }

  /** Hands over a list from before the restore, in which these workers drained. */
  private void recall(long revision, String... draining) {
    var list = WorkerList.newBuilder().setRevision(revision);
    for (Member worker : catalog.members()) {
      boolean drains = List.of(draining).contains(worker.getId());
      list.addWorkers(
          worker.toBuilder().setState(drains ? Member.State.DRAINING : Member.State.ACTIVE));
    }
    var _ = catalog.recall(list.build());
  }

  private List<String> draining() {
    return catalog.members().stream().filter(MemberStates::isDraining).map(Member::getId).toList();
  }

  private void setOthers(Member.State health) {
    IntStream.of(1, 2).forEach(it -> catalog.setMemberState("w" + it, it, health));
  }

  private void startOthers() {
    catalog.members().subList(0, 2).forEach(catalog::register);
  }

  @Test
  void aNewerListUndoesTheDrainsOfAStaleOne() {
    recall(100, "w4", "w5");
    assertThat(draining()).containsExactly("w4", "w5");
    recall(200, "w3", "w4");
    assertThat(draining()).containsExactly("w3", "w4");
    recall(300, "w5");
    assertThat(draining()).containsExactly("w5");
    recall(250, "w3");
    assertThat(draining()).containsExactly("w5");
  }

  @Test
  void andThoseThatStillWait() {
    setOthers(Member.State.DEAD);
    recall(100, "w5");
    recall(200);
    startOthers();
    assertThat(draining()).isEmpty();
  }

  @Test
  void andThatOfAForgottenWorkerWhichCameBack() {
    Member back = Member.newBuilder(catalog.members().getLast()).setId("w9").setDiskId(9).build();
    var _ = catalog.recall(WorkerList.newBuilder().setRevision(100).addRetired(back).build());
    var _ = catalog.recall(WorkerList.newBuilder().setRevision(200).addWorkers(back).build());
    catalog.register(back);
    assertThat(draining()).isEmpty();
  }

  @Test
  void butNotOneThatAnOperatorHasOrderedSince() {
    recall(100, "w5");
    catalog.setMemberState("w5", 5, Member.State.DRAINING);
    recall(200);
    assertThat(draining()).containsExactly("w5");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDrainWaitsForThreeOtherMachinesUntilTheClusterIsUsedWithoutThem(boolean isUsed) {
    catalog.setMemberState("w4", 4, Member.State.DEAD);
    catalog.setMemberState("w5", 5, Member.State.DEAD);
    recall(100, "w3");
    if (isUsed) {
      ingest(catalog, "doc");
    }
    millis += 3_600_000;
    assertThat(draining()).isEmpty();
    catalog.register(catalog.members().getLast());
    assertThat(draining()).isEqualTo(isUsed ? List.of() : List.of("w3"));
  }

  @Test
  void aLostDiskIsListedBehindAPageOfOthersThatDoNotDrain() {
    var list = WorkerList.newBuilder().setRevision(100);
    for (int at = 0; at < Table.PAGE_RECORDS; at++) {
      Member gone =
          Member.newBuilder()
              .setRole(Member.Role.WORKER)
              .setId("a" + at)
              .setMachine("m1")
              .setDiskId(100 + at)
              .build();
      list.addWorkers(gone).addRetired(gone);
    }
    setOthers(Member.State.DEAD);
    catalog.drainLostDisk("w5", 5);
    assertThat(catalog.recall(list.build()).getRetiredList())
        .extracting(Member::getId)
        .containsExactly("w5");
  }

  @Test
  void aCoordinatorHasNoDiskToLose() {
    catalog.register(Member.newBuilder().setId("c1").setRole(Member.Role.COORDINATOR).build());
    catalog.drainLostDisk("c1", 0);
    assertThat(catalog.recall(WorkerList.getDefaultInstance()).getRetiredList()).isEmpty();
  }
}
