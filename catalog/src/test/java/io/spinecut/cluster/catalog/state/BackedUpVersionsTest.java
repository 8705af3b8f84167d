package io.spinecut.cluster.catalog.state;

import static io.spinecut.cluster.catalog.Samples.begin;
import static io.spinecut.cluster.catalog.Samples.placement;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Testimony;
import io.spinecut.cluster.catalog.proto.Upload;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackedUpVersionsTest {
  private static final long LARGE = 1L << 30;
  private static final Command TICK =
      Command.newBuilder().setTick(Command.None.getDefaultInstance()).build();

  private final MemoryStore store = new MemoryStore();
  private final CatalogState state = new CatalogState(store);
  private long bytes;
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
    String saved = beginUnderKeepOne(LARGE);
    String second = replace(saved);
    confirm(backUp());
    String latest = second;
    long last = 0;
    for (int night = 0; night < 4; night++) {
      latest = replace(latest);
      last = backUp();
    }
    catalog.setRetention("doc", 1);
    assertThat(catalog.uploadStates(List.of(saved, second))).containsOnly(Upload.State.SHARED);

    confirm(last);
    backUpAfterEachOf(1, latest);
    catalog.setRetention("doc", 1);
    assertThat(catalog.uploadStates(List.of(saved, second, latest)))
        .containsExactly(Upload.State.DELETED, Upload.State.SHARED, Upload.State.SHARED);
  }

  @Test
  void aConfirmationCountsForItsOwnBackupAndNotForOneThatWasBegunMeanwhile() {
    String confirmed = replace(beginUnderKeepOne(LARGE));
    long slow = backUp();
    String failed = replace(confirmed);
    var _ = backUp();
    confirm(slow);
    backUpAfterEachOf(3, failed);
    catalog.setRetention("doc", 1);
    assertThat(catalog.uploadStates(List.of(confirmed, failed)))
        .containsExactly(Upload.State.SHARED, Upload.State.DELETED);
  }

  @Test
  void aBackupThatIsRestoredCountsAsSaved() {
    String restored = replace(beginUnderKeepOne(LARGE));
    var _ = backUp();
    state.markRestored();
    catalog.setRetention("doc", 1);
    backUpAfterEachOf(4, restored);
    catalog.setRetention("doc", 1);
    assertThat(catalog.uploadStates(List.of(restored))).containsExactly(Upload.State.SHARED);
  }

  @Test
  void anAcceptedLossSpoilsNoBackup() {
    List<String> all = backUpAfterEachOf(2, beginUnderKeepOne(LARGE));
    acceptLoss();
    assertThat(catalog.uploadStates(all)).containsOnly(Upload.State.SHARED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norOneThatWasNotedInTheLostEntriesOrNeverNoted(boolean isRestored) {
    String latest = replace(beginUnderKeepOne(LARGE));
    if (isRestored) {
      state.markRestored();
    } else {
      acceptLoss();
    }
    catalog.setRetention("doc", 1);
    replace(latest);
    assertThat(catalog.uploadStates(List.of(latest))).containsOnly(Upload.State.SHARED);
  }

  private void acceptLoss() {
    var lost = Testimony.newBuilder().setMark(state.lastMark().toBuilder().setIndex(1_000));
    state.apply(TICK.toBuilder().setTestimony(lost).build());
    var accepted = Command.newBuilder().setRequestId("1").setAcceptLoss(TICK.getTick());
    assertThat(state.apply(accepted.build()).hasRefusal()).isFalse();
  }

  @Test
  void backupsThatNobodyConfirmsAreKeptWhileThereIsRoom() {
    List<String> all = backUpAfterEachOf(70, beginUnderKeepOne(1 << 20));
    catalog.setRetention("doc", 1);
    int firstKept = all.size() - BackedUpVersions.MOST_VERSIONS;
    assertThat(catalog.uploadStates(all.subList(0, firstKept))).containsOnly(Upload.State.DELETED);
    assertThat(catalog.uploadStates(all.subList(firstKept, 70))).containsOnly(Upload.State.SHARED);
  }

  @Test
  void olderOnesThatAreConfirmedTakeNoRoomFromThem() {
    String latest = replace(beginUnderKeepOne(LARGE));
    confirm(backUp());
    List<String> all = backUpAfterEachOf(3, latest);
    catalog.setRetention("doc", 1);
    assertThat(catalog.uploadStates(all)).containsOnly(Upload.State.SHARED);
  }

  @Test
  void segmentsThatTheyShareTakeRoomOnce() {
    String large = beginUnderKeepOne(LARGE);
    bytes = LARGE / 10;
    List<String> tails = new ArrayList<>(List.of(large));
    for (int night = 0; night < 10; night++) {
      var _ = backUp();
      tails.add(commit(new Catalog.Sharing(tails.getLast(), List.of(large))));
    }
    catalog.setRetention("doc", 1);
    assertThat(catalog.uploadStates(tails)).doesNotContain(Upload.State.DELETED);
  }

  @Test
  void aLateRetentionLeavesThreeCopiesForThem() {
    String first = beginUnderKeepOne(LARGE);
    catalog.setRetention("doc", 0);
    List<String> all = backUpAfterEachOf(10, first);
    catalog.setRetention("doc", 1);
    assertThat(catalog.uploadStates(all.subList(0, 7))).containsOnly(Upload.State.DELETED);
    assertThat(catalog.uploadStates(all.subList(7, 10))).containsOnly(Upload.State.SHARED);
  }

  @Test
  void everyBackupOfADocumentThatAppendsKeepReplacingStaysReadable() {
    List<String> all = backUpAfterEachOf(4, beginUnderKeepOne(LARGE));
    assertThat(catalog.uploadStates(all)).containsOnly(Upload.State.SHARED);
  }

  @Test
  void soDoesEachOfHundredsThatWereConfirmedEvenIfTheRetentionIsThenLifted() {
    List<String> all = new ArrayList<>(List.of(beginUnderKeepOne(LARGE)));
    for (int night = 0; night < 200; night++) {
      confirm(backUp());
      all.add(replace(all.getLast()));
    }
    catalog.setRetention("doc", 0);
    assertThat(catalog.uploadStates(all)).doesNotContain(Upload.State.DELETED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"keep", "rm", "ingest"})
  void aUserFreesThemAFewAtATime(String command) {
    List<String> all = backUpAfterEachOf(400, beginUnderKeepOne(LARGE)).subList(0, 397);
    switch (command) {
      case "keep" -> catalog.setRetention("doc", 1);
      case "rm" -> catalog.removeDocument("doc");
      default -> commit(Catalog.Sharing.NONE);
    }
    assertThat(catalog.uploadStates(all)).contains(Upload.State.SHARED);
    for (int commands = 0; commands < 10; commands++) {
      state.apply(TICK);
    }
    assertThat(catalog.uploadStates(all)).containsOnly(Upload.State.DELETED);
  }

  private String beginUnderKeepOne(long bytes) {
    this.bytes = bytes;
    registerWorkers(catalog, 3);
    String first = commit(Catalog.Sharing.NONE);
    catalog.setRetention("doc", 1);
    state.apply(Command.newBuilder().setRaiseFormat(6).build());
    return first;
  }

  /** Returns the uploads that were backed up, of which none is the latest. */
  private List<String> backUpAfterEachOf(int appends, String base) {
    List<String> all = new ArrayList<>();
    String latest = base;
    for (int night = 0; night < appends; night++) {
      latest = replace(latest);
      all.add(latest);
      var _ = backUp();
    }
    replace(latest);
    return all;
  }

  /** Returns the revision that its file has. */
  private long backUp() {
    state.apply(TICK.toBuilder().setBacksUp(true).build());
    List<Long> found = new ArrayList<>();
    BackupFile.pages(store, page -> BackupFile.revisionIn(page).ifPresent(found::add));
    return found.getFirst();
  }

  private void confirm(long revision) {
    state.apply(TICK.toBuilder().setBackedUp(revision).build());
  }

  /** An append that shares nothing with its base. */
  private String replace(String base) {
    return commit(new Catalog.Sharing(base, List.of()));
  }

  private String commit(Catalog.Sharing sharing) {
    String id = begin(catalog, "doc", "").getId();
    var placement = placement().toBuilder().setChunkFormat(4);
    placement.getGroupsBuilder(0).setBytes(bytes);
    catalog.commit(id, 1, placement.build(), ByteString.EMPTY, sharing);
    return id;
  }
}
